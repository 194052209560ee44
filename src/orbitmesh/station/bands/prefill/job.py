"""One attempt to compute a stream's missing KV rows on a set of workers."""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.holder_messages import HoldRows, WorkerChain
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefill_messages import PrefillPlan, Workers
from orbitmesh.protocol.run_messages import CloseRun
from orbitmesh.satellite.kv.run_lease import LEASE_RENEWAL_S
from orbitmesh.station.bands.prefill.worker_choice import choose_chunk_size
from orbitmesh.station.bands.run_directory import ReplyHandler, RunDirectory, RunOwner, create_hold_request
from orbitmesh.station.prefill_progress import PrefillProgressFilter

SILENCE_TIMEOUT_S = 2.0
"""Without a report for this long, a plan, a chunk or the last report may have been lost."""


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
        self.progress = PrefillProgressFilter()
        """Of this job alone, which is not restarted while it repeats the work of an earlier one."""
        self._directory = directory
        self._owner = owner
        self._report_time = self._renewal_time = directory.environment.now
        chunk_size = choose_chunk_size(context, (len(token_ids) - self.start_position) / len(workers))
        slack_s = max(deadline - directory.environment.now, 0.0)
        self._plan = PrefillPlan(0, workers, chunk_size, slack_s, workers[0][0], self.start_position)
        if not owner.prompt_logprobs.is_complete:
            self._plan = replace(self._plan, next_token_id=owner.request.prompt_token_ids[-1])
        self._request = create_hold_request(owner, self.run_id, tuple(token_ids), source, self._plan)
        self._receivers: dict[int, None] = {}
        """Every satellite that has been sent a plan."""
        self._lost_stops: set[tuple[int, int]] = set()
        """Each (pipeline, layer) that has lost its worker. The replacement confirms no copy of the rows."""
        self._rebuilt_layers: set[int] = set()
        """Those that have ever been in lost_layers."""
        self._send_plan(worker for column in zip(*workers, strict=True) for worker in column)

    @property
    def row_count(self) -> int:
        """The positions that every layer has finished."""
        return self._owner.prompt_logprobs.limit_row_count(self.start_position + self.finished_counts[-1])

    @property
    def loss_count(self) -> int:
        return len(self._plan.losses)

    def has_lost_layer(self, lost_satellites: set[int]) -> bool:
        """Return whether a layer is being computed again, or will be once its workers are replaced."""
        return bool(self._plan.lost_layers or self._find_lost_layers(self._plan, lost_satellites))

    def list_finished_counts(self) -> tuple[int, ...]:
        """Return finished_counts for the scheduler. A lost layer before the last one starts again."""
        *counts, last_count = self.finished_counts
        return (*(0 if layer in self._plan.lost_layers else n for layer, n in enumerate(counts)), last_count)

    def record_progress(self, satellite: int, layer: int, position: int) -> None:
        """Record that layer, and so every earlier one, has finished the positions below position."""
        self._report_time = self._directory.environment.now
        count = min(position, len(self._request.token_ids)) - self.start_position
        self.finished_counts = tuple(
            max(known, count) if index <= layer else known for index, known in enumerate(self.finished_counts)
        )
        # A lost worker may still report, but nobody copies its rows.
        if position >= len(self._request.token_ids) and satellite in self._plan.list_holders(layer):
            self._plan = replace(self._plan, lost_layers=tuple(set(self._plan.lost_layers) - {layer}))

    def list_workers(self) -> list[int]:
        """They include the replaced ones, which may still hold rows."""
        return list(self._receivers)

    def find_workers(self, satellites: Iterable[int]) -> set[int]:
        return {worker for pipeline in self._plan.workers for worker in pipeline}.intersection(satellites)

    def find_stop(self, satellite: int) -> int | None:
        """Return the satellite's first index in the concatenated pipelines, or None if it was replaced."""
        workers = [worker for pipeline in self._plan.workers for worker in pipeline]
        return workers.index(satellite) if satellite in workers else None

    def get_source(self) -> RowSource:
        """Return where the finished rows are."""
        holders = {layer: self._plan.list_holders(layer) for layer in range(len(self.finished_counts))}
        return RowSource(self._owner.stream_id, self.row_count, holders)

    def replace_workers(self, workers: Workers, lost_satellites: Collection[int]) -> None:
        """The new workers copy the rows of the old ones, which send their waiting chunks on.

        The chunks of a lost worker are sent again by the workers before it.
        """
        plan = self._plan
        lost = set(lost_satellites).intersection(self._receivers).difference(*workers)
        if (workers == plan.workers and not lost) or len(workers) != len(plan.workers):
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
        if lost:
            self._record_losses(lost, plan)
            # An earlier chain may have ended at a lost worker.
            receivers = [*self._list_rebuilders(), *receivers, *self._receivers]
        self._send_plan([key for key in receivers if key not in lost])

    def rebuild_layers(self, layers: set[int], lost_satellites: set[int]) -> None:
        """The workers of layers lack their finished rows, as after a restart. Each layer gets one attempt."""
        layers = layers - self._rebuilt_layers
        workers = {pipeline[2 * layer] for pipeline in self._plan.workers for layer in layers}
        if workers.isdisjoint(lost_satellites):
            self.record_absences(workers)

    def record_absences(self, workers: set[int]) -> None:
        """workers are reachable but had no run, so each counts as lost and as its own replacement."""
        if workers := workers.intersection(self._receivers):
            plan = self._plan
            self._plan = replace(plan, version=plan.version + 1)
            self._record_losses(workers, plan)
            self._send_plan([*self._list_rebuilders(), *sorted(workers), *self._receivers])

    def repeat_plan_if_silent(self, now: float) -> None:
        if now > self._report_time + SILENCE_TIMEOUT_S:
            self._report_time, self._plan = now, replace(self._plan, version=self._plan.version + 1)
            self._send_plan(list(self._receivers), is_repeated=True, awaited_position=self.row_count)

    def renew_leases(self, now: float) -> None:
        """A worker whose layer is finished has no traffic, and would close the run and forget its work."""
        if now > self._renewal_time + LEASE_RENEWAL_S:
            self._renewal_time = now
            self._send_plan(list(self._receivers), is_repeated=True)

    def close(self, lost_satellites: Collection[int], is_handover: bool) -> None:
        """The chain ends at the first worker that it cannot reach, so lost_satellites come last."""
        self._directory.close_run(self.run_id)
        workers = sorted(self._receivers, key=lambda worker: worker in lost_satellites)
        self._send_chain(CloseRun(self.run_id, is_handover), workers)

    def _list_rebuilders(self) -> list[int]:
        """Return the workers of the lost layers, which need the plan before the resent chunks."""
        return [pipeline[2 * layer] for layer in self._plan.lost_layers for pipeline in self._plan.workers]

    def _record_losses(self, lost: set[int], previous_plan: PrefillPlan) -> None:
        plan = self._plan
        self._receivers = {worker: None for worker in self._receivers if worker not in lost}
        self._plan = replace(
            plan,
            first_worker=plan.workers[0][0] if plan.first_worker in lost else plan.first_worker,
            earlier_workers=tuple(
                tuple(key for key in keys if key not in lost) for keys in plan.earlier_workers
            ),
            losses=tuple((dict(plan.losses) | dict.fromkeys(sorted(lost), plan.version)).items()),
            finished_position=self.row_count,
            lost_layers=tuple(self._find_lost_layers(previous_plan, lost).union(plan.lost_layers)),
        )
        self._rebuilt_layers.update(self._plan.lost_layers)
        self._lost_stops |= _find_stops(previous_plan, lost)

    def _find_lost_layers(self, plan: PrefillPlan, lost_satellites: set[int]) -> set[int]:
        """A replaced worker may have had the only copy of some rows, as its successor confirms no copy."""
        stops = _find_stops(plan, lost_satellites)
        all_stops = stops | self._lost_stops
        return {
            layer
            for _, layer in stops
            if all((index, layer) in all_stops for index in range(len(plan.workers)))
        } | {layer for layer, keys in enumerate(plan.earlier_workers) if not lost_satellites.isdisjoint(keys)}

    def _send_plan(
        self, workers: Iterable[int], is_repeated: bool = False, awaited_position: int = -1
    ) -> None:
        receivers = dict.fromkeys(workers)
        self._receivers |= receivers
        plan = replace(self._plan, awaited_position=awaited_position, is_repeated=is_repeated)
        request = replace(self._request, request_number=plan.version + 1, prefill=plan)
        self._send_chain(request, receivers)

    def _send_chain(self, request: HoldRows | CloseRun, workers: Iterable[int]) -> None:
        first, *others = workers
        environment = self._directory.environment
        chain = WorkerChain(environment.node_id, request, tuple(others), environment.now)
        self._directory.network.send(first, chain)


def _find_stops(plan: PrefillPlan, satellites: set[int]) -> set[tuple[int, int]]:
    """Return each (pipeline, layer) whose rows one of satellites makes."""
    return {
        (index, layer)
        for index, pipeline in enumerate(plan.workers)
        for layer, worker in enumerate(pipeline[::2])
        if worker in satellites
    }
