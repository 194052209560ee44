"""What the scheduler knows about the rings: their scheduled links, and the reported failures."""

from collections.abc import Iterable, Mapping

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import search_tree
from orbitmesh.placement.bands.planner import get_ring_links
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.link_messages import LINK_REPORT_INTERVAL_S, LinkReport
from orbitmesh.station.bands.scheduler.silent_regions import SilentRegions

REFRESH_INTERVAL_S = 2.0
PLANNING_HORIZON_S = 20.0
"""A lane's base index needs links for this long, which leaves time to move its streams."""
REPORT_LIFETIME_S = 2.5 * LINK_REPORT_INTERVAL_S


class FleetView:
    def __init__(
        self,
        contact_plan: ContactPlan,
        plans: Mapping[int, LanePlan],
        dead_satellites: frozenset[int],
        now: float,
    ) -> None:
        bands = tuple(plans[band] for band in range(len(plans)))
        self._contact_plan = contact_plan
        self._dead_satellites = dead_satellites
        self._links = get_ring_links(bands, contact_plan)
        self.members = np.array([[stage.members for stage in band.stages] for band in bands])
        """[band, ring, column]"""
        self.missing_quarters = np.array(
            [[stage.missing_quarters for stage in band.stages] for band in bands]
        )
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
        self.refresh_links(now)

    def refresh_links(self, now: float) -> None:
        """Call every REFRESH_INTERVAL_S."""
        self._time = now
        self._link_delays = self._contact_plan.get_link_delays(now, 2 * REFRESH_INTERVAL_S)
        links = [
            link
            for time in (now, now + REFRESH_INTERVAL_S)
            for link in self._contact_plan.get_ground_links(time)
        ]
        self._gateways = np.unique(np.array([satellite for _, satellite, _ in links], np.int64))
        """The satellites that have a link to a station before the next refresh."""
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

    def record_report(self, report: LinkReport, now: float) -> set[int]:
        """Return the bands that the report may affect."""
        previous = self._reports.get(report.satellite, (now, report))[1]
        # A restart may turn the satellite's clock back, which the next refresh_links forgets.
        if report.time < previous.time:
            return set()
        self._reports[report.satellite] = (now, report)
        self._is_stale = True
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

    def update_regions(self, now: float) -> set[int]:
        """Find the satellites that silent ones enclose. Return the bands for which that is a change."""
        reporters = [key for key, (_, report) in self._reports.items() if report.silent_neighbors]
        self.get_usable()
        interior = self._regions.find_interior(
            reporters, self.find_silent_satellites(), self._reported_link_delays, now
        )
        bands, self._interior = self._get_bands(interior ^ self._interior), interior
        self._is_stale = bool(bands)
        return bands

    def get_usable(self) -> np.ndarray:
        """Return whether each satellite is believed to work, by id."""
        if self._is_stale:
            self._apply_failures()
        return self._is_usable

    def get_lost(self) -> frozenset[int]:
        """Return the satellites that are silent, enclosed by silent ones, or cut off."""
        self.get_usable()
        return frozenset(self._lost)

    def find_silent_satellites(self) -> frozenset[int]:
        """Two satellites that report each other are alive, and have only lost their link."""
        pairs = {
            (key, other) for key, (_, report) in self._reports.items() for other in report.silent_neighbors
        }
        return frozenset(other for key, other in pairs if (other, key) not in pairs)

    def get_link_delays(self) -> FloatArray:
        """Return the delay of each of ContactPlan.links, with inf for those that are known to be down."""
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
        if node in self._lost:
            links = graph.links[graph.offsets[node] : graph.offsets[node + 1]]
            link_delays = link_delays.copy()
            link_delays[links] = self._link_delays[links]
        roots = (
            [(node, 0.0)]
            if node < self.satellite_count
            else self._contact_plan.get_station_links(node, self._time + lookahead_s)
        )
        satellites = np.array([satellite for satellite, _ in roots], np.int64)
        delays = np.array([delay_s for _, delay_s in roots], np.float64)
        return search_tree(graph, link_delays, satellites, delays)[0].astype(np.float64)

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

    def _apply_failures(self) -> None:
        self._is_stale = False
        delays = self._link_delays.copy()
        self._lost = set(self._dead_satellites | self.find_silent_satellites())
        for _, report in self._reports.values():
            for neighbor in report.failed_neighbors:
                delays[self._contact_plan.get_link_index(report.satellite, neighbor)] = np.inf
        self._reported_link_delays = delays = self._remove_links(delays, self._lost)
        self._lost |= self._interior
        delays = self._remove_links(delays, self._interior)
        self._live_link_delays, self._live_delays = delays, np.append(delays, np.inf)[self._links]
        self._lost.update(np.flatnonzero(self._find_cut_off_satellites()).tolist())
        self._is_usable = np.ones(self.satellite_count, bool)
        avoided = self._lost.union(self._suspect_times, self._drained_nodes)
        self._is_usable[list(avoided.intersection(self.coordinates))] = False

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
        graph, delays = self._contact_plan.graph, self._live_link_delays
        firsts, is_linked = self.members[..., :-1], self._live_delays < np.inf
        pairs = [firsts[:, ring][is_linked[:, ring]] for ring in range(firsts.shape[1])]
        lacks_station, *lacks_ring = (
            search_tree(graph, delays, roots, np.zeros(len(roots)))[0] == np.inf
            for roots in (self._gateways, *pairs)
        )
        lacks_station &= len(self._gateways) > 0
        for is_cut_off in (np.any(lacks_ring, axis=0), np.all(lacks_ring, axis=0)):
            if not (lacks_station | is_cut_off).all():
                return np.asarray(lacks_station | is_cut_off)
        return np.asarray(lacks_station)
