"""A satellite of a band: the composition of its parts."""

from typing import Any, Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network
from orbitmesh.routing.outages import OutageNotices
from orbitmesh.satellite.bands.decode import step
from orbitmesh.satellite.bands.decode.decoder import Decoder
from orbitmesh.satellite.bands.decode.pass_memory import StepKernels
from orbitmesh.satellite.bands.held_runs import HeldRuns
from orbitmesh.satellite.bands.link_reporter import LinkReporter
from orbitmesh.satellite.bands.neighbor_probes import NeighborProbes
from orbitmesh.satellite.bands.prefill.worker import PrefillWorker
from orbitmesh.satellite.weights.inventory import Inventory

_SHARE_MARKER: Final = step.SHARE_MARKER


class BandSatellite:
    def __init__(self, environment: Environment, context: NodeContext) -> None:
        self.network = network = Network(environment, context)
        self.inventory = inventory = Inventory(environment, context, network)
        self.held = HeldRuns(environment, context, network, inventory)
        self.step_kernels = StepKernels(context)
        self._decoder = Decoder(
            environment, context, network, inventory, self.held, self.step_kernels, self._has_urgent_operation
        )
        self._worker = PrefillWorker(
            environment, context, network, inventory, self.held, self._decoder.runner.advance_passes
        )
        LinkReporter(environment, context, network, inventory)
        NeighborProbes(environment, context, network)
        OutageNotices(environment, context, network)
        inventory.switch_handlers.append(self._follow_model)
        self._follow_model()

    def handle_frame(self, neighbor: int, frame: bytes) -> None:
        if frame and frame[0] == _SHARE_MARKER:
            self._decoder.handle_burst(frame)
        else:
            self.network.handle_frame(neighbor, frame)

    def handle_terrestrial(self, source: int, payload: bytes) -> None:
        self.network.handle_terrestrial(source, payload)

    def handle_link_change(self, neighbor: int, is_up: bool) -> None:
        self.network.handle_link_change(neighbor, is_up)

    def lend_pass(self) -> tuple[int, int, int] | None:
        """Return the step loan's address and the lower and the upper adjacent member, or -1 for none."""
        return self._decoder.runner.lend_pass()

    def return_pass(self) -> None:
        """Take the pass back. The node's clock is at the loan's last event."""
        self._decoder.runner.return_pass()

    def lend_stops(self) -> int:
        """Return the address of a stop loan, or 0. A loan would not return the board to a preempted pass."""
        return 0 if self._decoder.runner.has_ready_pass else self._worker.lender.lend_stops()

    def return_stops(self) -> None:
        self._worker.lender.return_stops()

    def get_status(self) -> dict[str, Any]:
        return {
            **self.network.get_status(),
            **self.inventory.get_status(),
            **self.held.get_status(),
            **self._decoder.get_status(),
            "pass_count": self._decoder.pass_count + self._worker.chunk_count,
            "prefill_pass_total": self._worker.chunk_total,
            "lent_prefill_pass_total": self._worker.lender.operation_total,
        }

    def _has_urgent_operation(self) -> bool:
        return self._worker.has_urgent_operation()

    def _follow_model(self) -> None:
        if (catalog := self.inventory.catalog) is not None:
            self.step_kernels.set_catalog(catalog)
