"""The shell's time-independent structure: chains of neighbors, distances and failure domains."""

from typing import get_args

import numpy as np
from numpy.typing import ArrayLike

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.scenario.settings import ConstellationSettings, RingDirection, Scenario

RING_DIRECTIONS: tuple[RingDirection, ...] = get_args(RingDirection)
MIN_SLIDE_RATE = 1 / 30
"""In slots per day. Element sets are stale before slower planes change their neighbors."""
_UNSCHEDULED_LINK_DELAY_S = 1.0
"""The distance charged for a kind of link that the contact plan never schedules."""


class Topology:
    """What the planner and the controller know about a shell, without its planes and slots."""

    def __init__(self, scenario: Scenario, contact_plan: ContactPlan) -> None:
        shell = scenario.constellation
        self.satellite_count = shell.satellite_count
        self._planes = shell.list_planes()
        self._is_sliding = has_sliding_planes(shell)
        slot_count = min(map(len, self._planes))
        if self._is_sliding:
            slot_count -= slot_count % 2  # shift_chain then keeps the alternation of the members' quarters.
        self.ids: IntArray = np.array([plane[:slot_count] for plane in self._planes])
        """Satellite ids [plane, slot]. The larger planes have further slots."""
        planes, slots = np.array(shell.list_coordinates()).T
        self.slots: IntArray = slots
        self.failure_domains: IntArray = planes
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
        """Return satellite ids [chain, column]. Those that are adjacent on either axis are neighbors.

        No chain crosses sliding planes, because its links would not last.
        """
        if direction == "along_planes":
            return self.ids
        return self.ids.T[:0] if self._is_sliding else self.ids.T

    def shift_chain(self, chain: tuple[int, ...], offset: int) -> tuple[int, ...]:
        """Return the satellites that are offset slots after those of chain, which is along one plane."""
        plane = self._planes[self.failure_domains[chain[0]]]
        return tuple(plane[(plane.index(satellite) + offset) % len(plane)] for satellite in chain)

    def get_distances(self, first: ArrayLike, second: ArrayLike) -> FloatArray:
        """Return the typical delay between satellite ids. The arguments broadcast."""
        first, second, plane_count = np.asarray(first), np.asarray(second), len(self._planes)
        plane_gap = self.failure_domains[second] - self.failure_domains[first]
        slot_gap = self.slots[second] - self.slots[first]
        distances = self._get_path_delays(plane_gap, slot_gap)
        if self._has_seam:
            return distances
        direction = np.sign(plane_gap)
        wrapped_distances = self._get_path_delays(
            plane_gap - direction * plane_count, slot_gap + direction * self._wrap_slot_offset
        )
        return np.minimum(distances, wrapped_distances)

    def _get_path_delays(self, plane_gap: ArrayLike, slot_gap: ArrayLike) -> FloatArray:
        slot_count = self.failure_domain_size
        slot_hops = np.minimum(np.mod(slot_gap, slot_count), np.mod(np.negative(slot_gap), slot_count))
        delays: FloatArray = np.abs(plane_gap) * self.cross_plane_delay_s + slot_hops * self.in_plane_delay_s
        return delays


def has_sliding_planes(shell: ConstellationSettings) -> bool:
    """Return whether a satellite's neighbors in the adjacent planes change over time."""
    if shell.ephemeris is None:
        return False
    mean_motions = [np.median([item.mean_motion for item in plane]) for plane in shell.ephemeris.planes]
    return float(np.ptp(mean_motions)) * shell.satellites_per_plane > MIN_SLIDE_RATE


def _get_mean_delay(delays: FloatArray) -> float:
    scheduled = delays[np.isfinite(delays)]
    return float(scheduled.mean()) if scheduled.size else _UNSCHEDULED_LINK_DELAY_S
