"""One member's part of a decode pass in one ring: its steps, and the shares that it sends and joins."""

from collections import deque
from math import inf, isnan
from typing import Final

from orbitmesh.errors import NumericRangeError
from orbitmesh.model import steps
from orbitmesh.model.arithmetic import FloatArray
from orbitmesh.placement.bands import group_model
from orbitmesh.placement.bands.group_model import MemberSchedule, Transfer
from orbitmesh.placement.bands.step_timing import FRAME_COUNT
from orbitmesh.protocol.band_messages import GroupHandoff, RoutedShare
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands import step as step_kernel
from orbitmesh.satellite.bands.pass_memory import (
    HEADER_BYTES,
    TIMES_BYTES,
    PassMemory,
    Share,
    ShareKey,
    StepKernels,
    add_arrival_time,
    get_share_authors,
    get_share_key,
)
from orbitmesh.satellite.kv_cache import StreamRows

ATTENTION: Final = group_model.ATTENTION
EXPERTS: Final = group_model.EXPERTS
FIRST_HEAD: Final = group_model.FIRST_HEAD
LAST_HEAD: Final = group_model.LAST_HEAD
RELAY_SLOT: Final = step_kernel.RELAY_SLOT
COPY_COUNT: Final = 2
"""Each frame of a burst is sent twice, which costs microseconds. A retransmission would cost a timeout."""
MAX_SHARE_COUNT: Final = 32
"""The shares that a satellite keeps in each direction. A member is at most two steps ahead of another."""

SentShare = tuple[int, bytes, float, tuple[float, ...]]
"""(receiver, share, the time at which it is complete, the full sizes of its frames)"""


class ShareExchange:
    """Sends shares as bursts, or as messages where that fails, and keeps those that arrive until a join."""

    def __init__(self, environment: Environment, network: Network, kernels: StepKernels) -> None:
        self.received: dict[ShareKey, bytes] = {}
        self._sent: deque[SentShare] = deque(maxlen=MAX_SHARE_COUNT)
        self._environment = environment
        self._reserve_burst = environment.reserve_burst
        self._network = network
        self._burst_bytes = kernels.share_bytes + TIMES_BYTES

    def send_share(self, receiver: int, frames: Share, is_transmitted: bool = False) -> None:
        """is_transmitted means that a step loan has sent the burst, so that it is only kept for a request."""
        share, ready_times, byte_counts = frames
        sent = (receiver, share, ready_times[FRAME_COUNT - 1], byte_counts)
        self._sent.append(sent)
        if is_transmitted:
            return
        if self._network.is_link_usable(receiver):
            self._reserve_burst(receiver, share, HEADER_BYTES, ready_times, byte_counts, COPY_COUNT)
        else:
            self._route_share(sent)

    def resend_shares(self, receiver: int, run_id: int, position: int, step: int) -> bool:
        """Send that step's shares again, as messages. Return whether there was one."""
        has_share = False
        for sent in self._sent:
            key = get_share_key(sent[1])
            if (sent[0], key[0], key[1], key[3]) == (receiver, run_id, position, step):
                self._route_share(sent)
                has_share = True
        return has_share

    def receive_burst(self, burst: bytes) -> int | None:
        """Keep the share, and return its run's id, or None if its size is wrong."""
        if len(burst) != self._burst_bytes:
            self._network.count_malformed_message()
            return None
        return self.add_share(add_arrival_time(burst, self._environment.now))

    def add_share(self, share: bytes) -> int:
        key = get_share_key(share)
        self.received.setdefault(key, share)
        if len(self.received) > MAX_SHARE_COUNT:
            del self.received[next(iter(self.received))]
        return key[0]

    def _route_share(self, sent: SentShare) -> None:
        receiver, share, ready_time, byte_counts = sent
        byte_count = HEADER_BYTES + round(sum(count for count in byte_counts if count > 0))
        message = RoutedShare(share + bytes(TIMES_BYTES), byte_count)
        self._environment.call_at(ready_time, self._network.send, receiver, message)


class GroupPass:
    """Alternates between start_step and join_step, from handoff.step until step reaches end_step."""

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
        self.epoch: Final[int] = handoff.route.epoch
        self.end_step: Final = end_step
        self.memory: Final = memory
        self.trace: list[TraceEntry] | None = None if handoff.trace is None else list(handoff.trace)
        self.step: int = max(handoff.step, 1)
        self.mirrored_step: int = self.step
        """The rows of earlier steps are marked as present and have been sent to the other holders."""
        self.has_earlier_rows = False
        """Whether no layer had to wait for rows when the pass arrived."""
        self.is_step_started = False
        self.step_end_time = -inf
        self._kind = ATTENTION
        self._node_id = node_id
        self.schedule: Final = schedule
        self._steps = schedule.steps
        self._transfers = schedule.transfers
        self._expected_masks = schedule.expected_masks
        self._pending_relays: list[tuple[int, int]] = []
        """(receiver, the units of the other end's share)"""
        self.stream: Final = stream
        self._exchange = exchange
        self._head_step = head_step
        self._rows: FloatArray = next(iter(stream.layers.values())).rows

    def list_adjacent_members(self) -> list[int]:
        index = self.group.index(self._node_id)
        return [self.group[other] for other in (index - 1, index + 1) if 0 <= other < len(self.group)]

    def get_restart_point(self) -> tuple[int, bytes, list[TraceEntry] | None]:
        """Return the step, the state and the trace with which another group can continue this pass."""
        step = self.step - 1 + self.step % 2
        if self.is_step_started or step != self.step:
            state = self.memory.get_state(step_kernel.LAYER_INPUT_SLOT)
        else:
            state = self.memory.get_state()
        layer = steps.get_step_layer(step)
        return (
            step,
            state,
            None if self.trace is None else [item for item in self.trace if item.layer < layer],
        )

    def start_step(self, free_time: float) -> None:
        """Compute the member's units from free_time on, and send its shares. Raises NumericRangeError."""
        step = self.step
        if step == self._head_step:
            kind = LAST_HEAD if self.ring else FIRST_HEAD
        elif step % 2:
            kind, self._rows = ATTENTION, self.stream.layers[step // 2].rows
        else:
            kind = EXPERTS
        end_time = self.memory.run_step(self._steps, self._rows, step, kind, free_time)
        if isnan(end_time):
            raise NumericRangeError(("attention", "expert", "output head", "output head")[kind])
        self._kind, self.step_end_time, self.is_step_started = kind, end_time, True
        for portion, receiver, relayed_mask in self._transfers[kind]:
            if relayed_mask:
                self._pending_relays.append((self.group[receiver], relayed_mask))
            else:
                self._exchange.send_share(self.group[receiver], self.memory.get_share(portion))

    def relay_shares(self) -> None:
        """As the hub, send on each end's share that has arrived."""
        for relay in self._pending_relays.copy() if self._pending_relays else ():
            share = self._exchange.received.get(self._get_key(relay[1]))
            if share is not None:
                self._pending_relays.remove(relay)
                self.memory.relay_share(share)
                self._exchange.send_share(relay[0], self.memory.get_share(RELAY_SLOT))

    def list_transfers(self) -> list[Transfer]:
        return self._transfers[self._kind]

    def skip_to_step(self, step: int, is_started: bool, end_time: float, relay_flags: int) -> None:
        """Take over from a step loan. Bit i of relay_flags is set if transfer i waits for the other end."""
        self.step, self.is_step_started, self.step_end_time = step, is_started, end_time
        self._kind, self._rows = ATTENTION if step % 2 else EXPERTS, self.stream.layers[(step - 1) // 2].rows
        self._pending_relays = [
            (self.group[transfer.receiver], transfer.relayed_mask)
            for index, transfer in enumerate(self.list_transfers() if relay_flags else [])
            if relay_flags >> index & 1
        ]

    def has_any_share(self) -> bool:
        """Return whether the exchange holds a share of this step or a later one, which a loan would miss."""
        for run_id, position, epoch, step, _ in self._exchange.received:
            if (
                run_id == self.run_id
                and position == self.position
                and epoch == self.epoch
                and step >= self.step
            ):
                return True
        return False

    def has_all_shares(self) -> bool:
        for mask in self._expected_masks[self._kind]:
            if self._get_key(mask) not in self._exchange.received:
                return False
        return True

    def join_step(self) -> None:
        shares = [
            self._exchange.received.pop(self._get_key(mask)) for mask in self._expected_masks[self._kind]
        ]
        if self.trace is not None:
            self.trace += self._list_entries(shares)
        self.memory.join_step(self._rows, self._kind, shares)
        self.step += 1
        self.is_step_started = False

    def _get_key(self, mask: int) -> ShareKey:
        return self.run_id, self.position, self.epoch, self.step, mask

    def _list_entries(self, shares: list[bytes]) -> list[TraceEntry]:
        """Each share's header names its authors, and the epoch of the plan in which they computed it."""
        if self._kind == EXPERTS:
            blocks = [f"expert-{expert}" for expert in self.memory.list_chosen_experts()]
        else:
            blocks = ["attention" if self._kind == ATTENTION else "head"]
        authors = {(self._node_id, self.epoch)}
        for share in shares:
            authors.update((author, get_share_key(share)[2]) for author in get_share_authors(share))
        layer = steps.get_step_layer(self.step)
        return [TraceEntry(layer, block, *author) for block in blocks for author in sorted(authors)]
