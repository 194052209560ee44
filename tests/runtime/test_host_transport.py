"""Endpoints of two hosts, joined by loopback sockets. The test forwards each packet, or drops it."""

import socket
import time
from contextlib import ExitStack
from random import Random
from select import select

import pytest

from orbitmesh.runtime.common.host_clock import HostClock
from orbitmesh.runtime.transport import host_transport
from orbitmesh.runtime.transport.datagram_format import FRAME_KIND
from orbitmesh.runtime.transport.datagrams import AddressBook, DatagramEndpoint
from orbitmesh.runtime.transport.inbox import SOCKET_BUFFER_BYTES, create_inboxes
from orbitmesh.scenario.loading import load_scenario

MTU = 1500
CLUSTER_KEY = b"key"


class RecordingSocket(socket.socket):
    """Keeps its packets instead of sending them."""

    def __init__(self):
        super().__init__(type=socket.SOCK_DGRAM)
        self.packets = []

    def sendto(self, packet, address):
        self.packets.append(packet)


class Network:
    def __init__(self, stack):
        self.sender_clock, self.receiver_clock = (HostClock(load_scenario("small")) for _ in range(2))
        self.sender_clock.advance_time(100)
        self.receiver_clock.advance_time(100)
        self._socket = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        self._socket.bind(("127.0.0.1", 0))
        self._socket.setblocking(False)
        self._addresses = dict.fromkeys((1, 2), self._socket.getsockname())
        book = AddressBook(create_inboxes([1]), self._addresses, CLUSTER_KEY)
        self._receiver = DatagramEndpoint(1, self._socket, book, self.receiver_clock)

    def create_packets(self, payloads, arrival_time=100.0, cluster_key=CLUSTER_KEY, destination=1):
        """Return the packets of each payload, from a new process of node 0."""
        with RecordingSocket() as recorder:
            book = AddressBook(create_inboxes([0]), self._addresses, cluster_key)
            sender = DatagramEndpoint(0, recorder, book, self.sender_clock)
            packet_lists = []
            for payload in payloads:
                recorder.packets = []
                sender.send_payload(FRAME_KIND, destination, arrival_time, payload)
                packet_lists.append(recorder.packets)
            return packet_lists

    def deliver_packets(self, packets, wake_delay_s=0.0):
        """Return the arrivals."""
        arrivals = []
        for packet in packets:
            self._socket.sendto(packet, self._addresses[1])
            assert select([self._socket], [], [], 30)[0]
            if wake_delay_s:
                time.sleep(wake_delay_s)
            arrivals.append(self._receiver.receive_datagram(self._socket.fileno()))
        return [arrival for arrival in arrivals if arrival]

    def deliver_payloads(self, packets):
        return [payload for *_, payload in self.deliver_packets(packets)]


@pytest.fixture
def network():
    with ExitStack() as stack:
        yield Network(stack)


@pytest.fixture
def ethernet(network, monkeypatch):
    """A network whose routes report an MTU of 1500."""
    get_option = socket.socket.getsockopt

    def get_ethernet_option(self, *option):
        return MTU if option == (socket.IPPROTO_IP, 14) else get_option(self, *option)

    monkeypatch.setattr(socket.socket, "getsockopt", get_ethernet_option)
    return network


@pytest.mark.parametrize("size", [0, 1000, 1408, 1430, 8192, 60_001, 1_000_000])
def test_packets_fit_the_mtu_and_give_the_payload_once_in_any_order(ethernet, size):
    payload = Random(0).randbytes(size)
    (packets,) = ethernet.create_packets([payload])
    assert max(map(len, packets)) + 28 <= MTU
    assert sum(map(len, packets)) < 1.15 * size + 3 * MTU
    Random(0).shuffle(packets)
    assert ethernet.deliver_payloads(packets) == [payload]


@pytest.mark.parametrize("size", [65_480, 130_896, 2_000_000])
def test_large_payload_passes_at_the_mtu_of_loopback(network, size):
    payload = Random(0).randbytes(size)
    (packets,) = network.create_packets([payload])
    assert len(packets) < 40
    assert network.deliver_payloads(packets[1:]) == [payload]


def test_large_payloads_survive_packet_loss(ethernet):
    random = Random(1)
    payloads = [random.randbytes(size) for size in [8192] * 100 + [60_000] * 40 + [960_000] * 4]
    packets = [packet for packets in ethernet.create_packets(payloads) for packet in packets]
    # An IP datagram is lost with any of its fragments.
    remaining = [packet for packet in packets if random.random() < 0.995 ** -(-len(packet) // MTU)]
    assert len(remaining) < len(packets)
    assert ethernet.deliver_payloads(remaining) == payloads


def test_incomplete_payloads_delay_no_other_and_only_the_newest_are_kept(ethernet):
    payloads = [bytes([index]) * 8192 for index in range(host_transport.MAX_DECODER_COUNT + 1)]
    packet_lists = ethernet.create_packets(payloads)
    assert ethernet.deliver_payloads([packet for packets in packet_lists for packet in packets[:4]]) == []
    assert ethernet.deliver_payloads(ethernet.create_packets([b"token"])[0]) == [b"token"]
    assert ethernet.deliver_payloads(packet_lists[1][4:] + packet_lists[0][4:]) == [payloads[1]]


def test_restarted_sender_does_not_complete_a_payload_of_its_previous_process(ethernet):
    (old_packets,), (new_packets,) = (ethernet.create_packets([byte * 8192]) for byte in (b"a", b"b"))
    assert ethernet.deliver_payloads(old_packets[:3] + new_packets[::-1]) == [b"b" * 8192]


def test_delay_counts_from_the_receipt_and_not_from_the_wake_up(network):
    network.receiver_clock.advance_time(5000)
    (packets,) = network.create_packets([b"frame"], arrival_time=130.0)
    min_delay_s = 130 - network.sender_clock.get_time()
    send_time = network.receiver_clock.get_time()
    ((kind, source, arrival_time, payload),) = network.deliver_packets(packets, wake_delay_s=0.2)
    assert (kind, source, payload) == (FRAME_KIND, 0, b"frame")
    assert send_time + min_delay_s - 1e-4 <= arrival_time <= network.receiver_clock.get_time() - 0.2 + 30


def test_step_of_the_wall_clock_makes_no_frame_early(network, monkeypatch):
    (packets,) = network.create_packets([b"frame"], arrival_time=130.0)
    get_wall_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_wall_time() + 3600)
    assert network.deliver_packets(packets)[0][2] >= 130


def test_packets_without_the_key_or_for_another_node_are_dropped(network):
    (genuine,) = network.create_packets([b"genuine"])[0]
    packets = [
        *network.create_packets([b"foreign"], cluster_key=b"other key")[0],
        *network.create_packets([b"for node 2"], destination=2)[0],
        b"",
        b"short",
        genuine[:-1] + b"!",
        genuine,
    ]
    assert network.deliver_payloads(packets) == [b"genuine"]
