"""Moves chunks through this satellite's stops, whose operations yield to decoding unless they are urgent."""

from collections.abc import Callable
from functools import partial
from typing import Final

from orbitmesh.errors import NumericRangeError
from orbitmesh.placement.bands.pipeline_shape import TASKS_PER_LAYER
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.run_messages import PromptLogprobs, RunFailed, RunRejected
from orbitmesh.protocol.streams import StreamError
from orbitmesh.protocol.tiers import PRIORITY_TIER
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.held_runs import HeldRuns
from orbitmesh.satellite.bands.prefill.entrance import Entrance
from orbitmesh.satellite.bands.prefill.prefill_run import PrefillRun, Stop, get_attention_task
from orbitmesh.satellite.bands.prefill.progress import ProgressReporter
from orbitmesh.satellite.bands.prefill.retransmission import ChunkSender
from orbitmesh.satellite.bands.prefill.stop_compute import StopComputer, StopResult
from orbitmesh.satellite.weights.block_store import MissingBlockError
from orbitmesh.satellite.weights.inventory import Inventory

MIN_FETCH_INTERVAL_S: Final = 0.02
MAX_FETCH_INTERVAL_S: Final = 0.5
"""A stop that lacks rows asks the layer's earlier owners at once, and then at intervals that double."""
MAX_RETURN_COUNT: Final = 4
"""The limit of PrefillChunk.return_count. Beyond it, neither of the layer's workers holds the quarters."""


class StopRunner:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        inventory: Inventory,
        held: HeldRuns,
        runs: dict[int, PrefillRun],
        handle_urgency_change: Callable[[], None],
    ) -> None:
        self.operation_total = 0
        self._environment = environment
        self._node_id: int = environment.node_id
        self._flops_per_s: float = context.scenario.board.gflops * 1e9
        self._network = network
        self._held = held
        self._handle_urgency_change = handle_urgency_change
        self.computer = StopComputer(environment, context, inventory)
        self.reporter = ProgressReporter(environment, network, context.model.shape.layer_count)
        self._sender = ChunkSender(network, runs, self.add_chunks)
        self._entrance = Entrance(environment, context, self._prepare_stop, self._start_operation)

    def follow_plan(self, run: PrefillRun) -> None:
        """Send on the chunks of the stops that have moved, and recover those that run.plan needs again."""
        chunks, run.deferred_chunks = run.deferred_chunks, []
        for stop in run.stops.values():
            if stop.running_chunk is not None and run.get_worker(stop.running_chunk) != self._node_id:
                stop.cancel_operation()
            chunks += [chunk for chunk in stop.chunks if run.get_worker(chunk) != self._node_id]
            stop.chunks = [chunk for chunk in stop.chunks if run.get_worker(chunk) == self._node_id]
        self._route_chunks(run, chunks)
        for stop in list(run.stops.values()):
            self.advance_stop(run, stop)
        self._sender.resend_lost_chunks(run)
        self.reporter.repeat_reports(run)

    def add_chunks(self, run: PrefillRun, chunks: list[PrefillChunk]) -> None:
        """Take those of chunks that are no duplicates."""
        new_chunks = [chunk for chunk in chunks if (chunk.position, chunk.task) not in run.seen_keys]
        for chunk in new_chunks:
            run.seen_keys.add((chunk.position, chunk.task))
        self._route_chunks(run, new_chunks)

    def close_run(self, run: PrefillRun) -> None:
        for stop in run.stops.values():
            stop.cancel_operation()
            if stop.fetch_timer is not None:
                stop.fetch_timer.cancel()
            stop.fetch_timer = None
            stop.chunks.clear()
            self.advance_stop(run, stop)
        run.deferred_chunks.clear()
        run.sent_chunks.clear()

    def _route_chunks(self, run: PrefillRun, chunks: list[PrefillChunk]) -> None:
        """Queue each chunk at its stop, or send it to its worker."""
        outgoing: list[PrefillChunk] = []
        stops: dict[int, Stop] = {}
        for chunk in chunks:
            if run.get_worker(chunk) == self._node_id and self._must_return(chunk):
                chunk.return_count += 1
            if not run.is_needed(chunk):
                run.deferred_chunks.append(chunk)
            elif run.get_worker(chunk) != self._node_id:
                outgoing.append(chunk)
            else:
                if chunk.task not in run.stops:
                    run.stops[chunk.task] = Stop(chunk.task)
                stop = stops[chunk.task] = run.stops[chunk.task]
                stop.add_chunk(chunk)
                if chunk.rows:
                    run.held.stream.layers[stop.layer].write_rows(chunk.position, chunk.rows)
        if outgoing:
            self._sender.send_chunks(run, outgoing)
        for stop in stops.values():
            self.advance_stop(run, stop)

    def _must_return(self, chunk: PrefillChunk) -> bool:
        if chunk.return_count >= MAX_RETURN_COUNT:
            return False
        layer = chunk.task // TASKS_PER_LAYER
        return not self.computer.holds_quarters(layer, chunk.first_quarter, chunk.end_quarter)

    def advance_stop(self, run: PrefillRun, stop: Stop) -> None:
        if not stop.task:
            self._entrance.update_prompt(run, stop)
        elif stop.operation is None and self._prepare_stop(run, stop):
            self._start_operation(run, stop)
        if stop.operation is None:
            self._report_urgency(run)

    def _report_urgency(self, run: PrefillRun) -> None:
        """The call is deferred, because a decode pass's rows may have advanced the stop."""
        if run.plan.rank.tier == PRIORITY_TIER:
            self._environment.call_at(self._environment.now, self._handle_urgency_change)

    def _prepare_stop(self, run: PrefillRun, stop: Stop) -> bool:
        """Return whether the first chunk can start. If it lacks earlier rows, wait for them."""
        while stop.chunks and not run.is_needed(stop.chunks[0]):
            run.deferred_chunks.append(stop.chunks.pop(0))
        if not stop.chunks:
            return False
        chunk = stop.chunks[0]
        if run.find_end_task(chunk, self._node_id) <= get_attention_task(stop.layer):
            return True
        rows = run.held.stream.layers[stop.layer]
        if rows.row_count >= chunk.position:
            return True
        if stop.awaited_count != chunk.position:
            stop.awaited_count = chunk.position
            rows.wait_for_rows(chunk.position, partial(self.advance_stop, run, stop))
        if stop.fetch_timer is None:
            self._fetch_rows(run, stop, MIN_FETCH_INTERVAL_S)
        return False

    def _fetch_rows(self, run: PrefillRun, stop: Stop, interval_s: float) -> None:
        """An earlier owner may have got more rows after this one's first copy."""
        stop.fetch_timer = None
        holders = run.plan.list_holders(stop.layer)
        if not stop.chunks or holders[0] != self._node_id or len(holders) == 1:
            return
        if run.held.get_row_count([stop.layer]) < stop.chunks[0].position:
            time, next_s = self._environment.now + interval_s, min(2 * interval_s, MAX_FETCH_INTERVAL_S)
            stop.fetch_timer = self._environment.call_at(time, self._fetch_rows, run, stop, next_s)
            self._held.fetch_rows(run.held, stop.chunks[0].position, [stop.layer], holders)

    def _start_operation(self, run: PrefillRun, stop: Stop) -> None:
        chunk, run_id = stop.chunks.pop(0), run.held.run_id
        try:
            result = self.computer.compute_stop(run, chunk, run.find_end_task(chunk, self._node_id))
        except MissingBlockError:
            self._fail_stop(run, stop, RunRejected(run_id, 0))
            return
        except NumericRangeError as error:
            reason = StreamError("numeric_overflow", str(error))
            self._fail_stop(run, stop, RunFailed(run_id, chunk.position, reason))
            return
        stop.running_chunk, stop.start_time, stop.version = chunk, self._environment.now, run.plan.version
        # The station sees no progress while a lost layer repeats its work.
        is_repeated = stop.layer in run.plan.lost_layers and chunk.end_position <= run.plan.finished_position
        priority = stop.start_time + (0.0 if is_repeated else chunk.yield_s)
        work = (result.duration_s * self._flops_per_s, 0.0)
        stop.operation = self._environment.run_operation(
            work, priority, self.finish_operation, run, stop, chunk, result
        )
        self._report_urgency(run)

    def _fail_stop(self, run: PrefillRun, stop: Stop, report: RunRejected | RunFailed) -> None:
        self._network.send(run.held.station, report)
        stop.chunks.clear()
        self.advance_stop(run, stop)

    def finish_operation(self, run: PrefillRun, stop: Stop, chunk: PrefillChunk, result: StopResult) -> None:
        held = run.held
        self.operation_total += 1
        if result.logprobs:
            self._network.send(held.station, PromptLogprobs(held.run_id, chunk.position, result.logprobs))
        if result.output.task > get_attention_task(stop.layer):
            held.stream.layers[stop.layer].mark_present(chunk.position, chunk.end_position - chunk.position)
            self.reporter.record_chunk(run, stop.layer, chunk.end_position, stop.start_time)
        stop.operation = stop.running_chunk = None
        if result.output.task < run.end_task:
            self.add_chunks(run, [result.output])
        self.advance_stop(run, stop)
