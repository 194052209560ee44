"""The inter-satellite links of a fleet that element sets describe.

A satellite has a terminal for each neighbor in its plane, and one for each adjacent plane. The latter are
matched anew every MATCHING_INTERVAL_COUNT intervals. A matched link is scheduled for an interval if it has
line of sight, and respects the latitude limit, at both of the interval's boundaries.
"""

import math
from functools import lru_cache
from itertools import pairwise
from typing import Final

import numpy as np
from scipy.optimize import linear_sum_assignment

from orbitmesh.errors import UsageError
from orbitmesh.orbit.geometry import EARTH_RADIUS_KM, LIGHT_SPEED_KM_S, FloatArray
from orbitmesh.orbit.interval_links import HANDOVER_INTERVAL_S, IntervalLinks, get_interval
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.orbit.satellite_links import SatelliteLinks
from orbitmesh.orbit.sgp4_geometry import Sgp4Geometry
from orbitmesh.scenario.planes import get_track_offsets
from orbitmesh.scenario.settings import Scenario

MATCHING_INTERVAL_COUNT: Final = 16
MAX_CANDIDATE_COUNT: Final = 200_000
"""Of pairs of satellites in adjacent planes. Every route search visits them."""
_CACHED_SCHEDULE_COUNT: Final = 32
_COST_STEP_COUNT: Final = 1e6
"""Integer costs give the same matching on every CPU."""


class _Schedule:
    """The links of one interval, with their delays at its boundaries."""

    def __init__(self, links: IntArray, ends: IntArray, delays: FloatArray) -> None:
        self.links = links
        self.ends = ends
        self.delays = delays
        self.neighbors: dict[int, tuple[int, ...]] = {}


class Sgp4Links(SatelliteLinks):
    def __init__(self, scenario: Scenario, geometry: Sgp4Geometry) -> None:
        shell = scenario.constellation
        planes = [np.array(plane) for plane in shell.list_planes()]
        self._plane_pairs = list(pairwise(planes))
        if shell.raan_spread_deg == 360 and len(planes) > 2:
            self._plane_pairs.append((planes[-1], planes[0]))
        candidate_count = sum(len(first) * len(second) for first, second in self._plane_pairs)
        if candidate_count > MAX_CANDIDATE_COUNT:
            raise UsageError(
                f"constellation.ephemeris has {candidate_count} pairs of satellites in adjacent planes; "
                f"remove planes until it has at most {MAX_CANDIDATE_COUNT}"
            )
        self._geometry = geometry
        self._satellite_count = count = shell.satellite_count
        self._inclination_deg = shell.inclination_deg
        self._max_latitude_sine = math.sin(math.radians(scenario.links.max_cross_plane_latitude_deg))
        ring_keys = np.concatenate([_get_keys(plane, np.roll(plane, 1), count) for plane in planes])
        cross_keys = [_get_keys(first[:, None], second, count) for first, second in self._plane_pairs]
        self._keys: IntArray = np.sort(np.concatenate([ring_keys, *cross_keys]))
        self._ring_keys: IntArray = ring_keys
        super().__init__(np.column_stack(np.divmod(self._keys, count)), count)
        self._get_matching = lru_cache(4)(self._match_terminals)
        self._get_schedule = lru_cache(_CACHED_SCHEDULE_COUNT)(self._create_schedule)
        self._intervals = IntervalLinks(self._get_interval_neighbors)

    def is_scheduled(self, index: int, t: float) -> bool:
        return self.ends.item(index, 1) in self.get_neighbors(self.ends.item(index, 0), t)

    def get_delay(self, index: int, t: float) -> float:
        return self._geometry.get_link_delay(self.ends.item(index, 0), self.ends.item(index, 1), t)

    def get_next_change(self, index: int, t: float) -> float:
        return self._intervals.get_next_change(self.ends.item(index, 0), t, self.ends.item(index, 1))

    def get_neighbors(self, satellite: int, t: float) -> tuple[int, ...]:
        return self._get_interval_neighbors(satellite, get_interval(t))

    def get_next_neighbor_change(self, satellite: int, t: float) -> float:
        return self._intervals.get_next_change(satellite, t)

    def get_delays(self, t: float, duration_s: float) -> FloatArray:
        """Routes and forecasts use these delays, which are interpolated. Frames get the exact ones."""
        interval = get_interval(t)
        schedule, share = self._get_schedule(interval), t / HANDOVER_INTERVAL_S - interval
        delays = np.full(len(self.ends), np.inf)
        delays[schedule.links] = (1 - share) * schedule.delays[0] + share * schedule.delays[1]
        for later_interval in range(interval + 1, get_interval(t + duration_s) + 1):
            is_lasting = np.zeros(len(delays), bool)
            is_lasting[self._get_schedule(later_interval).links] = True
            delays[schedule.links[~is_lasting[schedule.links]]] = np.inf
        return delays

    def _get_interval_neighbors(self, satellite: int, interval: int) -> tuple[int, ...]:
        schedule = self._get_schedule(interval)
        if satellite not in schedule.neighbors:
            neighbors = schedule.ends[:, ::-1][schedule.ends == satellite]
            schedule.neighbors[satellite] = tuple(sorted(neighbors.tolist()))
        return schedule.neighbors[satellite]

    def _create_schedule(self, interval: int) -> _Schedule:
        links = self._get_matching(interval // MATCHING_INTERVAL_COUNT)
        ends = self.ends[links]
        times = [boundary * HANDOVER_INTERVAL_S for boundary in (interval, interval + 1)]
        positions = np.array([self._geometry.get_positions(time) for time in times])
        radii = np.linalg.norm(positions, axis=2)
        distances = np.linalg.norm(positions[:, ends[:, 0]] - positions[:, ends[:, 1]], axis=2)
        horizon_distances = np.sqrt(np.maximum(radii**2 - EARTH_RADIUS_KM**2, 0))
        is_scheduled = (distances <= horizon_distances[:, ends].sum(axis=2)).all(axis=0)
        is_below_limit = (np.abs(positions[..., 2]) <= self._max_latitude_sine * radii).all(axis=0)
        ring_link_count = len(self._ring_keys)
        is_scheduled[ring_link_count:] &= is_below_limit[ends[ring_link_count:]].all(axis=1)
        delays = distances[:, is_scheduled] / LIGHT_SPEED_KM_S
        return _Schedule(links[is_scheduled], ends[is_scheduled], delays)

    def _match_terminals(self, matching_number: int) -> IntArray:
        """Return the in-plane links, then the cross-plane links with the least sum of squared offsets.

        A terminal stays idle if its partner would be more than one spacing of the sparser plane away.
        """
        time = (matching_number + 0.5) * MATCHING_INTERVAL_COUNT * HANDOVER_INTERVAL_S
        arguments, nodes = self._geometry.get_mean_angles(time)
        keys = [self._ring_keys]
        for first, second in self._plane_pairs:
            node_offset = nodes[second[0]] - nodes[first[0]]
            offsets = min(len(first), len(second)) * get_track_offsets(
                arguments[second] - arguments[first, None], node_offset, self._inclination_deg
            )
            costs = (np.minimum(offsets**2, 1) * _COST_STEP_COUNT).round()
            rows, columns = linear_sum_assignment(costs)
            is_near = costs[rows, columns] < _COST_STEP_COUNT
            keys.append(_get_keys(first[rows], second[columns], self._satellite_count)[is_near])
        return np.searchsorted(self._keys, np.concatenate(keys))


def _get_keys(first: IntArray, second: IntArray, satellite_count: int) -> IntArray:
    """Return one integer for each link, in the order of (lower id, higher id). The arguments broadcast."""
    keys: IntArray = np.minimum(first, second) * satellite_count + np.maximum(first, second)
    return keys.ravel()
