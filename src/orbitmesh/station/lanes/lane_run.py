"""A station's side of one run: opening it on a lane's members, starting it and granting credit."""

from collections.abc import Container, Iterable, Sequence
from typing import Protocol, get_args

from orbitmesh.placement.plan import LanePlan, Stage
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.lane_messages import BackupRequest, Credit, OpenRun, RunOpened, Successor
from orbitmesh.protocol.run_messages import (
    CloseRun,
    PrefillProgress,
    PromptLogprobs,
    RunFailed,
    RunRejected,
    RunSampling,
    TokenReport,
)
from orbitmesh.protocol.streams import StreamError, StreamRequest
from orbitmesh.protocol.timeouts import RESEND_INTERVAL_S
from orbitmesh.routing.network import Network
from orbitmesh.station.lanes.run_opening import RunOpening
from orbitmesh.station.prefill_progress import PrefillProgressFilter, Role
from orbitmesh.station.prompt_logprobs import PromptLogprobTable
from orbitmesh.station.row_location import RowLocation, get_row_capacity

RunReply = RunOpened | RunRejected | RunFailed | PrefillProgress | PromptLogprobs | TokenReport

MAX_URGENT_ROW_COUNT = 8
"""A decoding stream recomputes up to this many lost rows at decode priority, without a copy."""
STRAGGLER_TIMEOUT_S = 0.3
"""How long to wait for the second members once every stage has one that is ready."""
EPOCH_LEAD_POSITIONS = 4


class RunListener(Protocol):
    stream_id: str
    request: StreamRequest
    token_ids: list[int]
    progress: PrefillProgressFilter
    prompt_logprobs: PromptLogprobTable

    def get_timeout_extension(self) -> float:
        """Return the time by which the members' replies may be later than usual."""

    def handle_opened(self, run: "LaneRun") -> None: ...

    def handle_progress(self, run: "LaneRun", row_count: int, is_new: bool) -> None: ...

    def handle_report(self, run: "LaneRun", report: TokenReport) -> None: ...

    def handle_run_failure(self, run: "LaneRun") -> None: ...

    def fail(self, error: StreamError) -> None: ...


class RunRegistry:
    """Delivers the satellites' replies to the open runs."""

    def __init__(self, environment: Environment, network: Network) -> None:
        self.environment = environment
        self.network = network
        self.runs: dict[int, LaneRun] = {}
        for message_type in get_args(RunReply):
            network.subscribe(message_type, self._handle_reply)

    def _handle_reply(self, satellite: int, reply: RunReply) -> None:
        if run := self.runs.get(reply.run_id):
            run.handle_reply(satellite, reply)


class LaneRun:
    def __init__(
        self,
        registry: RunRegistry,
        listener: RunListener,
        plan: LanePlan,
        end_position: int,
        sampling: RunSampling | None,
    ) -> None:
        self._registry = registry
        self._environment = registry.environment
        self._listener = listener
        self._sampling = sampling
        self._early_reports: list[TokenReport] = []
        """They have overtaken some of the prompt's log probabilities, which the first token includes."""
        self.plan = plan
        self.epochs = {plan.epoch}
        """The epochs in which a pass of this run may still be computed."""
        self.is_started = False
        run_id = self._environment.random.getrandbits(62)
        self.credit = Credit(run_id, end_position, plan.epoch, plan.digest, 0)
        self._request_number = self._start_position = 0
        self._location: RowLocation | None = None
        self._timer: Cancellable | None = None
        self._is_opening = False
        self._has_quorum = self._has_straggler_timeout_expired = False
        registry.runs[run_id] = self

    def open(self, location: RowLocation | None, needs_all_members: bool = False) -> None:
        """Have every member reserve memory and copy rows, then call handle_opened."""
        now = self._environment.now
        self._location = location
        self._needs_all_members = needs_all_members
        self._is_opening = True
        self._request_number += 1
        row_count = location.row_count if location else 0
        own_rows = (self._listener.stream_id, self.plan.lane)
        is_recovery = location is not None and (location.stream_id, location.plan.lane) == own_rows
        self.opening = RunOpening(self.plan, row_count - is_recovery * MAX_URGENT_ROW_COUNT, now)
        if is_recovery:
            # The satellite that would distribute a bundle may have failed.
            self._send_requests(location, self.plan.stage_indexes)
        else:
            self._registry.network.send_bundle(self._create_requests(self.plan.stages, location, None))
        self._timer = self._environment.call_at(now + RESEND_INTERVAL_S, self._check_replies)

    def open_later(self, location: RowLocation | None, delay_s: float) -> None:
        self.opening = RunOpening(self.plan, 0, self._environment.now)
        self._timer = self._environment.call_at(self._environment.now + delay_s, self.open, location)

    def start(self, position: int, is_urgent: bool) -> None:
        self.is_started, self._start_position = True, position
        self._request_number += 1
        for member, request in self._create_requests(self.plan.stages[:1], None, position).items():
            request.is_urgent = is_urgent
            self._registry.network.send(member, request)

    def hand_over(self, next_run: "LaneRun", location: RowLocation) -> None:
        """Have the head stage pass the position after the rows of location to next_run, which copies them."""
        plan = next_run.plan
        self.credit.successor = Successor(
            location.row_count, next_run.credit.run_id, plan.epoch, plan.digest, plan.stages[0].members
        )
        self.send_credit(self.plan.stages[-1:])
        next_run.is_started, next_run.credit.end_position = True, self.credit.end_position
        next_run.copy_rows(location, plan.stage_indexes)

    def copy_rows(self, location: RowLocation, members: Container[int]) -> None:
        """Have each of members copy the rows that it lacks."""
        self._request_number += 1
        self._send_requests(location, members)

    def request_backup(self, holder: int, source: RowSource) -> None:
        self._registry.network.send(holder, BackupRequest(self.credit.run_id, source))

    def switch_epoch(self, plan: LanePlan) -> None:
        """Use plan, which has the same stages, from a position that the head has not reached yet."""
        self.plan = plan
        self.epochs.add(plan.epoch)
        self.credit.epoch, self.credit.plan_digest = plan.epoch, plan.digest
        self.credit.epoch_position = len(self._listener.token_ids) + EPOCH_LEAD_POSITIONS
        self.send_credit(self.plan.stages[-1:])

    def send_credit(self, stages: Sequence[Stage]) -> None:
        for member in get_members(stages):
            self._registry.network.send(member, self.credit)

    def close(self, is_handover: bool) -> None:
        self._stop_timer()
        del self._registry.runs[self.credit.run_id]
        self._registry.network.send_bundle(
            dict.fromkeys(self.plan.stage_indexes, CloseRun(self.credit.run_id, is_handover))
        )

    def handle_reply(self, satellite: int, reply: RunReply) -> None:
        if isinstance(reply, PromptLogprobs):
            self._handle_logprobs(satellite, reply)
        elif isinstance(reply, TokenReport) and not self._listener.prompt_logprobs.is_complete:
            self._early_reports.append(reply)
        elif isinstance(reply, TokenReport):
            self.opening.rejections.clear()
            if reply.token.epoch == self.plan.epoch:
                self.epochs = {self.plan.epoch}
            self._listener.handle_report(self, reply)
        elif isinstance(reply, PrefillProgress):
            if satellite in self.opening.rejections:
                return  # It has dropped earlier passes, so its positions are not contiguous.
            if reply.row_count:
                is_new = self._listener.progress.record_positions(reply.row_count)
            else:
                is_new = self._listener.progress.record_step(
                    self._get_role(satellite), reply.position, reply.step
                )
            self._listener.handle_progress(self, reply.row_count, is_new)
        elif isinstance(reply, RunFailed):
            # If the reports of earlier tokens are still missing, a restart repeats the failure after them.
            if reply.position < len(self._listener.token_ids):
                self._listener.fail(reply.error)
        elif isinstance(reply, RunRejected):
            rejections = self.opening.rejections
            rejections.add(satellite)
            if rejections.issuperset(self.plan.stages[self.plan.stage_indexes[satellite]].members):
                self._listener.handle_run_failure(self)
            elif self._is_opening:
                self._check_quorum()
        elif self._is_opening:
            is_copy_reply = reply.is_copying or self.opening.is_copying(satellite)
            self.opening.record_reply(satellite, reply, self._environment.now)
            if is_copy_reply:
                # Rows are of no use on a lane with a silent stage.
                is_new = self.opening.has_all_stages and self._listener.progress.record_count(
                    self._get_role(satellite), reply.layer_row_count
                )
                self._listener.handle_progress(self, 0, is_new)
            self._check_quorum()

    def _handle_logprobs(self, satellite: int, report: PromptLogprobs) -> None:
        table = self._listener.prompt_logprobs
        # After a lost report, a run repeats the later positions. They count once for each start position.
        is_new = self._listener.progress.record_count(("logprobs", self._start_position), report.position)
        self._listener.handle_progress(self, 0, table.record_report(report) or is_new)
        while table.is_complete and self._early_reports and self.credit.run_id in self._registry.runs:
            self.handle_reply(satellite, self._early_reports.pop(0))

    def _get_role(self, member: int) -> Role:
        stage = self.plan.stages[self.plan.stage_indexes[member]]
        return stage.first_step, stage.members.index(member)

    def _send_requests(self, location: RowLocation | None, members: Container[int]) -> None:
        now = self._environment.now
        for member, message in self._create_requests(self.plan.stages, location, None).items():
            if member in members and (not self._is_opening or self.opening.is_reply_overdue(member, now)):
                self._registry.network.send(member, message)

    def _create_requests(
        self, stages: Sequence[Stage], location: RowLocation | None, position: int | None
    ) -> dict[int, OpenRun]:
        listener, request = self._listener, self._listener.request
        requests = {}
        token_ids = tuple(listener.token_ids)
        for stage in stages:
            layers = self.plan.get_attention_layers(stage)
            for index, member in enumerate(stage.members):
                requests[member] = OpenRun(
                    self.credit,
                    self.plan.lane,
                    self._request_number,
                    listener.stream_id,
                    request.cache_scope,
                    token_ids,
                    get_row_capacity(request),
                    request.ignore_eos,
                    request.return_trace,
                    location.get_source(layers, index) if location else None,
                    position,
                    sampling=self._sampling,
                    model=request.model,
                    public_row_count=request.public_row_count,
                    tier=request.tier,
                )
        return requests

    def _check_replies(self) -> None:
        now, extension_s = self._environment.now, self._listener.get_timeout_extension()
        if self.opening.has_failed_stage(now - extension_s):
            self._listener.handle_run_failure(self)
            return
        self._timer = self._environment.call_at(now + RESEND_INTERVAL_S, self._check_replies)
        self._check_quorum()
        if self._is_opening and not extension_s:
            self._send_requests(self._location, self.plan.stage_indexes)

    def _check_quorum(self) -> None:
        check_time, opening = self._environment.now - self._listener.get_timeout_extension(), self.opening
        if not opening.has_quorum(check_time):
            return
        if not opening.has_pending_member(check_time) or self._has_straggler_timeout_expired:
            self._stop_timer()
            self._is_opening = False
            self._listener.handle_opened(self)
        elif not (self._needs_all_members or self._has_quorum):
            self._has_quorum = True
            self._stop_timer()
            self._timer = self._environment.call_at(
                self._environment.now + STRAGGLER_TIMEOUT_S, self._end_straggler_timeout
            )

    def _end_straggler_timeout(self) -> None:
        self._has_straggler_timeout_expired = True
        self._check_replies()

    def _stop_timer(self) -> None:
        if self._timer:
            self._timer.cancel()


def get_members(stages: Iterable[Stage]) -> list[int]:
    return [member for stage in stages for member in stage.members]
