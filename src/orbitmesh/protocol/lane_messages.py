"""Messages of fixed lanes. A pass takes one position, or one prefill chunk, through all stages of a lane."""

import msgspec

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.message import LazyMessage, Message
from orbitmesh.protocol.run_messages import RunSampling
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.protocol.tiers import DEFAULT_TIER
from orbitmesh.scenario.costs import CostModel


class Successor(msgspec.Struct, array_like=True, gc=False):
    """The run that computes a stream's passes from position on."""

    position: int
    run_id: int
    epoch: int
    plan_digest: bytes
    first_members: tuple[int, ...]


class Credit(LazyMessage):
    """The station's permission to start passes below end_position."""

    run_id: int
    end_position: int
    epoch: int
    plan_digest: bytes
    epoch_position: int
    """The first position that uses this epoch. Naming it keeps the head stage's members in agreement."""
    successor: Successor | None = None


class OpenRun(LazyMessage):
    """Asks a member to reserve KV memory and to copy rows from the source. May be repeated."""

    credit: Credit
    lane: int
    request_number: int
    stream_id: str
    scope: str
    token_ids: tuple[int, ...]
    row_capacity: int
    ignore_eos: bool
    return_trace: bool
    source: RowSource | None
    start_position: int | None
    """If set, the first stage starts passes from this position, and no member replies."""
    is_urgent: bool = False
    """Whether those passes recompute a decoding stream's last rows, and so have decode priority."""
    sampling: RunSampling | None = None
    model: str = FIRST_MODEL
    public_row_count: int = 0
    tier: int = DEFAULT_TIER


class BackupRequest(LazyMessage):
    """Asks a member to cache the rows of another stage, which has only one member with them. Has no reply."""

    run_id: int
    source: RowSource


class RunOpened(LazyMessage):
    run_id: int
    row_count: int
    """The number of leading positions whose rows the member holds in all its layers."""
    is_copying: bool
    layer_row_count: int = 0
    """The rows that the member holds, summed over its layers."""


class PassHeader(msgspec.Struct, array_like=True, gc=False):
    run_id: int
    epoch: int
    plan_digest: bytes
    position: int
    token_ids: tuple[int, ...]
    turn: int
    """Its parity selects the member that computes when a stage is not sharded."""
    is_prefill: bool
    produces_token: bool
    absent_members: tuple[int, ...] = ()
    """The members without which a stage had to compute this pass."""
    is_urgent: bool = False
    stage_time_s: float = 0.0
    """In an `alternate` plan, the total time that the run's decode passes have spent in stages."""
    earlier_token_ids: tuple[int, ...] = ()
    """The ids just before position, if the sampler reads them. A new head stage has no other source."""


class Handoff(LazyMessage):
    """The hidden states of a pass, sent to a member of the next stage."""

    header: PassHeader
    state: bytes
    trace: list[TraceEntry] | None

    def get_extra_bytes(self, costs: CostModel) -> int:
        return len(self.header.token_ids) * costs.state_bytes - len(self.state) if self.state else 0


class HeadResult(msgspec.Struct, array_like=True, gc=False):
    """The best token of some vocabulary shards, and the sender's turn for the next pass."""

    logit: float
    token_id: int
    next_turn: int
    logits: bytes = b""
    """In a run with RunSampling, the shards' logits, which replace the best token."""


class Partial(Message):
    """One member's share of a sharded step, with the KV rows of its head groups."""

    run_id: int
    position: int
    epoch: int
    """It determines the split, so only shares of one epoch may be joined."""
    step: int
    value: bytes | HeadResult
    rows: bytes
    group_count: int
    trace: list[TraceEntry] | None

    def get_extra_bytes(self, costs: CostModel) -> int:
        if isinstance(self.value, HeadResult):
            return costs.logits_bytes // 2 - len(self.value.logits) if self.value.logits else 0
        row_bytes = costs.kv_row_bytes * self.group_count // costs.shape.head_group_count
        return costs.state_bytes + row_bytes - len(self.value) - len(self.rows)


class Probe(Message):
    """Asks the other member of a stage whether it is working on a pass."""

    run_id: int
    position: int


class Presence(Message):
    """Answers a Probe. Also sent unasked by a member that cannot serve a run, or has copied its rows."""

    run_id: int
    is_present: bool


class ExpertRequest(Message):
    request_id: int
    lane: int
    epoch: int
    plan_digest: bytes
    layer: int
    experts: list[int]
    is_prefill: bool
    normalized: bytes
    gates: list[list[float]]
    """[row of normalized][index in experts]."""

    def get_extra_bytes(self, costs: CostModel) -> int:
        return len(self.gates) * costs.state_bytes - len(self.normalized)


class ExpertReply(Message):
    request_id: int
    experts: list[int]
    row_count: int
    """0 if the host rejects the step."""
    partial: bytes
    trace: list[TraceEntry]
    """The entries of the experts that the last row chose."""
    overflow_message: str = ""
    """Set if the host rejects the step because its output is out of range."""

    def get_extra_bytes(self, costs: CostModel) -> int:
        return self.row_count * costs.state_bytes - len(self.partial)


class RunOwner(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The generation to which a run belongs."""

    key: int = 0
    """The id of its first run."""
    scope: str = ""
    tier: int = DEFAULT_TIER
    stream_digest: int = 0
    admission_time: float = 0.0


Load = tuple[int, int, int, int, int, int, int, int]
"""(lane, streams, streams that will decode on another lane, prefill positions, reserved rows, prefill
positions without the flex tier, those of the priority tier, streams of the flex tier)."""


class LaneLoads(Message):
    """What one station has put on the lanes, with one item for each run."""

    runs: list[tuple[Load, RunOwner]]
    preemptor_tiers: dict[int, int] = msgspec.field(default_factory=dict)
    """By RunOwner.key, the streams whose capacity the sender has given away, and the tier that has got it."""


LaneMessage = (
    Credit
    | OpenRun
    | BackupRequest
    | RunOpened
    | Handoff
    | Partial
    | Probe
    | Presence
    | ExpertRequest
    | ExpertReply
    | LaneLoads
)
