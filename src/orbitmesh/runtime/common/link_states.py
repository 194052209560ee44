"""Which of the scheduled links are up, for a status."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from orbitmesh.emulation.faults import ActiveFaults
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.routing.frames import get_link_key
from orbitmesh.runtime.common.deployment import Deployment


class LinkStates:
    def __init__(self, deployment: Deployment, faults: ActiveFaults) -> None:
        self._contact_plan = deployment.context.contact_plan
        self._failure_draw = deployment.failure_draw
        self._faults = faults
        self._snapshot: int | None = None
        self._failed_keys: list[int] = []

    def list_links(self, time: float) -> tuple[IntArray, NDArray[np.bool_]]:
        """Return the result of list_scheduled_links, and whether each link is up."""
        links, draw = self._contact_plan.list_scheduled_links(time), self._failure_draw
        if draw.get_snapshot(time) != self._snapshot:
            ends = self._contact_plan.links.tolist()
            self._failed_keys = _list_keys((a, b) for a, b in ends if draw.is_failed(a, b, time, time))
            self._snapshot = draw.get_snapshot(time)
        keys = links.min(axis=1) << 16 | links.max(axis=1)
        is_down = np.isin(keys, self._failed_keys + _list_keys(self._faults.get_cut_links()))
        return links, ~(is_down | np.isin(links, list(self._faults.get_cut_nodes())).any(axis=1))


def _list_keys(links: Iterable[Iterable[int]]) -> list[int]:
    return [get_link_key(*link) for link in links]
