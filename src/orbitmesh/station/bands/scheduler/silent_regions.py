"""Finds the interior of a lost region. Only its edge has live neighbors that can report it as silent."""

from collections.abc import Iterable

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray

REPORT_TIMEOUT_S = 1.5
"""Within this time of a silence, an OutageNotice has tried all its links, and each other end has reported."""


def label_components(links: IntArray, satellite_count: int) -> np.ndarray:
    """Return each satellite's connected component. links has one pair of satellites in each row."""
    graph = coo_array((np.ones(len(links)), (links[:, 0], links[:, 1])), shape=(satellite_count,) * 2)
    return connected_components(graph, directed=False)[1]


class SilentRegions:
    """A component of the shell is lost if it borders a silent satellite, and none of its satellites says so.

    A live component with a ground link does, because the OutageNotice floods it. A scheduled ground link
    alone is no evidence. The largest component is exempt, because one false report must not lose the fleet.
    """

    def __init__(self, contact_plan: ContactPlan) -> None:
        self._contact_plan = contact_plan
        self._satellite_count = len(contact_plan.graph.offsets) - 1
        self._silence_times: dict[int, float] = {}
        self._expiry_times: dict[int, float] = {}
        """An interior satellite stays lost until then, because reports arrive one by one."""
        self._returned: set[int] = set()
        """The interior satellites that have sent a report since they were lost."""
        self._search_delays: FloatArray | None = None
        self._search_key: tuple[object, ...] = ()
        self._enclosed: set[int] = set()
        """The result of the last search, whose arguments were the two attributes above."""

    def record_report(self, satellite: int) -> None:
        if satellite in self._expiry_times:
            self._returned.add(satellite)

    def find_interior(
        self, reporters: Iterable[int], silent: frozenset[int], live_delays: FloatArray, now: float
    ) -> frozenset[int]:
        """reporters has the satellites that report a silent neighbor. live_delays omits silent's links."""
        self._silence_times = {key: self._silence_times.get(key, now) for key in silent}
        if edge := [key for key, time in self._silence_times.items() if now >= time + REPORT_TIMEOUT_S]:
            key = (edge, reporters := list(reporters), set(self._expiry_times), set(self._returned))
            if live_delays is not self._search_delays or key != self._search_key:
                self._search_delays, self._search_key = live_delays, key
                self._enclosed = self._search_interior(edge, reporters, live_delays, now)
            self._expiry_times |= dict.fromkeys(self._enclosed - silent, now + REPORT_TIMEOUT_S)
        self._expiry_times = {key: time for key, time in self._expiry_times.items() if now < time}
        self._returned &= self._expiry_times.keys()
        return frozenset(self._expiry_times)

    def _search_interior(
        self, edge: list[int], reporters: list[int], live_delays: FloatArray, now: float
    ) -> set[int]:
        """One late report joins the interior to the shell, so a second search omits the doubtful links.

        Those lead out of the known interior, or to a gap in the edge: a satellite between two silent ones.
        """
        plan, count = self._contact_plan, self._satellite_count
        border = [other for key in edge for other in plan.get_scheduled_neighbors(key, now) if other < count]
        is_gap = np.bincount(np.array(border, np.int64), minlength=count) >= 2
        is_gap[reporters] = False
        is_known = np.isin(np.arange(count), list(self._expiry_times.keys() - self._returned))
        is_gap &= ~is_known
        links = plan.links[live_delays < np.inf]
        is_certain = (is_known[links[:, 0]] == is_known[links[:, 1]]) & ~is_gap[links].any(axis=1)
        is_enclosed = self._find_enclosed(links, border, reporters)
        is_enclosed |= self._find_enclosed(links[is_certain], border, reporters) & ~is_gap
        return set(np.flatnonzero(is_enclosed).tolist())

    def _find_enclosed(self, links: IntArray, border: list[int], reporters: list[int]) -> np.ndarray:
        """Return whether each satellite's component has one of border, and is not known to be live."""
        labels = label_components(links, self._satellite_count)
        live_labels = [*labels[reporters], np.bincount(labels).argmax()]
        return np.isin(labels, np.setdiff1d(labels[border], live_labels))
