"""Simulates the stations and schedulers of a large fleet against mock satellites, and prints their CPU use.

    python -m benchmarks.control_simulation [--scenario lumara-10x] [--sessions 4000] [--set KEY=VALUE]

Cores are CPU seconds of this process per emulated second, without HTTP and the store's client. The last rows
follow the loss of one host's satellites and stations. The exit status is 1 if a row after the ramp exceeds
MAX_CORES or MAX_TRANSACTIONS_PER_TOKEN, or if a request was refused.
"""

import argparse
import gc
import logging
import sys
import time
from collections import Counter

from benchmarks.load_meter import LoadMeter, print_row
from benchmarks.mock_fleet import MockDeployment, MockFleet, list_gateways
from orbitmesh.bench.clients.simulated_transport import SimulatedTransport
from orbitmesh.bench.simulated_run import GC_ALLOCATION_COUNT
from orbitmesh.emulation.faults import Fault
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import assign_nodes
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.loading import load_scenario

MAX_CORES = 0.5
MAX_TRANSACTIONS_PER_TOKEN = 1.2
START_DELAY_S = 3.0


class ControlSimulation(Simulation):
    """Starts no controller, and no satellite without a ground link in the first duration_s."""

    def __init__(self, deployment, duration_s):
        self.cpu_times_s = Counter()
        """By node. The key None has the clients, the store and the mock."""
        self.store_counts = Counter()
        self.fleet = MockFleet(deployment.context)
        self._gateways = list_gateways(deployment.context, duration_s)
        self._charged_node, self._charge_time = None, time.thread_time()
        deployment = MockDeployment(**vars(deployment), fleet=self.fleet)
        super().__init__(deployment.scenario, deployment.checkpoint, deployment=deployment)
        self.fleet.start(self, self.context.nodes.stations)

    def run_until(self, end_time):
        while timer := self.timers.pop_due_timer(end_time):
            if timer.clock.is_running:
                self._loop.now = timer.time
                timer.clock.advance_time(timer.time)
                self._charge_node(getattr(timer.clock, "node_id", None))
                timer.callback(*timer.arguments)
                self._charge_node(None)
        self._loop.now = end_time

    def call_node(self, node, function, *arguments):
        caller = self._charged_node
        self._charge_node(node)
        super().call_node(node, function, *arguments)
        self._charge_node(caller)

    def kill_nodes(self, nodes):
        self.fleet.lose_nodes(nodes)
        self.inject_fault(Fault(action="kill", nodes=tuple(map(self.context.nodes.get_name, nodes))))

    def _charge_node(self, node):
        """Charge the CPU time from now on to node."""
        if node != self._charged_node:
            now = time.thread_time()
            self.cpu_times_s[self._charged_node] += now - self._charge_time
            self._charged_node, self._charge_time = node, now

    def _start_node(self, node):
        is_omitted = self.context.nodes.get_role(node) in ("satellite", "controller")
        return super()._start_node(node) if node in self._gateways or not is_omitted else None

    def _create_node(self, environment):
        return self._deployment.create_node(environment)

    def _serve_transactions(self, source, incarnation, transactions, callback):
        self.store_counts.update(requests=1, transactions=len(transactions))
        super()._serve_transactions(source, incarnation, transactions, callback)


def measure_window(simulation, meter, duration_s):
    """Run for duration_s, and return a row of figures."""
    nodes = simulation.context.nodes
    simulation.cpu_times_s.clear()
    simulation.store_counts.clear()
    simulation.run_until(simulation.now + duration_s)
    row = meter.measure_window()
    times_s = [
        item for item in simulation.cpu_times_s.most_common() if item[0] not in (None, *nodes.satellites)
    ]
    token_count = max(row["tokens/s"] * duration_s, 1)
    return row | {
        "transactions/token": simulation.store_counts["transactions"] / token_count,
        "requests/s": simulation.store_counts["requests"] / duration_s,
        "all cores": sum(cpu_s for _, cpu_s in times_s) / duration_s,
        "median cores": times_s[len(times_s) // 2][1] / duration_s,
        "max cores": times_s[0][1] / duration_s,
        "busiest": ", ".join(f"{nodes.get_name(key)} {cpu_s / duration_s:.2f}" for key, cpu_s in times_s[:3]),
    }


def list_host_nodes(deployment, host_count, host_index):
    hosts = tuple(Host(name=str(index), address="") for index in range(host_count))
    node_hosts = assign_nodes(deployment.scenario, deployment.initial_plan, hosts, store="")
    return [node for node, host in node_hosts.items() if host == hosts[host_index]]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenario", default="lumara-10x")
    parser.add_argument("--set", action="append", default=[], dest="overrides", metavar="KEY=VALUE")
    parser.add_argument("--sessions", type=int, default=4000)
    parser.add_argument("--ramp-s", type=int, default=60)
    parser.add_argument("--steady-s", type=int, default=30)
    parser.add_argument("--loss-s", type=int, default=30, help="the time after the host's loss")
    parser.add_argument("--window-s", type=int, default=10)
    parser.add_argument("--host-count", type=int, default=50)
    parser.add_argument("--lost-host", type=int, default=0, help="host 0 has the busiest station")
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    deployment = create_deployment(
        load_scenario(options.scenario, options.overrides), load_checkpoint(None), "mesh"
    )
    loss_s = options.ramp_s + options.steady_s
    simulation = ControlSimulation(deployment, START_DELAY_S + loss_s + options.loss_s)
    simulation.run_until(simulation.now + START_DELAY_S)
    gc.set_threshold(GC_ALLOCATION_COUNT)
    meter = LoadMeter(SimulatedTransport(simulation), deployment, options.sessions, options.ramp_s)
    has_failed = False
    for start_s in range(0, loss_s + options.loss_s, options.window_s):
        if start_s - options.window_s < loss_s <= start_s:
            nodes = list_host_nodes(deployment, options.host_count, options.lost_host)
            print(f"host {options.lost_host} is lost, with {len(nodes)} nodes")
            simulation.kill_nodes(nodes)
        row = measure_window(simulation, meter, options.window_s)
        print_row(row, has_header=not start_s)
        is_over_limit = row["max cores"] > MAX_CORES or row["transactions/token"] > MAX_TRANSACTIONS_PER_TOKEN
        has_failed |= row["refused"] > 0 or (is_over_limit and start_s >= options.ramp_s)
    sys.exit(int(has_failed))


if __name__ == "__main__":
    main()
