"""The satellites that have recently copied a prefix from this one, and so can pass it on."""

from typing import Final

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.kv_messages import PrefixName, RowPeers
from orbitmesh.routing.network import Network
from orbitmesh.satellite.kv.run_lease import HANDOVER_CACHE_S

MAX_PREFIX_COUNT: Final = 64
MAX_READER_COUNT: Final = 128
UPDATE_DELAY_S: Final = 0.05
"""The readers that arrive within this time cause one update of the earlier ones."""
UPDATE_WINDOW_S: Final = 1.0
"""A reader gets updates for this long."""

ReaderKey = tuple[PrefixName, tuple[int, ...]]
"""A prefix and the copied layers. Equal copies go in the same order, so no frame waits long."""


class PrefixReaders:
    """Tells each reader of those that are nearer to this satellite. No reader then waits for itself."""

    def __init__(self, environment: Environment, network: Network) -> None:
        self._environment = environment
        self._network = network
        self._readers: dict[ReaderKey, dict[int, tuple[float, float]]] = {}
        """By satellite, its route delay and the time of its first request. The latest key is the last."""
        self._stale_keys: set[ReaderKey] = set()

    def add_reader(self, key: ReaderKey, reader: int) -> None:
        now = self._environment.now
        recent = [item for item in self._readers.pop(key, {}).items() if now - item[1][1] < HANDOVER_CACHE_S]
        readers = self._readers[key] = dict(recent[-MAX_READER_COUNT:])
        readers.setdefault(reader, (self._network.get_route_delay(reader), now))
        if len(self._readers) > MAX_PREFIX_COUNT:
            del self._readers[next(iter(self._readers))]
        self._send_peers(key, reader)
        if len(readers) > 1 and key not in self._stale_keys:
            self._stale_keys.add(key)
            self._environment.call_at(now + UPDATE_DELAY_S, self._update_readers, key)

    def _update_readers(self, key: ReaderKey) -> None:
        self._stale_keys.remove(key)
        for reader, (_, time) in self._readers.get(key, {}).items():
            if self._environment.now - time < UPDATE_WINDOW_S:
                self._send_peers(key, reader)

    def _send_peers(self, key: ReaderKey, reader: int) -> None:
        readers = self._readers[key]
        peers = [other for other in readers if (readers[other][0], other) < (readers[reader][0], reader)]
        self._network.send(reader, RowPeers(key[0], key[1], peers))
