"""Link physics for one node: which links are up, serialization, propagation and loss."""

import ctypes
import math
from array import array
from collections.abc import Callable
from random import Random
from typing import Any, Final

import numpy as np

from orbitmesh.emulation.burst_timing import LinkTimes, time_burst
from orbitmesh.emulation.clock import ROUNDING_MARGIN_S, NodeClock, Timer
from orbitmesh.emulation.failure_draw import FailureDraw
from orbitmesh.emulation.faults import LinkFaults, can_link
from orbitmesh.emulation.transmitter import (
    DELAY_WINDOW_COUNT,
    DELAY_WINDOW_S,
    LinkCounts,
    Transmitter,
    compile_transmitter_functions,
)
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Node
from orbitmesh.scenario.costs import FRAME_HEADER_BYTES

MAX_BURST_FRAME_COUNT: Final = 8

DeliverPayload = Callable[[int, int, float, bytes], None]
"""Takes (source, destination, arrival time, payload)."""


class Links:
    def __init__(
        self,
        node_id: int,
        clock: NodeClock,
        context: NodeContext,
        failure_draw: FailureDraw,
        random: Random,
        deliver_frame: DeliverPayload,
    ) -> None:
        self.faults = LinkFaults()
        self.counts: Any = LinkCounts(lossless_count=-1)
        self._counts_address: int = ctypes.addressof(self.counts)
        self._get_cached_delay, self._queue_frame, self._reserve_link, self._send_routine_frame = (
            compile_transmitter_functions()
        )
        self._end_times = np.empty(MAX_BURST_FRAME_COUNT)
        self._node_id = node_id
        self._clock = clock
        self._context = context
        self._contact_plan = context.contact_plan
        self._failure_draw = failure_draw
        self._draw_uniform = random.random
        self._deliver_frame = deliver_frame
        self._max_frame_bytes: int = context.scenario.links.max_frame_bytes
        self.counts.max_frame_bytes = self._max_frame_bytes
        self._loss_probability: float = context.scenario.links.frame_loss_probability
        self._transmitters: dict[int, Transmitter] = {}
        self._live_neighbors: set[int] = set()
        self._next_change_time = -math.inf
        self._change_timer: Timer | None = None
        self._has_faults = False
        self._node: Node

    @property
    def frame_count(self) -> int:
        frame_count: int = self.counts.frame_count
        return frame_count

    def attach_node(self, node: Node) -> None:
        self._node = node
        self._update_links(detection_delay_s=0.0)

    def set_faults(self, faults: LinkFaults) -> None:
        if faults == self.faults:
            return
        self.faults = faults
        if self._change_timer is not None:
            self._change_timer.cancel()
            self._handle_change()

    def transmit_frame(self, neighbor: int, frame: bytes, extra_bytes: int, copy_count: int = 1) -> float:
        """Queue frame, decide whether it is lost, and return the node's time when its last bit leaves."""
        transmitter, now = self.get_transmitter(neighbor), self._clock.time
        byte_count = self._count_bytes(frame, extra_bytes)
        arrival_time: float = self._send_routine_frame(
            self._counts_address, transmitter.address, now, byte_count, copy_count
        )
        if arrival_time == math.inf:
            for _ in range(copy_count):
                start_time: float = self._queue_frame(transmitter.address, now, byte_count)
                copy_time = self._draw_arrival_time(neighbor, transmitter, start_time, transmitter.idle_time)
                arrival_time = min(arrival_time, copy_time)
        if arrival_time < math.inf:
            self._deliver_frame(self._node_id, neighbor, arrival_time, frame)
        idle_time: float = transmitter.idle_time
        return idle_time + self._clock.skew_s

    def reserve_frame(self, neighbor: int, frame: bytes, extra_bytes: int, ready_time: float) -> float:
        """Like transmit_frame, but start at the node's time ready_time or later."""
        transmitter = self.get_transmitter(neighbor)
        ready_time = max(self._clock.time, ready_time - self._clock.skew_s)
        byte_count = self._count_bytes(frame, extra_bytes)
        start_time: float = self._reserve_link(transmitter.address, ready_time, byte_count)
        end_time: float = start_time + byte_count * transmitter.seconds_per_byte
        arrival_time = self._draw_arrival_time(neighbor, transmitter, start_time, end_time)
        if arrival_time < math.inf:
            self._deliver_frame(self._node_id, neighbor, arrival_time, frame)
        return end_time + self._clock.skew_s

    def reserve_burst(
        self,
        neighbor: int,
        payload: bytes,
        metadata_bytes: int,
        ready_times: tuple[float, ...],
        byte_counts: tuple[float, ...],
        copy_count: int,
    ) -> None:
        """Charge and draw each copy of each frame by itself, and deliver them in one payload."""
        transmitter = self.get_transmitter(neighbor)
        skew_s, overhead_bytes = self._clock.skew_s, FRAME_HEADER_BYTES + metadata_bytes
        seconds_per_byte: float = transmitter.seconds_per_byte
        times: tuple[LinkTimes, float] = time_burst(
            (transmitter.idle_time, transmitter.reserved_start_time, transmitter.reserved_end_time),
            self._clock.time,
            seconds_per_byte,
            overhead_bytes,
            tuple([time - skew_s for time in ready_times]) if skew_s else ready_times,
            byte_counts,
            copy_count,
            self._end_times,
        )
        (
            (transmitter.idle_time, transmitter.reserved_start_time, transmitter.reserved_end_time),
            start_time,
        ) = times
        transmitter.history_start_time = max(transmitter.history_start_time, transmitter.reserved_end_time)
        end_times: list[float] = self._end_times.tolist()[: len(byte_counts)]
        end_time, is_complete, frame_count = -math.inf, True, 0
        for index in range(len(end_times)):
            if byte_counts[index] >= 0:
                lost_count = 0
                while lost_count < copy_count and self._draw_loss():
                    lost_count += 1
                is_complete = is_complete and lost_count < copy_count
                duration_s = (overhead_bytes + byte_counts[index]) * seconds_per_byte
                end_time = end_times[index] + lost_count * duration_s
                frame_count += copy_count
            end_times[index] = end_time
        self.counts.frame_count += frame_count
        arrival_time = self._get_arrival_time(neighbor, transmitter, start_time, end_time)
        if is_complete and arrival_time < math.inf:
            offsets = array("d", [end_time - frame_time for frame_time in end_times])
            self._deliver_frame(
                self._node_id, neighbor, max(arrival_time, self._clock.time), payload + offsets.tobytes()
            )

    def receive_frame(self, neighbor: int, frame: bytes) -> None:
        """Pass frame to the node, unless a fault that the sender could not foresee has lost it."""
        if self._has_faults:
            faults = self.faults
            if faults.is_isolated or faults.is_cut(neighbor) or neighbor in faults.dropped_sources:
                return
        self._node.handle_frame(neighbor, frame)

    def get_transmitter(self, neighbor: int) -> Transmitter:
        return self._transmitters.get(neighbor) or self._add_transmitter(neighbor)

    def _draw_loss(self) -> bool:
        """The distance to the next loss is geometric, so this equals an independent draw for each frame."""
        lossless_count: int = self.counts.lossless_count
        if lossless_count < 0:
            probability = min(max(self._loss_probability, 1e-15), 1 - 1e-15)
            lossless_count = int(math.log(1.0 - self._draw_uniform()) / math.log1p(-probability))
        self.counts.lossless_count = lossless_count - 1
        return lossless_count == 0

    def _count_bytes(self, frame: bytes, extra_bytes: int) -> int:
        byte_count = FRAME_HEADER_BYTES + len(frame) + extra_bytes
        if byte_count > self._max_frame_bytes:
            raise ValueError(f"frame of {byte_count} bytes exceeds max_frame_bytes={self._max_frame_bytes}")
        return byte_count

    def _draw_arrival_time(
        self, neighbor: int, transmitter: Transmitter, start_time: float, end_time: float
    ) -> float:
        """Count a frame, and return inf if it is lost."""
        arrival_time = self._get_arrival_time(neighbor, transmitter, start_time, end_time)
        self.counts.frame_count += 1
        return math.inf if self._draw_loss() else arrival_time

    def _get_arrival_time(
        self, neighbor: int, transmitter: Transmitter, start_time: float, end_time: float
    ) -> float:
        """Return inf unless the link is live from start_time until the last bit arrives."""
        delay_s: float = self._get_cached_delay(transmitter.address, end_time)
        if delay_s == math.inf:
            self._update_delays(neighbor, transmitter, end_time)
            delay_s = self._get_cached_delay(transmitter.address, end_time)
        arrival_time = end_time + delay_s
        if arrival_time < self._next_change_time:
            is_live = neighbor in self._live_neighbors
        else:
            is_live = self._is_live_during(neighbor, start_time, arrival_time)
        return arrival_time if is_live and not (self._has_faults and self.faults.is_isolated) else math.inf

    def _add_transmitter(self, neighbor: int) -> Transmitter:
        if not can_link(self._context, self._node_id, neighbor):
            raise ValueError(f"node {neighbor} is never a neighbor of node {self._node_id}")
        is_ground = max(self._node_id, neighbor) not in self._context.nodes.satellites
        transmitter = Transmitter(self._context.costs.get_transmission_time(1, is_ground))
        self._transmitters[neighbor] = transmitter
        self._update_live_end(neighbor, transmitter)
        return transmitter

    def _update_delays(self, neighbor: int, transmitter: Transmitter, end_time: float) -> None:
        """The first window starts earlier, for the frames that go before a reserved one."""
        start_time = transmitter.delay_start_time = end_time - DELAY_WINDOW_S
        delays_s = [
            self._contact_plan.get_delay(self._node_id, neighbor, start_time + index * DELAY_WINDOW_S)
            for index in range(DELAY_WINDOW_COUNT + 1)
        ]
        transmitter.delays_s[:] = [max(delays_s[index : index + 2]) for index in range(DELAY_WINDOW_COUNT)]

    def _update_live_end(self, neighbor: int, transmitter: Transmitter) -> None:
        is_faulty = self.faults.is_isolated or neighbor in self.faults.dropped_sources
        is_live = neighbor in self._live_neighbors and not is_faulty
        if transmitter.live_end_time == -math.inf:
            transmitter.history_start_time = max(transmitter.history_start_time, self._clock.time)
        transmitter.live_end_time = self._next_change_time if is_live else -math.inf

    def _is_live_during(self, neighbor: int, start_time: float, end_time: float) -> bool:
        return (
            not self.faults.is_cut(neighbor)
            and self._contact_plan.is_scheduled(self._node_id, neighbor, start_time)
            and self._contact_plan.is_scheduled(self._node_id, neighbor, end_time)
            and not self._failure_draw.is_failed(self._node_id, neighbor, start_time, end_time)
        )

    def _handle_change(self) -> None:
        self._update_links(self._context.scenario.links.detection_delay_ms / 1000)

    def _update_links(self, detection_delay_s: float) -> None:
        node_id, time = self._node_id, self._clock.time
        scheduled_neighbors = self._contact_plan.get_scheduled_neighbors(node_id, time)
        # Every satellite knows of a station's cut. Only those in its view leave the compiled loop for that.
        self.counts.has_faults = self._has_faults = (
            self.faults.is_isolated
            or bool(self.faults.dropped_sources)
            or any(self.faults.is_cut(neighbor) for neighbor in scheduled_neighbors)
        )
        live_neighbors = {
            neighbor
            for neighbor in scheduled_neighbors
            if not self.faults.is_cut(neighbor)
            and not self._failure_draw.is_failed(node_id, neighbor, time, time)
        }
        for neighbor in sorted(live_neighbors ^ self._live_neighbors):
            arguments = (neighbor, neighbor in live_neighbors)
            self._clock.add_timer(time + detection_delay_s, self._node.handle_link_change, arguments)
        self._live_neighbors = live_neighbors
        self._next_change_time = min(
            self._contact_plan.get_next_change(node_id, time) + ROUNDING_MARGIN_S,
            self._failure_draw.get_next_change(node_id, scheduled_neighbors, time),
        )
        for neighbor, transmitter in self._transmitters.items():
            self._update_live_end(neighbor, transmitter)
        self._change_timer = self._clock.add_timer(self._next_change_time, self._handle_change)
