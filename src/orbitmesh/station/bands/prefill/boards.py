"""A cell's boards as prefill sees them: their blocks, their order, their idle time and their regions."""

from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.plan import NO_QUARTER
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledLane

STRIP_WIDTH = 5.5
"""The columns of a strip. A pipeline runs along it, mostly on the links between bands, which no pair uses."""
MIN_IDLE_SHARE = 0.02
"""The board of a full lane gives prefill almost nothing. Above 0, such boards can still be compared."""
NO_ROUTE_COST = 1e9
NO_MEMORY_COST = NO_ROUTE_COST / 100
NO_BLOCKS_COST = NO_ROUTE_COST * 100

Spares = tuple[tuple[int, ...], ...]
"""By ring, in the order of Boards.ranks."""


class Region(NamedTuple):
    """The satellites that can form a pipeline together."""

    model: str
    component: int
    """The lowest id in a connected part of the shell."""


class Boards:
    """Every array is by satellite."""

    def __init__(self, cell: Cell) -> None:
        self._cell = cell
        view = cell.view
        band_count, _, column_count = view.members.shape
        bands, rings, columns = np.meshgrid(*map(np.arange, view.members.shape), indexing="ij")
        strips = columns * max(round(column_count / STRIP_WIDTH), 1) // column_count
        rows = strips * band_count + np.where(strips % 2, band_count - 1 - bands, bands)
        self.rings = self._index_by_satellite(rings)
        self.columns = self._index_by_satellite(columns)
        self.ranks = self._index_by_satellite(
            rows * column_count + np.where(bands % 2, column_count - 1 - columns, columns)
        )
        """The order in which pipelines visit a ring's spares: by strip, band and column, as a serpentine."""
        self.kinds = self._index_by_satellite(view.missing_quarters != view.missing_quarters.flat[0])
        """0 or 1. The two kinds lack different quarters of the experts."""
        self.has_whole_experts = bool(view.missing_quarters.flat[0] == NO_QUARTER)
        self.idle_shares: FloatArray = np.ones(view.satellite_count)
        self.is_spare = np.zeros(view.satellite_count, bool)
        self.is_pinned = np.zeros(view.satellite_count, bool)
        """Whether it is a stop of a pipeline with prompts. Only PipelineLayout writes it."""
        self.components: IntArray = np.full(view.satellite_count, -1)
        """-1 for a lost satellite."""
        self._link_delays: FloatArray | None = None

    def update_boards(self, busy_lanes: Iterable[ScheduledLane], due_lanes: Iterable[ScheduledLane]) -> None:
        """A lane occurs once for each stream that decodes on it, or that will soon."""
        view = self._cell.view
        busy_counts, due_counts = self._count_seats(busy_lanes), self._count_seats(due_lanes)
        self.idle_shares = np.maximum(1 - busy_counts / self._cell.ring_count, MIN_IDLE_SHARE)
        self.is_spare = view.get_usable() & (busy_counts + due_counts == 0)
        if view.get_link_delays() is not self._link_delays:
            self._link_delays, self.components = view.get_link_delays(), np.full(view.satellite_count, -1)
            is_pending = self.rings >= 0
            is_pending[list(view.get_lost())] = False
            while is_pending[root := int(is_pending.argmax())]:
                is_reached = is_pending & (view.get_route_delays(root) < np.inf)
                self.components[is_reached] = root
                is_pending &= ~is_reached

    def list_spares(self) -> dict[Region, Spares]:
        """Return, by region that has a usable satellite, the sorted spares of each ring."""
        spares = {}
        for model in sorted({plan.model for plan in self._cell.plans.values()}):
            is_open = self._find_open_satellites(model) & self._cell.view.get_usable()
            for component in np.unique(self.components[is_open]).tolist():
                keys = np.flatnonzero(is_open & self.is_spare & (self.components == component))
                keys = keys[self.ranks[keys].argsort()]
                spares[Region(model, component)] = tuple(
                    tuple(keys[self.rings[keys] == ring].tolist()) for ring in range(self._cell.ring_count)
                )
        return spares

    def get_penalties(self, region: Region) -> FloatArray:
        """Return 0 for the region's usable satellites. Any other is a last resort."""
        cell = self._cell
        penalties = NO_ROUTE_COST * (self.components != region.component)
        penalties += NO_ROUTE_COST / 10 * ~(cell.view.get_usable() & self._find_open_satellites(region.model))
        other_bands = [band for band, plan in cell.plans.items() if plan.model != region.model]
        penalties[cell.view.members[other_bands]] = NO_BLOCKS_COST
        return np.asarray(penalties)

    def find_equivalents(self, satellite: int) -> np.ndarray:
        """Return whether each satellite holds the same blocks, if it has the same model."""
        return np.asarray((self.rings == self.rings[satellite]) & (self.kinds == self.kinds[satellite]))

    def get_delays(self, satellite: int) -> FloatArray:
        """Return the route delays from satellite, with one second where there is no route."""
        return np.minimum(self._cell.view.get_route_delays(satellite), 1.0)

    def _find_open_satellites(self, model: str) -> np.ndarray:
        is_open = self.rings >= 0
        is_open[self._cell.view.members[self._cell.list_closed_bands(model)]] = False
        return is_open

    def _count_seats(self, lanes: Iterable[ScheduledLane]) -> IntArray:
        groups = chain.from_iterable(lane.message.groups for lane in lanes if lane.message)
        return np.bincount(np.fromiter(chain.from_iterable(groups), np.int64), minlength=len(self.rings))

    def _index_by_satellite(self, values: np.ndarray) -> IntArray:
        """values is [band, ring, column]. A satellite outside the bands gets -1."""
        result = np.full(self._cell.view.satellite_count, -1)
        result[self._cell.view.members] = values
        return result
