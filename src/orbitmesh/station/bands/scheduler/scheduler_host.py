"""Runs the scheduler on one station: the last one that can. Losing it, or having two, costs only time."""

import logging
import math
from collections.abc import Iterator
from functools import partial

from orbitmesh.placement.plan import Stage
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, LinkReport, LinkReportAcknowledgement
from orbitmesh.protocol.scheduler_messages import CompleteListRequest, Placements, StationRequirements
from orbitmesh.routing.network import Network
from orbitmesh.routing.outages import OutageNotices
from orbitmesh.station.bands.requirement_changes import RequirementDecoder
from orbitmesh.station.bands.scheduler.fleet_view import REFRESH_INTERVAL_S
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from orbitmesh.station.bands.scheduler.silence_filter import SilenceFilter
from orbitmesh.station.plan_directory import PlanDirectory

HEARTBEAT_INTERVAL_S = 0.5
"""The scheduler sends Placements to every station this often, and each station answers."""
LEADER_TIMEOUT_S = 3 * HEARTBEAT_INTERVAL_S
STATION_TIMEOUT_S = 10.0
"""A station that is silent for this long loses its slots."""
BATCH_DELAY_S = 0.02
"""The link reports of one snapshot arrive over several times this, and those within it share one search."""
LATENESS_FACTOR = 4.0
"""A batch is longer by this multiple of the station's lateness. With a fixed delay, searches that take longer
than that delay would keep a late station from ever catching up."""
REVIEW_INTERVAL_S = 4.0
"""Each band is rearranged this often."""

_logger = logging.getLogger(__name__)


def get_batch_delay(environment: Environment) -> float:
    """Return how long changes are collected before they are reported, or before they are scheduled."""
    return BATCH_DELAY_S + LATENESS_FACTOR * environment.lateness_s


class SchedulerHost:
    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, directory: PlanDirectory
    ) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._directory = directory
        self._scheduler: BandScheduler | None = None
        self._stages: list[tuple[Stage, ...]] = []
        """The rings that the scheduler knows. A new one takes over when they shift."""
        self._leader, self._leader_time = environment.node_id, -math.inf
        self._start_time = self._refresh_time = self._review_time = environment.now
        self._station_times: dict[int, float] = {}
        self._sent_placements: dict[int, Placements] = {}
        self._sent_losses: frozenset[int] = frozenset()
        self._is_scheduled = False
        self._pass: Iterator[None] | None = None
        """The rest of the scheduler's present pass."""
        self._decoders: dict[int, RequirementDecoder] = {}
        self._reporting_stations: dict[int, None] = {}
        """Those whose requirements have arrived since the start of that pass."""
        self._outages = OutageNotices(environment, context, network)
        self._silences = SilenceFilter(environment, self._record_links)
        self._direct_reports: dict[int, tuple[float, LinkReport]] = {}
        """By satellite, the arrival time and content of its last report to this station."""
        network.subscribe(Placements, self._record_leader)
        network.subscribe(LinkReport, self._handle_link_report)
        network.subscribe(StationRequirements, self._handle_requirements)
        self._send_heartbeats()

    @property
    def leader(self) -> int:
        is_heard = self._environment.now < self._leader_time + LEADER_TIMEOUT_S
        return self._leader if is_heard else self._environment.node_id

    def list_pipelines(self) -> list[tuple[int, ...]]:
        return self._scheduler.list_pipelines() if self._scheduler else []

    def _record_leader(self, station: int, _message: Placements) -> None:
        if station >= self.leader and station != self._environment.node_id:
            if station != self.leader:
                self._repeat_silences(station)
            self._leader, self._leader_time, self._scheduler = station, self._environment.now, None

    def _repeat_silences(self, leader: int) -> None:
        """A scheduler is often lost with a region, whose neighbors repeat their reports only later."""
        for time, report in self._direct_reports.values():
            if report.silent_neighbors and self._environment.now < time + LINK_REPORT_INTERVAL_S:
                self._network.send(leader, report)

    def _handle_link_report(self, sender: int, report: LinkReport) -> None:
        if sender == report.satellite:
            self._direct_reports[sender] = (self._environment.now, report)
            self._network.send(sender, LinkReportAcknowledgement(report.time))
        if self._scheduler:
            self._silences.filter_report(report)
        elif sender == report.satellite:
            self._network.send(self.leader, report)

    def _record_links(self, report: LinkReport) -> None:
        if self._scheduler:
            self._scheduler.record_links(report, self._environment.now)
            self._request_schedule()

    def _handle_requirements(self, station: int, message: StationRequirements) -> None:
        if self._scheduler:
            self._station_times[station] = self._environment.now
            self._sent_placements.pop(station, None)
            if station not in self._decoders:
                self._decoders[station] = RequirementDecoder()
            if request := self._decoders[station].record_message(message):
                self._network.send(station, request)
            self._queue_requirements(station)

    def _queue_requirements(self, station: int) -> None:
        self._reporting_stations[station] = None
        self._request_schedule()

    def _send_heartbeats(self) -> None:
        environment, now = self._environment, self._environment.now
        environment.call_at(now + HEARTBEAT_INTERVAL_S, self._send_heartbeats)
        if self.leader != environment.node_id:
            return
        stages = [plan.stages for plan in self._directory.lanes.values()]
        if self._scheduler is None or stages != self._stages:
            self._stages = stages
            self._scheduler = BandScheduler(
                self._context, self._directory.lanes, self._directory.draining_lanes, environment.random, now
            )
            self._start_time = self._refresh_time = self._review_time = now
            self._decoders.clear()
            self._reporting_stations.clear()
            for station in self._context.nodes.stations:
                self._network.send(station, CompleteListRequest())
            self._repeat_silences(environment.node_id)
        if now >= self._refresh_time + REFRESH_INTERVAL_S - HEARTBEAT_INTERVAL_S / 2:
            self._refresh_time = now
            self._scheduler.view.refresh_links(now)
        for station in [key for key, time in self._station_times.items() if now > time + STATION_TIMEOUT_S]:
            del self._station_times[station]
            self._decoders[station] = RequirementDecoder()
            self._queue_requirements(station)
        self._outages.announce_outage(self._scheduler.view.find_silent_satellites())
        for station in self._context.nodes.stations:
            self._network.send(station, self._scheduler.create_message(station, {}))

    def _request_schedule(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled, delay_s = True, get_batch_delay(self._environment)
            # A new scheduler first hears of all the lanes that exist.
            time = max(self._environment.now + delay_s, self._start_time + HEARTBEAT_INTERVAL_S / 2)
            self._environment.call_at(time, self._run_scheduler)

    def _run_scheduler(self) -> None:
        self._is_scheduled = False
        if self._pass is not None:
            self._request_schedule()
        elif self._scheduler is not None:
            self._pass = self._create_pass(self._scheduler, self._environment.now)
            self._advance_pass(self._scheduler)

    def _advance_pass(self, scheduler: BandScheduler) -> None:
        """Run one search. The station's timers, errors and heartbeats do not wait for the next one."""
        try:
            for _ in self._pass if self._pass and scheduler is self._scheduler else ():
                self._environment.call_after_events(partial(self._advance_pass, scheduler))
                return
        except Exception:
            # Its state is soft and may now be inconsistent. The station's connections do not depend on it.
            _logger.exception("a pass of the scheduler failed, and the next heartbeat starts a new scheduler")
            self._scheduler = None
        self._pass = None

    def _create_pass(self, scheduler: BandScheduler, now: float) -> Iterator[None]:
        for station in list(self._reporting_stations):
            del self._reporting_stations[station]
            scheduler.record_requirements(station, self._decoders[station].take_requirements(), now)
            yield
        scheduler.record_drains(self._directory.drained_nodes)
        review_s = REVIEW_INTERVAL_S / len(self._directory.lanes)
        self._review_time = max(self._review_time, now - REVIEW_INTERVAL_S)
        while self._review_time + review_s <= now:
            self._review_time += review_s
            yield from scheduler.review_band(self._directory.is_move_delayed)
        yield from scheduler.schedule(now)
        previous_losses, self._sent_losses = self._sent_losses, scheduler.view.get_lost()
        for station in self._station_times:
            message = scheduler.create_message(station, scheduler.get_placements(station))
            is_new = message.placements and message != self._sent_placements.get(station)
            if is_new or message.lost_satellites != previous_losses:
                self._sent_placements[station] = message
                self._network.send(station, message)
