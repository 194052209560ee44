"""One stream's KV rows in one layer: its own array, and the table of the pages that it shares."""

from array import array
from collections.abc import Callable
from typing import Final

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.kernels import operations
from orbitmesh.pointers import get_address
from orbitmesh.satellite.kv.pages import Page

PAGE_ROW_COUNT: Final[int] = operations.PAGE_ROW_COUNT


class LayerRows:
    """Rows may arrive in any order; row_count is the gapless prefix.

    New rows are written to rows, and all are read through the page table. The host maps only the parts of
    rows that are written, so a shared page takes no memory there.
    """

    __slots__ = (
        "_bytes",
        "_has_waiters",
        "_is_present",
        "_page_table",
        "_present_end",
        "_row_bytes",
        "_sealed_count",
        "_waiters",
        "address",
        "page_table_address",
        "pages",
        "row_count",
        "rows",
    )

    def __init__(self, rows: NDArray[np.float32]) -> None:
        self.rows = rows
        self.address = get_address(rows)
        self.row_count = 0
        self.pages: list[Page] = []
        """The references to the leading pages. KvCache adds one once a page's token ids are known."""
        self._sealed_count = 0
        """The leading pages that are filled, and in the page table."""
        self._page_table = array("q", [self.address]) * (len(rows) // PAGE_ROW_COUNT + 1)
        self.page_table_address: int = get_address(self._page_table)
        self._bytes = rows.data.cast("B")
        """A slice of this touches far less memory than one of NumPy (journal/shared-inboxes.md)."""
        self._row_bytes: int = rows.strides[0]
        self._is_present = bytearray(len(rows) + 1)
        """Marks the rows that arrived after a gap."""
        self._waiters: dict[int, list[Callable[[], None]]] = {}
        # These two spare each write the cache misses in _is_present and _waiters.
        self._present_end = 0
        self._has_waiters = False

    def read_rows(self, position: int, end_position: int) -> bytes:
        size, sealed_end = self._row_bytes, min(self._sealed_count * PAGE_ROW_COUNT, end_position)
        if position >= sealed_end:
            return bytes(self._bytes[position * size : end_position * size])
        parts: list[memoryview] = []
        while position < sealed_end:
            index = position // PAGE_ROW_COUNT
            memory, page_end = self.pages[index].memory, min((index + 1) * PAGE_ROW_COUNT, sealed_end)
            assert memory is not None
            parts.append(memory[position * size : page_end * size])
            position = page_end
        return b"".join([*parts, self._bytes[position * size : end_position * size]])

    def write_rows(self, position: int, data: bytes) -> None:
        """The rows of sealed pages are skipped."""
        start = position * self._row_bytes
        skipped_bytes = max(self._sealed_count * PAGE_ROW_COUNT * self._row_bytes - start, 0)
        if skipped_bytes < len(data):
            self._bytes[start + skipped_bytes : start + len(data)] = data[skipped_bytes:]
            self.mark_present(position, len(data) // self._row_bytes)

    def seal_pages(self, adopted_count: int) -> None:
        """Fill the pages whose rows are here. Below row adopted_count, take those that others have filled."""
        count = self._sealed_count
        while count < len(self.pages):
            page, end_row = self.pages[count], (count + 1) * PAGE_ROW_COUNT
            if end_row > self.row_count and (page.memory is None or end_row > adopted_count):
                break
            if page.memory is None:
                page.memory, page.address = self._bytes, self.address
            self._page_table[count] = page.address
            count += 1
        self._sealed_count = count
        if count * PAGE_ROW_COUNT > self.row_count:
            self.mark_present(0, count * PAGE_ROW_COUNT)

    def mark_present(self, position: int, count: int) -> None:
        previous_count = self.row_count
        if position <= previous_count:
            self.row_count = max(previous_count, position + count)
        else:
            self._is_present[position : position + count] = b"\x01" * count
            self._present_end = max(self._present_end, position + count)
        while self.row_count < self._present_end and self._is_present[self.row_count]:
            self.row_count += 1
        if self._has_waiters:
            for row_count in range(previous_count + 1, self.row_count + 1):
                for callback in self._waiters.pop(row_count, ()):
                    callback()
            self._has_waiters = bool(self._waiters)

    def wait_for_rows(self, row_count: int, callback: Callable[[], None]) -> None:
        self._waiters.setdefault(row_count, []).append(callback)
        self._has_waiters = True

    def get_next_event_count(self) -> int:
        """Return the least row_count that calls a waiter or closes a gap, or the capacity plus 1."""
        count = self._is_present.find(1, self.row_count) if self.row_count < self._present_end else -1
        count = len(self._is_present) if count < 0 else count
        for awaited_count in self._waiters:
            if self.row_count < awaited_count < count:
                count = awaited_count
        return count

    def clear_waiters(self) -> None:
        self._waiters.clear()
