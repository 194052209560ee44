"""The simulator driver: every node in one process, in virtual time. One seed gives one result."""

import math
from collections import deque
from collections.abc import Callable
from random import Random
from typing import Any

from orbitmesh.emulation.clock import NodeClock, Timer
from orbitmesh.emulation.environment import EmulatedEnvironment
from orbitmesh.emulation.faults import (
    ActiveFaults,
    Fault,
    FaultRecord,
    create_fault_record,
    list_affected_nodes,
)
from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.placement.plan import FIRST_EPOCH
from orbitmesh.protocol.environment import Node
from orbitmesh.protocol.rollouts import Rollout
from orbitmesh.protocol.transactions import StoreCallback, Transaction
from orbitmesh.runtime.common.deployment import Deployment, create_deployment
from orbitmesh.runtime.common.disks import MemoryDisk
from orbitmesh.runtime.common.plan_history import PlanHistory
from orbitmesh.runtime.common.rollouts import create_rollout_transaction, start_rollout, stop_rollout
from orbitmesh.runtime.common.station_status import StationStatuses
from orbitmesh.runtime.common.status import NodeStatus, StatusBuilder
from orbitmesh.runtime.simulator.event_loop import EventLoop, PassBorrower
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.runtime.simulator.piece_check import PieceCheck
from orbitmesh.runtime.simulator.stop_borrower import StopBorrower
from orbitmesh.runtime.simulator.stop_check import StopCheck
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.scenario.settings import Scenario
from orbitmesh.store.embedded.sqlite import SqliteStore

MAX_TIMELINE_LENGTH = 10_000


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
        take_loans: bool = True,
    ) -> None:
        """deployment replaces the one that the other arguments give, for tests with their own nodes.

        Neither check_pieces nor take_loans changes a result, and tests compare both values.
        """
        self._deployment = deployment or create_deployment(scenario, checkpoint, placement, seed)
        self.context = self._deployment.context
        self.initial_plan = self._deployment.initial_plan
        self._random = Random(seed)
        self._store_id = self.context.nodes.stores[0]
        self._loop = EventLoop(self._store_id, scenario.emulation.start_time_s, self._random)
        self.impairments = impairments
        self.timers = self._loop.timers
        self.borrowers = self._loop.borrowers
        self.deliver_frame = self._loop.deliver_frame
        self.deliver_terrestrial = self._loop.deliver_terrestrial
        self.timeline: deque[tuple[float, str]] = deque(maxlen=MAX_TIMELINE_LENGTH)
        """(time, description) of each fault, recovery and committed plan."""
        self.piece_checks: dict[int, PieceCheck] = {}
        """By satellite, if the placement has bands."""
        self.stop_checks: dict[int, StopCheck] = {}
        self.store = SqliteStore(":memory:")
        self.store.execute(self._deployment.create_bootstrap_transactions())

        self._check_pieces, self._take_loans = check_pieces, take_loans
        self._faults = ActiveFaults(self.context.nodes)
        self._idle_workers = set(self.context.nodes.workers)
        self._station_statuses = StationStatuses(self.context.nodes)
        self._fault_count = 0
        self._plans = PlanHistory(self._deployment)
        self._status_builder = StatusBuilder(self._deployment, self._faults, self._plans)
        self._exit_callbacks: list[Callable[[int], None]] = []
        self._clock = NodeClock(self.timers, self.now)
        self._store_clock = NodeClock(self.timers, self.now)

        node_ids = range(self._store_id)
        max_skew_s = impairments.max_clock_skew_s if impairments else 0.0
        self._skews_s = [self._random.uniform(0, max_skew_s) for _ in node_ids]
        self._incarnations = [0 for _ in node_ids]
        self._shared_files: dict[str, bytes] = {}
        self.disks = [MemoryDisk(self._shared_files) for _ in node_ids]
        self._environments = self._loop.environments
        self._read_plans()
        for satellite in self.context.nodes.satellites:
            self._deployment.preload_satellite(satellite, self.disks[satellite])
        for node in node_ids:
            if self._faults.get_node_state(node) == "running" and node not in self._idle_workers:
                self._start_node(node)

    @property
    def now(self) -> float:
        return self._loop.now

    @property
    def impairments(self) -> Impairments | None:
        """May be replaced at any time. Clock skew is drawn only at construction."""
        return self._loop.impairments

    @impairments.setter
    def impairments(self, impairments: Impairments | None) -> None:
        self._loop.impairments = impairments

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Timer:
        """Call back outside any node. Use call_node to enter one."""
        return self._clock.add_timer(max(time, self.now), callback, arguments)

    def run_until(self, time: float) -> None:
        self._loop.run_until(time)

    def get_node(self, node: int) -> Node | None:
        environment = self._environments[node]
        return environment.node if environment else None

    def call_node(self, node: int, function: Callable[..., Any], *arguments: Any) -> None:
        """Run function inside node: at once, when its pause ends, or never if it is killed."""
        if environment := self._environments[node]:
            if environment.is_running:
                self._loop.enter_node(environment)
                function(*arguments)
            else:
                environment.add_timer(self.now, function, arguments)

    def list_available_workers(self, station: int) -> list[int]:
        """Return the workers that no fault has killed or paused."""
        workers = self.context.nodes.list_workers(station)
        return [worker for worker in workers if self._faults.get_node_state(worker) == "running"]

    def start_worker(self, worker: int) -> None:
        """Start an available worker if it is idle. It then runs until a fault kills it."""
        if worker in self._idle_workers:
            self._idle_workers.remove(worker)
            self._start_node(worker)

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

    def deploy_model(self, checkpoint: Checkpoint) -> None:
        """Like POST /deployments. Raises UsageError."""
        self._deployment.add_model(checkpoint)
        source = str(checkpoint.directory.absolute())
        self._write_rollout(start_rollout(self._deployment, self._plans, checkpoint, source))

    def cancel_rollout(self) -> None:
        self._write_rollout(stop_rollout(self._plans))

    def get_status(self, is_summary: bool = False) -> dict[str, Any]:
        statuses = {node: self._get_node_status(node) for node in range(self._store_id + 1)}
        statuses = self._station_statuses.merge_statuses(statuses)
        return self._status_builder.create_status(self.now, statuses, is_summary)

    def get_plans(self) -> list[dict[str, Any]]:
        return self._plans.describe_plans()

    def execute_transactions(
        self, source: int, transactions: list[Transaction], callback: StoreCallback
    ) -> None:
        arguments = (source, self._incarnations[source], transactions, callback)
        if not self._loop.is_backlog_full(self._store_clock):
            self._store_clock.add_timer(self.now, self._serve_transactions, arguments)

    def get_wall_time(self, clock: NodeClock) -> float:
        return clock.now

    def get_uptime(self, clock: NodeClock) -> tuple[str, float]:
        return "simulation", clock.now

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

    def _write_rollout(self, rollout: Rollout) -> None:
        self.store.execute([create_rollout_transaction(self._plans, rollout)])
        self.timeline.append((self.now, f"the rollout's intent is {rollout.intent}"))
        self._read_plans()

    def _read_plans(self) -> None:
        (result,) = self.store.execute([self._plans.create_read_transaction()])
        for plan in self._plans.add_plans(result):
            if plan.epoch > FIRST_EPOCH:
                self.timeline.append((self.now, f"lane {plan.lane} committed epoch {plan.epoch}"))

    def _get_node_status(self, node: int) -> NodeStatus:
        state = self._faults.get_node_state(node)
        if node == self._store_id:
            return NodeStatus(state)
        if node in self._idle_workers and state == "running":
            return NodeStatus("idle")
        report = NodeReport()
        if environment := self._environments[node]:
            self._loop.enter_node(environment)
            report = environment.get_report()
        return NodeStatus(state, None, self._incarnations[node] + 1, report)

    def _end_fault(self, record: FaultRecord) -> None:
        self._faults.remove_record(record)
        self.timeline.append((self.now, f"fault {record.fault_id} ended"))
        self._apply_faults(record)

    def _apply_faults(self, record: FaultRecord) -> None:
        for node in list_affected_nodes(record, self.context):
            state = self._faults.get_node_state(node)
            if node == self._store_id:
                self._set_clock_state(self._store_clock, state)
            elif state == "killed":
                self._kill_node(node)
            elif node not in self._idle_workers:
                environment = self._environments[node] or self._start_node(node)
                self._loop.enter_node(environment)
                self._set_clock_state(environment, state)
                environment.set_link_faults(self._faults.get_link_faults(node))

    def _set_clock_state(self, clock: NodeClock, state: str) -> None:
        clock.is_running = state == "running"
        if state == "paused":
            self._loop.paused_events.setdefault(clock, [])
            return
        overdue_timers = self._loop.paused_events.pop(clock, [])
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
        node_id = environment.node_id
        if self.context.group_model is None or node_id not in self.context.nodes.satellites:
            return self._deployment.create_node(environment)
        check = PieceCheck(environment, self.context, self.piece_checks) if self._check_pieces else None
        stop_check = StopCheck(environment, self.context) if self._check_pieces else None
        node = self._deployment.create_node(environment)
        assert isinstance(node, BandSatellite)
        if check is not None and stop_check is not None:
            check.attach_node(node)
            stop_check.attach_node(node)
            self.piece_checks[node_id], self.stop_checks[node_id] = check, stop_check
        self.borrowers[node_id] = borrower = PassBorrower(
            self._loop, environment, node, check, self._take_loans
        )
        if self._take_loans:
            borrower.stops = StopBorrower(environment, node, self.context.costs, stop_check)
        return node

    def _kill_node(self, node: int) -> None:
        if environment := self._environments[node]:
            self._status_builder.record_counters(node, self._get_node_status(node))
            self._set_clock_state(environment, "killed")
            self._environments[node] = self.borrowers[node] = None
            self._incarnations[node] += 1
            if node in self.context.nodes.workers:
                self._idle_workers.add(node)
            for callback in self._exit_callbacks:
                callback(node)
