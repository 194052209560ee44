"""The simulator driver: every node in one process, in virtual time. One seed gives one result."""

import math
from collections import deque
from collections.abc import Callable
from random import Random
from typing import Any

from orbitmesh.emulation.clock import NodeClock, Timer, TimerQueue
from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.emulation.faults import ActiveFaults, Fault, FaultRecord, create_fault_record
from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint import Checkpoint
from orbitmesh.placement.plan import FIRST_EPOCH
from orbitmesh.protocol.environment import Node
from orbitmesh.protocol.transactions import StoreCallback, Transaction
from orbitmesh.runtime.deployment import Deployment, create_deployment
from orbitmesh.runtime.disks import MemoryDisk
from orbitmesh.runtime.impairments import Impairments
from orbitmesh.runtime.piece_check import PieceCheck
from orbitmesh.runtime.plan_history import PlanHistory
from orbitmesh.runtime.status import NodeStatus, StatusBuilder
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.scenario.settings import Scenario
from orbitmesh.store.sqlite import SqliteStore

MAX_TIMELINE_LENGTH = 10_000
MAX_PAUSED_EVENT_COUNT = 8192
"""A paused node loses further payloads, as a full socket buffer does."""


class Simulation:
    """A cluster in virtual time. An exception in node code propagates out of run_until."""

    def __init__(
        self,
        scenario: Scenario,
        checkpoint: Checkpoint,
        placement: str = "mesh",
        seed: int = 0,
        impairments: Impairments | None = None,
        deployment: Deployment | None = None,
        check_pieces: bool = True,
    ) -> None:
        """deployment replaces the one that the other arguments give, for tests with their own nodes.

        check_pieces changes no result. Without it, bands take a third less CPU (journal/piece-check.md).
        """
        self._deployment = deployment or create_deployment(scenario, checkpoint, placement, seed)
        self.context = self._deployment.context
        self.initial_plan = self._deployment.initial_plan
        self.now = scenario.emulation.start_time_s
        self.impairments = impairments
        """May be replaced at any time; clock skew is drawn only at construction."""
        self.timers = TimerQueue()
        self.timeline: deque[tuple[float, str]] = deque(maxlen=MAX_TIMELINE_LENGTH)
        """(time, description) of each fault, recovery and committed plan."""
        self.piece_checks: dict[int, PieceCheck] = {}
        """By satellite, if the placement has bands."""
        self.store = SqliteStore(":memory:")
        self.store.execute(self._deployment.create_bootstrap_transactions())

        self._has_piece_checks = check_pieces and self.context.group_model is not None
        self._random = Random(seed)
        self._faults = ActiveFaults(self.context.nodes.dead_satellites)
        self._fault_count = 0
        self._plans = PlanHistory(self._deployment)
        self._status_builder = StatusBuilder(self._deployment, self._faults, self._plans)
        self._exit_callbacks: list[Callable[[int], None]] = []
        self._clock = NodeClock(self.timers, self.now)
        self._store_id = self.context.nodes.stores[0]
        self._store_clock = NodeClock(self.timers, self.now)
        self._paused_events: dict[NodeClock, list[Timer]] = {}

        node_ids = range(self._store_id)
        max_skew_s = impairments.max_clock_skew_s if impairments else 0.0
        self._skews_s = [self._random.uniform(0, max_skew_s) for _ in node_ids]
        self._incarnations = [0 for _ in node_ids]
        self._shared_files: dict[str, bytes] = {}
        self.disks = [MemoryDisk(self._shared_files) for _ in node_ids]
        self._environments: list[EmulatedEnvironment | None] = [None for _ in node_ids]
        self._read_plans()
        for satellite in self.context.nodes.satellites:
            self._deployment.preload_satellite(satellite, self.disks[satellite])
        for node in node_ids:
            if self._faults.get_node_state(node) == "running":
                self._start_node(node)

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Timer:
        """Call back outside any node. Use call_node to enter one."""
        return self._clock.add_timer(max(time, self.now), callback, arguments)

    def run_until(self, time: float) -> None:
        while timer := self.timers.pop_due_timer(time):
            clock = timer.clock
            if clock.is_running:
                self.now = timer.time
                clock.advance_time(timer.time)
                timer.callback(*timer.arguments)
            elif clock in self._paused_events:
                self._paused_events[clock].append(timer)
        self.now = max(self.now, time)

    def get_node(self, node: int) -> Node | None:
        environment = self._environments[node]
        return environment.node if environment else None

    def call_node(self, node: int, function: Callable[..., Any], *arguments: Any) -> None:
        """Run function inside node: at once, when its pause ends, or never if it is killed."""
        if environment := self._environments[node]:
            if environment.is_running:
                environment.advance_time(self.now)
                function(*arguments)
            else:
                environment.add_timer(self.now, function, arguments)

    def subscribe_node_exits(self, callback: Callable[[int], None]) -> None:
        self._exit_callbacks.append(callback)

    def inject_fault(self, fault: Fault) -> None:
        """Apply fault now. Call it between runs or from call_at, not from inside a node."""
        self._fault_count += 1
        record = create_fault_record(fault, str(self._fault_count), self.now, self.context)
        if max(record.nodes) > self._store_id:
            raise UsageError(f"nodes={list(fault.nodes)}: the simulator has only the embedded store-0")
        self._faults.add_record(record)
        description = f"fault {record.fault_id}: {fault.model_dump_json(exclude_defaults=True)}"
        self.timeline.append((self.now, description))
        self._apply_faults(record)
        if record.action == "wipe":
            for node in record.nodes:
                self.disks[node] = MemoryDisk(self._shared_files)
        if math.isfinite(record.end_time):
            self.call_at(record.end_time, self._end_fault, record)

    def get_status(self) -> dict[str, Any]:
        statuses = {node: self._get_node_status(node) for node in range(self._store_id + 1)}
        return self._status_builder.create_status(self.now, statuses)

    def get_plans(self) -> list[dict[str, Any]]:
        return self._plans.describe_plans()

    def deliver_frame(self, source: int, destination: int, time: float, payload: bytes) -> None:
        if receiver := self._environments[destination]:
            self._schedule_arrival(receiver, receiver.receive_frame, source, time, payload)

    def deliver_terrestrial(self, source: int, destination: int, time: float, payload: bytes) -> None:
        if receiver := self._environments[destination]:
            self._schedule_arrival(receiver, receiver.receive_terrestrial, source, time, payload)

    def execute_transactions(
        self, source: int, transactions: list[Transaction], callback: StoreCallback
    ) -> None:
        arguments = (source, self._incarnations[source], transactions, callback)
        if len(self._paused_events.get(self._store_clock, ())) < MAX_PAUSED_EVENT_COUNT:
            self._store_clock.add_timer(self.now, self._serve_transactions, arguments)

    def get_wall_time(self, clock: NodeClock) -> float:
        return clock.now

    def _schedule_arrival(
        self, receiver: NodeClock, handler: Callable[..., None], source: int, time: float, payload: bytes
    ) -> None:
        if len(self._paused_events.get(receiver, ())) >= MAX_PAUSED_EVENT_COUNT:
            return
        copies = (
            self.impairments.impair_payload(time, payload, self._random)
            if self.impairments
            else [(time, payload)]
        )
        for arrival_time, data in copies:
            receiver.add_timer(arrival_time, handler, (source, data))

    def _serve_transactions(
        self, source: int, incarnation: int, transactions: list[Transaction], callback: StoreCallback
    ) -> None:
        if self._faults.get_link_faults(self._store_id).is_isolated:
            return
        results = self.store.execute(transactions)
        if source in self.context.nodes.controllers and any(item.writes for item in transactions):
            self._read_plans()
        if self._incarnations[source] == incarnation:
            self.call_node(source, callback, results)

    def _read_plans(self) -> None:
        (result,) = self.store.execute([self._plans.create_read_transaction()])
        for plan in self._plans.add_plans(result):
            if plan.epoch > FIRST_EPOCH:
                self.timeline.append((self.now, f"lane {plan.lane} committed epoch {plan.epoch}"))

    def _get_node_status(self, node: int) -> NodeStatus:
        state = self._faults.get_node_state(node)
        if node == self._store_id:
            return NodeStatus(state)
        report = NodeReport()
        if environment := self._environments[node]:
            environment.advance_time(self.now)
            report = environment.get_report()
        return NodeStatus(state, None, self._incarnations[node], report)

    def _end_fault(self, record: FaultRecord) -> None:
        self._faults.remove_record(record)
        self.timeline.append((self.now, f"fault {record.fault_id} ended"))
        self._apply_faults(record)

    def _apply_faults(self, record: FaultRecord) -> None:
        for node in sorted(record.nodes):
            state = self._faults.get_node_state(node)
            if node == self._store_id:
                self._set_clock_state(self._store_clock, state)
            elif state == "killed":
                self._kill_node(node)
            else:
                environment = self._environments[node] or self._start_node(node)
                environment.advance_time(self.now)
                self._set_clock_state(environment, state)
                environment.set_link_faults(self._faults.get_link_faults(node))

    def _set_clock_state(self, clock: NodeClock, state: str) -> None:
        clock.is_running = state == "running"
        if state == "paused":
            self._paused_events.setdefault(clock, [])
            return
        overdue_timers = self._paused_events.pop(clock, [])
        if clock.is_running:
            for timer in overdue_timers:
                timer.time = self.now
                self.timers.add_timer(timer)

    def _start_node(self, node: int) -> EmulatedEnvironment:
        environment = EmulatedEnvironment(
            node,
            self.context,
            self,
            self._deployment.failure_draw,
            self.disks[node],
            Random(self._random.getrandbits(64)),
            self.now,
            self._skews_s[node],
        )
        self._environments[node] = environment
        environment.set_link_faults(self._faults.get_link_faults(node))
        environment.attach_node(self._create_node(environment))
        return environment

    def _create_node(self, environment: EmulatedEnvironment) -> Node:
        if not self._has_piece_checks or environment.node_id not in self.context.nodes.satellites:
            return self._deployment.create_node(environment)
        check = PieceCheck(environment, self.context, self.piece_checks)
        node = self._deployment.create_node(environment)
        assert isinstance(node, BandSatellite)
        check.attach_node(node)
        self.piece_checks[environment.node_id] = check
        return node

    def _kill_node(self, node: int) -> None:
        if environment := self._environments[node]:
            self._status_builder.record_counters(node, self._get_node_status(node))
            self._set_clock_state(environment, "killed")
            self._environments[node] = None
            self._incarnations[node] += 1
            for callback in self._exit_callbacks:
                callback(node)
