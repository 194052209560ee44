"""Runs the first pass of the queue on the board, with one timer for its next step or its overdue shares."""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import Final

from orbitmesh.errors import NumericRangeError
from orbitmesh.model import steps
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.decode.group_pass import GroupPass
from orbitmesh.satellite.bands.decode.group_repair import GroupRepair
from orbitmesh.satellite.bands.decode.pass_output import DecodeRun, PassOutput
from orbitmesh.satellite.bands.decode.pass_queue import PassQueue
from orbitmesh.satellite.weights.inventory import Inventory

MAX_TIMEOUT_COUNT: Final = 6
"""Each timeout is twice the previous one. After the last, the pass is left to the station's recovery."""
SUSPENSION_REVIEW_S: Final = 0.2
"""At most this often, a suspended pass looks for a new route, or requests its missing shares again."""
ACTIVATION_SAMPLE_INTERVAL: Final = 16
"""One position in this many counts its experts. No plan of a band depends on them, so they are only shown."""


class PassRunner:
    def __init__(
        self,
        environment: Environment,
        network: Network,
        inventory: Inventory,
        queue: PassQueue,
        output: PassOutput,
        repair: GroupRepair,
        timeout_s: float,
        start_next_pass: Callable[[DecodeRun], None],
        has_urgent_operation: Callable[[], bool],
    ) -> None:
        """Call advance_passes whenever the result of has_urgent_operation may have changed."""
        self.pass_total = 0
        self._timeout_count = 0
        self._timeout_s = timeout_s
        self._network = network
        self._environment = environment
        self._node_id: int = environment.node_id
        self._inventory = inventory
        self._queue = queue
        self._output = output
        self._repair = repair
        self._start_next_pass = start_next_pass
        self._has_urgent_operation = has_urgent_operation
        self._head_step: int = output.head_step
        self._free_time = inf
        """The end of the board's committed work, or inf while decoding does not hold the board."""
        self._served_pass: GroupPass | None = None
        self._timer: Cancellable | None = None
        self._has_review_timer = False
        self._call_at = environment.call_at
        self._charge_board = environment.charge_board
        self._timeout_callback: Callable[[], None] = self._handle_timeout
        self._advance_callback: Callable[[], None] = self.advance_passes

    @property
    def has_ready_pass(self) -> bool:
        return bool(self._queue.ready)

    def advance_passes(self) -> None:
        """Do everything that is possible now for the first pass, then set the timer or release the board."""
        self._set_timer(inf, self._advance_callback)
        while self._queue.ready and not self._yield_to_urgent_chunks():
            run, now = self._queue.ready[0], self._environment.now
            current = run.current
            assert current is not None
            memory = current.memory
            if current is not self._served_pass:
                self._serve_pass(current)
            if current.awaits_shares():
                if not self._repair.is_connected(current) and self._queue.yield_board(current):
                    continue
                self._set_timer(memory.deadline, self._timeout_callback)
                return
            if now < self._free_time:
                self._set_timer(self._free_time, self._advance_callback)
                return
            try:
                if not self._advance_pass(run, current):
                    self._set_timer(self._get_deadline(), self._timeout_callback)
                    return
            except NumericRangeError as error:
                self._queue.fail_run(run, error)
            self._timeout_count = 0
        if self._free_time < inf:
            self._environment.release_board()
            self._free_time, self._timeout_count, self._served_pass = inf, 0, None

    def lend_pass(self) -> tuple[int, int, int] | None:
        """Let the driver call the first pass's function, if bursts can carry its shares."""
        current = self._served_pass
        if current is None or not current.memory.is_step_started:
            return None
        lower, upper = current.memory.neighbors
        is_link_usable = self._network.is_link_usable
        if (lower >= 0 and not is_link_usable(lower)) or (upper >= 0 and not is_link_usable(upper)):
            return None
        self._set_timer(inf, self._advance_callback)
        current.memory.write_limits(self._get_stop_step(self._queue.ready[0], current))
        return current.memory.address, lower, upper

    def return_pass(self) -> None:
        current = self._served_pass
        assert current is not None
        current.memory.read_progress()
        if current.memory.step != current.step:
            self._timeout_count = 0
        self._charge_work(current.memory.free_time)
        try:
            current.apply_progress()
        except NumericRangeError as error:
            self._queue.fail_run(self._queue.ready[0], error)
        self.advance_passes()

    def finish_head_alone(self, run: DecodeRun) -> bool:
        """Call when a pair has lost its link. Return whether the pass lacked only the last ring's candidate.

        The member then computes that alone. The first ring would do the same only after its timeout.
        """
        current = run.current
        assert current is not None
        is_last_head = current.ring > 0 and current.step == self._head_step and len(current.group) == 2
        if not (is_last_head and current is self._served_pass and current.awaits_shares()):
            return False
        now = self._environment.now
        try:
            self._charge_work(max(self._free_time, now) + self._output.compute_candidate(run, current))
        except NumericRangeError as error:
            self._queue.fail_run(run, error)
            return True
        assert run.candidate is not None
        for member in run.get_route(current.handoff.route, now).lane.groups[0]:
            self._call_at(
                self._free_time, partial(self._network.send, member, run.candidate, is_repeated=True)
            )
        self._queue.drop_pass(run)
        return True

    def _yield_to_urgent_chunks(self) -> bool:
        """Return whether the passes leave the board to a stop. If so, set the timer for the limit of that."""
        if not self._has_urgent_operation():
            return False
        end_time = self._queue.preempt_passes()
        if self._environment.now >= end_time:
            return False
        self._set_timer(end_time, self._advance_callback)
        return True

    def _serve_pass(self, current: GroupPass) -> None:
        """Give the board to a pass, whose work then cannot start before now."""
        free_time = self._environment.hold_board() if self._free_time == inf else self._free_time
        self._served_pass, memory = current, current.memory
        memory.free_time = self._free_time = max(free_time, self._environment.now)
        memory.set_resume_time(self._free_time)
        memory.set_timeout(self._timeout_s + self._environment.reply_delay_s)
        if memory.wake_time == inf:
            memory.deadline = self._get_deadline()
        else:
            memory.wake_time = self._free_time

    def _charge_work(self, end_time: float) -> None:
        if end_time > self._free_time:
            self._free_time = end_time
            self._charge_board(end_time)

    def _get_deadline(self) -> float:
        timeout_s = self._timeout_s * (1 << self._timeout_count) + self._environment.reply_delay_s
        return max(self._free_time, self._environment.now) + timeout_s

    def _set_timer(self, time: float, callback: Callable[[], None]) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._call_at(time, callback) if time < inf else None

    def _advance_pass(self, run: DecodeRun, current: GroupPass) -> bool:
        """Take the pass's next action. Return False if that has to wait."""
        is_head_start = False
        if not current.memory.is_step_started:
            if current.step == current.end_step:
                return self._finish_pass(run, current)
            if current.step % 2 and not self._begin_layer(run, current):
                return run.current is not current or run in self._queue.suspended
            is_head_start = current.step == self._head_step
        if is_head_start and run.sampled_head is not None:
            self._charge_work(self._output.start_sampled_head(run, current, self._free_time))
            if current.ring:
                self._queue.end_stage(run)
            return True
        current.advance_steps(self._environment.now, self._get_stop_step(run, current))
        self._charge_work(current.memory.free_time)
        if is_head_start and current.ring:
            self._output.send_state(run, current, run.get_route(current.handoff.route, self._environment.now))
            self._queue.end_stage(run)
            if run.priority == inf:
                # The first ring waits for this candidate with its board, so no stage may preempt it.
                self._queue.enqueue_run(run, -inf)
        return True

    def _get_stop_step(self, run: DecodeRun, current: GroupPass) -> int:
        """Return the next step before whose start _advance_pass may have something to decide."""
        step, route, plan = current.step, run.latest_route, run.plan
        if step == self._head_step:
            return step + 1
        is_moving = route is not None and route.lane.groups[current.ring] != current.group
        if is_moving or not (current.has_earlier_rows and plan and self._inventory.is_ready(plan)):
            return current.limit_stop_step(step + 1 + step % 2)
        return current.limit_stop_step(min(current.end_step, self._head_step))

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
            if current.awaited_step != current.step:
                current.awaited_step = current.step
                rows.wait_for_rows(current.position, partial(self._handle_rows, run))
            if current.handoff.is_trailing:
                self._suspend_run(run)
        return rows.row_count >= current.position

    def _handle_rows(self, run: DecodeRun) -> None:
        self._queue.resume_run(run)
        self._call_at(self._environment.now, self._advance_callback)

    def _suspend_run(self, run: DecodeRun) -> None:
        self._queue.suspend_run(run)
        self._start_review_timer()

    def _start_review_timer(self) -> None:
        if self._queue.suspended and not self._has_review_timer:
            self._has_review_timer = True
            interval_s = max(SUSPENSION_REVIEW_S, self._timeout_s)
            self._call_at(self._environment.now + interval_s, self._review_suspended_runs)

    def _review_suspended_runs(self) -> None:
        self._has_review_timer = False
        for run in list(self._queue.suspended):
            current = run.current
            assert current is not None
            if not self._repair.is_connected(current) or run.latest_route is not None:
                self._queue.resume_run(run)
            elif current.memory.is_step_started:
                self._repair.request_shares(run)
        self.advance_passes()
        self._start_review_timer()

    def _finish_pass(self, run: DecodeRun, current: GroupPass) -> bool:
        route = run.get_route(current.handoff.route, self._environment.now)
        if current.step <= self._head_step:
            self._output.send_state(run, current, route)
            self._queue.end_stage(run)
        elif current.ring:
            self._output.send_candidate(run, current)
        elif not self._output.emit_token(run, current, self._continue_run):
            return False
        self.pass_total += current.handoff.step < self._head_step
        if current.position % ACTIVATION_SAMPLE_INTERVAL == 0 and self._node_id == current.group[0]:
            gates = current.memory.copy_gates()
            for layer in steps.get_expert_layers(current.handoff.step, current.end_step):
                self._inventory.count_activations(layer, gates[layer])
        self._queue.drop_pass(run)
        self._start_next_pass(run)
        return True

    def _continue_run(self, run: DecodeRun) -> None:
        self._start_next_pass(run)
        self.advance_passes()

    def _handle_timeout(self) -> None:
        run, self._timer = self._queue.ready[0], None
        current = run.current
        assert current is not None
        self._timeout_count += 1
        current.memory.deadline = self._get_deadline()
        if current.step > self._head_step:
            self._compute_missing_candidate(run, current)
        elif current.handoff.is_trailing and self._repair.is_connected(current):
            # The other member may lack this layer's rows.
            self._suspend_run(run)
            self._repair.request_shares(run)
            self._timeout_count = 0
        elif self._timeout_count > MAX_TIMEOUT_COUNT:
            self._queue.drop_pass(run)
            self._timeout_count = 0
        elif self._repair.is_connected(current) or not self._repair.repair_group(
            run, may_defer=self._timeout_count == 1
        ):
            self._repair.request_shares(run)
        self.advance_passes()

    def _compute_missing_candidate(self, run: DecodeRun, current: GroupPass) -> None:
        try:
            self._charge_work(self._environment.now + self._output.compute_candidate(run, current))
        except NumericRangeError as error:
            self._queue.fail_run(run, error)
