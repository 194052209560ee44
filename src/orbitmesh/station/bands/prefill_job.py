"""One attempt to compute a stream's missing KV rows on a set of workers."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from orbitmesh.protocol.band_messages import HoldRows, PrefillPlan, WorkerChain, Workers
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.data_messages import CloseRun, RowSource
from orbitmesh.station.bands.run_directory import ReplyHandler, RunDirectory, RunOwner, create_hold_request
from orbitmesh.station.bands.worker_choice import choose_chunk_size


class PrefillJob:
    """Starts after the source's rows, which the workers copy meanwhile, and replaces workers as it runs."""

    def __init__(
        self,
        directory: RunDirectory,
        context: NodeContext,
        owner: RunOwner,
        token_ids: Sequence[int],
        source: RowSource | None,
        workers: Workers,
        deadline: float,
        handle_reply: ReplyHandler,
    ) -> None:
        """token_ids has the positions that need rows. source has those of them that were computed before."""
        self.run_id = directory.open_run(handle_reply)
        self.start_position = source.row_count if source else 0
        self.finished_counts = (0,) * context.model.shape.layer_count
        """By layer, the positions from start_position that it is known to have finished."""
        self._directory = directory
        self._owner = owner
        chunk_size = choose_chunk_size(context, (len(token_ids) - self.start_position) / len(workers))
        self._plan = PrefillPlan(0, workers, chunk_size, deadline, workers[0][0], self.start_position)
        self._request = create_hold_request(owner, self.run_id, tuple(token_ids), source, self._plan)
        self._receivers: dict[int, None] = {}
        """Every satellite that has been sent a plan."""
        self._send_plan(worker for column in zip(*workers, strict=True) for worker in column)

    @property
    def row_count(self) -> int:
        """The positions that every layer has finished."""
        return self.start_position + self.finished_counts[-1]

    def record_progress(self, layer: int, position: int) -> None:
        """Record that layer, and so every earlier one, has finished the positions below position."""
        count = min(position, len(self._request.token_ids)) - self.start_position
        self.finished_counts = tuple(
            max(known, count) if index <= layer else known for index, known in enumerate(self.finished_counts)
        )

    def find_workers(self, satellites: Iterable[int]) -> set[int]:
        return {worker for pipeline in self._plan.workers for worker in pipeline}.intersection(satellites)

    def get_source(self) -> RowSource:
        """Return where the finished rows are."""
        holders = {layer: self._plan.list_holders(layer) for layer in range(len(self.finished_counts))}
        return RowSource(self._owner.stream_id, self.row_count, holders)

    def replace_workers(self, workers: Workers) -> None:
        """The new workers copy the rows of the old ones, which send their waiting chunks on."""
        plan = self._plan
        if workers == plan.workers or len(workers) != len(plan.workers):
            return
        earlier = list(plan.earlier_workers or [()] * len(self.finished_counts))
        receivers: list[int] = []
        for index in range(len(workers[0])):
            for old_workers, new_workers in zip(plan.workers, workers, strict=True):
                if (old := old_workers[index]) != new_workers[index]:
                    predecessor = new_workers[index - 1] if index else plan.first_worker
                    receivers += [*(pipeline[index] for pipeline in workers), old, predecessor]
                    if not index % 2:
                        earlier[index // 2] = tuple(dict.fromkeys((old, *earlier[index // 2])))
        self._plan = replace(plan, version=plan.version + 1, workers=workers, earlier_workers=tuple(earlier))
        self._send_plan(receivers)

    def close(self) -> None:
        self._directory.close_run(self.run_id)
        self._send_chain(CloseRun(self.run_id, is_handover=True), self._receivers)

    def _send_plan(self, workers: Iterable[int]) -> None:
        receivers = dict.fromkeys(workers)
        self._receivers |= receivers
        request = replace(self._request, request_number=self._plan.version + 1, prefill=self._plan)
        self._send_chain(request, receivers)

    def _send_chain(self, request: HoldRows | CloseRun, workers: Iterable[int]) -> None:
        first, *others = workers
        chain = WorkerChain(self._directory.environment.node_id, request, tuple(others))
        self._directory.network.send(first, chain)
