"""gRPC calls to one etcd member, which share one HTTP/2 connection."""

import asyncio
import ssl
from functools import partial
from typing import Any

from google.protobuf.message import DecodeError

from orbitmesh.store.etcd.grpc_protocol import CallFailedError, GrpcProtocol, Headers
from orbitmesh.store.etcd.messages import get_method

_LEADER_HEADERS = (("hasleader", "true"),)
"""A member without a leader then fails at once, instead of queueing the call."""


class MemberConnection:
    """Connects at the first call, and again after each call that the member has not answered.

    After a partition, the previous connection could wait for TCP's retransmission timer for minutes.
    """

    def __init__(self, address: str, ssl_context: ssl.SSLContext | None) -> None:
        host, _, port = address.rpartition(":")
        self._address, self._host, self._port = address, host.strip("[]"), int(port)
        self._ssl_context = ssl_context
        self._protocol: GrpcProtocol | None = None

    async def call_method(
        self, method: str, arguments: dict[str, Any], timeout_s: float, requires_leader: bool
    ) -> Any:
        """Return the reply. Raises CallFailedError."""
        path, request_class, reply_class = get_method(method)
        request = request_class(**arguments).SerializeToString()
        if self._protocol is None or not self._protocol.accepts_calls:
            self._protocol = self._open_connection()
        protocol = self._protocol
        call = protocol.start_call(self._get_headers(path, requires_leader), request)
        cancel_call = partial(protocol.cancel_call, call, f"no reply within {timeout_s:g} s")
        timer = asyncio.get_running_loop().call_later(timeout_s, cancel_call)
        try:
            outcome = await call.outcome
        finally:
            timer.cancel()
            cancel_call()
        if isinstance(outcome, CallFailedError):
            raise outcome
        try:
            return reply_class.FromString(outcome)
        except DecodeError as error:
            raise CallFailedError(f"the reply is malformed: {error}", is_repeatable=False) from error

    def close(self) -> None:
        """The calls in progress continue, and the last of them closes the connection."""
        if self._protocol is not None:
            self._protocol.close_after_calls()

    def _get_headers(self, path: str, requires_leader: bool) -> Headers:
        return (
            (":method", "POST"),
            (":scheme", "https" if self._ssl_context else "http"),
            (":path", path),
            (":authority", self._address),
            ("te", "trailers"),
            ("content-type", "application/grpc"),
            *(_LEADER_HEADERS if requires_leader else ()),
        )

    def _open_connection(self) -> GrpcProtocol:
        protocol, loop = GrpcProtocol(), asyncio.get_running_loop()

        async def connect_protocol() -> None:
            try:
                await loop.create_connection(lambda: protocol, self._host, self._port, ssl=self._ssl_context)
            except (OSError, UnicodeError) as error:  # UnicodeError is from a malformed host name.
                protocol.abort_connection(str(error) or repr(error))

        task = loop.create_task(connect_protocol())
        protocol.closed.add_done_callback(lambda _: task.cancel())
        return protocol
