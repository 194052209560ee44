"""The Environment of both drivers: a clock, a board, links and the terrestrial network."""

from collections.abc import Callable
from random import Random
from typing import Protocol

from orbitmesh.emulation.board import Board
from orbitmesh.emulation.clock import NodeClock, TimerQueue
from orbitmesh.emulation.failure_draw import FailureDraw
from orbitmesh.emulation.faults import LinkFaults
from orbitmesh.emulation.links import Links
from orbitmesh.emulation.node_report import NodeReport
from orbitmesh.emulation.terrestrial import TerrestrialNetwork
from orbitmesh.model.grammar.grammar import GrammarMatcher, MaskSourceFactory
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Disk, Node
from orbitmesh.protocol.link_messages import Starvation
from orbitmesh.protocol.transactions import StoreCallback, Transaction


class Driver(Protocol):
    """Pops the timer heap, and carries payloads and store requests. It applies no physics."""

    timers: TimerQueue

    def deliver_frame(self, source: int, destination: int, time: float, payload: bytes) -> None:
        """Call Links.receive_frame of destination at time."""

    def deliver_terrestrial(self, source: int, destination: int, time: float, payload: bytes) -> None:
        """Call TerrestrialNetwork.receive_payload of destination at time."""

    def execute_transactions(
        self, source: int, transactions: list[Transaction], callback: StoreCallback
    ) -> None: ...

    def get_wall_time(self, clock: NodeClock) -> float: ...

    def get_uptime(self, clock: NodeClock) -> tuple[str, float]: ...


def _send_no_shares(_loan: int, _lower: int, _upper: int, _now: float) -> int:
    return 0


def _ignore_change() -> None:
    pass


class EmulatedEnvironment(NodeClock):
    """One incarnation of one node. Methods are bound directly to the parts, which saves a call per event."""

    def __init__(
        self,
        node_id: int,
        context: NodeContext,
        driver: Driver,
        failure_draw: FailureDraw,
        disk: Disk,
        random: Random,
        time: float,
        skew_s: float = 0.0,
    ) -> None:
        super().__init__(driver.timers, time, skew_s)
        self.node_id = node_id
        self.random = random
        self.disk = disk
        self.lateness_s = 0.0
        self.pause_s = self.reply_delay_s = 0.0
        self.starvation: Starvation | None = None
        self.handle_starvation_change: Callable[[], None] = _ignore_change
        self.store_refusal: str | None = None
        self._driver = driver
        self._has_links = node_id < context.nodes.stations.stop
        self._board = Board(self, context.costs)
        loss_random = Random(random.getrandbits(64))
        self.links = Links(node_id, self, context, failure_draw, loss_random, driver.deliver_frame)
        self._terrestrial = TerrestrialNetwork(
            node_id, self, context, driver.deliver_terrestrial, driver.execute_transactions
        )
        self.run_operation = self._board.run_operation
        self.commit_operation = self._board.commit_operation
        self.hold_board = self._board.hold
        self.charge_board = self._board.charge
        self.release_board = self._board.release
        self.lend_board = self._board.lend
        self.return_board = self._board.take_back
        self.reserve_burst = self.links.reserve_burst
        self.send_loan_shares: Callable[[int, int, int, float], int] = _send_no_shares
        """A driver with a compiled loop replaces this."""
        self.create_mask_source: MaskSourceFactory = GrammarMatcher
        """The driver of a satellite's process replaces this."""
        self.call_after_events: Callable[[Callable[[], None]], object] = self.call_now
        """A driver with I/O of its own replaces this."""
        self.get_utilization = self._board.get_utilization
        self.transmit_frame = self.links.transmit_frame
        self.reserve_frame = self.links.reserve_frame
        self.receive_frame = self.links.receive_frame
        self.receive_terrestrial = self._terrestrial.receive_payload
        self.request_store = self._terrestrial.request_store
        self.node: Node

    @property
    def wall_time(self) -> float:
        return self._driver.get_wall_time(self)

    def get_uptime(self) -> tuple[str, float]:
        return self._driver.get_uptime(self)

    def call_now(self, callback: Callable[[], None]) -> None:
        self.call_at(self.now, callback)

    def send_terrestrial(self, destination: int, payload: bytes) -> None:
        self._terrestrial.send_payload(destination, payload)

    def attach_node(self, node: Node) -> None:
        """Start to deliver events to node."""
        self.node = node
        self._terrestrial.attach_node(node)
        if self._has_links:
            self.links.attach_node(node)

    def set_link_faults(self, faults: LinkFaults) -> None:
        self._terrestrial.is_isolated = faults.is_isolated
        self.links.set_faults(faults)

    def set_starvation(self, starvation: Starvation | None) -> None:
        if starvation != self.starvation:
            self.starvation = starvation
            handle_change = self.handle_starvation_change
            handle_change()

    def get_report(self) -> NodeReport:
        return NodeReport(
            self.get_utilization(),
            self._board.get_busy_time(),
            self.links.frame_count,
            self.node.get_status(),
        )
