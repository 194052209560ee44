"""One attempt to compute a stream's missing KV rows on a set of workers."""

import math
from collections import defaultdict
from collections.abc import Sequence

from orbitmesh.protocol.band_messages import PrefillPlan, StartPrefill, Workers
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.data_messages import RowSource
from orbitmesh.station.bands.holder_set import HolderSet, RunDirectory, RunOwner, select_layers

POSITIONS_PER_CHUNK_STEP = 16
"""A pipeline's chunks grow by one position for this many. Larger ones need fewer frames, but fill later."""
MAX_CHUNK_SIZE = 6


class PrefillJob:
    """Opens the workers, starts at the first row that one of them lacks, and replaces workers as it runs."""

    def __init__(
        self,
        directory: RunDirectory,
        context: NodeContext,
        owner: RunOwner,
        token_ids: Sequence[int],
        source: RowSource | None,
        workers: Workers,
        deadline: float,
    ) -> None:
        """token_ids has the positions that need rows. source has those of them that were computed before."""
        self.run = HolderSet(directory, owner)
        self.start_position: int | None = None
        self.row_count = 0
        """The positions that every layer has finished."""
        self._network = directory.network
        self._stream_id = owner.stream_id
        self._token_ids = tuple(token_ids)
        self._replaced: dict[int, list[int]] = defaultdict(list)
        """By layer, its earlier workers."""
        count = (len(token_ids) - (source.row_count if source else 0)) / len(workers)
        chunk_size = context.scenario.service.prefill_chunk_size or min(
            math.ceil(count / POSITIONS_PER_CHUNK_STEP), MAX_CHUNK_SIZE
        )
        self._plan = PrefillPlan(0, workers, min(chunk_size, context.costs.frame_row_count // 2), deadline)
        self._open_workers(source)
        if source is None:
            self._start_chunks(0)

    @property
    def is_finished(self) -> bool:
        return self.row_count >= len(self._token_ids)

    def get_source(self) -> RowSource:
        """Return where the finished rows are."""
        columns = list(zip(*self._plan.workers, strict=True))[::2]
        holders = {
            layer: (*dict.fromkeys([*workers, *self._replaced[layer]]),)
            for layer, workers in enumerate(columns)
        }
        return RowSource(self._stream_id, self.row_count, holders)

    def start_if_opened(self) -> bool:
        """Start once every worker has copied what it could. Return whether this call did so."""
        holders = self.run.holders.values()
        if self.start_position is not None or any(holder.is_pending for holder in holders):
            return False
        self._start_chunks(min(holder.row_count for holder in holders))
        return True

    def replace_workers(self, workers: Workers) -> None:
        """The new workers copy the rows of the old ones, which send their waiting chunks on."""
        plan = self._plan
        if workers == plan.workers or self.start_position is None or len(workers) != len(plan.workers):
            return
        source = self.get_source()
        source.row_count = len(self._token_ids)
        receivers: set[int] = set()
        for old_workers, new_workers in zip(plan.workers, workers, strict=True):
            for index, (old, new) in enumerate(zip(old_workers, new_workers, strict=True)):
                if old != new:
                    receivers.update([old, new_workers[max(index - 1, 0)], *(row[index] for row in workers)])
                    self._replaced[index // 2] += [] if index % 2 else [old]
        self._plan = PrefillPlan(plan.version + 1, workers, plan.chunk_size, plan.deadline)
        self._open_workers(source, receivers, plan.workers)

    def _open_workers(
        self, source: RowSource | None, receivers: set[int] | None = None, old_workers: Workers = ()
    ) -> None:
        """Send the plan to receivers, or to all workers. Each copies the layers that it gains."""
        layers = {satellite: list(holder.request.layers) for satellite, holder in self.run.holders.items()}
        new_layers: dict[int, list[int]] = defaultdict(list)
        for workers in self._plan.workers:
            for index, worker in enumerate(workers):
                own, layer = layers.setdefault(worker, []), index // 2
                if (
                    index % 2
                    or layer in new_layers[worker]
                    or any(row[index] == worker for row in old_workers)
                ):
                    continue
                # A worker that returns to a layer lacks the rows that its replacements made.
                new_layers[worker].append(layer)
                if layer not in own:
                    own.append(layer)
        sources = {
            worker: (
                tuple(own),
                select_layers(source, new_layers[worker]) if source and new_layers[worker] else None,
            )
            for worker, own in layers.items()
            if receivers is None or worker in receivers
        }
        self.run.request_rows(self._token_ids, sources, self._plan)

    def _start_chunks(self, position: int) -> None:
        self.start_position = self.row_count = min(position, len(self._token_ids))
        if not self.is_finished:
            start = StartPrefill(self.run.run_id, position)
            self._network.send(self._plan.workers[0][0], start, is_repeated=True)
