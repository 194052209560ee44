"""Finds the interior of a lost region. Only its edge has live neighbors that can report it as silent."""

from collections.abc import Iterable

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray

REPORT_TIMEOUT_S = 1.5
"""Within this time of a silence, an OutageNotice has tried all its links, and each other end has reported."""


class SilentRegions:
    """A component of the shell is lost if it borders a silent satellite, and none of its satellites says so.

    A live component with a ground link does, because the OutageNotice floods it. A scheduled ground link
    alone is no evidence. The largest component is exempt, because one false report must not lose the fleet.
    """

    def __init__(self, contact_plan: ContactPlan) -> None:
        self._contact_plan = contact_plan
        self._silence_times: dict[int, float] = {}
        self._expiry_times: dict[int, float] = {}
        """An interior satellite stays lost until then, because a link into the region that was down comes up
        before it is found to be silent."""
        self._labeled_delays: FloatArray | None = None
        self._labels = np.zeros(0, np.int32)

    def find_interior(
        self, reporters: Iterable[int], silent: frozenset[int], live_delays: FloatArray, now: float
    ) -> frozenset[int]:
        """reporters has the satellites that report a silent neighbor. live_delays omits silent's links."""
        self._silence_times = {key: self._silence_times.get(key, now) for key in silent}
        edge = [key for key, time in self._silence_times.items() if now >= time + REPORT_TIMEOUT_S]
        if edge:
            plan = self._contact_plan
            count = len(plan.graph.offsets) - 1
            labels = self._label_components(live_delays)
            border = [
                other for key in edge for other in plan.get_scheduled_neighbors(key, now) if other < count
            ]
            live_labels = [*labels[list(reporters)], np.bincount(labels).argmax()]
            interior = np.flatnonzero(np.isin(labels, np.setdiff1d(labels[border], live_labels)))
            self._expiry_times |= dict.fromkeys(set(interior.tolist()) - silent, now + REPORT_TIMEOUT_S)
        self._expiry_times = {key: time for key, time in self._expiry_times.items() if now < time}
        return frozenset(self._expiry_times)

    def _label_components(self, live_delays: FloatArray) -> np.ndarray:
        if live_delays is not self._labeled_delays:
            count, links = (
                len(self._contact_plan.graph.offsets) - 1,
                self._contact_plan.links[live_delays < np.inf],
            )
            graph = coo_array((np.ones(len(links)), (links[:, 0], links[:, 1])), shape=(count, count))
            self._labeled_delays, self._labels = live_delays, connected_components(graph, directed=False)[1]
        return self._labels
