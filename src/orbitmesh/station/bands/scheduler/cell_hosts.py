"""A station's SchedulerHost for each cell, and the delivery of messages to them."""

from typing import Any

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, LinkReport, LinkReportAcknowledgement
from orbitmesh.protocol.scheduler_messages import Placements, StationRequirements
from orbitmesh.routing.network import Network
from orbitmesh.routing.outages import OutageNotices
from orbitmesh.station.admission.preemption import StreamCounts
from orbitmesh.station.bands.scheduler.cell_map import CellMap
from orbitmesh.station.bands.scheduler.scheduler_host import HEARTBEAT_INTERVAL_S, SchedulerHost
from orbitmesh.station.bands.scheduler.station_reach import StationReach
from orbitmesh.station.plan_directory import PlanDirectory


class CellHosts:
    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, directory: PlanDirectory
    ) -> None:
        self._environment = environment
        self._contact_plan = context.contact_plan
        self._network = network
        self.cell_map = CellMap(context, directory.lanes)
        self._stations = StationReach(environment, context, network)
        self.hosts = [
            SchedulerHost(
                environment,
                context,
                network,
                directory,
                self.cell_map,
                cell,
                self._stations,
                self._repeat_silences,
            )
            for cell in range(len(self.cell_map.areas))
        ]
        self._silences: list[frozenset[int]] = [frozenset()] * len(self.hosts)
        """By cell, the silent satellites as its scheduler last reported them."""
        self.stream_counts = [StreamCounts() for _ in self.hosts]
        """By cell, as of its last heartbeat. They stay empty if there is only one cell."""
        self._outages = OutageNotices(environment, context, network)
        self._direct_reports: dict[int, tuple[float, LinkReport]] = {}
        """By satellite, the arrival time and content of its last report to this station."""
        network.subscribe(Placements, self._handle_placements)
        network.subscribe(LinkReport, self._handle_link_report)
        network.subscribe(StationRequirements, self._handle_requirements)
        self._send_heartbeats()

    def _handle_placements(self, station: int, message: Placements) -> None:
        host = self.hosts[message.cell]
        host.record_leader(station, message.reach)
        if station == host.leader:
            self._silences[message.cell] = message.silent_satellites
            if (rows := message.stream_counts) is not None:
                self.stream_counts[message.cell] = StreamCounts({row[:2]: row[2] for row in rows})

    def _handle_requirements(self, station: int, message: StationRequirements) -> None:
        self.hosts[message.cell].handle_requirements(station, message)

    def _handle_link_report(self, sender: int, report: LinkReport) -> None:
        hosts = [self.hosts[cell] for cell in self._list_report_cells(report)]
        if sender == report.satellite:
            self._direct_reports[sender] = (self._environment.now, report)
            self._network.send(sender, LinkReportAcknowledgement(report.time))
            for leader in sorted({host.leader for host in hosts if not host.has_scheduler}):
                self._network.send(leader, report)
        for host in hosts:
            host.record_report(report)

    def _list_report_cells(self, report: LinkReport) -> list[int]:
        """A satellite at the edge of a cell also reports on the next cell's satellites."""
        neighbors = self._contact_plan.get_neighbors(report.satellite)
        return self.cell_map.list_cells((report.satellite, *neighbors))

    def _repeat_silences(self, cell: int, leader: int) -> None:
        """A scheduler is often lost with a region, whose neighbors repeat their reports only later."""
        for time, report in self._direct_reports.values():
            is_current = report.silent_neighbors and self._environment.now < time + LINK_REPORT_INTERVAL_S
            if is_current and cell in self._list_report_cells(report):
                self._network.send(leader, report)

    def _send_heartbeats(self) -> None:
        environment = self._environment
        environment.call_at(environment.now + HEARTBEAT_INTERVAL_S, self._send_heartbeats)
        self._stations.update_reach(any(host.needs_probes for host in self.hosts))
        has_shifted = self.cell_map.update_areas()
        for cell, host in enumerate(self.hosts):
            if host.leader != environment.node_id:
                continue
            foreign = frozenset[int]().union(*self._silences[:cell], *self._silences[cell + 1 :])
            silent = host.update_scheduler(has_shifted, foreign)
            if cell == 0:
                # A notice replaces the previous one, so one scheduler announces the silences of all cells.
                self._outages.announce_outage(silent | foreign)
            counts = self.stream_counts
            host.send_heartbeats(sum((*counts[:cell], *counts[cell + 1 :]), StreamCounts()))


def describe_schedulers(hosts: list[SchedulerHost]) -> dict[str, Any]:
    return {
        "pipelines": [pipeline for host in hosts for pipeline in host.list_pipelines()],
        "scheduled_cells": [cell for cell, host in enumerate(hosts) if host.has_scheduler],
    }
