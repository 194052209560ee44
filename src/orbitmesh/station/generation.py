"""Drives one stream's generation across lanes: prefill, decoding, migration and recovery.

Every change of lane is the same operation: open a run whose members copy the KV rows from where they
were last computed, then start it at the first position that some stage lacks.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.data_messages import TokenReport
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import ErrorCode, GenerationListener, StreamError, StreamRequest
from orbitmesh.station.lane_chooser import Demand, LaneChooser
from orbitmesh.station.lane_run import LaneRun, RowLocation, RunRegistry, get_row_capacity
from orbitmesh.station.plan_directory import PlanDirectory
from orbitmesh.station.prefix_index import PrefixIndex
from orbitmesh.station.stall_detector import PROGRESS_TIMEOUT_S, StallDetector
from orbitmesh.station.token_sequence import TokenSequence

RUN_AHEAD_TOKEN_COUNT = 24
CREDIT_STEP = 10
LEASE_RENEWAL_S = 10.0
DEGRADED_TOKEN_COUNT = 3
REPAIR_INTERVAL_S = 2.0
MIGRATION_INTERVAL_S = 10.0
RETRY_INTERVAL_S = 0.4


@dataclass(frozen=True)
class GenerationServices:
    """What the generations of one station share."""

    environment: Environment
    context: NodeContext
    directory: PlanDirectory
    chooser: LaneChooser
    prefixes: PrefixIndex
    registry: RunRegistry
    count_event: Callable[[str, int], None]


class Generation:
    def __init__(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
    ) -> None:
        self.stream_id = stream_id
        self.request = request
        self._sequence = TokenSequence(request, generated_token_ids)
        self.token_ids = self._sequence.token_ids
        self.is_stopped = False
        self._listener = listener
        self._stalls = StallDetector()
        self._run: LaneRun | None = None
        self._next_run: LaneRun | None = None
        """A run on another lane that copies rows while the current one continues."""
        self._is_next_run_ready = False
        self._location: RowLocation | None = None
        self._is_prefill_only = False
        self._is_decoding = False
        self._degraded_count = 0
        self._best_row_count = -1
        self._repair_time = self._migration_time = self._open_time = 0.0

    def locate_rows(self, services: GenerationServices) -> Demand:
        """Look up the stream's own rows, or else the longest cached prefix."""
        lane = services.prefixes.get_stream_lane(self.stream_id)
        if lane is None:
            self._location = services.prefixes.find_prefix(self.request.scope, self.token_ids)
        else:
            self._location = self._get_own_location(services.directory.lanes[lane])
        return self._get_demand()

    def start(self, services: GenerationServices) -> None:
        self._services = services
        self._environment = services.environment
        self._migration_time = services.environment.now
        self._stalls.record_progress(services.environment.now)
        self._listener.handle_admitted()
        if not self.is_stopped:
            self._open_run()

    def confirm_saved(self, token_count: int) -> None:
        self._sequence.confirm_saved(token_count)
        run = self._run
        if run and run.is_started and not self._is_prefill_only:
            end_position = self._get_end_position()
            step = end_position - run.credit.end_position
            if step >= CREDIT_STEP or (step > 0 and end_position == get_row_capacity(self.request)):
                run.credit.end_position = end_position
                run.send_credit(run.plan.stages[-1:])

    def stop(self) -> None:
        if self.is_stopped:
            return
        self.is_stopped = True
        if self._run and self._stalls.has_token:
            location = self._get_own_location(self._run.plan)
            self._services.prefixes.add_prefix(self.request.scope, self.token_ids, location)
        self._close_runs()

    def fail(self, code: ErrorCode, message: str) -> None:
        self.stop()
        self._listener.handle_failed(StreamError(code, message))

    def check_deadlines(self) -> None:
        now, run = self._environment.now, self._run
        if self._stalls.has_prefill_timed_out(now):
            self.fail("generation_stalled", f"Prefill made no progress for {PROGRESS_TIMEOUT_S} s.")
        elif run is None:
            if now - self._open_time > RETRY_INTERVAL_S:
                self._open_run()
        elif run.is_started and self._stalls.is_run_stalled(now) and not self._is_out_of_credit(run):
            self._services.count_event("restart_total", 1)
            self._stalls.record_restart()
            self._close_runs()
            self._open_run(run.plan.lane)
        elif not self._is_decoding and now - self._repair_time > LEASE_RENEWAL_S:
            self._repair_time = now
            run.send_credit(run.plan.stages)

    def consider_migration(self) -> bool:
        """Follow the lane's new epoch, or begin a move to a better lane. Return whether a move began."""
        run, now = self._run, self._environment.now
        if run is None or not self._is_decoding or self._next_run:
            return False
        plans = self._services.directory.lanes
        plan = plans[run.plan.lane]
        if plan.epoch != run.plan.epoch and plan.stages == run.plan.stages:
            run.switch_epoch(plan)
        has_new_members = plan.epoch != run.plan.epoch
        is_urgent = has_new_members or plan.lane in self._services.directory.draining_lanes
        if now - self._migration_time < (RETRY_INTERVAL_S if is_urgent else MIGRATION_INTERVAL_S):
            return False
        lane = self._services.chooser.find_better_lane(plan.lane, self._get_demand())
        if lane is None and not has_new_members:
            return False
        self._migration_time = now
        self._is_next_run_ready = False
        self._next_run = self._create_run(plan if lane is None else plans[lane], 0)
        self._next_run.open(self._location)
        return True

    def handle_opened(self, run: LaneRun, row_count: int, has_all_members: bool) -> None:
        if not has_all_members:
            self._services.chooser.mark_degraded(run.plan.lane)
        if run is self._run:
            self._start_run(run, min(row_count, len(self.token_ids) - 1))
        elif has_all_members and len(self.token_ids) - row_count <= RUN_AHEAD_TOKEN_COUNT * 4:
            self._is_next_run_ready = True
        else:
            self._close_run(run)

    def handle_progress(self, run: LaneRun, row_count: int) -> None:
        if run is not self._run or self._is_decoding:
            return
        self._stalls.record_progress(self._environment.now)
        self._stalls.expect_progress(self._environment.now)
        if self._is_prefill_only and row_count >= run.credit.end_position:
            self._close_run(run, is_handover=True)
            self._run = None
            self._open_run()
        elif row_count:
            self._set_load(run, len(self.token_ids) - row_count)

    def handle_report(self, run: LaneRun, report: TokenReport) -> None:
        position, now = report.token.sequence_number, self._environment.now
        if run is not self._run or position < len(self.token_ids):
            return
        self._sequence.buffer_token(report.token)
        if position > len(self.token_ids):
            self._stalls.expect_missing_token(now)
            return
        self._stalls.record_token(now)
        self._begin_decoding(run)
        while not self.is_stopped and (token := self._sequence.append_next_token()):
            if self._sequence.is_last_token(token, self._services.context.model.eos_token_ids):
                self.stop()
            self._listener.handle_generated(token)
        if self.is_stopped:
            return
        self._location = self._get_own_location(run.plan)
        if self._next_run and self._is_next_run_ready:
            self._switch_runs(run, self._next_run)
        else:
            self._track_degradation(run, report.is_degraded)

    def handle_run_failure(self, run: LaneRun) -> None:
        self._services.directory.refresh()
        if self._services.directory.lanes[run.plan.lane].epoch == run.plan.epoch:
            self._services.chooser.mark_failed(run.plan.lane)
        if run is self._run:
            self._close_runs()
        else:
            self._close_run(run)

    def _is_out_of_credit(self, run: LaneRun) -> bool:
        return self._is_decoding and len(self.token_ids) > run.credit.end_position

    def _get_own_location(self, plan: LanePlan) -> RowLocation:
        return RowLocation(self.stream_id, plan, len(self.token_ids) - 1)

    def _get_demand(self) -> Demand:
        return Demand(len(self.token_ids), get_row_capacity(self.request), self._location)

    def _get_end_position(self) -> int:
        if self._is_prefill_only:
            return len(self.token_ids) - 1
        return min(self._sequence.saved_length + RUN_AHEAD_TOKEN_COUNT, get_row_capacity(self.request))

    def _open_run(self, lane: int | None = None) -> None:
        self._open_time = self._repair_time = self._environment.now
        demand = self._get_demand()
        if lane is None or lane in self._services.directory.draining_lanes:
            choice = self._services.chooser.choose_lane(demand)
            if choice is None:
                return
            lane, self._is_prefill_only = choice.lane, choice.is_prefill_only
        self._run = self._create_run(self._services.directory.lanes[lane], demand.prefill_count)
        self._run.open(self._location)

    def _create_run(self, plan: LanePlan, prefill_count: int) -> LaneRun:
        use_overlap = self._services.context.scenario.service.overlap
        run = LaneRun(self._services.registry, self, plan, self._get_end_position(), use_overlap)
        self._set_load(run, prefill_count)
        return run

    def _start_run(self, run: LaneRun, position: int) -> None:
        now, services = self._environment.now, self._services
        prefill_count = len(self.token_ids) - position
        if prefill_count > 1:
            rebuild_time = services.chooser.get_prefill_times(prefill_count)[run.plan.lane]
            if self._stalls.is_rebuild_too_late(now + rebuild_time):
                self._close_runs()
                self.fail(
                    "context_lost",
                    f"Every copy of {prefill_count} KV rows is unreachable. Resume the stream.",
                )
                return
        if self._best_row_count < 0:
            services.count_event("prefix_query_tokens", len(self.token_ids))
            services.count_event("prefix_hit_tokens", position)
        if position > self._best_row_count:
            self._best_row_count = position
            self._stalls.record_progress(now)
        self._location = self._get_own_location(run.plan)
        services.prefixes.announce_stream(self.stream_id, run.plan.lane)
        if position >= run.credit.end_position and self._is_prefill_only:
            self.handle_progress(run, position)
            return
        self._set_load(run, prefill_count)
        self._stalls.expect_progress(now)
        if prefill_count == 1:
            self._begin_decoding(run)
        run.start(position)

    def _begin_decoding(self, run: LaneRun) -> None:
        self._stalls.expect_token(self._environment.now, self._services.chooser.get_token_time(run.plan.lane))
        self._is_decoding = True
        self._set_load(run, 0)

    def _switch_runs(self, run: LaneRun, next_run: LaneRun) -> None:
        self._services.count_event("stream_migration_total", 1)
        self._close_run(run, is_handover=True)
        self._run, self._next_run = next_run, None
        self._begin_decoding(next_run)
        next_run.credit.end_position = self._get_end_position()
        next_run.start(len(self.token_ids) - 1, self._location)
        self._services.prefixes.announce_stream(self.stream_id, next_run.plan.lane)

    def _track_degradation(self, run: LaneRun, is_degraded: bool) -> None:
        self._degraded_count = self._degraded_count + 1 if is_degraded else 0
        now = self._environment.now
        if self._degraded_count >= DEGRADED_TOKEN_COUNT and now - self._repair_time > REPAIR_INTERVAL_S:
            self._repair_time = now
            run.repair(self._get_own_location(run.plan))
            if self._degraded_count > DEGRADED_TOKEN_COUNT:
                self._services.chooser.mark_degraded(run.plan.lane)

    def _set_load(self, run: LaneRun, prefill_count: int) -> None:
        stream_counts = (0, 1) if self._is_prefill_only else (1, 0)
        load = (run.plan.lane, *stream_counts, prefill_count, get_row_capacity(self.request))
        self._services.chooser.loads.set_load(run.credit.run_id, load)

    def _close_run(self, run: LaneRun, is_handover: bool = False) -> None:
        run.close(is_handover)
        self._services.chooser.loads.remove_load(run.credit.run_id)
        if run is self._next_run:
            self._next_run = None

    def _close_runs(self) -> None:
        for run in filter(None, (self._run, self._next_run)):
            self._close_run(run)
        self._run = None
        self._is_decoding = False
