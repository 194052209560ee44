"""The predicted times of one lane or band."""

from dataclasses import dataclass


@dataclass(frozen=True)
class LaneEstimate:
    token_time_s: float
    """The token time of one stream over scheduled links; inf if they do not connect the lane."""
    bottleneck_s: float
    """The longest time that a pass occupies a stage: m streams take max(token_time_s, m * bottleneck_s)."""
    board_time_s: float
    """Board time per decode pass, without redundant work during exchanges."""
    solo_stage_count: int
    """Sharded stages whose members compute alone because their link is not scheduled."""
