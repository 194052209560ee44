"""The order in which a satellite's board serves its decode passes."""

from collections.abc import Callable
from math import inf, nextafter
from typing import Final

from orbitmesh.errors import NumericRangeError
from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.run_messages import PassPreempted, RunFailed
from orbitmesh.protocol.streams import StreamError
from orbitmesh.protocol.timeouts import PREEMPTION_TIMEOUT_S
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.decode.group_pass import GroupPass
from orbitmesh.satellite.bands.decode.pass_output import DecodeRun, PassOutput

PHASE_TIMEOUT_FACTOR: Final = 1.5
"""After this many token times without a stage's end, the lane's other streams count as gone."""


class PassQueue:
    def __init__(
        self,
        environment: Environment,
        network: Network,
        output: PassOutput,
        token_time_s: float,
        advance_passes: Callable[[], None],
    ) -> None:
        """advance_passes is called when a timeout has made a pass ready."""
        self.ready: Final[list[DecodeRun]] = []
        """The runs that have a pass here, by priority unless one has yielded. Only the first starts steps."""
        self.entering: Final[list[DecodeRun]] = []
        """The runs that are new to their lane, and wait for the phase that its other streams leave free."""
        self.suspended: Final[list[DecodeRun]] = []
        """The runs whose trailing pass waits, without the board, for rows or for a member that lacks them."""
        self._environment = environment
        self._network = network
        self._output = output
        self._advance_passes = advance_passes
        self._phase_timeout_s: float = PHASE_TIMEOUT_FACTOR * token_time_s
        self._stage_end = (-inf, 0)
        """The time and the run id of the last stage that ended here."""

    def list_runs(self) -> list[DecodeRun]:
        return self.ready + self.entering + self.suspended

    def add_pass(self, run: DecodeRun, current: GroupPass) -> None:
        (end_time, last_run_id), now = self._stage_end, self._environment.now
        if current.handoff.is_entering and (
            self.ready or (last_run_id != current.run_id and now < end_time + self._phase_timeout_s)
        ):
            self.entering.append(run)
            self._environment.call_at(now + self._phase_timeout_s, self._end_phase_wait, run, current)
        else:
            # A trailing pass may arrive from the station at any phase of the lane.
            handoff = current.handoff
            must_yield = handoff.is_trailing and not (handoff.step and current.has_earlier_rows)
            self.enqueue_run(run, _get_priority(handoff, inf if must_yield else handoff.priority))

    def enqueue_run(self, run: DecodeRun, priority: float) -> None:
        for runs in (self.entering, self.suspended):
            if run in runs:
                runs.remove(run)
        if run not in self.ready:
            self.ready.append(run)
        run.priority = priority
        self.ready.sort(key=lambda other: (other.priority, other.held.run_id))

    def yield_board(self, waiting: GroupPass) -> bool:
        """Put another pass of the same group first if it waits for no share, and return whether there is one.

        A share's detour takes longer than a step, so two passes that alternate take little longer than one.
        """
        for run in self.ready:
            if run.current and run.current.group == waiting.group and not run.current.awaits_shares():
                self.ready.remove(run)
                self.ready.insert(0, run)
                return True
        return False

    def adopt_order(self, run: DecodeRun) -> bool:
        """Call when the lower member has started run's pass. Put it first if they would wait for each other.

        Each sender of a handoff sets its own priority, so members may rank two passes differently.
        """
        if run not in self.ready[1:] or run.priority == inf:
            return False
        first = self.ready[0]
        assert first.current is not None and run.current is not None
        is_blocked = first.current.awaits_shares() and first.current.group == run.current.group
        if is_blocked:
            self.enqueue_run(run, min(run.priority, nextafter(first.priority, -inf)))
        return is_blocked

    def preempt_passes(self) -> float:
        """Report each newly preempted pass to its station. Return the earliest preemption_end_time."""
        end_time = inf
        for run in self.ready:
            current = run.current
            assert current is not None
            if current.preemption_end_time == inf:
                # The head is a stage of its own.
                delay_s = PREEMPTION_TIMEOUT_S / (len(current.handoff.route.lane.groups) + 1)
                current.preemption_end_time = self._environment.now + delay_s
                self._network.send(run.held.station, PassPreempted(current.run_id, delay_s))
            end_time = min(end_time, current.preemption_end_time)
        return end_time

    def suspend_run(self, run: DecodeRun) -> None:
        self.ready.remove(run)
        self.suspended.append(run)
        run.priority = inf

    def resume_run(self, run: DecodeRun) -> None:
        if run in self.suspended and run.current:
            self.enqueue_run(run, _get_priority(run.current.handoff, inf))

    def end_stage(self, run: DecodeRun) -> None:
        now = self._environment.now
        self._output.publish_rows(run)
        self._stage_end = (now, run.held.run_id)
        priority = max(now, run.priority + 1e-6) if run.priority < inf else now
        if self.entering:
            self.enqueue_run(self.entering[0], priority)
        elif run.priority < inf:
            self._promote_trailing_pass(priority)

    def _promote_trailing_pass(self, priority: float) -> None:
        """Give the next turn to a trailing pass with all its rows. Its stage may outlast the idle time."""
        for run in self.ready:
            current, held = run.current, run.held
            if (
                run.priority == inf
                and current
                and held.get_row_count(held.request.layers) >= current.position
            ):
                current.has_earlier_rows = True
                self.enqueue_run(run, priority)
                return

    def drop_pass(self, run: DecodeRun) -> None:
        if run.current is not None:
            self._output.publish_rows(run)
            run.current.release_shares()
        run.current = None
        for runs in (self.ready, self.entering, self.suspended):
            if run in runs:
                runs.remove(run)

    def fail_run(self, run: DecodeRun, error: NumericRangeError) -> None:
        assert run.handoff is not None
        failure = RunFailed(
            run.held.run_id, run.handoff.position, StreamError("numeric_overflow", str(error))
        )
        self._network.send(run.held.station, failure)
        self.drop_pass(run)

    def _end_phase_wait(self, run: DecodeRun, group_pass: GroupPass) -> None:
        if run.current is group_pass and run in self.entering:
            self.enqueue_run(run, self._environment.now)
            self._advance_passes()


def _get_priority(handoff: GroupHandoff, ordinary_priority: float) -> float:
    """An urgent pass yields in its first stage, because it catches up with its rows in the next one."""
    return -inf if handoff.is_urgent and handoff.step else ordinary_priority
