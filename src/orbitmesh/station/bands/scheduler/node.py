"""The process in which a station with workers runs schedulers, so that no pass delays a token."""

from typing import Any

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network
from orbitmesh.station.bands.scheduler.cell_hosts import CellHosts, describe_schedulers
from orbitmesh.station.bands.scheduler.scheduler_host import SchedulerHost
from orbitmesh.station.plan_directory import PlanDirectory

PLAN_CHECK_INTERVAL_S = 0.1


class SchedulerNode:
    def __init__(self, environment: Environment, context: NodeContext, deployment: str) -> None:
        self._environment = environment
        self._context = context
        self._network = network = Network(environment, context)
        self.handle_frame = network.handle_frame
        self.handle_terrestrial = network.handle_terrestrial
        self.handle_link_change = network.handle_link_change
        self._directory = PlanDirectory(environment, context, network, None, deployment)
        self.hosts: list[SchedulerHost] = []
        """By cell. Empty until the plans are read from the store."""
        self._wait_for_plans()

    def get_status(self) -> dict[str, Any]:
        return describe_schedulers(self.hosts)

    def _wait_for_plans(self) -> None:
        if self._directory.lanes:
            self.hosts = CellHosts(self._environment, self._context, self._network, self._directory).hosts
        else:
            self._environment.call_at(self._environment.now + PLAN_CHECK_INTERVAL_S, self._wait_for_plans)
