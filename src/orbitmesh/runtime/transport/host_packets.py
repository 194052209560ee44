"""The UDP packets between hosts, and the compiled functions that write, send, receive and authenticate them.

HostTransport and a satellite's wait loop both call them. A parameter named transport is the address of a
TransportState, and one named peer is that of a Peer.
"""

import ctypes
import socket
from ctypes import c_double, c_int64, c_uint8
from typing import Any, Final

import numba
import numpy as np
from llvmlite import ir  # type: ignore[import-untyped]
from numba import types

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import allocate_stack, copy_memory, get_data_address, view_memory
from orbitmesh.runtime.transport.system_calls import receive_message, send_message

TAG_BYTES: Final = 16
PACKET_HEADER_DTYPE: Final = np.dtype(
    [
        ("tag", np.uint8, TAG_BYTES),  # A keyed hash of the destination and of the rest of the packet.
        ("kind", "<u1"),
        ("source", "<u4"),
        ("arrival_time", "<f8"),
        ("delay_s", "<f8"),  # The part of the delay that remained when the packet was written.
        ("payload_number", "<u4"),
        ("payload_bytes", "<u4"),
        ("symbol_bytes", "<u2"),  # 0 if the packet holds the whole payload.
    ]
)
PACKET_HEADER_BYTES: Final[int] = PACKET_HEADER_DTYPE.itemsize
MAX_PACKET_BYTES: Final = 65_535
NO_PACKET: Final = -1
INVALID_PACKET: Final = -2
_SALT_BYTES: Final = 16
_SOCKET_ADDRESS_BYTES: Final = 16
_CONTROL_BYTES: Final = socket.CMSG_SPACE(16)


class TransportState(ctypes.Structure):
    _fields_ = (
        ("descriptor", c_int64),  # A non-blocking UDP socket with SO_TIMESTAMPNS.
        ("node_id", c_int64),
        ("hash_function", c_int64),  # libsodium's crypto_generichash_blake2b_salt_personal.
        ("key", c_int64),
        ("key_bytes", c_int64),
        ("buffer", c_int64),  # MAX_PACKET_BYTES for the packet that was last written or received.
        ("body_bytes", c_int64),  # Of the last received packet.
        ("receive_wall_time", c_double),  # When the kernel queued that packet.
    )


class Peer(ctypes.Structure):
    """A node of another host."""

    _fields_ = (
        ("node_id", c_int64),
        ("max_payload_bytes", c_int64),  # Of one packet.
        ("socket_address", c_uint8 * _SOCKET_ADDRESS_BYTES),  # struct sockaddr_in
    )


_TRANSPORT_DTYPE: Final = np.dtype(TransportState)
_PEER_DTYPE: Final = np.dtype(Peer)
_SOCKET_ADDRESS_OFFSET: Final = Peer.socket_address.offset


def _define_call(typing_context: Any, function: Any, arguments: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, operands: Any) -> Any:
        values = [builder.extract_value(operands[1], index) for index in range(len(arguments))]
        function_type = ir.FunctionType(ir.IntType(32), [value.type for value in values])
        return builder.call(builder.inttoptr(operands[0], function_type.as_pointer()), values)

    return types.int32(types.int64, types.UniTuple(types.int64, len(arguments))), emit  # type: ignore[no-untyped-call]


_numba: Any = numba
_call_function: Final = _numba.extending.intrinsic(_define_call)
"""Calls the C function at an address with a tuple of 64-bit arguments."""


@compile_inline
def view_transport(transport: int) -> Any:
    return view_memory(transport, 1, _TRANSPORT_DTYPE)[0]


@compile_inline
def view_peer(peer: int) -> Any:
    return view_memory(peer, 1, _PEER_DTYPE)[0]


@compile_inline
def view_packet_header(transport: int) -> Any:
    return view_memory(view_transport(transport).buffer, 1, PACKET_HEADER_DTYPE)[0]


@compile_cached
def _write_tag(transport: int, destination: int, size: int, target: int) -> bool:
    """size is that of the packet in the buffer. Return False if libsodium refuses the key."""
    state, salt = view_transport(transport), allocate_stack(_SALT_BYTES)
    view_memory(salt, 2, np.int64)[0], view_memory(salt, 2, np.int64)[1] = destination, 0
    message = (state.buffer + TAG_BYTES, size - TAG_BYTES)
    arguments = (target, TAG_BYTES, *message, state.key, state.key_bytes, salt, 0)
    return bool(_call_function(state.hash_function, arguments) == 0)


@compile_cached
def write_packet(
    transport: int,
    destination: int,
    kind: int,
    arrival_time: float,
    now: float,
    coding: tuple[int, int, int],
    body: Any,
) -> int:
    """Write a packet to the buffer, and return its size. coding has the header's last three fields."""
    state, header, size = (
        view_transport(transport),
        view_packet_header(transport),
        PACKET_HEADER_BYTES + len(body),
    )
    if size > MAX_PACKET_BYTES:
        raise ValueError("the size of the packet exceeds MAX_PACKET_BYTES")
    header.kind, header.source = kind, state.node_id
    header.arrival_time, header.delay_s = arrival_time, arrival_time - now
    header.payload_number, header.payload_bytes, header.symbol_bytes = coding
    copy_memory(state.buffer + PACKET_HEADER_BYTES, get_data_address(body), len(body))
    if not _write_tag(transport, destination, size, state.buffer):
        raise ValueError("key_bytes is invalid for BLAKE2b")
    return size


@compile_cached
def send_whole_payload(
    transport: int, peer: int, kind: int, arrival_time: float, now: float, payload: Any
) -> None:
    """An unreachable host or a full buffer loses the payload, as the network may."""
    state, coding = view_transport(transport), (0, len(payload), 0)
    size = write_packet(transport, view_peer(peer).node_id, kind, arrival_time, now, coding, payload)
    send_message(
        state.descriptor, state.buffer, size, 0, peer + _SOCKET_ADDRESS_OFFSET, _SOCKET_ADDRESS_BYTES
    )


@compile_cached
def receive_packet(transport: int) -> int:
    """Read a packet into the buffer. Return the size of its body, NO_PACKET or INVALID_PACKET."""
    state, message = view_transport(transport), allocate_stack(88 + _CONTROL_BYTES)
    vector, tag, control = message + 56, message + 72, message + 88
    fields = view_memory(message, 9, np.int64)  # struct msghdr, then struct iovec
    for index, value in enumerate(
        (0, 0, vector, 1, control, _CONTROL_BYTES, 0, state.buffer, MAX_PACKET_BYTES)
    ):
        fields[index] = value
    size: int = receive_message(state.descriptor, message, 0)
    if size < 0:
        return NO_PACKET
    if size < PACKET_HEADER_BYTES or not fields[5] or not _write_tag(transport, state.node_id, size, tag):
        return INVALID_PACKET
    expected, actual = view_memory(tag, 2, np.uint64), view_memory(state.buffer, 2, np.uint64)
    if (expected[0] ^ actual[0]) | (expected[1] ^ actual[1]):  # In constant time.
        return INVALID_PACKET
    timestamp = view_memory(control + _CONTROL_BYTES - 16, 2, np.int64)  # struct timespec
    state.receive_wall_time, state.body_bytes = timestamp[0] + timestamp[1] * 1e-9, size - PACKET_HEADER_BYTES
    return size - PACKET_HEADER_BYTES


@compile_cached
def get_arrival_time(transport: int, wall_time: float, now: float, time_scale: float) -> float:
    """Return the received packet's emulated arrival time. Its delay counts from its receipt by the kernel."""
    header, age_s = (
        view_packet_header(transport),
        max(wall_time - view_transport(transport).receive_wall_time, 0.0),
    )
    # The sender's arrival_time bounds the effect of a step of the wall clock.
    return float(max(now - age_s / time_scale + header.delay_s, header.arrival_time))
