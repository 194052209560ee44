"""The shell as a grid of planes and slots, with delays averaged over an orbit."""

import numpy as np
from numpy.typing import ArrayLike

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.scenario.settings import Scenario

_UNSCHEDULED_LINK_DELAY_S = 1.0
"""The distance charged for a kind of link that the contact plan never schedules."""


class ShellGrid:
    """A distance that does not depend on time, for decisions that last whole orbits."""

    def __init__(self, scenario: Scenario, contact_plan: ContactPlan) -> None:
        self.plane_count = scenario.constellation.plane_count
        self.slot_count = scenario.constellation.satellites_per_plane
        self.satellite_count = scenario.constellation.satellite_count
        self._wrap_slot_offset = scenario.constellation.wrap_slot_offset
        self.member_count = min(2, self.plane_count)
        """Satellites per stage. A shell of one plane has no pairs."""
        self.column_count = self.plane_count // self.member_count
        self.pair_count = self.column_count * self.slot_count
        plane_gaps = np.ptp(contact_plan.links // self.slot_count, axis=1)
        self._has_seam = not (plane_gaps > 1).any()
        times = np.arange(7) * contact_plan.period_s / 7
        delays = np.array([contact_plan.get_link_delays(float(time)) for time in times])
        self.in_plane_delay_s = _get_mean_delay(delays[:, plane_gaps == 0])
        self.cross_plane_delay_s = _get_mean_delay(delays[:, plane_gaps > 0])
        self.exchange_delay_s = self.cross_plane_delay_s if self.member_count == 2 else 0.0

    def get_distances(self, first: ArrayLike, second: ArrayLike) -> FloatArray:
        """Return the typical delay between satellite ids. The arguments broadcast."""
        first_plane, first_slot = np.divmod(np.asarray(first), self.slot_count)
        second_plane, second_slot = np.divmod(np.asarray(second), self.slot_count)
        plane_gap, slot_gap = second_plane - first_plane, second_slot - first_slot
        distances = self._get_path_delays(plane_gap, slot_gap)
        if self._has_seam:
            return distances
        direction = np.sign(plane_gap)
        wrapped_distances = self._get_path_delays(
            plane_gap - direction * self.plane_count, slot_gap + direction * self._wrap_slot_offset
        )
        return np.minimum(distances, wrapped_distances)

    def _get_path_delays(self, plane_gap: ArrayLike, slot_gap: ArrayLike) -> FloatArray:
        slot_hops = np.minimum(
            np.mod(slot_gap, self.slot_count), np.mod(np.negative(slot_gap), self.slot_count)
        )
        delays: FloatArray = np.abs(plane_gap) * self.cross_plane_delay_s + slot_hops * self.in_plane_delay_s
        return delays


def _get_mean_delay(delays: FloatArray) -> float:
    scheduled = delays[np.isfinite(delays)]
    return float(scheduled.mean()) if scheduled.size else _UNSCHEDULED_LINK_DELAY_S
