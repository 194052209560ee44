"""The client side of unary gRPC calls on one HTTP/2 connection (RFC 9113).

A general HTTP/2 library took half of a station's CPU (journal/store-throughput.md). This one sends a call
in one write. It uses no compression, priorities or server push, and its receive windows are the largest.
"""

import asyncio
import struct
from collections import deque
from dataclasses import dataclass, field
from functools import cache
from typing import cast
from urllib.parse import unquote

import hpack

MAX_STREAM_ID = 2**31 - 1
RECEIVE_WINDOW_BYTES = 2**31 - 1
_DEFAULT_WINDOW_BYTES = 65_535
_MAX_FRAME_BYTES = 16_384
"""Every server accepts this payload size."""
_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_FRAME_HEADER = struct.Struct(">IBI")
"""The payload size and the type in one word, the flags, and the stream id."""
_MESSAGE_HEADER = struct.Struct(">BI")
"""Whether the message is compressed, and its size."""
_SETTING = struct.Struct(">HI")

_DATA, _HEADERS, _RST_STREAM, _SETTINGS, _PING, _GOAWAY, _WINDOW_UPDATE, _CONTINUATION = (
    0,
    1,
    3,
    4,
    6,
    7,
    8,
    9,
)
_ACK, _END_STREAM, _END_HEADERS, _PADDED, _PRIORITY = 1, 1, 4, 8, 32
_ENABLE_PUSH, _MAX_CONCURRENT_STREAMS, _INITIAL_WINDOW_SIZE = 2, 3, 4
_CANCEL_CODE = 8
_PRIORITY_BYTES = 5
_UINT31_MASK = 2**31 - 1

Headers = tuple[tuple[str, str], ...]


class CallFailedError(Exception):
    def __init__(self, reason: str, is_repeatable: bool) -> None:
        super().__init__(reason)
        self.is_repeatable = is_repeatable
        """Whether the call failed before its timeout, and before any of the request message was sent."""


@dataclass(eq=False, slots=True)
class Call:
    header_block: bytes
    unsent_data: memoryview
    outcome: asyncio.Future[bytes | CallFailedError]
    stream_id: int = 0
    """0 until the headers are sent."""
    window_offset: int = 0
    """The stream's send window, less the server's INITIAL_WINDOW_SIZE."""
    reply_headers: dict[str, str] = field(default_factory=dict)
    """Includes the trailers."""
    reply_data: bytearray = field(default_factory=bytearray)


class GrpcProtocol(asyncio.Protocol):
    """Calls wait for the server's first SETTINGS, and then for its limits on streams and bytes."""

    def __init__(self) -> None:
        self.accepts_calls = True
        self.closed = asyncio.get_running_loop().create_future()
        self._transport: asyncio.Transport | None = None
        self._input = bytearray()
        self._output: list[bytes] = []
        self._waiting_calls: deque[Call] = deque()
        self._open_calls: dict[int, Call] = {}
        self._call_count = 0
        self._last_stream_id = -1
        self._server_settings = {_MAX_CONCURRENT_STREAMS: MAX_STREAM_ID}
        self._has_server_settings = False
        self._send_window = _DEFAULT_WINDOW_BYTES
        self._consumed_bytes = 0
        """Of the connection's receive window."""
        self._header_decoder = hpack.Decoder()
        self._header_block = b""
        self._header_flags = 0

    def start_call(self, headers: Headers, message: bytes) -> Call:
        """Requires accepts_calls. The caller must cancel the call if it stops waiting for the outcome."""
        data = memoryview(_MESSAGE_HEADER.pack(0, len(message)) + message)
        call = Call(_encode_headers(headers), data, asyncio.get_running_loop().create_future())
        self._waiting_calls.append(call)
        self._call_count += 1
        self.accepts_calls = 2 * self._call_count + 1 <= MAX_STREAM_ID
        self._send_frames()
        return call

    def cancel_call(self, call: Call, reason: str) -> None:
        """End a call that has no reply yet, and then accept no further ones."""
        if self._open_calls.pop(call.stream_id, None):
            self._add_frame(_RST_STREAM, 0, call.stream_id, _CANCEL_CODE.to_bytes(4))
        elif call in self._waiting_calls:
            self._waiting_calls.remove(call)
        else:
            return
        _set_outcome(call, CallFailedError(reason, is_repeatable=False))
        self.close_after_calls()

    def close_after_calls(self) -> None:
        self.accepts_calls = False
        self._send_frames()

    def abort_connection(self, reason: str) -> None:
        self.accepts_calls = False
        for call in [*self._open_calls.values(), *self._waiting_calls]:
            _set_outcome(call, CallFailedError(reason, is_repeatable=not call.stream_id))
        self._open_calls.clear()
        self._waiting_calls.clear()
        if not self.closed.done():
            self.closed.set_result(None)
        if self._transport is not None:
            self._transport.abort()
            self._transport = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        settings = _SETTING.pack(_ENABLE_PUSH, 0) + _SETTING.pack(_INITIAL_WINDOW_SIZE, RECEIVE_WINDOW_BYTES)
        self._output.append(_PREFACE)
        self._add_frame(_SETTINGS, 0, 0, settings)
        self._add_frame(_WINDOW_UPDATE, 0, 0, (RECEIVE_WINDOW_BYTES - _DEFAULT_WINDOW_BYTES).to_bytes(4))
        self._send_frames()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.abort_connection(f"Connection lost: {exc}" if exc else "Connection lost")

    def data_received(self, data: bytes) -> None:
        self._input += data
        try:
            while len(self._input) >= _FRAME_HEADER.size:
                word, flags, stream_id = _FRAME_HEADER.unpack_from(self._input)
                size, frame_type = divmod(word, 256)
                if size > _MAX_FRAME_BYTES:
                    raise ValueError(f"a frame has {size} bytes, expected at most {_MAX_FRAME_BYTES}")
                if len(self._input) < (end := _FRAME_HEADER.size + size):
                    break
                payload = bytes(self._input[_FRAME_HEADER.size : end])
                del self._input[:end]
                self._handle_frame(frame_type, flags, stream_id & _UINT31_MASK, payload)
        except (ValueError, IndexError, struct.error, hpack.HPACKError) as error:
            self.abort_connection(f"the reply is not valid HTTP/2: {error}")
        self._send_frames()

    def _handle_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        call = self._open_calls.get(stream_id)
        if frame_type == _DATA:
            self._handle_data(call, flags, payload)
        elif frame_type in (_HEADERS, _CONTINUATION):
            self._handle_headers(call, frame_type, flags, payload)
        elif frame_type == _WINDOW_UPDATE and not stream_id:
            self._send_window += int.from_bytes(payload) & _UINT31_MASK
        elif frame_type == _WINDOW_UPDATE and call:
            call.window_offset += int.from_bytes(payload) & _UINT31_MASK
        elif frame_type == _SETTINGS and not flags & _ACK:
            self._server_settings.update(_SETTING.iter_unpack(payload))
            self._has_server_settings = True
            self._add_frame(_SETTINGS, _ACK, 0, b"")
        elif frame_type == _PING and not flags & _ACK:
            self._add_frame(_PING, _ACK, 0, payload)
        elif frame_type == _RST_STREAM and call:
            del self._open_calls[stream_id]
            self.accepts_calls = False
            reason = f"the server reset the stream with error code {int.from_bytes(payload)}"
            _set_outcome(call, CallFailedError(reason, is_repeatable=False))
        elif frame_type == _GOAWAY:
            self.abort_connection(f"the server sent GOAWAY with error code {int.from_bytes(payload[4:8])}")

    def _handle_data(self, call: Call | None, flags: int, payload: bytes) -> None:
        self._consumed_bytes += len(payload)
        if self._consumed_bytes > RECEIVE_WINDOW_BYTES // 2:
            self._add_frame(_WINDOW_UPDATE, 0, 0, self._consumed_bytes.to_bytes(4))
            self._consumed_bytes = 0
        if call:
            call.reply_data += _remove_padding(flags, payload)
            if flags & _END_STREAM:
                self._finish_call(call)

    def _handle_headers(self, call: Call | None, frame_type: int, flags: int, payload: bytes) -> None:
        """The block of a cancelled call is decoded too, because it can change the decoder's table."""
        if frame_type == _HEADERS:
            self._header_flags = flags
            self._header_block = _remove_padding(flags, payload)[
                _PRIORITY_BYTES if flags & _PRIORITY else 0 :
            ]
        else:
            self._header_block += payload
        if flags & _END_HEADERS:
            headers = cast(Headers, self._header_decoder.decode(self._header_block))
            if call:
                call.reply_headers.update(headers)
                if self._header_flags & _END_STREAM:
                    self._finish_call(call)

    def _finish_call(self, call: Call) -> None:
        del self._open_calls[call.stream_id]
        if call.unsent_data:
            self._add_frame(_RST_STREAM, 0, call.stream_id, _CANCEL_CODE.to_bytes(4))
        _set_outcome(call, _decode_reply(call.reply_headers, call.reply_data))

    def _send_frames(self) -> None:
        """Send all that the server's limits allow, and close a connection that has no further use."""
        max_count = self._server_settings[_MAX_CONCURRENT_STREAMS] if self._has_server_settings else 0
        while self._waiting_calls and len(self._open_calls) < max_count:
            call = self._waiting_calls.popleft()
            call.stream_id = self._last_stream_id = self._last_stream_id + 2
            self._open_calls[call.stream_id] = call
            self._add_frame(_HEADERS, _END_HEADERS, call.stream_id, call.header_block)
        for call in self._open_calls.values():
            if call.unsent_data:
                self._add_data_frames(call)
        if self._output and self._transport is not None:
            self._transport.write(b"".join(self._output))
            self._output.clear()
        if not (self.accepts_calls or self._open_calls or self._waiting_calls):
            self.abort_connection("the connection has no calls")

    def _add_data_frames(self, call: Call) -> None:
        initial_window = self._server_settings.get(_INITIAL_WINDOW_SIZE, _DEFAULT_WINDOW_BYTES)
        while True:
            window = min(self._send_window, initial_window + call.window_offset)
            if (size := min(len(call.unsent_data), _MAX_FRAME_BYTES, window)) <= 0:
                return
            payload, call.unsent_data = bytes(call.unsent_data[:size]), call.unsent_data[size:]
            self._send_window -= size
            call.window_offset -= size
            self._add_frame(_DATA, 0 if call.unsent_data else _END_STREAM, call.stream_id, payload)

    def _add_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        self._output += _FRAME_HEADER.pack(256 * len(payload) + frame_type, flags, stream_id), payload


@cache
def _encode_headers(headers: Headers) -> bytes:
    """The block adds nothing to the server's table, so it is the same for every call and connection."""
    return hpack.Encoder().encode([hpack.NeverIndexedHeaderTuple(*each) for each in headers], huffman=False)


def _remove_padding(flags: int, payload: bytes) -> bytes:
    return payload[1 : len(payload) - payload[0]] if flags & _PADDED else payload


def _decode_reply(headers: dict[str, str], data: bytearray) -> bytes | CallFailedError:
    message = bytes(data[_MESSAGE_HEADER.size :])
    if (status := headers.get("grpc-status")) is None:
        reason = f"the reply has the HTTP status {headers.get(':status')}, and no grpc-status"
    elif status != "0":
        reason = unquote(headers.get("grpc-message") or f"grpc-status is {status}")
    elif data.startswith(_MESSAGE_HEADER.pack(0, len(message))):
        return message
    else:
        reason = f"the reply's {len(data)} bytes are not one uncompressed message"
    return CallFailedError(reason, is_repeatable=False)


def _set_outcome(call: Call, outcome: bytes | CallFailedError) -> None:
    if not call.outcome.cancelled():
        call.outcome.set_result(outcome)
