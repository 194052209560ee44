"""What a controller knows about stations and satellites from their reports."""

import math
from collections import Counter
from collections.abc import Iterable

from orbitmesh.orbit.topology import Topology
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import (
    REPORT_INTERVAL_S,
    HeldLane,
    PollSatellites,
    SatelliteReport,
    StationReport,
)
from orbitmesh.protocol.fleet import FleetState
from orbitmesh.protocol.lane_records import LaneRecord
from orbitmesh.routing.network import Network

SATELLITE_PROBE_DELAY_S = REPORT_INTERVAL_S + 5.0
"""A satellite that is silent for this long is polled, because its nearest station may be down."""
SATELLITE_TIMEOUT_S = 3 * REPORT_INTERVAL_S
OUTAGE_TIMEOUT_S = 300.0
"""Replaces SATELLITE_TIMEOUT_S while more satellites are silent than a failure domain has. They probably
share one cause and return together, and a repair would only move their roles onto other lanes' boards."""
OUTAGE_SILENCE_S = SATELLITE_TIMEOUT_S - REPORT_INTERVAL_S
"""When one satellite times out, all that failed with it have been silent for this long. A shorter silence
does not count toward an outage, because working satellites beside a lost plane often miss one report."""
STATION_TIMEOUT_S = 15.0
REPORT_LIFETIME_S = 5.0
"""An older report is no evidence that a satellite works now."""
MAX_FAILED_SHARE = 0.5
"""More silent satellites than this indicate a ground outage, which no new plan can repair."""
PROBE_INTERVAL_S = 4.0
POLL_INTERVAL_S = 2.0
MAX_POLL_COUNT = 128
"""The satellites that are polled in one tick at most."""


class Fleet:
    def __init__(self, context: NodeContext, network: Network) -> None:
        self._network = network
        self.time = 0.0
        """Advances only while stations report, so that this controller's own outage times out nobody."""
        self.failed_satellites = self._dead_satellites = context.nodes.dead_satellites
        self._satellite_times = {
            satellite: 0.0 for satellite in context.nodes.satellites if satellite not in self._dead_satellites
        }
        self._station_times = dict.fromkeys(context.nodes.stations, 0.0)
        self._poll_times = dict.fromkeys(context.nodes.satellites, -math.inf)
        self._held_lanes: dict[int, dict[int, HeldLane]] = {}
        self._station_reports: dict[int, StationReport] = {}
        self._new_reports: dict[int, StationReport] = {}
        self._relay_stations: list[int] = []
        self._requested_polls: set[int] = set()
        self._poll_count = 0
        topology = Topology(context.scenario, context.contact_plan)
        self._domains, self._domain_size = topology.failure_domains, topology.failure_domain_size
        self._outage_time = -math.inf

    @property
    def is_outage(self) -> bool:
        silent = self.failed_satellites - self._dead_satellites
        return len(silent) > MAX_FAILED_SHARE * len(self._satellite_times)

    def record_membership(self, fleet: FleetState) -> None:
        """New plans omit a retiring satellite, and a joining one until its first report."""
        dead = fleet.dead | fleet.retiring
        for satellite in dead - self._dead_satellites:
            del self._satellite_times[satellite]
            self._held_lanes.pop(satellite, None)
        for satellite in self._dead_satellites - dead:
            self._satellite_times[satellite] = -math.inf if satellite in fleet.joining else self.time
        self.request_polls(self._dead_satellites - dead)
        self._dead_satellites = dead

    def record_satellite_report(self, report: SatelliteReport) -> None:
        if report.satellite in self._satellite_times:
            self._satellite_times[report.satellite] = self.time
            self._held_lanes[report.satellite] = report.lanes

    def record_station_report(self, station: int, report: StationReport) -> None:
        self._station_times[station] = self.time
        self._station_reports[station] = self._new_reports[station] = report

    def advance_time(self, duration_s: float) -> None:
        self._relay_stations = sorted(
            station for station, report in self._new_reports.items() if report.has_uplink
        )
        self._new_reports.clear()
        if self._relay_stations:
            self.time += duration_s
        if self._count_outage_satellites() > self._domain_size:
            self._outage_time = self.time
        failed = frozenset(self._get_silent_satellites(SATELLITE_TIMEOUT_S))
        # After an outage, the last satellites need up to one report interval to be heard.
        if self.time - self._outage_time < REPORT_INTERVAL_S:
            failed &= self.failed_satellites.union(self._get_silent_satellites(OUTAGE_TIMEOUT_S))
        self.failed_satellites = failed | self._dead_satellites

    def get_unavailable_satellites(self) -> frozenset[int]:
        """Return the failed satellites, and the silent ones of their failure domains.

        The satellites of a lost plane reach their timeouts over a whole report interval.
        """
        domains = {self._domains[satellite] for satellite in self.failed_satellites - self._dead_satellites}
        silent = self._get_silent_satellites(SATELLITE_TIMEOUT_S - SATELLITE_PROBE_DELAY_S)
        return self.failed_satellites.union(item for item in silent if self._domains[item] in domains)

    def find_unready_satellites(self, records: Iterable[LaneRecord]) -> frozenset[int]:
        """Return the satellites that have failed, have missed a report, or lack a committed plan's blocks."""
        return self.failed_satellites.union(
            self._get_silent_satellites(SATELLITE_PROBE_DELAY_S),
            (
                satellite
                for record in records
                for satellite in record.plan.satellite_blocks
                if self.get_missing_bytes(satellite, record.plan)
            ),
        )

    def find_stale_satellites(self) -> frozenset[int]:
        """Return the satellites that have reported no plan within REPORT_LIFETIME_S."""
        unknown = (satellite for satellite in self._satellite_times if not self._held_lanes.get(satellite))
        return frozenset(self._get_silent_satellites(REPORT_LIFETIME_S)).union(unknown)

    def get_missing_bytes(self, satellite: int, plan: LanePlan) -> int | None:
        """Return the bytes of plan that satellite lacked in its last report, or None if it lacked plan."""
        lane = self._held_lanes.get(satellite, {}).get(plan.lane)
        held_plans = lane.plans if lane else ()
        return next((held.missing_bytes for held in held_plans if held.digest == plan.digest), None)

    def get_stations_using(self, plan: LanePlan, revision: int) -> list[int]:
        """Return the live stations that use plan, or may start to because they have not seen revision."""
        return [
            station
            for station, time in self._station_times.items()
            if self.time - time < STATION_TIMEOUT_S
            and (
                (report := self._station_reports.get(station)) is None
                or report.revision < revision
                or (plan.lane, plan.epoch) in report.epochs_in_use
            )
        ]

    def request_polls(self, satellites: Iterable[int]) -> None:
        """Have satellites report soon, which also brings their plans up to date."""
        self._requested_polls.update(satellites)

    def send_polls(self) -> None:
        """Poll the requested and the silent satellites, each time through another station."""
        if not self._relay_stations:
            return
        intervals = dict.fromkeys(self._get_silent_satellites(SATELLITE_PROBE_DELAY_S), PROBE_INTERVAL_S)
        intervals.update(dict.fromkeys(self.failed_satellites - self._dead_satellites, REPORT_INTERVAL_S))
        intervals.update(dict.fromkeys(self._requested_polls, POLL_INTERVAL_S))
        due_times = sorted(
            (self._poll_times[node] + interval_s, node) for node, interval_s in intervals.items()
        )
        satellites = tuple(satellite for time, satellite in due_times[:MAX_POLL_COUNT] if time <= self.time)
        if satellites:
            self._poll_count += 1
            self._poll_times.update(dict.fromkeys(satellites, self.time))
            self._requested_polls.difference_update(satellites)
            station = self._relay_stations[self._poll_count % len(self._relay_stations)]
            self._network.send(station, PollSatellites(satellites))

    def _count_outage_satellites(self) -> int:
        """Omit a single lost failure domain, which would make one more late report look like an outage."""
        silent = set(self._get_silent_satellites(OUTAGE_SILENCE_S))
        if len(silent) <= self._domain_size:
            return len(silent)
        working_domains = {self._domains[satellite] for satellite in self._satellite_times.keys() - silent}
        lost_counts = Counter(
            self._domains[item] for item in silent if self._domains[item] not in working_domains
        )
        return len(silent) - (lost_counts.total() if len(lost_counts) == 1 else 0)

    def _get_silent_satellites(self, duration_s: float) -> list[int]:
        return [
            satellite for satellite, time in self._satellite_times.items() if self.time - time >= duration_s
        ]
