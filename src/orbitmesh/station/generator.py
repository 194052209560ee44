"""Starts admitted generations, and runs the periodic work that they share."""

from collections import Counter, deque
from collections.abc import Callable, Container, Iterator, Sequence
from typing import Any

import msgspec

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import GenerationListener, StreamError, StreamRequest
from orbitmesh.protocol.tiers import PRIORITY_TIER
from orbitmesh.protocol.timeouts import GROUND_PAUSE_SHARE
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.congestion_window import CongestionWindow
from orbitmesh.station.admission.model_chooser import ModelChooser
from orbitmesh.station.admission.queue import AdmissionQueue
from orbitmesh.station.backend import GenerationBackend, StationServices, Stoppable
from orbitmesh.station.bands.generation.backend import BandBackend
from orbitmesh.station.generation_base import GenerationBase
from orbitmesh.station.lane_health import create_health_check
from orbitmesh.station.lanes.backend import LaneBackend
from orbitmesh.station.link_outage import LinkOutage
from orbitmesh.station.plan_directory import PlanDirectory
from orbitmesh.station.prefix_index import PrefixIndex
from orbitmesh.station.streams.errors import DRAINED_ERROR, NO_LINK
from orbitmesh.station.timeline import TimelineRecorder

TICK_INTERVAL_S = 0.1
MAX_CHANGED_RECORDER_COUNT = 4096
MAX_LISTED_RUNNING_BYTES = 160 * 1024
"""A process publishes at most 256 KiB of status, and a stream's entry grows with its holders."""
MAX_LISTED_STOPPED_COUNT = 32
HOST_OVERLOAD_MESSAGE = "The satellites' hosts are short of CPU. Retry later."
DRAIN_GRACE_PERIOD_S = 30.0
"""A drained station's streams may finish within this time, because not every client resumes."""
NO_MODEL_ERROR = StreamError("no_lane_available", "No lane serves the stream's model now. Retry or resume.")


class Generator:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        accounts: AccountTable,
        deployment: str,
    ) -> None:
        self._environment = environment
        self._network = network
        self._station = context.nodes.get_station(environment.node_id)
        self._window = CongestionWindow(environment, network)
        self._prefixes = PrefixIndex(environment, context, network)
        self._directory = PlanDirectory(environment, context, network, self, deployment)
        self.models = ModelChooser(
            environment, context, network, self._directory, self._prefixes, self._count_model_streams
        )
        self._find_lane_failure = create_health_check(environment, context, network, self._directory)
        self._outage = LinkOutage(environment, context, network, self._count_offered_load)
        self._services = StationServices(
            environment,
            context,
            network,
            accounts,
            self._directory,
            self._prefixes,
            self._window,
            self._count_event,
        )
        self._backend_type: type[GenerationBackend] = BandBackend if context.group_model else LaneBackend
        self._backend: GenerationBackend | None = None
        self.changed_recorders: deque[TimelineRecorder] = deque(maxlen=MAX_CHANGED_RECORDER_COUNT)
        self._admission = AdmissionQueue(
            environment,
            network,
            accounts,
            self._try_start,
            self._refuse_generation,
            self._is_window_full,
            self._get_load,
        )
        self._running: list[GenerationBase] = []
        self._stopped_statuses: deque[dict[str, Any]] = deque(maxlen=MAX_LISTED_STOPPED_COUNT)
        self._counters = Counter(prefix_query_tokens=0, prefix_hit_tokens=0)
        self._last_service_time = environment.now
        self._checked_change_count = 0
        environment.call_at(environment.now + environment.random.random() * TICK_INTERVAL_S, self._run_tick)

    @property
    def is_ready(self) -> bool:
        return self._backend is not None and self._network.has_usable_link

    @property
    def is_drained(self) -> bool:
        return self._station in self._directory.drained_nodes

    @property
    def drained_s(self) -> float:
        """The time since the station was last in service."""
        return self._environment.now - self._last_service_time if self.is_drained else 0.0

    @property
    def has_drain_expired(self) -> bool:
        return self.drained_s > DRAIN_GRACE_PERIOD_S

    @property
    def has_prefix_index(self) -> bool:
        return self._prefixes.is_complete

    @property
    def lacks_link(self) -> bool:
        return self._outage.is_active

    def find_unavailable_reason(self) -> str | None:
        """Return what is missing to generate a token now, here or at another station, or None."""
        reason = None if self._outage.can_delegate else self._find_lane_failure()
        return f"{reason}, and no other station can generate" if reason and self.lacks_link else reason

    def choose_station(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        excluded_stations: Container[int],
    ) -> int | None:
        token_ids = [*request.prompt_token_ids, *generated_token_ids]
        match = self._prefixes.find_rows(stream_id, request, token_ids)
        holders = match.location.holders[0] if match and match.location.holders else ()
        return self._outage.choose_station(next(iter(holders), None), excluded_stations)

    def has_limited_request(self, scope: str) -> bool:
        return self._admission.has_limited_request(scope)

    def has_capacity_shortage(self) -> bool:
        return self._admission.has_capacity_shortage()

    def hold_admission(self, stream_id: str, request: StreamRequest) -> None:
        self._admission.record_delegation(stream_id, request)

    def start_generation(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
        admission: Admission = Admission.NONE,
    ) -> GenerationBase:
        self.models.record_request(request)
        generation_type = self._backend_type.generation_type
        prompt_length = len(request.prompt_token_ids)
        recorder = TimelineRecorder(self._environment, stream_id, prompt_length, self.changed_recorders)
        generation = generation_type(stream_id, request, generated_token_ids, listener, recorder)
        generation.admission = admission
        self._environment.call_at(self._environment.now, self._admission.submit_generation, generation)
        return generation

    @property
    def max_spread_count(self) -> int:
        return self._backend.max_spread_count if self._backend else 0

    def spread_prefix(self, request: StreamRequest, handle_end: Callable[[], None]) -> Stoppable | None:
        return self._backend.spread_prefix(request, handle_end) if self._backend else None

    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        epochs = self._backend.get_epochs_in_use() if self._backend else set()
        lanes = (self._directory.lanes[lane] for lane in self._directory.rollout_phases)
        return epochs.union((plan.lane, plan.epoch) for plan in lanes if self._is_lane_needed(plan))

    def get_counts(self) -> dict[str, Any]:
        return {
            "running_count": sum(not generation.is_stopped for generation in self._running),
            "waiting_count": self._admission.waiting_count,
            "kv_usage": self._backend.get_kv_usage() if self._backend else 0.0,
            **self._counters,
        }

    def get_status(self) -> dict[str, Any]:
        return {
            **self.get_counts(),
            "draining_stream_count": self._count_draining_streams(),
            "lane_groups": self._backend.get_lane_groups() if self._backend else {},
            **(self._backend.get_scheduler_status() if self._backend else {}),
            "streams": [*self._stopped_statuses, *self._iterate_running_statuses()],
            "is_delegating": self._outage.can_delegate,
            "is_host_congested": self._window.is_closed,
            **self._directory.get_status(),
        }

    def _iterate_running_statuses(self) -> Iterator[dict[str, Any]]:
        byte_count = 0
        for generation in self._running:
            status = generation.get_status(self._environment.now)
            byte_count += len(msgspec.msgpack.encode(status))
            if byte_count > MAX_LISTED_RUNNING_BYTES:
                return
            yield status

    def _is_lane_needed(self, plan: LanePlan) -> bool:
        """Return whether a stream depends on the lane's satellites, or has no other lane of its model."""
        is_last = plan.lane not in self._directory.draining_lanes
        return self.models.is_retirement_delayed(plan.model) or any(
            is_last or not plan.satellite_blocks.keys().isdisjoint(generation.list_satellites())
            for generation in self._running
            if generation.request.model == plan.model and not generation.is_stopped
        )

    def _count_offered_load(self) -> int | None:
        """A main process that relays for workers leaves the offers to them."""
        is_available = self.is_ready and not self.is_drained and not self._find_lane_failure()
        is_relay = self._environment.node_id == self._station and self._network.list_siblings()
        return len(self._running) if is_available and not is_relay else None

    def _count_model_streams(self) -> Counter[str]:
        return Counter(item.request.model for item in self._running if not item.is_stopped)

    def _count_draining_streams(self) -> int:
        drained = self._directory.drained_nodes
        return sum(
            self.is_drained or not drained.isdisjoint(generation.list_satellites())
            for generation in (self._running if drained else ())
            if not generation.is_stopped
        )

    def _count_event(self, name: str, count: int) -> None:
        self._counters[name] += count

    def _try_start(self, generation: GenerationBase, has_victim: bool) -> bool:
        backend = self._backend
        if self.is_drained and generation.admission is not Admission.COMPLETE:
            generation.fail(DRAINED_ERROR)
            return True
        if backend and not self.models.has_open_lane(generation.request.model):
            generation.fail(NO_MODEL_ERROR)
            return True
        if backend and generation.refuse_if_oversized(backend.max_row_count):
            return True
        if backend and self._outage.must_delegate:
            self._delegate_generation(generation)
            return True
        has_room = has_victim or self._has_window_room(generation)
        if not (backend and self.is_ready and has_room and backend.try_start(generation)):
            return False
        if not generation.has_output:
            generation.shared_row_count = self._prefixes.count_shared_rows(
                generation.stream_id, generation.request
            )
        self._running.append(generation)
        return True

    def _delegate_generation(self, generation: GenerationBase) -> None:
        self.hold_admission(generation.stream_id, generation.request)
        generation.fail(NO_LINK)

    def _has_window_room(self, generation: GenerationBase) -> bool:
        """Only other priority generations count against a priority one."""
        if generation.admission is Admission.COMPLETE:
            return True
        if generation.request.tier == PRIORITY_TIER:
            return self._window.has_room(sum(item.request.tier == PRIORITY_TIER for item in self._running))
        return self._window.has_room(len(self._running), generation.has_output)

    def _is_window_full(self, generation: GenerationBase) -> bool:
        is_limited = not (self._window.is_closed or self._has_window_room(generation))
        return is_limited and generation.request.tier != PRIORITY_TIER

    def _get_load(self) -> float:
        backend = self._backend
        return max(backend.get_load(), backend.get_kv_usage(), self._window.get_load()) if backend else 0.0

    def _refuse_generation(self, generation: GenerationBase) -> None:
        if not self.is_ready:
            generation.fail(
                StreamError("no_lane_available", "This station has no plan or no link to a satellite.")
            )
        elif self._has_window_room(generation):
            generation.fail(StreamError("overloaded", "Every lane is at capacity. Retry later."))
        else:
            generation.fail(StreamError("overloaded", HOST_OVERLOAD_MESSAGE))

    def _check_links(self, backend: GenerationBackend) -> None:
        """Without a link, end the generations, whose streams then ask other stations to continue."""
        self._outage.update_state(backend.get_lost_satellites())
        if not (self._outage.must_delegate and self._running):
            return
        backend.hold_slots()
        # A run that is not closed would use the lane until its credit ends.
        self._network.relay_station = self._outage.get_relay_station()
        try:
            for generation in self._running:
                if not generation.is_stopped:
                    self._delegate_generation(generation)
        finally:
            self._network.relay_station = None

    def _run_tick(self) -> None:
        interval_s = TICK_INTERVAL_S + GROUND_PAUSE_SHARE * self._environment.pause_s
        self._environment.call_at(self._environment.now + interval_s, self._run_tick)
        if self._backend is None and self._directory.lanes:
            self._backend = self._backend_type(self._services)
        if self._backend:
            self._check_links(self._backend)
        if not self.is_drained:
            self._last_service_time = self._environment.now
        due = self._list_due_generations()
        self._check_generations(due)
        for generation in due:
            if generation.is_stopped and generation in self._running:
                self._running.remove(generation)
                self._stopped_statuses.append(generation.get_status(self._environment.now))
                generation.break_cycles()
        self._window.update_size(len(self._running))
        self._admission.serve_queue()
        if self._backend:
            self._backend.run_tick(self._window.is_congested)

    def _list_due_generations(self) -> list[GenerationBase]:
        has_changed = self._directory.change_count != self._checked_change_count
        self._checked_change_count, now = self._directory.change_count, self._environment.now
        if has_changed or self.is_drained:
            return list(self._running)
        return [generation for generation in self._running if now > generation.check_time]

    def _check_generations(self, due: list[GenerationBase]) -> None:
        running_count = len(self._running) - sum(generation.is_stopped for generation in due)
        for generation in due:
            if generation.is_stopped:
                continue
            generation.follow_epoch()
            should_shed = self._window.should_shed(running_count)
            if self.has_drain_expired:
                generation.fail(DRAINED_ERROR)
            elif not self.models.is_served(generation.request.model):
                generation.fail(NO_MODEL_ERROR)
            elif should_shed and generation.needs_recovery(self._window.host_delay_s + generation.max_wait_s):
                # A new run would open on every member, and copy or recompute rows, and so add load.
                generation.fail(StreamError("overloaded", HOST_OVERLOAD_MESSAGE))
            else:
                generation.check_deadlines(may_restart=not should_shed)
            if generation.needs_admission:
                self._running.remove(generation)
                self._admission.resubmit_generation(generation, generation.requeue_time)
            # A generation that waits sends no report, so only the others can show that congestion has ended.
            running_count -= generation.is_stopped or (
                should_shed and generation.max_wait_s > 0 and generation.needs_recovery(0.0)
            )
