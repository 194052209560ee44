"""The runs whose KV rows this satellite holds, and the mirrors and copies that keep those rows complete."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from math import inf
from typing import Final

from msgspec.structs import replace

from orbitmesh.model import steps
from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.decode_messages import PassDeclined
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.holder_messages import (
    HolderAbsent,
    HoldRows,
    RefusedLayers,
    RowsHeld,
    RunIdle,
    WorkerChain,
)
from orbitmesh.protocol.kv_messages import Mirror, RowSource
from orbitmesh.protocol.prefill_messages import PrefillPlan
from orbitmesh.protocol.run_messages import CloseRun, RunFailed, RunRejected
from orbitmesh.protocol.streams import StreamError
from orbitmesh.routing.network import Network
from orbitmesh.satellite.kv.kv_cache import MEMORY_FULL, KvCache, StreamRows
from orbitmesh.satellite.kv.row_transfer import RowCopy, RowTransfers
from orbitmesh.satellite.kv.run_lease import COPY_REPORT_INTERVAL_S, RUN_LEASE_S, RunLeases
from orbitmesh.satellite.message_checks import MessageChecks
from orbitmesh.satellite.weights.inventory import Inventory

MAX_SEEN_CHAIN_COUNT: Final = 256
IDLE_REPORT_DELAY_S: Final = 12.0
"""Exceeds the interval at which a station renews the leases of its open runs."""


class HeldRun:
    def __init__(
        self, station: int, request: HoldRows, stream: StreamRows, catalog: BlockCatalog, now: float
    ) -> None:
        self.run_id: Final = request.run_id
        self.station: Final = station
        self.stream: Final = stream
        self.catalog: Final = catalog
        """That of request.model."""
        self.request = request
        self.activity_time = now
        self.report_time = now
        self.row_copy: RowCopy | None = None
        self.sources: list[RowSource] = []
        """The station's sources that are copied after row_copy."""
        self.is_reply_owed = False
        """Whether row_copy is one that the station asked for."""

    def get_row_count(self, layers: Iterable[int]) -> int:
        """Return the number of leading positions whose rows are present in all of layers."""
        row_count: int = self.request.row_capacity
        for layer in layers:
            row_count = min(row_count, self.stream.layers[layer].row_count)
        return row_count


class HeldRuns:
    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, inventory: Inventory
    ) -> None:
        self.runs: dict[int, HeldRun] = {}
        self.open_handlers: list[Callable[[HeldRun], None]] = []
        """Called after each new request for a run."""
        self.close_handlers: list[Callable[[HeldRun], None]] = []
        self.checks = MessageChecks(context)
        self._environment = environment
        self._network = network
        self._inventory = inventory
        self._frame_row_count: int = context.costs.frame_row_count
        self._seen_chains: dict[tuple[int, int, float, int], None] = {}
        self._cache = KvCache(context)
        self._transfers = RowTransfers(environment, context, network, self._cache)
        self._transfers.find_owner = self._find_owner
        self._leases = RunLeases(environment, context, network, self._cache, self._close_idle_runs)
        inventory.switch_handlers.append(self._drop_runs)
        network.subscribe(HoldRows, self._handle_request)
        network.subscribe(WorkerChain, self._handle_chain)
        network.subscribe(CloseRun, self._handle_close)
        network.subscribe(Mirror, self.handle_mirror)
        network.subscribe(PassDeclined, self._report_absence)

    def get_status(self) -> dict[str, int]:
        copied_row_count = self._transfers.copied_row_count
        return {"run_count": len(self.runs), "copied_row_count": copied_row_count, **self._cache.get_status()}

    def record_tokens(self, run: HeldRun, position: int, token_ids: Sequence[int]) -> bool:
        """Record the ids, or fail the run and return False if they conflict or their rows do not fit."""
        error = self._reserve_tokens(run, position, token_ids)
        if error is not None:
            self._network.send(run.station, RunFailed(run.run_id, position, error))
        return error is None

    def create_mirrors(
        self, run: HeldRun, position: int, layers: Sequence[int], run_id: int, is_bulk: bool
    ) -> list[Mirror]:
        """Return the rows of position in as many frames as they need, for the holders of run_id."""
        token_ids, mirrors = run.stream.read_tokens(position, position + 1), []
        batch_size = self._transfers.chunk_row_count if is_bulk else self._frame_row_count
        for start in range(0, len(layers), batch_size):
            batch = layers[start : start + batch_size]
            rows = {layer: run.stream.layers[layer].read_rows(position, position + 1) for layer in batch}
            mirrors.append(Mirror(run_id, position, token_ids, rows, False, 0))
        return mirrors

    def fetch_rows(self, run: HeldRun, row_count: int, layers: Iterable[int], holders: Sequence[int]) -> None:
        """Copy the missing rows below row_count, unless a copy is in progress."""
        if run.row_copy is None:
            run.row_copy = self._copy_rows(run, _create_source(run, row_count, layers, holders))

    def _reserve_tokens(self, run: HeldRun, position: int, token_ids: Sequence[int]) -> StreamError | None:
        while True:
            error = self._cache.record_tokens(run.stream, position, token_ids)
            if error is not MEMORY_FULL or not self._evict_replica(run.request, position + len(token_ids)):
                return error

    def _evict_replica(self, request: HoldRows, end_position: int) -> bool:
        """Close the oldest replica's run and return True, if request is none and fits without replicas."""
        replicas = [run for run in self.runs.values() if run.request.is_replica and not request.is_replica]
        streams = [run.stream for run in replicas]
        if not (replicas and self._cache.can_fit_after_release(request, end_position, streams)):
            return False
        self._close_run(replicas[0], is_handover=True)
        return True

    def _handle_chain(self, _sender: int, chain: WorkerChain) -> None:
        """Each leg can duplicate a chain, so forwarded duplicates would grow exponentially along it."""
        workers = chain.next_workers
        key = (chain.request.run_id, chain.request.request_number, chain.start_time, len(workers))
        if key in self._seen_chains:
            return
        self._seen_chains[key] = None
        if len(self._seen_chains) > MAX_SEEN_CHAIN_COUNT:
            del self._seen_chains[next(iter(self._seen_chains))]
        if workers:
            self._network.send(workers[0], replace(chain, next_workers=workers[1:]))
        if isinstance(chain.request, CloseRun):
            self._apply_close(chain.request)
        else:
            self._handle_request(chain.station, chain.request)

    def _handle_request(self, station: int, request: HoldRows) -> None:
        if self._leases.is_closed(request.run_id, request.request_number):
            return
        if not self.checks.is_valid_hold(request, self._cache.get_stream(request.stream_id)):
            self._network.count_malformed_message()
            return
        if request.prefill:
            request = replace(request, layers=request.prefill.list_layers(self._environment.node_id))
        known = self.runs.get(request.run_id)
        run: HeldRun | RunRejected
        if known is None or request.request_number > known.request.request_number:
            run = self._open_run(station, request)
        else:
            run = known
        if isinstance(run, RunRejected):
            self._network.send(station, run)
        else:
            run.activity_time = self._environment.now
            self._report_rows(run, is_overdue=False)

    def _open_run(self, station: int, request: HoldRows) -> HeldRun | RunRejected:
        """Start the run, or apply a later request to it."""
        block_ids, catalog = map(steps.get_attention_block_id, request.layers), self._inventory.catalog
        if catalog is None or request.model != self._inventory.model:
            return RunRejected(request.run_id, 0)
        if not self._inventory.get_ready_plans() or any(
            self._inventory.get_block(key) is None for key in block_ids
        ):
            return RunRejected(request.run_id, 0)
        stream = self._cache.acquire_stream(request, request.layers)
        while stream is None and self._evict_replica(request, 0):
            stream = self._cache.acquire_stream(request, request.layers)
        if stream is None:
            return RunRejected(request.run_id, 0, is_memory_full=True)
        run = self.runs.get(request.run_id)
        new_layers = [layer for layer in request.layers if run is None or layer not in run.request.layers]
        if run is None:
            run = self.runs[request.run_id] = HeldRun(
                station, request, stream, catalog, self._environment.now
            )
        else:
            self._cache.release_stream(stream, 0.0)
            run.request = request
        if not self.record_tokens(run, 0, request.token_ids):
            self._close_run(run, is_handover=True)
            return RunRejected(request.run_id, 0)
        if request.prefill:
            run.sources += _list_worker_sources(request, request.prefill, new_layers)
        elif request.source:
            # The workers of a prefill are a slower source of a long prefix than the present one.
            copy = run.row_copy
            if not (
                request.source.awaits_prefill and run.is_reply_owed and copy is not None and copy.is_long
            ):
                self._cancel_copy(run)
            run.sources = [request.source]
        self._start_copy(run)
        for handler in self.open_handlers:
            handler(run)
        self._transfers.review_waiting_requests(request.stream_id)
        return run

    def _find_owner(self, stream: StreamRows, layer: int) -> int | None:
        """Return the owner of the layer's rows in the stream's latest prefill that is open here."""
        owner: int | None = None
        for run in self.runs.values():
            if run.stream is stream and run.request.prefill is not None:
                owner = run.request.prefill.list_holders(layer)[0]
        return owner

    def _start_copy(self, run: HeldRun) -> None:
        """Start on the next of the station's sources that has missing rows, unless a copy is in progress."""
        while run.row_copy is None and run.sources:
            run.row_copy = self._copy_rows(run, run.sources.pop(0))
            run.is_reply_owed = run.row_copy is not None

    def _copy_rows(self, run: HeldRun, source: RowSource) -> RowCopy | None:
        return self._transfers.start_copy(run.stream, source, partial(self._handle_copy, run))

    def _cancel_copy(self, run: HeldRun) -> None:
        if run.row_copy:
            run.row_copy.cancel()
        run.row_copy, run.is_reply_owed = None, False

    def _handle_copy(self, run: HeldRun, is_finished: bool) -> None:
        now, is_reply_owed = self._environment.now, run.is_reply_owed
        if is_finished:
            if is_reply_owed and run.request.prefill is None and run.row_copy and run.row_copy.refused_layers:
                layers = tuple(sorted(run.row_copy.refused_layers))
                self._network.send(run.station, RefusedLayers(run.run_id, run.request.request_number, layers))
            run.row_copy, run.is_reply_owed = None, False
            self._start_copy(run)
        if is_reply_owed:
            run.activity_time = now  # A worker repeats its own fetches, which must not renew the lease.
            is_overdue = now - run.report_time > COPY_REPORT_INTERVAL_S
            if is_finished or is_overdue:
                self._report_rows(run, is_overdue)

    def _report_rows(self, run: HeldRun, is_overdue: bool) -> None:
        request, is_copying = run.request, run.is_reply_owed or bool(run.sources)
        row_count = run.get_row_count(request.layers)
        if request.prefill and not (is_overdue if is_copying else row_count < request.prefill.start_position):
            return
        run.report_time = self._environment.now
        total_count = sum(run.stream.layers[layer].row_count for layer in request.layers)
        reply = RowsHeld(run.run_id, request.request_number, row_count, is_copying, total_count)
        self._network.send(run.station, reply)

    def handle_mirror(self, sender: int, mirror: Mirror) -> None:
        run = self.runs.get(mirror.run_id)
        if run is None:
            self._network.send(sender, PassDeclined(mirror.run_id, mirror.position))
        elif not self.checks.is_valid_mirror(mirror, run.stream):
            self._network.count_malformed_message()
        elif (error := self._reserve_tokens(run, mirror.position, mirror.token_ids)) is not None:
            # A mirror without memory costs only redundancy. The next Mirror is declined.
            if error is not MEMORY_FULL:
                self._network.send(run.station, RunFailed(run.run_id, mirror.position, error))
            self._close_run(run, is_handover=True)
        else:
            run.activity_time = self._environment.now
            for layer, data in mirror.rows.items():
                run.stream.layers[layer].write_rows(mirror.position, data)
            if run.get_row_count(run.request.layers) < mirror.position:
                if run.is_reply_owed and not run.sources:
                    # The station's copy may end before this row, and its reply must wait for those between.
                    run.sources = [_create_source(run, mirror.position, run.request.layers, [sender])]
                self.fetch_rows(run, mirror.position, run.request.layers, [sender])

    def _report_absence(self, sender: int, decline: PassDeclined) -> None:
        run = self.runs.get(decline.run_id)
        if run is not None and run.request.prefill is None:
            self._network.send(run.station, HolderAbsent(run.run_id, sender))

    def _handle_close(self, station: int, request: CloseRun) -> None:
        """A station closes one worker only if it has forgotten the run, and so the other workers."""
        run = self.runs.get(request.run_id)
        workers = dict.fromkeys(run.request.prefill.workers if run and run.request.prefill else ())
        self._handle_chain(station, WorkerChain(station, request, tuple(workers), self._environment.now))

    def _apply_close(self, request: CloseRun) -> None:
        self._leases.record_close(request)
        run = self.runs.get(request.run_id)
        if run and run.request.request_number <= request.request_number:
            self._close_run(run, request.is_handover)

    def _close_run(self, run: HeldRun, is_handover: bool) -> None:
        del self.runs[run.run_id]
        self._cancel_copy(run)
        for handler in self.close_handlers:
            handler(run)
        self._transfers.review_waiting_requests(run.request.stream_id)
        self._leases.release_stream(run.stream, is_handover, is_spare=run.request.is_replica)

    def _drop_runs(self) -> None:
        """The runs and rows belong to the previous model."""
        for run in list(self.runs.values()):
            self._close_run(run, is_handover=False)
        self._cache.expire_streams(inf)

    def _close_idle_runs(self) -> None:
        for run in list(self.runs.values()):
            idle_s = self._environment.now - run.activity_time
            if idle_s > RUN_LEASE_S:
                self._close_run(run, is_handover=False)
            elif idle_s > IDLE_REPORT_DELAY_S:
                self._network.send(run.station, RunIdle(run.run_id))


def _create_source(run: HeldRun, row_count: int, layers: Iterable[int], holders: Sequence[int]) -> RowSource:
    pending_count = row_count - run.stream.count_known_tokens(row_count)
    return RowSource(run.request.stream_id, row_count, dict.fromkeys(layers, tuple(holders)), pending_count)


def _list_worker_sources(request: HoldRows, plan: PrefillPlan, layers: list[int]) -> list[RowSource]:
    """A worker that takes over a layer first copies what the earlier workers have, and then the prefix."""
    holders = {layer: plan.earlier_workers[layer] for layer in layers} if plan.earlier_workers else {}
    sources = [RowSource(request.stream_id, len(request.token_ids), holders)]
    return [*sources, request.source.select_layers(layers)] if request.source else sources
