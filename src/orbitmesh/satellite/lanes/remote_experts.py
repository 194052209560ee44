"""A member's requests for experts that run on other satellites: the choice of host, and retries."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

import numpy as np

from orbitmesh.model import steps
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.lane_messages import ExpertReply, ExpertRequest
from orbitmesh.routing.network import Network
from orbitmesh.satellite.lanes.compute import Array
from orbitmesh.satellite.lanes.state import Visit
from orbitmesh.satellite.message_checks import MessageChecks

DECODE_TIMEOUT_S: Final = 0.1
PREFILL_TIMEOUT_S: Final = 1.0
"""Time allowed for queueing on a host, beyond the round trip and twice the work, before a retry."""
TYPICAL_HOP_COUNT: Final = 4
"""The work includes the transmission of the states on this many links."""
ROUND_COUNT: Final = 3
FAILURE_PENALTY_S: Final = 2.0
PENALTY_DECAY_S: Final = 3.0
WAIT_SAMPLE_WEIGHT: Final = 0.25
"""The weight of one reply in a host's mean wait, so that one late reply does not divert later requests."""


@dataclass(slots=True, eq=False)
class Dispatch:
    """The remote experts of one step, with one request for each host."""

    dispatches: dict[int, "Dispatch"]
    request_id: int
    visit: Visit
    layer: int
    normalized: Array
    gates: Array
    handle_reply: Callable[[Array, ExpertReply], None]
    handle_failure: Callable[[Visit], None]
    hosts: dict[int, int] = field(default_factory=dict)
    """By expert whose output is missing, the host that was asked last."""
    attempt_counts: dict[int, int] = field(default_factory=dict)
    """By expert."""
    send_times: dict[int, float] = field(default_factory=dict)
    """By host."""
    timer: Cancellable | None = None

    def cancel(self) -> None:
        self.dispatches.pop(self.request_id, None)
        if self.timer:
            self.timer.cancel()
        self.timer = None

    def get_rows(self, experts: list[int]) -> Array:
        """Return the indexes of the positions that chose any of experts."""
        return np.flatnonzero(self.gates[:, experts].any(axis=1))


class ExpertDispatcher:
    """Sends each expert's input to the replica with the lowest round trip plus recent queueing delay."""

    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._costs = context.costs
        self._checks = MessageChecks(context)
        self._network = network
        self._dispatches: dict[int, Dispatch] = {}
        self._waits: dict[int, tuple[float, float]] = {}
        """By host, its mean wait and the time of the last sample."""
        self._failure_times: dict[int, float] = {}
        """By host, the time of its last rejection, or of a timeout if it has not replied since."""
        network.subscribe(ExpertReply, self._handle_reply)

    def dispatch_experts(
        self,
        visit: Visit,
        experts: list[int],
        normalized: Array,
        gates: Array,
        handle_reply: Callable[[Array, ExpertReply], None],
        handle_failure: Callable[[Visit], None],
    ) -> Cancellable:
        """Call handle_reply(rows, reply) until each expert was in one reply, or else handle_failure once."""
        request_id, layer = self._environment.random.getrandbits(62), steps.get_step_layer(visit.step)
        dispatch = Dispatch(
            self._dispatches, request_id, visit, layer, normalized, gates, handle_reply, handle_failure
        )
        self._dispatches[request_id] = dispatch
        self._send_requests(dispatch, experts)
        return dispatch

    def record_failure(self, host: int) -> None:
        """Prefer other replicas to host, until it replies or its penalty has decayed."""
        self._failure_times[host] = self._environment.now

    def _get_round_trip(self, host: int) -> float:
        return min(2 * self._network.get_route_delay(host), FAILURE_PENALTY_S / 2)

    def _decay_value(self, value: float, time: float) -> float:
        return value * math.exp((time - self._environment.now) / PENALTY_DECAY_S)

    def _get_wait(self, host: int) -> float:
        wait, time = self._waits.get(host, (0.0, self._environment.now))
        return self._decay_value(wait, time)

    def _estimate_latency(self, host: int) -> float:
        penalty = self._decay_value(FAILURE_PENALTY_S, self._failure_times.get(host, -math.inf))
        return self._get_round_trip(host) + self._get_wait(host) + penalty

    def _send_requests(self, dispatch: Dispatch, experts: list[int]) -> None:
        host_experts: dict[int, list[int]] = {}
        for expert in experts:
            replicas = dispatch.visit.plan.get_replicas(dispatch.layer, expert)
            dispatch.attempt_counts[expert] = dispatch.attempt_counts.get(expert, 0) + 1
            if dispatch.attempt_counts[expert] > ROUND_COUNT * len(replicas):
                dispatch.cancel()
                dispatch.handle_failure(dispatch.visit)
                return
            dispatch.hosts[expert] = host = min(replicas, key=self._estimate_latency)
            host_experts.setdefault(host, []).append(expert)
        timeout = max(self._send_request(dispatch, host, group) for host, group in host_experts.items())
        if dispatch.timer:
            dispatch.timer.cancel()
        dispatch.timer = self._environment.call_at(
            self._environment.now + timeout, self._handle_timeout, dispatch
        )

    def _send_request(self, dispatch: Dispatch, host: int, experts: list[int]) -> float:
        """Return the time to wait for the reply."""
        plan, is_prefill = dispatch.visit.plan, dispatch.visit.header.is_prefill
        rows = dispatch.get_rows(experts)
        gates = dispatch.gates[rows][:, experts]
        request = ExpertRequest(
            dispatch.request_id,
            plan.lane,
            plan.epoch,
            plan.digest,
            dispatch.layer,
            experts,
            is_prefill,
            dispatch.normalized[rows].tobytes(),
            gates.tolist(),
        )
        dispatch.send_times[host] = self._environment.now
        self._network.send(host, request)
        duration = len(experts) * self._costs.get_duration(self._costs.get_expert_work(len(rows)))
        duration += TYPICAL_HOP_COUNT * self._costs.get_transmission_time(len(rows) * self._costs.state_bytes)
        timeout = (PREFILL_TIMEOUT_S if is_prefill else DECODE_TIMEOUT_S) + 2 * duration
        return self._get_round_trip(host) + timeout * dispatch.attempt_counts[experts[0]]

    def _handle_timeout(self, dispatch: Dispatch) -> None:
        for host in dispatch.hosts.values():
            self.record_failure(host)
        self._send_requests(dispatch, list(dispatch.hosts))

    def _handle_reply(self, host: int, reply: ExpertReply) -> None:
        now, dispatch = self._environment.now, self._dispatches.get(reply.request_id)
        if reply.overflow_message:
            if dispatch:
                dispatch.cancel()
                dispatch.visit.overflow_message = reply.overflow_message
                dispatch.handle_failure(dispatch.visit)
            return
        if not reply.row_count:
            self.record_failure(host)
            if dispatch and (experts := [item for item in reply.experts if dispatch.hosts.get(item) == host]):
                self._send_requests(dispatch, experts)
            return
        self._failure_times.pop(host, None)
        # A reply is one sum, so it is useless if another reply has supplied any of its experts.
        if (
            dispatch is None
            or not reply.experts
            or any(expert not in dispatch.hosts for expert in reply.experts)
        ):
            return
        rows = dispatch.get_rows(reply.experts)
        if host not in dispatch.send_times or len(reply.partial) != len(rows) * self._checks.state_bytes:
            self._network.count_malformed_message()
            return
        if not dispatch.visit.header.is_prefill:
            sample = max(now - dispatch.send_times[host] - self._get_round_trip(host), 0.0)
            wait = self._get_wait(host)
            self._waits[host] = (wait + WAIT_SAMPLE_WEIGHT * (sample - wait), now)
        for expert in reply.experts:
            del dispatch.hosts[expert]
        if not dispatch.hosts:
            dispatch.cancel()
        dispatch.handle_reply(rows, reply)
