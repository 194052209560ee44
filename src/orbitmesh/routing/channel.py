"""Reliable, unordered transfer of packets to one neighbor."""

from collections.abc import Callable
from math import exp, inf
from typing import Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import MAX_LATENESS_S, Cancellable, Environment
from orbitmesh.routing.counters import RoutingCounters
from orbitmesh.routing.duplicates import WINDOW_SIZE, DuplicateFilter
from orbitmesh.routing.frames import Frame, Packet, encode_frame

ACKNOWLEDGEMENT_DELAY_S: Final = 0.015
MAX_LAZY_DELAY_S: Final = 0.2
LAZY_BUDGET_SHARE: Final = 0.125
"""A lazy packet's acknowledgement and timeouts wait this share of a token's time budget longer."""
TIMER_SLACK_S: Final = 0.003
"""The timer may fire this long after a deadline, which saves replacing it for a small difference."""
RETRANSMISSION_MARGIN_S: Final = 0.010
"""Covers TIMER_SLACK_S, host lateness and a frame ahead of the acknowledgement on the reverse link. On a slow
link, the margin is the time of the largest frame."""
GROUND_FRAME_BYTES: Final = 250_000
"""About the largest frame on a ground link: a chunk of a block, or a bundle of long prompts."""
DELAY_CACHE_S: Final = 1.0
"""A link's delay changes by at most tens of microseconds in this time."""
SILENCE_TIMEOUT_S: Final = 0.2
MIN_ATTEMPTS_BEFORE_SILENCE: Final = 3
"""Keeps a pause of this process from being taken for silence of the neighbor."""
MAX_ATTEMPT_COUNT: Final = 10
PROBE_INTERVAL_S: Final = 0.25
MAX_PENDING_ACKNOWLEDGEMENTS: Final = 64
MAX_FALSE_SILENCE_S: Final = 2.0
"""A longer silence was an outage and not a slow host, so it must not delay the next detection."""
MAX_EXCESS_DELAY_S: Final = 1.0
EXCESS_DELAY_DECAY_S: Final = 4.0
"""Timeouts grow by the longest recent wait for an overdue acknowledgement. With fixed timeouts, a slow
host makes live neighbors look silent, and the rerouted duplicates keep it slow (journal/host-cost.md)."""
LATENESS_FACTOR: Final = 4
"""On a saturated host, acknowledgements are expected this many times the node's own lateness later."""


class Transmission:
    def __init__(self, packet: Packet, ready_time: float, start_time: float, deadline: float) -> None:
        self.packet = packet
        self.ready_time = ready_time
        """The packet must not enter any link before this time."""
        self.start_time = start_time
        self.deadline = deadline
        self.attempt_count = 1


class Channel:
    """Sequence numbers, acknowledgements, retransmission and silence detection, on one timer."""

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        neighbor: int,
        counters: RoutingCounters,
        handle_silence_change: Callable[[], None],
    ) -> None:
        self.is_silent = False
        self.idle_time = -inf
        """The time at which the last queued frame has left, not counting a reserved one."""
        self._environment = environment
        self._contact_plan = context.contact_plan
        budget_s = context.scenario.service.on_time_budget_s
        self._lazy_delay_s: float = min(MAX_LAZY_DELAY_S, LAZY_BUDGET_SHARE * budget_s)
        is_ground = max(neighbor, environment.node_id) in context.nodes.stations
        frame_bytes = GROUND_FRAME_BYTES if is_ground else context.scenario.links.max_frame_bytes
        self._margin_s: float = max(
            RETRANSMISSION_MARGIN_S, context.costs.get_transmission_time(frame_bytes, is_ground)
        )
        self._neighbor = neighbor
        self._counters = counters
        self._handle_silence_change = handle_silence_change
        self._sequence = environment.random.getrandbits(31)
        self._unacknowledged: dict[int, Transmission] = {}
        self._duplicates = DuplicateFilter()
        self._pending_acknowledgements: list[int] = []
        self._last_acknowledged_time = -inf
        self._acknowledgement_deadline = inf
        self._retry_deadline = inf
        """The time of the next retransmission or, while the neighbor is silent, of the next probe."""
        self._excess_delay_s = 0.0
        self._excess_time = environment.now
        self._silence_start_time = 0.0
        self._delay_s = 0.0
        self._delay_expiry_time = -inf
        self._timer: Cancellable | None = None
        self._timer_time = inf
        # Compiled code would look these methods up by name for each frame.
        self._call_at = environment.call_at
        self._reserve_link = environment.reserve_frame
        self._timer_callback = self._handle_timer

    def send_packet(self, packet: Packet, ready_time: float = -inf) -> None:
        """Send the packet now, or reserve the link for it if ready_time is given."""
        if len(self._unacknowledged) >= WINDOW_SIZE:
            self._counters.dropped_packets += 1
            return
        self._sequence += 1
        self._counters.sent_frames += 1
        if ready_time > self._environment.now:
            start_time = self._reserve_frame(packet, ready_time)
        else:
            self._transmit_frame(self._sequence, packet, 1 + packet.is_repeated)
            start_time = self.idle_time
        if packet.is_lazy:
            start_time += self._lazy_delay_s
        deadline = start_time + self._get_timeout()
        self._unacknowledged[self._sequence] = Transmission(packet, ready_time, start_time, deadline)
        if deadline < self._retry_deadline:
            self._retry_deadline = deadline
        self._update_timer()

    def receive_frame(self, frame: Frame) -> Packet | None:
        """Return the frame's packet unless it has none or is a duplicate."""
        packet = None
        was_silent = self.is_silent
        acknowledgements, sequence, now = frame.acknowledgements, frame.sequence, self._environment.now
        if acknowledgements:
            self._apply_acknowledgements(acknowledgements, now)
        if sequence is not None:
            pending = self._pending_acknowledgements
            deadline = now + ACKNOWLEDGEMENT_DELAY_S
            if self._duplicates.add_sequence(sequence):
                packet = frame.packet
            else:
                self._counters.duplicate_frames += 1
            is_expected = frame.packet is not None and (packet is not None or frame.packet.is_repeated)
            if frame.packet is not None and frame.packet.is_lazy:
                deadline += self._lazy_delay_s
            self._acknowledgement_deadline = min(self._acknowledgement_deadline, deadline)
            pending.append(sequence)
            if self.is_silent:
                # The frame proves only the inbound direction, so test the outbound one.
                self._transmit_probe()
            elif not is_expected or len(pending) >= MAX_PENDING_ACKNOWLEDGEMENTS:
                self._transmit_acknowledgements()
        self._update_timer()
        if was_silent and not self.is_silent:
            self._handle_silence_change()
        return packet

    def take_unacknowledged(self) -> list[Transmission]:
        """Stop retransmitting and probing, and return the transmissions that may not have arrived."""
        transmissions = list(self._unacknowledged.values())
        self._unacknowledged.clear()
        self._retry_deadline = inf
        self._update_timer()
        return transmissions

    def start_probing(self) -> None:
        """Probe the silent neighbor until it acknowledges or take_unacknowledged is called."""
        self._transmit_probe()
        self._retry_deadline = self._environment.now + PROBE_INTERVAL_S
        self._update_timer()

    def _get_timeout(self) -> float:
        now = self._environment.now
        if now >= self._delay_expiry_time:
            self._delay_s = self._contact_plan.get_delay(self._environment.node_id, self._neighbor, now)
            self._delay_expiry_time = now + DELAY_CACHE_S
        timeout_s = 2 * self._delay_s + ACKNOWLEDGEMENT_DELAY_S + self._margin_s
        return timeout_s + self._get_excess_delay() if self._excess_delay_s else timeout_s

    def _get_excess_delay(self) -> float:
        excess_s = self._excess_delay_s * exp(
            (self._excess_time - self._environment.now) / EXCESS_DELAY_DECAY_S
        )
        if excess_s < TIMER_SLACK_S:
            self._excess_delay_s = 0.0
        return excess_s

    def _record_overdue_wait(self, start_time: float) -> None:
        now = self._environment.now
        self._excess_delay_s = max(self._get_excess_delay(), min(now - start_time, MAX_EXCESS_DELAY_S))
        self._excess_time = now

    def _encode_frame(self, sequence: int | None, packet: Packet | None) -> bytes:
        data = encode_frame(self._pending_acknowledgements, sequence, packet)
        self._pending_acknowledgements.clear()
        self._acknowledgement_deadline = inf
        return data

    def _reserve_frame(self, packet: Packet, ready_time: float) -> float:
        if ready_time > self._acknowledgement_deadline:
            self._transmit_acknowledgements()
        data = self._encode_frame(self._sequence, packet)
        return self._reserve_link(self._neighbor, data, packet.extra_bytes, ready_time)

    def _transmit_frame(self, sequence: int | None, packet: Packet | None, copy_count: int = 1) -> None:
        data = self._encode_frame(sequence, packet)
        extra_bytes = 0 if packet is None else packet.extra_bytes
        self.idle_time = self._environment.transmit_frame(self._neighbor, data, extra_bytes, copy_count)

    def _transmit_acknowledgements(self) -> None:
        self._counters.acknowledgement_frames += 1
        self._transmit_frame(None, None)

    def _transmit_probe(self) -> None:
        self._sequence += 1
        self._transmit_frame(self._sequence, None)

    def _apply_acknowledgements(self, sequences: list[int], now: float) -> None:
        for sequence in sequences:
            transmission = self._unacknowledged.get(sequence)
            if transmission is None:
                continue
            del self._unacknowledged[sequence]
            if transmission.attempt_count > 1:
                self._record_overdue_wait(transmission.start_time)
        if self.is_silent and now - self._silence_start_time < MAX_FALSE_SILENCE_S:
            self._record_overdue_wait(self._silence_start_time)
        self._last_acknowledged_time = now
        self.is_silent = False
        self._update_retry_deadline()

    def _update_retry_deadline(self) -> None:
        deadline = inf
        for transmission in self._unacknowledged.values():
            if transmission.deadline < deadline:
                deadline = transmission.deadline
        self._retry_deadline = deadline

    def _update_timer(self) -> None:
        """Replace the timer if it is too late, or if it would fire with nothing to do.

        A wake-up of the process costs far more than replacing a timer.
        """
        deadline = min(self._acknowledgement_deadline, self._retry_deadline)
        if deadline <= self._timer_time <= deadline + TIMER_SLACK_S:
            return
        if self._timer is not None:
            self._timer.cancel()
        self._timer_time = deadline
        self._timer = self._call_at(deadline, self._timer_callback) if deadline < inf else None

    def _handle_timer(self) -> None:
        # A driver that converts between clocks may round `now` to just below the timer's time.
        now = max(self._environment.now, self._timer_time)
        self._timer, self._timer_time = None, inf
        if self._retry_deadline <= now:
            if self.is_silent:
                self.start_probing()
            else:
                self._retransmit_overdue(now)
        if self._acknowledgement_deadline <= now:
            self._transmit_acknowledgements()
        self._update_timer()

    def _retransmit_overdue(self, now: float) -> None:
        timeout_s = self._get_timeout()
        host_delay_s = LATENESS_FACTOR * (self._environment.lateness_s - MAX_LATENESS_S)
        for sequence, transmission in list(self._unacknowledged.items()):
            if transmission.deadline > now:
                continue
            expected_time = transmission.start_time + transmission.attempt_count * host_delay_s
            if host_delay_s > 0 and expected_time > now:
                transmission.deadline = expected_time
                continue
            wait_start_time = max(transmission.start_time, self._last_acknowledged_time)
            silence_time = wait_start_time + SILENCE_TIMEOUT_S + 2 * self._get_excess_delay()
            if now >= silence_time and transmission.attempt_count >= MIN_ATTEMPTS_BEFORE_SILENCE:
                self.is_silent = True
                self._silence_start_time = wait_start_time
                self._handle_silence_change()
                return
            if transmission.attempt_count >= MAX_ATTEMPT_COUNT:
                del self._unacknowledged[sequence]
                self._counters.dropped_packets += 1
                continue
            self._counters.sent_frames += 1
            self._counters.retransmitted_frames += 1
            self._transmit_frame(sequence, transmission.packet)
            transmission.attempt_count += 1
            backoff_time = self.idle_time + timeout_s * transmission.attempt_count
            transmission.deadline = max(self.idle_time + timeout_s, min(backoff_time, silence_time))
        self._update_retry_deadline()
