"""The satellites that have recently copied a prefix from this one, and so can pass it on."""

from typing import Final

from orbitmesh.satellite.kv.run_lease import HANDOVER_CACHE_S

MAX_PREFIX_COUNT: Final = 64
MAX_READER_COUNT: Final = 32

ReaderKey = tuple[bytes, tuple[int, ...]]
"""A prefix's digest and the copied layers. Equal copies go in the same order, so no frame waits long."""


class PrefixReaders:
    def __init__(self) -> None:
        self._readers: dict[ReaderKey, dict[int, float]] = {}
        """The time of each reader's first request, in that order. The latest key is the last."""

    def add_reader(self, key: ReaderKey, reader: int, now: float) -> list[int]:
        """Return the readers before this one. As each waits only for earlier ones, they form no cycle."""
        recent = [item for item in self._readers.pop(key, {}).items() if now - item[1] < HANDOVER_CACHE_S]
        readers = self._readers[key] = dict(recent[-MAX_READER_COUNT:])
        readers.setdefault(reader, now)
        if len(self._readers) > MAX_PREFIX_COUNT:
            del self._readers[next(iter(self._readers))]
        order = list(readers)
        return order[: order.index(reader)]
