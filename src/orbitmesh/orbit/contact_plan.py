"""The scheduled links that every node knows in advance. t is seconds into the orbit."""

import math
from collections.abc import Callable
from typing import Final

import numpy as np
from scipy.sparse import csr_array

from orbitmesh.orbit.geometry import FloatArray, WalkerGeometry
from orbitmesh.orbit.ground_links import AssignGroup, GroundLinks
from orbitmesh.orbit.imported_links import ImportedGroundLinks, ImportedLinks
from orbitmesh.orbit.lasting_delays import LastingDelays
from orbitmesh.orbit.link_graph import IntArray, create_link_graph
from orbitmesh.orbit.satellite_links import SatelliteLinks, WalkerLinks
from orbitmesh.orbit.sgp4_geometry import Sgp4Geometry
from orbitmesh.orbit.sgp4_links import Sgp4Links
from orbitmesh.scenario.contact_file import parse_contacts
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

CHANGE_MARGIN_S: Final = 1e-7
"""Added to the time of a change, so that rounding never reports the earlier state at that time."""


class ContactPlan:
    def __init__(self, scenario: Scenario) -> None:
        self.nodes = nodes = NodeDirectory(scenario)
        self._stations = nodes.stations
        self._satellite_count = len(nodes.satellites)
        self._geometry = create_geometry(scenario)
        self._satellite_links, self._ground_links = _create_links(scenario, nodes, self._geometry)
        self.period_s = self._geometry.period_s
        self.links = self._satellite_links.ends
        """(lower id, higher id) of every inter-satellite link that can exist, [link_count, 2]."""
        self.graph = create_link_graph(self.links, self._satellite_count)
        self.lasting_delays = LastingDelays(len(self.links), self._satellite_links.get_delays)
        self.link_indexes = self._satellite_links.indexes + [
            {} for _ in range(nodes.stations.start, nodes.stores.stop)
        ]
        """By node and neighbor, the row of `links`."""

    def add_antenna_cache(self, create_cache: Callable[[AssignGroup], AssignGroup]) -> None:
        """As GroundLinks.add_cache. Imported contacts need none."""
        if isinstance(self._ground_links, GroundLinks):
            self._ground_links.add_cache(create_cache)

    def get_neighbors(self, satellite: int) -> tuple[int, ...]:
        """Return the satellites to which satellite can ever have a link."""
        return tuple(self.link_indexes[satellite])

    def get_link_index(self, a: int, b: int) -> int:
        """Return the row of `links` that joins a and b. Raises KeyError if there is none."""
        return self.link_indexes[a][b]

    def is_scheduled(self, a: int, b: int, t: float) -> bool:
        index = self.link_indexes[a].get(b)
        if index is None:
            return b in self._ground_links.get_neighbors(a, t)
        return self._satellite_links.is_scheduled(index, t)

    def get_delay(self, a: int, b: int, t: float) -> float:
        """Return the propagation delay, scheduled or not, or inf if a and b can never have a link."""
        index = self.link_indexes[a].get(b)
        if index is not None:
            return self._satellite_links.get_delay(index, t)
        satellite, station = (a, b) if a < b else (b, a)
        if satellite < self._satellite_count and station in self._stations:
            return self._ground_links.get_delay(station, satellite, t)
        return math.inf

    def get_scheduled_neighbors(self, node: int, t: float) -> tuple[int, ...]:
        satellites = self._satellite_links.get_neighbors(node, t) if node < self._satellite_count else ()
        return (*satellites, *self._ground_links.get_neighbors(node, t))

    def get_next_change(self, node: int, t: float) -> float:
        """Return the earliest time after t at which the node's scheduled neighbors may change."""
        time = self._ground_links.get_next_change(node, t)
        if node < self._satellite_count:
            time = min(time, self._satellite_links.get_next_neighbor_change(node, t))
        return time + CHANGE_MARGIN_S

    def get_next_neighbor_change(self, satellite: int, t: float) -> float:
        """As get_next_change, for the inter-satellite links alone. May return inf."""
        return self._satellite_links.get_next_neighbor_change(satellite, t) + CHANGE_MARGIN_S

    def get_contact_end(self, a: int, b: int, t: float) -> float:
        """Return the time until which a link stays scheduled, or t if it is not scheduled at t.

        For a link that lasts more than 45 s the result may be a lower bound, at least 45 s after t.
        """
        if not self.is_scheduled(a, b, t):
            return t
        index = self.link_indexes[a].get(b)
        if index is None:
            return self._ground_links.get_next_change(a, t, b)
        return self._satellite_links.get_next_change(index, t)

    def get_link_delays(self, t: float, duration_s: float = 0.0) -> FloatArray:
        """Return the delay at t of each row of `links`: inf unless scheduled for all of duration_s."""
        return self._satellite_links.get_delays(t, duration_s)

    def get_station_links(self, station: int, t: float, duration_s: float = 0.0) -> list[tuple[int, float]]:
        """Return (satellite id, delay_s) of the station's links that are scheduled for all of duration_s."""
        return [
            (satellite, self._ground_links.get_delay(station, satellite, t))
            for satellite in self._ground_links.get_lasting_neighbors(station, t, duration_s)
        ]

    def get_ground_links(self, t: float, duration_s: float = 0.0) -> list[tuple[int, int, float]]:
        """Return (station id, satellite id, delay_s) of the links scheduled for all of duration_s."""
        return [
            (station, satellite, delay_s)
            for station in self._stations
            for satellite, delay_s in self.get_station_links(station, t, duration_s)
        ]

    def list_scheduled_links(self, t: float) -> IntArray:
        """Return the ends [link, 2] of the scheduled rows of `links`, and then (station, satellite) pairs."""
        ground_links = np.array([link[:2] for link in self.get_ground_links(t)], np.int64).reshape(-1, 2)
        return np.concatenate([self.links[self.get_link_delays(t) < math.inf], ground_links])

    def get_coordinates(self, t: float) -> tuple[FloatArray, FloatArray]:
        """Return the satellites' Earth-fixed latitudes and longitudes in degrees."""
        x, y, z = self._geometry.get_satellite_directions(t).T
        return np.degrees(np.arcsin(z)), np.degrees(np.arctan2(y, x))

    def get_graph(self, t: float, duration_s: float = 0.0) -> "csr_array[np.float64]":
        """Return the symmetric matrix of get_link_delays over satellites, without unscheduled links."""
        delays = self.get_link_delays(t, duration_s)
        is_scheduled = np.isfinite(delays)
        a, b = self.links[is_scheduled].T.astype(np.int32)
        return csr_array(
            (np.tile(delays[is_scheduled], 2), (np.concatenate([a, b]), np.concatenate([b, a]))),
            shape=(self._satellite_count, self._satellite_count),
        )


def create_geometry(scenario: Scenario) -> WalkerGeometry | Sgp4Geometry:
    return Sgp4Geometry(scenario) if scenario.constellation.ephemeris else WalkerGeometry(scenario)


def _create_links(
    scenario: Scenario, nodes: NodeDirectory, geometry: WalkerGeometry | Sgp4Geometry
) -> tuple[SatelliteLinks, GroundLinks | ImportedGroundLinks]:
    if scenario.constellation.contact_plan:
        rows = parse_contacts(scenario)
        bounds = (nodes.stores.stop, min(row.start_s for row in rows), max(row.end_s for row in rows))
        return (
            ImportedLinks([row for row in rows if row.b in nodes.satellites], *bounds),
            ImportedGroundLinks(ImportedLinks([row for row in rows if row.b in nodes.stations], *bounds)),
        )
    if isinstance(geometry, Sgp4Geometry):
        return Sgp4Links(scenario, geometry), GroundLinks(scenario, geometry)
    return WalkerLinks(scenario, geometry), GroundLinks(scenario, geometry)
