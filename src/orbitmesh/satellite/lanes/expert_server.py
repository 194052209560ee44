"""The host's side of a remote expert: it computes a member's request and returns the sum."""

import numpy as np

from orbitmesh.errors import NumericRangeError
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.lane_messages import ExpertReply, ExpertRequest
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.routing.network import Network
from orbitmesh.satellite.board import PREFILL_PRIORITY, BoardScheduler
from orbitmesh.satellite.lanes.compute import StepComputer
from orbitmesh.satellite.message_checks import MessageChecks
from orbitmesh.satellite.weights.block_store import MissingBlockError
from orbitmesh.satellite.weights.inventory import Inventory


class ExpertServer:
    """Runs experts for a member, but only if the request's epoch assigns them to this satellite."""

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
        self._checks = MessageChecks(context)
        network.subscribe(ExpertRequest, self._handle_request)

    def _handle_request(self, member: int, request: ExpertRequest) -> None:
        if not self._checks.is_valid_expert_request(request):
            self._network.count_malformed_message()
            return
        layer, experts, node_id = request.layer, request.experts, self._environment.node_id
        plan = self._inventory.get_plan(request.lane, request.epoch, request.plan_digest)
        rejection = ExpertReply(request.request_id, experts, 0, b"", [])
        if (
            plan is None
            or plan.model != self._inventory.model
            or any(node_id not in plan.get_replicas(layer, expert) for expert in experts)
        ):
            self._network.send(member, rejection)
            return
        row_count = len(request.gates)
        normalized = np.frombuffer(request.normalized, np.float32).reshape(row_count, -1)
        gates = np.zeros((row_count, self._expert_count), np.float32)
        gates[:, experts] = request.gates
        try:
            jobs = [(expert, 0, EXPERT_SLICE_COUNT) for expert in experts]
            partial, duration = self._computer.run_experts(layer, normalized, gates, jobs)
        except MissingBlockError:
            self._network.send(member, rejection)
            return
        except NumericRangeError as error:
            rejection.overflow_message = str(error)
            self._network.send(member, rejection)
            return
        trace = [
            TraceEntry(layer, f"expert-{expert}", node_id, plan.epoch)
            for expert, gate in zip(experts, request.gates[-1], strict=True)
            if gate
        ]
        reply = ExpertReply(request.request_id, experts, row_count, partial.tobytes(), trace)
        # Remote work completes a step that is already under way, so it precedes the host's own.
        priority = PREFILL_PRIORITY if request.is_prefill else 0.0
        self._board.submit(duration, priority, self._network.send, member, reply)
