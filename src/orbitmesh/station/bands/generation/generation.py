"""Drives one stream's generation on the bands: its phases, its route and its timeouts."""

import logging
import math
from collections.abc import Collection, Hashable, Sequence
from enum import Enum
from itertools import chain
from typing import Any

from orbitmesh.protocol.decode_messages import Lane, Route
from orbitmesh.protocol.holder_messages import HolderAbsent, RowsHeld
from orbitmesh.protocol.run_messages import (
    PassPreempted,
    PrefillProgress,
    RunFailed,
    RunRejected,
    TokenReport,
)
from orbitmesh.protocol.scheduler_messages import Placement, StreamRequirements
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import GenerationListener, StreamError, StreamRequest
from orbitmesh.protocol.tiers import PRIORITY_TIER
from orbitmesh.protocol.timeouts import DETOUR_TIMEOUT_S, MEMBER_TIMEOUT_S, RESEND_INTERVAL_S
from orbitmesh.satellite.kv.run_lease import RUN_LEASE_S
from orbitmesh.station.admission.queue import MAX_QUEUE_TIME_S
from orbitmesh.station.bands.generation.earlier_run import EarlierRun
from orbitmesh.station.bands.generation.route_sender import RouteSender
from orbitmesh.station.bands.kv.replica_set import KvReplicaSet
from orbitmesh.station.bands.prefill.stream_prefill import StreamPrefill
from orbitmesh.station.bands.run_directory import RunReply
from orbitmesh.station.bands.scheduler.band_lanes import VACANCY_TIMEOUT_S
from orbitmesh.station.bands.services import BandServices
from orbitmesh.station.generation_base import GenerationBase
from orbitmesh.station.row_location import get_row_capacity
from orbitmesh.station.streams.errors import fail_on_exception
from orbitmesh.station.timeline import PhaseName, TimelineRecorder

CONGESTION_WAIT_S = RUN_LEASE_S / 2
"""Waiting adds no load, and keeps the holders. A resume would copy every row to those of another slot."""
CONTEXT_REPORT_STEP = 8
"""The scheduler learns of a reply's first token, and then of every token that is this many later."""

_logger = logging.getLogger(__name__)


class Phase(Enum):
    WAITING = "has no placement yet"
    PREFILLING = "lacks rows that no satellite has"
    COPYING = "has all rows, and the members of its lane are copying them"
    DECODING = "has a pass in its lane"


PHASE_NAMES: dict[Phase, PhaseName] = {
    Phase.PREFILLING: "prefill",
    Phase.COPYING: "copy",
    Phase.DECODING: "first_pass",
}
TRANSITIONS = {
    Phase.WAITING: {Phase.PREFILLING, Phase.COPYING},
    Phase.PREFILLING: {Phase.PREFILLING, Phase.COPYING, Phase.DECODING},
    Phase.COPYING: {Phase.PREFILLING, Phase.COPYING, Phase.DECODING},
    Phase.DECODING: {Phase.PREFILLING, Phase.COPYING},
}


class BandGeneration(GenerationBase):
    def __init__(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
        recorder: TimelineRecorder,
    ) -> None:
        super().__init__(stream_id, request, generated_token_ids, listener, recorder)
        self.key = 0
        """0 until start."""
        self.cell = 0
        """The cell whose scheduler places it. Only BandBackend writes it."""
        self.phase = Phase.WAITING
        self.may_lack_reports = False
        """Whether satellites have fallen silent since the last token. Reports may be routed to them."""
        self._awaited_position = -1
        """The last one whose report was requested instead of a restart."""
        self._stalled_position = -1
        """The last one that was overdue without a reported loss."""
        self._placement: Placement | None = None
        self._earlier_run: EarlierRun | None = None
        self._deferred_placement: Placement | None = None
        """The latest that has arrived while _earlier_run was being read."""
        self._ready_holders: tuple[int, ...] | None = None
        self._vacancy_deadline = math.inf
        self._pass_start_time = 0.0
        self._may_restart = True
        """False while the hosts are congested and no rows are reported as lost. Timeouts are no evidence."""
        self._has_decoded = False
        self._replayed_positions = range(0)
        """Those of the known tokens that the present run decodes again."""

    @fail_on_exception
    def start(self, services: BandServices) -> None:
        self._services = services
        self._environment = services.environment
        self.restart_queue_timeout()
        self.routes = RouteSender(services.environment, services.network)
        self.key = services.environment.random.getrandbits(62)
        self._replicas = KvReplicaSet(services, self)
        self._prefill = StreamPrefill(services, self, self._replicas, self._handle_prefill_reply)
        self._stalls.restart_progress_timeout(services.environment.now)
        if self.has_output and (location := self._replicas.earlier_location) and location.run_id:
            self._earlier_run = EarlierRun(services, location, len(self.token_ids), self._handle_earlier_run)

    def restart_queue_timeout(self) -> None:
        self.queue_deadline = self._environment.now + MAX_QUEUE_TIME_S
        """It is refused if it has no placement by then."""

    def list_satellites(self) -> list[int]:
        return [*self._prefill.list_satellites(), *self._replicas.list_satellites()]

    def get_status(self, now: float) -> dict[str, Any]:
        replica = None if self.is_stopped else self._replicas.remote.get_complete_lane()
        return super().get_status(now) | {"replica": replica.groups if replica else ()}

    def break_cycles(self) -> None:
        if hasattr(self, "_prefill"):
            del self._replicas.remote, self._replicas, self._prefill

    def get_decoding_lane(self) -> Lane | None:
        return self.routes.route.lane if self.routes.route else None

    def get_lane_id(self) -> int | None:
        lane = self.get_decoding_lane()
        return lane.lane_id if lane else None

    @property
    def is_unplaced(self) -> bool:
        return self._placement is None

    @property
    def max_wait_s(self) -> float:
        return CONGESTION_WAIT_S if self.has_output else 0.0

    @property
    def anchor(self) -> int:
        """See StreamRequirements.anchor."""
        source = self._replicas.source
        return source.holders[0][0] if source and source.row_count > self.spread_count else -1

    def get_requirements(self) -> StreamRequirements:
        remote = self._replicas.remote
        return StreamRequirements(
            self.key,
            len(self.token_ids),
            get_row_capacity(self.request),
            0 if self.phase is Phase.DECODING else self._prefill.count_own_positions(),
            self._prefill.job_number,
            self.anchor,
            self.is_resume,
            self._ready_holders,
            self._placement,
            self.request.scope,
            self._prefill.list_finished_counts(),
            self.request.model,
            full_satellites=tuple(sorted(self._replicas.full_satellites)),
            replica_id=remote.lane.lane_id if remote.lane else -1,
            replica_state=remote.state,
            replica_anchor=remote.anchor,
            segment_digests=self._replicas.segment_digests,
            tier=self.request.tier,
            source_holders=self._replicas.list_source_holders(),
            spread_count=self.spread_count,
        )

    @fail_on_exception
    def handle_placement(self, placement: Placement) -> None:
        if self._placement and placement.failover_count < self._placement.failover_count:
            return
        if self._earlier_run and self._earlier_run.is_reading:
            self._deferred_placement = placement
            return
        self._placement = placement
        if self.phase is Phase.WAITING:
            self._listener.handle_admitted()
            self._take_earlier_tokens()
            if not self.is_stopped:
                self._replicas.open_run()
                self._enter_first_phase()
        self._advance_phase()

    @fail_on_exception
    def handle_losses(self, satellites: Collection[int]) -> None:
        """Stop waiting for satellites, which are new in BandServices.lost_satellites."""
        if self._placement is None:
            return
        if self.phase is not Phase.DECODING:
            self._replicas.restart_copies(satellites)
        elif any(map(self._services.lost_satellites.issuperset, self.routes.groups)):
            # No member is left to slide.
            self._stalls.expect_repaired_token(self._environment.now, 0.0)
        elif any(member in satellites for group in self._placement.lane.groups for member in group):
            # The scheduler has no group without that member.
            self._stalls.expect_repaired_token(self._environment.now, self._services.token_time_s)
        self._advance_phase()

    @fail_on_exception
    def confirm_saved(self, token_count: int) -> None:
        self._sequence.confirm_saved(token_count)
        if (
            self.phase is Phase.DECODING
            and not self.is_stopped
            and self._is_credit_due(self.routes.end_position)
        ):
            if self._is_out_of_credit():
                self._stalls.expect_token(self._environment.now, 2 * self._services.token_time_s)
            self.routes.extend_credit(self._get_credit_limit())

    @fail_on_exception
    def follow_epoch(self) -> None:
        route = self.routes.route
        if route and route.plan_digest != self._services.directory.lanes[route.lane.band].digest:
            self._advance_phase()

    def needs_recovery(self, extension_s: float) -> bool:
        if self.phase is Phase.WAITING or (self.phase is Phase.DECODING and self._is_out_of_credit()):
            return False
        is_detoured = self.phase is Phase.DECODING and self._placement and self._placement.has_detour
        if is_detoured and self._environment.now < self._pass_start_time + DETOUR_TIMEOUT_S:
            return False
        return self._stalls.is_run_stalled(self._environment.now - extension_s)

    @fail_on_exception
    def check_deadlines(self, may_restart: bool) -> None:
        now, is_decoding = self._environment.now, self.phase is Phase.DECODING
        self._record_change()
        if self._placement is None:
            if now > self.queue_deadline:
                self.fail(StreamError("overloaded", "Every lane is at capacity. Retry later."))
            return
        window = self._services.window
        if is_decoding and self._stalled_position != len(self.token_ids) and self._is_stall_unexplained():
            self._stalled_position = len(self.token_ids)
            window.record_stall()
        host_delay_s = window.host_delay_s
        has_loss = self.has_output and self._replicas.is_recovering_from_loss()
        if may_restart and is_decoding and self._is_stall_unexplained():
            may_restart = self._services.restarts.has_room(now)
            self.may_lack_reports |= not may_restart
        self._may_restart = may_restart = may_restart or has_loss
        if self.has_output and not may_restart and self.needs_recovery(0.0):
            self._stalls.restart_progress_timeout(now)  # Its connections have their own deadline.
            self._request_tokens(MEMBER_TIMEOUT_S)
        if self._placement.is_postponed and self.phase is Phase.PREFILLING:
            self._stalls.restart_progress_timeout(now)  # It would lose its turn.
            self._stalls.expect_progress(now)
        if self._fail_if_prefill_stalled(now):
            return
        self._replicas.check_replies(is_decoding, may_restart)
        self._prefill.repeat_requests(expects_reports=self.phase is Phase.PREFILLING)
        if may_restart and is_decoding and self._has_overdue_reports():
            self._request_missing_tokens(MEMBER_TIMEOUT_S)
        if may_restart and self.needs_recovery(0.0 if has_loss and is_decoding else host_delay_s):
            self._restart_run()
        elif is_decoding and self._replicas.is_settled(self._placement):
            if not self._replicas.awaits_replies():
                self.check_time = self._stalls.get_next_deadline()
            return
        self._advance_phase()

    @fail_on_exception
    def handle_reply(self, satellite: int, reply: RunReply) -> None:
        if isinstance(reply, TokenReport):
            self._handle_token(reply)
            return
        if isinstance(reply, PassPreempted):
            if self.phase is Phase.DECODING:
                self._stalls.expect_token(self._environment.now + reply.delay_s, self._services.token_time_s)
            return
        if isinstance(reply, RunFailed):
            # If the reports of earlier tokens are still missing, a restart repeats the failure after them.
            if reply.position < len(self.token_ids):
                self.fail(reply.error)
        elif isinstance(reply, RunRejected):
            if self._placement and any(satellite in group for group in self._placement.lane.groups):
                self._replicas.report_rejection(satellite, reply)
        elif isinstance(reply, HolderAbsent | RowsHeld):
            self._replicas.handle_reply(satellite, reply)
        self._advance_phase()

    def report_change(self, suspects: Sequence[int] = ()) -> None:
        self._record_change()
        self._services.report_change(self.cell, suspects)

    def record_progress(self, key: Hashable, count: int) -> None:
        if self.progress.record_count(key, count):
            self._stalls.record_progress(self._environment.now)

    def record_activity(self) -> None:
        if self.phase is not Phase.DECODING:
            self._stalls.expect_progress(self._environment.now)

    @fail_on_exception
    def _handle_prefill_reply(self, satellite: int, reply: RunReply) -> None:
        if self.phase is not Phase.PREFILLING:
            return
        if isinstance(reply, RunFailed):
            self.fail(reply.error)
        elif self._prefill.record_reply(satellite, reply):
            self._enter_first_phase()
        elif isinstance(reply, PrefillProgress) and self._prefill.is_intermediate(reply):
            self._record_change()
            return
        self._advance_phase()

    def _handle_earlier_run(self) -> None:
        if self._deferred_placement and not self.is_stopped:
            self.handle_placement(self._deferred_placement)

    def _take_earlier_tokens(self) -> None:
        tokens = self._earlier_run.close_run() if self._earlier_run and not self.is_stopped else []
        for token in tokens:
            if not self._receive_token(
                token, self._environment.now, self._services.context.model.eos_token_ids
            ):
                return
        self._replicas.extend_source(len(tokens))

    def _handle_token(self, report: TokenReport) -> None:
        now = self._environment.now
        if self.routes.trailing_pass:
            # It has overtaken the report of some rows, or has run on earlier groups.
            self.routes.adopt_trailing_route()
            self._start_decoding(report.absent_members)
            self._advance_phase()
        if self.phase is not Phase.DECODING:
            return  # From a trailing pass that was canceled.
        if report.token.sequence_number in self._replayed_positions:
            # The members have compared it with the known one.
            self.record_progress("replay", report.token.sequence_number)
            self._pass_start_time = now + report.pause_s
            self._stalls.expect_token(self._pass_start_time, self._services.token_time_s)
        elif self._receive_token(report.token, now, self._services.context.model.eos_token_ids):
            self._pass_start_time, self.may_lack_reports = now + report.pause_s, False
            self._stalls.expect_token(self._pass_start_time, self._services.token_time_s)
            if (len(self.token_ids) - len(self.request.prompt_token_ids)) % CONTEXT_REPORT_STEP == 1:
                self._services.changed_keys[self.key] = None
            if report.absent_members:
                self.routes.renew_route(self._services.token_time_s)
        elif report.token.sequence_number > len(self.token_ids) and not self.is_stopped:
            self._request_missing_tokens(RESEND_INTERVAL_S)
        if self.check_time > -math.inf:
            self.check_time = self._stalls.get_next_deadline()
            if self.routes.route and self._services.prefixes.is_renewal_due(self.stream_id):
                self._replicas.announce_prefixes(self.routes.route)

    def _has_overdue_reports(self) -> bool:
        return self.may_lack_reports and self._is_stall_unexplained()

    def _is_stall_unexplained(self) -> bool:
        """A lane with a lost holder has more probably lost its pass than its reports."""
        lost = self._services.lost_satellites
        return self.needs_recovery(0.0) and lost.isdisjoint(chain(*self._replicas.list_holders()))

    def _request_tokens(self, interval_s: float) -> None:
        window = self._services.window
        self.routes.request_tokens(len(self.token_ids), interval_s + window.host_delay_s, window.is_congested)

    def _request_missing_tokens(self, timeout_s: float) -> None:
        """The lane may only have lost reports. Its restart waits for timeout_s, once for each position."""
        self._request_tokens(RESEND_INTERVAL_S)
        if self._awaited_position != len(self.token_ids):
            self._awaited_position = len(self.token_ids)
            self._stalls.expect_report(self._environment.now + timeout_s)

    def _record_change(self) -> None:
        """Have the next tick check the generation, and the next report to the scheduler include it."""
        self.check_time = -math.inf
        self._services.changed_keys[self.key] = None

    def _is_out_of_credit(self) -> bool:
        return len(self.token_ids) > self.routes.end_position

    def _enter_phase(self, phase: Phase) -> None:
        assert phase in TRANSITIONS[self.phase], f"{self.phase} cannot become {phase}"
        self.phase, self._vacancy_deadline = phase, math.inf
        self.record_event(PHASE_NAMES[phase])
        self._replicas.reset_failures(keeps_failed_source=phase is Phase.PREFILLING)
        self._stalls.expect_progress(self._environment.now)
        self.report_change()

    def _enter_first_phase(self) -> None:
        """Start with the first phase that the stream's rows require."""
        if self._replicas.count_missing_rows() and (replica := self._replicas.switch_to_replica()):
            self._fail_over(replica)
        self._enter_phase(Phase.PREFILLING if self._replicas.count_missing_rows() else Phase.COPYING)

    @property
    def _was_running(self) -> bool:
        """A suspended stream needs a slot, so it may not decode on its replica only to save a copy."""
        return self._has_decoded or self._earlier_run is not None or self.admission is Admission.COMPLETE

    def _fail_over_to_intact_replica(self) -> None:
        replica = self._replicas.remote.get_complete_lane()
        if replica and self._is_intact(replica) and self._replicas.switch_to_replica():
            self._fail_over(replica)
            self._enter_phase(Phase.COPYING)

    def _is_intact(self, lane: Lane) -> bool:
        return self._is_in_plan(lane) and self._services.lost_satellites.isdisjoint(chain(*lane.groups))

    def _fail_over(self, replica: Lane) -> None:
        """Decode on the replica without a slot. If it has lost a member, it is only the source."""
        assert self._placement is not None
        self._services.count_event("replica_failover_total", 1)
        self.record_event("failover", f"to the replica in {self._describe_lane(replica)}")
        self.routes.end_passes()
        if self._is_intact(replica):
            # As on a detour, the forecast does not hold on boards that may be shared.
            count = self._placement.failover_count + 1
            self._placement = Placement(
                replica, replica.groups, (), 0, True, has_detour=True, failover_count=count, is_failover=True
            )

    def _advance_phase(self) -> None:
        """Do whatever the placement and the replies so far allow."""
        placement = self._placement
        if self.is_stopped or placement is None:
            return
        self._record_change()
        if self._replicas.recover_failed_source(placement):
            self._restart_prefill()
        if self._prefill.repair_job(placement) and self.phase is Phase.COPYING:
            self._enter_phase(Phase.PREFILLING)
        if self.phase is Phase.PREFILLING and self._prefill.advance_job(placement):
            self._enter_phase(Phase.COPYING)
        if (
            self.phase is Phase.COPYING
            and self._may_restart
            and self._replicas.drop_unobtainable_rows(placement)
        ):
            self._restart_prefill()
        if self.phase is Phase.COPYING and self._was_running and self._replicas.awaits_long_copy(placement):
            self._fail_over_to_intact_replica()
        placement = self._placement or placement  # A failover replaces it.
        self._cancel_misplaced_pass(placement.lane)
        final_source = self._prefill.get_final_source()
        self._replicas.update_holders(placement, self.routes.groups, final_source)
        if self.phase is not Phase.PREFILLING:
            self._update_route(placement)
        if final_source and self.routes.trailing_pass is None:
            self._start_trailing_pass(placement)

    def _restart_prefill(self) -> None:
        self._prefill.restart_job()
        self._enter_first_phase()

    def _restart_run(self) -> None:
        self._services.count_event("restart_total", 1)
        self.record_event("restart", f"timeout while {self.phase.name.lower()}")
        _logger.warning(
            "stream %.8s restarts after a timeout while %s at position %d on %s",
            *(self.stream_id, self.phase.name.lower(), len(self.token_ids) - 1, self.routes.groups),
        )
        if self.phase is not Phase.DECODING and self._is_stall_unexplained():
            self._services.window.record_stall()
        if self.phase is Phase.PREFILLING:
            self._restart_prefill()
            return
        if self.phase is Phase.DECODING:
            if self._is_stall_unexplained():
                self._services.restarts.record_start(self.key, self._environment.now)
            self._stalls.record_restart()
        self._replicas.reopen_run(was_decoding=self.phase is Phase.DECODING)
        self.routes.end_passes()
        self._ready_holders = None
        self._prefill.release_workers()
        self._enter_first_phase()

    def _start_trailing_pass(self, placement: Placement) -> None:
        """Send the first pass after the prompt's last chunk, to run each layer as its rows arrive."""
        lane, replicas = placement.lane, self._replicas
        is_usable = placement.is_vacant and not placement.has_detour and self._is_in_plan(lane)
        if is_usable and self.prompt_logprobs.is_complete and replicas.have_members_run(lane):
            plan, end_position = self._services.directory.lanes[lane.band], self._get_credit_limit()
            self.routes.set_route(lane, plan, replicas.list_holders(), end_position)
            is_urgent = self.request.tier == PRIORITY_TIER
            self.routes.start_trailing_pass(
                replicas.run_id, self.token_ids, end_position, self.request.return_trace, is_urgent
            )

    def _cancel_misplaced_pass(self, lane: Lane) -> None:
        """A pass cannot change its lane or its plan, and the next lane would lack its rows."""
        if (trailing := self.routes.trailing_pass) is None:
            return
        route, plan = trailing.route, self._services.directory.lanes[lane.band]
        if (route.lane.lane_id, route.plan_digest) != (lane.lane_id, plan.digest):
            self._replicas.release_members(route.lane)
            self.routes.end_passes()

    def _start_first_pass(self) -> None:
        """A trailing pass follows the route by itself, unless its members may have dropped it."""
        trailing, end_position = self.routes.trailing_pass, self._get_credit_limit()
        is_intact = trailing is not None and self._replicas.have_members_run(trailing.route.lane)
        if not (is_intact and self.routes.confirm_trailing_pass(end_position)):
            token_ids = self.token_ids[: self._replayed_positions.start]
            self.routes.start_run(self._replicas.run_id, token_ids, end_position, self.request.return_trace)

    def _is_in_plan(self, lane: Lane) -> bool:
        plan = self._services.directory.lanes[lane.band]
        return plan.has_groups(lane.groups) and plan.model == self.request.model

    def _update_route(self, placement: Placement) -> None:
        """Use the placement's lane as soon as its members have the rows. The first route starts decoding."""
        previous, lane, now = self.routes.route, placement.lane, self._environment.now
        ready = self._replicas.list_ready_holders()
        plans = self._services.directory.lanes
        has_rows = all(member in ready for group in lane.groups for member in group)
        has_rows = has_rows and self._is_in_plan(lane)
        if previous is None:
            if has_rows:
                timeout_s = 0.0 if self.request.tier == PRIORITY_TIER else VACANCY_TIMEOUT_S
                self._vacancy_deadline = min(self._vacancy_deadline, now + timeout_s)
            if not (has_rows and (placement.is_vacant or now >= self._vacancy_deadline)):
                return
        elif not (has_rows and placement.is_vacant):
            lane = previous.lane
        if ready != self._ready_holders:
            self._ready_holders = ready
            self.report_change()
        holders, replica = self._replicas.list_holders(), self._replicas.remote.get_route()
        self.routes.set_route(lane, plans[lane.band], holders, self._get_credit_limit(), replica)
        if previous is None:
            self._start_decoding(())
            self._start_first_pass()
        elif self.routes.route and self.routes.route is not previous:
            if previous.holders != holders:
                self._replicas.announce_holders(lane.band)
            self._record_route_change(previous, self.routes.route)

    def _record_route_change(self, previous: Route, route: Route) -> None:
        replaced = set(chain(*previous.lane.groups)).difference(*route.lane.groups)
        if lost := sorted(replaced & self._services.lost_satellites):
            self.record_event("failover", f"without {self._services.context.nodes.join_names(lost)}")
        if route.lane.lane_id != previous.lane.lane_id:
            self._services.count_event("stream_migration_total", 1)
            self.record_event("move", self._describe_lane(route.lane))
        elif route.lane.groups != previous.lane.groups:
            self.record_event("regroup", self._describe_lane(route.lane))
        if route.epoch != previous.epoch:
            self.record_event("epoch", f"epoch {route.epoch}")

    def _describe_lane(self, lane: Lane) -> str:
        groups = " | ".join(map(self._services.context.nodes.join_names, lane.groups))
        return f"band {lane.band}: {groups}"

    def _start_decoding(self, absent_members: Collection[int]) -> None:
        """The route's members have all rows, except perhaps absent_members."""
        route, now = self.routes.route, self._environment.now
        assert route is not None
        self._replicas.announce_holders(route.lane.band)
        self.record_event("lane", self._describe_lane(route.lane))
        if not self._has_decoded:
            self.shared_row_count = max(self.shared_row_count, self._prefill.awaited_count)
            self._record_prefix_hit(self._prefill.cached_count, self._services.count_event)
        self._has_decoded = True
        self._services.restarts.record_end(self.key)
        self._replicas.announce_prefixes(route)
        self._enter_phase(Phase.DECODING)
        self._replayed_positions = range(self._replicas.row_count + 1, len(self.token_ids))
        self._replicas.start_mirroring(set(chain(*route.lane.groups)).difference(absent_members))
        self._prefill.close_job()
        self.record_progress("first_pass", len(self.token_ids))
        self._pass_start_time = now
        self._stalls.expect_token(now, 2 * self._services.token_time_s)

    @fail_on_exception
    def _release_rows(self) -> None:
        if self.key:
            self.report_change()
            self._services.restarts.record_end(self.key)
        if self.phase is not Phase.WAITING:
            self._prefill.suspend_job()
            self._replicas.close_run(self.routes.route)
