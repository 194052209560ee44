"""Three satellites of one plane with real drivers, which take turns in this process."""

import socket
import time
from contextlib import ExitStack

import numpy as np
import pytest

from orbitmesh.emulation.faults import LinkFaults
from orbitmesh.protocol.environment import MAX_LATENESS_S
from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.routing.channel_state import ACKNOWLEDGEMENT_DELAY_S
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.host.lateness import get_percentile_ms
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.runtime.transport import host_transport
from orbitmesh.runtime.transport.inbox_memory import SLOT_COUNT, WAKE_INTERVAL_S
from orbitmesh.scenario.loading import load_scenario
from tests.support.driver_turns import TURN_S, DriverTurns, remove_nondeterminism

SOURCE, RELAY, DESTINATION = NODES = (0, 1, 2)
MARKER = b"relayed payload"
WARMUP_ID = 1000


@pytest.fixture(autouse=True)
def use_fixed_turns(monkeypatch):
    remove_nondeterminism(monkeypatch)


class Chain(DriverTurns):
    def __init__(self, checkpoint, loss_probability=0, nodes=NODES, udp_sockets=None):
        overrides = ["links.failure_probability=0", f"links.frame_loss_probability={loss_probability}"]
        self.scenario = load_scenario("small", overrides)
        super().__init__(create_deployment(self.scenario, checkpoint, "mesh"), nodes, udp_sockets=udp_sockets)
        self.networks = [driver.environment.node.network for driver in self.drivers.values()]
        self.arrival_times = {}
        self.interpreted_count = 0
        """The test's frames that the relay's interpreter has handled."""
        self.networks[DESTINATION].subscribe(RowsReply, self._record_arrival)
        self.drivers[RELAY].environment.node.handle_frame = self._count_frame
        self.run_for(0.02)
        # The interpreter sends a link's first frame.
        self.send(0.0, WARMUP_ID)
        self.run_for(0.2)
        self.arrival_times.clear()
        self.interpreted_count = 0

    def send(self, delay_s, request_id, row_count=0, padding=b"", **options):
        message = RowsReply(request_id, row_count, MARKER + padding)
        self.drivers[SOURCE].environment.call_at(
            self.time + delay_s, lambda: self.networks[SOURCE].send(DESTINATION, message, **options)
        )

    def get_count(self, node, name):
        return self.networks[node].get_status()[name]

    def _record_arrival(self, _source, message):
        assert message.request_id not in self.arrival_times
        self.arrival_times[message.request_id] = self.drivers[DESTINATION].environment.now

    def _count_frame(self, neighbor, frame):
        self.interpreted_count += MARKER in frame
        self.networks[RELAY].handle_frame(neighbor, frame)


@pytest.mark.parametrize("options", [{}, {"is_repeated": True}, {"is_lazy": True}, {"is_bulk": True}])
@pytest.mark.parametrize("interval_s", [0.007, 0.0001], ids=["idle links", "busy links"])
def test_loop_relays_at_the_simulated_times_without_the_interpreter(tiny_model, options, interval_s):
    chain = Chain(tiny_model)
    start_time, delays_s = chain.time, [0.001 + index * interval_s for index in range(30)]
    for index, delay_s in enumerate(delays_s):
        chain.send(delay_s, index, index % 8, **options)
    chain.run_for(0.5)

    simulation, expected_times = Simulation(chain.scenario, tiny_model), {}
    simulation.get_node(DESTINATION).network.subscribe(
        RowsReply, lambda _, message: expected_times.setdefault(message.request_id, simulation.now)
    )
    send = simulation.get_node(SOURCE).network.send
    flags = [options.get(name, False) for name in ("is_bulk", "is_repeated", "is_lazy")]
    for index, delay_s in enumerate(delays_s):
        message = RowsReply(index, index % 8, MARKER)
        simulation.call_at(
            start_time + delay_s, simulation.call_node, SOURCE, send, DESTINATION, message, *flags
        )
    simulation.run_until(start_time + 0.5)

    assert len(expected_times) == len(delays_s)
    # An acknowledgement or a report ahead of a frame takes a few microseconds.
    assert chain.arrival_times == pytest.approx(expected_times, abs=2e-5)
    assert chain.interpreted_count == 0
    assert chain.get_count(RELAY, "relayed_packets") > len(delays_s)


@pytest.mark.parametrize(
    ("options", "has_slack"),
    [
        ({}, False),
        ({"is_lazy": True, "is_repeated": True}, False),
        ({"is_lazy": True}, True),
        ({"is_bulk": True}, True),
    ],
)
def test_relay_of_a_lazy_packet_wakes_by_the_arrival_at_the_next_hop(tiny_model, options, has_slack):
    chain = Chain(tiny_model)
    chain.send(0.001, 0)  # The loop publishes a link when it first sends on it.
    chain.run_for(0.3)
    inbox, clock = chain.inboxes[RELAY], chain.shared.clock
    inbox.set_wake_time(time.monotonic() + 3600)
    delay_s = chain.networks[SOURCE].get_route_delay(RELAY)
    arrival_time = clock.get_monotonic_time(chain.time + 0.001 + delay_s)
    chain.send(0.001, 1, **options)
    chain.run_for(TURN_S, [SOURCE])
    slack_s = inbox.state["wake_time"].item() - arrival_time
    limit_s = min(delay_s, ACKNOWLEDGEMENT_DELAY_S) if has_slack else WAKE_INTERVAL_S
    assert limit_s - WAKE_INTERVAL_S <= slack_s <= limit_s + 2e-5


def test_relay_with_slack_takes_the_link_before_a_later_frame_of_its_satellite(tiny_model):
    chain = Chain(tiny_model)
    chain.send(0.001, 0)
    chain.run_for(0.3)
    delay_s = chain.networks[SOURCE].get_route_delay(RELAY)
    frame_s = 16 * 16_384 * 8 / (chain.scenario.links.rate_mbit_s * 1e6)
    relay_time = chain.time + 0.001 + frame_s + delay_s
    chain.send(0.001, 1, 16, is_bulk=True)
    chain.drivers[RELAY].environment.call_at(
        relay_time + frame_s / 4, chain.networks[RELAY].send, DESTINATION, RowsReply(2, 0, b"")
    )
    # The relay sleeps through the bulk frame's arrival, until its own send.
    chain.run_turn(SOURCE, chain.time + TURN_S)
    chain.run_turn(RELAY, relay_time + frame_s)
    chain.run_for(0.1)
    expected_time = relay_time + frame_s + delay_s
    assert list(chain.arrival_times) == [0, 1, 2]
    assert [chain.arrival_times[1], chain.arrival_times[2]] == pytest.approx([expected_time] * 2, abs=5e-5)


def test_relays_after_their_slack_report_a_congested_host(tiny_model):
    chain = Chain(tiny_model)
    chain.send(0.001, 0)
    chain.run_for(0.3)
    for index in range(1, 9):
        chain.send(0.001, index, is_bulk=True)
    chain.run_for(0.1, [SOURCE])
    counts = np.asarray(chain.shared.get_lateness_counts(RELAY))
    previous_counts, environment = counts.copy(), chain.drivers[RELAY].environment
    environment.lateness_s = 0.0
    chain.run_turn(RELAY, chain.time)
    assert get_percentile_ms(counts - previous_counts, 0.5) > 60
    assert environment.lateness_s > MAX_LATENESS_S


def test_ends_of_a_route_leave_their_link_layer_to_the_loop(tiny_model):
    chain, interpreted_frames = Chain(tiny_model), []

    def handle_frame(neighbor, frame):
        interpreted_frames.append(frame)
        chain.networks[DESTINATION].handle_frame(neighbor, frame)

    chain.drivers[DESTINATION].environment.node.handle_frame = handle_frame
    source = chain.drivers[SOURCE].environment
    transmit_frame = source.transmit_frame

    def record_frame(neighbor, frame, *arguments):
        interpreted_frames.append(frame)
        return transmit_frame(neighbor, frame, *arguments)

    source.transmit_frame = record_frame
    for index in range(10):
        chain.send(0.001 + index * 0.007, index)
    chain.run_for(0.2)
    assert list(chain.arrival_times) == list(range(10))
    assert not any(MARKER in frame for frame in interpreted_frames)


def test_frames_beyond_the_slots_go_through_the_interpreter(tiny_model):
    chain = Chain(tiny_model)
    for index in range(5 * SLOT_COUNT):
        chain.send(0.001, index)
    chain.run_for(0.2)
    assert list(chain.arrival_times) == list(range(5 * SLOT_COUNT))
    assert 0 < chain.interpreted_count < 5 * SLOT_COUNT


def test_lost_frames_of_the_loop_are_retransmitted(tiny_model):
    chain = Chain(tiny_model, loss_probability=0.05)
    for index in range(400):
        chain.send(index * 0.002, index)
    chain.run_for(2)
    assert set(chain.arrival_times) - {WARMUP_ID} == set(range(400))
    assert chain.get_count(RELAY, "retransmitted_frames") > 0
    assert chain.interpreted_count < 200


def test_packets_of_the_loop_are_rerouted_from_a_silent_neighbor(tiny_model):
    chain = Chain(tiny_model)
    for index in range(5):
        chain.send(index * 0.002, index)
    chain.run_for(0.6, (SOURCE, RELAY))
    assert chain.interpreted_count == 0
    assert chain.networks[RELAY].is_neighbor_silent(DESTINATION)
    assert chain.get_count(RELAY, "rerouted_packets") >= 5


def test_loop_forwards_nothing_from_a_dropped_source(tiny_model):
    chain = Chain(tiny_model)
    faults = LinkFaults(dropped_sources=frozenset([SOURCE]))
    chain.shared.link_faults.write_value(RELAY, faults)
    chain.drivers[RELAY].environment.set_link_faults(faults)
    chain.send(0.001, 0)
    chain.run_for(0.6)
    assert not chain.arrival_times
    assert chain.networks[SOURCE].is_neighbor_silent(RELAY)


@pytest.mark.parametrize("cut_neighbor", [SOURCE, RELAY + 8])
def test_cut_link_stops_only_its_own_frames_in_the_loop(tiny_model, cut_neighbor):
    chain = Chain(tiny_model)
    faults = LinkFaults(cut_neighbors=frozenset([cut_neighbor]))
    chain.shared.link_faults.write_value(RELAY, faults)
    chain.drivers[RELAY].environment.set_link_faults(faults)
    chain.send(0.001, 0)
    chain.run_for(0.1)
    assert list(chain.arrival_times) == ([] if cut_neighbor == SOURCE else [0])
    assert chain.interpreted_count == 0


def test_stall_of_the_test_process_changes_no_path(tiny_model):
    chain = Chain(tiny_model)
    chain.send(0.001, 0)
    chain.run_for(TURN_S)
    time.sleep(0.6)
    chain.run_for(0.1)
    assert (list(chain.arrival_times), chain.interpreted_count) == ([0], 0)


@pytest.mark.parametrize("is_bulk", [False, True])
def test_loop_repairs_a_route_without_the_interpreter(tiny_model, is_bulk):
    chain = Chain(
        tiny_model, nodes=(*NODES, 9, 10, 11, 3)
    )  # DESTINATION is at the pole, without cross links.
    faults = LinkFaults(cut_neighbors=frozenset([DESTINATION]))
    chain.shared.link_faults.write_value(RELAY, faults)
    chain.drivers[RELAY].environment.set_link_faults(faults)
    chain.send(0.03, WARMUP_ID)
    chain.run_for(0.2)
    chain.interpreted_count, rerouted_count = 0, chain.get_count(RELAY, "rerouted_packets")
    for index in range(10):
        chain.send(0.001 + index * 0.007, index, is_bulk=is_bulk)
    chain.run_for(0.2)
    assert list(chain.arrival_times) == [WARMUP_ID, *range(10)]
    assert chain.interpreted_count <= 1, "only a new bucket's link delays need the interpreter"
    assert chain.get_count(RELAY, "rerouted_packets") >= rerouted_count + 10


@pytest.fixture
def udp_sockets():
    """One for each satellite and station of `small`. Most of them only discard their packets."""
    with ExitStack() as stack:
        sockets = {node: stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for node in range(51)}
        for each in sockets.values():
            each.bind(("127.0.0.1", 0))
            each.setblocking(False)
        yield sockets


@pytest.mark.parametrize(
    ("mtu", "padding_bytes", "interpreted_count"), [(1500, 0, 0), (9000, 8000, 0), (1500, 8000, 10)]
)
def test_loop_relays_the_frames_of_other_hosts_that_fit_one_packet(
    tiny_model, udp_sockets, monkeypatch, mtu, padding_bytes, interpreted_count
):
    monkeypatch.setattr(host_transport, "get_path_mtu", lambda _address: mtu)
    chain, padding = Chain(tiny_model, udp_sockets=udp_sockets), bytes(padding_bytes)
    chain.send(0.001, WARMUP_ID, padding=padding)  # The interpreter looks up the MTU.
    chain.run_for(0.1)
    chain.interpreted_count, start_time = 0, chain.time
    for index in range(10):
        chain.send(0.001 + index * 0.007, index, padding=padding)
    chain.run_for(0.3)
    assert list(chain.arrival_times) == [WARMUP_ID, *range(10)]
    delay_s = 2 * chain.networks[SOURCE].get_route_delay(RELAY)
    assert all(
        chain.arrival_times[index] > start_time + 0.001 + index * 0.007 + delay_s for index in range(10)
    )
    assert chain.interpreted_count == interpreted_count
    assert chain.get_count(SOURCE, "silent_neighbor_count") == 0


def test_loop_drops_packets_with_another_key_and_continues(tiny_model, udp_sockets):
    chain = Chain(tiny_model, udp_sockets=udp_sockets)
    relay_address = udp_sockets[RELAY].getsockname()
    stranger = host_transport.HostTransport(
        SOURCE, udp_sockets[50], {RELAY: relay_address}, b"other key", chain.shared.clock
    )
    stranger.send_payload(0, RELAY, chain.time, MARKER)
    for packet in (b"", b"short", bytes(2000)):
        udp_sockets[50].sendto(packet, relay_address)
    chain.send(0.001, 0)
    chain.run_for(0.1)
    assert (list(chain.arrival_times), chain.interpreted_count) == ([0], 0)
