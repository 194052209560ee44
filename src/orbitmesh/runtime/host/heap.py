"""Heap management, so that forked nodes keep sharing the launcher's pages and hold few of their own."""

import ctypes
import gc
import random
import sys
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

M_MMAP_THRESHOLD = -3
MMAP_THRESHOLD_BYTES = 66 * 1024
CONTIGUOUS_BYTES = 15_000
MAX_PADDING_BYTES = 4_000_000
GC_THRESHOLDS = (3_000, 3, 3)
_libc = ctypes.CDLL(None)
_libc.malloc.restype = ctypes.c_void_p
_padding: deque[object] = deque()


def freeze_heap() -> None:
    """Minimize the pages that each child forked from now on copies."""
    # A collection writes to every object that it tracks.
    gc.collect()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    # Without a fixed threshold, a buffer such as a block file stays in the heap after it is freed.
    _libc.mallopt(M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES)
    trim_heap()
    # New objects would fill the holes between inherited ones, and so touch and copy many pages.
    _fill_holes(object, id, 16)
    for size in range(48, 513, 16):
        _fill_holes(partial(bytes, size - sys.getsizeof(b"")), id, size)
    _fill_holes(random.random, id, 32)
    for size in (16384, 4096, 1024, 256, 64, 24):
        _fill_holes(partial(_libc.malloc, size), int, size + 16)


def trim_heap() -> None:
    """Return the free pages inside the C heap to the kernel."""
    _libc.malloc_trim(0)


def _fill_holes(allocate: Callable[[], Any], get_address: Callable[[Any], int], size: int) -> None:
    """Allocate blocks of size bytes, which are never freed, until they come from contiguous memory."""
    run_bytes = previous_address = 0
    for _ in range(MAX_PADDING_BYTES // size):
        _padding.append(allocate())
        address = get_address(_padding[-1])
        is_contiguous = abs(address - previous_address) <= 4 * size
        run_bytes = run_bytes + size if is_contiguous else 0
        if run_bytes >= max(CONTIGUOUS_BYTES, 32 * size):
            return
        previous_address = address
