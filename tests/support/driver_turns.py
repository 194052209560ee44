"""Satellites with real drivers, which take turns in this process."""

import math
from itertools import count
from random import Random

import pytest

from orbitmesh.runtime.common.disks import MemoryDisk
from orbitmesh.runtime.drivers.satellite_driver import SatelliteDriver, compile_wait_loop
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.transport.datagrams import AddressBook, DatagramEndpoint
from orbitmesh.runtime.transport.inbox import create_inboxes

TURN_S = 0.004
"""Less than a link's delay, so no node runs past the arrival of a frame that is not sent yet."""


def remove_nondeterminism(monkeypatch):
    """A stall of the test process must not count as a pause, and the nodes' own reports have fixed times."""
    seeds = count()
    monkeypatch.setattr("orbitmesh.runtime.drivers.process_driver.SystemRandom", lambda: Random(next(seeds)))
    for module in ("process_driver", "satellite_driver"):
        monkeypatch.setattr(f"orbitmesh.runtime.drivers.{module}.PAUSE_THRESHOLD_S", math.inf)


class LoopExitError(Exception):
    pass


def exit_loop():
    raise LoopExitError


class DriverTurns:
    def __init__(self, deployment, nodes, turn_s=TURN_S, udp_sockets=None):
        """With udp_sockets, by node, each node is a host of its own."""
        compile_wait_loop(deployment)
        self.shared = shared = SharedMemory(deployment.scenario, max(nodes) + 1)
        self.inboxes = inboxes = create_inboxes(list(nodes))
        disks = {node: MemoryDisk() for node in nodes}

        def create_endpoint(node):
            if udp_sockets is None:
                return DatagramEndpoint(node, None, AddressBook(inboxes, {}, None), shared.clock)
            addresses = {other: each.getsockname() for other, each in udp_sockets.items()}
            book = AddressBook({node: inboxes[node]}, addresses, b"key")
            return DatagramEndpoint(node, udp_sockets[node], book, shared.clock)

        for node, disk in disks.items():
            deployment.preload_satellite(node, disk)
        shared.clock.advance_time(0)
        self.drivers = {
            node: SatelliteDriver(node, deployment, shared, create_endpoint(node), disk)
            for node, disk in disks.items()
        }
        self.time = shared.clock.get_time()
        self._turn_s = turn_s

    def run_for(self, duration_s, nodes=None):
        for _ in range(round(duration_s / self._turn_s)):
            self.time += self._turn_s
            for node in self.drivers if nodes is None else nodes:
                self.run_turn(node, self.time)

    def run_turn(self, node, end_time):
        self.drivers[node].environment.call_at(end_time, exit_loop)
        with pytest.raises(LoopExitError):
            self.drivers[node].run_event_loop()
