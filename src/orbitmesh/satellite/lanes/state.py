"""What a member knows about a run, and about one pass while it is in the member's stage."""

from dataclasses import dataclass, field
from enum import Enum
from typing import Any, Final

from numpy.typing import NDArray

from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.placement.plan import LanePlan, Stage
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.lane_messages import Credit, HeadResult, OpenRun, Partial, PassHeader
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.satellite.kv.kv_cache import StreamRows
from orbitmesh.satellite.kv.row_transfer import RowCopy
from orbitmesh.satellite.run_sampler import RunSampler

MAX_SHORT_LANE_STAGE_COUNT: Final = 16


class Role(Enum):
    SHARDED = "computes its share of each step"
    SOLO = "computes whole steps and mirrors the rows"
    STANDBY = "keeps the input until the partner has finished"
    ENDED = "has finished or dropped the pass"


@dataclass(slots=True, eq=False)
class Run:
    run_id: int
    station: int
    request: OpenRun
    credit: Credit
    stream: StreamRows
    stage: Stage
    member_index: int
    partner: int | None
    layers: range
    activity_time: float
    report_time: float
    is_finished: bytearray
    """Whether the pass that starts at each position has left this stage."""
    sampler: RunSampler | None
    visits: dict[int, "Visit"] = field(default_factory=dict)
    partials: dict[int, dict[int, Partial]] = field(default_factory=dict)
    """The partner's shares that are not yet joined, by position and step."""
    row_copy: RowCopy | None = None
    backup_copy: RowCopy | None = None
    """The copy of another stage's rows."""
    start_request: OpenRun | None = None
    """The request whose tokens the first stage admits. A later request also lists generated tokens."""
    feed_position: int = 0
    """The next prompt position that the first stage admits."""
    next_header: PassHeader | None = None
    """The pass that the head stage starts as soon as the credit allows."""
    turn: int | None = None
    """In the head stage of an `alternate` plan, the turn of the next decode pass."""
    transit_clock: float | None = None
    """There, the arrival time of the latest decode pass, minus the run's total time in stages."""
    fair_queue_tag: float = 0.0
    is_partner_absent: bool = False
    is_missing_rows: bool = False

    def needs_head(self, header: PassHeader) -> bool:
        return header.produces_token or (
            self.sampler is not None and header.position < self.sampler.scored_count
        )

    def get_row_count(self) -> int:
        """Return the number of leading positions whose rows this member holds in all its layers."""
        layers = self.stream.layers
        return min((layers[layer].row_count for layer in self.layers), default=self.request.row_capacity)


@dataclass(slots=True, eq=False)
class Visit:
    run: Run
    header: PassHeader
    plan: LanePlan
    role: Role
    priority: float
    step: int
    end_step: int
    state: NDArray[Any]
    trace: list[TraceEntry] | None
    next_turn: int
    is_blocked: bool = False
    """Whether the next step waits for the KV rows of earlier positions."""
    is_awaiting_share: bool = False
    """Whether the own share of a sharded step needs no further event, and the partner's has not arrived."""
    share_end_time: float | None = None
    """The end of the latest own share for which no event was scheduled."""
    has_skipped_exchange: bool = False
    """Whether a sharded visit has computed a whole attention step, and sent its partner no share of it."""
    head_result: HeadResult | None = None
    prompt_logprobs: list[TokenLogprobs] | None = None
    overflow_message: str = ""
    """Set if the visit is rejected because a step's output is out of range."""
    activity: Cancellable | None = None
    """The step in progress."""
    check_timer: Cancellable | None = None
    check_count: int = 0
    reported_step: int = 0
    probe_time: float | None = None

    def is_oldest(self) -> bool:
        return not any(position < self.header.position for position in self.run.visits)

    def is_on_long_lane(self) -> bool:
        """Return whether frames are so many, and tokens so slow, that a lost frame may be repaired late."""
        return len(self.plan.stages) > MAX_SHORT_LANE_STAGE_COUNT

    def stop_activity(self) -> None:
        if self.activity:
            self.activity.cancel()
        self.activity = None
        self.is_blocked = self.is_awaiting_share = False
