"""Two real drivers in this process, joined by loopback sockets."""

import contextlib
import dataclasses
import socket
import time
from random import Random
from select import select

import pytest

from orbitmesh.runtime.datagrams import FRAME_KIND, AddressBook, DatagramEndpoint
from orbitmesh.runtime.disks import DirectoryDisk, MemoryDisk
from orbitmesh.runtime.host_clock import HostClock
from orbitmesh.runtime.lateness import get_percentile_ms
from orbitmesh.runtime.process_driver import ProcessDriver
from orbitmesh.runtime.shared_memory import SharedMemory
from orbitmesh.scenario.loading import load_scenario
from tests.support.probe_nodes import create_probe_deployment


class LoopExitError(Exception):
    pass


def exit_loop():
    raise LoopExitError


@pytest.fixture
def sockets():
    with socket.socket(type=socket.SOCK_DGRAM) as first, socket.socket(type=socket.SOCK_DGRAM) as second:
        for udp_socket in (first, second):
            udp_socket.bind(("127.0.0.1", 0))
            udp_socket.setblocking(False)
        yield first, second


@pytest.fixture
def book(sockets):
    return AddressBook(dict(enumerate(each.getsockname() for each in sockets)), frozenset((0, 1)), b"key")


def create_clock(time):
    clock = HostClock(load_scenario("small"))
    clock.advance_time(time)
    return clock


def create_drivers(checkpoint, sockets, book, time_scale):
    deployment = create_probe_deployment(checkpoint, f"emulation.time_scale={time_scale}")
    shared = SharedMemory(deployment.scenario, 2)
    shared.clock.advance_time(0)
    return shared, [
        ProcessDriver(
            node, deployment, shared, DatagramEndpoint(node, each, book, shared.clock), MemoryDisk()
        )
        for node, each in enumerate(sockets)
    ]


def run_driver(driver, end_time):
    driver.environment.call_at(end_time, exit_loop)
    with pytest.raises(LoopExitError):
        driver.run_event_loop(min_link_delay_s=0.002)


def receive_arrivals(endpoint):
    arrivals = []
    while select([endpoint.socket], [], [], 0.05)[0]:
        with contextlib.suppress(BlockingIOError):
            arrivals.append(endpoint.receive_datagram())
    return [arrival for arrival in arrivals if arrival]


@pytest.mark.parametrize("time_scale", [1, 3])
def test_no_frame_operation_or_timer_finishes_before_its_emulated_time(tiny_model, sockets, book, time_scale):
    start_time = time.monotonic()
    shared, (sender, receiver) = create_drivers(tiny_model, sockets, book, time_scale)
    origin = time.monotonic() - shared.clock.get_time() * time_scale
    assert origin >= start_time
    environment, observations = receiver.environment, []

    def record_event(expected_time):
        observations.append((expected_time, environment.now, (time.monotonic() - origin) / time_scale))

    environment.node.handle_frame = lambda _, frame: record_event(float(frame))
    delay_s = create_probe_deployment(tiny_model).context.contact_plan.get_delay(0, 1, 0)
    for index in range(1, 41):
        frame = b"%030.12f" % (sender.environment.now + index * 0.004 + delay_s)
        sender.environment.transmit_frame(1, frame, 500_000 - 64 - len(frame))
        environment.run_operation((50e9 * 0.003, 0), 0, record_event, environment.now + index * 0.003)
        environment.call_at(environment.now + index * 0.0007, record_event, environment.now + index * 0.0007)
    run_driver(receiver, environment.now + 0.3)
    assert len(observations) == 120
    assert all(expected - 1e-9 <= now <= real + 1e-6 for expected, now, real in observations)
    assert shared.get_lateness_histogram().sum() >= 120


def test_short_lateness_keeps_the_schedule_and_a_long_pause_jumps(tiny_model, sockets, book):
    shared, (driver, _) = create_drivers(tiny_model, sockets, book, 1)
    environment, node = driver.environment, driver.environment.node
    start_time = environment.now
    environment.call_at(start_time, time.sleep, 0.03)
    environment.call_at(start_time + 0.01, node.record_callback, "late")
    environment.call_at(start_time + 0.02, time.sleep, 0.7)
    environment.call_at(start_time + 0.03, node.record_callback, "paused")
    run_driver(driver, start_time + 0.04)
    assert node.callbacks[0] == (start_time + 0.01, "late")
    assert node.callbacks[1][0] > start_time + 0.7
    assert get_percentile_ms(shared.get_lateness_histogram(), 1.0) > 650


def test_lateness_follows_late_events_and_bounds_one_pause(tiny_model, sockets, book):
    shared, (driver, _) = create_drivers(tiny_model, sockets, book, 1000)
    environment = driver.environment
    for _ in range(100):
        environment.call_at(environment.now, int)
    shared.clock.advance_time(environment.now + 0.0004)
    driver.run_due_timers()
    assert environment.lateness_s > 0.00035
    environment.call_at(environment.now, int)
    shared.clock.advance_time(environment.now + 60)
    driver.run_due_timers()
    assert 0.01 < environment.lateness_s < 0.05


def test_large_frame_between_hosts_carries_its_remaining_delay(sockets, book):
    books = [AddressBook(book.addresses, frozenset((node,)), b"key") for node in range(2)]
    sender = DatagramEndpoint(0, sockets[0], books[0], create_clock(100))
    receiver_clock = create_clock(5000)
    payload = Random(0).randbytes(130_000)
    sender.send_payload(FRAME_KIND, 1, 130, payload)
    ((kind, source, arrival_time, data),) = receive_arrivals(
        DatagramEndpoint(1, sockets[1], books[1], receiver_clock)
    )
    assert (kind, source, data) == (FRAME_KIND, 0, payload)
    assert 5030 - 0.01 <= arrival_time <= receiver_clock.get_time() + 30


def test_datagrams_without_the_token_or_the_key_are_dropped(sockets, book):
    clock = create_clock(0)
    for foreign_book in (
        dataclasses.replace(book, host_token=b"t" * 16),
        dataclasses.replace(book, local_nodes=frozenset(), cluster_key=b"other key"),
    ):
        DatagramEndpoint(0, sockets[0], foreign_book, clock).send_payload(FRAME_KIND, 1, 0, b"foreign")
    sockets[0].sendto(b"short", book.addresses[1])
    DatagramEndpoint(0, sockets[0], book, clock).send_payload(FRAME_KIND, 1, 0, b"genuine")
    assert receive_arrivals(DatagramEndpoint(1, sockets[1], book, clock)) == [(FRAME_KIND, 0, 0, b"genuine")]


def test_directory_disk_keeps_any_name_inside_its_directory(tmp_path):
    disk = DirectoryDisk(tmp_path / "node")
    disk.write_file("../a/b", b"old")
    disk.write_file("../a/b", b"new")
    assert (disk.list_files(), disk.read_file("../a/b")) == (["../a/b"], b"new")
    disk.delete_file("../a/b")
    assert (disk.read_file("../a/b"), list(tmp_path.rglob("*"))) == (None, [tmp_path / "node"])
