"""The costs that keep flex streams off the slots and boards that others need (journal/service-tiers.md)."""

from collections.abc import Iterable

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.protocol.tiers import FLEX_TIER
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledLane, ScheduledStream

FLEX_WEIGHT = 0.1
"""A flex stream's token time counts for this share of another's, so it rarely gets a third member."""
SHORT_LINK_COST_PER_S = 1e4
"""For a flex stream, the cost of a slot whose link is shorter than the longest. Other streams prefer it."""
MIXED_LANE_COST = 50.0
"""The cost of a slot beside a stream of which only one is flex. That one would take the free slot of a fast
lane, or draw the other to a slow one."""


def get_weight(stream: ScheduledStream) -> float:
    return FLEX_WEIGHT if _is_flex(stream) else 1.0


def get_tier_costs(
    stream: ScheduledStream, lanes: Iterable[ScheduledLane], savings_s: FloatArray
) -> FloatArray:
    """Return the cost of each base index. savings_s is the longest link delay minus that of each."""
    is_flex = _is_flex(stream)
    costs = SHORT_LINK_COST_PER_S * is_flex * savings_s
    for lane in lanes:
        if any(_is_flex(other) != is_flex for other in lane.streams):
            costs[lane.base_index] += MIXED_LANE_COST
    return costs


def _is_flex(stream: ScheduledStream) -> bool:
    return stream.requirements.tier == FLEX_TIER
