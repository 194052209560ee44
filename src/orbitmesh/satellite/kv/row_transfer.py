"""Copying of KV rows between satellites.

Simultaneous copies of one prefix share the work. On a satellite, one copy follows another and takes its
pages. Between satellites, each pulls from its nearest peer on the way to the source, so they form a tree.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from math import inf
from typing import Final

from msgspec import structs

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import ROUTE_HOP_COUNT, Cancellable, Environment, is_host_saturated
from orbitmesh.protocol.kv_messages import (
    MAX_PRIORITY_ROW_COUNT,
    PrefixName,
    RowPeers,
    RowRange,
    RowSource,
    RowsRefusal,
    RowsReply,
    RowsRequest,
)
from orbitmesh.routing.network import Network
from orbitmesh.satellite.kv.kv_cache import KvCache, StreamRows, get_backup_id
from orbitmesh.satellite.kv.layer_rows import PAGE_ROW_COUNT
from orbitmesh.satellite.kv.prefix_readers import PrefixReaders
from orbitmesh.satellite.kv.run_lease import HANDOVER_CACHE_S
from orbitmesh.satellite.message_checks import MessageChecks

CHUNK_BYTES: Final = 304 * 1024
"""The largest full size of one reply. At 1 Gbit/s it has left a pair's link before a step's next piece is
ready. A slow link takes fewer rows."""
WINDOW_SIZE: Final = 12
"""The outstanding chunks of a copy, beside those that fill its route."""
MAX_WINDOW_SIZE: Final = 64
"""Four copies over one link then fit its bulk queue."""
OWNER_WINDOW_SIZE: Final = 6
"""The window of a long prefix's single layer. The owners of all other layers use the same links at once."""
LATE_WINDOW_SIZE: Final = 1
"""The window on a saturated host, where relayed chunks would take the CPU from tokens."""
IDLE_TIMEOUT_S: Final = 1.0
MAX_IDLE_TIMEOUT_S: Final = 4.0
"""Replies after a timeout show congestion, and double that timeout once, up to this."""
MAX_TIMEOUT_COUNT: Final = 3
MAX_OVERTAKEN_COUNT: Final = 16
"""A request that this many later ones have overtaken counts as lost. It would otherwise narrow the window,
and stop the peers behind it, for as long as other replies postpone the timeout."""
UNRESPONSIVE_S: Final = 10.0
"""A holder that let a request time out is asked last for this time."""
PLAN_TIMEOUT_S: Final = 1.5
"""How long a request that has overtaken its prefill's plan waits for it."""
MAX_FORWARD_COUNT: Final = 4
"""Two workers with different versions of a plan can each take the other for a layer's owner."""


@dataclass
class Chunk:
    layer: int
    first_row: int
    end_row: int
    holders: tuple[int, ...]
    """The holders that may still have these rows, in the order in which they are asked."""
    overtaken_count: int = 0
    """The later requests to the same holder that were answered before this one."""


class RowTransfers:
    """Serves this satellite's rows, and routes replies to the copies in progress."""

    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, cache: KvCache
    ) -> None:
        self.environment = environment
        self.network = network
        self.chunk_row_count = min(
            max(1, CHUNK_BYTES // context.costs.kv_row_bytes), context.costs.background_row_count
        )
        self._chunk_s: float = context.costs.get_transmission_time(
            self.chunk_row_count * context.costs.kv_row_bytes
        )
        self.copies: dict[int, RowCopy] = {}
        """By request id."""
        self.open_copies: list[RowCopy] = []
        self.copied_row_count = 0
        self.timeout_times: dict[int, float] = {}
        """By holder, when a request to it last timed out."""
        self.find_owner: Callable[[StreamRows, int], int | None] = lambda _stream, _layer: None
        """Returns the worker that is computing a stream's rows of a layer, if this satellite knows one."""
        self._waiting_requests: dict[int, tuple[int, RowsRequest]] = {}
        """By request id, the sender and the request of each range whose rows are being computed here."""
        self._early_requests: list[tuple[int, RowsRequest]] = []
        """They have overtaken their prefill's plan."""
        self._cache = cache
        self._read_cache_s: float = min(HANDOVER_CACHE_S, context.scenario.service.prefix_cache_s)
        """Rows stay this long after each read, so that they outlast a copy of any duration."""
        self._readers = PrefixReaders(environment, network)
        self.checks = MessageChecks(context)
        network.subscribe(RowsRequest, self._handle_request)
        network.subscribe(RowsReply, self._handle_reply)
        network.subscribe(RowsRefusal, self._handle_refusal)
        network.subscribe(RowPeers, self._handle_peers)

    def start_copy(
        self, stream: StreamRows, source: RowSource, handle_progress: Callable[[bool], None]
    ) -> "RowCopy | None":
        """Copy the rows that stream lacks. Return None if no remote rows are needed.

        handle_progress(is_finished) runs after each reply that brings rows, and at the end.
        """
        self._cache.share_rows(stream, source, list(source.holders))
        known_count, size = source.row_count - source.pending_count, self.chunk_row_count
        chunks = deque(
            Chunk(layer, first_row, min(first_row + size, end_row), remote_holders)
            for start_row, end_row in ((0, known_count), (known_count, source.row_count))
            for layer, holders in source.holders.items()
            if (remote_holders := tuple(holder for holder in holders if holder != self.environment.node_id))
            for first_row in range(max(start_row, stream.layers[layer].row_count), end_row, size)
        )
        if not chunks:
            return None
        page_count, prefix = min(known_count // PAGE_ROW_COUNT, len(stream.page_digests)), None
        if page_count and self._cache.get_stream(source.stream_id) is not stream:
            prefix = PrefixName(page_count - 1, stream.page_digests[page_count - 1])
        return RowCopy(self, stream, source, prefix, chunks, handle_progress)

    def get_window_size(self, holder: int) -> int:
        """Return the number of outstanding chunks with which a copy from holder uses a link's whole rate."""
        round_trip_s = 2 * self.network.get_route_delay(holder)
        return int(min(WINDOW_SIZE + round_trip_s / self._chunk_s, MAX_WINDOW_SIZE))

    def get_holder_rank(self, holder: int) -> float:
        """Return a sort key that is equal for responsive holders, and highest for the latest timeout."""
        time = self.timeout_times.get(holder, -inf)
        return time if self.environment.now - time < UNRESPONSIVE_S else -inf

    def review_waiting_requests(self, stream_id: str) -> None:
        """Call after a change of find_owner. A request whose rows will not come is forwarded or answered."""
        for early in [item for item in self._early_requests if item[1].stream_id == stream_id]:
            self._serve_early_request(early)
        for request_id, (sender, request) in list(self._waiting_requests.items()):
            stream = self._cache.get_stream(stream_id) if request.stream_id == stream_id else None
            if stream and self.find_owner(stream, request.ranges[0].layer) != self.environment.node_id:
                del self._waiting_requests[request_id]
                self._serve_rows(sender, request)

    def _choose_stream(self, request: RowsRequest, prefix: PrefixName) -> str:
        """Return the id of the stream with the most rows of prefix. The named one wins a tie."""
        layer, end_row = request.ranges[0].layer, request.ranges[0].end_row
        best_id, best_rank = request.stream_id, (0, False, False)
        for stream_id in self._cache.list_streams_with_page(prefix.page_index, prefix.digest):
            stream = self._cache.streams[stream_id]
            if layer in stream.layers:
                row_count = min(stream.layers[layer].row_count, end_row)
                rank = (row_count, stream_id == request.stream_id, self._is_copying(stream))
                if rank > best_rank:
                    best_id, best_rank = stream_id, rank
        return best_id

    def _is_copying(self, stream: StreamRows) -> bool:
        return any(copy.stream is stream for copy in self.open_copies)

    def _handle_request(self, sender: int, request: RowsRequest) -> None:
        if (prefix := request.prefix) is not None and request.ranges:
            request = structs.replace(request, stream_id=self._choose_stream(request, prefix))
            if request.copied_layers and not request.earlier_senders:
                self._readers.add_reader((prefix, request.copied_layers), sender)
        stream = self._cache.get_stream(request.stream_id)
        if request.awaits_prefill and (
            stream is None
            or any(
                part.layer not in stream.layers and self.find_owner(stream, part.layer) is None
                for part in request.ranges
            )
        ):
            self._early_requests.append((sender, request))
            time = self.environment.now + PLAN_TIMEOUT_S
            self.environment.call_at(time, self._serve_early_request, (sender, request))
        else:
            self._serve_rows(sender, request)

    def _serve_early_request(self, early: tuple[int, RowsRequest]) -> None:
        if early in self._early_requests:
            self._early_requests.remove(early)
            self._serve_rows(early[0], early[1])

    def _serve_rows(self, sender: int, request: RowsRequest) -> None:
        stream = self._cache.get_stream(request.stream_id)
        if not self.checks.is_valid_rows_request(request, stream):
            self.network.count_malformed_message()
            return
        senders = (*request.earlier_senders, sender)
        requester = senders[0]
        refused_ids: list[int] = []
        forwarded_ranges: defaultdict[int, list[RowRange]] = defaultdict(list)
        for part in request.ranges:
            if stream is None or not stream.has_chain_digest(part.digest_row_count, part.chain_digest):
                refused_ids.append(part.request_id)
            elif self._has_longer_backup(request.stream_id, stream, part):
                self._send_rows(requester, get_backup_id(request.stream_id), part, request.is_multipath)
            elif (owner := self._find_awaited_owner(request, stream, part)) is not None:
                if owner == self.environment.node_id:
                    single = structs.replace(request, ranges=[part])
                    self._waiting_requests[part.request_id] = (sender, single)
                    serve_rows = partial(self._serve_waiting_request, part.request_id)
                    stream.layers[part.layer].wait_for_rows(part.end_row, serve_rows)
                else:
                    forwarded_ranges[owner].append(part)
            elif part.layer not in stream.layers:
                refused_ids.append(part.request_id)
            elif stream.layers[part.layer].row_count < part.end_row and (
                part.digest_row_count <= stream.layers[part.layer].row_count
                or (request.may_wait and self._is_copying(stream))
            ):
                send_rows = partial(self._send_rows, requester, request.stream_id, part, request.is_multipath)
                stream.layers[part.layer].wait_for_rows(part.end_row, send_rows)
            elif stream.layers[part.layer].row_count > part.first_row:
                self._send_rows(requester, request.stream_id, part, request.is_multipath)
            else:
                refused_ids.append(part.request_id)
        if refused_ids:
            self.network.send(requester, RowsRefusal(refused_ids, stream is not None))
        for owner, ranges in forwarded_ranges.items():
            self.network.send(owner, structs.replace(request, ranges=ranges, earlier_senders=senders))

    def _find_awaited_owner(self, request: RowsRequest, stream: StreamRows, part: RowRange) -> int | None:
        """Return the worker that will have the rows of part, if a prefill has yet to bring them here."""
        rows = stream.layers.get(part.layer)
        if not request.awaits_prefill or (rows is not None and rows.row_count >= part.end_row):
            return None
        return (
            self.find_owner(stream, part.layer) if len(request.earlier_senders) < MAX_FORWARD_COUNT else None
        )

    def _serve_waiting_request(self, request_id: int) -> None:
        if waiting := self._waiting_requests.pop(request_id, None):
            self._serve_rows(waiting[0], waiting[1])

    def _has_longer_backup(self, stream_id: str, stream: StreamRows, part: RowRange) -> bool:
        """Return whether the backup has more rows of part than stream, computed from the same token ids."""
        backup = self._cache.get_stream(get_backup_id(stream_id))
        if backup is None or part.layer not in backup.layers or part.digest_row_count < part.end_row:
            return False
        row_count = min(backup.layers[part.layer].row_count, part.end_row)
        own_count = stream.layers[part.layer].row_count if part.layer in stream.layers else 0
        is_longer = row_count > max(own_count, part.first_row)
        return is_longer and backup.get_chain_digest(row_count) == stream.get_chain_digest(row_count)

    def _send_rows(self, requester: int, stream_id: str, part: RowRange, is_multipath: bool) -> None:
        stream = self._cache.get_stream(stream_id)
        assert stream is not None
        stream.expiry_time = max(stream.expiry_time, self.environment.now + self._read_cache_s)
        layer = stream.layers[part.layer]
        end_row = max(min(part.end_row, layer.row_count), part.first_row)
        row_count, is_pending = end_row - part.first_row, part.digest_row_count < part.end_row
        token_ids = stream.read_tokens(part.first_row, end_row) if is_pending else ()
        reply = RowsReply(part.request_id, row_count, layer.read_rows(part.first_row, end_row), token_ids)
        is_bulk = row_count > MAX_PRIORITY_ROW_COUNT or row_count == self.chunk_row_count
        self.network.send(requester, reply, is_bulk=is_bulk and not part.is_probe, is_multipath=is_multipath)

    def _handle_reply(self, holder: int, reply: RowsReply) -> None:
        copy = self.copies.get(reply.request_id)
        if copy and not copy.is_valid_reply(reply):
            self.network.count_malformed_message()
        elif copy:
            self.copied_row_count += reply.row_count
            copy.handle_reply(holder, reply)

    def _handle_refusal(self, holder: int, refusal: RowsRefusal) -> None:
        copies = [self.copies[key] for key in refusal.request_ids if key in self.copies]
        if copies:
            copies[0].handle_refusal(holder, refusal)

    def _handle_peers(self, _holder: int, message: RowPeers) -> None:
        if not self.checks.are_satellites(message.peers):
            self.network.count_malformed_message()
            return
        for copy in self.open_copies:
            copy.choose_peer(message)


class RowCopy:
    """A windowed pull of one stream's rows. It skips the rows that no holder has."""

    def __init__(
        self,
        transfers: RowTransfers,
        stream: StreamRows,
        source: RowSource,
        prefix: PrefixName | None,
        chunks: deque[Chunk],
        handle_progress: Callable[[bool], None],
    ) -> None:
        self._transfers = transfers
        self.stream = stream
        self._source = source
        self._prefix = prefix
        """Set if the rows are another stream's."""
        self._peer = -1
        """A satellite that is making the same copy, and is asked before the source's holders."""
        self._is_in_tree = prefix is not None and source.is_tree_length and len(chunks) > WINDOW_SIZE
        """Whether other copies of the prefix may wait for this one."""
        self._is_announced = not self._is_in_tree
        """Until the first reply, a long copy of a prefix requests one chunk, as it may get a peer."""
        self._leader: RowCopy | None = None
        """A copy on this satellite that brings the same pages. This one requests nothing until that ends."""
        self._due_time = transfers.environment.now + source.pending_s
        self._chunks = chunks
        self._handle_progress = handle_progress
        self._requests: dict[int, Chunk] = {}
        self._overdue_requests: dict[int, Chunk] = {}
        """Their chunks are requested again, but a late reply is still used."""
        self._end_rows: dict[tuple[int, int], int] = {}
        """By (holder, layer), the first row that the holder lacked. It is asked for no later one."""
        self._timeout_s = self._expired_timeout_s = IDLE_TIMEOUT_S
        self._timeout_count = 0
        is_owner = len(source.holders) == 1 and self._is_in_tree
        self._window_limit = self._max_window_size = OWNER_WINDOW_SIZE if is_owner else MAX_WINDOW_SIZE
        """As in TCP, 1 after a timeout and 1 more per reply, so that congestion causes few duplicates."""
        self._window_sizes: dict[int, int] = {}
        """By holder, the result of get_window_size."""
        self._timer: Cancellable | None = None
        self._deadline = inf
        """Of the outstanding requests. Each reply postpones it, and the timer follows only when it fires."""
        self.refused_layers: set[int] = set()
        """Those with rows that every holder has said that it lacks, as opposed to a timeout."""
        transfers.open_copies.append(self)
        self._start_requests()

    @property
    def is_long(self) -> bool:
        """Whether it is part of a tree or more than a window of rows remains, and all rows are computed."""
        is_long = self._is_in_tree or len(self._chunks) > MAX_WINDOW_SIZE
        return is_long and not self._source.awaits_prefill

    def choose_peer(self, message: RowPeers) -> None:
        """Prefer a peer or a mirror that is nearer than the members. It may wait, so the timeout doubles."""
        layers = self._source.holders
        if self._leader or (message.prefix, message.copied_layers) != (self._prefix, tuple(layers)):
            return
        holders, node_id = next(iter(layers.values())), self._transfers.environment.node_id
        # A pipeline's many owners would crowd a mirror's outer link, by which the lanes get their rows.
        sources = holders if len(layers) > 1 else holders[:2]
        candidates = [key for key in (*sources, *message.peers) if key != node_id]
        peer = min(candidates, key=self._transfers.network.get_route_delay, default=self._peer)
        if peer != self._peer and peer not in holders[:2]:
            for chunk in self._chunks:
                chunk.holders = (peer, *(key for key in chunk.holders if key not in (peer, self._peer)))
            self._peer, self._timeout_s = peer, max(self._timeout_s, 2 * IDLE_TIMEOUT_S)

    def cancel(self) -> None:
        if self._timer:
            self._timer.cancel()
        environment, open_copies = self._transfers.environment, self._transfers.open_copies
        if self in open_copies:
            open_copies.remove(self)
        for copy in open_copies:
            if copy._leader is self:
                copy._timer = environment.call_at(environment.now, copy._start_requests)
        self._leader, self._deadline = None, inf
        for request_id in [*self._requests, *self._overdue_requests]:
            del self._transfers.copies[request_id]
        self._requests.clear()
        self._overdue_requests.clear()

    def is_valid_reply(self, reply: RowsReply) -> bool:
        chunk = self._requests.get(reply.request_id) or self._overdue_requests[reply.request_id]
        is_pending = chunk.end_row > self._source.row_count - self._source.pending_count
        return (
            reply.row_count <= chunk.end_row - chunk.first_row
            and len(reply.rows) == reply.row_count * self._transfers.checks.row_bytes
            and len(reply.token_ids) == is_pending * reply.row_count
        )

    def handle_reply(self, holder: int, reply: RowsReply) -> None:
        if reply.request_id in self._requests and not self._source.awaits_prefill:
            self._repeat_overtaken_requests(holder, reply.request_id)
        chunk = self._finish_request(holder, reply.request_id, reply.row_count)
        # The rows of other token ids are not copied. The next pass or OpenRun reports the conflict.
        if reply.row_count and self.stream.record_tokens(chunk.first_row, reply.token_ids):
            self.stream.layers[chunk.layer].write_rows(chunk.first_row, reply.rows)
            self._timeout_count = 0
            self._window_limit = min(self._window_limit + 1, self._max_window_size)
            for copy in [item for item in self._transfers.open_copies if item.stream is not self.stream]:
                copy._take_pages(self.stream, chunk.layer)
            self._handle_progress(False)
        self._send_requests()

    def handle_refusal(self, holder: int, refusal: RowsRefusal) -> None:
        for request_id in reversed(refusal.request_ids):
            if request_id in self._requests or request_id in self._overdue_requests:
                self._finish_request(holder, request_id, 0)
        if not refusal.has_stream:
            for layer in self._source.holders:
                self._record_end_row(holder, layer, 0)
        self._send_requests()

    def _start_requests(self) -> None:
        self._leader = next((copy for copy in self._transfers.open_copies if self._should_follow(copy)), None)
        if self._leader is None:
            self._send_requests()

    def _should_follow(self, other: "RowCopy") -> bool:
        """Return whether most of the rows that other has yet to bring are missing pages of this copy."""
        layers, other_holders = self._source.holders, other._source.holders
        if (
            other.stream is self.stream
            or other._leader is not None
            or not layers.keys() <= other_holders.keys()
        ):
            return False
        layer = next(iter(layers))
        if self._prefix is None and layers[layer][:1] != other_holders[layer][:1]:
            return False  # The holder of other may itself be waiting for this stream's rows.
        end_row = other._source.row_count
        common_count = min(self.stream.count_common_rows(other.stream), self._source.row_count, end_row)
        missing_count = common_count - min(self.stream.layers[key].row_count for key in layers)
        is_useful = missing_count >= max(PAGE_ROW_COUNT, end_row - common_count)
        return is_useful and len(layers) * 2 > len(other_holders)

    def _take_pages(self, origin: StreamRows, layer: int) -> None:
        """Any copy takes the pages that another brings, and skips their chunks."""
        if layer in self._source.holders:
            rows = self.stream.layers[layer]
            row_count = rows.row_count
            origin.layers[layer].seal_pages(0)
            rows.seal_pages(self._source.row_count)
            if rows.row_count > row_count:
                self._handle_progress(False)

    def _repeat_overtaken_requests(self, holder: int, answered_id: int) -> None:
        lost_ids: list[int] = []
        for request_id, chunk in self._requests.items():
            if request_id == answered_id:
                break
            chunk.overtaken_count += chunk.holders[0] == holder
            if chunk.overtaken_count == MAX_OVERTAKEN_COUNT:
                lost_ids.append(request_id)
        for request_id in reversed(lost_ids):
            chunk = self._overdue_requests[request_id] = self._requests.pop(request_id)
            self._chunks.appendleft(replace(chunk, overtaken_count=0))

    def _finish_request(self, holder: int, request_id: int, row_count: int) -> Chunk:
        """Queue the chunk's rows after row_count for its next holder, and return the chunk."""
        del self._transfers.copies[request_id]
        is_late = request_id in self._overdue_requests
        chunk = (self._overdue_requests if is_late else self._requests).pop(request_id)
        first_missing_row = chunk.first_row + row_count
        if is_late:
            self._timeout_s = min(2 * self._expired_timeout_s, MAX_IDLE_TIMEOUT_S)
        elif first_missing_row < chunk.end_row:
            self._record_end_row(holder, chunk.layer, first_missing_row)
            self._chunks.appendleft(Chunk(chunk.layer, first_missing_row, chunk.end_row, chunk.holders[1:]))
        return chunk

    def _record_end_row(self, holder: int, layer: int, row: int) -> None:
        """With may_wait, the first holder copies these rows too, and may not have been told so yet."""
        if not (self._source.may_wait and holder in self._source.holders[layer][:1]):
            self._end_rows[holder, layer] = min(row, self._end_rows.get((holder, layer), row))

    def _get_next_chunk(self) -> Chunk | None:
        """Return the first of _chunks, after dropping those that have arrived or have no holder left."""
        while self._chunks:
            chunk = self._chunks[0]
            if self._end_rows:
                chunk.holders = tuple(
                    holder
                    for holder in chunk.holders
                    if chunk.first_row < self._end_rows.get((holder, chunk.layer), chunk.end_row)
                )
            if self.stream.layers[chunk.layer].row_count < chunk.end_row:
                if chunk.holders:
                    return chunk
                self.refused_layers.add(chunk.layer)
            self._chunks.popleft()
        return None

    def _start_timer(self) -> None:
        self._timer = self._transfers.environment.call_at(self._deadline, self._handle_timer, self._deadline)

    def _handle_timer(self, time: float) -> None:
        if time < self._deadline:
            self._start_timer()
            return
        environment = self._transfers.environment
        if (delay_s := ROUTE_HOP_COUNT * environment.reply_delay_s) > self._timeout_s:
            # The replies wait for this host's cores, and repeated requests would lengthen that wait.
            self._deadline = environment.now + min(delay_s, MAX_IDLE_TIMEOUT_S)
            self._start_timer()
            return
        self._deadline = inf
        self._timeout_count += 1
        self._expired_timeout_s, self._window_limit = self._timeout_s, 1
        for chunk in self._requests.values():
            self._transfers.timeout_times[chunk.holders[0]] = self._transfers.environment.now
        self._chunks.extendleft(reversed(self._requests.values()))
        self._overdue_requests.update(self._requests)
        self._requests.clear()
        if self._timeout_count == MAX_TIMEOUT_COUNT:
            self._chunks.clear()
        elif (head := self._get_next_chunk()) is not None and head.end_row > head.first_row + 1:
            # The next request is a probe, which has one row.
            self._chunks[0] = replace(head, first_row=head.first_row + 1)
            self._chunks.appendleft(replace(head, end_row=head.first_row + 1))
        self._send_requests()

    def _get_window_size(self, holder: int) -> int:
        if is_host_saturated(self._transfers.environment):
            return LATE_WINDOW_SIZE
        if holder not in self._window_sizes:
            self._window_sizes[holder] = self._transfers.get_window_size(holder)
        return min(self._window_sizes[holder], self._window_limit)

    def _send_requests(self) -> None:
        chunk = self._get_next_chunk()
        window_size = self._get_window_size(chunk.holders[0]) if chunk else 0
        copied_layers = () if self._is_announced else tuple(self._source.holders)
        if not self._is_announced:
            window_size, self._is_announced = 1, True
        if chunk is not None and 2 * (window_size - len(self._requests)) >= min(window_size, WINDOW_SIZE):
            self._send_batch(window_size, copied_layers)
        if not self._requests:
            self.cancel()
            self._handle_progress(True)
            return
        has_timer = self._deadline < inf
        now: float = self._transfers.environment.now
        self._deadline = max(now, self._due_time) + self._timeout_s
        if not has_timer:
            self._start_timer()

    def _send_batch(self, window_size: int, copied_layers: tuple[int, ...]) -> None:
        """Request the next chunks until window_size are outstanding."""
        ranges: dict[int, list[RowRange]] = {}
        source, request_id = self._source, self._transfers.environment.random.getrandbits(61)
        # A source with more rows than the public ones has this scope, and may have no public rows.
        is_public = source.row_count <= self.stream.public_row_count
        while len(self._requests) < window_size and (chunk := self._get_next_chunk()) is not None:
            self._chunks.popleft()
            if self._transfers.timeout_times:
                chunk.holders = tuple(sorted(chunk.holders, key=self._transfers.get_holder_rank))
            request_id += 1
            self._requests[request_id] = chunk
            self._transfers.copies[request_id] = self
            known_count = min(chunk.end_row, source.row_count - source.pending_count)
            digest = self.stream.get_chain_digest(known_count, is_public)
            is_probe = self._timeout_count > 0 and chunk.end_row == chunk.first_row + 1
            part = RowRange(
                request_id, chunk.layer, chunk.first_row, chunk.end_row, known_count, digest, is_probe
            )
            ranges.setdefault(chunk.holders[0], []).append(part)
        for holder, parts in ranges.items():
            may_wait, awaits_prefill = source.may_wait or holder == self._peer, source.awaits_prefill
            request = RowsRequest(
                source.stream_id,
                parts,
                may_wait,
                awaits_prefill,
                (),
                self._prefix,
                copied_layers,
                self._is_in_tree,
            )
            self._transfers.network.send(holder, request)
