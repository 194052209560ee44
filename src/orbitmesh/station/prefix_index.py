"""Where the KV rows of recent streams are."""

from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.data_messages import StreamLocation
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network
from orbitmesh.station.lane_run import RowLocation

KEY_TOKEN_COUNT = 12
"""Shorter common prefixes, such as the chat template's, are not worth a copy."""
MAX_CANDIDATE_COUNT = 16
MAX_ENTRY_COUNT = 20_000


@dataclass(frozen=True)
class CachedPrefix:
    location: RowLocation
    token_ids: NDArray[np.int32]
    expiry_time: float


class PrefixIndex:
    """A hint only: a satellite serves rows after it has checked their model, scope and token ids."""

    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._network = network
        self._lifetime_s = context.scenario.service.prefix_cache_s
        self._prefixes: OrderedDict[tuple[str, tuple[int, ...]], list[CachedPrefix]] = OrderedDict()
        self._lanes: OrderedDict[str, int] = OrderedDict()
        network.subscribe(StreamLocation, self._record_location)

    def announce_stream(self, stream_id: str, lane: int) -> None:
        location = StreamLocation(stream_id, lane)
        self._record_location(self._environment.node_id, location)
        self._network.send_to_stations(location)

    def get_stream_lane(self, stream_id: str) -> int | None:
        return self._lanes.get(stream_id)

    def add_prefix(self, scope: str, token_ids: Sequence[int], location: RowLocation) -> None:
        now = self._environment.now
        key = (scope, tuple(token_ids[:KEY_TOKEN_COUNT]))
        prefix = CachedPrefix(
            location, np.array(token_ids[: location.row_count], np.int32), now + self._lifetime_s
        )
        self._prefixes[key] = [prefix, *self._prefixes.pop(key, [])][:MAX_CANDIDATE_COUNT]
        while (
            len(self._prefixes) > MAX_ENTRY_COUNT or next(iter(self._prefixes.values()))[0].expiry_time < now
        ):
            self._prefixes.popitem(last=False)

    def find_prefix(self, scope: str, token_ids: Sequence[int]) -> RowLocation | None:
        """Return the longest cached prefix that leaves at least the last position to compute."""
        prompt = np.array(token_ids[:-1], np.int32)
        best: RowLocation | None = None
        for prefix in self._prefixes.get((scope, tuple(token_ids[:KEY_TOKEN_COUNT])), ()):
            length = min(len(prompt), len(prefix.token_ids))
            row_count = int(np.append(prompt[:length] != prefix.token_ids[:length], True).argmax())
            if prefix.expiry_time > self._environment.now and row_count > (best.row_count if best else 0):
                best = RowLocation(prefix.location.stream_id, prefix.location.plan, row_count)
        return best

    def _record_location(self, _station: int, location: StreamLocation) -> None:
        self._lanes.pop(location.stream_id, None)
        self._lanes[location.stream_id] = location.lane
        if len(self._lanes) > MAX_ENTRY_COUNT:
            self._lanes.popitem(last=False)
