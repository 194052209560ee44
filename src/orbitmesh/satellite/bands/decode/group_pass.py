"""One member's part of a decode pass in one ring: its route, its trace, and the calls of its function."""

from math import inf
from typing import Final

from orbitmesh.errors import NumericRangeError
from orbitmesh.model import steps
from orbitmesh.placement.bands import group_model
from orbitmesh.placement.bands.group_model import MemberSchedule
from orbitmesh.protocol import step_loan
from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.satellite.bands.decode import step as step_kernel
from orbitmesh.satellite.bands.decode.pass_memory import PassMemory, get_share_authors, get_share_key
from orbitmesh.satellite.bands.decode.routes import is_same_plan
from orbitmesh.satellite.bands.decode.share_exchange import ShareExchange
from orbitmesh.satellite.kv.kv_cache import StreamRows

ATTENTION: Final = group_model.ATTENTION
EXPERTS: Final = group_model.EXPERTS
LAST_EXPERTS: Final = group_model.LAST_EXPERTS
FIRST_HEAD: Final = group_model.FIRST_HEAD
LAST_HEAD: Final = group_model.LAST_HEAD
REJECT: Final = step_loan.REJECT
_STEP_NAMES: Final = ("attention", "expert", "expert", "output head", "output head")


class GroupPass:
    """Starts and joins each step from handoff.step until step reaches end_step."""

    def __init__(
        self,
        handoff: GroupHandoff,
        ring: int,
        end_step: int,
        node_id: int,
        schedule: MemberSchedule,
        stream: StreamRows,
        memory: PassMemory,
        exchange: ShareExchange,
        head_step: int,
    ) -> None:
        self.handoff: Final = handoff
        self.ring: Final = ring
        self.group: Final[tuple[int, ...]] = handoff.route.lane.groups[ring]
        self.run_id: Final[int] = handoff.run_id
        self.position: Final[int] = handoff.position
        self.epoch: Final[int] = memory.key[2]
        """Of the plan that this member looked up, so that a trace shows if it is not the route's."""
        self.end_step: Final = end_step
        self.memory: Final = memory
        self.schedule: Final = schedule
        self.stream: Final = stream
        self.trace: list[TraceEntry] | None = None if handoff.trace is None else list(handoff.trace)
        self.step: int = max(handoff.step, 1)
        self.mirrored_step: int = self.step
        """The rows of earlier steps are marked as present and have been sent to the other holders."""
        self.has_earlier_rows = False
        """Whether no layer had to wait for rows when the pass arrived."""
        self.awaited_step = -1
        """The last step that has waited for rows."""
        self.preemption_end_time = inf
        """When the pass stops yielding to urgent chunks, or inf until it first has."""
        self._node_id = node_id
        self._exchange = exchange
        self._head_step = head_step
        self._head_kind: int = LAST_HEAD if ring else FIRST_HEAD
        self._early_steps = exchange.list_early_steps(memory)
        memory.assign_work(self.step, end_step, self._head_kind, self.group, schedule, stream)
        exchange.add_pass(memory)

    def list_adjacent_members(self) -> list[int]:
        lower, upper = self.memory.neighbors
        return [member for member in (lower, upper) if member >= 0]

    def awaits_shares(self) -> bool:
        return self.memory.is_step_started and self.memory.wake_time == inf

    def has_passed(self, handoff: GroupHandoff) -> bool:
        """Return whether handoff is this pass on the same group and plan, from an earlier layer.

        The last layer counts as the present one until the pass ends, because a member may have to repeat it.
        """
        step = min(self.step, self.end_step - 1, self._head_step - 1)
        return (
            handoff.position == self.position
            and steps.get_step_layer(max(handoff.step, 1)) < steps.get_step_layer(step)
            and self.group in handoff.route.lane.groups
            and is_same_plan(handoff.route, self.handoff.route)
            and not self.handoff.is_trailing
        )

    def get_restart_point(self) -> tuple[int, bytes, list[TraceEntry] | None]:
        """Return the step, the state and the trace with which another group can continue this pass."""
        step = self.step - 1 + self.step % 2
        if self.memory.is_step_started or step != self.step:
            state = self.memory.get_state(step_kernel.LAYER_INPUT_SLOT)
        else:
            state = self.memory.get_state()
        layer = steps.get_step_layer(step)
        return (
            step,
            state,
            None if self.trace is None else [item for item in self.trace if item.layer < layer],
        )

    def limit_stop_step(self, stop_step: int) -> int:
        """Return the first step up to stop_step before whose start this class has something to do."""
        if self.trace is not None:
            return min(stop_step, self.step + 1)
        for step in self._early_steps:
            if self.step < step < stop_step:
                stop_step = step
        return stop_step

    def advance_steps(self, now: float, stop_step: int) -> None:
        """Join the started step if that is possible now, and start the next one if it is before stop_step."""
        self.memory.call_function(b"", now, stop_step)
        self.apply_progress()

    def apply_progress(self) -> None:
        """Follow what the function has done, for this class or for a loan. Raises NumericRangeError."""
        memory = self.memory
        if self.trace is not None and memory.step > self.step:
            self.trace += self._list_entries()
        self.step = memory.step
        if memory.has_overflowed:
            raise NumericRangeError(_STEP_NAMES[self._get_kind()])
        self._exchange.send_shares(memory)
        if memory.is_step_started and self.step in self._early_steps:
            self._early_steps = [step for step in self._early_steps if step > self.step]
            for mask in self.schedule.expected_masks[self._get_kind()]:
                key = (self.run_id, self.position, self.epoch, self.step, mask)
                if arrival := self._exchange.take_early_share(key):
                    self.receive_share(arrival[0], arrival[1])

    def receive_share(self, burst: bytes, time: float) -> bool:
        """Return whether the started step has taken the share. If not, the exchange keeps it."""
        if self.memory.is_step_started and self.memory.call_function(burst, time, 0) != REJECT:
            self._exchange.send_shares(self.memory)
            return True
        self._exchange.keep_early_share((burst, time))
        self._early_steps = self._exchange.list_early_steps(self.memory)
        return False

    def release_shares(self) -> None:
        """Leave the shares that have not been joined to a copy of the pass that replaces this one."""
        if self.memory.is_step_started:
            for arrival in self.memory.list_arrivals():
                self._exchange.keep_early_share(arrival)

    def _get_kind(self) -> int:
        if self.step == self._head_step:
            return self._head_kind
        if self.step % 2:
            return ATTENTION
        return LAST_EXPERTS if self.step + 2 >= self.end_step else EXPERTS

    def _list_entries(self) -> list[TraceEntry]:
        """Each share's header names its authors, and the epoch of the plan in which they computed it."""
        kind, layer = self._get_kind(), steps.get_step_layer(self.step)
        if kind in (EXPERTS, LAST_EXPERTS):
            blocks = [f"expert-{expert}" for expert in self.memory.list_chosen_experts(layer)]
        else:
            blocks = ["attention" if kind == ATTENTION else "head"]
        authors = {(self._node_id, self.epoch)}
        for share, _ in self.memory.list_arrivals():
            authors.update((author, get_share_key(share)[2]) for author in get_share_authors(share))
        return [TraceEntry(layer, block, *author) for block in blocks for author in sorted(authors)]
