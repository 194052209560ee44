"""Messages of the data plane.

A run is one attempt of one station to drive one stream on one lane. A pass takes one position, or one
prefill chunk, through all stages of the lane.
"""

from collections.abc import Container, Iterable

import msgspec

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.sampling_options import SamplingOptions, TokenLogprobs
from orbitmesh.protocol.message import LazyMessage, Message
from orbitmesh.protocol.streams import StreamError, Token, TraceEntry
from orbitmesh.scenario.costs import CostModel

MAX_PRIORITY_ROW_COUNT = 4
"""A RowsReply with more rows is a bulk message, and may wait behind other copies."""
RESERVED_REPLY_ROW_COUNT = 512


def count_reserved_rows(context_length: int, row_capacity: int) -> int:
    """Return the KV rows that a stream reserves at context_length. row_capacity is the most it can need."""
    return min(context_length + RESERVED_REPLY_ROW_COUNT, row_capacity)


class RowSource(msgspec.Struct, array_like=True):
    """The satellites that should hold a stream's first row_count KV rows, by layer."""

    stream_id: str
    row_count: int
    holders: dict[int, tuple[int, ...]]
    pending_count: int = 0
    """The number of trailing rows that are not computed yet, and whose token ids are not known."""
    pending_s: float = 0.0
    """The time in which those rows are expected."""
    may_wait: bool = False
    """Whether a holder that is itself copying these rows replies once it has them."""

    def select_layers(self, layers: Iterable[int]) -> "RowSource":
        """Return the source of some layers. Each layer asks another holder first, which spreads the copy."""
        holders = {}
        for layer in layers:
            first = layer % max(len(self.holders[layer]), 1)
            holders[layer] = self.holders[layer][first:] + self.holders[layer][:first]
        return RowSource(self.stream_id, self.row_count, holders)

    def exclude_holders(self, satellites: Container[int]) -> "RowSource":
        """Return this source without satellites. A layer may then have no holder."""
        holders = {
            layer: tuple(key for key in keys if key not in satellites) for layer, keys in self.holders.items()
        }
        return RowSource(self.stream_id, self.row_count, holders)


class RunSampling(msgspec.Struct, frozen=True, array_like=True):
    """How a run chooses its tokens, if the highest logit is not enough."""

    options: SamplingOptions
    """returns_prompt_logprobs is set only while the station lacks some of them."""
    prompt_length: int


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


class RunRejected(Message):
    """A member lacks the plan, the blocks or the KV memory, or no replica of an expert responds."""

    run_id: int
    epoch: int
    is_memory_full: bool = False
    """On bands, whether KV memory is all that the sender lacks."""


class RunFailed(Message):
    """The pass at position cannot be computed on any lane."""

    run_id: int
    position: int
    error: StreamError


class CloseRun(LazyMessage):
    run_id: int
    is_handover: bool = False
    """Whether another run is taking the KV rows over, so that they need not stay cached."""
    request_number: int = 1 << 31
    """A later request opens the run again."""


class PrefillProgress(LazyMessage):
    run_id: int
    row_count: int
    """The number of positions that have finished every layer, or 0 if the sender cannot know."""
    lateness_s: float
    position: int = 0
    step: int = 0
    """The pass that starts at position has reached step."""


class SentChunks(LazyMessage):
    """After a silence, a band's prefill worker lists the chunks that it has sent to the receiver."""

    run_id: int
    version: int
    """That of the repeated plan. The chunks were sent under earlier ones."""
    keys: list[tuple[int, int]]
    """Each chunk's position and task."""


class MissingChunks(LazyMessage):
    """Answers SentChunks with the keys that have not arrived, if there are any."""

    run_id: int
    version: int
    keys: list[tuple[int, int]]


class PromptLogprobs(LazyMessage):
    """The log probabilities of the prompt's tokens that follow position."""

    run_id: int
    position: int
    logprobs: list[TokenLogprobs]


class TokenReport(LazyMessage):
    run_id: int
    token: Token
    """Its sequence_number is the position in the context."""
    absent_members: tuple[int, ...]
    lateness_s: float
    """The sender's Environment.lateness_s."""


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


class Mirror(LazyMessage):
    """KV rows that a member computed alone, by layer."""

    run_id: int
    position: int
    token_ids: tuple[int, ...]
    rows: dict[int, bytes]
    is_stage_finished: bool
    next_turn: int

    def get_extra_bytes(self, costs: CostModel) -> int:
        full_size = len(self.token_ids) * costs.kv_row_bytes
        return sum(full_size - len(data) for data in self.rows.values())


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


class RowRange(msgspec.Struct, array_like=True, gc=False):
    request_id: int
    layer: int
    first_row: int
    end_row: int
    digest_row_count: int
    """If it is below end_row, the rows are pending and the holder replies once it has all of them."""
    chain_digest: bytes
    """Identifies the model, the scope and the first digest_row_count token ids."""


class RowsRequest(LazyMessage):
    """Asks for one RowsReply per range, and one RowsRefusal for all the ranges that the holder lacks."""

    stream_id: str
    ranges: list[RowRange]
    may_wait: bool = False
    """As in RowSource."""


class RowsReply(Message):
    """As many of the requested rows as the holder has."""

    request_id: int
    row_count: int
    rows: bytes
    token_ids: tuple[int, ...] = ()
    """The token ids of pending rows."""

    def get_extra_bytes(self, costs: CostModel) -> int:
        return self.row_count * costs.kv_row_bytes - len(self.rows)


class RowsRefusal(Message):
    """The holder has no row of these ranges, and so no later row of their layers."""

    request_ids: list[int]
    has_stream: bool


class RefusedLayers(LazyMessage):
    """Precedes a holder's report of a failed copy, if every source has refused some rows of layers."""

    run_id: int
    request_number: int
    layers: tuple[int, ...]


class LaneLoads(Message):
    """What one station has put on each lane.

    Each item is (lane, streams, prefill-only streams, prefill positions, reserved rows).
    """

    loads: list[tuple[int, int, int, int, int]]
    prefill_scopes: tuple[str, ...] = ()
    """The scopes to which the prefill positions belong."""


class StreamLocation(Message):
    """Tells other stations where a stream's KV rows are, in case its client resumes there."""

    stream_id: str
    lane: int
    holders: tuple[tuple[int, ...], ...]
    """By stage."""
    stalled_lanes: tuple[int, ...] = ()
    """The fixed lanes on which generations of the stream have stalled since its last token, latest first."""


class PrefillLocation(Message):
    """Replaces the StreamLocation of a stream that has stopped before its lane had the workers' rows."""

    source: RowSource


class StreamClaims(Message):
    """Tells other stations of streams that the sender serves. Each claim expires unless it is repeated."""

    saved_counts: dict[str, int | None]
    """By stream id, the saved tokens if the sender generates it, and None if it waits for another station."""


class StreamRelease(Message):
    """Withdraws one of the sender's StreamClaims."""

    stream_id: str
    error: StreamError | None
    """The error that ended the sender's generation, if any."""


class IdleTimeouts(Message):
    """How long a stream's later generations may continue without a client."""

    stream_id: str
    contended_s: float
    """Applies while a request waits for the generation's capacity."""
    max_s: float


class CachedPrefixes(Message):
    """Tells other stations which prompts can use a stream's KV rows."""

    location: StreamLocation
    digests: tuple[int, ...]
    """Of prefixes of the stream's token ids, from the shortest to that of all its rows."""
    is_running: bool
    superseded_ids: tuple[str, ...]
    """Stopped streams whose rows this one includes."""


class ExpireRows(LazyMessage):
    """Tells a holder that another stream includes this one's rows, so that they need not stay cached."""

    stream_id: str


class ClockReading(Message):
    """A station's wall clock, for the other stations."""

    wall_time: float


DataMessage = (
    Credit
    | OpenRun
    | BackupRequest
    | RunOpened
    | RunRejected
    | RunFailed
    | CloseRun
    | PrefillProgress
    | SentChunks
    | MissingChunks
    | PromptLogprobs
    | TokenReport
    | Handoff
    | Partial
    | Mirror
    | Probe
    | Presence
    | ExpertRequest
    | ExpertReply
    | RowsRequest
    | RowsReply
    | RowsRefusal
    | RefusedLayers
    | LaneLoads
    | StreamLocation
    | PrefillLocation
    | StreamClaims
    | StreamRelease
    | IdleTimeouts
    | CachedPrefixes
    | ExpireRows
    | ClockReading
)
