"""A station's generations on fixed lanes, which it chooses by itself."""

from collections import deque
from collections.abc import Callable, Mapping, Set
from typing import Any, ClassVar

from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.station.admission.preemption import MEMORY_RELEASE_DELAY_S, get_preemption_error
from orbitmesh.station.backend import StationServices
from orbitmesh.station.generation_base import GenerationBase
from orbitmesh.station.lanes.generation import LaneGeneration, LaneServices
from orbitmesh.station.lanes.lane_chooser import LaneChooser
from orbitmesh.station.lanes.lane_loads import RESERVED_ROWS, LoadTable
from orbitmesh.station.lanes.lane_outlook import LaneOutlook
from orbitmesh.station.lanes.lane_preemption import LanePreemption
from orbitmesh.station.lanes.lane_prober import LaneProber
from orbitmesh.station.lanes.lane_run import RunRegistry

MIGRATION_CHECKS_PER_TICK = 6


class LaneBackend:
    generation_type: ClassVar[type[GenerationBase]] = LaneGeneration

    def __init__(self, services: StationServices) -> None:
        environment, context, network = services.environment, services.context, services.network
        directory, prefixes, window = services.directory, services.prefixes, services.window
        outlook = LaneOutlook(environment, context, network, directory.lanes)
        loads = LoadTable(environment, network, len(directory.lanes), self._end_streams)
        prober = LaneProber(environment, network, directory, window)
        self._chooser = LaneChooser(environment, context, outlook, loads, directory.draining_lanes, prober)
        self._preemption = LanePreemption(self._chooser, services.accounts)
        self._registry = RunRegistry(environment, network)
        self._services = LaneServices(
            environment,
            context,
            directory,
            self._chooser,
            prefixes,
            self._registry,
            window,
            services.count_event,
        )
        self._running: deque[LaneGeneration] = deque()

    @property
    def max_row_count(self) -> int:
        return int(self._chooser.outlook.row_capacity.max())

    @property
    def max_spread_count(self) -> int:
        """A lane's members keep their rows, so a prefix reaches each lane in one copy."""
        return 0

    def spread_prefix(self, request: StreamRequest, handle_end: Callable[[], None]) -> None:
        return None

    def try_start(self, generation: GenerationBase) -> bool:
        assert isinstance(generation, LaneGeneration)
        demand = generation.locate_rows(self._services)
        victims, delay_s = [], 0.0
        if not self._chooser.can_admit(demand, generation.is_resume):
            if not (victims := self._preemption.choose_victims(generation, demand)):
                return False
            generation.has_taken_seat = True
            delay_s = MEMORY_RELEASE_DELAY_S if self._preemption.may_need_memory(demand, victims) else 0.0
        elif not self._chooser.can_open_run(demand):
            return False
        elif generation.needs_headroom:
            victims = self._preemption.choose_flex_victims(generation)
        if victims:
            self._chooser.loads.preempt_streams(victims, generation.request.tier)
        if generation not in self._running:
            self._running.append(generation)
        generation.start(self._services, delay_s)
        return True

    def run_tick(self, is_congested: bool) -> None:
        """Follow the forecasts, and start at most one move."""
        self._chooser.outlook.refresh_lanes()
        self._running = deque(generation for generation in self._running if not generation.is_stopped)
        moving_count = sum(generation.is_moving for generation in self._running)
        for _ in range(0 if is_congested else min(MIGRATION_CHECKS_PER_TICK, len(self._running))):
            self._running.rotate()
            if self._running[0].consider_migration(moving_count / len(self._running)):
                break

    def get_lost_satellites(self) -> Set[int]:
        return frozenset()

    def hold_slots(self) -> None:
        """Resumes have their own reserve of slots."""

    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        return {(run.plan.lane, epoch) for run in self._registry.runs.values() for epoch in run.epochs}

    def get_load(self) -> float:
        return self._chooser.get_load()

    def get_kv_usage(self) -> float:
        return float(
            self._chooser.loads.total[:, RESERVED_ROWS].sum() / self._chooser.outlook.row_capacity.sum()
        )

    def get_lane_groups(self) -> dict[str, tuple[tuple[int, ...], ...]]:
        return {}

    def get_scheduler_status(self) -> dict[str, Any]:
        return {}

    def _end_streams(self, preemptor_tiers: Mapping[int, int]) -> None:
        for generation in list(self._running):
            if (owner := generation.owner) and owner.key in preemptor_tiers and not generation.is_stopped:
                generation.fail(get_preemption_error(owner.tier, preemptor_tiers[owner.key]))
