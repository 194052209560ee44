"""The fault seeds of admission: keys and tiers contend for a full cluster, beside the usual workload."""

import math
from collections.abc import Iterator, Sequence
from random import Random

import pytest

from orbitmesh.bench.public_prefix import add_simulated_prefix
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.public_prefixes import PublicPrefix
from tests.support.fault_simulation import (
    LAST_FAULT_TIME_S,
    WORKLOAD_DURATION_S,
    BandFaultInjector,
    FaultInjector,
    FaultRun,
)
from tests.support.mesh_client import MeshConnection, create_token_ids, open_stream
from tests.support.preemption_check import PreemptionCheck
from tests.support.replica_faults import SMALL_BLOCKS

SCOPES = ("first", "second", "third")
"""The first key fills the cluster, and the others arrive later."""
FILL_DURATION_S = 8.0
MAX_TOKENS = 200
"""No stream of the keys finishes, so only a preemption frees its capacity."""
LONG_PROMPT_LENGTH = 500
ROLLOUT_SHELL = ("constellation.plane_count=6", "constellation.raan_spread_deg=30", "board.gflops=0.5")
"""While one band empties, each model has another."""
LAYOUTS = (
    ("service.layout=bands",),
    ("service.layout=lanes",),
    ("service.layout=bands", "service.cell_size=16"),
)


class TierFaultRun(FaultRun):
    """The seeds take turns between fixed lanes, one cell and two, and every fourth has two models."""

    session_counts = (2,)

    def __init__(
        self,
        checkpoint: Checkpoint,
        seed: int,
        fixed_overrides: Sequence[str] = (),
        *,
        next_checkpoint: Checkpoint,
    ) -> None:
        self._layout = LAYOUTS[seed % len(LAYOUTS)]
        self._next_checkpoint = next_checkpoint if seed % 4 == 3 else None
        self.injector_type = FaultInjector if "service.layout=lanes" in self._layout else BandFaultInjector
        super().__init__(checkpoint, seed, fixed_overrides)
        self.schedule_faults = self._schedule_contention
        self._connections: list[MeshConnection] = []
        self._accounts = {
            scope: Account(scope, self._random.choice([1, 1, 3, 50])) for scope in ("", *SCOPES)
        }

    def _draw_settings(self) -> tuple[str, list[str]]:
        random = self._random
        self._lacks_memory = random.random() < 0.5
        overrides = [
            *self._layout,
            "constellation.plane_count=4",
            "constellation.raan_spread_deg=20",
            "board.gflops=2.5",
            f"board.kv_memory_mb={36 if self._lacks_memory else 2000}",
            f"links.failure_probability={random.choice([0, 0.05])}",
            f"emulation.start_time_s={random.randrange(6000)}",
            "service.context_limit=768",
            "service.prefix_cache_s=10",
        ]
        if self._next_checkpoint:
            overrides += [*SMALL_BLOCKS, *ROLLOUT_SHELL]
        return "mesh", overrides

    def _run_phases(self) -> Iterator[str]:
        cluster = self.cluster
        self._prefix = PublicPrefix([{"role": "system", "content": "ship cargo " * 10}])
        add_simulated_prefix(cluster, self._prefix)
        if self._next_checkpoint:
            cluster.deploy_model(self._next_checkpoint)
            cluster.wait_until(lambda: len({plan.model for plan in cluster.get_current_plan()}) > 1, 600)
        with pytest.MonkeyPatch.context() as monkeypatch:
            self.check = PreemptionCheck(monkeypatch, cluster)
            yield from super()._run_phases()
        # Each of a pair's members may hold other streams.
        rows_per_victim = MAX_TOKENS / 2 if self._lacks_memory else math.inf
        yield from self.check.find_violations(rows_per_victim, self._list_station_outages())

    def _list_station_outages(self) -> list[tuple[float, float]]:
        """A cut of a station's links is none, because its streams are delegated."""
        nodes = self.cluster.nodes
        stations = set(map(nodes.get_name, nodes.stations))
        return [
            (time, time + fault.duration_s)
            for time, fault in self._injector._faults
            if fault.action != "cut" and not stations.isdisjoint(fault.nodes)
        ]

    def _schedule_contention(self, injector: FaultInjector) -> None:
        cluster, random = self.cluster, Random(f"contention {self._seed}")
        self._injector, time_s = injector, 0.0
        injector.schedule_random_faults()
        cluster.call_at(
            cluster.now + random.uniform(FILL_DURATION_S, LAST_FAULT_TIME_S), injector._cut_nodes, random
        )
        while time_s < LAST_FAULT_TIME_S:
            cluster.call_at(cluster.now + time_s, self._open_stream, random, time_s < FILL_DURATION_S)
            time_s += random.expovariate(4 if time_s < FILL_DURATION_S else 1)
        cluster.call_at(cluster.now + WORKLOAD_DURATION_S, self._close_streams)

    def _open_stream(self, random: Random, is_filling: bool) -> None:
        cluster = self.cluster
        stations = {index: cluster.get_node(node) for index, node in enumerate(cluster.nodes.stations)}
        for station in filter(None, stations.values()):
            station.accounts.accounts = self._accounts  # A restarted station has lost them.
        if is_filling:
            scope, tier, length = SCOPES[0], random.choice(["flex", "default", "default"]), 2
        else:
            scope, tier = random.choice(SCOPES), random.choice(["priority", "default"])
            length = random.choice([2, 2, 30, LONG_PROMPT_LENGTH])
        prompt = create_token_ids(length, len(self._connections))
        if random.random() < 0.2:
            prompt = (*self._prefix.encode_tokens(self._checkpoint.tokenizer), *prompt)
        if stations[index := random.choice(list(stations))]:
            self._connections.append(
                open_stream(cluster, prompt, MAX_TOKENS, index, scope, return_trace=False, service_tier=tier)
            )

    def _close_streams(self) -> None:
        for connection in self._connections:
            self.cluster.call_node(connection.station, _disconnect, connection)


def _disconnect(connection: MeshConnection) -> None:
    """A station that was paused and then killed has never opened the connection."""
    if connection.end_time is None and hasattr(connection, "_handle"):
        connection.disconnect()
