"""Where the KV rows of all stations' running and recent streams are, by stream id and by prefix.

Stations exchange digests of prefixes and no token ids. Every entry is a hint only: a satellite serves rows
after it has checked their model, scope and token ids.
"""

import hashlib
import math
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import islice
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefix_messages import (
    CachedPrefixes,
    ExpireRows,
    PrefillLocation,
    PrefixPage,
    PrefixPageRequest,
    StreamLocation,
)
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.routing.network import Network
from orbitmesh.station.digest_table import DigestTable
from orbitmesh.station.prefix_reader import END_CURSOR, PrefixReader

BLOCK_TOKEN_COUNT = 16
"""A stream is found by each multiple of this, its prompt and its end. Less is not worth a copy."""
DIGEST_BYTES = 8
MAX_LOCATION_COUNT = 50_000
MAX_PREFILL_COUNT = 2_000
MAX_DIGEST_COUNT = 1_000_000
"""4,000 sessions of chat keep about 400,000."""
PAGE_DIGEST_COUNT = 3_000


LocationFilter = Callable[[StreamLocation], bool]


class PrefixMatch(NamedTuple):
    location: StreamLocation
    row_count: int
    is_shared: bool = False
    """See RowSource. A next turn instead continues all rows of its stream."""


class _Entry(msgspec.Struct, frozen=True, gc=False):
    prefixes: CachedPrefixes
    expiry_time: float
    inherited_digests: tuple[int, ...]
    """Those of the streams that this one has superseded."""


class _PrefixHasher:
    def __init__(self, request: StreamRequest, token_ids: Sequence[int]) -> None:
        self._hash = hashlib.blake2b(
            key=hashlib.sha256(request.model.encode()).digest(), digest_size=DIGEST_BYTES
        )
        self._scope_digest = hashlib.sha256(request.cache_scope.encode()).digest()
        self._public_row_count = request.public_row_count
        self._token_ids = np.array(token_ids, "<i4")
        self._row_count = 0

    def compute_digest(self, row_count: int) -> int:
        """Return the digest of the first row_count token ids. row_count must not decrease between calls.

        One beyond public_row_count has the scope, and is the same for any public_row_count.
        """
        self._hash.update(self._token_ids[self._row_count : row_count].data)
        self._row_count = row_count
        scope_digest = self._scope_digest if row_count > self._public_row_count else b""
        return int.from_bytes(
            hashlib.blake2b(self._hash.digest(), key=scope_digest, digest_size=DIGEST_BYTES).digest()
        )


def list_prefix_digests(request: StreamRequest, token_ids: Sequence[int], step: int) -> tuple[int, ...]:
    """Return the digest of each prefix of token_ids whose length is a multiple of step."""
    hasher = _PrefixHasher(request, token_ids)
    return tuple(map(hasher.compute_digest, range(step, len(token_ids) + 1, step)))


class PrefixIndex:
    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._network = network
        self._lifetime_s = context.scenario.service.prefix_cache_s
        self._locations: OrderedDict[str, StreamLocation] = OrderedDict()
        self._prefill_sources: OrderedDict[str, RowSource] = OrderedDict()
        self._entries: OrderedDict[str, _Entry] = OrderedDict()
        """By stream id, in order of expiry."""
        self._digests = DigestTable()
        self._digest_count = 0
        network.subscribe(StreamLocation, self._record_location)
        network.subscribe(PrefillLocation, self._record_prefill)
        network.subscribe(CachedPrefixes, self._record_prefixes)
        network.subscribe(PrefixPageRequest, self._send_page)
        self._reader = PrefixReader(
            environment, network, context.nodes.stations, self._lifetime_s, self._add_page
        )

    @property
    def is_complete(self) -> bool:
        """Whether the entries from before this process's start have been read."""
        return self._reader.is_complete

    def announce_location(self, location: StreamLocation) -> None:
        self._record_location(self._environment.node_id, location)
        self._network.send_to_stations(location)

    def announce_prefill(self, source: RowSource) -> None:
        location = PrefillLocation(source)
        self._record_prefill(self._environment.node_id, location)
        self._network.send_to_stations(location)

    def find_prefill(self, stream_id: str) -> RowSource | None:
        """Return a copy of the source of announce_prefill, unless a lane has held the stream's rows since."""
        source = self._prefill_sources.get(stream_id)
        return replace(source) if source else None

    def announce_prefixes(
        self, location: StreamLocation, request: StreamRequest, token_ids: Sequence[int], is_running: bool
    ) -> None:
        """Offer the rows of all but the last of token_ids, and expire a stopped stream that they include."""
        row_count = len(token_ids) - 1
        if row_count < BLOCK_TOKEN_COUNT:
            return
        ends = {*range(0, row_count, BLOCK_TOKEN_COUNT), len(request.prompt_token_ids) - 1, row_count}
        hasher = _PrefixHasher(request, token_ids)
        digests = tuple(hasher.compute_digest(end) for end in sorted(ends) if end >= BLOCK_TOKEN_COUNT)
        if public_count := request.public_row_count:
            # With this digest, the scope finds the stream's rows after the public prefix has been removed.
            scoped_hasher = _PrefixHasher(replace(request, public_row_count=0), token_ids)
            digests = (scoped_hasher.compute_digest(public_count), *digests)
        superseded_ids = tuple(
            dict.fromkeys(
                stream_id
                for _, digest in self._list_matches(request, token_ids)
                for stream_id, entry in self._iterate_entries(digest)
                if entry.prefixes.digests[-1] == digest
                and not entry.prefixes.is_running
                and stream_id != location.stream_id
            )
        )
        for stream_id in superseded_ids:
            holders = self._entries[stream_id].prefixes.location.holders
            self._network.send_bundle({key: ExpireRows(stream_id) for group in holders for key in group})
        # The prompts of the superseded streams remain prefixes of this one.
        inherited = {
            digest
            for stream_id in (*superseded_ids, location.stream_id)
            if stream_id in self._entries
            for digest in self._entries[stream_id].prefixes.digests
        }.difference(digests)
        if inherited:
            # Their public_row_count may have been higher, and satellites would refuse those digests.
            public_request = replace(request, public_row_count=row_count)
            inherited.difference_update(list_prefix_digests(public_request, token_ids, BLOCK_TOKEN_COUNT))
        digests = (*digests[:-1], *sorted(inherited), digests[-1])
        prefixes = CachedPrefixes(location, digests, is_running, superseded_ids)
        self._record_prefixes(self._environment.node_id, prefixes)
        self._network.send_to_stations(prefixes)

    def find_rows(
        self,
        stream_id: str,
        request: StreamRequest,
        token_ids: Sequence[int],
        is_usable: LocationFilter = bool,
    ) -> PrefixMatch | None:
        """Return the stream's own rows, or else the longest cached prefix. Neither has the last position."""
        if location := self._locations.get(stream_id):
            return PrefixMatch(location, len(token_ids) - 1)
        return self.find_prefix(request, token_ids, is_usable)

    def find_prefix(
        self, request: StreamRequest, token_ids: Sequence[int], is_usable: LocationFilter
    ) -> PrefixMatch | None:
        """Return the longest cached prefix without the last position, at the latest usable location."""

        def find_location(digest: int) -> StreamLocation | None:
            entries = self._iterate_entries(digest)
            locations = (self._locations.get(key, entry.prefixes.location) for key, entry in entries)
            return next(filter(is_usable, locations), None)

        matches = self._list_matches(request, token_ids, lambda digest: find_location(digest) is not None)
        if not matches or (location := find_location(matches[-1][1])) is None:
            return None
        row_count, digest = matches[-1]
        return PrefixMatch(
            location, row_count, digest != self._entries[location.stream_id].prefixes.digests[-1]
        )

    def is_renewal_due(self, stream_id: str) -> bool:
        """Return whether a running stream must call announce_prefixes again, before its entry expires."""
        entry = self._entries.get(stream_id)
        return entry is not None and entry.expiry_time < self._environment.now + self._lifetime_s / 2

    def get_announcement_time(self, stream_id: str) -> float:
        """Return when the stream last called announce_prefixes, or -inf."""
        entry = self._entries.get(stream_id)
        return entry.expiry_time - self._lifetime_s if entry else -math.inf

    def has_recent_streams(self, digest: int, count: int, start_time: float) -> bool:
        """Return whether count streams have announced digest since start_time. A conversation counts once."""
        stream_id = next(islice(self._digests.iterate_streams(digest), count - 1, None), None)
        return stream_id is not None and self.get_announcement_time(stream_id) > start_time

    def count_shared_rows(self, stream_id: str, request: StreamRequest) -> int:
        """Return the length of the prompt's longest prefix that a stream other than stream_id has cached.

        That includes the streams that it has superseded, which it can do before its first token is saved.
        """

        def is_shared(digest: int) -> bool:
            entries = self._iterate_entries(digest)
            return any(key != stream_id or digest in entry.inherited_digests for key, entry in entries)

        return max(self._list_matches(request, request.prompt_token_ids, is_shared), default=(0,))[0]

    def find_model(self, request: StreamRequest, models: Iterable[str]) -> str | None:
        """Return the one of models that has a longer cached prefix of the prompt than all the others."""
        row_counts = {
            model: max(
                self._list_matches(replace(request, model=model), request.prompt_token_ids), default=(0,)
            )[0]
            for model in models
        }
        longest = [model for model, count in row_counts.items() if count == max(row_counts.values())]
        return longest[0] if len(longest) == 1 else None

    def _iterate_entries(self, digest: int) -> Iterator[tuple[str, _Entry]]:
        """Yield the stream id and the entry of each stream that has digest, the latest first."""
        return ((key, self._entries[key]) for key in self._digests.iterate_streams(digest))

    def _list_matches(
        self,
        request: StreamRequest,
        token_ids: Sequence[int],
        is_indexed: Callable[[int], bool] | None = None,
    ) -> list[tuple[int, int]]:
        """Return the row count and the digest of each indexed prefix in the last block that has one.

        Earlier blocks may have none, if the public prefixes have changed. A stream from before such a change
        may also end in the block after public_row_count, while no stream has cached the public rows.
        """
        is_indexed = is_indexed or (lambda digest: any(self._iterate_entries(digest)))
        self._expire_entries()
        block_digests = list(list_prefix_digests(request, token_ids[:-1], BLOCK_TOKEN_COUNT))
        while block_digests and not is_indexed(block_digests[-1]):
            block_digests.pop()
        hasher, block_end = _PrefixHasher(request, token_ids), len(block_digests) * BLOCK_TOKEN_COUNT
        starts = sorted({block_end, max(block_end, request.public_row_count)} - {0})
        ends = (end for row in starts for end in range(row, min(row + BLOCK_TOKEN_COUNT, len(token_ids))))
        digests = ((end, hasher.compute_digest(end)) for end in ends)
        return [(end, digest) for end, digest in digests if is_indexed(digest)]

    def _record_prefill(self, _station: int, location: PrefillLocation) -> None:
        self._prefill_sources.pop(location.source.stream_id, None)
        self._prefill_sources[location.source.stream_id] = location.source
        if len(self._prefill_sources) > MAX_PREFILL_COUNT:
            self._prefill_sources.popitem(last=False)

    def _record_location(self, _station: int, location: StreamLocation) -> None:
        self._prefill_sources.pop(location.stream_id, None)
        self._locations.pop(location.stream_id, None)
        self._locations[location.stream_id] = location
        if len(self._locations) > MAX_LOCATION_COUNT:
            self._locations.popitem(last=False)

    def _record_prefixes(self, station: int, prefixes: CachedPrefixes) -> None:
        previous = self._entries.get(prefixes.location.stream_id)
        inherited_digests = set(previous.inherited_digests if previous else ())
        for stream_id in prefixes.superseded_ids:
            if entry := self._entries.get(stream_id):
                inherited_digests.update(entry.prefixes.digests)
            self._remove_entry(stream_id)
            self._locations.pop(stream_id, None)
        stream_id = prefixes.location.stream_id
        self._record_location(station, prefixes.location)
        self._remove_entry(stream_id)
        self._add_entry(prefixes, self._lifetime_s, tuple(inherited_digests))
        self._expire_entries()

    def _send_page(self, station: int, request: PrefixPageRequest) -> None:
        page, digest_count = (
            PrefixPage(request.cursor, END_CURSOR if self._reader.is_complete else request.cursor, []),
            0,
        )
        cursors = ((entry.expiry_time, stream_id) for stream_id, entry in self._entries.items())
        for expiry_time, stream_id in sorted(cursor for cursor in cursors if cursor > request.cursor):
            prefixes = self._entries[stream_id].prefixes
            prefixes = replace(prefixes, location=self._locations.get(stream_id, prefixes.location))
            page.entries.append((prefixes, expiry_time - self._environment.now))
            page.next_cursor = expiry_time, stream_id
            digest_count += len(prefixes.digests)
            if digest_count >= PAGE_DIGEST_COUNT:
                break
        self._network.send(station, page)

    def _add_page(self, station: int, page: PrefixPage) -> None:
        new_entries = [entry for entry in page.entries if entry[0].location.stream_id not in self._entries]
        for prefixes, lifetime_s in new_entries:
            if prefixes.location.stream_id not in self._locations:
                self._record_location(station, prefixes.location)
            self._add_entry(prefixes, lifetime_s, ())
        if new_entries:
            self._entries = OrderedDict(sorted(self._entries.items(), key=lambda item: item[1].expiry_time))
            self._expire_entries()

    def _add_entry(
        self, prefixes: CachedPrefixes, lifetime_s: float, inherited_digests: tuple[int, ...]
    ) -> None:
        stream_id = prefixes.location.stream_id
        self._entries[stream_id] = _Entry(prefixes, self._environment.now + lifetime_s, inherited_digests)
        self._digests.add_stream(stream_id, prefixes.digests)
        self._digest_count += len(prefixes.digests)

    def _expire_entries(self) -> None:
        while self._entries:
            stream_id, entry = next(iter(self._entries.items()))
            if entry.expiry_time > self._environment.now and self._digest_count <= MAX_DIGEST_COUNT:
                return
            self._remove_entry(stream_id)

    def _remove_entry(self, stream_id: str) -> None:
        if entry := self._entries.pop(stream_id, None):
            self._digest_count -= len(entry.prefixes.digests)
            self._digests.remove_stream(stream_id, entry.prefixes.digests)
