"""Which stations a candidate for a scheduler exchanges messages with (journal/scheduler-reach.md)."""

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.scheduler_messages import Reach, ReachProbe, ReachReply
from orbitmesh.routing.network import Network

MAX_MISSED_PROBE_COUNT = 6
"""A station is unreachable after this many probes without a reply, and steady after as many with one.
Probes are counted instead of seconds, so that a pause of this process misses none."""


class StationReach:
    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._network = network
        self._nodes = context.nodes
        own_station = context.nodes.get_station(environment.node_id)
        self._stations = [station for station in context.nodes.stations if station != own_station]
        self._probed_nodes = sorted({*self._stations, *map(context.nodes.get_scheduler, self._stations)})
        self._probe_count = self._remaining_count = 0
        self._reply_counts: dict[int, int] = {}
        """By station, _probe_count at its last reply."""
        self._first_counts: dict[int, int] = {}
        """By station, _probe_count at its first reply since it was last unreachable."""
        self.reach = self._count_stations()
        """As of the last call of update_reach."""
        network.subscribe(ReachProbe, self._handle_probe)
        network.subscribe(ReachReply, self._record_reply)

    def is_reachable(self, node: int) -> bool:
        station = self._nodes.get_station(node)
        missed_count = self._probe_count - self._reply_counts.get(station, 0)
        return missed_count <= MAX_MISSED_PROBE_COUNT or station not in self._stations

    def update_reach(self, is_needed: bool) -> None:
        """Call at each heartbeat. Probes outlast the need until a new leader knows its own reach."""
        self._remaining_count = 2 * MAX_MISSED_PROBE_COUNT if is_needed else max(self._remaining_count - 1, 0)
        if self._remaining_count:
            self._probe_count += 1
            self._network.send_to_nodes(self._probed_nodes, ReachProbe())
        else:
            self._probe_count, self._reply_counts, self._first_counts = 0, {}, {}
        self.reach = self._count_stations()

    def _count_stations(self) -> Reach:
        reachable = list(filter(self.is_reachable, self._stations))
        last_count = self._probe_count - MAX_MISSED_PROBE_COUNT
        steady_count = sum(self._first_counts.get(key, self._probe_count) <= last_count for key in reachable)
        return Reach(len(self._stations) - len(reachable), len(self._stations) - steady_count)

    def _handle_probe(self, node: int, _probe: ReachProbe) -> None:
        self._network.send(node, ReachReply(), is_lazy=True)

    def _record_reply(self, node: int, _reply: ReachReply) -> None:
        station = self._nodes.get_station(node)
        if station not in self._first_counts or not self.is_reachable(station):
            self._first_counts[station] = self._probe_count
        self._reply_counts[station] = self._probe_count
