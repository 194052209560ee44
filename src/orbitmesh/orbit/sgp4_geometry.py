"""Positions from element sets. t = 0 is constellation.epoch."""

import math
from functools import lru_cache

import numpy as np
from sgp4.api import SatrecArray
from sgp4.propagation import gstime

from orbitmesh.orbit.geometry import (
    EARTH_RADIUS_KM,
    EARTH_ROTATION_RAD_S,
    LIGHT_SPEED_KM_S,
    FloatArray,
    Geometry,
)
from orbitmesh.orbit.interval_links import CACHED_INTERVAL_COUNT
from orbitmesh.scenario.element_sets import create_propagator, get_julian_date
from orbitmesh.scenario.settings import Scenario

DAY_S = 86_400.0


class Sgp4Geometry(Geometry):
    def __init__(self, scenario: Scenario) -> None:
        shell = scenario.constellation
        assert shell.ephemeris is not None
        assert shell.epoch is not None
        self._propagators = [create_propagator(item) for plane in shell.ephemeris.planes for item in plane]
        self._array = SatrecArray(self._propagators)
        self._day, self._day_fraction = get_julian_date(shell.epoch)
        self._initial_rotation_rad: float = gstime(self._day + self._day_fraction)
        rates_rad_s = [(item.mdot + item.argpdot) / 60 for item in self._propagators]
        super().__init__(scenario, math.tau / float(np.median(rates_rad_s)))
        self.get_positions = lru_cache(CACHED_INTERVAL_COUNT)(self._compute_positions)

    def get_satellite_directions(self, t: float) -> FloatArray:
        return self.get_positions(t) / self.get_radii(t)[:, None]

    def get_radii(self, t: float) -> FloatArray:
        radii: FloatArray = np.linalg.norm(self.get_positions(t), axis=1)
        return radii

    def get_ground_delay(self, station_index: int, satellite: int, t: float) -> float:
        x, y, z = (EARTH_RADIUS_KM * value for value in self.station_directions[station_index].tolist())
        cosine, sine = self._get_rotation(t)
        station = (x * cosine - y * sine, x * sine + y * cosine, z)
        return math.dist(station, self._get_inertial_position(satellite, t)) / LIGHT_SPEED_KM_S

    def get_link_delay(self, a: int, b: int, t: float) -> float:
        distance_km = math.dist(self._get_inertial_position(a, t), self._get_inertial_position(b, t))
        return distance_km / LIGHT_SPEED_KM_S

    def get_mean_angles(self, t: float) -> FloatArray:
        """Return the mean arguments of latitude and ascending nodes in degrees, [2, satellite]."""
        angles = []
        for item in self._propagators:
            item.sgp4(self._day, self._day_fraction + t / DAY_S)
            angles.append((item.om + item.mm, item.Om))
        angles_deg: FloatArray = np.degrees(angles)
        return angles_deg.T

    def _get_inertial_position(self, satellite: int, t: float) -> tuple[float, ...]:
        return tuple(self._propagators[satellite].sgp4(self._day, self._day_fraction + t / DAY_S)[1])

    def _get_rotation(self, t: float) -> tuple[float, float]:
        angle = self._initial_rotation_rad + EARTH_ROTATION_RAD_S * t
        return math.cos(angle), math.sin(angle)

    def _compute_positions(self, t: float) -> FloatArray:
        """Return Earth-fixed positions in km, [satellite, 3], with NaN for a satellite that has decayed."""
        times = np.array([self._day]), np.array([self._day_fraction + t / DAY_S])
        errors, positions, _ = self._array.sgp4(*times)
        x, y, z = np.where(errors, np.nan, positions[:, 0]).T
        cosine, sine = self._get_rotation(t)
        return np.column_stack([x * cosine + y * sine, y * cosine - x * sine, z])
