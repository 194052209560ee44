"""A ground driver's waits, with a probe node and frames from another endpoint."""

import asyncio
from random import SystemRandom
from unittest.mock import AsyncMock

import pytest

from orbitmesh.runtime.common.disks import MemoryDisk
from orbitmesh.runtime.drivers.ground_driver import GroundDriver
from orbitmesh.runtime.drivers.satellite_driver import compile_wait_loop
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.transport.datagram_format import FRAME_KIND, PASSIVE_FRAME_KIND
from orbitmesh.runtime.transport.datagrams import AddressBook, DatagramEndpoint
from orbitmesh.runtime.transport.inbox import create_inboxes
from tests.support.probe_nodes import create_probe_deployment


def test_frames_and_timers_run_in_time_order_and_never_early(tiny_model):
    deployment = create_probe_deployment(tiny_model)
    compile_wait_loop(deployment)
    book, shared = AddressBook(create_inboxes([0, 1]), {}, None), SharedMemory(deployment.scenario, 2)
    receiver, sender = (DatagramEndpoint(node, None, book, shared.clock) for node in range(2))
    events = []

    def record_event(event_time):
        events.append((event_time, shared.clock.get_time()))

    async def run_driver():
        shared.clock.advance_time(0)
        driver, end_event = GroundDriver(0, deployment, shared, receiver, MemoryDisk(), None), asyncio.Event()
        driver.environment.node.handle_frame = lambda _neighbor, frame: record_event(float(frame))
        frames = {0.08: FRAME_KIND, 0.1: PASSIVE_FRAME_KIND, 0.02: FRAME_KIND, 0.04: PASSIVE_FRAME_KIND}
        driver.environment.call_at(0.06, record_event, 0.06)
        for arrival_time, kind in frames.items():
            sender.send_payload(kind, 0, arrival_time, str(arrival_time).encode())
        driver.enter_node(driver.environment.call_at, 0.12, end_event.set)
        await asyncio.wait_for(end_event.wait(), 30)

    asyncio.run(run_driver())
    assert [event_time for event_time, _ in events] == [0.02, 0.04, 0.06, 0.08, 0.1]
    assert all(run_time >= event_time for event_time, run_time in events)


def test_stream_ids_come_from_the_operating_systems_random_source(tiny_model):
    deployment = create_probe_deployment(tiny_model)
    compile_wait_loop(deployment)
    book, shared = AddressBook(create_inboxes([0]), {}, None), SharedMemory(deployment.scenario, 2)

    async def create_driver():
        shared.clock.advance_time(0)
        endpoint = DatagramEndpoint(0, None, book, shared.clock)
        return GroundDriver(0, deployment, shared, endpoint, MemoryDisk(), None)

    assert isinstance(asyncio.run(create_driver()).environment.random, SystemRandom)


def test_work_in_steps_lets_the_event_loop_run_between_them(tiny_model):
    deployment = create_probe_deployment(tiny_model)
    book, shared = AddressBook(create_inboxes([0]), {}, None), SharedMemory(deployment.scenario, 1)
    events = []

    async def run_driver():
        shared.clock.advance_time(0)
        endpoint = DatagramEndpoint(0, None, book, shared.clock)
        driver = GroundDriver(0, deployment, shared, endpoint, MemoryDisk(), None)

        def run_step():
            events.append("step")
            driver.environment.call_after_events(run_step)

        driver.enter_node(run_step)
        for _ in range(5):
            driver.enter_node(events.append, "request")
            await asyncio.sleep(0)
        driver.failure.cancel()

    asyncio.run(run_driver())
    assert events[:10] == ["step", "request"] * 5


@pytest.mark.parametrize("request_error", [None, ZeroDivisionError], ids=["callback", "request"])
def test_exception_in_a_store_request_or_its_callback_stops_the_node(tiny_model, request_error):
    deployment = create_probe_deployment(tiny_model)
    book, shared = AddressBook(create_inboxes([0]), {}, None), SharedMemory(deployment.scenario, 1)
    store = AsyncMock(**{"execute.side_effect": request_error})

    async def run_driver():
        shared.clock.advance_time(0)
        endpoint = DatagramEndpoint(0, None, book, shared.clock)
        driver = GroundDriver(0, deployment, shared, endpoint, MemoryDisk(), store)
        driver.execute_transactions(0, [], lambda _results: 1 / 0)
        await asyncio.wait_for(driver.failure, 30)

    with pytest.raises(ZeroDivisionError):
        asyncio.run(run_driver())
