"""Nodes that only record their events, for tests of the physics and the drivers."""

from dataclasses import dataclass
from typing import Any

from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.protocol.environment import Environment
from orbitmesh.runtime.common.deployment import Deployment, create_deployment
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.loading import load_scenario

RELIABLE_LINKS = ("links.failure_probability=0", "links.frame_loss_probability=0")


class ProbeNode:
    def __init__(self, environment: Environment) -> None:
        self.environment = environment
        self.frames: list[tuple[float, int, bytes]] = []
        self.payloads: list[tuple[float, int, bytes]] = []
        self.link_changes: list[tuple[float, int, bool]] = []
        self.callbacks: list[tuple[float, Any]] = []
        self.status: dict[str, Any] = {}

    def handle_frame(self, neighbor: int, frame: bytes) -> None:
        self.frames.append((self.environment.now, neighbor, frame))

    def handle_terrestrial(self, source: int, payload: bytes) -> None:
        self.payloads.append((self.environment.now, source, payload))

    def handle_link_change(self, neighbor: int, is_up: bool) -> None:
        self.link_changes.append((self.environment.now, neighbor, is_up))

    def record_callback(self, value: Any) -> None:
        self.callbacks.append((self.environment.now, value))

    def get_status(self) -> dict[str, Any]:
        return self.status


@dataclass(frozen=True)
class ProbeDeployment(Deployment):
    def create_node(self, environment: Environment) -> ProbeNode:
        return ProbeNode(environment)


def create_probe_deployment(checkpoint: Checkpoint, *overrides: str) -> ProbeDeployment:
    """Return `small` with reliable links, unless overrides says otherwise."""
    scenario = load_scenario("small", [*RELIABLE_LINKS, *overrides])
    return ProbeDeployment(**vars(create_deployment(scenario, checkpoint, "mesh")))


class ProbeSimulation(Simulation):
    def __init__(
        self, checkpoint: Checkpoint, *overrides: str, impairments: Impairments | None = None
    ) -> None:
        self.deployment = create_probe_deployment(checkpoint, *overrides)
        super().__init__(
            self.deployment.scenario, checkpoint, impairments=impairments, deployment=self.deployment
        )

    def send_frame(
        self, time: float, source: int, destination: int, frame: bytes, extra_bytes: int = 0
    ) -> None:
        transmit_frame = self.get_node(source).environment.transmit_frame
        self.call_at(time, self.call_node, source, transmit_frame, destination, frame, extra_bytes)

    def get_frames(self, node: int) -> list[bytes]:
        return [frame for _, _, frame in self.get_node(node).frames]
