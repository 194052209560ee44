"""The schedule and delay of inter-satellite links: the interface, and a Walker shell's in closed form.

In a circular shell the cosine of the angle between two satellites is
mean + amplitude * cos(2nt + phase), where n is the mean motion, and the squared sine of a latitude
has the same form. Each scheduling condition therefore fails during one interval (an outage) of every
half period. A link has three: line of sight, and the latitude limit at each end.
"""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.errors import UsageError
from orbitmesh.orbit.geometry import EARTH_RADIUS_KM, LIGHT_SPEED_KM_S, FloatArray, WalkerGeometry
from orbitmesh.scenario.settings import ConstellationSettings, Scenario

MIN_SEPARATION: Final = 1e-12
"""Lower bound of 1 - cosine. Satellites may coincide, and a sparse graph treats weight 0 as no edge."""


class SatelliteLinks:
    def __init__(self, ends: NDArray[np.int64], node_count: int) -> None:
        """ends has the sorted (lower id, higher id) of every link that can exist."""
        self.ends = ends
        self.indexes: list[dict[int, int]] = [{} for _ in range(node_count)]
        """By node and neighbor, the link's row of ends."""
        for index, (a, b) in enumerate(ends.tolist()):
            self.indexes[a][b] = self.indexes[b][a] = index

    def is_scheduled(self, index: int, t: float) -> bool:
        raise NotImplementedError

    def get_delay(self, index: int, t: float) -> float:
        raise NotImplementedError

    def get_next_change(self, index: int, t: float) -> float:
        """Return a time up to which is_scheduled does not change."""
        raise NotImplementedError

    def get_delays(self, t: float, duration_s: float) -> FloatArray:
        """Return all delays at t, with inf for links that have an outage in [t, t + duration_s]."""
        raise NotImplementedError

    def get_neighbors(self, satellite: int, t: float) -> tuple[int, ...]:
        return tuple(
            [other for other, index in self.indexes[satellite].items() if self.is_scheduled(index, t)]
        )

    def get_next_neighbor_change(self, satellite: int, t: float) -> float:
        times = [self.get_next_change(index, t) for index in self.indexes[satellite].values()]
        return min(times, default=math.inf)


class WalkerLinks(SatelliteLinks):
    def __init__(self, scenario: Scenario, geometry: WalkerGeometry) -> None:
        self._cycle_s = geometry.period_s / 2
        self._frequency_rad_s = 2 * geometry.mean_motion_rad_s
        self._delay_scale_s = math.sqrt(2) * geometry.radius_km / LIGHT_SPEED_KM_S

        _check_in_plane_visibility(scenario.constellation, geometry.radius_km)
        ends = list_adjacent_pairs(scenario.constellation)
        means, amplitudes, phases = self._fit_cosines(geometry, ends)
        horizon_cosine = 2 * (EARTH_RADIUS_KM / geometry.radius_km) ** 2 - 1
        max_latitude_rad = math.radians(scenario.links.max_cross_plane_latitude_deg)
        max_sine_ratio = math.sin(max_latitude_rad) / max(math.sin(geometry.inclination_rad), 1e-12)
        planes = ends // scenario.constellation.satellites_per_plane
        latitude_thresholds = np.where(planes[:, 0] != planes[:, 1], 1 - 2 * max_sine_ratio**2, -1.0)

        # Condition k of a link fails while cos(2nt + condition_phases[k]) < thresholds[k].
        thresholds = np.column_stack(
            [
                (horizon_cosine - means) / np.maximum(amplitudes, 1e-12),
                latitude_thresholds,
                latitude_thresholds,
            ]
        )
        condition_phases = np.column_stack([phases, 2 * geometry.initial_arguments_rad[ends]])
        start_angles = np.arccos(np.clip(thresholds, -1, 1))
        can_exist = (start_angles > 0).all(axis=1)

        super().__init__(ends[can_exist], scenario.constellation.satellite_count)
        self._cosines = np.stack([means, amplitudes, phases])[:, can_exist]
        outage_starts = ((start_angles - condition_phases) / self._frequency_rad_s)[can_exist]
        outage_lengths = (2 * (math.pi - start_angles) / self._frequency_rad_s)[can_exist]
        has_outage = outage_lengths > 0
        self._outage_links = np.nonzero(has_outage)[0]
        self._outage_starts, self._outage_lengths = outage_starts[has_outage], outage_lengths[has_outage]
        # Python floats for the scalar methods, which run for each frame.
        self._cosine_rows: list[list[float]] = self._cosines.T.tolist()
        self._outage_rows: list[list[tuple[float, float]]] = [
            [(start, length) for start, length in zip(starts, lengths, strict=True) if length > 0]
            for starts, lengths in zip(outage_starts.tolist(), outage_lengths.tolist(), strict=True)
        ]

    def _fit_cosines(self, geometry: WalkerGeometry, ends: NDArray[np.int64]) -> tuple[FloatArray, ...]:
        """Return each link's (mean, amplitude, phase) from samples at 2nt = 0, pi / 2 and pi."""
        first, second, third = (
            geometry.get_satellite_directions(self._cycle_s * share)[ends].prod(axis=1).sum(axis=1)
            for share in (0, 0.25, 0.5)
        )
        means = (first + third) / 2
        return means, np.hypot(first - means, means - second), np.arctan2(means - second, first - means)

    def is_scheduled(self, index: int, t: float) -> bool:
        for start, length in self._outage_rows[index]:  # noqa: SIM110 (a generator is three times slower)
            if (t - start) % self._cycle_s < length:
                return False
        return True

    def get_delay(self, index: int, t: float) -> float:
        mean, amplitude, phase = self._cosine_rows[index]
        separation = 1 - mean - amplitude * math.cos(self._frequency_rad_s * t + phase)
        return self._delay_scale_s * math.sqrt(max(separation, MIN_SEPARATION))

    def get_next_change(self, index: int, t: float) -> float:
        """Return the time of the link's next outage start or end, or inf if it has no outage."""
        wait_s = math.inf
        for start, length in self._outage_rows[index]:
            offset = (t - start) % self._cycle_s
            wait_s = min(wait_s, (length if offset < length else self._cycle_s) - offset)
        return t + wait_s

    def get_delays(self, t: float, duration_s: float) -> FloatArray:
        offsets = t + duration_s - self._outage_starts
        offsets -= np.floor(offsets / self._cycle_s) * self._cycle_s  # Several times faster than %.
        means, amplitudes, phases = self._cosines
        separations = 1 - means - amplitudes * np.cos(self._frequency_rad_s * t + phases)
        delays: FloatArray = self._delay_scale_s * np.sqrt(np.maximum(separations, MIN_SEPARATION))
        delays[self._outage_links[offsets < self._outage_lengths + duration_s]] = np.inf
        return delays


def _check_in_plane_visibility(shell: ConstellationSettings, radius_km: float) -> None:
    """Reject a shell whose slots can never reach each other."""
    min_slot_count = math.floor(math.pi / math.acos(EARTH_RADIUS_KM / radius_km)) + 1
    if 1 < shell.satellites_per_plane < min_slot_count:
        raise UsageError(
            f"constellation.satellites_per_plane = {shell.satellites_per_plane} blocks in-plane links "
            f"at altitude_km = {shell.altitude_km}; use at least {min_slot_count} or raise altitude_km"
        )


def list_adjacent_pairs(shell: ConstellationSettings) -> NDArray[np.int64]:
    """Return the sorted distinct (lower id, higher id) pairs of in-plane and cross-plane neighbors."""
    grid = np.arange(shell.satellite_count).reshape(shell.plane_count, shell.satellites_per_plane)
    in_plane = np.stack([grid, np.roll(grid, -1, axis=1)], axis=-1)
    next_planes = np.vstack([grid[1:], np.roll(grid[0], -shell.wrap_slot_offset)])
    cross_plane = np.stack([grid, next_planes], axis=-1)
    if shell.raan_spread_deg < 360 or shell.plane_count == 1:
        cross_plane = cross_plane[:-1]
    pairs = np.sort(np.concatenate([in_plane, cross_plane]).reshape(-1, 2), axis=1)
    distinct_pairs: NDArray[np.int64] = np.unique(pairs[pairs[:, 0] != pairs[:, 1]], axis=0)
    return distinct_pairs
