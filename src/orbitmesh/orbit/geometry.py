"""Positions of satellites and stations around a rotating spherical Earth. Directions are unit vectors."""

import math
from abc import ABC, abstractmethod

import numpy as np
from numpy.typing import NDArray

from orbitmesh.scenario.settings import Scenario

EARTH_RADIUS_KM = 6371.0
EARTH_MU_KM3_S2 = 398_600.4418
EARTH_ROTATION_RAD_S = 7.2921159e-5
LIGHT_SPEED_KM_S = 299_792.458

FloatArray = NDArray[np.float64]


class Geometry(ABC):
    def __init__(self, scenario: Scenario, period_s: float) -> None:
        self.period_s = period_s
        latitudes = np.radians([station.latitude_deg for station in scenario.ground.stations])
        longitudes = np.radians([station.longitude_deg for station in scenario.ground.stations])
        self.station_directions: FloatArray = np.column_stack(
            [
                np.cos(latitudes) * np.cos(longitudes),
                np.cos(latitudes) * np.sin(longitudes),
                np.sin(latitudes),
            ]
        )
        """Earth-fixed, [station_count, 3]."""

    @abstractmethod
    def get_satellite_directions(self, t: float) -> FloatArray:
        """Return Earth-fixed directions, [satellite_count, 3]."""

    @abstractmethod
    def get_radii(self, t: float) -> FloatArray:
        """Return the distances from the Earth's center in km, which broadcast to [satellite_count]."""

    @abstractmethod
    def get_ground_delay(self, station_index: int, satellite: int, t: float) -> float:
        """Return one link's propagation delay."""


class WalkerGeometry(Geometry):
    """The inertial and the Earth-fixed frame coincide at t = 0."""

    def __init__(self, scenario: Scenario) -> None:
        shell = scenario.constellation
        self.radius_km = EARTH_RADIUS_KM + shell.altitude_km
        self.mean_motion_rad_s = math.sqrt(EARTH_MU_KM3_S2 / self.radius_km**3)
        super().__init__(scenario, math.tau / self.mean_motion_rad_s)
        self.inclination_rad = math.radians(shell.inclination_deg)

        planes, slots = np.divmod(np.arange(shell.satellite_count), shell.satellites_per_plane)
        self._ascending_nodes_rad = math.radians(shell.raan_spread_deg) * planes / shell.plane_count
        self.initial_arguments_rad: FloatArray = math.tau * (
            slots / shell.satellites_per_plane + shell.phasing * planes / shell.satellite_count
        )
        """Each satellite's argument of latitude at t = 0."""

    def get_radii(self, t: float) -> FloatArray:
        return np.array([self.radius_km])

    def get_satellite_directions(self, t: float) -> FloatArray:
        arguments = self.initial_arguments_rad + self.mean_motion_rad_s * t
        ascending_nodes = self._ascending_nodes_rad - EARTH_ROTATION_RAD_S * t
        along_node, sin_arguments = np.cos(arguments), np.sin(arguments)
        across_node = sin_arguments * math.cos(self.inclination_rad)
        cos_nodes, sin_nodes = np.cos(ascending_nodes), np.sin(ascending_nodes)
        return np.column_stack(
            [
                along_node * cos_nodes - across_node * sin_nodes,
                along_node * sin_nodes + across_node * cos_nodes,
                sin_arguments * math.sin(self.inclination_rad),
            ]
        )

    def get_ground_delay(self, station_index: int, satellite: int, t: float) -> float:
        """Scalar arithmetic, because it runs for each frame."""
        argument = self.initial_arguments_rad.item(satellite) + self.mean_motion_rad_s * t
        ascending_node = self._ascending_nodes_rad.item(satellite) - EARTH_ROTATION_RAD_S * t
        x, y, z = self.station_directions[station_index].tolist()
        cos_node, sin_node = math.cos(ascending_node), math.sin(ascending_node)
        cosine = math.cos(argument) * (x * cos_node + y * sin_node) + math.sin(argument) * (
            (y * cos_node - x * sin_node) * math.cos(self.inclination_rad)
            + z * math.sin(self.inclination_rad)
        )
        squared_distance = self.radius_km**2 + EARTH_RADIUS_KM * (
            EARTH_RADIUS_KM - 2 * self.radius_km * cosine
        )
        return math.sqrt(squared_distance) / LIGHT_SPEED_KM_S
