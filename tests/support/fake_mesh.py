"""Networks joined by a minimal Environment whose links a test controls."""

import heapq
import struct
from collections import defaultdict
from itertools import count
from random import Random
from types import SimpleNamespace

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.routing.frame_format import DATA_KIND, locate_packet
from orbitmesh.routing.frames import decode_packet, encode_packet
from orbitmesh.routing.network import Network
from orbitmesh.scenario.costs import FRAME_HEADER_BYTES, CostModel, ModelShape
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory

DETECTION_DELAY_S = 0.01


def encode_frame(sequence, packet):
    return struct.pack("<BBI", DATA_KIND, 0, sequence) + encode_packet(packet)


def decode_frame(frame):
    offset = locate_packet(frame)
    return SimpleNamespace(packet=decode_packet(frame, offset) if offset > 0 else None)


class FakeTimer:
    def __init__(self, callback, arguments):
        self.callback, self.arguments = callback, arguments

    def cancel(self):
        self.callback = None


class FakeEnvironment:
    def __init__(self, mesh, node_id):
        self.mesh, self.node_id = mesh, node_id
        self.random = Random(mesh.random.random())
        self.skew_s = 0.0
        self.lateness_s = self.pause_s = self.reply_delay_s = 0.0
        self.fired_timer_count = 0
        self.is_running = True

    @property
    def now(self):
        return self.mesh.now + self.skew_s

    def call_at(self, time, callback, *arguments):
        return self.mesh.call_at(time - self.skew_s, self._fire_timer, callback, arguments)

    def _fire_timer(self, callback, arguments):
        if self.is_running:
            self.fired_timer_count += 1
            callback(*arguments)

    def transmit_frame(self, neighbor, frame, extra_bytes, copy_count=1):
        end_times = [
            self.mesh.transmit_frame(self.node_id, neighbor, frame, extra_bytes) for _ in range(copy_count)
        ]
        return end_times[-1] + self.skew_s

    def reserve_frame(self, neighbor, frame, extra_bytes, ready_time):
        self.call_at(ready_time, self.transmit_frame, neighbor, frame, extra_bytes)
        is_ground = max(self.node_id, neighbor) in self.mesh.nodes.stations
        byte_count = FRAME_HEADER_BYTES + len(frame) + extra_bytes
        return ready_time + self.mesh.costs.get_transmission_time(byte_count, is_ground)

    def send_terrestrial(self, destination, payload):
        self.mesh.call_at(
            self.mesh.now, self.mesh.networks[destination].handle_terrestrial, self.node_id, payload
        )


class FakeMesh:
    """Links follow the contact plan. Messages are RowsReply, identified by request_id."""

    def __init__(self, scenario_name="strip", overrides=(), start_time=0.0, seed=0):
        scenario = load_scenario(scenario_name, overrides)
        self.plan, self.nodes = ContactPlan(scenario), NodeDirectory(scenario)
        self.costs = CostModel(scenario, ModelShape(32, 8, 2, 4, 64, 96, 1000, 64, 64))
        self._context = SimpleNamespace(
            scenario=scenario, nodes=self.nodes, contact_plan=self.plan, costs=self.costs
        )
        self.now, self.random = start_time, Random(seed)
        self.loss_probability = self.duplicate_probability = self.max_jitter_s = 0.0
        self.muted_directions = set()
        """(sender, receiver) pairs that lose every frame without a link change."""
        self.frames = []
        """(time, sender, receiver, Frame, charged bytes) of each transmission."""
        self.deliveries = []
        """(time, source, destination, request_id)"""
        self.link_changes = []
        """(time, node, neighbor, is_usable)"""
        self.environments, self.networks = {}, {}
        self._cut_directions, self._reported_neighbors = set(), {}
        self._idle_times = defaultdict(float)
        self._timers, self._timer_numbers = [], count()
        for node in range(self.nodes.controllers.stop):
            self.restart_node(node)
            self._follow_schedule(node)
        self.link_changes.clear()

    def restart_node(self, node, skew_s=0.0):
        if node in self.environments:
            self.environments[node].is_running = False
        self.environments[node] = FakeEnvironment(self, node)
        self.environments[node].skew_s = skew_s
        network = self.networks[node] = Network(self.environments[node], self._context)
        network.subscribe(
            RowsReply,
            lambda source, message: self.deliveries.append((self.now, source, node, message.request_id)),
        )
        network.subscribe_link_changes(lambda *change: self.link_changes.append((self.now, node, *change)))
        self._reported_neighbors[node] = set()
        self._report_links(node)

    def call_at(self, time, callback, *arguments):
        timer = FakeTimer(callback, arguments)
        heapq.heappush(self._timers, (max(time, self.now), next(self._timer_numbers), timer))
        return timer

    def run_for(self, duration_s):
        end_time = self.now + duration_s
        while self._timers[0][0] <= end_time:
            self.now, _, timer = heapq.heappop(self._timers)
            if timer.callback:
                timer.callback(*timer.arguments)
        self.now = end_time

    def send(self, source, destination, request_id=0, row_count=0, is_bulk=False, **options):
        self.networks[source].send(destination, RowsReply(request_id, row_count, b""), is_bulk, **options)

    def set_cut(self, a, b, is_cut=True):
        update = self._cut_directions.update if is_cut else self._cut_directions.difference_update
        update({(a, b), (b, a)})
        for node in (a, b):
            self.call_at(self.now + DETECTION_DELAY_S, self._report_links, node)

    def get_delivered_ids(self):
        return [request_id for *_, request_id in self.deliveries]

    def get_hops(self):
        """Return (sender, receiver) of each frame that carried a packet."""
        return [(sender, receiver) for _, sender, receiver, frame, _ in self.frames if frame.packet]

    def sum_status(self, key):
        return sum(network.get_status()[key] for network in self.networks.values())

    def transmit_frame(self, sender, receiver, frame, extra_bytes):
        byte_count = FRAME_HEADER_BYTES + len(frame) + extra_bytes
        self.frames.append((self.now, sender, receiver, decode_frame(frame), byte_count))
        duration_s = self.costs.get_transmission_time(
            byte_count, max(sender, receiver) in self.nodes.stations
        )
        end_time = max(self.now, self._idle_times[sender, receiver]) + duration_s
        self._idle_times[sender, receiver] = end_time
        for _ in range(1 + (self.random.random() < self.duplicate_probability)):
            delay_s = (
                self.plan.get_delay(sender, receiver, end_time) + self.random.random() * self.max_jitter_s
            )
            if self.random.random() >= self.loss_probability:
                self.call_at(end_time + delay_s, self._deliver_frame, sender, receiver, frame)
        return end_time

    def _is_live(self, a, b):
        return (a, b) not in self._cut_directions and self.plan.is_scheduled(a, b, self.now)

    def _deliver_frame(self, sender, receiver, frame):
        if self._is_live(sender, receiver) and (sender, receiver) not in self.muted_directions:
            self.networks[receiver].handle_frame(sender, frame)

    def _follow_schedule(self, node):
        self._report_links(node)
        self.call_at(
            self.plan.get_next_change(node, self.now) + DETECTION_DELAY_S, self._follow_schedule, node
        )

    def _report_links(self, node):
        neighbors = {
            other for other in self.plan.get_scheduled_neighbors(node, self.now) if self._is_live(node, other)
        }
        for neighbor in sorted(neighbors ^ self._reported_neighbors[node]):
            self.networks[node].handle_link_change(neighbor, neighbor in neighbors)
        self._reported_neighbors[node] = neighbors
