"""What the solo and the sharded way of computing a visit have in common."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial as bind

from orbitmesh.errors import NumericRangeError
from orbitmesh.model import steps
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.routing.network import Network
from orbitmesh.satellite.board import BoardScheduler
from orbitmesh.satellite.lanes.compute import ExpertJob, StepComputer
from orbitmesh.satellite.lanes.remote_experts import ExpertDispatcher
from orbitmesh.satellite.lanes.state import Visit
from orbitmesh.satellite.weights.block_store import MissingBlockError
from orbitmesh.satellite.weights.inventory import Inventory


@dataclass(frozen=True)
class Services:
    """The parts of a satellite that the executor and its runners use."""

    environment: Environment
    context: NodeContext
    network: Network
    inventory: Inventory
    computer: StepComputer
    board: BoardScheduler
    dispatcher: ExpertDispatcher


class Runner(ABC):
    """Takes a visit through the steps of its stage, then calls finish_visit or reject_visit."""

    def __init__(
        self, services: Services, finish_visit: Callable[[Visit], None], reject_visit: Callable[[Visit], None]
    ) -> None:
        self._node_id = services.environment.node_id
        self._context = services.context
        self._network = services.network
        self._inventory = services.inventory
        self._computer = services.computer
        self._board = services.board
        self._dispatcher = services.dispatcher
        self._finish_visit = finish_visit
        self._reject_visit = reject_visit

    def advance_visit(self, visit: Visit) -> None:
        visit.activity = None
        if visit.step == visit.end_step:
            self._finish_visit(visit)
            return
        try:
            self._start_step(visit)
        except MissingBlockError:
            self._reject_visit(visit)
        except NumericRangeError as error:
            visit.overflow_message = str(error)
            self._reject_visit(visit)

    @abstractmethod
    def _start_step(self, visit: Visit) -> None:
        """Start the work of visit.step, and of any later steps that need no message in between."""

    def _has_earlier_rows(self, visit: Visit) -> bool:
        return visit.run.stream.layers[steps.get_step_layer(visit.step)].row_count >= visit.header.position

    def _block_visit(self, visit: Visit) -> None:
        visit.is_blocked = True
        rows = visit.run.stream.layers[steps.get_step_layer(visit.step)]
        rows.wait_for_rows(visit.header.position, bind(self._unblock_visit, visit, visit.role))

    def _unblock_visit(self, visit: Visit, role: object) -> None:
        if visit.is_blocked and visit.role is role:
            visit.is_blocked = False
            self.advance_visit(visit)

    def _partition_experts(self, visit: Visit, experts: list[int]) -> tuple[list[ExpertJob], list[int]]:
        """Return jobs for the experts that the visit's plan assigns to this satellite, and the others."""
        hosts = visit.plan.expert_hosts[steps.get_step_layer(visit.step)]
        jobs = [(expert, 0, EXPERT_SLICE_COUNT) for expert in experts if self._node_id in hosts[expert]]
        return jobs, [expert for expert in experts if self._node_id not in hosts[expert]]

    def _create_entries(self, visit: Visit, blocks: Iterable[str]) -> list[TraceEntry]:
        layer = steps.get_step_layer(visit.step)
        return [TraceEntry(layer, block, self._node_id, visit.plan.epoch) for block in blocks]
