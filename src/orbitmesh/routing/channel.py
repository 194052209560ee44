"""Reliable, unordered transfer of packets to one neighbor."""

import ctypes
from collections.abc import Callable
from math import inf
from typing import Any, Final

from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import MAX_LATENESS_S, Cancellable, Environment
from orbitmesh.routing import channel_state, frame_format, relay
from orbitmesh.routing.counters import RoutingCounters
from orbitmesh.routing.frames import Packet, decode_packet, encode_packet
from orbitmesh.routing.link_functions import compile_link_functions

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
DELAY_CACHE_S: Final = 30.0
"""A link's delay changes by at most 0.75 ms in this time."""
SILENCE_TIMEOUT_S: Final = 0.2
MIN_ATTEMPTS_BEFORE_SILENCE: Final = 3
"""Keeps a pause of this process from being taken for silence of the neighbor."""
MAX_ATTEMPT_COUNT: Final = 10
PROBE_INTERVAL_S: Final = 0.25
LATENESS_FACTOR: Final = 4
"""On a saturated host, acknowledgements are expected this many times the node's own lateness later."""
_WINDOW_SIZE: Final = channel_state.WINDOW_SIZE
_DATA_KIND: Final = frame_format.DATA_KIND
_BULK_GAP_BYTES: Final = relay.BULK_GAP_BYTES
_NEXT_SEQUENCE: Final = -1

RoutinePacketSender = Callable[[int, bytes, float], bool]
"""Takes a channel's address, an encoded packet and the time. Returns False if it has done nothing."""


class Channel:
    """Retransmission and silence detection, on one timer. channel_state has what every frame needs."""

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        neighbor: int,
        counters: RoutingCounters,
        handle_silence_change: Callable[[], None],
    ) -> None:
        is_ground = max(neighbor, environment.node_id) in context.nodes.stations
        self.state: Any = channel_state.ChannelState(
            neighbor=neighbor,
            sequence=environment.random.getrandbits(31),
            lazy_delay_s=min(MAX_LAZY_DELAY_S, LAZY_BUDGET_SHARE * context.scenario.service.on_time_budget_s),
            seconds_per_byte=context.costs.get_transmission_time(1, is_ground),
            acknowledgement_deadline=inf,
            retry_deadline=inf,
            idle_time=-inf,
            last_acknowledged_time=-inf,
        )
        self.address: int = ctypes.addressof(self.state)
        self.is_silent = False
        self.send_routine_packet: RoutinePacketSender | None = None
        """A driver that sets this also reads the deadlines from state, and calls handle_deadlines."""
        self._environment = environment
        self._contact_plan = context.contact_plan
        frame_bytes = GROUND_FRAME_BYTES if is_ground else context.scenario.links.max_frame_bytes
        self._margin_s: float = max(
            RETRANSMISSION_MARGIN_S, context.costs.get_transmission_time(frame_bytes, is_ground)
        )
        self._neighbor = neighbor
        self._counters = counters
        self._handle_silence_change = handle_silence_change
        self._functions = compile_link_functions()
        self._header = ctypes.create_string_buffer(channel_state.MAX_HEADER_BYTES)
        self._header_address: int = ctypes.addressof(self._header)
        self._timeout_expiry_time = -inf
        self._timer: Cancellable | None = None
        self._timer_time = inf
        # Compiled code would look these methods up by name for each frame.
        self._call_at = environment.call_at
        self._reserve_link = environment.reserve_frame
        self._timer_callback = self._handle_timer

    @property
    def idle_time(self) -> float:
        """The time at which the last queued frame has left, not counting one with a ready_time."""
        idle_time: float = self.state.idle_time
        return idle_time

    def send_packet(self, packet: Packet, ready_time: float = -inf) -> None:
        """Send the packet now, or reserve the link for it if ready_time is given."""
        data, send_routine_packet, now = (
            encode_packet(packet),
            self.send_routine_packet,
            self._environment.now,
        )
        if (
            send_routine_packet is not None
            and ready_time <= now
            and send_routine_packet(self.address, data, now)
        ):
            return
        if self.state.transmission_count >= _WINDOW_SIZE:
            self._counters.dropped_packets += 1
        else:
            self.send_encoded_packet(packet, data, ready_time)

    def send_encoded_packet(self, packet: Packet, data: bytes, ready_time: float = -inf) -> None:
        """data is the packet as it leaves. The window must have room."""
        now, state = self._environment.now, self.state
        if now >= self._timeout_expiry_time:
            self._update_timeout(now)
        if packet.is_bulk:
            start_time = max(now, state.idle_time) + _BULK_GAP_BYTES * state.seconds_per_byte
            state.idle_time = end_time = self._reserve_frame(data, packet.extra_bytes, start_time)
        elif ready_time > now:
            if ready_time > state.acknowledgement_deadline:
                self._transmit_frame(frame_format.ACKNOWLEDGEMENT_KIND)
            end_time = self._reserve_frame(data, packet.extra_bytes, ready_time)
        else:
            end_time = self._transmit_frame(_DATA_KIND, data, packet.extra_bytes, 1 + packet.is_repeated)
        self._functions.add_transmission(self.address, data, ready_time, end_time, now)
        self._update_timer()

    def receive_frame(self, frame: bytes, packet_offset: int) -> bool:
        """Return whether the frame has a packet that is no duplicate."""
        now = self._environment.now
        has_packet: bool = self._functions.accept_frame(self.address, frame, packet_offset, now)
        was_silent = self.is_silent
        self.is_silent = was_silent and bool(self.state.is_silent)
        if self.state.acknowledgement_deadline <= now:
            # A silent neighbor's frame proves only the inbound direction, so test the outbound one.
            self._transmit_frame(
                frame_format.PROBE_KIND if self.is_silent else frame_format.ACKNOWLEDGEMENT_KIND
            )
        self._update_timer()
        if was_silent and not self.is_silent:
            self._handle_silence_change()
        return has_packet

    def take_unacknowledged(self) -> list[tuple[float, Packet]]:
        """Stop retransmitting and probing. Return (ready time, packet) of what may not have arrived."""
        packets = []
        for transmission in self._list_transmissions():
            packets.append(
                (
                    transmission.ready_time,
                    decode_packet(channel_state.read_packet(ctypes.addressof(transmission))),
                )
            )
            transmission.attempt_count = 0
        self._functions.remove_finished(self.address)
        self._update_timer()
        return packets

    def start_probing(self) -> None:
        """Probe the silent neighbor until it acknowledges or take_unacknowledged is called."""
        self._transmit_frame(frame_format.PROBE_KIND)
        self.state.retry_deadline = self._environment.now + PROBE_INTERVAL_S
        self._update_timer()

    def handle_deadlines(self, now: float) -> None:
        if self.state.retry_deadline <= now:
            if self.is_silent:
                self.start_probing()
            else:
                self._retransmit_overdue(now)
        if self.state.acknowledgement_deadline <= now:
            self._transmit_frame(frame_format.ACKNOWLEDGEMENT_KIND)
        self._update_timer()

    def _update_timeout(self, now: float) -> None:
        delay_s = self._contact_plan.get_delay(self._environment.node_id, self._neighbor, now)
        self.state.timeout_s = 2 * delay_s + channel_state.ACKNOWLEDGEMENT_DELAY_S + self._margin_s
        self.state.timeout_expiry_time = self._timeout_expiry_time = now + DELAY_CACHE_S

    def _list_transmissions(self) -> list[Any]:
        transmissions, address = [], self.state.first_transmission
        while address:
            transmissions.append(channel_state.Transmission.from_address(address))
            address = transmissions[-1].next
        return transmissions

    def _create_header(self, kind: int, sequence: int) -> bytes:
        size: int = self._functions.write_header(self.address, self._header_address, kind, sequence)
        return self._header.raw[:size]

    def _reserve_frame(self, packet: bytes, extra_bytes: int, ready_time: float) -> float:
        frame = self._create_header(_DATA_KIND, _NEXT_SEQUENCE) + packet
        return self._reserve_link(self._neighbor, frame, extra_bytes, ready_time)

    def _transmit_frame(
        self,
        kind: int,
        packet: bytes = b"",
        extra_bytes: int = 0,
        copy_count: int = 1,
        sequence: int = _NEXT_SEQUENCE,
    ) -> float:
        frame = self._create_header(kind, sequence) + packet
        idle_time = self._environment.transmit_frame(self._neighbor, frame, extra_bytes, copy_count)
        self.state.idle_time = max(self.idle_time, idle_time)
        return idle_time

    def _update_timer(self) -> None:
        """Replace the timer if it is too late, or if it would fire with nothing to do.

        A wake-up of the process costs far more than replacing a timer.
        """
        if self.send_routine_packet is not None:
            return
        acknowledgement_deadline: float = self.state.acknowledgement_deadline
        retry_deadline: float = self.state.retry_deadline
        deadline = min(acknowledgement_deadline, retry_deadline)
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
        self.handle_deadlines(now)

    def _retransmit_overdue(self, now: float) -> None:
        """A late node sends only one overdue frame, and the others wait for the oldest one's next deadline.

        Its acknowledgements more probably wait in a queue, which retransmissions would lengthen.
        """
        excess_delay_s: float = self._functions.get_excess_delay(self.address, now)
        timeout_s: float = self.state.timeout_s + excess_delay_s
        environment = self._environment
        host_delay_s = max(
            LATENESS_FACTOR * (environment.lateness_s - MAX_LATENESS_S), environment.reply_delay_s
        )
        has_retransmitted = False
        for transmission in self._list_transmissions():
            if transmission.deadline > now:
                continue
            expected_time = transmission.start_time + transmission.attempt_count * host_delay_s
            if host_delay_s > 0 and expected_time > now:
                transmission.deadline = expected_time
                continue
            wait_start_time = max(transmission.start_time, self.state.last_acknowledged_time)
            silence_time = wait_start_time + SILENCE_TIMEOUT_S + 2 * excess_delay_s
            if now >= silence_time and transmission.attempt_count >= MIN_ATTEMPTS_BEFORE_SILENCE:
                self._functions.remove_finished(self.address)
                self.state.is_silent = self.is_silent = True
                self.state.silence_start_time = wait_start_time
                self._handle_silence_change()
                return
            if transmission.attempt_count >= MAX_ATTEMPT_COUNT:
                transmission.attempt_count = 0
                self._counters.dropped_packets += 1
                continue
            idle_time = now
            if not (has_retransmitted and host_delay_s > 0):
                has_retransmitted, idle_time = True, self._retransmit_frame(transmission)
            transmission.attempt_count += 1
            backoff_time = idle_time + timeout_s * transmission.attempt_count
            transmission.deadline = max(
                idle_time + timeout_s, min(backoff_time, silence_time), expected_time + host_delay_s
            )
        if host_delay_s > 0:
            pending = [item for item in self._list_transmissions() if item.attempt_count]
            for transmission in pending:
                transmission.deadline = max(transmission.deadline, pending[0].deadline)
        self._functions.remove_finished(self.address)

    def _retransmit_frame(self, transmission: Any) -> float:
        self._counters.retransmitted_frames += 1
        packet = channel_state.read_packet(ctypes.addressof(transmission))
        extra_bytes = decode_packet(packet).extra_bytes
        return self._transmit_frame(_DATA_KIND, packet, extra_bytes, 1, transmission.sequence)
