"""One seeded run on `small`: a workload under random faults, then healing and a liveness check."""

import math
import sys
import traceback
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from dataclasses import replace
from itertools import chain, pairwise
from random import Random

import msgspec

from orbitmesh.bench.checks.checkers import check_history
from orbitmesh.bench.clients.simulated_transport import SimulatedTransport
from orbitmesh.bench.clients.stream_client import StreamClient
from orbitmesh.bench.clients.transport import ChatRequest
from orbitmesh.bench.history import FaultRecord, History
from orbitmesh.bench.simulated_run import simulate_workload
from orbitmesh.bench.workload import LogNormal, Sampling, Turns, Workload
from orbitmesh.emulation.faults import Fault
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.orbit.topology import Topology
from orbitmesh.runtime.simulator.impairments import Impairments
from tests.support.host_cpus import HostCpus
from tests.support.mesh_cluster import MeshCluster

WORKLOAD_DURATION_S = 30.0
FAULT_DURATIONS_S = (0.05, 0.5, 2, 6, 20)
LAST_FAULT_TIME_S = 24.0
RESUME_TIMEOUT_S = 120.0
"""The longest time after healing in which no resumed stream gets a token."""
DRAIN_TIMEOUT_S = 60.0
SLOW_HOST_PROBABILITY = 0.25
SLOW_CORE_COUNTS = (0.01, 0.04, 0.15)
"""For the whole shell. Eight streams need about 0.3."""
SLICED_WEIGHT_MEMORY_MB = {2: 620, 3: 500, 4: 440}
"""By ring count, memory in which a model of 4 layers fits only with three quarters of each expert."""
SCHEMA = {"type": "array", "items": {"enum": ["north", "south", [1, 2], {"a": None}]}, "minItems": 30}
"""Its mask changes at every token, and few replies reach its end."""
SAMPLING = (
    Sampling(share=0.15, temperature=0.7, top_p=0.9),
    Sampling(
        share=0.15, temperature=1.2, top_k=50, frequency_penalty=0.5, repetition_penalty=1.3, top_logprobs=2
    ),
    Sampling(share=0.15, temperature=1, json_schema=SCHEMA),
    Sampling(share=0.1, top_logprobs=1, echo=True),
)


def draw_overrides(random: Random) -> list[str]:
    choices = {
        "service.decode_mode": ["sharded", "sharded", "alternate"],
        "service.overlap": ["true", "false"],
        "service.prefill_chunk_size": [1, 1, 4, 16],
        "board.gflops": [7.28, 20],
        "board.weight_memory_mb": [3000, 400, 250, 180],
        "board.kv_memory_mb": [2000, 2000, 40],
        "links.failure_probability": [0, 0.05, 0.15],
        "links.frame_loss_probability": [0.0001, 0.01, 0.05],
        "emulation.start_time_s": [random.randrange(6000)],
        "service.context_limit": [256],
    }
    return [f"{key}={random.choice(values)}" for key, values in choices.items()]


def draw_impairments(random: Random) -> Impairments:
    return Impairments(
        duplication_probability=random.choice([0, 0.02, 0.2]),
        reordering_probability=random.choice([0, 0.02, 0.2]),
        truncation_probability=random.choice([0, 0, 0.01]),
        max_extra_delay_s=random.choice([0.01, 0.05, 0.3]),
        max_clock_skew_s=random.choice([0, 0.05, 2]),
    )


def list_generations(cluster: MeshCluster) -> list:
    """Return the running generations of all live stations of a cluster with bands."""
    stations = filter(None, map(cluster.get_node, [*cluster.nodes.stations, *cluster.nodes.workers]))
    backends = filter(None, (station._generator._backend for station in stations))
    return [*chain(*(backend._list_running() for backend in backends))]


class FaultInjector:
    """Aims most faults at satellites that hold a pass, and follows some with a fault during recovery."""

    def __init__(self, cluster: MeshCluster, random: Random) -> None:
        self._cluster = cluster
        self._random = random
        self._nodes = cluster.context.nodes
        self.heal_time = cluster.now
        self._faults: list[tuple[float, Fault]] = []

    def schedule_random_faults(self) -> None:
        cluster, random = self._cluster, self._random
        for _ in range(random.randint(2, 6)):
            time = cluster.now + random.uniform(1, LAST_FAULT_TIME_S)
            cluster.call_at(time, self._inject_fault)
            if random.random() < 0.5:
                cluster.call_at(time + random.uniform(0.05, 2), self._inject_fault)
        for _ in range(random.randint(0, 4)):
            cluster.call_at(cluster.now + random.uniform(1, LAST_FAULT_TIME_S), self._change_epoch)
        # A copy leaves the draws of each seed's other faults as they are.
        if (weather_random := copy(random)).random() < 0.4:
            time = cluster.now + weather_random.uniform(1, LAST_FAULT_TIME_S)
            cluster.call_at(time, self._cut_nodes, weather_random)

    def create_fault_records(self, start_time: float) -> list[FaultRecord]:
        """Return the injected faults, with times relative to start_time."""
        return [
            FaultRecord(time_s=time - start_time, fault=fault.model_dump(mode="json"))
            for time, fault in self._faults
        ]

    def _change_epoch(self) -> None:
        """Propose the plan that replaces a busy satellite, or the same roles in a new epoch."""
        cluster, satellite = self._cluster, self._choose_satellite()
        for lane_plan in cluster.get_current_plan():
            if satellite in lane_plan.satellite_blocks:
                is_band = lane_plan.decode_mode == "band"
                repaired_plan = None if is_band else cluster.create_repaired_lane(lane_plan.lane, satellite)
                cluster.propose_lane(self._random.choice([lane_plan, repaired_plan or lane_plan]))

    def _inject_fault(self) -> None:
        random = self._random
        create_fault = random.choices(
            [self._create_satellite_fault, self._create_link_fault, self._create_ground_fault], [5, 3, 2]
        )[0]
        duration_s = random.choice(FAULT_DURATIONS_S)
        self._start_fault(Fault(**create_fault(), duration_s=duration_s))

    def _cut_nodes(self, random: Random) -> None:
        stations = random.sample(self._nodes.stations, random.choice([1, 1, 2]))
        names = self._get_names([*stations, *random.sample(self._nodes.satellites, random.choice([0, 0, 1]))])
        self._start_fault(Fault(action="cut", nodes=names, duration_s=random.choice(FAULT_DURATIONS_S[1:])))

    def _start_fault(self, fault: Fault) -> None:
        self.heal_time = max(self.heal_time, self._cluster.now + fault.duration_s)
        self._faults.append((self._cluster.now, fault))
        self._cluster.inject_fault(fault)

    def _choose_satellite(self) -> int:
        key = self._random.choice(["pass_count", "pass_count", "run_count"])
        statuses = self._cluster.get_statuses(self._nodes.satellites)
        busy_satellites = [node for node, status in statuses.items() if status[key]]
        return self._random.choice(busy_satellites or self._nodes.satellites)

    def _create_satellite_fault(self) -> dict:
        random, satellite = self._random, self._choose_satellite()
        neighbors = self._cluster.context.contact_plan.get_neighbors(satellite)
        others = random.choice([(), (), (random.choice(neighbors),), (self._choose_satellite(),), neighbors])
        action = random.choice(["kill", "pause", "wipe", "isolate"])
        return {"action": action, "nodes": self._get_names({satellite, *others})}

    def _create_ground_fault(self) -> dict:
        random, nodes = self._random, self._nodes
        station = random.choice(nodes.stations)
        targets = random.choice(
            [nodes.stations[:1], [station], nodes.controllers[:1], nodes.controllers, nodes.stores[:1]]
        )
        return {"action": random.choice(["kill", "pause", "isolate"]), "nodes": self._get_names(targets)}

    def _create_link_fault(self) -> dict:
        random, contact_plan = self._random, self._cluster.context.contact_plan
        satellite = self._choose_satellite()
        all_links = [tuple(link) for link in contact_plan.links.tolist()]
        plane_size = self._cluster.context.scenario.constellation.satellites_per_plane
        boundary = plane_size * max(1, satellite // plane_size)
        station = random.choice(self._nodes.stations)
        links = random.choice(
            [
                [(satellite, random.choice(contact_plan.get_neighbors(satellite)))],
                [(satellite, neighbor) for neighbor in contact_plan.get_neighbors(satellite)],
                random.sample(all_links, len(all_links) * 15 // 100),
                [link for link in all_links if min(link) < boundary <= max(link)],
                [(station, other) for other in self._nodes.satellites if other % 2],
            ]
        )
        action, direction = random.choice(["cut", "drop"]), random.choice(["forward", "backward", "both"])
        reversed_links = [link[::-1] for link in links]
        links = {"forward": links, "backward": reversed_links, "both": links + reversed_links}[direction]
        return {"action": action, "links": [tuple(map(self._nodes.get_name, link)) for link in links]}

    def _get_names(self, nodes) -> list[str]:
        return [self._nodes.get_name(node) for node in sorted(nodes)]


class FaultRun:
    injector_type = FaultInjector
    session_counts = (2, 4, 8)
    mean_prompt_lengths = (15, 60)
    mean_output_length = 40
    sampling = SAMPLING

    def __init__(self, checkpoint: Checkpoint, seed: int, fixed_overrides: Sequence[str] = ()) -> None:
        self._random = random = Random(seed)
        self._checkpoint = checkpoint
        self._seed = seed
        placement, overrides = self._draw_settings()
        overrides, impairments = [*overrides, *fixed_overrides], draw_impairments(random)
        self._settings = f"placement={placement} {' '.join(overrides)} {impairments}"
        self.cluster = MeshCluster(checkpoint, overrides, placement, seed, impairments)
        self.history: History | None = None
        self.schedule_faults: Callable[..., object] = self.injector_type.schedule_random_faults
        """Called with the injector before the workload starts."""

    def find_failure(self) -> str | None:
        """Run all phases. Return the seed, the violations and the timeline if there is a violation."""
        try:
            violations = list(self._run_phases())
        except Exception:
            violations = [traceback.format_exc()]
        if not violations:
            return None
        start_time = self.cluster.context.scenario.emulation.start_time_s
        timeline = [f"{time - start_time:8.3f} {event[:200]}" for time, event in self.cluster.timeline]
        return "\n".join([f"seed {self._seed}: {self._settings}", *violations, "timeline:", *timeline])

    def _draw_settings(self) -> tuple[str, list[str]]:
        """Return the placement and the overrides."""
        placement = self._random.choice(["mesh"] * 7 + ["pipeline", "spacemoe", "random"])
        return placement, draw_overrides(self._random)

    def _run_phases(self) -> Iterator[str]:
        cluster, random = self.cluster, self._random
        turns = Turns(
            prompt_tokens=LogNormal(mean=random.choice(self.mean_prompt_lengths), sigma=0.6),
            output_tokens=LogNormal(mean=self.mean_output_length, sigma=0.7),
            pause_s=LogNormal(mean=2, sigma=0.5),
        )
        workload = Workload(
            sessions=random.choice(self.session_counts),
            duration_s=WORKLOAD_DURATION_S,
            ramp_s=3,
            seed=self._seed,
            trace_share=0.5,
            turns=turns,
            sampling=self.sampling,
        )
        injector = self.injector_type(cluster, random)
        self.schedule_faults(injector)
        self.history = history = simulate_workload(cluster, self._checkpoint, workload)
        faults = injector.create_fault_records(history.header.orbit_time_s)
        yield from self._check_promises(replace(history, faults=faults))

        cluster.run_until(injector.heal_time)
        cluster.impairments = None
        cluster.timeline.append((cluster.now, "healed"))
        yield from self._resume_streams(history)
        yield from self._request_new_stream()
        yield from self._find_leaks()

    def _find_leaks(self) -> list[str]:
        """Queued bulk data is no leak while wiped satellites keep receiving their missing blocks."""
        cluster = self.cluster
        while True:
            previous_count = cluster.sum_statuses("missing_block_count", cluster.nodes.satellites)
            deadline = cluster.now + DRAIN_TIMEOUT_S
            while (leaks := cluster.find_leaks()) and cluster.now < deadline:
                cluster.run_for(1)
            missing_count = cluster.sum_statuses("missing_block_count", cluster.nodes.satellites)
            is_only_bulk_data = bool(leaks) and all("queued_bulk_bytes" in leak for leak in leaks)
            if not (is_only_bulk_data and 0 < missing_count < previous_count):
                return leaks

    def _check_promises(self, history: History) -> Iterator[str]:
        for promise, violations in check_history(history, self._checkpoint).items():
            yield from (f"{promise}: request {item.request_id}: {item.message}" for item in violations)

    def _request_new_stream(self) -> Iterator[str]:
        """A cluster that refuses every request breaks no promise, so the healed one must serve a new one."""
        transport, request = SimulatedTransport(self.cluster), ChatRequest(0, [], 2, (5, 6, 7))
        while transport.get_time() < RESUME_TIMEOUT_S:
            client = StreamClient(transport, request, 0, lambda _client: None, lambda _text: None)
            while client.record.outcome == "unfinished" and transport.get_time() < RESUME_TIMEOUT_S:
                self.cluster.run_for(0.5)
            if client.record.outcome == "completed":
                return
        yield f"a new request is {client.record.outcome} after healing: {client.ending}"

    def _resume_streams(self, history: History) -> Iterator[str]:
        """Read each unfinished stream from its start, for as long as any of them makes progress."""
        cluster = self.cluster
        transport = SimulatedTransport(cluster)
        requests = [item for item in history.requests if item.outcome != "completed" and item.stream_id]
        token_times_s = [0.0]
        clients = [
            StreamClient(
                transport,
                ChatRequest(
                    request.request_id,
                    [],
                    request.max_tokens,
                    request.prompt_token_ids,
                    sampling=request.sampling,
                ),
                self._random.randrange(transport.station_count),
                lambda _client: None,
                lambda _text: token_times_s.append(transport.get_time()),
                request.stream_id,
                max_failure_count=sys.maxsize,
            )
            for request in requests
        ]
        records = [client.record for client in clients]
        while not all(record.ended_s for record in records):
            cluster.run_for(0.5)
            if transport.get_time() - token_times_s[-1] > RESUME_TIMEOUT_S:
                for client in clients:
                    if not client.record.ended_s:
                        client.stop()
        for request, record in zip(requests, records, strict=True):
            if record.outcome != "completed":
                codes = [connection.code or connection.ending for connection in record.connections]
                yield f"request {request.request_id} is {record.outcome} after healing: {codes}"
            elif record.epochs[: len(request.epochs)] != request.epochs:
                yield f"request {request.request_id} changed the epochs of its saved tokens"
        footer = msgspec.structs.replace(history.footer, plans=cluster.get_lane_plans())
        yield from self._check_promises(replace(history, requests=records, replays=[], footer=footer))


class BandFaultInjector(FaultInjector):
    """Also aims at the links of a ring, at whole planes and rings, and at the scheduler's station."""

    _drain_revision = 0

    def schedule_random_faults(self) -> None:
        # A generator of its own leaves the draws of each seed's other faults as they are.
        random = Random(copy(self._random).random())
        super().schedule_random_faults()
        if random.random() < SLOW_HOST_PROBABILITY:
            time = self._cluster.now + random.uniform(1, LAST_FAULT_TIME_S)
            self._cluster.call_at(time, self._slow_host, random)

    def _slow_host(self, random: Random) -> None:
        """Limit the CPU of consecutive slots of all planes, which may be the whole shell."""
        cluster, host_count = self._cluster, random.choice([1, 2, 4, 4])
        slot_count, index = (
            cluster.context.scenario.constellation.satellites_per_plane,
            random.randrange(host_count),
        )
        satellites = [
            node for node in self._nodes.satellites if node % slot_count * host_count // slot_count == index
        ]
        host = HostCpus(cluster, [satellites]).hosts[0]
        host.core_count = random.choice(SLOW_CORE_COUNTS) / host_count
        end_time = cluster.now + random.choice(FAULT_DURATIONS_S[2:])
        cluster.timeline.append(
            (cluster.now, f"{host.core_count} cores until {end_time:.3f} for {satellites}")
        )
        cluster.call_at(end_time, setattr, host, "core_count", math.inf)
        self.heal_time = max(self.heal_time, end_time)

    def drain_satellites(self, satellites: Sequence[int], duration_s: float) -> None:
        self._write_drains(satellites)
        self.heal_time = max(self.heal_time, self._cluster.now + duration_s)
        self._cluster.call_at(self._cluster.now + duration_s, self._write_drains, ())

    def _write_drains(self, satellites) -> None:
        self._drain_revision += 1
        self._cluster.timeline.append((self._cluster.now, f"drained {satellites}"))
        self._repeat_write(satellites, self._drain_revision)

    def _repeat_write(self, satellites, revision) -> None:
        """A fault may keep a write from the store, so the latest one is repeated for good."""
        if revision == self._drain_revision:
            self._cluster.write_drains(satellites, revision)
            self._cluster.call_at(self._cluster.now + 1, self._repeat_write, satellites, revision)

    def _create_satellite_fault(self) -> dict:
        fault, satellite = super()._create_satellite_fault(), self._choose_satellite()
        plane_size = self._cluster.context.scenario.constellation.satellites_per_plane
        plane = [node for node in self._nodes.satellites if node // plane_size == satellite // plane_size]
        holders = [node for node in self._list_ring(satellite) if abs(node - satellite) <= 2 * plane_size]
        targets = self._random.choice([None, None, None, plane, holders])
        return fault | {"nodes": self._get_names(targets)} if targets else fault

    def _create_ground_fault(self) -> dict:
        """The last station runs the scheduler. While it is paused or isolated, another one does too."""
        fault, stations = super()._create_ground_fault(), self._nodes.stations
        targets = self._random.choice([None, stations[-1:], stations[-1:], stations[-2:]])
        return fault | {"nodes": self._get_names(targets)} if targets else fault

    def _create_link_fault(self) -> dict:
        fault, satellite = super()._create_link_fault(), self._choose_satellite()
        links = [link for link in pairwise(self._list_ring(satellite)) if satellite in link]
        links = self._random.choice([None, None, links[:1], links[-1:], links])
        if not links:
            return fault
        links += self._random.choice([[], [link[::-1] for link in links]])
        return fault | {"links": [tuple(map(self._nodes.get_name, link)) for link in links]}

    def _list_ring(self, satellite: int) -> list[int]:
        topology = Topology(self._cluster.context.scenario, self._cluster.context.contact_plan)
        chains = topology.get_chains(self._cluster.context.scenario.service.ring_direction).tolist()
        return next(chain for chain in chains if satellite in chain)


class BandFaultRun(FaultRun):
    injector_type = BandFaultInjector
    session_counts = (2, 4, 8, 16)
    mean_prompt_lengths = (15, 15, 60, 60, 300)
    """A prompt of 300 tokens has two pipelines."""

    def _draw_settings(self) -> tuple[str, list[str]]:
        random = self._random
        plane_count, ring_count = random.choice([4, 6, 8, 10]), random.choice([2, 2, 2, 3, 4])
        choices = {
            "service.layout": ["bands"],
            "constellation.plane_count": [plane_count],
            "constellation.raan_spread_deg": [5 * plane_count],
            "service.ring_count": [ring_count],
            "board.weight_memory_mb": [3000, SLICED_WEIGHT_MEMORY_MB[ring_count]],
            "board.kv_memory_mb": [2000, 2000, 50, 30],
            "board.gflops": [2.5, 7.28, 7.28, 20],
            "service.mirror_count": [0, 1, 1, 1, 2],
            "service.spare_price": [0, 1, 100],
            "service.piece_count": [1, 4, 7],
            "links.failure_probability": [0, 0.05, 0.15],
            "links.frame_loss_probability": [0.0001, 0.01, 0.05],
            "emulation.start_time_s": [random.randrange(6000)],
            "service.context_limit": [768],
        }
        overrides = [f"{key}={random.choice(values)}" for key, values in choices.items()]
        return "mesh", [*overrides, "service.ring_direction=across_planes"]
