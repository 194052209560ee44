"""One attempt to compute a stream's missing KV rows on a pipeline."""

from collections.abc import Callable, Collection, Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from orbitmesh.protocol.decode_messages import Group
from orbitmesh.protocol.holder_messages import HoldRows, WorkerChain
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefill_messages import PrefillPlan, PromptRank, Workers, list_owners
from orbitmesh.protocol.run_messages import CloseRun
from orbitmesh.satellite.kv.run_lease import LEASE_RENEWAL_S
from orbitmesh.station.bands.prefill.chunk_size import choose_chunk_size
from orbitmesh.station.bands.run_directory import ReplyHandler, RunOwner, create_hold_request
from orbitmesh.station.bands.services import BandServices
from orbitmesh.station.prefill_progress import PrefillProgressFilter

SILENCE_TIMEOUT_S = 2.0
"""If the first unfinished chunk has no report for this long, a plan, a chunk or a report may be lost."""
CHAIN_LENGTH = 8
"""A request for all workers travels in chains of this many, each of which takes one long route."""
LAST_CHUNK_S = 2.0
"""The usual time of a chunk in a busy pipeline. A copy that waits for it has no timeout until then."""
INDEXED_PLAN_COUNT = 256


class _PlanIndex(NamedTuple):
    workers: frozenset[int]
    holders: dict[int, Group]
    """By layer."""
    all_holders: frozenset[int]


@lru_cache(INDEXED_PLAN_COUNT)
def _index_plan(plan: PrefillPlan) -> _PlanIndex:
    """Each reply of a starting stream needs these several times."""
    holders = {layer: plan.list_holders(layer) for layer in range(len(list_owners(plan.workers)))}
    return _PlanIndex(frozenset(plan.workers), holders, frozenset().union(*holders.values()))


class PrefillJob:
    """Starts after the source's rows, which the workers copy meanwhile, and replaces workers as it runs."""

    def __init__(
        self,
        services: BandServices,
        owner: RunOwner,
        token_ids: Sequence[int],
        source: RowSource | None,
        workers: Workers,
        handle_reply: ReplyHandler,
        get_lane_source: Callable[[], RowSource],
    ) -> None:
        """token_ids has the positions that need rows. source has those of them that were computed before."""
        directory, context, request = services.runs, services.context, owner.request
        self._station = context.nodes.get_station(services.environment.node_id)
        self.run_id = directory.open_run(handle_reply)
        self.start_position = source.row_count if source else 0
        self.finished_counts = (0,) * context.model.shape.layer_count
        """By layer, the positions from start_position that it is known to have finished."""
        self.progress = PrefillProgressFilter()
        """Of this job alone, which is not restarted while it repeats the work of an earlier one."""
        self._directory = directory
        self._owner = owner
        self._get_lane_source = get_lane_source
        self._start_time = self._report_time = self._renewal_time = directory.environment.now
        position_count = len(token_ids) - self.start_position
        chunk_size = choose_chunk_size(context, position_count, services.window.average_lateness_s)
        rank = PromptRank(
            tier=request.tier,
            scope=request.scope,
            weight=services.accounts.get_limits(request.scope).weight,
            is_resume=len(owner.token_ids) > len(request.prompt_token_ids),
        )
        self._plan = PrefillPlan(0, workers, chunk_size, rank, workers[0], self.start_position)
        if not owner.prompt_logprobs.is_complete:
            self._plan = replace(self._plan, next_token_id=owner.request.prompt_token_ids[-1])
        self._request = create_hold_request(owner, self.run_id, tuple(token_ids), source, self._plan)
        if not owner.prompt_logprobs.is_complete:
            self._request.sampling = owner.get_sampling()
        self._receivers: dict[int, None] = {}
        """Every satellite that has been sent a plan."""
        self._reported_positions: dict[tuple[int, int], int] = {}
        """By (satellite, layer), the leading positions whose rows it has. A loss removes the satellite's."""
        self._rebuilt_layers: set[int] = set()
        """Those that have ever been in lost_layers."""
        # One chain stays ahead of the first chunk, and starts the copies of the history in layer order.
        self._send_plan(workers, chain_length=len(workers))

    @property
    def row_count(self) -> int:
        """The positions that every layer has finished."""
        return self._owner.prompt_logprobs.limit_row_count(self.start_position + self.finished_counts[-1])

    @property
    def loss_count(self) -> int:
        return len(self._plan.losses)

    def has_lost_layer(self, lost_satellites: set[int]) -> bool:
        """Return whether a layer is being computed again, or will be once its workers are replaced."""
        return bool(self._plan.lost_layers or _find_lost_layers(self._plan, lost_satellites))

    def list_finished_counts(self) -> tuple[int, ...]:
        """Return finished_counts for the scheduler. A lost layer before the last one starts again."""
        *counts, last_count = self.finished_counts
        for layer in self._plan.lost_layers:
            if layer < len(counts):
                counts[layer] = 0
        return (*counts, last_count)

    def record_progress(self, satellite: int, layer: int, position: int) -> None:
        """Record that layer, and so every earlier one, has finished the positions below position."""
        count = min(position, len(self._request.token_ids)) - self.start_position
        if self.finished_counts[layer] == self.finished_counts[-1] or layer in self._plan.lost_layers:
            self._report_time = self._directory.environment.now
        earlier_counts = [known if known > count else count for known in self.finished_counts[: layer + 1]]
        self.finished_counts = (*earlier_counts, *self.finished_counts[layer + 1 :])
        # A lost worker may still report, but nobody copies its rows.
        if satellite not in self._plan.list_holders(layer):
            return
        self._reported_positions[satellite, layer] = position
        if position >= len(self._request.token_ids):
            self._plan = replace(self._plan, lost_layers=tuple(set(self._plan.lost_layers) - {layer}))

    def list_workers(self) -> list[int]:
        """Return them in the pipeline's order, and then the replaced ones, which may still hold rows."""
        return list(dict.fromkeys((*self._plan.workers, *self._receivers)))

    def find_workers(self, satellites: Iterable[int]) -> set[int]:
        return set(_index_plan(self._plan).workers.intersection(satellites))

    def find_stop(self, satellite: int) -> int | None:
        """Return the satellite's first task, or None if it was replaced."""
        workers = self._plan.workers
        return workers.index(satellite) if satellite in workers else None

    def get_source(self) -> RowSource:
        """Return where the finished rows are."""
        return RowSource(self._owner.stream_id, self.row_count, dict(_index_plan(self._plan).holders))

    def get_final_source(self) -> RowSource | None:
        """Return where all rows will be, while the last chunk is between the first layer and the last."""
        row_count = len(self._request.token_ids)
        if not self.row_count < self.start_position + self.finished_counts[0] == row_count:
            return None
        return replace(self.get_source(), row_count=row_count, pending_s=LAST_CHUNK_S, may_wait=True)

    def replace_workers(self, workers: Workers, lost_satellites: Collection[int]) -> None:
        """The new workers copy the rows of the old ones, which send their waiting chunks on.

        The chunks of a lost worker are sent again by the workers before it. It may also have been relaying
        other chunks, so all workers compare what they have sent and received.
        """
        plan = self._plan
        lost = (self._receivers.keys() & lost_satellites).difference(workers)
        if workers == plan.workers and not lost:
            return
        earlier = list(plan.earlier_workers or [()] * len(self.finished_counts))
        for layer, (old, new) in enumerate(zip(list_owners(plan.workers), list_owners(workers), strict=True)):
            if old != new:
                earlier[layer] = tuple(dict.fromkeys((old, *earlier[layer])))
        self._plan = replace(plan, version=plan.version + 1, workers=workers, earlier_workers=tuple(earlier))
        if lost:
            self._add_lane_holders(_find_lost_layers(plan, lost), lost_satellites)
            self._record_losses(lost, plan)
        tasks = [task for task, worker in enumerate(workers) if worker != plan.workers[task]]
        receivers = {
            key for task in tasks for key in (plan.workers[task], *workers[max(task - 1, 0) : task + 1])
        }
        # Old and new workers may be far apart, so a chain would reach the last ones seconds later.
        awaited_position = self.row_count if lost else -1
        self._send_plan(sorted(receivers - lost), chain_length=1, awaited_position=awaited_position)
        if lost:
            others = (key for key in self.list_workers() if key not in receivers)
            self._send_plan(others, awaited_position=awaited_position)

    def rebuild_layers(self, layers: set[int], lost_satellites: set[int]) -> None:
        """The workers of layers lack their finished rows, as after a restart. Each layer gets one attempt."""
        layers = layers - self._rebuilt_layers
        workers = {self._plan.list_holders(layer)[0] for layer in layers}
        if workers.isdisjoint(lost_satellites):
            self.record_absences(workers)

    def record_absences(self, workers: set[int]) -> None:
        """workers are reachable but had no run, so each counts as lost and as its own replacement."""
        if workers := workers.intersection(self._receivers):
            plan = self._plan
            self._plan = replace(plan, version=plan.version + 1)
            self._record_losses(workers, plan)
            self._send_plan(sorted(workers), chain_length=1)
            self._send_plan(key for key in self.list_workers() if key not in workers)

    def repeat_plan_if_silent(self, now: float) -> None:
        if now > self._report_time + SILENCE_TIMEOUT_S:
            self._report_time, self._plan = now, replace(self._plan, version=self._plan.version + 1)
            self._send_plan(self.list_workers(), is_repeated=True, awaited_position=self.row_count)

    def renew_leases(self, now: float) -> None:
        """Chunks renew no lease, so that workers stop a prompt that its station has forgotten."""
        if now > self._renewal_time + LEASE_RENEWAL_S:
            self._renewal_time = now
            self._send_plan(self.list_workers(), is_repeated=True)

    def close(self, lost_satellites: Collection[int], is_handover: bool) -> None:
        """A chain ends at the first worker that it cannot reach, so lost_satellites come last."""
        self._directory.close_run(self.run_id)
        workers = sorted(self.list_workers(), key=lambda worker: worker in lost_satellites)
        self._send_chains(CloseRun(self.run_id, is_handover), workers, CHAIN_LENGTH)

    def _add_lane_holders(self, layers: set[int], lost_satellites: Collection[int]) -> None:
        """Make a holder of the lane an earlier owner of each of layers, so that the new one copies its rows.

        Computing a long prompt's rows again outlasts the progress timeout (journal/bugs/303-long-runs.md).
        """
        source = self._get_lane_source().exclude_holders(lost_satellites)
        earlier = list(self._plan.earlier_workers)
        for layer in sorted(layers) if source.row_count > self.start_position else ():
            for holder in source.holders[layer][:1]:
                earlier[layer] = tuple(dict.fromkeys((*earlier[layer], holder)))
                self._receivers[holder] = None
                known_count = self._reported_positions.get((holder, layer), 0)
                self._reported_positions[holder, layer] = max(known_count, source.row_count)
        self._plan = replace(self._plan, earlier_workers=tuple(earlier))

    def _record_losses(self, lost: set[int], previous_plan: PrefillPlan) -> None:
        plan = self._plan
        self._receivers = {worker: None for worker in self._receivers if worker not in lost}
        reports = self._reported_positions
        self._reported_positions = reports = {key: end for key, end in reports.items() if key[0] not in lost}
        rebuilt_positions = tuple(
            max(reports.get((holder, layer), 0) for holder in plan.list_holders(layer))
            for layer in range(len(self.finished_counts))
        )
        self._plan = replace(
            plan,
            first_worker=plan.workers[0] if plan.first_worker in lost else plan.first_worker,
            earlier_workers=tuple(
                tuple(key for key in keys if key not in lost) for keys in plan.earlier_workers
            ),
            losses=tuple((dict(plan.losses) | dict.fromkeys(sorted(lost), plan.version)).items()),
            finished_position=self.row_count,
            rebuilt_positions=rebuilt_positions,
            lost_layers=tuple(_find_lost_layers(previous_plan, lost).union(plan.lost_layers)),
        )
        self._rebuilt_layers.update(self._plan.lost_layers)

    def _send_plan(
        self,
        workers: Iterable[int],
        chain_length: int = CHAIN_LENGTH,
        is_repeated: bool = False,
        awaited_position: int = -1,
    ) -> None:
        receivers = dict.fromkeys(workers)
        self._receivers |= receivers
        rank = replace(self._plan.rank, age_s=self._directory.environment.now - self._start_time)
        plan = replace(self._plan, rank=rank, awaited_position=awaited_position, is_repeated=is_repeated)
        request = replace(self._request, request_number=plan.version + 1, prefill=plan)
        self._send_chains(request, list(receivers), chain_length)

    def _send_chains(self, request: HoldRows | CloseRun, workers: list[int], chain_length: int) -> None:
        environment = self._directory.environment
        for index in range(0, len(workers), chain_length):
            first, *others = workers[index : index + chain_length]
            chain = WorkerChain(self._station, request, tuple(others), environment.now)
            self._directory.network.send(first, chain)


def _find_lost_layers(plan: PrefillPlan, lost_satellites: set[int]) -> set[int]:
    """A replaced owner may have had the only copy of some rows, as its successor confirms no copy."""
    index = _index_plan(plan)
    holders = {} if index.all_holders.isdisjoint(lost_satellites) else index.holders
    return {layer for layer, keys in holders.items() if not lost_satellites.isdisjoint(keys)}
