"""Drives one stream's generation on the bands: prefill, the copy to its lane, decoding and recovery."""

import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from enum import Enum

from orbitmesh.protocol.band_messages import (
    GroupHandoff,
    Lane,
    Placement,
    Route,
    RouteUpdate,
    RowsHeld,
    StreamRequirements,
)
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.data_messages import (
    PrefillProgress,
    RowSource,
    RunFailed,
    RunRejected,
    StreamLocation,
    TokenReport,
)
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import GenerationListener, StreamRequest, TraceEntry
from orbitmesh.routing.network import Network
from orbitmesh.station.admission import MAX_QUEUE_TIME_S
from orbitmesh.station.bands.holder_set import HolderSet, RunDirectory, RunReply
from orbitmesh.station.bands.lane_holders import RELEASE_DELAY_S, LaneHolders
from orbitmesh.station.bands.prefill_job import PrefillJob
from orbitmesh.station.congestion_window import CongestionWindow
from orbitmesh.station.generation_base import GenerationBase
from orbitmesh.station.lane_run import RowLocation, get_row_capacity
from orbitmesh.station.plan_directory import PlanDirectory
from orbitmesh.station.prefix_index import PrefixIndex

ROUTE_LEAD_S = 0.15
"""The longest usual delay from a station to a lane. A new route starts this long after it is sent."""
CACHED_COPY_COUNT = 2
DEADLINE_PER_POSITION_S = 0.02
"""A prompt's deadline is later by this for each position, so that short ones go first and none starves."""

_logger = logging.getLogger(__name__)


class Phase(Enum):
    WAITING = "has no placement yet"
    PREFILLING = "lacks rows that no satellite has"
    COPYING = "has all rows, and the members of its lane are copying them"
    DECODING = "has a pass in its lane"


TRANSITIONS = {
    Phase.WAITING: {Phase.PREFILLING, Phase.COPYING},
    Phase.PREFILLING: {Phase.PREFILLING, Phase.COPYING},
    Phase.COPYING: {Phase.PREFILLING, Phase.DECODING},
    Phase.DECODING: {Phase.PREFILLING, Phase.COPYING},
}


@dataclass(frozen=True)
class BandServices:
    """What the generations of one station share."""

    environment: Environment
    context: NodeContext
    network: Network
    directory: PlanDirectory
    runs: RunDirectory
    prefixes: PrefixIndex
    window: CongestionWindow
    report_change: Callable[[Sequence[int]], None]
    """Has the requirements sent to the scheduler soon. Takes satellites that have failed."""
    count_event: Callable[[str, int], None]


class BandGeneration(GenerationBase):
    def __init__(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
    ) -> None:
        super().__init__(stream_id, request, generated_token_ids, listener)
        self.key = 0
        self.phase = Phase.WAITING
        self.epoch_times: dict[tuple[int, int], float] = {}
        """By (band, epoch), the time until which a pass of this stream may use that plan."""
        self._placement: Placement | None = None
        self._source: RowSource | None = None
        """The stream's rows outside its lane's holders: a cached prefix, or the workers' output."""
        self._holders: LaneHolders | None = None
        self._job: PrefillJob | None = None
        self._job_number = 0
        self._route: Route | None = None
        self._end_position = 0
        self._ready_holders: tuple[int, ...] | None = None
        self._has_counted_prefix = False

    def start(self, services: BandServices) -> None:
        self._services = services
        self._environment = services.environment
        self._start_time = services.environment.now
        self.key = services.environment.random.getrandbits(62)
        match = services.prefixes.find_rows(self.stream_id, self.request, self.token_ids)
        if location := RowLocation.from_match(match, services.directory.lanes):
            self._source = location.get_source(range(services.context.model.shape.layer_count), 0)
        self._stalls.record_progress(self._start_time)

    def get_decoding_lane(self) -> Lane | None:
        return self._route.lane if self._route and self.phase is Phase.DECODING else None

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
        )

    def handle_placement(self, placement: Placement) -> None:
        self._placement = placement
        if self.phase is Phase.WAITING:
            self._listener.handle_admitted()
            if not self.is_stopped:
                self._open_lane()
        self._advance_phase()

    def confirm_saved(self, token_count: int) -> None:
        self._sequence.confirm_saved(token_count)
        if self._route and self._is_credit_due(self._end_position) and not self.is_stopped:
            self._send_route(self._route.lane.groups[0], is_urgent=True)

    def follow_epoch(self) -> None:
        if (
            self._route
            and self._route.plan_digest != self._services.directory.lanes[self._route.lane.band].digest
        ):
            self._update_route()

    def needs_recovery(self, extension_s: float) -> bool:
        if self.phase is Phase.DECODING and len(self.token_ids) > self._end_position:
            return False
        is_running = self.phase is Phase.DECODING or (
            self.phase is Phase.PREFILLING and self._job is not None
        )
        return is_running and self._stalls.is_run_stalled(self._environment.now - extension_s)

    def check_deadlines(self, may_restart: bool) -> None:
        now = self._environment.now
        extension_s = 0.0 if self._stalls.has_token else self._services.window.host_delay_s
        if self._holders is None:
            if now > self._start_time + MAX_QUEUE_TIME_S:
                self.fail("overloaded", "Every lane is at capacity. Retry later.")
        elif not self._fail_if_prefill_stalled(now):
            failed = self._holders.run.check_replies(extension_s, self.phase is not Phase.DECODING)
            failed_workers = self._job.run.check_replies(extension_s, is_idle=True) if self._job else []
            if failed or failed_workers:
                self._services.report_change(failed + failed_workers)
            if self.phase is Phase.PREFILLING and failed_workers:
                self._restart_prefill()
            elif may_restart and self.needs_recovery(extension_s):
                self._restart_run()
            if (
                self.phase is not Phase.DECODING
                or len(self._holders.run.holders) != len(self._ready_holders or ())
                or self._has_unused_holders()
            ):
                self._advance_phase()

    def handle_reply(self, run: HolderSet, satellite: int, reply: RunReply) -> None:
        now, job = self._environment.now, self._job
        if isinstance(reply, TokenReport):
            self._handle_token(reply)
            return
        if isinstance(reply, RunFailed):
            # If the reports of earlier tokens are still missing, a restart repeats the failure after them.
            if reply.position < len(self.token_ids):
                self.fail(reply.error.code, reply.error.message)
        elif isinstance(reply, RunRejected):
            self._services.report_change([satellite])
            if job and run is job.run and self.phase is Phase.PREFILLING:
                self._restart_prefill()
        elif isinstance(reply, RowsHeld):
            if reply.row_count < get_row_capacity(self.request) and self.progress.record_copy(
                (-1, satellite), reply.row_count
            ):
                self._record_progress(now)
        elif isinstance(reply, PrefillProgress) and job and self.phase is Phase.PREFILLING:
            is_new = reply.row_count > job.row_count and self.progress.record_positions(
                run.run_id, reply.row_count
            )
            if is_new:
                job.row_count = reply.row_count
                self._source = job.get_source()
            if is_new or self.progress.record_step((reply.step, 0), reply.position, reply.step):
                self._record_progress(now)
        self._advance_phase()

    def _has_unused_holders(self) -> bool:
        assert self._holders and self._placement
        return len(self._holders.run.holders) != sum(map(len, self._placement.holders))

    def _count_missing_rows(self) -> int:
        return len(self.token_ids) - 1 - (self._source.row_count if self._source else 0)

    def _record_progress(self, now: float) -> None:
        self._stalls.record_progress(now)
        if self.phase is Phase.PREFILLING:
            self._stalls.expect_progress(now)

    def _enter_phase(self, phase: Phase) -> None:
        assert phase in TRANSITIONS[self.phase], f"{self.phase} cannot become {phase}"
        self.phase = phase
        self._services.report_change(())

    def _open_lane(self) -> None:
        services = self._services
        run = HolderSet(services.runs, self)
        self._holders = LaneHolders(self._environment, run, self.stream_id, services.directory.lanes[0])
        self._enter_phase(Phase.PREFILLING if self._count_missing_rows() else Phase.COPYING)

    def _advance_phase(self) -> None:
        """Do whatever the placement and the replies so far allow."""
        placement, holders = self._placement, self._holders
        if self.is_stopped or placement is None or holders is None:
            return
        if self.phase is Phase.PREFILLING:
            self._advance_prefill(placement)
        if self.phase is Phase.COPYING and self._source and holders.has_lost_rows(placement, self._source):
            self._set_source(holders.get_source(len(self.token_ids) - 1))
            if self._count_missing_rows():
                self._restart_prefill()
        in_use = self._route.lane.groups if self._route else ()
        holders.update_holders(placement, in_use, self.token_ids, self._source)
        if self.phase is not Phase.PREFILLING:
            self._update_route()

    def _set_source(self, source: RowSource) -> None:
        self._source = source if source.row_count > 0 else None

    def _advance_prefill(self, placement: Placement) -> None:
        now, job = self._environment.now, self._job
        workers = placement.workers if placement.job_number == self._job_number else ()
        if job is None and workers:
            deadline = now + (
                -DEADLINE_PER_POSITION_S * self._services.context.scenario.service.context_limit
                if self.has_output
                else 0.0
            )
            deadline += DEADLINE_PER_POSITION_S * self._count_missing_rows()
            job = self._job = PrefillJob(
                self._services.runs,
                self._services.context,
                self,
                self.token_ids[:-1],
                self._source,
                workers,
                deadline,
            )
            self._stalls.expect_progress(now)
        if job is None:
            return
        if job.start_if_opened():
            self._set_source(job.get_source())
            self._stalls.expect_progress(now)
        if job.start_position is not None:
            self._count_prefix(job.start_position)
        if job.is_finished:
            self._enter_phase(Phase.COPYING)
        elif workers:
            job.replace_workers(workers)

    def _count_prefix(self, row_count: int) -> None:
        if not self._has_counted_prefix:
            self._has_counted_prefix = True
            self._record_prefix_hit(row_count, self._services.count_event)

    def _restart_prefill(self) -> None:
        """Ask for new workers, which copy the finished rows from the old ones or from the lane."""
        assert self._holders is not None
        copied = self._holders.get_source(len(self.token_ids) - 1)
        if self._source and self._source.stream_id == self.stream_id and copied.row_count > 0:
            self._source.holders = {
                key: (*value, *copied.holders[key]) for key, value in self._source.holders.items()
            }
        self._close_job()
        self._job_number += 1
        self._enter_phase(Phase.PREFILLING)

    def _restart_run(self) -> None:
        assert self._holders is not None
        self._services.count_event("restart_total", 1)
        _logger.warning(
            "stream %.8s restarts after a timeout while %s at position %d on %s",
            *(
                self.stream_id,
                self.phase.name.lower(),
                len(self.token_ids) - 1,
                self._route and self._route.lane.groups,
            ),
        )
        if self.phase is Phase.PREFILLING:
            self._restart_prefill()
            return
        self._stalls.record_restart()
        self._set_source(self._holders.get_source(len(self.token_ids) - 1))
        self._holders.run.close()
        self._route = self._ready_holders = None
        self._job_number += 1
        self._open_lane()

    def _update_route(self) -> None:
        """Use the placement's lane as soon as its members have the rows. The first route starts decoding."""
        placement, holders, previous, now = self._placement, self._holders, self._route, self._environment.now
        assert placement is not None and holders is not None
        ready = holders.list_ready(len(self.token_ids) - 1)
        lane = placement.lane
        if not (placement.is_vacant and all(member in ready for group in lane.groups for member in group)):
            if previous is None:
                if set(ready).issuperset(member for group in lane.groups for member in group):
                    self._stalls.record_progress(now)
                return
            lane = previous.lane
        if ready != self._ready_holders:
            self._ready_holders = ready
            self._services.report_change(())
        plan, mirrors = (
            self._services.directory.lanes[lane.band],
            holders.list_by_ring(list(holders.run.holders)),
        )
        if previous and (previous.lane, previous.plan_digest, previous.holders) == (
            lane,
            plan.digest,
            mirrors,
        ):
            return
        version = previous.version + 1 if previous else 0
        self._route = Route(version, 0, lane, plan.epoch, plan.digest, mirrors, now + ROUTE_LEAD_S)
        self.epoch_times = {
            key: min(time, now + RELEASE_DELAY_S) for key, time in self.epoch_times.items() if time > now
        }
        self.epoch_times[lane.band, plan.epoch] = float("inf")
        if previous is None or previous.holders != mirrors:
            self._services.prefixes.announce_location(StreamLocation(self.stream_id, lane.band, mirrors))
        if previous is None:
            self._start_decoding(self._route)
            return
        if lane.lane_id != previous.lane.lane_id:
            self._services.count_event("stream_migration_total", 1)
        members = {member for group in (*previous.lane.groups, *lane.groups) for member in group}
        self._send_route(sorted(members), is_urgent=lane.groups != previous.lane.groups)

    def _start_decoding(self, route: Route) -> None:
        assert self._holders is not None
        position, now = len(self.token_ids) - 1, self._environment.now
        self._count_prefix(position)
        self._announce_prefixes(route)
        self._enter_phase(Phase.DECODING)
        self._holders.start_mirroring(position)
        self._close_job()
        self._source, self._end_position = None, self._get_credit_limit()
        self._stalls.record_progress(now)
        self._stalls.expect_token(now, 2 * self._get_token_time())
        trace: list[TraceEntry] | None = [] if self.request.return_trace else None
        run_id = self._holders.run.run_id
        handoff = GroupHandoff(
            run_id, route, self._end_position, position, self.token_ids[-1], 0, b"", now, trace, True
        )
        for member in route.lane.groups[0]:
            self._services.network.send(member, handoff, is_repeated=True)

    def _send_route(self, members: Sequence[int], is_urgent: bool) -> None:
        """A bundle takes one long route, but is lost if the satellite that unpacks it has failed."""
        assert self._holders is not None and self._route is not None
        self._end_position = self._get_credit_limit()
        update = RouteUpdate(self._holders.run.run_id, self._route, self._end_position)
        if is_urgent:
            for member in members:
                self._services.network.send(member, update)
        else:
            self._services.network.send_bundle(dict.fromkeys(members, update))

    def _get_token_time(self) -> float:
        assert self._services.context.group_model is not None
        return self._services.context.group_model.get_typical_token_time()

    def _handle_token(self, report: TokenReport) -> None:
        now = self._environment.now
        if self._route and self._receive_token(report.token, now, self._services.context.model.eos_token_ids):
            self._stalls.expect_token(now, self._get_token_time())
            for satellite in report.absent_members:
                assert self._holders is not None
                self._holders.record_decline(satellite)
            if report.absent_members:
                self._advance_phase()

    def _announce_prefixes(self, route: Route) -> None:
        location = StreamLocation(self.stream_id, route.lane.band, route.lane.groups)
        self._services.prefixes.announce_prefixes(location, self.request, self.token_ids, not self.is_stopped)

    def _close_job(self) -> None:
        if self._job:
            self._job.run.close()
        self._job = None

    def _release_rows(self) -> None:
        self._close_job()
        if self._holders is None:
            return
        source = self._holders.get_source(len(self.token_ids) - 1)
        groups = self._route.lane.groups if self._route else ()
        members = [member for group in groups for member in group[:CACHED_COPY_COUNT]]
        if self._route:
            self._announce_prefixes(self._route)
        self._holders.run.close(members or {key for holders in source.holders.values() for key in holders})
        self._services.report_change(())
