"""Drives one stream's generation across lanes: prefill, decoding, migration and recovery.

Every change of lane is the same operation: open a run whose members copy the KV rows from where they
were last computed, then start it at the first position that some stage lacks. A migration differs only in
that the old lane's head stage starts the new run.
"""

import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.lane_messages import RunOwner
from orbitmesh.protocol.prefix_messages import StreamLocation
from orbitmesh.protocol.run_messages import TokenReport
from orbitmesh.protocol.streams import GenerationListener, StreamError, StreamRequest
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, PRIORITY_TIER
from orbitmesh.satellite.kv.run_lease import LEASE_RENEWAL_S
from orbitmesh.station.admission.congestion_window import CongestionWindow
from orbitmesh.station.generation_base import GenerationBase
from orbitmesh.station.lanes.lane_chooser import Demand, LaneChooser
from orbitmesh.station.lanes.lane_run import MAX_URGENT_ROW_COUNT, LaneRun, RunRegistry
from orbitmesh.station.lanes.migration import Migration
from orbitmesh.station.lanes.row_backups import RowBackups
from orbitmesh.station.plan_directory import PlanDirectory
from orbitmesh.station.prefix_index import BLOCK_TOKEN_COUNT, PrefixIndex
from orbitmesh.station.row_location import RowLocation, get_row_capacity
from orbitmesh.station.timeline import TimelineRecorder

DEGRADED_TOKEN_COUNT = 3
REPAIR_INTERVAL_S = 2.0
MIGRATION_INTERVAL_S = 10.0
RETRY_INTERVAL_S = 0.4
COPY_RETRY_INTERVAL_S = 2.0

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class LaneServices:
    """What the generations of one station share."""

    environment: Environment
    context: NodeContext
    directory: PlanDirectory
    chooser: LaneChooser
    prefixes: PrefixIndex
    registry: RunRegistry
    window: CongestionWindow
    count_event: Callable[[str, int], None]


class LaneGeneration(GenerationBase):
    def __init__(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
        recorder: TimelineRecorder,
    ) -> None:
        super().__init__(stream_id, request, generated_token_ids, listener, recorder)
        self.owner: RunOwner | None = None
        """None until its first run."""
        self.has_taken_seat = False
        """Whether another stream was ended for it, so that it needs no free slot."""
        self._run: LaneRun | None = None
        self._migration: Migration | None = None
        self._lost_row_count = 0
        """The rows that the last attempt could not copy, if there was no time to recompute them."""
        self._location: RowLocation | None = None
        self._backups = RowBackups()
        self._stalled_lanes: tuple[int, ...] = ()
        self._is_prefill_only = False
        self._is_decoding = False
        self._degraded_count = 0
        self._has_started = False
        self._has_changed_source = False
        self._start_time = 0.0
        self._prefill_s = 0.0
        """The time that the finished positions took, or 0 if their copy has been repeated."""
        self._timed_out_lane: int | None = None
        """The lane of the last probe, unless the generation has made progress since."""
        self._repair_time = self._migration_time = self._open_time = 0.0

    @property
    def is_moving(self) -> bool:
        return self._migration is not None

    def get_lane_id(self) -> int | None:
        return self._run.plan.lane if self._run else None

    def locate_rows(self, services: LaneServices) -> Demand:
        """Look up the stream's own rows, or else the longest cached prefix."""
        match = services.prefixes.find_rows(self.stream_id, self.request, self.token_ids)
        if match and match.location.stream_id == self.stream_id:
            self._stalled_lanes = match.location.stalled_lanes
        if self.prompt_logprobs.is_complete:
            self._location = RowLocation.from_match(match, services.directory.lanes)
        return self._get_demand()

    def start(self, services: LaneServices, delay_s: float) -> None:
        """Its load counts at once, and its run opens after delay_s."""
        self._services = services
        self._environment = services.environment
        self._migration_time = services.environment.now
        if not self.needs_admission:
            self._stalls.restart_progress_timeout(services.environment.now + delay_s)
            self._listener.handle_admitted()
        self.needs_admission = False
        if not self.is_stopped:
            self._open_run(delay_s=delay_s)

    def confirm_saved(self, token_count: int) -> None:
        self._sequence.confirm_saved(token_count)
        run = self._run
        if (
            run
            and run.is_started
            and not self._is_prefill_only
            and self._is_credit_due(run.credit.end_position)
        ):
            run.credit.end_position = self._get_credit_limit()
            run.send_credit(run.plan.stages[-1:])

    def fail(self, error: StreamError) -> None:
        if self._run:
            self._log_run(self._run, f"failed with {error.code}")
            if error.code == "generation_stalled":
                self._record_stall(self._run.plan)
        super().fail(error)

    def get_timeout_extension(self) -> float:
        """After the first token, the limit on gaps leaves no time for longer timeouts."""
        return 0.0 if self._stalls.has_token else self._services.window.host_delay_s

    def needs_recovery(self, extension_s: float) -> bool:
        run = self._run
        if run is None:
            return True
        is_out_of_credit = self._is_decoding and len(self.token_ids) > run.credit.end_position
        is_stalled = self._stalls.is_run_stalled(self._environment.now - extension_s)
        return run.is_started and is_stalled and not is_out_of_credit

    def check_deadlines(self, may_restart: bool) -> None:
        now, run = self._environment.now, self._run
        if self._fail_if_prefill_stalled(now):
            return
        is_prefill_silent = not self._is_decoding and self._stalls.is_probe_due(now)
        if run and is_prefill_silent and run.plan.lane != self._timed_out_lane:
            self._probe_lane(run.plan.lane)
        if self._lost_row_count and self._stalls.has_copy_timed_out(now):
            message = f"Every copy of {self._lost_row_count} KV rows is unreachable. Resume the stream."
            self.fail(StreamError("context_lost", message))
        elif run is None:
            if self._has_lost_capacity():
                self.requeue_time = min(self.requeue_time, now)
                self.needs_admission = True
            elif now - self._open_time > (
                COPY_RETRY_INTERVAL_S if self._lost_row_count else RETRY_INTERVAL_S
            ):
                self._open_run()
        elif (
            may_restart
            and run.plan.lane == self._timed_out_lane
            and self._services.chooser.should_fail_over(run.plan.lane, self._get_demand())
        ):
            self.handle_run_failure(run)
        elif may_restart and self.needs_recovery(self.get_timeout_extension()):
            self._services.count_event("restart_total", 1)
            self.record_event("restart", f"timeout on lane {run.plan.lane}")
            self._log_run(run, "restarts after a timeout")
            self._stalls.record_restart()
            self._probe_lane(run.plan.lane)
            self._close_runs()
            self._open_run(run.plan.lane)
        elif not self._is_decoding and now - self._repair_time > LEASE_RENEWAL_S:
            self._repair_time = now
            run.send_credit(run.plan.stages)

    def list_satellites(self) -> list[int]:
        source = None if self._is_decoding else self._location
        users = (self._run, self._migration.next_run if self._migration else None, source)
        return [satellite for user in users if user for satellite in user.plan.satellite_blocks]

    def follow_epoch(self) -> None:
        """Use the lane's new epoch if it has the same members."""
        run = self._run
        if run and self._is_decoding and not self._migration:
            plan = self._services.directory.lanes[run.plan.lane]
            if plan.epoch != run.plan.epoch and (plan.stages, plan.model) == (
                run.plan.stages,
                run.plan.model,
            ):
                run.switch_epoch(plan)
                self.record_event("epoch", f"epoch {plan.epoch}")

    def consider_migration(self, moving_share: float) -> bool:
        """Begin a move to a better lane, or to the lane's new members. Return whether a move began."""
        run, now = self._run, self._environment.now
        if run is None or not self._is_decoding or self._migration:
            return False
        plans = self._services.directory.lanes
        plan = plans[run.plan.lane]
        has_new_members = plan.stages != run.plan.stages
        is_urgent = has_new_members or plan.lane in self._services.directory.draining_lanes
        is_urgent |= self.request.tier == FLEX_TIER  # It moves only to make way for another stream.
        if now - self._migration_time < (RETRY_INTERVAL_S if is_urgent else MIGRATION_INTERVAL_S):
            return False
        lane = self._services.chooser.find_better_lane(plan.lane, self._get_demand(), moving_share)
        if lane is None and not has_new_members:
            return False
        self._migration_time = now
        next_run = self._create_run(plan if lane is None else plans[lane], 0)
        self._migration = Migration(self._services.chooser, next_run, self._get_own_location(run.plan))
        return True

    def handle_opened(self, run: LaneRun) -> None:
        opening = run.opening
        if not opening.has_all_replies:
            self._services.chooser.mark_degraded(run.plan.lane)
        if run is self._run:
            row_count = self.prompt_logprobs.limit_row_count(opening.row_count)
            if not self._change_source(row_count):
                self._start_run(run, min(row_count, len(self.token_ids) - 1))
        elif self._migration and opening.has_all_rows:
            self._migration.is_copied = True
        else:
            self._close_run(run)

    def handle_progress(self, run: LaneRun, row_count: int, is_new: bool) -> None:
        if run is not self._run or self._is_decoding:
            return
        if is_new and row_count:
            self._prefill_s = self._environment.now - self._start_time
        if is_new:
            self._timed_out_lane = None
            self._stalls.record_progress(self._environment.now)
        self._stalls.expect_progress(self._environment.now)
        if self._is_prefill_only and row_count >= run.credit.end_position:
            self._close_run(run, is_handover=True)
            self._run = None
            self._open_run()
        elif row_count:
            self._set_load(run, len(self.token_ids) - row_count)

    def handle_report(self, run: LaneRun, report: TokenReport) -> None:
        eos_token_ids, is_first = self._services.context.model.eos_token_ids, not self._stalls.has_token
        if self._run is None or not self._receive_token(report.token, self._environment.now, eos_token_ids):
            return
        self._stalled_lanes, self._timed_out_lane = (), None
        self._advance_migration(self._run, run, report.token.sequence_number)
        self._begin_decoding(run)
        if not self._services.window.is_congested:
            location = self._get_own_location(run.plan)
            self._backups.request_backups(run, location, report.absent_members, self._environment.now)
        self._location = self._get_own_location(run.plan)
        self._track_degradation(run, report.absent_members)
        if is_first or self._services.prefixes.is_renewal_due(self.stream_id):
            self._announce_prefixes(run.plan)

    def handle_run_failure(self, run: LaneRun) -> None:
        self._log_run(run, "lost a stage")
        self._services.directory.refresh()
        if self._services.directory.lanes[run.plan.lane].epoch == run.plan.epoch:
            self._services.chooser.mark_failed(run.plan.lane)
        if not run.opening.rejections:
            self._services.chooser.prober.probe_lane(run.plan.lane)
            self._services.chooser.probe_alternatives(self._get_demand())
        elif not self._has_started:
            self._services.chooser.start_backoff(run.plan.lane)
        if run is self._run:
            self.record_event("failover", f"lane {run.plan.lane} lost a stage")
            self._close_runs()
            if self._has_started and not (self.has_token or self.progress.row_count):
                self._location = None  # No position has finished, and a copy would wait for the lost stage.
        else:
            self._close_run(run)

    def _probe_lane(self, lane: int) -> None:
        self._timed_out_lane = lane
        self._services.chooser.prober.probe_lane(lane)

    def _has_lost_capacity(self) -> bool:
        """A generation that has started needs only KV memory, and no free slot."""
        chooser, demand = self._services.chooser, self._get_demand()
        has_slot = self._has_started or chooser.has_free_slot(demand, True)
        return not (self.has_token or (has_slot and chooser.can_open_run(demand)))

    def _release_rows(self) -> None:
        if self._run and self._stalls.has_token:
            self._announce_prefixes(self._run.plan)
        self._close_runs()

    def _announce_prefixes(self, plan: LanePlan) -> None:
        location = self._describe_location(plan)
        self._services.prefixes.announce_prefixes(location, self.request, self.token_ids, not self.is_stopped)

    def _describe_location(self, plan: LanePlan) -> StreamLocation:
        holders = tuple(stage.members for stage in plan.stages)
        return StreamLocation(self.stream_id, plan.lane, holders, self._stalled_lanes)

    def _record_stall(self, plan: LanePlan) -> None:
        """Have a resume at any station try another lane. A partitioned lane still answers every station."""
        self._services.chooser.mark_failed(plan.lane)
        self._stalled_lanes = tuple(dict.fromkeys((plan.lane, *self._stalled_lanes)))
        if self._location and self._location.stream_id == self.stream_id:
            plan = self._location.plan
        self._services.prefixes.announce_location(self._describe_location(plan))

    def _log_run(self, run: LaneRun, event: str) -> None:
        _logger.warning(
            "stream %.8s %s on lane %d at position %d; rows by member when the run opened: %s",
            *(self.stream_id, event, run.plan.lane, len(self.token_ids) - 1, run.opening.describe_stages()),
        )

    def _get_own_location(self, plan: LanePlan) -> RowLocation:
        return RowLocation(
            self.stream_id, plan, len(self.token_ids) - 1, backup_holders=self._backups.holders
        )

    def _get_demand(self) -> Demand:
        return Demand(
            len(self.token_ids),
            get_row_capacity(self.request),
            self._location,
            self.request.model,
            self.request.tier,
            self.has_taken_seat,
        )

    def _get_end_position(self) -> int:
        if self._is_prefill_only:
            return len(self.token_ids) - 1
        return self._get_credit_limit()

    def _open_run(self, lane: int | None = None, delay_s: float = 0.0) -> None:
        self._open_time = self._repair_time = self._environment.now
        demand, directory = self._get_demand(), self._services.directory
        if lane is None or lane in directory.draining_lanes or directory.lanes[lane].model != demand.model:
            choice = self._services.chooser.choose_lane(demand, self._stalled_lanes)
            if choice is None:
                return
            lane, self._is_prefill_only = choice.lane, choice.is_prefill_only
        self._run = self._create_run(self._services.directory.lanes[lane], demand.prefill_count)
        self.record_event("lane", f"lane {lane}{', for the prefill' if self._is_prefill_only else ''}")
        self.record_event("copy")
        if delay_s:
            self._run.open_later(self._location, delay_s)
        else:
            self._run.open(self._location)

    def _change_source(self, row_count: int) -> bool:
        """If a prompt's source had only row_count rows, open a run on another cached prefix that has more.

        That happens once, because a lost source takes a part of the progress timeout.
        """
        failed, services = self._location, self._services
        if failed is None or row_count >= failed.row_count:
            return False
        if self._has_started or self.has_output or self._has_changed_source:
            return False
        excluded_ids = (failed.stream_id, self.stream_id)
        match = services.prefixes.find_prefix(
            self.request, self.token_ids, lambda location: location.stream_id not in excluded_ids
        )
        if match is None or match.row_count < row_count + BLOCK_TOKEN_COUNT:
            return False
        self._has_changed_source = True
        self._close_runs()
        self._location = RowLocation.from_match(match, services.directory.lanes)
        self._open_run()
        return True

    def _create_run(self, plan: LanePlan, prefill_count: int) -> LaneRun:
        run = LaneRun(self._services.registry, self, plan, self._get_end_position(), self.get_sampling())
        self._set_load(run, prefill_count)
        return run

    def _start_run(self, run: LaneRun, position: int) -> None:
        now, services = self._environment.now, self._services
        prefill_count = len(self.token_ids) - position
        is_urgent = (
            self.has_output and prefill_count <= MAX_URGENT_ROW_COUNT + 1 and not self._is_prefill_only
        )
        if not is_urgent:
            rebuild_times = services.chooser.get_prefill_times(prefill_count, self._get_demand())
            if self._stalls.is_rebuild_too_late(now + rebuild_times[run.plan.lane]):
                self._log_run(run, f"has no time to recompute {prefill_count - 1} rows")
                self._lost_row_count = prefill_count - 1
                self._close_runs()
                return
            if self._should_repeat_copy(run):
                self._log_run(run, "repeats its copy")
                self._prefill_s = 0.0
                self._close_runs()
                return
        self._lost_row_count = 0
        if not self._has_started:
            self._has_started, self._start_time = True, now
            self._record_prefix_hit(position, services.count_event)
            self.progress.record_positions(position)
            self._stalls.restart_progress_timeout(now)
        self._location = self._get_own_location(run.plan)
        services.prefixes.announce_location(self._describe_location(run.plan))
        if position >= run.credit.end_position and self._is_prefill_only:
            self.handle_progress(run, position, is_new=False)
            return
        self.record_event("prefill" if prefill_count > 1 else "first_pass")
        self._set_load(run, prefill_count)
        self._stalls.expect_progress(now)
        if is_urgent or prefill_count == 1:
            self._begin_decoding(run, min(prefill_count, 2))
        run.start(position, is_urgent)

    def _should_repeat_copy(self, run: LaneRun) -> bool:
        """Return whether recomputing the finished rows that run lacks would time out as repeated work."""
        lost_count = self.progress.row_count - run.opening.row_count
        if self.has_token or lost_count <= 0 or not self._prefill_s:
            return False
        rebuild_s = self._prefill_s * lost_count / self.progress.row_count
        return self._stalls.has_progress_timed_out(self._environment.now + rebuild_s)

    def _begin_decoding(self, run: LaneRun, pass_count: int = 1) -> None:
        """Expect the next token after the time of pass_count passes."""
        token_time = self._services.chooser.get_token_time(run.plan.lane)
        self._stalls.expect_token(self._environment.now, pass_count * token_time)
        self._is_decoding = True
        self._set_load(run, 0)

    def _advance_migration(self, run: LaneRun, reporting_run: LaneRun, position: int) -> None:
        """Handle reporting_run's token at position. Afterwards reporting_run is the current run."""
        migration = self._migration
        if migration is None:
            return
        if reporting_run is migration.next_run:
            self._services.count_event("stream_migration_total", 1)
            self.record_event("move", f"lane {reporting_run.plan.lane}")
            self._services.prefixes.announce_location(self._describe_location(reporting_run.plan))
            self._close_run(run, is_handover=True)
            self._run, self._migration = reporting_run, None
        elif migration.position is not None and position > migration.position:
            self._services.count_event("missed_handover_total", 1)
            self._close_run(migration.next_run)
        else:
            migration.advance_handover(run, self._get_own_location(run.plan))

    def _track_degradation(self, run: LaneRun, absent_members: tuple[int, ...]) -> None:
        if not absent_members:
            self._degraded_count = 0
            return
        self._degraded_count += 1
        if self._degraded_count == 1:
            self.record_event(
                "failover", f"without {self._services.context.nodes.join_names(absent_members)}"
            )
        now = self._environment.now
        if self._degraded_count >= DEGRADED_TOKEN_COUNT and now - self._repair_time > REPAIR_INTERVAL_S:
            self._repair_time = now
            run.copy_rows(self._get_own_location(run.plan), absent_members)
            if self._degraded_count > DEGRADED_TOKEN_COUNT:
                self._services.chooser.mark_degraded(run.plan.lane)

    def _set_load(self, run: LaneRun, prefill_count: int) -> None:
        stream_counts = (0, 1) if self._is_prefill_only else (1, 0)
        default_count, priority_count = (
            prefill_count * (self.request.tier <= tier) for tier in (DEFAULT_TIER, PRIORITY_TIER)
        )
        load = (
            run.plan.lane,
            *stream_counts,
            prefill_count,
            self.reserved_row_count,
            default_count,
            priority_count,
            stream_counts[0] * (self.request.tier == FLEX_TIER),
        )
        self.owner = self.owner or RunOwner(
            run.credit.run_id,
            self.request.scope,
            self.request.tier,
            self.stream_digest,
            self._environment.now,
        )
        self._services.chooser.loads.set_load(run.credit.run_id, load, self.owner)

    def _close_run(self, run: LaneRun, is_handover: bool = False) -> None:
        run.close(is_handover)
        self._services.chooser.loads.remove_load(run.credit.run_id)
        if self._migration and run is self._migration.next_run:
            self._migration = None

    def _close_runs(self) -> None:
        if self._migration:
            self._close_run(self._migration.next_run)
        if self._run:
            self._close_run(self._run)
        self._run = None
        self._is_decoding = False
