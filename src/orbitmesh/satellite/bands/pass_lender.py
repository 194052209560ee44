"""Decides when the driver may run the first pass's steps by itself (protocol/step_loan.py)."""

from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.pass_loan import PassLoan
from orbitmesh.satellite.bands.pass_queue import PassQueue
from orbitmesh.satellite.bands.pass_runner import PassRunner
from orbitmesh.satellite.inventory import Inventory


class PassLender:
    def __init__(
        self,
        network: Network,
        inventory: Inventory,
        queue: PassQueue,
        runner: PassRunner,
        loan: PassLoan,
        head_step: int,
    ) -> None:
        self._network = network
        self._inventory = inventory
        self._queue = queue
        self._runner = runner
        self._loan = loan
        self._head_step = head_step
        runner.release_handlers.append(loan.release_pass)

    def lend_pass(self) -> tuple[int, int, int] | None:
        """Lend the first pass if nothing but its shares decides its next steps."""
        run = self._queue.ready[0] if self._queue.ready else None
        current = run.current if run else None
        if run is None or current is None or current.trace is not None or self._runner.timeout_count:
            return None
        route = run.latest_route
        if self._runner.is_sampled(current) or (route and route.lane.groups[current.ring] != current.group):
            return None
        stop_step = min(current.end_step, self._head_step) - 1
        if (
            not (current.has_earlier_rows and current.is_step_started and current.step < stop_step)
            or current.has_any_share()
        ):
            return None
        for member in current.list_adjacent_members():
            if not self._network.is_link_usable(member):
                return None
        if run.plan is None or not self._inventory.is_ready(run.plan):
            return None
        return self._loan.lend_pass(current, stop_step, self._runner.suspend_timer())

    def return_pass(self) -> None:
        current = self._queue.ready[0].current
        assert current is not None
        self._runner.resume_pass(current, self._loan.return_pass())
