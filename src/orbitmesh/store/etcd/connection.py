"""gRPC calls to one etcd member, which share one HTTP/2 connection."""

import asyncio
import ssl
from collections import Counter
from typing import Any

from grpclib import GRPCError
from grpclib.client import Channel
from grpclib.const import Cardinality

from orbitmesh.store.etcd.messages import get_method

_LEADER_METADATA = {"hasleader": "true"}
"""A member without a leader then fails at once, instead of queueing the call."""


class CallFailedError(Exception):
    def __init__(self, reason: str, is_repeatable: bool) -> None:
        super().__init__(reason)
        self.is_repeatable = is_repeatable
        """Whether the call failed before its timeout, and before any of the request message was sent."""


class MemberConnection:
    """Connects at the first call, and again after each call that the member has not answered.

    After a partition, the previous connection could wait for TCP's retransmission timer for minutes.
    """

    def __init__(self, address: str, ssl_context: ssl.SSLContext | None) -> None:
        host, _, port = address.rpartition(":")
        self._host, self._port = host.strip("[]"), int(port)
        self._ssl_context = ssl_context
        self._channel: Channel | None = None
        self._call_counts: Counter[Channel] = Counter()
        """A replaced channel stays open until its last call has ended."""

    async def call_method(
        self, method: str, arguments: dict[str, Any], timeout_s: float, requires_leader: bool
    ) -> Any:
        """Return the reply. Raises CallFailedError."""
        path, request_class, reply_class = get_method(method)
        request, may_be_sent = request_class(**arguments), False
        channel = self._channel = self._channel or Channel(self._host, self._port, ssl=self._ssl_context)
        metadata = _LEADER_METADATA if requires_leader else None

        async def exchange_messages() -> Any:
            nonlocal may_be_sent
            async with channel.request(
                path, Cardinality.UNARY_UNARY, request_class, reply_class, metadata=metadata
            ) as stream:
                await stream.send_request()
                may_be_sent = True
                await stream.send_message(request, end=True)
                return await stream.recv_message()

        # grpclib interrupts a call by cancelling its task, which would disturb the caller's own cancellation.
        task = asyncio.create_task(exchange_messages())
        self._call_counts[channel] += 1
        task.add_done_callback(lambda _: self._end_call(channel, task))
        try:
            await asyncio.wait([task], timeout=timeout_s)
        finally:
            is_pending = task.cancel()
            is_answered = not is_pending and isinstance(task.exception(), GRPCError | None)
            if not is_answered and channel is self._channel:
                self.close()
        if is_pending:
            raise CallFailedError(f"no reply within {timeout_s:g} s", is_repeatable=False)
        if (error := task.exception()) is not None:
            reason = error.message if isinstance(error, GRPCError) else str(error)
            raise CallFailedError(reason or repr(error), is_repeatable=not may_be_sent) from error
        if task.result() is None:
            raise CallFailedError("the reply has no message", is_repeatable=False)
        return task.result()

    def close(self) -> None:
        """The calls in progress continue, and the last of them closes the connection."""
        channel, self._channel = self._channel, None
        if channel is not None and channel not in self._call_counts:
            channel.close()

    def _end_call(self, channel: Channel, task: asyncio.Task[Any]) -> None:
        if not task.cancelled():
            task.exception()  # asyncio would log it if the caller no longer waits.
        self._call_counts[channel] -= 1
        if not self._call_counts[channel]:
            del self._call_counts[channel]
            if channel is not self._channel:
                channel.close()
