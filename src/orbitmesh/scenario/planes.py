"""Finds the orbital planes of a fleet in its element sets, and the satellites that belong to none."""

import math
from collections.abc import Callable, Iterable
from datetime import datetime
from itertools import accumulate, pairwise
from statistics import median, median_high
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from sgp4.api import SGP4_ERRORS

from orbitmesh.errors import UsageError
from orbitmesh.scenario.element_sets import create_propagator, get_julian_date
from orbitmesh.scenario.settings import ElementSet, Ephemeris, ExcludedSatellite

MAX_AGE_DAYS = 30
MAX_ECCENTRICITY = 0.02
INCLINATION_GAP_DEG = 0.5
NODE_GAP_DEG = 1.5
"""A larger gap between inclinations separates shells, and one between ascending nodes separates planes."""
MAX_ALTITUDE_OFFSET_KM = 10.0
"""A satellite this far below its plane gains about 10 degrees a day on its neighbors."""
MIN_PLANE_SIZE = 3
MIN_PLANE_SHARE = 0.25
"""Of the largest plane's satellites."""
MIN_SPACING_SHARE = 0.03
"""Of a plane's mean spacing. Two satellites that are closer share one slot."""
SEAM_FACTOR = 1.5
"""A gap between ascending nodes is a seam if it exceeds every other one by this factor."""


class _Orbit(NamedTuple):
    """Mean elements at the scenario's epoch."""

    element_set: ElementSet
    inclination_deg: float
    node_deg: float
    argument_deg: float
    altitude_km: float


def create_constellation_table(element_sets: list[ElementSet], epoch: datetime | None) -> dict[str, Any]:
    """Return the fields of ConstellationSettings. The Walker keys only summarize the fleet."""
    epoch = epoch or max(element_set.epoch for element_set in element_sets)
    finder = _PlaneFinder()
    planes = finder.find_planes(element_sets, epoch)
    if not planes:
        example = finder.excluded[0]
        raise UsageError(
            f"its {len(element_sets)} element sets form no plane of {MIN_PLANE_SIZE} satellites at epoch "
            f"{epoch:%Y-%m-%d} (satellite {example.catalog_number}: {example.reason}); "
            "give the element sets of one fleet, and a constellation.epoch near theirs"
        )
    gaps = _get_gaps([plane[0].node_deg for plane in planes])
    *other_gaps, widest_gap = sorted(gaps)
    has_seam = widest_gap > SEAM_FACTOR * max(other_gaps, default=360)
    if has_seam:
        first_index = gaps.index(widest_gap) + 1
        planes = planes[first_index:] + planes[:first_index]
    planes = list(accumulate(planes, _align_slots))
    orbits = [orbit for plane in planes for orbit in plane]
    return {
        "plane_count": len(planes),
        "satellites_per_plane": max(map(len, planes)),
        "altitude_km": round(median(orbit.altitude_km for orbit in orbits), 1),
        "inclination_deg": round(median(orbit.inclination_deg for orbit in orbits), 2),
        "raan_spread_deg": round(360 - widest_gap + median(other_gaps), 1) if has_seam else 360.0,
        "phasing": 0,
        "epoch": epoch,
        "ephemeris": Ephemeris(
            planes=tuple(tuple(orbit.element_set for orbit in plane) for plane in planes),
            excluded=tuple(sorted(finder.excluded, key=lambda satellite: satellite.catalog_number)),
        ),
    }


def get_track_offsets(
    argument_offsets_deg: NDArray[np.float64], node_offset_deg: float, inclination_deg: float
) -> NDArray[np.float64]:
    """Return by how many orbits, from -0.5 to 0.5, satellites lead those of an adjacent plane."""
    # In an inclined shell, a plane that is further east is also further along the track.
    lead_deg = math.remainder(node_offset_deg, 360) * math.cos(math.radians(inclination_deg))
    return ((argument_offsets_deg + lead_deg) / 360 + 0.5) % 1 - 0.5


def _align_slots(previous: list[_Orbit], plane: list[_Orbit]) -> list[_Orbit]:
    """Rotate plane so that its slots are nearest to the same slots of previous."""
    slots = np.arange(min(len(previous), len(plane)))
    rotations = (np.arange(len(plane))[:, None] + slots) % len(plane)
    first, second = (np.array([orbit.argument_deg for orbit in orbits]) for orbits in (previous, plane))
    offsets = get_track_offsets(
        second[rotations] - first[slots], plane[0].node_deg - previous[0].node_deg, plane[0].inclination_deg
    )
    first_index = int((offsets**2).sum(axis=1).round(9).argmin())
    return plane[first_index:] + plane[:first_index]


class _PlaneFinder:
    def __init__(self) -> None:
        self.excluded: list[ExcludedSatellite] = []

    def find_planes(self, element_sets: list[ElementSet], epoch: datetime) -> list[list[_Orbit]]:
        """Return the planes by ascending node, each by argument of latitude."""
        orbits = self._propagate_orbits(self._select_nearest(element_sets, epoch), epoch)
        if not orbits:
            return []
        clusters = _find_clusters(self._select_shell(orbits), lambda orbit: orbit.node_deg, NODE_GAP_DEG)
        planes = [self._remove_spares(self._select_altitude(cluster)) for cluster in clusters]
        min_size = max(MIN_PLANE_SIZE, math.ceil(MIN_PLANE_SHARE * max(map(len, planes))))
        for plane in planes:
            if len(plane) < min_size:
                self._exclude_orbits(
                    plane,
                    f"outside the planes: its ascending node of {plane[0].node_deg:.1f} deg has "
                    f"{len(plane)} of the {min_size} satellites that a plane needs",
                )
        return [plane for plane in planes if len(plane) >= min_size]

    def _select_nearest(self, element_sets: list[ElementSet], epoch: datetime) -> list[ElementSet]:
        nearest: dict[int, ElementSet] = {}
        for item in sorted(element_sets, key=lambda item: (item.norad_cat_id, abs(item.epoch - epoch))):
            if nearest.setdefault(item.norad_cat_id, item) is not item:
                self._exclude_satellite(item, "duplicate: its element set nearest to the epoch is used")
        return list(nearest.values())

    def _propagate_orbits(self, element_sets: list[ElementSet], epoch: datetime) -> list[_Orbit]:
        orbits = []
        for item in element_sets:
            state = create_propagator(item)
            if (age_days := abs(item.epoch - epoch).days) > MAX_AGE_DAYS:
                self._exclude_satellite(item, f"stale: {age_days} days from the epoch (limit {MAX_AGE_DAYS})")
            elif item.eccentricity > MAX_ECCENTRICITY:
                reason = f"not circular: eccentricity {item.eccentricity:g} (limit {MAX_ECCENTRICITY})"
                self._exclude_satellite(item, reason)
            elif error := state.sgp4(*get_julian_date(epoch))[0]:
                self._exclude_satellite(item, f"SGP4 fails: {SGP4_ERRORS[error]}")
            else:
                angles = (state.im, state.Om, state.om + state.mm)
                inclination, node, argument = (round(math.degrees(angle), 6) % 360 for angle in angles)
                orbits.append(_Orbit(item, inclination, node, argument, (state.am - 1) * state.radiusearthkm))
        return orbits

    def _select_shell(self, orbits: list[_Orbit]) -> list[_Orbit]:
        shells = _find_clusters(orbits, lambda orbit: orbit.inclination_deg, INCLINATION_GAP_DEG)
        *other_shells, shell = sorted(shells, key=len)
        expected_deg = median(orbit.inclination_deg for orbit in shell)
        for orbit in (orbit for other_shell in other_shells for orbit in other_shell):
            reason = f"outside the shell: inclination {orbit.inclination_deg:.1f} deg, not {expected_deg:.1f}"
            self._exclude_orbits([orbit], reason)
        return shell

    def _select_altitude(self, orbits: list[_Orbit]) -> list[_Orbit]:
        plane, altitude_km = [], median_high(orbit.altitude_km for orbit in orbits)
        for orbit in orbits:
            if abs(offset_km := orbit.altitude_km - altitude_km) <= MAX_ALTITUDE_OFFSET_KM:
                plane.append(orbit)
            else:
                side = "above" if offset_km > 0 else "below"
                self._exclude_orbits([orbit], f"drifting: {abs(offset_km):.0f} km {side} its plane")
        return plane

    def _remove_spares(self, orbits: list[_Orbit]) -> list[_Orbit]:
        """Of two satellites in one slot, keep the one that is nearer to the middle of their neighbors."""
        plane = sorted(orbits, key=lambda orbit: orbit.argument_deg)
        while True:
            gaps = _get_gaps([orbit.argument_deg for orbit in plane])
            if (gap := min(gaps)) >= MIN_SPACING_SHARE * 360 / len(plane):
                return plane
            first = gaps.index(gap)
            second = (first + 1) % len(plane)
            spare, kept = (first, second) if gaps[first - 1] < gaps[second] else (second, first)
            reason = f"spare: {gap:.2f} deg beside satellite {plane[kept].element_set.norad_cat_id}"
            self._exclude_orbits([plane.pop(spare)], reason)

    def _exclude_orbits(self, orbits: Iterable[_Orbit], reason: str) -> None:
        for orbit in orbits:
            self._exclude_satellite(orbit.element_set, reason)

    def _exclude_satellite(self, item: ElementSet, reason: str) -> None:
        self.excluded.append(
            ExcludedSatellite(name=item.object_name, catalog_number=item.norad_cat_id, reason=reason)
        )


def _find_clusters(
    orbits: list[_Orbit], get_angle: Callable[[_Orbit], float], max_gap_deg: float
) -> list[list[_Orbit]]:
    """Split the circle of angles at each gap above max_gap_deg."""
    orbits = sorted(orbits, key=get_angle)
    clusters: list[list[_Orbit]] = [[]]
    for orbit, gap in zip(orbits, _get_gaps(list(map(get_angle, orbits))), strict=True):
        clusters[-1].append(orbit)
        if gap > max_gap_deg:
            clusters.append([])
    if len(clusters) == 1:
        raise UsageError(f"no gap of {max_gap_deg} deg separates its planes; keep only one shell")
    return [clusters[-1] + clusters[0], *clusters[1:-1]]


def _get_gaps(angles_deg: list[float]) -> list[float]:
    """Return the gap after each angle. angles_deg is in order around the circle."""
    gaps = [(second - first) % 360 for first, second in pairwise(angles_deg)]
    return [*gaps, 360 - sum(gaps)]
