"""The terrestrial network, which joins stations, controllers and the store."""

from collections.abc import Callable
from functools import partial

from orbitmesh.emulation.clock import NodeClock, Timer
from orbitmesh.emulation.links import DeliverPayload
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Node
from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, StoreCallback, Transaction, TransactionResult

ExecuteTransactions = Callable[[int, list[Transaction], StoreCallback], None]
"""Takes (source, transactions, callback). Calls back at most once, with the source's clock up to date."""


class TerrestrialNetwork:
    def __init__(
        self,
        node_id: int,
        clock: NodeClock,
        context: NodeContext,
        deliver_payload: DeliverPayload,
        execute_transactions: ExecuteTransactions,
    ) -> None:
        self.is_isolated = False
        self._node_id = node_id
        self._clock = clock
        station = context.nodes.get_station(node_id)
        self._local_nodes = frozenset([station, *context.nodes.list_subprocesses(station)]) - {node_id}
        """The other processes of this node's station. Their payloads never leave the station."""
        self._members = range(context.nodes.stations.start, context.nodes.controllers.stop)
        self._one_way_delay_s = context.scenario.ground.store_round_trip_ms / 2000
        self._deliver_payload = deliver_payload
        self._execute_transactions = execute_transactions
        self._node: Node

    def attach_node(self, node: Node) -> None:
        self._node = node

    def send_payload(self, destination: int, payload: bytes) -> None:
        self._check_member(self._node_id)
        self._check_member(destination)
        if destination in self._local_nodes:
            self._deliver_payload(self._node_id, destination, self._clock.time, payload)
        elif not self.is_isolated:
            arrival_time = self._clock.time + self._one_way_delay_s
            self._deliver_payload(self._node_id, destination, arrival_time, payload)

    def receive_payload(self, source: int, payload: bytes) -> None:
        if not self.is_isolated or source in self._local_nodes:
            self._node.handle_terrestrial(source, payload)

    def request_store(self, transactions: list[Transaction], callback: StoreCallback) -> None:
        self._check_member(self._node_id)
        clock = self._clock
        timeout_timer = clock.add_timer(clock.time + STORE_TIMEOUT_S, callback, (None,))
        if not self.is_isolated:
            arguments = (self._node_id, transactions, partial(self._return_results, timeout_timer))
            clock.add_timer(clock.time + self._one_way_delay_s, self._execute_transactions, arguments)

    def _return_results(self, timeout_timer: Timer, results: list[TransactionResult] | None) -> None:
        """Deliver results to the callback of timeout_timer, unless they would arrive after it."""
        arrival_time = self._clock.time + self._one_way_delay_s
        if not self.is_isolated and arrival_time < timeout_timer.time:
            self._clock.add_timer(arrival_time, timeout_timer.callback, (results,))
            timeout_timer.cancel()

    def _check_member(self, node: int) -> None:
        if node not in self._members:
            raise ValueError(f"node {node} is not on the terrestrial network")
