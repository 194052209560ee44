"""What the scheduler knows about its cell's rings: their scheduled links, and the reported failures."""

from collections.abc import Iterable, Mapping
from itertools import chain
from operator import attrgetter

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray, search_tree
from orbitmesh.placement.bands.planner import get_ring_links
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.environment import MAX_STARVED_SHARE
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, LinkReport
from orbitmesh.station.bands.scheduler.cell_map import CellArea
from orbitmesh.station.bands.scheduler.silent_regions import SilentRegions, label_components

REFRESH_INTERVAL_S = 2.0
PLANNING_HORIZON_S = 20.0
"""A lane's base index needs links for this long, which leaves time to move its streams."""
MAX_STARVED_HOST_COUNT = 2
"""With more in a cell, the whole fleet is short of CPU time, and pauses cost less than further losses."""
RECOVERY_S = 15.0
"""The failovers and copies after a host's loss load the other hosts for about this long."""
REPORT_LIFETIME_S = 2.5 * LINK_REPORT_INTERVAL_S


class FleetView:
    """Its graph has the cell's satellites and their neighbors, the border. It gets the reports of both."""

    def __init__(
        self,
        contact_plan: ContactPlan,
        plans: Mapping[int, LanePlan],
        dead_satellites: frozenset[int],
        now: float,
        area: CellArea | None = None,
    ) -> None:
        """By default, area is the shell."""
        self.bands, columns, self._is_owned = area or CellArea(
            range(len(plans)),
            range(len(plans[0].stages[0].members)),
            np.ones(len(contact_plan.graph.offsets) - 1, bool),
        )
        bands, first, end = tuple(plans[band] for band in self.bands), columns.start, columns.stop
        self._contact_plan = contact_plan
        self._dead_satellites = frozenset(filter(self._is_owned.item, dead_satellites))
        self._links = get_ring_links(bands, contact_plan)[..., first : end - 1]
        self.members = np.array([[stage.members[first:end] for stage in band.stages] for band in bands])
        """[band, ring, column]"""
        self.missing_quarters = np.array(
            [[stage.missing_quarters[first:end] for stage in band.stages] for band in bands]
        )
        is_in_graph = np.zeros_like(self._is_owned)
        is_in_graph[contact_plan.links[self._is_owned[contact_plan.links].any(axis=1)]] = True
        self._border = np.flatnonzero(is_in_graph & ~self._is_owned)
        self._outside_penalties = np.where(is_in_graph[contact_plan.links].all(axis=1), 0.0, np.inf)
        """By link, inf for those outside the graph."""
        self.is_whole_shell = bool(self._is_owned.all())
        self._foreign_silences = dead_satellites - self._dead_satellites
        self._foreign_dead_satellites = self._foreign_silences
        self.satellite_count = len(contact_plan.graph.offsets) - 1
        self.coordinates: dict[int, tuple[int, int, int]] = {
            self.members.item(index): (index[0], index[1], index[2])
            for index in np.ndindex(self.members.shape)
        }
        """By satellite, its index in members."""
        self._reports: dict[int, tuple[float, LinkReport]] = {}
        self._suspect_times: dict[int, float] = {}
        self._drained_nodes: frozenset[int] = frozenset()
        self._regions = SilentRegions(contact_plan)
        self._interior: frozenset[int] = frozenset()
        self._starved: frozenset[int] = frozenset()
        self._starved_relays: frozenset[int] = frozenset()
        """The starved satellites that get no work, but do not count as lost."""
        self._loss_times: dict[int, float] = {}
        """When each silent or starved satellite became so."""
        self._is_stale = True
        self.refresh_links(now)

    def refresh_links(self, now: float) -> None:
        """Call every REFRESH_INTERVAL_S."""
        self._time = now
        self._scheduled_delays = self._contact_plan.get_link_delays(now, 2 * REFRESH_INTERVAL_S)
        self._remove_foreign_links()
        links = [
            link
            for time in (now, now + REFRESH_INTERVAL_S)
            for link in self._contact_plan.get_ground_links(time)
        ]
        gateways = [satellite for _, satellite, _ in links if self._is_owned[satellite]]
        self._gateways = np.unique(np.array([*gateways, *self._border], np.int64))
        """The border, and the satellites that have a link to a station before the next refresh."""
        self._ring_delays = np.append(self._link_delays, np.inf)[self._links]
        ends = zip(
            self.members[..., :-1].ravel().tolist(), self.members[..., 1:].ravel().tolist(), strict=True
        )
        end_times = np.array([self._contact_plan.get_contact_end(a, b, now) for a, b in ends])
        self.link_ends_s: FloatArray = (end_times - now).reshape(self._links.shape).min(axis=1)
        """[band, link]: the time for which that link of every ring stays scheduled."""
        self.link_ends_s[self._find_enclosed_pairs(now) & (self.link_ends_s > PLANNING_HORIZON_S)] = (
            PLANNING_HORIZON_S
        )
        self._reports = {
            key: item for key, item in self._reports.items() if now < item[0] + REPORT_LIFETIME_S
        }
        self._suspect_times = {
            key: time for key, time in self._suspect_times.items() if now < time + REPORT_LIFETIME_S
        }
        self._apply_failures()

    def is_repeat(self, report: LinkReport) -> bool:
        """Return whether report names the same neighbors and readiness as the satellite's previous one."""
        if report.satellite not in self._reports:
            return False
        previous = self._reports[report.satellite][1]
        return (report.failed_neighbors, report.silent_neighbors, report.lacks_weights) == (
            previous.failed_neighbors,
            previous.silent_neighbors,
            previous.lacks_weights,
        )

    def record_report(self, report: LinkReport, now: float) -> set[int]:
        """Return the bands that the report may affect."""
        previous = self._reports.get(report.satellite, (now, report))[1]
        # A restart may turn the satellite's clock back, which the next refresh_links forgets.
        if report.time < previous.time:
            return set()
        self._is_stale = self._is_stale or not self.is_repeat(report)
        self._reports[report.satellite] = (now, report)
        self._regions.record_report(report.satellite)
        return self._get_bands((report.satellite, *report.silent_neighbors, *previous.silent_neighbors))

    def record_suspects(self, satellites: Iterable[int], now: float) -> set[int]:
        """Avoid satellites that have failed a station, and return their bands."""
        self._suspect_times.update(dict.fromkeys(satellites, now))
        self._is_stale = True
        return self._get_bands(satellites)

    def record_drains(self, nodes: frozenset[int]) -> set[int]:
        """Give nodes no work, though they still relay. Return the bands for which that is a change."""
        bands, self._drained_nodes = self._get_bands(nodes ^ self._drained_nodes), nodes
        self._is_stale = self._is_stale or bool(bands)
        return bands

    def update_starvation(self, is_congested: bool) -> set[int]:
        """Take the work from a minority of starved hosts. Return the bands for which that is a change.

        One is added only while it is late and most hosts are not congested, so that those can take over. Nor
        is one added during the recovery from another's loss, whose load would pass from host to host.
        """
        reports = sorted(
            (item for _, item in self._reports.values() if item.starvation), key=attrgetter("time")
        )
        hosts = {item.starvation.satellites: item.starvation.is_late for item in reports if item.starvation}
        late_hosts = [self.coordinates.keys() & host for host, is_late in hosts.items() if is_late]
        previous, limit = self._starved | self._starved_relays, MAX_STARVED_SHARE * self.members.size
        kept = previous.intersection(chain(*hosts)) if sum(map(len, late_hosts)) < limit else frozenset()
        self._starved, self._starved_relays = self._starved & kept, self._starved_relays & kept
        self._is_stale = self._is_stale or kept != previous
        self._loss_times = {key: self._loss_times.get(key, self._time) for key in self.get_silent() | kept}
        host_count = sum(is_late or not kept.isdisjoint(host) for host, is_late in hosts.items())
        if not is_congested and host_count <= MAX_STARVED_HOST_COUNT and len(kept.union(*late_hosts)) < limit:
            for host in late_hosts:
                self._add_starved_host(frozenset(host - kept))
        return self._get_bands(previous ^ (self._starved | self._starved_relays))

    def _add_starved_host(self, host: frozenset[int]) -> None:
        """It counts as lost, unless the shell would then fall apart between it and another lost region."""
        times = [time for key, time in self._loss_times.items() if key not in host]
        if 2 * sum(self._time < time + RECOVERY_S for time in times) >= len(host):
            return
        if 2 * len(times) >= len(host) and 2 * self._count_cut_off_by(host) >= len(host):
            self._starved_relays |= host
        else:
            self._starved |= host
        self._loss_times |= dict.fromkeys(host, self._time)
        self._is_stale = True

    def _count_cut_off_by(self, satellites: frozenset[int]) -> int:
        """Return how many others leave the shell's largest component with satellites."""
        sizes = []
        for removed in (self.get_silent() - satellites, self.get_silent() | satellites):
            links = self._contact_plan.links[self._remove_links(self._link_delays, removed) < np.inf]
            sizes.append(int(np.bincount(label_components(links, self.satellite_count)).max()))
        return sizes[0] - sizes[1] - len(satellites)

    def record_dead_satellites(self, satellites: frozenset[int]) -> None:
        """Those of the other cells take effect with the next record_foreign_silences."""
        owned = frozenset(filter(self._is_owned.item, satellites))
        self._is_stale = self._is_stale or owned != self._dead_satellites
        self._dead_satellites, self._foreign_dead_satellites = owned, satellites - owned

    def record_foreign_silences(self, satellites: frozenset[int]) -> None:
        """satellites are silent in the other cells. All other links outside the graph count as working."""
        if (satellites := satellites | self._foreign_dead_satellites) != self._foreign_silences:
            self._foreign_silences, self._is_stale = satellites, True
            self._remove_foreign_links()

    def update_regions(self, now: float) -> set[int]:
        """Find the satellites that silent ones enclose. Return the bands for which that is a change."""
        reporters = [key for key, (_, report) in self._reports.items() if report.silent_neighbors]
        self.get_usable()
        interior = self._regions.find_interior(reporters, self._silent, self._reported_link_delays, now)
        interior = frozenset(filter(self._is_owned.item, interior))
        bands, self._interior = self._get_bands(interior ^ self._interior), interior
        self._is_stale = bool(bands)
        return bands

    def get_usable(self) -> np.ndarray:
        """Return whether each satellite is in the cell and believed to work, by id."""
        if self._is_stale:
            self._apply_failures()
        return self._is_usable

    def get_lost(self) -> frozenset[int]:
        """Return the satellites that are silent, enclosed by silent ones, starved, or cut off."""
        self.get_usable()
        return self._lost

    def get_silent(self) -> frozenset[int]:
        """Return the silent satellites, those that they enclose, and the starved ones.

        A satellite on a region's edge is not silent while its link is down, and would attract all routes.
        """
        self.get_usable()
        return self._silent | self._interior | self._starved

    def get_link_delays(self) -> FloatArray:
        """Return the delay of each of ContactPlan.links, with inf if it is down or outside the graph."""
        self.get_usable()
        return self._live_link_delays

    def get_live_delays(self, band: int) -> FloatArray:
        """Return [ring, link], with inf for a link that is down."""
        self.get_usable()
        delays: FloatArray = self._live_delays[band]
        return delays

    def get_scheduled_delays(self, band: int) -> FloatArray:
        delays: FloatArray = self._ring_delays[band]
        return delays

    def get_planning_delays(self, band: int, ending_delay_s: float = np.inf) -> FloatArray:
        """Return each link's longest delay in any ring, or inf if a satellite is lost.

        A link that ends soon, or is not scheduled, has ending_delay_s.
        """
        is_usable = self.get_usable()[self.members[band]].all(axis=0)
        is_lasting = self.link_ends_s[band] > PLANNING_HORIZON_S
        delays = np.where(is_lasting, self._ring_delays[band].max(axis=0), ending_delay_s)
        return np.where(is_usable[:-1] & is_usable[1:], delays, np.inf)

    def get_route_delays(self, node: int, lookahead_s: float = 0.0) -> FloatArray:
        """Return the delay from a satellite or a station to each satellite, around the known failures.

        A station uses the links that it will have in lookahead_s.
        """
        self.get_usable()
        graph, link_delays = self._contact_plan.graph, self._live_link_delays
        if node >= self.satellite_count:
            node = self._contact_plan.nodes.get_station(node)
            if (key := (node, lookahead_s)) not in self._station_delays:
                delays = search_tree(graph, link_delays, *self._get_entries(node, lookahead_s))[0]
                self._station_delays[key] = delays.astype(np.float64)
            return self._station_delays[key]
        if node in self._lost:
            links = graph.links[graph.offsets[node] : graph.offsets[node + 1]]
            link_delays = link_delays.copy()
            link_delays[links] = self._link_delays[links]
        return search_tree(graph, link_delays, np.array([node], np.int64), np.zeros(1))[0].astype(np.float64)

    def _get_entries(self, station: int, lookahead_s: float) -> tuple[IntArray, FloatArray]:
        """Return the satellites at which the station's routes enter the graph, and their delays."""
        if (key := (station, lookahead_s)) not in self._entries:
            links = self._contact_plan.get_station_links(station, self._time + lookahead_s)
            satellites = np.array([satellite for satellite, _ in links], np.int64)
            delays = np.array([delay_s for _, delay_s in links], np.float64)
            if len(self._border):
                link_delays = self._remove_links(self._link_delays, self._silent | self._dead_satellites)
                shell_delays = search_tree(self._contact_plan.graph, link_delays, satellites, delays)[0]
                satellites = np.union1d(satellites, self._border)
                delays = shell_delays[satellites].astype(np.float64)
            self._entries[key] = satellites, delays
        return self._entries[key]

    def _remove_foreign_links(self) -> None:
        self._link_delays = self._remove_links(self._scheduled_delays, self._foreign_silences)
        self._entries: dict[tuple[int, float], tuple[IntArray, FloatArray]] = {}

    def _find_enclosed_pairs(self, now: float) -> np.ndarray:
        """Return [band, link], true where the pair of some ring will have no link that leaves the ring.

        That is so where a ring along a plane crosses a pole, and any two failures there cut the pair off.
        """
        is_exit = np.isfinite(self._contact_plan.get_link_delays(now + PLANNING_HORIZON_S))
        is_exit[self._links[self._links >= 0]] = False
        has_exit = np.isin(self.members, self._contact_plan.links[is_exit])
        return np.asarray(~(has_exit[..., :-1] | has_exit[..., 1:]).all(axis=1))

    def _get_bands(self, satellites: Iterable[int]) -> set[int]:
        return {self.coordinates[satellite][0] for satellite in satellites if satellite in self.coordinates}

    def _find_silent_satellites(self) -> frozenset[int]:
        """Two satellites that report each other are alive, and have only lost their link.

        A starved satellite also finds live neighbors silent.
        """
        reports = (report for key, (_, report) in self._reports.items() if key not in self._starved)
        pairs = {(report.satellite, other) for report in reports for other in report.silent_neighbors}
        silent = {other for key, other in pairs if (other, key) not in pairs and self._is_owned[other]}
        return frozenset(silent - self._dead_satellites)

    def _apply_failures(self) -> None:
        self._is_stale = False
        self._station_delays: dict[tuple[int, float], FloatArray] = {}
        delays = self._link_delays.copy()
        self._silent = self._find_silent_satellites()
        lost = self._dead_satellites | self._silent
        for _, report in self._reports.values():
            for neighbor in report.failed_neighbors:
                delays[self._contact_plan.get_link_index(report.satellite, neighbor)] = np.inf
        self._reported_link_delays = delays = self._remove_links(delays, lost)
        lost |= self._interior | self._starved
        delays = self._remove_links(delays, self._interior | self._starved) + self._outside_penalties
        self._live_link_delays, self._live_delays = delays, np.append(delays, np.inf)[self._links]
        is_cut_off = self._find_cut_off_satellites()
        self._is_usable = self._is_owned.copy()
        avoided = lost.union(self._suspect_times, self._drained_nodes, np.flatnonzero(is_cut_off).tolist())
        avoided = avoided.union(key for key, (_, report) in self._reports.items() if report.lacks_weights)
        avoided |= self._starved_relays
        self._is_usable[[key for key in avoided if key in self.coordinates]] = False
        if len(self._border) and is_cut_off.any():
            # A satellite with a route to the border is useless to the cell, but its rows can still be read.
            is_cut_off &= self._find_unreachable_satellites(self._border)
        self._lost = lost.union(np.flatnonzero(is_cut_off).tolist())

    def _remove_links(self, delays: FloatArray, satellites: Iterable[int]) -> FloatArray:
        graph, delays = self._contact_plan.graph, delays.copy()
        for satellite in satellites:
            delays[graph.links[graph.offsets[satellite] : graph.offsets[satellite + 1]]] = np.inf
        return delays

    def _find_cut_off_satellites(self) -> np.ndarray:
        """Return whether each satellite lacks a route to the stations, or to a linked pair of some ring.

        Near a pole two failures cause that, and no report shows it. If no part of the shell has all rings,
        one ring is enough.
        """
        firsts, is_linked = self.members[..., :-1], self._live_delays < np.inf
        pairs = [firsts[:, ring][is_linked[:, ring]] for ring in range(firsts.shape[1])]
        lacks_station, *lacks_ring = map(self._find_unreachable_satellites, (self._gateways, *pairs))
        lacks_station &= len(self._gateways) > 0
        for is_cut_off in (np.any(lacks_ring, axis=0), np.all(lacks_ring, axis=0)):
            if (self._is_owned & ~(lacks_station | is_cut_off)).any():
                return np.asarray(lacks_station | is_cut_off)
        return np.asarray(lacks_station)

    def _find_unreachable_satellites(self, roots: IntArray) -> np.ndarray:
        """Return whether each satellite is in the cell, and has no route to one of roots."""
        delays = search_tree(self._contact_plan.graph, self._live_link_delays, roots, np.zeros(len(roots)))[0]
        return np.asarray(self._is_owned & (delays == np.inf))
