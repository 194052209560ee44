"""Starts admitted generations, and runs the periodic work that they share."""

from collections import Counter, deque
from collections.abc import Sequence
from typing import Any

from orbitmesh.model.checkpoint import Checkpoint
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import GenerationListener, StreamRequest
from orbitmesh.routing.network import Network
from orbitmesh.station.admission import AdmissionQueue
from orbitmesh.station.congestion_window import CongestionWindow
from orbitmesh.station.generation import Generation, GenerationServices
from orbitmesh.station.lane_chooser import LaneChooser
from orbitmesh.station.lane_health import LaneHealth
from orbitmesh.station.lane_loads import RESERVED_ROWS, LoadTable
from orbitmesh.station.lane_outlook import LaneOutlook
from orbitmesh.station.lane_run import RunRegistry
from orbitmesh.station.plan_directory import PlanDirectory
from orbitmesh.station.prefix_index import PrefixIndex

TICK_INTERVAL_S = 0.1
MIGRATION_CHECKS_PER_TICK = 6
HOST_OVERLOAD_MESSAGE = "The satellites' hosts are short of CPU. Retry later."


class Generator:
    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, checkpoint: Checkpoint
    ) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._registry = RunRegistry(environment, network)
        self._window = CongestionWindow(environment, network)
        self._prefixes = PrefixIndex(environment, context, network)
        self._directory = PlanDirectory(environment, context, network, checkpoint, self)
        self.health = LaneHealth(environment, context, network, self._directory)
        self._services: GenerationServices | None = None
        self._admission = AdmissionQueue(environment, network, self._try_start, self._refuse_generation)
        self._running: deque[Generation] = deque()
        self._counters = Counter(prefix_query_tokens=0, prefix_hit_tokens=0)
        environment.call_at(environment.now + environment.random.random() * TICK_INTERVAL_S, self._run_tick)

    @property
    def is_ready(self) -> bool:
        return self._services is not None and self._network.has_usable_link

    def start_generation(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
    ) -> Generation:
        generation = Generation(stream_id, request, generated_token_ids, listener)
        self._environment.call_at(self._environment.now, self._admission.submit_generation, generation)
        return generation

    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        return {(run.plan.lane, epoch) for run in self._registry.runs.values() for epoch in run.epochs}

    def get_status(self) -> dict[str, Any]:
        kv_usage = 0.0
        if self._services:
            chooser = self._services.chooser
            kv_usage = float(chooser.loads.total[:, RESERVED_ROWS].sum() / chooser.outlook.row_capacity.sum())
        return {
            "running_count": sum(not generation.is_stopped for generation in self._running),
            "waiting_count": self._admission.waiting_count,
            "kv_usage": kv_usage,
            "is_host_congested": self._window.is_congested,
            **self._counters,
            **self._directory.get_status(),
        }

    def _count_event(self, name: str, count: int) -> None:
        self._counters[name] += count

    def _try_start(self, generation: Generation) -> bool:
        services = self._services
        if services and generation.refuse_if_oversized(services):
            return True
        if (
            services is None
            or not self.is_ready
            or not self._window.has_room(len(self._running))
            or not services.chooser.can_admit(generation.locate_rows(services), generation.has_output)
        ):
            return False
        self._running.append(generation)
        generation.start(services)
        return True

    def _refuse_generation(self, generation: Generation) -> None:
        if not self.is_ready:
            generation.fail("no_lane_available", "This station has no plan or no link to a satellite.")
        elif self._window.has_room(len(self._running)):
            generation.fail("overloaded", "Every lane is at capacity. Retry later.")
        else:
            generation.fail("overloaded", HOST_OVERLOAD_MESSAGE)

    def _run_tick(self) -> None:
        self._environment.call_at(self._environment.now + TICK_INTERVAL_S, self._run_tick)
        if self._services:
            self._services.chooser.outlook.refresh_lanes()
        elif self._directory.lanes:
            self._services = self._create_services()
        running_count = sum(not generation.is_stopped for generation in self._running)
        for generation in list(self._running):
            if generation.is_stopped:
                continue
            generation.follow_epoch()
            should_shed = self._window.should_shed(running_count)
            if should_shed and generation.needs_recovery(self._window.host_delay_s):
                # A new run would open on every member, and copy or recompute rows, and so add load.
                generation.fail("overloaded", HOST_OVERLOAD_MESSAGE)
            else:
                generation.check_deadlines(may_restart=not should_shed)
            running_count -= generation.is_stopped
        self._running = deque(generation for generation in self._running if not generation.is_stopped)
        self._window.update_size(len(self._running))
        self._admission.serve_queue(may_preempt=self.is_ready)
        if not self._window.is_congested:
            self._start_migration()

    def _start_migration(self) -> None:
        moving_count = sum(generation.is_moving for generation in self._running)
        for _ in range(min(MIGRATION_CHECKS_PER_TICK, len(self._running))):
            self._running.rotate()
            if self._running[0].consider_migration(moving_count / len(self._running)):
                break

    def _create_services(self) -> GenerationServices:
        environment, context, directory = self._environment, self._context, self._directory
        outlook = LaneOutlook(environment, context, self._network, directory.lanes)
        loads = LoadTable(environment, self._network, len(directory.lanes))
        chooser = LaneChooser(environment, context, outlook, loads, directory.draining_lanes)
        return GenerationServices(
            environment,
            context,
            directory,
            chooser,
            self._prefixes,
            self._registry,
            self._window,
            self._count_event,
        )
