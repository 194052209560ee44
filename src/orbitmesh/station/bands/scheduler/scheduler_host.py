"""Runs a cell's scheduler on the first of the candidates that reach the most stations.

Losing it, or having two, costs only time.
"""

import logging
import math
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain

from msgspec.structs import replace

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.link_messages import LinkReport
from orbitmesh.protocol.scheduler_messages import CompleteListRequest, Placements, Reach, StationRequirements
from orbitmesh.protocol.timeouts import GROUND_PAUSE_SHARE
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.preemption import StreamCounts
from orbitmesh.station.bands.requirement_changes import RequirementDecoder
from orbitmesh.station.bands.scheduler.cell_map import CellMap, list_candidate_groups
from orbitmesh.station.bands.scheduler.fleet_view import REFRESH_INTERVAL_S
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from orbitmesh.station.bands.scheduler.silence_filter import SilenceFilter
from orbitmesh.station.bands.scheduler.station_reach import StationReach
from orbitmesh.station.bands.scheduler.stream_quarantine import StreamQuarantine
from orbitmesh.station.plan_directory import PlanDirectory

HEARTBEAT_INTERVAL_S = 0.5
"""The scheduler sends Placements to every station this often, and each station answers."""
LEADER_TIMEOUT_S = 3 * HEARTBEAT_INTERVAL_S
"""The first group of candidates takes over after this time, and each further group this much later."""
STATION_TIMEOUT_S = 10.0
"""A station that is silent for this long loses its slots."""
BATCH_DELAY_S = 0.02
"""The link reports of one snapshot arrive over several times this, and those within it share one search."""
MAX_BATCH_FACTOR = 5
"""With several cells, requirements wait for one BATCH_DELAY_S per cell, up to this many. Each station then
reports to several schedulers, and each of those hears of some change at all times (journal/cells.md)."""
LATENESS_FACTOR = 4.0
"""A batch is longer by this multiple of the station's lateness. With a fixed delay, searches that take longer
than that delay would keep a late station from ever catching up."""
REVIEW_INTERVAL_S = 4.0
"""Each band is rearranged this often."""

_logger = logging.getLogger(__name__)


def get_batch_delay(environment: Environment, cell_count: int) -> float:
    """Return how long changes are collected before they are reported, or before they are scheduled."""
    host_delay_s = LATENESS_FACTOR * environment.lateness_s + GROUND_PAUSE_SHARE * environment.pause_s
    return BATCH_DELAY_S * min(cell_count, MAX_BATCH_FACTOR) + host_delay_s


class SchedulerHost:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        directory: PlanDirectory,
        cell_map: CellMap,
        cell: int,
        stations: StationReach,
        handle_new_leader: Callable[[int, int], None],
    ) -> None:
        """handle_new_leader takes cell and the station of its new scheduler."""
        self._environment = environment
        self._context = context
        self._network = network
        self._directory = directory
        self._scheduler: BandScheduler | None = None
        self._cell_map, self._cell = cell_map, cell
        self._stations = stations
        self._handle_new_leader = handle_new_leader
        groups = list_candidate_groups(context, cell, len(cell_map.areas))
        candidates = list(map(context.nodes.get_scheduler, chain(*groups)))
        self._ranks = {node: rank for rank, node in enumerate(candidates)}
        # A process that is no candidate has the last rank, and only follows the leader.
        rank = self._ranks.setdefault(environment.node_id, len(candidates))
        self._is_candidate = is_candidate = rank < len(candidates)
        self._takeover_delay_s = LEADER_TIMEOUT_S * (rank // len(groups[0])) if is_candidate else math.inf
        self._leader, self._leader_deadline = candidates[0], environment.now
        self._leader_reach = Reach()
        self._start_time = self._refresh_time = self._review_time = environment.now
        self._station_times: dict[int, float] = {}
        self._sent_placements: dict[int, Placements] = {}
        self._sent_losses: frozenset[int] = frozenset()
        self._timer: Cancellable | None = None
        self._is_urgent = False
        """Whether _timer has the delay of a single cell."""
        self._pass: Iterator[None] | None = None
        """The rest of the scheduler's present pass."""
        self._decoders: dict[int, RequirementDecoder] = {}
        self._reporting_stations: dict[int, None] = {}
        """Those whose requirements have arrived since the start of that pass."""
        self._silences = SilenceFilter(environment, self._record_links)
        self._quarantine = StreamQuarantine()

    @property
    def leader(self) -> int:
        return self._get_leader(self._takeover_delay_s)

    @property
    def has_scheduler(self) -> bool:
        return self._scheduler is not None

    @property
    def needs_probes(self) -> bool:
        """Whether this process has the scheduler, or may reach stations that the leader does not."""
        is_leader = self.leader == self._environment.node_id
        return is_leader or (self._is_candidate and self._leader_reach.unreachable_count > 0)

    def list_pipelines(self) -> list[tuple[int, ...]]:
        return self._scheduler.list_pipelines() if self._scheduler else []

    def record_leader(self, station: int, reach: Reach) -> None:
        """Call for each Placements of the cell."""
        node_id, present = self._environment.node_id, self._get_leader(0.0)
        present_reach = self._stations.reach if present == node_id else self._leader_reach
        precedes = self._ranks[station] < self._ranks[present] and not present_reach.exceeds(reach)
        if station != node_id and (station == present or precedes or reach.exceeds(present_reach)):
            if station != self.leader:
                self._handle_new_leader(self._cell, station)
            self._leader, self._leader_reach, self._scheduler = station, reach, None
            self._leader_deadline = self._environment.now + LEADER_TIMEOUT_S

    def record_report(self, report: LinkReport) -> None:
        if self._scheduler:
            self._silences.filter_report(report)

    def _get_leader(self, delay_s: float) -> int:
        """Return this station once the leader's heartbeat is overdue by delay_s, or it reaches fewer."""
        is_heard = self._environment.now < self._leader_deadline + delay_s
        is_best = not self._stations.reach.exceeds(self._leader_reach)
        return self._leader if is_heard and is_best else self._environment.node_id

    def _record_links(self, report: LinkReport) -> None:
        if self._scheduler:
            is_change = not self._scheduler.view.is_repeat(report)
            self._scheduler.record_links(report, self._environment.now)
            self._request_schedule(is_urgent=is_change)

    def handle_requirements(self, station: int, message: StationRequirements) -> None:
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

    def update_scheduler(self, has_shifted: bool, foreign_silences: frozenset[int]) -> frozenset[int]:
        """Call before each heartbeat of the leader. Return the cell's silent satellites.

        A new scheduler takes over if the rings have shifted.
        """
        environment, directory, now = self._environment, self._directory, self._environment.now
        if self._scheduler is None or has_shifted:
            area = self._cell_map.areas[self._cell]
            self._scheduler = BandScheduler(
                self._context, directory.lanes, directory.draining_lanes, environment.random, now, area
            )
            self._start_time = self._refresh_time = self._review_time = now
            self._decoders.clear()
            self._reporting_stations.clear()
            for station in self._network.list_stream_processes():
                self._network.send(station, CompleteListRequest(cell=self._cell))
            self._handle_new_leader(self._cell, environment.node_id)
        self._scheduler.view.record_dead_satellites(self._directory.fleet.dead)
        self._scheduler.view.record_foreign_silences(foreign_silences)
        if now >= self._refresh_time + REFRESH_INTERVAL_S - HEARTBEAT_INTERVAL_S / 2:
            self._refresh_time = now
            self._scheduler.view.refresh_links(now)
        for station in [key for key, time in self._station_times.items() if now > time + STATION_TIMEOUT_S]:
            del self._station_times[station]
            self._decoders[station] = RequirementDecoder()
            self._queue_requirements(station)
        return self._scheduler.view.get_silent()

    def send_heartbeats(self, foreign_counts: StreamCounts) -> None:
        assert self._scheduler is not None
        scheduler = self._scheduler
        scheduler.record_foreign_counts(foreign_counts)
        stream_counts = scheduler.list_stream_counts()
        for station in (*self._network.list_stream_processes(), *self._context.nodes.schedulers):
            message = scheduler.create_message(station, {})
            message.stranded_keys, message.stream_counts = (
                scheduler.take_stranded_keys(station),
                stream_counts,
            )
            self._send_placements(scheduler, station, message)

    def _send_placements(self, scheduler: BandScheduler, station: int, message: Placements) -> None:
        """A station that this one does not hear gets nothing, and so finds another scheduler."""
        if self._stations.is_reachable(station):
            silent, stream_count = scheduler.view.get_silent(), scheduler.count_streams()
            message = replace(message, stream_count=stream_count, silent_satellites=silent)
            self._network.send(station, replace(message, cell=self._cell, reach=self._stations.reach))

    def _request_schedule(self, is_urgent: bool = False) -> None:
        """is_urgent is for a change of links, which tokens may wait for."""
        cell_count = 1 if is_urgent else len(self._cell_map.areas)
        if self._timer:
            if self._is_urgent or cell_count > 1:
                return
            self._timer.cancel()
        delay_s, self._is_urgent = get_batch_delay(self._environment, cell_count), cell_count == 1
        # A new scheduler first hears of all the lanes that exist.
        time = max(self._environment.now + delay_s, self._start_time + HEARTBEAT_INTERVAL_S / 2)
        self._timer = self._environment.call_at(time, self._run_scheduler)

    def _run_scheduler(self) -> None:
        self._timer = None
        if self._pass is not None:
            self._request_schedule(self._is_urgent)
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
            self._quarantine.record_failure()
        self._pass = None

    def _create_pass(self, scheduler: BandScheduler, now: float) -> Iterator[None]:
        for station in list(self._reporting_stations):
            del self._reporting_stations[station]
            requirements = self._quarantine.filter_streams(
                station, self._decoders[station].take_requirements()
            )
            scheduler.record_requirements(station, requirements, now)
            yield
        scheduler.record_drains(self._directory.drained_nodes | self._directory.fleet.joining)
        review_s = REVIEW_INTERVAL_S / len(scheduler.view.bands)
        self._review_time = max(self._review_time, now - REVIEW_INTERVAL_S)
        while self._review_time + review_s <= now:
            self._review_time += review_s
            yield from scheduler.review_band(self._directory.is_move_delayed)
        yield from scheduler.schedule(now)
        previous_losses, self._sent_losses = self._sent_losses, scheduler.view.get_lost()
        for station in self._station_times:
            message = scheduler.create_message(station, scheduler.get_placements(station))
            has_reply = message.placements or message.preemptor_tiers or message.reserved_keys
            is_new = has_reply and message != self._sent_placements.get(station)
            if is_new or message.lost_satellites != previous_losses:
                self._sent_placements[station] = message
                self._send_placements(scheduler, station, message)
        if self._quarantine.record_success():
            for station in self._decoders:
                self._queue_requirements(station)
