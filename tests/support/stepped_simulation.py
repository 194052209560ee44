"""A simulation that a test advances step by step."""

from collections.abc import Callable, Iterable
from typing import Any

import msgspec

from orbitmesh.emulation.faults import Fault, FaultAction
from orbitmesh.protocol.drains import DRAINS_KEY, DrainRecord
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.simulator.simulation import Simulation

POLL_INTERVAL_S = 0.02


class SteppedSimulation(Simulation):
    def run_for(self, duration_s: float) -> None:
        self.run_until(self.now + duration_s)

    def wait_until(self, predicate: Callable[[], Any], timeout_s: float) -> None:
        deadline = self.now + timeout_s
        while not predicate():
            assert self.now < deadline, f"timeout_s={timeout_s} expired: {list(self.timeline)}"
            self.run_for(POLL_INTERVAL_S)

    def inject(self, action: FaultAction, nodes: Iterable[int], duration_s: float | None = None) -> None:
        names = tuple(map(self.context.nodes.get_name, nodes))
        self.inject_fault(Fault(action=action, nodes=names, duration_s=duration_s))

    def write_drains(self, nodes: Iterable[int], revision: int) -> None:
        names = frozenset(map(self.context.nodes.get_name, nodes))
        writes = add_checksums(
            {DRAINS_KEY: msgspec.msgpack.encode(DrainRecord(revision, {"operator": names}))}
        )
        self.execute_transactions(self.context.nodes.stations[0], [Transaction(writes=writes)], bool)
