"""The shell's time-independent structure: chains of neighbors, distances and failure domains."""

from typing import get_args

import numpy as np
from numpy.typing import ArrayLike

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.scenario.settings import RingDirection, Scenario

RING_DIRECTIONS: tuple[RingDirection, ...] = get_args(RingDirection)
_UNSCHEDULED_LINK_DELAY_S = 1.0
"""The distance charged for a kind of link that the contact plan never schedules."""


class Topology:
    """What the planner and the controller know about a Walker shell, without its planes and slots."""

    def __init__(self, scenario: Scenario, contact_plan: ContactPlan) -> None:
        shell = scenario.constellation
        self.satellite_count = shell.satellite_count
        self._grid = np.arange(shell.satellite_count).reshape(shell.plane_count, shell.satellites_per_plane)
        self.failure_domains: IntArray = self._grid.ravel() // shell.satellites_per_plane
        """By satellite id. The satellites of one domain, an orbital plane, may fail together."""
        self.failure_domain_size = shell.satellites_per_plane
        self._wrap_slot_offset = shell.wrap_slot_offset
        plane_gaps = np.ptp(self.failure_domains[contact_plan.links], axis=1)
        self._has_seam = not (plane_gaps > 1).any()
        times = np.arange(7) * contact_plan.period_s / 7
        delays = np.array([contact_plan.get_link_delays(float(time)) for time in times])
        self.in_plane_delay_s = _get_mean_delay(delays[:, plane_gaps == 0])
        self.cross_plane_delay_s = _get_mean_delay(delays[:, plane_gaps > 0])

    def get_chains(self, direction: RingDirection) -> IntArray:
        """Return satellite ids [chain, column]. Those that are adjacent on either axis are neighbors."""
        return self._grid.T if direction == "across_planes" else self._grid

    def get_distances(self, first: ArrayLike, second: ArrayLike) -> FloatArray:
        """Return the typical delay between satellite ids. The arguments broadcast."""
        plane_count, slot_count = self._grid.shape
        first_plane, first_slot = np.divmod(np.asarray(first), slot_count)
        second_plane, second_slot = np.divmod(np.asarray(second), slot_count)
        plane_gap, slot_gap = second_plane - first_plane, second_slot - first_slot
        distances = self._get_path_delays(plane_gap, slot_gap)
        if self._has_seam:
            return distances
        direction = np.sign(plane_gap)
        wrapped_distances = self._get_path_delays(
            plane_gap - direction * plane_count, slot_gap + direction * self._wrap_slot_offset
        )
        return np.minimum(distances, wrapped_distances)

    def _get_path_delays(self, plane_gap: ArrayLike, slot_gap: ArrayLike) -> FloatArray:
        slot_count = self._grid.shape[1]
        slot_hops = np.minimum(np.mod(slot_gap, slot_count), np.mod(np.negative(slot_gap), slot_count))
        delays: FloatArray = np.abs(plane_gap) * self.cross_plane_delay_s + slot_hops * self.in_plane_delay_s
        return delays


def _get_mean_delay(delays: FloatArray) -> float:
    scheduled = delays[np.isfinite(delays)]
    return float(scheduled.mean()) if scheduled.size else _UNSCHEDULED_LINK_DELAY_S
