"""Experts that run on a satellite other than the member that computes the pass."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

import numpy as np

from orbitmesh.model.kernels import EXPERT_SLICE_COUNT
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.data_messages import ExpertReply, ExpertRequest
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.routing.network import Network
from orbitmesh.satellite.board import PREFILL_PRIORITY, BoardScheduler
from orbitmesh.satellite.compute import Array, MissingBlockError, StepComputer
from orbitmesh.satellite.inventory import Inventory

DECODE_TIMEOUT_S: Final = 0.1
PREFILL_TIMEOUT_S: Final = 1.0
"""Time allowed for queueing on a host, beyond the round trip and twice the work, before a retry."""
ROUND_COUNT: Final = 3
FAILURE_PENALTY_S: Final = 2.0
PENALTY_DECAY_S: Final = 3.0


class ExpertServer:
    """Runs an expert for a member, but only if the request's epoch assigns it to this satellite."""

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        inventory: Inventory,
        computer: StepComputer,
        board: BoardScheduler,
    ) -> None:
        self._environment = environment
        self._expert_count = context.model.shape.expert_count
        self._network = network
        self._inventory = inventory
        self._computer = computer
        self._board = board
        network.subscribe(ExpertRequest, self._handle_request)

    def _handle_request(self, member: int, request: ExpertRequest) -> None:
        layer, expert, node_id = request.layer, request.expert, self._environment.node_id
        plan = self._inventory.get_plan(request.lane, request.epoch, request.plan_digest)
        rejection = ExpertReply(request.request_id, 0, b"", None)
        if plan is None or node_id not in get_replicas(plan, layer, expert):
            self._network.send(member, rejection)
            return
        row_count = len(request.gates)
        normalized = np.frombuffer(request.normalized, np.float32).reshape(row_count, -1)
        gates = np.zeros((row_count, self._expert_count), np.float32)
        gates[:, expert] = request.gates
        try:
            job = (expert, 0, EXPERT_SLICE_COUNT)
            partial, duration = self._computer.run_experts(layer, normalized, gates, [job])
        except MissingBlockError:
            self._network.send(member, rejection)
            return
        entry = TraceEntry(layer, f"expert-{expert}", node_id, plan.epoch)
        reply = ExpertReply(request.request_id, row_count, partial.tobytes(), entry)
        # Remote work completes a step that is already under way, so it precedes the host's own.
        priority = PREFILL_PRIORITY if request.is_prefill else 0.0
        self._board.submit(duration, priority, self._network.send, member, reply)


def get_replicas(plan: LanePlan, layer: int, expert: int) -> tuple[int, ...]:
    return plan.expert_hosts[layer][expert] + plan.backup_hosts[layer][expert]


@dataclass(slots=True, eq=False)
class Dispatch:
    dispatches: dict[int, "Dispatch"]
    request: ExpertRequest
    replicas: tuple[int, ...]
    callback: Callable[[ExpertReply | None], None]
    send_times: dict[int, float] = field(default_factory=dict)
    attempt_count: int = 0
    host: int = -1
    timer: Cancellable | None = None

    def cancel(self) -> None:
        self.dispatches.pop(self.request.request_id, None)
        if self.timer:
            self.timer.cancel()


class ExpertDispatcher:
    """Sends an expert's input to the replica with the lowest round trip plus recent queueing delay."""

    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._costs = context.costs
        self._network = network
        self._dispatches: dict[int, Dispatch] = {}
        self._waits: dict[int, tuple[float, float]] = {}
        network.subscribe(ExpertReply, self._handle_reply)

    def dispatch_expert(
        self,
        plan: LanePlan,
        layer: int,
        expert: int,
        is_prefill: bool,
        normalized: Array,
        gates: Array,
        callback: Callable[[ExpertReply | None], None],
    ) -> Cancellable:
        """Call back once: with the first reply, or with None when every replica has failed."""
        request_id = self._environment.random.getrandbits(62)
        request = ExpertRequest(
            request_id,
            plan.lane,
            plan.epoch,
            plan.digest,
            layer,
            expert,
            is_prefill,
            normalized.tobytes(),
            gates.tolist(),
        )
        dispatch = Dispatch(self._dispatches, request, get_replicas(plan, layer, expert), callback)
        self._dispatches[request_id] = dispatch
        self._send_request(dispatch)
        return dispatch

    def _get_round_trip(self, host: int) -> float:
        return min(2 * self._network.get_route_delay(host), FAILURE_PENALTY_S / 2)

    def _estimate_latency(self, host: int) -> float:
        wait, time = self._waits.get(host, (0.0, self._environment.now))
        return self._get_round_trip(host) + wait * math.exp((time - self._environment.now) / PENALTY_DECAY_S)

    def _send_request(self, dispatch: Dispatch) -> None:
        now = self._environment.now
        dispatch.host = host = min(dispatch.replicas, key=self._estimate_latency)
        dispatch.attempt_count += 1
        dispatch.send_times[host] = now
        self._network.send(host, dispatch.request)
        timeout = PREFILL_TIMEOUT_S if dispatch.request.is_prefill else DECODE_TIMEOUT_S
        duration = self._costs.get_duration(self._costs.get_expert_work(len(dispatch.request.gates)))
        deadline = now + self._get_round_trip(host) + (timeout + 2 * duration) * dispatch.attempt_count
        dispatch.timer = self._environment.call_at(deadline, self._retry_request, dispatch)

    def _retry_request(self, dispatch: Dispatch) -> None:
        if dispatch.timer:
            dispatch.timer.cancel()
        self._waits[dispatch.host] = (FAILURE_PENALTY_S, self._environment.now)
        if dispatch.attempt_count < ROUND_COUNT * len(dispatch.replicas):
            self._send_request(dispatch)
        else:
            dispatch.cancel()
            dispatch.callback(None)

    def _handle_reply(self, host: int, reply: ExpertReply) -> None:
        dispatch = self._dispatches.get(reply.request_id)
        if dispatch is None:
            return
        if not reply.row_count:
            if host == dispatch.host:
                self._retry_request(dispatch)
            return
        now = self._environment.now
        wait = (
            0.0
            if dispatch.request.is_prefill
            else now - dispatch.send_times[host] - self._get_round_trip(host)
        )
        self._waits[host] = (max(wait, 0.0), now)
        dispatch.cancel()
        dispatch.callback(reply)
