"""The satellite: the composition of its parts."""

from typing import Any

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network
from orbitmesh.satellite.board import BoardScheduler
from orbitmesh.satellite.lanes.compute import StepComputer
from orbitmesh.satellite.lanes.expert_server import ExpertServer
from orbitmesh.satellite.lanes.remote_experts import ExpertDispatcher
from orbitmesh.satellite.lanes.run_table import RunTable
from orbitmesh.satellite.lanes.runner import Services
from orbitmesh.satellite.weights.inventory import Inventory


class Satellite:
    def __init__(self, environment: Environment, context: NodeContext) -> None:
        self.network = network = Network(environment, context)
        self.handle_frame = network.handle_frame
        self.handle_terrestrial = network.handle_terrestrial
        self.handle_link_change = network.handle_link_change
        self.inventory = inventory = Inventory(environment, context, network)
        computer = StepComputer(context, inventory)
        board = BoardScheduler(environment, context)
        ExpertServer(environment, context, network, inventory, computer, board)
        dispatcher = ExpertDispatcher(environment, context, network)
        self._runs = RunTable(Services(environment, context, network, inventory, computer, board, dispatcher))

    def get_status(self) -> dict[str, Any]:
        return {**self.network.get_status(), **self.inventory.get_status(), **self._runs.get_status()}
