"""The division of the bands into cells, and each cell's candidates for its scheduler (journal/cells.md)."""

from collections.abc import Iterable, Mapping
from itertools import pairwise, product
from typing import NamedTuple

import numpy as np

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext

MIN_BAND_COUNT = 2
"""So that a cell keeps a band while another one crosses a pole."""
MIN_COLUMN_COUNT = 3
"""So that a pair has a column to slide to."""


class CellArea(NamedTuple):
    bands: range
    columns: range
    is_owned: np.ndarray
    """By satellite. One outside the bands belongs to the nearest cell."""


class CellMap:
    """Every station derives the same cells from the plans. A shift of the rings changes only their owners."""

    def __init__(self, context: NodeContext, plans: Mapping[int, LanePlan]) -> None:
        self._context = context
        self._plans = plans
        self._stages = [plan.stages for plan in plans.values()]
        self._divide_satellites()

    def update_areas(self) -> bool:
        """Return whether the rings have changed since the last call."""
        previous, self._stages = self._stages, [plan.stages for plan in self._plans.values()]
        if has_changed := previous != self._stages:
            self._divide_satellites()
        return has_changed

    def get_cell(self, satellite: int) -> int:
        return self._cells[satellite]

    def list_cells(self, satellites: Iterable[int]) -> list[int]:
        return sorted({self._cells[satellite] for satellite in satellites})

    def _divide_satellites(self) -> None:
        context, plans = self._context, self._plans
        members = np.array([[stage.members for stage in plans[band].stages] for band in range(len(plans))])
        band_count, ring_count, column_count = members.shape
        rectangles = divide_bands(band_count, ring_count, column_count, context.scenario.service.cell_size)
        cells = np.full(len(context.nodes.satellites), -1)
        for cell, (bands, columns) in enumerate(rectangles):
            cells[members[bands.start : bands.stop, :, columns.start : columns.stop]] = cell
        links = np.concatenate([context.contact_plan.links, context.contact_plan.links[:, ::-1]])
        while len(frontier := links[(cells[links[:, 0]] >= 0) & (cells[links[:, 1]] < 0)]):
            cells[frontier[:, 1]] = cells[frontier[:, 0]]
        cells = np.maximum(cells, 0)
        self._cells: list[int] = cells.tolist()
        self.areas = [CellArea(*rectangle, cells == cell) for cell, rectangle in enumerate(rectangles)]


def divide_bands(
    band_count: int, ring_count: int, column_count: int, cell_size: int
) -> list[tuple[range, range]]:
    """Return the bands and columns of each cell: nearly square, with about cell_size satellites."""
    cell_count = max(round(band_count * ring_count * column_count / cell_size), 1)
    square_width = min(max(round(column_count / cell_size**0.5), 1), cell_count)
    height = max(min(round(cell_count / square_width), band_count // MIN_BAND_COUNT), 1)
    width = max(min(round(cell_count / height), column_count // MIN_COLUMN_COUNT), 1)
    return list(product(_split_range(band_count, height), _split_range(column_count, width)))


def list_candidate_groups(context: NodeContext, cell: int, cell_count: int) -> list[list[int]]:
    """Return all stations in their order of precedence as the cell's scheduler, in groups of equal size.

    The last stations have the least load. The cells take them in turn, so that each has its own first group.
    """
    stations = list(reversed(context.nodes.stations))
    order = sorted(range(len(stations)), key=lambda index: (index - cell) % cell_count)
    first, *others = (stations[index] for index in order)
    # The standbys should survive the loss of the first station's host.
    hosts = context.station_host_indexes
    others.sort(key=lambda station: bool(hosts) and hosts[station] == hosts[first])
    ranking, size = [first, *others], max(len(stations) // cell_count, 2)
    return [ranking[start : start + size] for start in range(0, len(ranking), size)]


def _split_range(length: int, count: int) -> list[range]:
    return [range(*bounds) for bounds in pairwise(length * index // count for index in range(count + 1))]
