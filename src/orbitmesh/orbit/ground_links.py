"""The assignment of station antennas to satellites.

Time is divided into intervals of HANDOVER_INTERVAL_S. A station's antennas form two groups. Each group
is reassigned at every second interval boundary, to the highest satellites that stay visible for both
intervals, and the groups alternate, so one keeps its links while the other hands over.
"""

import math
from collections.abc import Callable
from functools import lru_cache

import numpy as np

from orbitmesh.orbit.geometry import EARTH_RADIUS_KM, FloatArray, Geometry
from orbitmesh.orbit.interval_links import CACHED_INTERVAL_COUNT, HANDOVER_INTERVAL_S, IntervalLinks
from orbitmesh.scenario.settings import Scenario

Assignment = list[list[int]]
AssignGroup = Callable[[int], Assignment]


class GroundLinks(IntervalLinks):
    """Stations are identified by node id, which follows the satellites' ids."""

    def __init__(self, scenario: Scenario, geometry: Geometry) -> None:
        super().__init__(self._get_interval_neighbors)
        self._geometry = geometry
        self._first_station = scenario.constellation.satellite_count
        self._antenna_count = scenario.ground.antenna_count
        self._min_elevation_rad = math.radians(scenario.ground.min_elevation_deg)
        self._get_assignment = lru_cache(CACHED_INTERVAL_COUNT)(self._assign_group)
        self._get_adjacency = lru_cache(CACHED_INTERVAL_COUNT)(self._create_adjacency)

    def add_cache(self, create_cache: Callable[[AssignGroup], AssignGroup]) -> None:
        """Put create_cache's wrapper between this process's cache and the computation of an assignment."""
        self._get_assignment = lru_cache(CACHED_INTERVAL_COUNT)(create_cache(self._assign_group))

    def get_delay(self, station: int, satellite: int, t: float) -> float:
        return self._geometry.get_ground_delay(station - self._first_station, satellite, t)

    def _get_interval_neighbors(self, node: int, interval: int) -> tuple[int, ...]:
        """Return a station's satellites or a satellite's stations."""
        return self._get_adjacency(interval).get(node, ())

    def _create_adjacency(self, interval: int) -> dict[int, tuple[int, ...]]:
        adjacency: dict[int, tuple[int, ...]] = {}
        groups = zip(self._get_assignment(interval - 1), self._get_assignment(interval), strict=True)
        for station, (older_group, newer_group) in enumerate(groups, self._first_station):
            adjacency[station] = tuple(sorted({*older_group, *newer_group}))
            for satellite in adjacency[station]:
                adjacency[satellite] = (*adjacency.get(satellite, ()), station)
        return adjacency

    def _assign_group(self, interval: int) -> Assignment:
        """Return, by station index, the satellites of the group that serves interval and the next one."""
        is_second_group = interval % 2
        group_size = (self._antenna_count + 1 - is_second_group) // 2
        # Elevation has one maximum in a pass, so its minimum is at an end of the two intervals.
        start_cosines, end_cosines = self._get_cosines(interval), self._get_cosines(interval + 2)
        assignment = []
        for index, cosines in enumerate(np.minimum(start_cosines, end_cosines)):
            visible = np.flatnonzero(cosines > -1)
            # Rounding orders satellites at equal elevation by id on every CPU.
            ranking: list[int] = visible[np.argsort(-cosines[visible].round(9), kind="stable")].tolist()
            if is_second_group:
                assigned = (
                    self._get_assignment(interval - 1)[index] + self._get_assignment(interval + 1)[index]
                )
                ranking.sort(key=assigned.__contains__)
            assignment.append(ranking[:group_size])
        return assignment

    def _get_cosines(self, interval: int) -> FloatArray:
        """Return the central angles' cosines [station, satellite], or -1 below the minimum elevation."""
        geometry, elevation, t = self._geometry, self._min_elevation_rad, interval * HANDOVER_INTERVAL_S
        max_angles = np.arccos(EARTH_RADIUS_KM / geometry.get_radii(t) * math.cos(elevation)) - elevation
        cosines = geometry.station_directions @ geometry.get_satellite_directions(t).T
        return np.where(cosines >= np.cos(max_angles), cosines, -1.0)
