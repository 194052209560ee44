"""Where a stream's KV rows were computed, and how many it needs."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.station.prefix_index import PrefixMatch


@dataclass(frozen=True)
class RowLocation:
    """The lane on which the first row_count KV rows of a stream were computed."""

    stream_id: str
    plan: LanePlan
    row_count: int
    pending_count: int = 0
    pending_s: float = 0.0
    """See RowSource."""
    backup_holders: Mapping[int, int] = field(default_factory=dict)
    """By layer. They are asked after the members."""

    @classmethod
    def from_match(cls, match: PrefixMatch | None, plans: Mapping[int, LanePlan]) -> "RowLocation | None":
        """plans has the current plan of each lane, whose members may have changed since."""
        if match is None or not match.row_count:
            return None
        plan, holders = plans[match.location.lane], match.location.holders
        if len(holders) == len(plan.stages):
            stages = (
                replace(stage, members=group) for stage, group in zip(plan.stages, holders, strict=True)
            )
            plan = replace(plan, stages=tuple(stages))
        return cls(match.location.stream_id, plan, match.row_count)

    def get_source(self, layers: range, member_index: int) -> RowSource:
        """Return the holders of layers, ordered so that a stage's two members ask different ones."""
        holders = {
            layer: stage.members[::-1] if member_index else stage.members
            for stage in self.plan.stages
            for layer in self.plan.get_attention_layers(stage)
            if layer in layers
        }
        for layer in holders.keys() & self.backup_holders.keys():
            holders[layer] += (self.backup_holders[layer],)
        return RowSource(self.stream_id, self.row_count, holders, self.pending_count, self.pending_s)


def get_row_capacity(request: StreamRequest) -> int:
    """Return the number of positions that a stream computes. Its last token is never an input."""
    return len(request.prompt_token_ids) + request.max_tokens - 1
