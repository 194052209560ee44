"""Faults that wait for the precondition of a rare situation, so that reaching it depends on no draw."""

from collections import Counter
from collections.abc import Callable, Collection
from functools import partial
from itertools import chain
from random import Random

from orbitmesh.bench.workload import Sampling
from orbitmesh.emulation.faults import Fault
from orbitmesh.station.bands.generation.generation import Phase
from orbitmesh.station.bands.kv.replica_set import MAX_REPLAY_COUNT
from orbitmesh.station.row_location import get_row_capacity
from tests.support.band_coverage import get_stream_kind
from tests.support.cell_faults import list_cell_satellites
from tests.support.fault_simulation import (
    LAST_FAULT_TIME_S,
    SCHEMA,
    BandFaultInjector,
    FaultRun,
    list_generations,
)
from tests.support.kv_pages import get_cache
from tests.support.mesh_cluster import PAIR_PRICE
from tests.support.replica_faults import list_replicated_generations
from tests.support.stepped_simulation import POLL_INTERVAL_S

SESSION_COUNT = 6
MEAN_PROMPT_LENGTH = 60
MEAN_OUTPUT_LENGTH = 80
SAMPLING = (Sampling(share=0.35, temperature=0.7), Sampling(share=0.45, temperature=1, json_schema=SCHEMA))
FAULT_DURATION_S = 4.0
"""Longer than the detection of a lost satellite or scheduler."""
FAULT_INTERVAL_S = 1.5
"""The shortest time between two targeted faults."""
MIN_REMAINING_COUNT = 16
"""A stream with fewer tokens or prompt positions left may finish before the fault takes effect."""


def list_targeted_overrides(seed: int) -> list[str]:
    """Streams decode early and have room for replicas. Groups are mostly pairs if seed is odd."""
    return [
        *("constellation.plane_count=8", "constellation.raan_spread_deg=40", "service.ring_count=2"),
        *("board.gflops=7.28", "board.weight_memory_mb=3000", "board.kv_memory_mb=2000"),
        *("links.failure_probability=0", "links.frame_loss_probability=0.01"),
        f"service.spare_price={PAIR_PRICE if seed % 2 else 0}",
    ]


def count_remaining_tokens(generation) -> int:
    return get_row_capacity(generation.request) - len(generation.token_ids)


def count_unstarted_positions(generation) -> int:
    job = generation._prefill._job
    return len(generation.token_ids) - job.start_position - job.finished_counts[0] if job else 0


class TargetedFaults:
    """Injects faults until counts has each of situations, or the time for faults ends.

    Each method in TARGETS returns whether its precondition held, in which case it has started its fault.
    """

    def __init__(
        self, seed: int, situations: Collection[str], counts: Counter, injector: BandFaultInjector
    ) -> None:
        self._situations = [situation for situation in TARGETS if situation in situations]
        self._counts = counts
        self._injector = injector
        self._cluster = cluster = injector._cluster
        self._random = Random(seed)
        self._random.shuffle(self._situations)
        self._is_replica_lagging = False
        self._end_time = cluster.now + LAST_FAULT_TIME_S
        cluster.call_at(cluster.now + FAULT_INTERVAL_S, self._start_next_fault)

    def _start_next_fault(self) -> None:
        cluster, delay_s = self._cluster, POLL_INTERVAL_S
        for situation in () if self._is_replica_lagging else self._situations:
            if not self._counts[situation] and TARGETS[situation](self):
                cluster.timeline.append((cluster.now, f"targeted: {situation}"))
                self._situations.remove(situation)
                self._situations.append(situation)
                delay_s = FAULT_INTERVAL_S
                break
        if cluster.now + delay_s < self._end_time:
            cluster.call_at(cluster.now + delay_s, self._start_next_fault)

    def _start_fault(self, action: str, nodes: Collection[int]) -> bool:
        if nodes:
            names = self._injector._get_names(set(nodes))
            self._injector._start_fault(Fault(action=action, nodes=names, duration_s=FAULT_DURATION_S))
        return bool(nodes)

    def _list_decoding(self, kind: str | None = None) -> list:
        """Return the streams whose members all run, those with the most tokens left first."""
        generations = [
            item
            for item in list_generations(self._cluster)
            if item.phase is Phase.DECODING
            and item.has_token
            and count_remaining_tokens(item) >= MIN_REMAINING_COUNT
            and kind in (None, get_stream_kind(item.request.sampling))
            and self._are_running(chain(*item.routes.groups))
        ]
        return sorted(generations, key=count_remaining_tokens, reverse=True)

    def _list_prefilling(self) -> list:
        generations = [
            item
            for item in list_generations(self._cluster)
            if count_unstarted_positions(item) >= MIN_REMAINING_COUNT
            and self._are_running(item._prefill._job._plan.workers)
        ]
        return sorted(generations, key=count_unstarted_positions, reverse=True)

    def _are_running(self, nodes) -> bool:
        return all(self._cluster._faults.get_node_state(node) == "running" for node in nodes)

    def _list_active_groups(self, kind: str | None = None) -> list:
        """Return the groups in which every member holds a pass."""
        groups = chain(*(item.routes.groups for item in self._list_decoding(kind)))
        return [
            group
            for group in groups
            if all(status["pass_count"] for status in self._cluster.get_statuses(group).values())
        ]

    def _find_scheduler(self, generation) -> int:
        station = self._cluster.get_node(generation._environment.node_id)
        return station._generator._backend._hosts[generation.cell].leader

    def cut_group_link(self, kind: str | None = None, max_size: int = 2) -> bool:
        if groups := [group for group in self._list_active_groups(kind) if len(group) <= max_size]:
            first, second = self._injector._get_names(groups[0][:2])
            links = [(first, second), (second, first)]
            self._injector._start_fault(Fault(action="cut", links=links, duration_s=FAULT_DURATION_S))
        return bool(groups)

    def kill_member_of_three(self, indexes: tuple[int, ...]) -> bool:
        """Without the middle member, each end continues the pass on a pair of its own."""
        groups = [group for group in self._list_active_groups() if len(group) == 3]
        return bool(groups) and self._start_fault("kill", [groups[0][self._random.choice(indexes)]])

    def kill_holders(self, kind: str) -> bool:
        generations = self._list_decoding(kind)
        return bool(generations) and self._start_fault("kill", generations[0].routes.route.holders[0])

    def stop_worker(self, action: str, is_first: bool = False) -> bool:
        for generation in self._list_prefilling():
            first, *others = dict.fromkeys(generation._prefill._job._plan.workers)
            return self._start_fault(action, [first] if is_first else others[:1])
        return False

    def stop_scheduler(self, action: str, needs_prompt: bool = False) -> bool:
        """A stream of another station makes the next scheduler send a placement."""
        for generation in self._list_prefilling() + ([] if needs_prompt else self._list_decoding()):
            scheduler = self._find_scheduler(generation)
            if scheduler != generation._environment.node_id and self._are_running(
                self._cluster.nodes.stations
            ):
                return self._start_fault(action, [scheduler])
        return False

    def fill_kv_memory(self) -> bool:
        """Leave the idle satellites no KV memory, as if runs unknown to the scheduler had pinned it."""
        cluster = self._cluster
        statuses = cluster.get_statuses(cluster.nodes.satellites)
        for satellite in (node for node, status in statuses.items() if not status["run_count"]):
            if (cache := get_cache(cluster.get_node(satellite)))._capacity > 1:
                cluster.call_at(cluster.now + FAULT_DURATION_S, setattr, cache, "_capacity", cache._capacity)
                cache._capacity = 1
        return True

    def change_epoch(self) -> bool:
        for generation in self._list_decoding():
            self._cluster.propose_lane(self._cluster.get_current_plan()[generation.routes.route.lane.band])
            return True
        return False

    def drain_band(self) -> bool:
        for generation in self._list_decoding():
            band = self._cluster.initial_plan[generation.routes.route.lane.band]
            self._injector.drain_satellites([*band.stage_indexes], FAULT_DURATION_S)
            return True
        return False

    def drain_cell(self, is_decoding: bool = True) -> bool:
        for generation in self._list_decoding() if is_decoding else self._list_prefilling():
            satellites = list_cell_satellites(self._cluster, generation.cell)
            self._injector.drain_satellites(satellites, FAULT_DURATION_S)
            return True
        return False

    def kill_rows(
        self,
        lag_count: int = 0,
        lost_replica: slice = slice(0),
        loses_holders: bool = True,
        loses_station: bool = False,
        needs_rollout: bool = False,
    ) -> bool:
        """Kill a stream's holders, and lost_replica of its replica, once that lacks lag_count rows."""
        replicated = list_replicated_generations(self._cluster)
        for generation in (item for item in self._list_decoding() if item in replicated):
            replica = [*chain(*generation._replicas.remote.lane.groups)]
            is_rollout_pending = generation._services.directory.is_rollout_pending
            if self._are_running(replica) and (is_rollout_pending or not needs_rollout):
                targets = replica[lost_replica]
                targets += chain(*generation.routes.route.holders) if loses_holders else []
                targets += [generation._environment.node_id] if loses_station else []
                self._is_replica_lagging = True
                self._injector.delay_replica(generation, replica, lag_count, partial(self._end_lag, targets))
                return True
        return False

    def _end_lag(self, targets: list[int]) -> None:
        self._is_replica_lagging = False
        self._start_fault("kill", targets)


TARGETS: dict[str, Callable[[TargetedFaults], bool]] = {
    "change within a stage": lambda faults: faults.cut_group_link(max_size=3),
    "slide": TargetedFaults.cut_group_link,
    "sampled stream slides": lambda faults: faults.cut_group_link("sampled"),
    "constrained stream slides": lambda faults: faults.cut_group_link("constrained"),
    "fork": lambda faults: faults.kill_member_of_three((1,)),
    "third member dies": lambda faults: faults.kill_member_of_three((0, 2)),
    "sampled stream resumes": lambda faults: faults.kill_holders("sampled"),
    "constrained stream resumes": lambda faults: faults.kill_holders("constrained"),
    "killed worker": lambda faults: faults.stop_worker("kill"),
    "paused worker": lambda faults: faults.stop_worker("pause"),
    "lost stop": lambda faults: faults.stop_worker("kill"),
    "lost first stop": lambda faults: faults.stop_worker("kill", is_first=True),
    "lost scheduler": lambda faults: faults.stop_scheduler("kill"),
    "two schedulers": lambda faults: faults.stop_scheduler("isolate"),
    "scheduler lost during a prompt": lambda faults: faults.stop_scheduler("kill", needs_prompt=True),
    "full KV memory": TargetedFaults.fill_kv_memory,
    "change of epoch": TargetedFaults.change_epoch,
    "change of lane": TargetedFaults.drain_band,
    "token on a replica": TargetedFaults.kill_rows,
    "token on a replica in a rollout": lambda faults: faults.kill_rows(needs_rollout=True),
    "move from a replica": TargetedFaults.kill_rows,
    "replica as a source only": lambda faults: faults.kill_rows(lost_replica=slice(1)),
    "replica of another station": lambda faults: faults.kill_rows(loses_station=True),
    "lane and replica lost": lambda faults: faults.kill_rows(lost_replica=slice(None)),
    "lost replica": lambda faults: faults.kill_rows(lost_replica=slice(1), loses_holders=False),
    "replica catches up": lambda faults: faults.kill_rows(lag_count=3, loses_holders=False),
    "replayed tail": lambda faults: faults.kill_rows(lag_count=3),
    "prefilled tail": lambda faults: faults.kill_rows(lag_count=MAX_REPLAY_COUNT + 2),
    "decoding stream changes its cell": TargetedFaults.drain_cell,
    "slots in two cells": TargetedFaults.drain_cell,
    "stream without a pass changes its cell": lambda faults: faults.drain_cell(is_decoding=False),
}
"""By situation. Most seeds reach the other situations without a targeted fault."""


def use_targeted_faults(run: FaultRun, situations: Collection[str], counts: Counter) -> None:
    """Replace the random faults of run, which has list_targeted_overrides. BandCoverage updates counts."""
    run.session_counts, run.mean_prompt_lengths = (SESSION_COUNT,), (MEAN_PROMPT_LENGTH,)
    run.mean_output_length, run.sampling = MEAN_OUTPUT_LENGTH, SAMPLING
    run.schedule_faults = partial(TargetedFaults, run._seed, situations, counts)
