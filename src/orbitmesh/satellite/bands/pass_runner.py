"""Runs the first pass of the queue on the board, with one timer for its next step or its overdue shares."""

from collections.abc import Callable
from math import inf
from typing import Final

from orbitmesh.errors import NumericRangeError
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.satellite.bands.group_pass import GroupPass
from orbitmesh.satellite.bands.group_repair import GroupRepair
from orbitmesh.satellite.bands.pass_output import DecodeRun, PassOutput
from orbitmesh.satellite.bands.pass_queue import PassQueue
from orbitmesh.satellite.inventory import Inventory

SHARE_TIMEOUT_HOP_COUNT: Final = 10
"""A share is requested this many link delays after the end of the own work, which allows for a detour."""
MAX_TIMEOUT_COUNT: Final = 6
"""Each timeout is twice the previous one. After the last, the pass is left to the station's recovery."""
ACTIVATION_SAMPLE_INTERVAL: Final = 16
"""One position in this many counts its experts. No plan of a band depends on them, so they are only shown."""


class PassRunner:
    def __init__(
        self,
        environment: Environment,
        inventory: Inventory,
        queue: PassQueue,
        output: PassOutput,
        repair: GroupRepair,
        hop_time_s: float,
        start_next_pass: Callable[[DecodeRun], None],
    ) -> None:
        self.pass_total = 0
        self.timeout_count = 0
        self.share_timeout_s: float = SHARE_TIMEOUT_HOP_COUNT * hop_time_s
        self.release_handlers: list[Callable[[], None]] = []
        """Called when decoding has released the board."""
        self._environment = environment
        self._node_id: int = environment.node_id
        self._inventory = inventory
        self._queue = queue
        self._output = output
        self._repair = repair
        self._start_next_pass = start_next_pass
        self._head_step: int = output.head_step
        self._free_time = inf
        """The end of the board's committed work, or inf while decoding does not hold the board."""
        self._served_pass: GroupPass | None = None
        self._timer: Cancellable | None = None
        self._timer_time = inf
        self._call_at = environment.call_at
        self._charge_board = environment.charge_board
        self._timeout_callback: Callable[[], None] = self._handle_timeout
        self._advance_callback: Callable[[], None] = self.advance_passes

    def suspend_timer(self) -> float:
        """Cancel the timer for the duration of a loan, and return its time."""
        time = self._timer_time
        self._set_timer(inf, self._advance_callback)
        return time

    def resume_pass(self, current: GroupPass, deadline: float) -> None:
        """Continue after a loan. deadline is the time at which the step's shares are overdue."""
        self._free_time = max(self._free_time, current.step_end_time)
        self._charge_board(self._free_time)
        if current.is_step_started and not current.has_all_shares():
            self._set_timer(deadline, self._timeout_callback)
        else:
            self.advance_passes()

    def advance_passes(self, is_last_share: bool = False) -> None:
        """Do everything that is possible now for the first pass, then set the timer or release the board.

        Only the arrival of a step's last share starts work in the past, and only since the pass is the first.
        """
        self._set_timer(inf, self._advance_callback)
        while self._queue.ready:
            if self._free_time == inf:
                self._free_time = self._environment.hold_board()
            run, now = self._queue.ready[0], self._environment.now
            current = run.current
            assert current is not None
            if current is not self._served_pass:
                self._served_pass, self._free_time = current, max(self._free_time, now)
            if current.is_step_started and not current.has_all_shares():
                self._set_timeout()
                return
            if now < self._free_time:
                self._set_timer(self._free_time, self._advance_callback)
                return
            if not is_last_share:
                self._free_time = now
            try:
                if not self._advance_pass(run, current):
                    self._set_timeout()
                    return
            except NumericRangeError as error:
                self._queue.fail_run(run, error)
            self.timeout_count = 0
        if self._free_time < inf:
            self._environment.release_board()
            for handler in self.release_handlers:
                handler()
            self._free_time, self.timeout_count, self._served_pass = inf, 0, None

    def is_sampled(self, current: GroupPass) -> bool:
        """Return whether this member counts the pass's experts, which a step loan does not do."""
        return current.position % ACTIVATION_SAMPLE_INTERVAL == 0 and self._node_id == current.group[0]

    def _set_timeout(self) -> None:
        timeout_s = self.share_timeout_s * (1 << self.timeout_count)
        self._set_timer(max(self._free_time, self._environment.now) + timeout_s, self._timeout_callback)

    def _set_timer(self, time: float, callback: Callable[[], None]) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_time = self._call_at(time, callback) if time < inf else None, time

    def _advance_pass(self, run: DecodeRun, current: GroupPass) -> bool:
        """Join the pass's step and take its next action. Return False if that has to wait."""
        if current.is_step_started:
            current.join_step()
            if current.step % 2 and self.is_sampled(current):
                self._inventory.count_activations(current.step // 2 - 1, current.memory.copy_gates())
        if current.step == current.end_step:
            return self._finish_pass(run, current)
        if current.step % 2 and not self._begin_layer(run, current):
            return run.current is not current
        if current.step == self._head_step and run.sampled_head is not None:
            self._free_time = self._output.start_sampled_head(run, current, self._free_time)
            self._charge_board(self._free_time)
            if current.ring:
                self._queue.end_stage(run)
            return True
        current.start_step(self._free_time)
        self._free_time = current.step_end_time
        self._charge_board(self._free_time)
        current.relay_shares()
        if current.ring and current.step == self._head_step:
            self._output.send_state(run, current, run.get_route(current.handoff.route, self._environment.now))
            self._queue.end_stage(run)
        return True

    def _begin_layer(self, run: DecodeRun, current: GroupPass) -> bool:
        """Return False if the pass has left this group or waits for rows."""
        assert run.plan is not None
        if not self._inventory.is_ready(run.plan):
            self._queue.drop_pass(run)
            return False
        if current.step == self._head_step:
            return True
        if run.latest_route is not None:
            route = run.get_route(current.handoff.route, self._environment.now)
            if route.lane.groups[current.ring] != current.group:
                self._repair.regroup_pass(run, route)
                return False
        rows = run.held.stream.layers[current.step // 2]
        if rows.row_count < current.position:
            rows.wait_for_rows(current.position, self._handle_rows)
        return rows.row_count >= current.position

    def _handle_rows(self) -> None:
        self._call_at(self._environment.now, self._advance_callback)

    def _finish_pass(self, run: DecodeRun, current: GroupPass) -> bool:
        route = run.get_route(current.handoff.route, self._environment.now)
        if current.step <= self._head_step:
            self._output.send_state(run, current, route)
            self._queue.end_stage(run)
        elif current.ring:
            self._output.send_candidate(run, current)
        elif not self._output.emit_token(run, current):
            return False
        self.pass_total += current.handoff.step < self._head_step
        self._queue.drop_pass(run)
        self._start_next_pass(run)
        return True

    def _handle_timeout(self) -> None:
        run, self._timer = self._queue.ready[0], None
        current = run.current
        assert current is not None
        self.timeout_count += 1
        if current.step > self._head_step:
            self._compute_missing_candidate(run, current)
        elif self.timeout_count > MAX_TIMEOUT_COUNT:
            self._queue.drop_pass(run)
            self.timeout_count = 0
        elif self._repair.is_connected(current) or not self._repair.repair_group(
            run, may_defer=self.timeout_count == 1
        ):
            self._repair.request_shares(run)
        self.advance_passes()

    def _compute_missing_candidate(self, run: DecodeRun, current: GroupPass) -> None:
        try:
            self._free_time = self._environment.now + self._output.compute_candidate(run, current)
            self._charge_board(self._free_time)
        except NumericRangeError as error:
            self._queue.fail_run(run, error)
