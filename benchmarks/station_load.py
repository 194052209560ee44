"""Loads one station process through HTTP, with etcd and mock satellites, and prints its CPU use and gaps.

    python -m benchmarks.station_load [--scenario lumara-10x] [--sessions 850] [--set KEY=VALUE]

The sessions start evenly over the ramp, so its rows show every lower load. The mock's gap is 500 ms. A second
station runs the scheduler, and the others do not run. The exit status is 1 if a row after the ramp exceeds
MAX_CORES or MAX_GAP_MS.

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
from pathlib import Path

import numpy as np
import psutil

from benchmarks.load_meter import LoadMeter, print_row
from benchmarks.mock_fleet import MockDeployment, MockFleet, list_gateways
from orbitmesh.api.http.server import serve_api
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
from orbitmesh.runtime.launcher.node_programs import LISTEN_BACKLOG
from orbitmesh.runtime.transport.datagrams import AddressBook, DatagramEndpoint
from orbitmesh.runtime.transport.inbox import create_inboxes
from orbitmesh.scenario.loading import load_scenario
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
        self._stations = deployment.context.nodes.stations
        self._gateways = sorted(list_gateways(deployment.context, duration_s))
        self.shared = SharedMemory(deployment.scenario, deployment.context.nodes.stores.stop)
        self._book = AddressBook(create_inboxes([*self._gateways, *self._stations]), {}, None)
        self._evidence = EvidenceTable(len(self._stations))
        self._drivers = {}

    @property
    def now(self):
        return self.shared.clock.get_time()

    def call_at(self, time_s, callback, *arguments):
        asyncio.get_running_loop().call_later(time_s - self.now, callback, *arguments)

    def call_node(self, node, function, *arguments):
        self._drivers[node].enter_node(function, *arguments)

    async def run_station(self, index, server_socket):
        witness = Witness(self._evidence, index, self._directory / f"witness-{index}")
        client = create_store_client(self._store.url, None, self._store.tls, witness)
        driver = self._create_driver(self._stations[index], client)
        server = serve_api(driver.environment.node, server_socket, driver.enter_node, 1.0)
        await asyncio.gather(driver.failure, server, pace_collections())

    async def run_fleet(self, station_count):
        """The last station also gets the link reports of those of station_count stations that do not run."""
        client = create_store_client(self._store.url, None, self._store.tls)
        self._drivers = {gateway: self._create_driver(gateway, client) for gateway in self._gateways}
        omitted_count = station_count - len(self._stations)
        self._fleet.start(self, [*self._stations, *[self._stations[-1]] * omitted_count], REPORT_DURATION_S)
        with suspend_full_collections():
            await asyncio.gather(*(driver.failure for driver in self._drivers.values()))

    def _create_driver(self, node, client):
        endpoint = DatagramEndpoint(node, None, self._book, self.shared.clock)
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
    """Print a row for each window, and return whether one after the ramp exceeds a limit."""

    def read_times():
        times_s = [sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in group) for group in pids.values()]
        return np.array([time.monotonic(), *times_s])

    await asyncio.sleep(START_DELAY_S)
    async with create_http_session(None) as session:
        transport = HttpTransport(session, urls)
        meter = LoadMeter(transport, deployment, options.sessions, options.ramp_s)
        times_s, has_failed = read_times(), False
        for start_s in range(0, options.ramp_s + options.steady_s, options.window_s):
            await transport.sleep_until(start_s + options.window_s)
            previous_times_s, times_s = times_s, read_times()
            duration_s, *cpu_times_s = (times_s - previous_times_s).tolist()
            row = meter.measure_window()
            row |= {
                f"{name} cores": cpu_s / duration_s for name, cpu_s in zip(pids, cpu_times_s, strict=True)
            }
            print_row(row, has_header=not start_s)
            is_over_limit = row["busiest cores"] > MAX_CORES or row["p99 gap ms"] > MAX_GAP_MS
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
    raise_descriptor_limit(2 * options.sessions + 1000)
    scenario = load_scenario(options.scenario, options.overrides)
    all_stations = scenario.ground.stations
    stations = all_stations if options.all_stations else (all_stations[0], all_stations[-1])
    scenario = scenario.model_copy(
        update={"ground": scenario.ground.model_copy(update={"stations": stations})}
    )
    deployment = create_deployment(scenario, load_checkpoint(None), "mesh")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.store_directory)))
        store = stack.enter_context(closing(STORE_TYPES[options.store](directory)))
        cluster = MockCluster(deployment, store, directory, START_DELAY_S + options.ramp_s + options.steady_s)
        store_pids = asyncio.run(start_store(store, deployment))
        sockets = [socket.create_server(("127.0.0.1", 0), backlog=LISTEN_BACKLOG) for _ in stations]
        compile_lateness_recorder()
        compile_link_functions()
        compile_transmitter_functions()
        freeze_heap()
        cluster.shared.clock.advance_time(scenario.emulation.start_time_s)
        station_pids = [start_process(stack, cluster.run_station, *item) for item in enumerate(sockets)]
        pids = {
            "busiest": station_pids[:1],
            "scheduler": station_pids[-1:],
            "all stations": station_pids,
            "store": store_pids,
            "mock": [start_process(stack, cluster.run_fleet, len(all_stations))],
            "clients": [os.getpid()],
        }
        urls = [f"http://127.0.0.1:{item.getsockname()[1]}" for item in sockets]
        with suspend_full_collections():
            load = measure_load(options, deployment, urls if options.all_stations else urls[:1], pids)
            sys.exit(int(asyncio.run(load)))


if __name__ == "__main__":
    main()
