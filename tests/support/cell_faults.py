"""The fault seeds of cells: those of bands on several cells, with faults that aim at a whole cell."""

from collections.abc import Sequence
from random import Random

import numpy as np

from orbitmesh.emulation.faults import Fault
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.station.bands.scheduler.cell_map import CellMap, list_candidate_groups
from tests.support.fault_simulation import (
    FAULT_DURATIONS_S,
    LAST_FAULT_TIME_S,
    BandFaultInjector,
    BandFaultRun,
)
from tests.support.mesh_cluster import MeshCluster

CELL_SIZES = (12, 18, 24)
"""With 6 to 10 planes of 8 satellites, these give 2 to 6 cells."""


def create_cell_map(cluster: MeshCluster) -> CellMap:
    return CellMap(cluster.context, dict(enumerate(cluster.initial_plan)))


def list_cell_satellites(cluster: MeshCluster, cell: int) -> list[int]:
    return np.flatnonzero(create_cell_map(cluster).areas[cell].is_owned).tolist()


class CellFaultInjector(BandFaultInjector):
    """Also drains a busy cell, loses one, or loses the station of its scheduler."""

    def __init__(self, cluster: MeshCluster, random: Random) -> None:
        super().__init__(cluster, random)
        self._cell_map = create_cell_map(cluster)

    def schedule_random_faults(self) -> None:
        super().schedule_random_faults()
        cluster, random = self._cluster, self._random
        for _ in range(random.randint(1, 3)):
            cluster.call_at(cluster.now + random.uniform(3, LAST_FAULT_TIME_S), self._inject_cell_fault)

    def _inject_cell_fault(self) -> None:
        cluster, random = self._cluster, self._random
        cell = self._cell_map.get_cell(self._choose_satellite())
        satellites, duration_s = list_cell_satellites(cluster, cell), random.choice(FAULT_DURATIONS_S[2:])
        if random.random() < 0.4:
            self.drain_satellites(satellites, duration_s)
            return
        scheduler = list_candidate_groups(cluster.context, cell, len(self._cell_map.areas))[0][:1]
        names = self._get_names(random.choice([satellites, scheduler, satellites + scheduler]))
        action = random.choice(["kill", "pause", "isolate"])
        self._start_fault(Fault(action=action, nodes=names, duration_s=duration_s))


class CellFaultRun(BandFaultRun):
    """Every second seed has remote replicas."""

    injector_type = CellFaultInjector

    def __init__(self, checkpoint: Checkpoint, seed: int, fixed_overrides: Sequence[str] = ()) -> None:
        plane_count = Random(seed).choice([6, 8, 10])
        overrides = [
            f"constellation.plane_count={plane_count}",
            f"constellation.raan_spread_deg={5 * plane_count}",
            f"service.cell_size={CELL_SIZES[seed % len(CELL_SIZES)]}",
            f"service.kv_replica={'true' if seed % 2 else 'false'}",
        ]
        super().__init__(checkpoint, seed, [*overrides, *fixed_overrides])
        assert len(create_cell_map(self.cluster).areas) > 1


class WorkerFaultInjector(CellFaultInjector):
    """Also aims at single processes of a station."""

    def schedule_random_faults(self) -> None:
        super().schedule_random_faults()
        cluster, random = self._cluster, self._random
        for _ in range(random.randint(1, 3)):
            cluster.call_at(cluster.now + random.uniform(3, LAST_FAULT_TIME_S), self._inject_process_fault)

    def _inject_process_fault(self) -> None:
        random, nodes = self._random, self._nodes
        workers = list(filter(self._cluster.get_node, nodes.workers))
        names = self._get_names([random.choice(random.choice([workers, workers, []]) or nodes.schedulers)])
        action = random.choice(["kill", "pause", "isolate"])
        self._start_fault(Fault(action=action, nodes=names, duration_s=random.choice(FAULT_DURATIONS_S)))


class WorkerFaultRun(CellFaultRun):
    """Stations have workers and scheduler processes."""

    injector_type = WorkerFaultInjector
    session_counts = (8, 16)

    def __init__(self, checkpoint: Checkpoint, seed: int, fixed_overrides: Sequence[str] = ()) -> None:
        overrides = [f"service.station_worker_count={1 + seed % 4}", "service.connections_per_process=1"]
        super().__init__(checkpoint, seed, [*overrides, *fixed_overrides])
