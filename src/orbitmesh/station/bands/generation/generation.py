"""Drives one stream's generation on the bands: prefill, the copy to its lane, decoding and recovery."""

import logging
import math
from collections.abc import Collection, Hashable, Sequence
from enum import Enum
from itertools import chain

from orbitmesh.protocol.decode_messages import Lane, Route
from orbitmesh.protocol.holder_messages import HolderAbsent, RowsHeld
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefill_messages import Workers
from orbitmesh.protocol.prefix_messages import StreamLocation
from orbitmesh.protocol.run_messages import (
    PrefillProgress,
    PromptLogprobs,
    RunFailed,
    RunRejected,
    TokenReport,
)
from orbitmesh.protocol.scheduler_messages import Placement, StreamRequirements
from orbitmesh.protocol.streams import GenerationListener, StreamError, StreamRequest
from orbitmesh.protocol.timeouts import DETOUR_TIMEOUT_S
from orbitmesh.satellite.kv.run_lease import RUN_LEASE_S
from orbitmesh.station.admission.queue import MAX_QUEUE_TIME_S
from orbitmesh.station.bands.generation.holder_set import HolderSet
from orbitmesh.station.bands.generation.lane_holders import LaneHolders
from orbitmesh.station.bands.generation.route_sender import RouteSender
from orbitmesh.station.bands.generation.run_directory import RunReply
from orbitmesh.station.bands.prefill.job import PrefillJob
from orbitmesh.station.bands.scheduler.band_lanes import VACANCY_TIMEOUT_S
from orbitmesh.station.bands.services import BandServices
from orbitmesh.station.generation_base import GenerationBase
from orbitmesh.station.row_location import RowLocation, get_row_capacity
from orbitmesh.station.streams.errors import fail_on_exception
from orbitmesh.station.timeline import PhaseName, TimelineRecorder

CONGESTION_WAIT_S = RUN_LEASE_S / 2
"""Waiting adds no load, and keeps the holders. A resume would copy every row to those of another slot."""
CACHED_COPY_COUNT = 2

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
    Phase.PREFILLING: {Phase.PREFILLING, Phase.COPYING},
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
        self.phase = Phase.WAITING
        self._placement: Placement | None = None
        self._source: RowSource | None = None
        """The stream's rows outside its lane's holders: a cached prefix, or the workers' output."""
        self._failed_source: RowSource | None = None
        """The rows that are being recomputed. The lane tries one more copy meanwhile, as they may return."""
        self._job: PrefillJob | None = None
        self._job_number = 0
        self._full_satellites: set[int] = set()
        self._ready_holders: tuple[int, ...] | None = None
        self._vacancy_deadline = math.inf
        self._pass_start_time = 0.0
        self._may_restart = True
        """False while the hosts are congested. A timeout is then no evidence of a loss."""
        self._cached_count: int | None = len(self.token_ids) - 1
        """The leading rows that no job of this generation has computed, or None once it has decoded."""
        self._first_job_position: int | None = None
        """The start_position of the first job since the last token. Positions before it are new work too."""
        self._holders: LaneHolders
        """Exists after Phase.WAITING."""

    @fail_on_exception
    def start(self, services: BandServices) -> None:
        self._services = services
        self._environment = services.environment
        self._start_time = services.environment.now
        self.routes = RouteSender(services.environment, services.network)
        self.key = services.environment.random.getrandbits(62)
        match = services.prefixes.find_rows(self.stream_id, self.request, self.token_ids)
        if location := RowLocation.from_match(match, services.directory.lanes):
            self._set_source(location.get_source(range(services.context.model.shape.layer_count), 0))
        if source := services.prefixes.find_prefill(self.stream_id):
            if not self._count_missing_rows():
                self._failed_source = self._source
            self._set_source(source)
        self._stalls.record_progress(self._start_time)

    def list_satellites(self) -> list[int]:
        sources = self._source.holders.values() if self._source else ()
        workers = self._job.list_workers() if self._job else ()
        holders = () if self.phase is Phase.WAITING else self._holders.run.holders
        return [*workers, *holders, *(satellite for satellites in sources for satellite in satellites)]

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

    def get_requirements(self) -> StreamRequirements:
        source = self._source
        return StreamRequirements(
            self.key,
            len(self.token_ids),
            get_row_capacity(self.request),
            0 if self.phase is Phase.DECODING else self._count_missing_rows(),
            self._job_number,
            source.holders[0][0] if source else -1,
            self.has_output,
            self._ready_holders,
            self._placement,
            self.request.scope,
            self._job.list_finished_counts() if self._job else (),
            self.request.model,
            full_satellites=tuple(sorted(self._full_satellites)),
        )

    @fail_on_exception
    def handle_placement(self, placement: Placement) -> None:
        self._placement = placement
        if self.phase is Phase.WAITING:
            self._listener.handle_admitted()
            if not self.is_stopped:
                self._open_lane()
        self._advance_phase()

    @fail_on_exception
    def handle_losses(self, satellites: Collection[int]) -> None:
        """Stop waiting for satellites, which are new in BandServices.lost_satellites."""
        if self._placement is None:
            return
        if self.phase is not Phase.DECODING:
            self._holders.restart_copies(satellites)
        elif any(map(self._services.lost_satellites.issuperset, self.routes.groups)):
            # No member is left to slide.
            self._stalls.expect_repaired_token(self._environment.now, 0.0)
        elif any(member in satellites for group in self._placement.lane.groups for member in group):
            # The scheduler has no group without that member.
            self._stalls.expect_repaired_token(self._environment.now, self._get_token_time())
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
                self._stalls.expect_token(self._environment.now, 2 * self._get_token_time())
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
        if self._placement is None:
            if now > self._start_time + MAX_QUEUE_TIME_S:
                self.fail(StreamError("overloaded", "Every lane is at capacity. Retry later."))
            return
        self._may_restart, window = may_restart, self._services.window
        if self.has_output and not may_restart and self.needs_recovery(0.0):
            self._stalls.record_progress(now)  # Its connections have their own deadline.
        if self._fail_if_prefill_stalled(now):
            return
        extension_s = window.host_delay_s
        if failed := self._holders.run.check_replies(extension_s, not is_decoding, may_restart):
            # Other streams would leave a suspect, so it must have had a fair chance to reply.
            has_evidence = self._services.network.has_usable_link and not window.is_recently_congested
            self._services.report_change(failed if has_evidence else ())
        if self._job:
            self._job.renew_leases(now)
        if self._job and self.phase is Phase.PREFILLING:
            self._job.repeat_plan_if_silent(now - extension_s)
        if may_restart and self.needs_recovery(extension_s):
            self._restart_run()
        elif is_decoding and self._holders.is_settled(self._placement):
            return
        self._advance_phase()

    @fail_on_exception
    def handle_reply(self, satellite: int, reply: RunReply) -> None:
        """Take a reply from one of the lane's holders."""
        if isinstance(reply, TokenReport):
            self._handle_token(reply)
            return
        if isinstance(reply, RunFailed):
            # If the reports of earlier tokens are still missing, a restart repeats the failure after them.
            if reply.position < len(self.token_ids):
                self.fail(reply.error)
        elif isinstance(reply, RunRejected):
            if self._placement and any(satellite in group for group in self._placement.lane.groups):
                self._report_rejection(satellite, reply)
        elif isinstance(reply, HolderAbsent):
            self._holders.record_absence(reply.satellite)
        elif isinstance(reply, RowsHeld):
            self._record_lane_copy(satellite, reply.total_row_count)
        self._advance_phase()

    @fail_on_exception
    def _handle_worker_reply(self, satellite: int, reply: RunReply) -> None:
        job = self._job
        if job is None or self.phase is not Phase.PREFILLING:
            return
        if isinstance(reply, RunFailed):
            self.fail(reply.error)
        elif isinstance(reply, RunRejected):
            self._report_rejection(satellite, reply)
            self._restart_prefill([satellite])
        elif isinstance(reply, HolderAbsent):
            job.record_absences({satellite})
        elif isinstance(reply, RowsHeld):
            self._record_worker_copy(job, satellite, reply.total_row_count)
            if self._source and not reply.is_copying and job.find_workers([satellite]):
                # The source lacks some of the rows after which the job has started.
                self._source.row_count = reply.row_count
                self._restart_prefill()
        elif isinstance(reply, PrefillProgress | PromptLogprobs):
            self._handle_progress(job, satellite, reply)
        self._advance_phase()

    def _report_rejection(self, satellite: int, reply: RunRejected) -> None:
        """A satellite without memory for this stream still serves the others."""
        if reply.is_memory_full:
            self._full_satellites.add(satellite)
        self._services.report_change(() if reply.is_memory_full else [satellite])

    def _record_lane_copy(self, satellite: int, row_count: int) -> None:
        if self._holders.progress.record_count(satellite, row_count):
            self._record_activity()
        # A long copy to a new slot outlasts the progress timeout. Each satellite's rows count only once.
        self._record_progress(("holder", satellite), row_count)

    def _record_worker_copy(self, job: PrefillJob, satellite: int, row_count: int) -> None:
        if job.progress.record_count(satellite, row_count):
            self._record_activity()
        if (stop := job.find_stop(satellite)) is not None:
            self._record_progress(("worker", stop), row_count)

    def _handle_progress(
        self, job: PrefillJob, satellite: int, report: PrefillProgress | PromptLogprobs
    ) -> None:
        row_count = job.row_count
        if isinstance(report, PromptLogprobs):
            self.prompt_logprobs.record_report(report)
        else:
            job.record_progress(satellite, report.step // 2, report.position)
        if job.row_count > row_count:
            self._source = job.get_source()
            self._record_activity()
            self._record_progress("positions", job.row_count)
        # No position can finish while a lost worker has no replacement.
        if isinstance(report, PrefillProgress) and not job.find_workers(self._services.lost_satellites):
            if job.progress.record_count((report.step, job.loss_count), report.position):
                self._record_activity()
            is_prefix = report.position <= (self._first_job_position or 0)
            self._record_progress(("step", report.step, is_prefix), report.position)

    def _handle_token(self, report: TokenReport) -> None:
        now = self._environment.now
        if self._receive_token(report.token, now, self._services.context.model.eos_token_ids):
            self._pass_start_time, self._first_job_position = now, None
            self._stalls.expect_token(now, self._get_token_time())
            if report.absent_members:
                self.routes.renew_route(self._get_token_time())

    def _is_out_of_credit(self) -> bool:
        return len(self.token_ids) > self.routes.end_position

    def _count_missing_rows(self) -> int:
        return len(self.token_ids) - 1 - (self._source.row_count if self._source else 0)

    def _get_token_time(self) -> float:
        assert self._services.context.group_model is not None
        return self._services.context.group_model.get_typical_token_time()

    def _record_progress(self, key: Hashable, count: int) -> None:
        if self.progress.record_count(key, count):
            self._stalls.record_progress(self._environment.now)

    def _record_activity(self) -> None:
        """Postpone the restart of a job or a copy that advances, even if it repeats earlier work."""
        if self.phase is not Phase.DECODING:
            self._stalls.expect_progress(self._environment.now)

    def _set_source(self, source: RowSource) -> None:
        # An earlier generation may have announced the rows of tokens that it never saved.
        row_count = min(source.row_count, len(self.token_ids) - 1)
        source.row_count = self.prompt_logprobs.limit_row_count(row_count)
        if source.row_count < len(self.token_ids) - 1:
            source = source.exclude_holders(self._services.lost_satellites)
        self._source = source if source.row_count > 0 and all(source.holders.values()) else None

    def _drop_failed_source(self) -> None:
        if self._failed_source:
            self._failed_source = None
            self._holders.restart_copies()

    def _enter_phase(self, phase: Phase) -> None:
        assert phase in TRANSITIONS[self.phase], f"{self.phase} cannot become {phase}"
        self.phase, self._vacancy_deadline = phase, math.inf
        self._record_event(PHASE_NAMES[phase])
        if phase is not Phase.PREFILLING:
            self._drop_failed_source()
        self._holders.forget_failures()
        self._stalls.expect_progress(self._environment.now)
        self._services.report_change(())

    def _open_lane(self) -> None:
        services = self._services
        run = HolderSet(services.runs, self, is_bundled=self.phase is Phase.WAITING)
        plan, lost = services.directory.lanes[0], services.lost_satellites
        self._holders = LaneHolders(self._environment, run, self.stream_id, plan, lost)
        self._enter_phase(Phase.PREFILLING if self._count_missing_rows() else Phase.COPYING)

    def _advance_phase(self) -> None:
        """Do whatever the placement and the replies so far allow."""
        placement = self._placement
        if self.is_stopped or placement is None:
            return
        if self._failed_source:
            self._check_failed_source(placement, self._failed_source)
        if self._job and self._job.row_count >= len(self.token_ids) - 1:
            layers = self._holders.find_refused_layers(placement, self._job.row_count)
            self._job.rebuild_layers(layers, self._services.lost_satellites)
        if self.phase is Phase.COPYING and self._job and self._is_job_needed(self._job, placement):
            self._enter_phase(Phase.PREFILLING)
        if self.phase is Phase.PREFILLING:
            self._advance_prefill(placement)
        if self.phase is Phase.COPYING and self._source and self._may_restart:
            self._check_source(placement, self._source)
        source = self._failed_source or self._source
        self._holders.update_holders(placement, self.routes.groups, self.token_ids, source)
        if self.phase is not Phase.PREFILLING:
            self._update_route(placement)

    def _check_source(self, placement: Placement, source: RowSource) -> None:
        """Recompute the rows that the lane cannot get from source."""
        row_count = self._holders.count_obtainable_rows(placement, source, self._services.lost_satellites)
        if row_count < source.row_count:
            self._source = RowSource(source.stream_id, row_count, source.holders)
            self._restart_prefill()
            self._failed_source = source

    def _check_failed_source(self, placement: Placement, source: RowSource) -> None:
        if self._have_members_rows(placement, source.row_count):
            self._source = None
            self._restart_prefill()
        elif self._holders.count_obtainable_rows(placement, source, ()) < source.row_count:
            self._drop_failed_source()

    def _advance_prefill(self, placement: Placement) -> None:
        workers = placement.workers if placement.job_number == self._job_number else ()
        job = self._job = self._job or (
            self._create_job(workers, placement.prefill_deadline) if workers else None
        )
        if job is None:
            return
        if not self._is_job_needed(job, placement):
            self._enter_phase(Phase.COPYING)
        elif workers:
            failed_workers = job.find_workers(self._services.lost_satellites).difference(*workers)
            self._record_failover(failed_workers)
            self._holders.restart_copies(failed_workers)
            job.replace_workers(workers, self._services.lost_satellites)
            if job.row_count > job.start_position:
                self._source = job.get_source()

    def _is_job_needed(self, job: PrefillJob, placement: Placement) -> bool:
        """Until the members have all rows, job can recompute a lost layer alone. A new one repeats all."""
        row_count = len(self.token_ids) - 1
        return job.row_count < row_count or (
            job.has_lost_layer(self._services.lost_satellites)
            and not self._have_members_rows(placement, row_count)
        )

    def _have_members_rows(self, placement: Placement, row_count: int) -> bool:
        return set(self._holders.list_ready(row_count)).issuperset(chain(*placement.lane.groups))

    def _create_job(self, workers: Workers, deadline: float) -> PrefillJob:
        services = self._services
        self._stalls.expect_progress(self._environment.now)
        start_position = self._source.row_count if self._source else 0
        if self._cached_count is not None:
            self._cached_count = min(self._cached_count, start_position)
        if self._first_job_position is None:
            self._first_job_position = start_position
        return PrefillJob(
            services.runs,
            services.context,
            self,
            self.token_ids[:-1],
            self._source,
            workers,
            deadline,
            self._handle_worker_reply,
        )

    def _restart_prefill(self, failed_workers: Collection[int] = ()) -> None:
        """Ask for new workers, which copy the finished rows from the old ones or from the lane."""
        self._record_failover(failed_workers)
        copied = self._holders.get_source(len(self.token_ids) - 1)
        source = self._source or copied
        holders = {}
        for layer, satellites in source.holders.items():
            others = copied.holders[layer] if source.stream_id == self.stream_id else ()
            holders[layer] = tuple(dict.fromkeys(satellites + others))
        self._set_source(
            RowSource(source.stream_id, source.row_count, holders).exclude_holders(failed_workers)
        )
        self._close_job()
        self._job_number += 1
        self._enter_phase(Phase.PREFILLING if self._count_missing_rows() else Phase.COPYING)

    def _record_failover(self, workers: Collection[int]) -> None:
        if workers:
            names = self._services.context.nodes.join_names(sorted(workers))
            self._record_event("failover", f"without workers {names}")

    def _restart_run(self) -> None:
        self._services.count_event("restart_total", 1)
        self._record_event("restart", f"timeout while {self.phase.name.lower()}")
        _logger.warning(
            "stream %.8s restarts after a timeout while %s at position %d on %s",
            *(self.stream_id, self.phase.name.lower(), len(self.token_ids) - 1, self.routes.groups),
        )
        if self.phase is Phase.PREFILLING:
            self._restart_prefill()
            return
        if self.phase is Phase.DECODING:
            self._stalls.record_restart()
            self._set_source(self._holders.get_source(len(self.token_ids) - 1))
        self._holders.run.close()
        self.routes.route = self._ready_holders = None
        self._job_number += 1
        self._open_lane()

    def _update_route(self, placement: Placement) -> None:
        """Use the placement's lane as soon as its members have the rows. The first route starts decoding."""
        previous, lane, now = self.routes.route, placement.lane, self._environment.now
        ready = self._holders.list_ready(len(self.token_ids) - 1)
        plans = self._services.directory.lanes
        has_rows = all(member in ready for group in lane.groups for member in group)
        has_rows = has_rows and plans[lane.band].has_groups(lane.groups)
        has_rows = has_rows and plans[lane.band].model == self.request.model
        if previous is None:
            if has_rows:
                self._vacancy_deadline = min(self._vacancy_deadline, now + VACANCY_TIMEOUT_S)
            if not (has_rows and (placement.is_vacant or now >= self._vacancy_deadline)):
                return
        elif not (has_rows and placement.is_vacant):
            lane = previous.lane
        if ready != self._ready_holders:
            self._ready_holders = ready
            self._services.report_change(())
        mirrors = self._holders.list_by_ring(self._holders.run.holders)
        self.routes.set_route(lane, plans[lane.band], mirrors, self._get_credit_limit())
        if previous is None or previous.holders != mirrors:
            self._services.prefixes.announce_location(StreamLocation(self.stream_id, lane.band, mirrors))
        if previous is None:
            self._record_event("lane", self._describe_lane(lane))
            self._start_decoding()
        elif self.routes.route and self.routes.route is not previous:
            self._record_route_change(previous, self.routes.route)

    def _record_route_change(self, previous: Route, route: Route) -> None:
        replaced = set(chain(*previous.lane.groups)).difference(*route.lane.groups)
        if lost := sorted(replaced & self._services.lost_satellites):
            self._record_event("failover", f"without {self._services.context.nodes.join_names(lost)}")
        if route.lane.lane_id != previous.lane.lane_id:
            self._services.count_event("stream_migration_total", 1)
            self._record_event("move", self._describe_lane(route.lane))
        elif route.lane.groups != previous.lane.groups:
            self._record_event("regroup", self._describe_lane(route.lane))
        if route.epoch != previous.epoch:
            self._record_event("epoch", f"epoch {route.epoch}")

    def _describe_lane(self, lane: Lane) -> str:
        groups = " | ".join(map(self._services.context.nodes.join_names, lane.groups))
        return f"band {lane.band}: {groups}"

    def _start_decoding(self) -> None:
        position, now = len(self.token_ids) - 1, self._environment.now
        if self._cached_count is not None:
            self._record_prefix_hit(self._cached_count, self._services.count_event)
        self._cached_count = None
        self._announce_prefixes()
        self._enter_phase(Phase.DECODING)
        self._holders.start_mirroring(position)
        self._full_satellites.clear()
        self._close_job()
        self._source = None
        self._record_progress("first_pass", len(self.token_ids))
        self._pass_start_time = now
        self._stalls.expect_token(now, 2 * self._get_token_time())
        self.routes.start_run(
            self._holders.run.run_id, self.token_ids, self._get_credit_limit(), self.request.return_trace
        )

    def _announce_prefixes(self) -> None:
        if route := self.routes.route:
            location = StreamLocation(self.stream_id, route.lane.band, route.lane.groups)
            prefixes = self._services.prefixes
            prefixes.announce_prefixes(location, self.request, self.token_ids, not self.is_stopped)

    def _close_job(self, is_handover: bool = True) -> None:
        if self._job:
            self._job.close(self._services.lost_satellites, is_handover)
        self._job = None

    @fail_on_exception
    def _release_rows(self) -> None:
        if self._job and self._source and self._source.stream_id == self.stream_id:
            self._services.prefixes.announce_prefill(self._source)
            self._close_job(is_handover=False)
        self._close_job()
        if self.phase is Phase.WAITING:
            return
        members = [member for group in self.routes.groups for member in group[:CACHED_COPY_COUNT]]
        self._holders.run.close(members or list(self._holders.run.holders))
        self._announce_prefixes()
        self._services.report_change(())
