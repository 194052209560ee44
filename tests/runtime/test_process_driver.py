"""Two real drivers in this process, joined by inboxes."""

import time
from select import POLLIN, poll, select

import pytest

from orbitmesh.runtime.common.disks import DirectoryDisk, MemoryDisk
from orbitmesh.runtime.common.host_clock import HostClock
from orbitmesh.runtime.drivers.satellite_driver import SatelliteDriver, compile_wait_loop
from orbitmesh.runtime.host.lateness import get_percentile_ms
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.transport.datagram_format import FRAME_KIND, HEADER
from orbitmesh.runtime.transport.datagrams import AddressBook, DatagramEndpoint
from orbitmesh.runtime.transport.inbox import create_inboxes
from orbitmesh.scenario.loading import load_scenario
from tests.support.probe_nodes import create_probe_deployment


class LoopExitError(Exception):
    pass


def exit_loop():
    raise LoopExitError


@pytest.fixture
def book():
    return AddressBook(create_inboxes([0, 1]), {}, None)


def create_clock(time):
    clock = HostClock(load_scenario("small"))
    clock.advance_time(time)
    return clock


def create_drivers(checkpoint, book, time_scale):
    deployment = create_probe_deployment(checkpoint, f"emulation.time_scale={time_scale}")
    compile_wait_loop(deployment)
    shared = SharedMemory(deployment.scenario, 2)
    shared.clock.advance_time(0)
    return shared, [
        SatelliteDriver(
            node, deployment, shared, DatagramEndpoint(node, None, book, shared.clock), MemoryDisk()
        )
        for node in range(2)
    ]


def run_driver(driver, end_time):
    driver.environment.call_at(end_time, exit_loop)
    with pytest.raises(LoopExitError):
        driver.run_event_loop()


def receive_arrivals(endpoint):
    arrivals = []
    while descriptors := select(list(endpoint.sockets), [], [], 0.05)[0]:
        arrivals += map(endpoint.receive_datagram, descriptors)
    return [arrival for arrival in arrivals if arrival]


@pytest.mark.parametrize("time_scale", [1, 3])
def test_no_frame_operation_or_timer_finishes_before_its_emulated_time(tiny_model, book, time_scale):
    start_time = time.monotonic()
    shared, (sender, receiver) = create_drivers(tiny_model, book, time_scale)
    origin = time.monotonic() - shared.clock.get_time() * time_scale
    assert origin >= start_time
    environment, observations = receiver.environment, []

    def record_event(expected_time):
        observations.append((expected_time, environment.now, (time.monotonic() - origin) / time_scale))
        if len(observations) == 120:
            exit_loop()

    environment.node.handle_frame = lambda _, frame: record_event(float(frame))
    delay_s = create_probe_deployment(tiny_model).context.contact_plan.get_delay(0, 1, 0)
    for index in range(1, 41):
        frame = b"%030.12f" % (sender.environment.now + index * 0.004 + delay_s)
        sender.environment.transmit_frame(1, frame, 500_000 - 64 - len(frame))
        environment.run_operation((50e9 * 0.003, 0), 0, record_event, environment.now + index * 0.003)
        environment.call_at(environment.now + index * 0.0007, record_event, environment.now + index * 0.0007)
    run_driver(receiver, environment.now + 60)
    assert len(observations) == 120
    assert all(expected - 1e-9 <= now <= real + 1e-6 for expected, now, real in observations)
    assert shared.get_lateness_histogram().sum() >= 120


def test_short_lateness_keeps_the_schedule_and_a_long_pause_jumps(tiny_model, book):
    shared, (driver, _) = create_drivers(tiny_model, book, 1)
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


def test_lateness_follows_late_events_and_bounds_one_pause(tiny_model, book):
    shared, (driver, _) = create_drivers(tiny_model, book, 1000)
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


def is_timer_expired(inbox, timeout_s):
    poller = poll()
    poller.register(inbox.timer_descriptor, POLLIN)
    return bool(poller.poll(1000 * timeout_s))


def test_local_frame_wakes_its_receiver_at_its_arrival_time_only(book):
    clock = create_clock(0)
    sender, receiver = (DatagramEndpoint(node, None, book, clock) for node in range(2))
    book.inboxes[1].set_wake_time(time.monotonic() + 3600)
    sender.send_payload(FRAME_KIND, 1, 1800, b"distant")
    assert not is_timer_expired(book.inboxes[1], 0.02)
    arrival_time = clock.get_time() + 0.05
    sender.send_payload(FRAME_KIND, 1, arrival_time, b"near")
    sender.send_payload(FRAME_KIND, 1, 900, b"must not postpone the wake time")
    assert is_timer_expired(book.inboxes[1], 30)
    assert clock.get_time() >= arrival_time
    assert len(receive_arrivals(receiver)) == 3


def test_fragments_and_a_full_inbox_wake_the_receiver_at_once(book):
    clock = create_clock(0)
    sender, receiver = (DatagramEndpoint(node, None, book, clock) for node in range(2))
    for payloads in ([bytes(130_000)], [bytes(50_000)] * 200):
        book.inboxes[1].set_wake_time(time.monotonic() + 3600)
        for payload in payloads:
            sender.send_payload(FRAME_KIND, 1, 1800, payload)
        assert is_timer_expired(book.inboxes[1], 30)
        assert receive_arrivals(receiver)[0] == (FRAME_KIND, 0, 1800, payloads[0])


def test_next_sender_sets_the_timer_that_a_killed_sender_only_published():
    inbox = create_inboxes([0])[0]
    inbox.set_wake_time(time.monotonic() + 3600)
    inbox.state["wake_time"] = time.monotonic()
    inbox.add_datagram(bytes(HEADER.size), time.monotonic() + 1800)
    assert is_timer_expired(inbox, 30)


def test_directory_disk_keeps_any_name_inside_its_directory(tmp_path):
    disk = DirectoryDisk(tmp_path / "node")
    disk.write_file("../a/b", b"old")
    disk.write_file("../a/b", b"new")
    assert (disk.list_files(), disk.read_file("../a/b")) == (["../a/b"], b"new")
    disk.delete_file("../a/b")
    assert (disk.read_file("../a/b"), list(tmp_path.rglob("*"))) == (None, [tmp_path / "node"])
