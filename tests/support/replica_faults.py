"""The fault seeds of remote replicas: those of bands, with faults that aim at lanes and their replicas."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import chain
from random import Random

from orbitmesh.emulation.faults import Fault
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.protocol.environment import MAX_LATENESS_S
from orbitmesh.protocol.scheduler_messages import ReplicaState
from orbitmesh.station.bands.kv.replica_set import MAX_REPLAY_COUNT
from orbitmesh.station.row_location import get_row_capacity
from tests.support.fault_simulation import (
    LAST_FAULT_TIME_S,
    BandFaultInjector,
    BandFaultRun,
    list_generations,
)
from tests.support.mesh_cluster import MeshCluster
from tests.support.stepped_simulation import POLL_INTERVAL_S

WRITE_DROPPING_LATENESS_S = 0.75 * MAX_LATENESS_S
"""A satellite that is this late drops a replica's writes, and does not count as congested."""
ROLLOUT_TIME_S = 2.0
SMALL_BLOCKS = (
    "cost_model.expert_size=344",
    "cost_model.vocabulary_size=8000",
    "board.weight_memory_mb=3000",
)
"""With these, bands switch their model while the faults last."""


def list_replicated_generations(cluster: MeshCluster) -> list:
    """Return the generations of all live stations that decode and have a complete replica."""
    decoding = (item for item in list_generations(cluster) if item.routes.route)
    return [
        item
        for item in decoding
        if item._replicas.remote.get_route() and item._replicas.remote.state is ReplicaState.COMPLETE
    ]


def set_lateness(cluster: MeshCluster, satellites, lateness_s: float) -> None:
    for node in filter(None, map(cluster.get_node, satellites)):
        node.network._environment.lateness_s = lateness_s


class ReplicaFaultInjector(BandFaultInjector):
    def __init__(self, cluster: MeshCluster, random: Random) -> None:
        super().__init__(cluster, random)
        self._end_time = cluster.now + LAST_FAULT_TIME_S

    def schedule_random_faults(self) -> None:
        super().schedule_random_faults()
        cluster, random = self._cluster, self._random
        for _ in range(random.randint(4, 6)):
            cluster.call_at(cluster.now + random.uniform(3, LAST_FAULT_TIME_S), self._choose_stream)

    def _choose_stream(self) -> None:
        """Make the replica of one stream lag, and then lose its lane, its replica or both."""
        cluster, random = self._cluster, self._random
        if not (generations := list_replicated_generations(cluster)):
            if cluster.now < self._end_time:
                cluster.call_at(cluster.now + POLL_INTERVAL_S, self._choose_stream)
            return
        generation = max(generations, key=lambda item: get_row_capacity(item.request) - len(item.token_ids))
        groups, holders = generation._replicas.remote.lane.groups, generation.routes.route.holders
        replica, band = [*chain(*groups)], cluster.initial_plan[generation.routes.route.lane.band]
        lane = random.choice([[*chain(*holders)], [*random.choice(holders)], [*band.stage_indexes]])
        part = random.choice([replica, [*random.choice(groups)], [random.choice(replica)]])
        station = generation._environment.node_id
        targets = random.choice([lane, lane, lane, [*lane, station], part, lane + part])
        lagging, lag_count = random.choice([replica, part]), random.choice([0, 3, MAX_REPLAY_COUNT + 2])
        self.delay_replica(generation, lagging, lag_count, partial(self._lose_nodes, targets))

    def delay_replica(self, generation, lagging: list[int], lag_count: int, start_fault: Callable) -> None:
        """Have lagging drop the writes of the stream's next lag_count tokens, and then call start_fault."""
        cluster, token_count = self._cluster, len(generation.token_ids) + lag_count

        def check_lag() -> None:
            is_pending = len(generation.token_ids) < token_count and not generation.is_stopped
            if is_pending and cluster.now < self._end_time:
                cluster.call_at(cluster.now + POLL_INTERVAL_S, check_lag)
                return
            set_lateness(cluster, lagging, 0.0)
            start_fault()

        set_lateness(cluster, lagging, WRITE_DROPPING_LATENESS_S)
        check_lag()

    def _lose_nodes(self, targets: list[int]) -> None:
        action = self._random.choice(["kill", "kill", "pause", "isolate"])
        duration_s = self._random.choice([0.05, 3, 3, 6, 20])
        self._start_fault(Fault(action=action, nodes=self._get_names(targets), duration_s=duration_s))


class ReplicaFaultRun(BandFaultRun):
    """Every third seed rolls next_checkpoint out."""

    injector_type = ReplicaFaultInjector

    def __init__(
        self,
        checkpoint: Checkpoint,
        seed: int,
        fixed_overrides: Sequence[str] = (),
        *,
        next_checkpoint: Checkpoint,
    ) -> None:
        has_rollout = seed % 3 == 0
        super().__init__(
            checkpoint,
            seed,
            ["service.kv_replica=true", *(SMALL_BLOCKS if has_rollout else ()), *fixed_overrides],
        )
        if has_rollout:
            self.cluster.call_at(
                self.cluster.now + ROLLOUT_TIME_S, self.cluster.deploy_model, next_checkpoint
            )
