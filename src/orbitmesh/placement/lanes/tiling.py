"""Division of the shell into compact groups of pairs, each ordered as a short closed chain."""

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.lanes.grid import ShellGrid


def get_pairs(grid: ShellGrid, band_width: int) -> IntArray:
    """Return satellite ids [pair, member] in serpentine order through bands of band_width columns.

    A column is two adjacent planes. With an odd plane count, the unpaired plane lies between the two
    central bands, where it is nearest to the satellites that it may have to replace.
    """
    columns, slots = np.divmod(np.arange(grid.pair_count), grid.slot_count)
    bands = columns // band_width
    rows = np.where(bands % 2, grid.slot_count - 1 - slots, slots)
    order = np.lexsort((np.where(rows % 2, -columns, columns), rows, bands))
    planes = columns * grid.member_count + (grid.plane_count % grid.member_count) * (bands > bands.max() // 2)
    pairs: IntArray = grid.ids[planes[order, None] + np.arange(grid.member_count), slots[order, None]]
    return pairs


class Tiling:
    """Lanes of lane_length pairs, cut from the serpentine. They are rectangles where the sizes divide."""

    def __init__(self, grid: ShellGrid, lane_length: int, band_width: int) -> None:
        self.lane_count = grid.pair_count // lane_length
        row_count, remainder = divmod(lane_length, band_width)
        self.is_regular = not (remainder or grid.slot_count % row_count or grid.column_count % band_width)
        self._grid = grid
        self._lane_length = lane_length
        self._band_width = band_width
        self._pairs = get_pairs(grid, band_width)
        self._orders: dict[bytes, IntArray] = {}

    def get_chain(self, lane: int) -> IntArray:
        """Return the lane's satellite ids [pair, member] in chain order.

        Where lanes span the whole shell, every second one starts at the opposite point of its cycle. Both
        sides of a lost plane then have every layer, and repair the lanes without the stations' slow links.
        """
        unused_row_count = self._grid.pair_count % self._lane_length // self._band_width
        start = lane * self._lane_length + lane * unused_row_count // self.lane_count * self._band_width
        pairs = self._pairs[start : start + self._lane_length]
        distances = self._grid.get_distances(pairs[:, :1], pairs[:, 0])
        shape_key = distances.tobytes()
        if shape_key not in self._orders:
            self._orders[shape_key] = find_short_cycle(distances)
        is_rotated = lane % 2 and self._band_width == self._grid.column_count > 1
        return pairs[np.roll(self._orders[shape_key], len(pairs) // 2 if is_rotated else 0)]


def find_short_cycle(distances: FloatArray) -> IntArray:
    """Return a cyclic order of the points in distances [point, point], improved by 2-opt moves.

    Squared distances break the grid's many ties in favor of single hops.
    """
    weights = distances + 0.1 * distances**2 / (distances.max() or 1.0)
    indexes = np.arange(len(distances))
    order = np.concatenate([indexes[::2], indexes[1::2][::-1]])
    while True:
        successors = np.roll(order, -1)
        lengths = weights[order, successors]
        gains = lengths[:, None] + lengths - weights[order][:, order] - weights[successors][:, successors]
        first, last = divmod(int(np.triu(gains, 2).argmax()), len(order))
        if last < first + 2 or gains[first, last] < 1e-12:
            return order
        order[first + 1 : last + 1] = order[last:first:-1].copy()
