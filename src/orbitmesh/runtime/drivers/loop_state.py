"""What a satellite's driver and its compiled wait loop share, and how the loop sends a datagram."""

import ctypes
from ctypes import c_double, c_int64
from typing import Any, Final

import numpy as np

from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import view_memory
from orbitmesh.runtime.drivers.loop_slack import get_frame_slack
from orbitmesh.runtime.transport.datagram_format import (
    HEADER_DTYPE,
    MAX_FRAGMENT_BYTES,
    PASSIVE_FRAME_KIND,
)
from orbitmesh.runtime.transport.host_packets import send_whole_payload, view_peer
from orbitmesh.runtime.transport.inbox_memory import add_datagram, round_wake_time, view_header
from orbitmesh.runtime.transport.system_calls import MONOTONIC_CLOCK, read_clock

DATAGRAM_HEADER_BYTES: Final = HEADER_DTYPE.itemsize
MAX_PREFETCH_COUNT: Final = 32


class LoopState(ctypes.Structure):
    _fields_ = (
        # Results of a wait.
        ("time", c_double),  # The node's clock.
        ("lateness_s", c_double),
        ("limit_time", c_double),  # Of the loop's next event, which the interpreter must not run past.
        ("deadline", c_double),  # The next one of the link layer.
        ("deadline_channel", c_int64),
        ("deadline_due_time", c_double),  # The earliest of all its deadlines with their slack.
        ("payload_source", c_int64),  # -1 unless the buffer has a payload for the node.
        ("unrouted_receiver", c_int64),  # -1 unless route_cache has lacked the route of a stop's output.
        # The node.
        ("node_id", c_int64),
        ("loan", c_int64),  # 0 unless a pass is lent.
        ("loan_neighbors", c_int64 * 2),
        ("stop_loan", c_int64),  # 0 unless the stops are lent. A pass is then not lent.
        ("route_cache", c_int64),
        ("channel_table", c_int64),
        ("link_counts", c_int64),
        ("ports", c_int64),
        ("port_count", c_int64),
        # The process.
        ("inbox", c_int64),
        ("transport", c_int64),  # The address of a TransportState, or 0 on a single host.
        ("clock_origin", c_int64),
        ("time_scale", c_double),
        ("pause_threshold_s", c_double),
        ("lateness_counts", c_int64),
        ("buffer", c_int64),
        ("armed_time", c_double),
        ("prefetch_count", c_int64),
        ("prefetch_addresses", c_int64 * MAX_PREFETCH_COUNT),
    )


_LOOP_DTYPE: Final = np.dtype(LoopState)
_PORT_DTYPE: Final = np.dtype([(name, np.int64) for name in ("neighbor", "transmitter", "inbox", "peer")])
"""A neighbor, with the addresses of the link's Transmitter and of its inbox or, on another host, its Peer."""


@compile_inline
def view_loop(address: int) -> Any:
    return view_memory(address, 1, _LOOP_DTYPE)[0]


@compile_inline
def list_ports(loop: Any) -> Any:
    return view_memory(loop.ports, loop.port_count, _PORT_DTYPE)


@compile_inline
def find_port(loop: Any, neighbor: int) -> int:
    """Return an index into list_ports, or -1."""
    ports = list_ports(loop)
    for index in range(len(ports)):
        if ports[index].neighbor == neighbor:
            return index
    return -1


@compile_inline
def get_max_frame_bytes(port: Any) -> int:
    return (
        int(min(view_peer(port.peer).max_payload_bytes, MAX_FRAGMENT_BYTES))
        if port.peer
        else MAX_FRAGMENT_BYTES
    )


@compile_inline
def read_present(loop: Any) -> float:
    """Return the host's emulated time."""
    return float(
        (read_clock(MONOTONIC_CLOCK) - view_memory(loop.clock_origin, 1, np.float64)[0]) / loop.time_scale
    )


@compile_inline
def get_wake_time(loop: Any, time: float) -> float:
    origin = view_memory(loop.clock_origin, 1, np.float64)[0]
    return round_wake_time(origin + time * loop.time_scale)


@compile_inline
def write_datagram(
    loop: Any, inbox: int, address: int, kind: int, source: int, frame_bytes: int, arrival_time: float
) -> Any:
    """Write the header before a frame for inbox, and return the datagram that starts at address."""
    header = view_header(address)
    header.kind, header.source, header.time, header.fragment_count = kind, source, arrival_time, 1
    if kind == PASSIVE_FRAME_KIND:
        header.slack_s = np.inf
    else:
        header.slack_s = get_frame_slack(inbox, address + DATAGRAM_HEADER_BYTES, frame_bytes, loop.time_scale)
    return view_memory(address, DATAGRAM_HEADER_BYTES + frame_bytes, np.uint8)


@compile_inline
def send_buffer(loop: Any, port: Any, kind: int, frame_bytes: int, arrival_time: float) -> None:
    """Send the frame that follows the room for a header in the loop's buffer."""
    if port.peer:
        frame = view_memory(loop.buffer + DATAGRAM_HEADER_BYTES, frame_bytes, np.uint8)
        send_whole_payload(loop.transport, port.peer, kind, arrival_time, read_present(loop), frame)
        return
    datagram = write_datagram(loop, port.inbox, loop.buffer, kind, loop.node_id, frame_bytes, arrival_time)
    add_datagram(port.inbox, datagram, get_wake_time(loop, arrival_time + view_header(loop.buffer).slack_s))
