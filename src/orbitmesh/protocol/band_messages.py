"""Messages of the bands.

A run is one attempt of one station to keep a stream's KV rows on some satellites: on the holders around a
lane, which decode, or on the workers of a prefill.
"""

import msgspec

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.protocol.data_messages import CloseRun, RowSource, RunSampling, count_reserved_rows
from orbitmesh.protocol.message import LazyMessage, Message
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.scenario.costs import CostModel

LINK_REPORT_INTERVAL_S = 5.0
ROUTE_LEAD_S = 0.15
"""The longest usual delay from a station to a lane. A new route starts this long after it is sent."""

Group = tuple[int, ...]
"""Satellites of one ring, in the ring's order."""
Workers = tuple[tuple[int, ...], ...]
"""By pipeline, for each layer the satellite that starts it and the one that computes the missing quarter."""


class Lane(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where a stream decodes. The tuples are indexed by ring."""

    lane_id: int
    band: int
    groups: tuple[Group, ...]
    fallbacks: tuple[tuple[Group, ...], ...]
    """The pairs that may replace a group which has lost a link or a member, the best first. One that overlaps
    the next lane makes that lane slide too."""
    delay_index: int
    """Selects the groups' schedules in the GroupModel."""


class Route(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Travels with each pass. The highest (version, attempt) wins wherever two meet."""

    version: int
    """Increased by the station."""
    attempt: int
    """Increased by a satellite that switches to a fallback."""
    lane: Lane
    epoch: int
    plan_digest: bytes
    holders: tuple[Group, ...]
    """By ring, the satellites that get each new KV row."""
    start_time: float
    """When to switch to this version, or when this attempt began. The later of two routes keeps a board."""
    absent_members: Group = ()
    """The satellites that were silent, declined a pass or went to another lane in this version's attempts."""


class PrefillPlan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: int
    workers: Workers
    chunk_size: int
    slack_s: float
    """From the job's start to its deadline. A prompt yields a board to those with less."""
    first_worker: int = -1
    """The satellite that cuts the prompt into chunks. It changes only if it is lost."""
    start_position: int = 0
    """The rows of earlier positions come from HoldRows.source."""
    earlier_workers: tuple[Group, ...] = ()
    """By layer, the workers that have been replaced, the latest first."""
    next_token_id: int = -1
    """The token after HoldRows.token_ids, whose log probability the last position gives."""
    losses: tuple[tuple[int, int], ...] = ()
    """Each lost worker, and the version before which the chunks that were sent to it must be sent again."""
    lost_layers: tuple[int, ...] = ()
    """The layers that lost all workers or a replaced one, and have not reported their last chunk since."""
    finished_position: int = 0
    """Every layer had finished the earlier positions at the last loss, so only lost_layers need them."""
    awaited_position: int = -1
    """In a plan that is repeated for lack of reports, the first unfinished chunk. The workers then list the
    chunks that they have sent."""
    is_repeated: bool = False
    """Whether every receiver has been sent a plan before. One without the run replies with HolderAbsent."""

    def list_layers(self, worker: int) -> tuple[int, ...]:
        """Return the layers whose rows worker holds."""
        firsts = zip(*(pipeline[::2] for pipeline in self.workers), strict=True)
        return tuple(layer for layer, workers in enumerate(firsts) if worker in workers)

    def list_holders(self, layer: int) -> Group:
        """Return the satellites that may have the layer's rows."""
        earlier = self.earlier_workers[layer] if self.earlier_workers else ()
        return tuple(dict.fromkeys((*(pipeline[2 * layer] for pipeline in self.workers), *earlier)))


class HoldRows(LazyMessage):
    """Asks a satellite to reserve KV memory, copy the rows that it lacks, and reply. May be repeated.

    A prefill's worker takes its layers from the plan, and replies only if its copy is slow or fails.
    """

    run_id: int
    request_number: int
    stream_id: str
    scope: str
    token_ids: tuple[int, ...]
    row_capacity: int
    ignore_eos: bool
    return_trace: bool
    layers: tuple[int, ...]
    source: RowSource | None
    prefill: PrefillPlan | None
    sampling: RunSampling | None = None
    model: str = FIRST_MODEL


class RowsHeld(LazyMessage):
    run_id: int
    request_number: int
    row_count: int
    """The number of leading positions whose rows the satellite holds in all the requested layers."""
    is_copying: bool
    total_row_count: int
    """The sum over those layers, which shows the progress of a copy that goes layer by layer."""


class RouteUpdate(LazyMessage):
    """The station's latest route, and its permission to start passes below end_position."""

    run_id: int
    route: Route
    end_position: int


class GroupHandoff(LazyMessage):
    """A decode pass from step onward, for the group that its route names for that step."""

    run_id: int
    route: Route
    end_position: int
    position: int
    token_id: int
    step: int
    state: bytes
    """Empty at step 0."""
    priority: float
    """A board serves the pass with the lowest value."""
    trace: list[TraceEntry] | None
    is_entering: bool = False
    """Whether the stream is new to the lane, and so waits for the phase that its other streams leave free."""

    def get_extra_bytes(self, costs: CostModel) -> int:
        return costs.state_bytes - len(self.state) if self.state else 0


class HeadCandidate(LazyMessage):
    """The best token of the last ring's part of the vocabulary."""

    run_id: int
    position: int
    epoch: int
    logit: float
    token_id: int
    trace: list[TraceEntry]


class HeadLogits(LazyMessage):
    """In a run with RunSampling, one member's shards of the logits, for the first ring's members."""

    run_id: int
    position: int
    epoch: int
    first_shard: int
    end_shard: int
    logits: bytes

    def get_extra_bytes(self, costs: CostModel) -> int:
        return costs.logits_bytes * (self.end_shard - self.first_shard) // HEAD_SHARD_COUNT - len(self.logits)


class ShareRequest(Message):
    """From a member whose share of step is overdue. It includes the pass, in case the receiver lacks it."""

    handoff: GroupHandoff
    step: int

    def get_extra_bytes(self, costs: CostModel) -> int:
        return self.handoff.get_extra_bytes(costs)


class RoutedShare(Message):
    """A share in one piece, because its burst was lost or its link is down."""

    payload: bytes
    byte_count: int

    def get_extra_bytes(self, costs: CostModel) -> int:
        return self.byte_count - len(self.payload)


class PassDeclined(Message):
    """The sender lacks the run, its rows or its plan. It answers a handoff or a mirror."""

    run_id: int
    position: int


class HolderAbsent(LazyMessage):
    """Tells the station that satellite has declined, or is a worker that has lost its run.

    A satellite that declines may not know the run's station.
    """

    run_id: int
    satellite: int


class RunIdle(LazyMessage):
    """Tells the station that a run's lease was not renewed in time. It repeats a CloseRun that was lost."""

    run_id: int


class PrefillChunk(LazyMessage):
    """The positions from position to end_position, on their way through the workers."""

    run_id: int
    version: int
    """The version of the PrefillPlan by which the sender chose the receiver."""
    pipeline: int
    position: int
    end_position: int
    task: int
    states: bytes
    """The hidden states. For a layer's last task, they are followed by the sums of the other quarters."""
    missing_quarter: int

    def get_extra_bytes(self, costs: CostModel) -> int:
        return len(self.states) // (8 * costs.shape.hidden_size) * costs.state_bytes - len(self.states)


class WorkerChain(LazyMessage):
    """One request of a station, which visits a prompt's workers in turn, and so takes one long route."""

    station: int
    request: HoldRows | CloseRun
    next_workers: Group
    start_time: float
    """Distinguishes a repeated chain from a duplicate, which the network makes and no worker forwards."""


class LinkReport(LazyMessage):
    """A satellite's scheduled neighbors that it cannot use. A station forwards it to the scheduler."""

    satellite: int
    time: float
    failed_neighbors: tuple[int, ...]
    silent_neighbors: tuple[int, ...]


class LinkReportAcknowledgement(LazyMessage):
    """A station's answer to a LinkReport, without which the satellite sends it to another station."""

    time: float
    """That of the report."""


class NeighborProbe(Message):
    """Floods the surroundings of a silent satellite, so that the link layer finds the other silent ones."""

    remaining_hop_count: int


class OutageNotice(LazyMessage):
    """The scheduler's flood of the silent satellites, through which no new route leads."""

    time: float
    satellites: frozenset[int]


class Placement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The scheduler's decision for one stream."""

    lane: Lane
    holders: tuple[Group, ...]
    """By ring: the satellites around the lane, and around the next one if the stream is moving."""
    workers: Workers
    job_number: int
    is_vacant: bool
    """False while another lane still computes on the groups' boards."""
    prefill_deadline: float
    has_detour: bool = False
    """Whether a group of the lane has working members, and no working link between them."""


class StreamRequirements(msgspec.Struct, array_like=True, gc=False):
    key: int
    context_length: int
    row_capacity: int
    prefill_count: int
    """The positions that still need workers."""
    job_number: int
    """Increases when the station needs new workers."""
    anchor: int
    """A satellite that holds the stream's earlier rows, or -1."""
    is_resume: bool
    ready_holders: tuple[int, ...] | None
    """The holders that have all rows, or None until the stream decodes."""
    placement: Placement | None
    """The latest that the station has received, from which a new scheduler continues."""
    scope: str
    finished_counts: tuple[int, ...] = ()
    """By layer, the positions that the present workers have finished."""
    model: str = FIRST_MODEL
    weight: float = 1.0
    """That of the scope's account."""
    full_satellites: tuple[int, ...] = ()
    """Those that have refused the stream's rows for lack of KV memory since it last decoded."""
    stream_digest: int | None = None
    """Unlike key, the same in all generations of a stream, which share their rows on a satellite."""

    @property
    def reserved_count(self) -> int:
        return count_reserved_rows(self.context_length, self.row_capacity)


class StationRequirements(Message):
    """From a station to the scheduler: all its streams, and the satellites that have failed them."""

    streams: list[StreamRequirements]
    suspects: tuple[int, ...]
    lateness_s: float = 0.0
    """The moving average of the lateness that the satellites report to the station."""


class Placements(Message):
    """From the scheduler to a station, by StreamRequirements.key."""

    placements: dict[int, Placement]
    free_seat_count: int
    backlogged_scopes: tuple[str, ...]
    """The API keys whose new prompts get none of those seats."""
    lost_satellites: frozenset[int]
    """Those that the scheduler believes to be silent or cut off."""
    is_full: bool = False
    """Whether only a lack of seats keeps new streams out, so that ending a stream would admit one."""


BandMessage = (
    HoldRows
    | RowsHeld
    | RouteUpdate
    | GroupHandoff
    | HeadCandidate
    | HeadLogits
    | ShareRequest
    | RoutedShare
    | PassDeclined
    | HolderAbsent
    | RunIdle
    | PrefillChunk
    | WorkerChain
    | LinkReport
    | LinkReportAcknowledgement
    | NeighborProbe
    | OutageNotice
    | StationRequirements
    | Placements
)
