"""The writes that keep a stream's remote replica current. Nothing waits for them, and any may be dropped."""

from collections.abc import Sequence

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.decode_messages import Group
from orbitmesh.protocol.environment import Environment, is_host_saturated
from orbitmesh.protocol.holder_messages import MAX_REPLICA_LATENESS_S, HolderAbsent, ReplicaWrite
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.held_runs import HeldRun, HeldRuns


class ReplicaWrites:
    """A replica copies the rows of a dropped write from the sender of the next one."""

    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, held: HeldRuns
    ) -> None:
        self.sent_total = 0
        self.dropped_total = 0
        self._environment = environment
        self._node_id: int = environment.node_id
        self._nodes = context.nodes
        self._network = network
        self._held = held
        network.subscribe(ReplicaWrite, self._handle_write)

    def send_rows(
        self, run: HeldRun, position: int, layers: Sequence[int], replica_run_id: int, pair: Group
    ) -> None:
        """Send the rows of position to the nearer satellite of pair, which forwards them to the other."""
        if is_host_saturated(self._environment, MAX_REPLICA_LATENESS_S):
            self.dropped_total += 1
            return
        self.sent_total += 1
        first, second = (pair[0], pair[-1]) if self._node_id < pair[0] else (pair[-1], pair[0])
        for mirror in self._held.create_mirrors(run, position, layers, replica_run_id, is_bulk=True):
            self._network.send(first, ReplicaWrite(mirror, run.station, second), is_bulk=True)

    def _handle_write(self, sender: int, write: ReplicaWrite) -> None:
        mirror, station, receiver = write.mirror, write.station, write.next_receiver
        if station not in self._nodes.stations or not (
            receiver is None or receiver in self._nodes.satellites
        ):
            self._network.count_malformed_message()
        elif is_host_saturated(self._environment, MAX_REPLICA_LATENESS_S):
            self.dropped_total += 1
        elif mirror.run_id not in self._held.runs:
            self._network.send(station, HolderAbsent(mirror.run_id, self._node_id))
        else:
            if receiver is not None:
                self._network.send(receiver, ReplicaWrite(mirror, station, None), is_bulk=True)
            self._held.handle_mirror(sender, mirror)
