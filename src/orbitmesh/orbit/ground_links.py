"""The assignment of station antennas to satellites.

Time is divided into intervals of HANDOVER_INTERVAL_S. A station's antennas form two groups. Each group
is reassigned at every second interval boundary, to the highest satellites that stay visible for both
intervals, and the groups alternate, so one keeps its links while the other hands over. An assignment
is a pure function of its interval, so nodes agree on it whenever they start.
"""

import math
from functools import lru_cache

import numpy as np

from orbitmesh.orbit.geometry import EARTH_RADIUS_KM, Geometry
from orbitmesh.scenario.settings import Scenario

HANDOVER_INTERVAL_S = 15.0
LOOKAHEAD_INTERVAL_COUNT = 4
CACHED_INTERVAL_COUNT = 16


class GroundLinks:
    """Stations are identified by node id, which follows the satellites' ids."""

    def __init__(self, scenario: Scenario, geometry: Geometry) -> None:
        self._geometry = geometry
        self._first_station = scenario.constellation.satellite_count
        self._antenna_count = scenario.ground.antenna_count
        elevation = math.radians(scenario.ground.min_elevation_deg)
        self._min_cosine = math.cos(
            math.acos(EARTH_RADIUS_KM / geometry.radius_km * math.cos(elevation)) - elevation
        )
        self._get_assignment = lru_cache(CACHED_INTERVAL_COUNT)(self._assign_group)
        self._get_adjacency = lru_cache(CACHED_INTERVAL_COUNT)(self._create_adjacency)

    def get_neighbors(self, node: int, t: float) -> tuple[int, ...]:
        """Return a station's satellites or a satellite's stations."""
        return self._get_adjacency(_get_interval(t)).get(node, ())

    def get_delay(self, station: int, satellite: int, t: float) -> float:
        return self._geometry.get_ground_delay(station - self._first_station, satellite, t)

    def get_lasting_neighbors(self, node: int, t: float, duration_s: float) -> tuple[int, ...]:
        """Return the neighbors that are assigned during all of [t, t + duration_s]."""
        neighbors = self.get_neighbors(node, t)
        for interval in range(_get_interval(t) + 1, _get_interval(t + duration_s) + 1):
            later_neighbors = self._get_adjacency(interval).get(node, ())
            neighbors = tuple(neighbor for neighbor in neighbors if neighbor in later_neighbors)
        return neighbors

    def get_next_change(self, node: int, t: float, neighbor: int | None = None) -> float:
        """Return a time up to which the node's links, or its link to neighbor, do not change."""
        first_interval = _get_interval(t)
        neighbors = set(self.get_neighbors(node, t))
        end_interval = first_interval + LOOKAHEAD_INTERVAL_COUNT
        for interval in range(first_interval + 1, end_interval + 1):
            changes = neighbors.symmetric_difference(self._get_adjacency(interval).get(node, ()))
            if changes and (neighbor is None or neighbor in changes):
                return interval * HANDOVER_INTERVAL_S
        return (end_interval + get_node_phase(node)) * HANDOVER_INTERVAL_S

    def _create_adjacency(self, interval: int) -> dict[int, tuple[int, ...]]:
        adjacency: dict[int, tuple[int, ...]] = {}
        groups = zip(self._get_assignment(interval - 1), self._get_assignment(interval), strict=True)
        for station, (older_group, newer_group) in enumerate(groups, self._first_station):
            adjacency[station] = tuple(sorted({*older_group, *newer_group}))
            for satellite in adjacency[station]:
                adjacency[satellite] = (*adjacency.get(satellite, ()), station)
        return adjacency

    def _assign_group(self, interval: int) -> list[list[int]]:
        """Return, by station index, the satellites of the group that serves interval and the next one."""
        is_second_group = interval % 2
        group_size = (self._antenna_count + 1 - is_second_group) // 2
        # Elevation has one maximum in a pass, so its minimum is at an end of the two intervals.
        start_cosines, end_cosines = (
            self._geometry.station_directions
            @ self._geometry.get_satellite_directions(boundary * HANDOVER_INTERVAL_S).T
            for boundary in (interval, interval + 2)
        )
        assignment = []
        for index, cosines in enumerate(np.minimum(start_cosines, end_cosines)):
            visible = np.flatnonzero(cosines >= self._min_cosine)
            # Rounding orders satellites at equal elevation by id on every CPU.
            ranking: list[int] = visible[np.argsort(-cosines[visible].round(9), kind="stable")].tolist()
            if is_second_group:
                assigned = (
                    self._get_assignment(interval - 1)[index] + self._get_assignment(interval + 1)[index]
                )
                ranking.sort(key=assigned.__contains__)
            assignment.append(ranking[:group_size])
        return assignment


def get_node_phase(node: int) -> float:
    """Return a value in [0, 1) that spreads the periodic work of consecutive node ids evenly."""
    return node * 0.6180339887498949 % 1.0


def _get_interval(t: float) -> int:
    return int(t // HANDOVER_INTERVAL_S)
