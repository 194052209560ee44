"""Loads one station through HTTP, with etcd and mock satellites, and prints its CPU use and gaps.

    python -m benchmarks.station_load [--scenario lumara-10x] [--sessions 850] [--set KEY=VALUE]

The sessions start evenly over the ramp, so its rows show every lower load. The mock's gap is 500 ms. Of the
other stations, only those that lead a cell run. The exit status is 1 if a row after the ramp exceeds
MAX_CORES in any process of a station, or MAX_GAP_MS.

`--scenario lumara --sessions 400 --all-stations --store embedded` gives the stations the main job's load.
"""

import argparse
import asyncio
import logging
import os
import signal
import socket
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from itertools import cycle, islice
from pathlib import Path

import psutil

from benchmarks.load_meter import LoadMeter, print_row
from benchmarks.mock_fleet import MockDeployment, MockFleet, list_gateways
from orbitmesh.bench.clients.http_transport import HttpTransport
from orbitmesh.bench.http_run import suspend_full_collections
from orbitmesh.client.http_stations import create_http_session
from orbitmesh.emulation.transmitter import compile_transmitter_functions
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.routing.link_functions import compile_link_functions
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.common.disks import MemoryDisk
from orbitmesh.runtime.drivers.ground_driver import GroundDriver
from orbitmesh.runtime.drivers.process_driver import compile_lateness_recorder
from orbitmesh.runtime.host.collection_pacer import pace_collections
from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.host.heap import freeze_heap
from orbitmesh.runtime.host.ports import raise_descriptor_limit
from orbitmesh.runtime.host.shared_memory import SharedMemory
from orbitmesh.runtime.host.station_processes import StationProcesses
from orbitmesh.runtime.launcher.node_programs import LISTEN_BACKLOG
from orbitmesh.runtime.transport.datagrams import AddressBook, DatagramEndpoint
from orbitmesh.runtime.transport.inbox import create_inboxes
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.bands.scheduler.cell_map import CellMap
from orbitmesh.store.client import create_store_client
from orbitmesh.store.witness import EvidenceTable, Witness
from tests.support.store_processes import EmbeddedStoreProcess, EtcdCluster, execute_with_retries

MAX_CORES = 0.5
MAX_GAP_MS = 550
START_DELAY_S = 8.0
REPORT_DURATION_S = 4.0
"""A round of 4,000 link reports at once would make the mock's own tokens late."""
STORE_TYPES = {"etcd": EtcdCluster, "embedded": EmbeddedStoreProcess}


class MockCluster:
    """Each run method is the body of one process. For the MockFleet, it is the driver."""

    def __init__(self, deployment, store, directory, duration_s):
        self._fleet = MockFleet(deployment.context)
        self._deployment = MockDeployment(**vars(deployment), fleet=self._fleet)
        self._store, self._directory = store, directory
        self._nodes = nodes = deployment.context.nodes
        self._stations = nodes.stations
        self.processes = [*nodes.stations, *nodes.subprocesses]
        self._station_processes = StationProcesses(nodes, self.processes)
        self._gateways = sorted(list_gateways(deployment.context, duration_s))
        self.shared = SharedMemory(deployment.scenario, deployment.context.nodes.stores.stop)
        self._book = AddressBook(create_inboxes([*self._gateways, *self.processes]), {}, None)
        self._evidence = EvidenceTable(len(self.processes))
        self._drivers = {}

    @property
    def now(self):
        return self.shared.clock.get_time()

    def call_at(self, time_s, callback, *arguments):
        asyncio.get_running_loop().call_later(time_s - self.now, callback, *arguments)

    def call_node(self, node, function, *arguments):
        self._drivers[node].enter_node(function, *arguments)

    async def run_station_process(self, node, server_socket):
        if node in self._nodes.workers:
            self._station_processes.wait_until_needed(node)
        witness = Witness(self._evidence, self.processes.index(node), self._directory / f"witness-{node}")
        client = create_store_client(self._store.url, None, self._store.tls, witness)
        driver = self._create_driver(node, client)
        if node in self._nodes.schedulers:
            await driver.failure
        server = self._station_processes.serve_clients(
            driver.environment.node, server_socket, driver.enter_node
        )
        await asyncio.gather(driver.failure, server, pace_collections())

    async def run_fleet(self, station_count):
        """The first station gets 1 / station_count of the link reports, and the others the rest."""
        client = create_store_client(self._store.url, None, self._store.tls)
        self._drivers = {gateway: self._create_driver(gateway, client) for gateway in self._gateways}
        others = islice(cycle(self._stations[1:]), station_count - 1)
        self._fleet.start(self, [self._stations[0], *others], REPORT_DURATION_S)
        with suspend_full_collections():
            await asyncio.gather(*(driver.failure for driver in self._drivers.values()))

    def _create_driver(self, node, client):
        endpoint = DatagramEndpoint(node, None, self._book, self.shared.clock)
        endpoint.discard_datagrams()
        return GroundDriver(node, self._deployment, self.shared, endpoint, MemoryDisk({}), client)


async def start_store(store, deployment):
    """Return the ids of the store's processes."""
    is_etcd = isinstance(store, EtcdCluster)
    if is_etcd:
        await store.start_all_members()
    client = create_store_client(store.url, None, store.tls)
    for transaction in deployment.create_bootstrap_transactions():
        await execute_with_retries(client, transaction)
    await client.close()
    return [process.pid for process in (store.processes.values() if is_etcd else [store.process])]


async def measure_load(options, deployment, urls, pids):
    """Print a row for each window, and return whether one after the ramp exceeds a limit.

    pids has the processes of each column of cores, which is their maximum if its name says so, or their sum.
    """

    def read_times():
        all_pids = set().union(*pids.values())
        return time.monotonic(), {pid: sum(psutil.Process(pid).cpu_times()[:2]) for pid in all_pids}

    await asyncio.sleep(START_DELAY_S)
    async with create_http_session(None) as session:
        transport = HttpTransport(session, urls)
        meter = LoadMeter(transport, deployment, options.sessions, options.ramp_s)
        (end_time, times_s), has_failed = read_times(), False
        for start_s in range(0, options.ramp_s + options.steady_s, options.window_s):
            await transport.sleep_until(start_s + options.window_s)
            start_time, previous_times_s, (end_time, times_s) = end_time, times_s, read_times()
            row = meter.measure_window()
            for name, group in pids.items():
                cores = [(times_s[pid] - previous_times_s[pid]) / (end_time - start_time) for pid in group]
                row[name] = max(cores, default=0.0) if name.startswith("max") else sum(cores)
            print_row(row, has_header=not start_s)
            is_over_limit = (
                max(row[name] for name in pids if name.startswith("max")) > MAX_CORES
                or row["p99 gap ms"] > MAX_GAP_MS
            )
            has_failed |= is_over_limit and start_s >= options.ramp_s
        meter.runner.stop_clients()
    return has_failed


def start_process(stack, program, *arguments):
    """Run the coroutine function program in a child, until stack exits."""
    pid = fork_process(lambda: asyncio.run(program(*arguments)))
    stack.callback(os.waitpid, pid, 0)
    stack.callback(os.kill, pid, signal.SIGKILL)
    return pid


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenario", default="lumara-10x")
    parser.add_argument("--set", action="append", default=[], dest="overrides", metavar="KEY=VALUE")
    parser.add_argument("--sessions", type=int, default=850)
    parser.add_argument("--ramp-s", type=int, default=90)
    parser.add_argument("--steady-s", type=int, default=30)
    parser.add_argument("--window-s", type=int, default=10)
    parser.add_argument("--all-stations", action="store_true", help="spread the sessions as `chat` does")
    parser.add_argument("--store", choices=STORE_TYPES, default="etcd")
    parser.add_argument("--store-directory", help="the parent of the store's temporary directory")
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    raise_descriptor_limit(2 * options.sessions + 4000)
    scenario = load_scenario(options.scenario, options.overrides)
    all_stations = scenario.ground.stations
    deployment = create_deployment(scenario, load_checkpoint(None), "mesh")
    if not options.all_stations:
        cell_count = len(CellMap(deployment.context, dict(enumerate(deployment.initial_plan))).areas)
        ground = scenario.ground.model_copy(
            update={"stations": (all_stations[0], *all_stations[1:][-cell_count:])}
        )
        deployment = create_deployment(
            scenario.model_copy(update={"ground": ground}), deployment.checkpoint, "mesh"
        )
    nodes = deployment.context.nodes
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.store_directory)))
        store = stack.enter_context(closing(STORE_TYPES[options.store](directory)))
        cluster = MockCluster(deployment, store, directory, START_DELAY_S + options.ramp_s + options.steady_s)
        store_pids = asyncio.run(start_store(store, deployment))
        sockets = {
            key: socket.create_server(("127.0.0.1", 0), backlog=LISTEN_BACKLOG) for key in nodes.stations
        }
        compile_lateness_recorder()
        compile_link_functions()
        compile_transmitter_functions()
        freeze_heap()
        cluster.shared.clock.advance_time(scenario.emulation.start_time_s)
        node_pids = {
            node: start_process(stack, cluster.run_station_process, node, sockets.get(node))
            for node in cluster.processes
        }
        first = nodes.stations[0]
        pids = {
            "max main": [node_pids[node] for node in nodes.stations],
            "max worker": [node_pids[node] for node in nodes.workers],
            "max scheduler": [node_pids[node] for node in nodes.schedulers],
            "first station": [node_pids[node] for node in (first, *nodes.list_workers(first))],
            "all stations": list(node_pids.values()),
            "store": store_pids,
            "mock": [start_process(stack, cluster.run_fleet, len(all_stations))],
            "clients": [os.getpid()],
        }
        urls = [f"http://127.0.0.1:{item.getsockname()[1]}" for item in sockets.values()]
        with suspend_full_collections():
            load = measure_load(options, deployment, urls if options.all_stations else urls[:1], pids)
            sys.exit(int(asyncio.run(load)))


if __name__ == "__main__":
    main()
