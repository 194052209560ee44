"""The links of an imported contact plan, which repeats before its first start and after its last end."""

import math
from bisect import bisect_right

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.satellite_links import SatelliteLinks
from orbitmesh.scenario.contact_file import ContactRow


class ImportedLinks(SatelliteLinks):
    def __init__(self, rows: list[ContactRow], node_count: int, start_s: float, end_s: float) -> None:
        """rows are sorted, and those of one link do not overlap. start_s and end_s are the whole plan's."""
        pairs = np.array([(row.a, row.b) for row in rows], np.int64).reshape(-1, 2)
        ends, links = np.unique(pairs, axis=0, return_inverse=True)
        super().__init__(ends, node_count)
        self._start_s = start_s
        self._cycle_s = end_s - start_s
        self._links = links.ravel()
        self._offsets: list[int] = np.searchsorted(self._links, np.arange(len(ends) + 1)).tolist()
        """The contacts of link i are offsets[i] <= contact < offsets[i + 1]."""
        self._starts = [row.start_s - start_s for row in rows]
        self._delays = [row.delay_s for row in rows]
        self._ends = [row.end_s - start_s for row in rows]
        for index in range(len(ends)):
            self._join_contacts(self._offsets[index], self._offsets[index + 1] - 1)
        self._columns = np.array([self._starts, self._ends, self._delays])

    def is_scheduled(self, index: int, t: float) -> bool:
        offset_s = (t - self._start_s) % self._cycle_s
        contact = self._find_contact(index, offset_s)
        return self._starts[contact] <= offset_s < self._ends[contact]

    def get_delay(self, index: int, t: float) -> float:
        return self._delays[self._find_contact(index, (t - self._start_s) % self._cycle_s)]

    def get_next_change(self, index: int, t: float) -> float:
        offset_s = (t - self._start_s) % self._cycle_s
        contact = self._find_contact(index, offset_s)
        if offset_s < self._starts[contact]:
            change_s = self._starts[contact]
        elif offset_s < self._ends[contact]:
            change_s = self._ends[contact]
        elif contact + 1 < self._offsets[index + 1]:
            change_s = self._starts[contact + 1]
        else:
            change_s = self._starts[self._offsets[index]] + self._cycle_s
        return t - offset_s + change_s

    def get_delays(self, t: float, duration_s: float) -> FloatArray:
        offset_s = (t - self._start_s) % self._cycle_s
        starts, ends, contact_delays = self._columns
        is_lasting = (starts <= offset_s) & (offset_s + duration_s < ends)
        delays = np.full(len(self.ends), np.inf)
        delays[self._links[is_lasting]] = contact_delays[is_lasting]
        return delays

    def _find_contact(self, index: int, offset_s: float) -> int:
        """Return the link's last contact that has started, or else its first."""
        return bisect_right(self._starts, offset_s, self._offsets[index] + 1, self._offsets[index + 1]) - 1

    def _join_contacts(self, first: int, last: int) -> None:
        """Extend the end of each of a link's contacts over those that follow without a gap."""
        starts, ends = self._starts, self._ends
        if starts[first] == 0 and ends[last] == self._cycle_s:
            gap_starts = [ends[index] for index in range(first, last) if ends[index] < starts[index + 1]]
            ends[last] += min(gap_starts, default=math.inf)
        for contact in range(last - 1, first - 1, -1):
            if ends[contact] == starts[contact + 1]:
                ends[contact] = ends[contact + 1]


class ImportedGroundLinks:
    """Has the methods of GroundLinks."""

    def __init__(self, links: ImportedLinks) -> None:
        self._links = links

    def get_neighbors(self, node: int, t: float) -> tuple[int, ...]:
        return self._links.get_neighbors(node, t)

    def get_delay(self, station: int, satellite: int, t: float) -> float:
        index = self._links.indexes[station].get(satellite)
        return math.inf if index is None else self._links.get_delay(index, t)

    def get_lasting_neighbors(self, node: int, t: float, duration_s: float) -> tuple[int, ...]:
        neighbors = self.get_neighbors(node, t)
        return tuple(other for other in neighbors if self.get_next_change(node, t, other) > t + duration_s)

    def get_next_change(self, node: int, t: float, neighbor: int | None = None) -> float:
        if neighbor is None:
            return self._links.get_next_neighbor_change(node, t)
        return self._links.get_next_change(self._links.indexes[node][neighbor], t)
