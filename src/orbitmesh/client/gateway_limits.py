"""Divides the gateway's open requests and buffers, although only a station can check an API key."""

import asyncio
import contextlib
import resource
from collections import Counter
from collections.abc import Iterator

from starlette.requests import Request

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.authentication import ANONYMOUS_CLIENT
from orbitmesh.api.http.fair_sharing import exceeds_fair_share

MAX_REQUEST_COUNT = 896
"""One API key gets at most half of them."""
MAX_ACCEPTED_KEY_COUNT = 4096
MAX_INCOMPLETE_BODY_BYTES = 256 * 1024 * 1024
_RESERVED_DESCRIPTOR_COUNT = 32


class RequestPool:
    """A client is the digest of a key. All keys that no station has accepted share as one client."""

    def __init__(self) -> None:
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        station_socket_count = descriptor_limit - limits.get_max_socket_count() - _RESERVED_DESCRIPTOR_COUNT
        self._capacity = min(MAX_REQUEST_COUNT, station_socket_count)
        self._counts: Counter[str] = Counter()
        self._accepted_clients: dict[str, None] = {}
        """The least recently accepted is first."""

    def record_verdict(self, client: str, is_accepted: bool) -> None:
        self._accepted_clients.pop(client, None)
        if is_accepted:
            self._accepted_clients[client] = None
        if len(self._accepted_clients) > MAX_ACCEPTED_KEY_COUNT:
            del self._accepted_clients[next(iter(self._accepted_clients))]

    @contextlib.contextmanager
    def reserve_request(self, client: str) -> Iterator[None]:
        held_count = self._counts[client]
        if not self._has_own_share(client):
            held_count = sum(count for other, count in self._counts.items() if not self._has_own_share(other))
        if exceeds_fair_share(held_count, 1, self._capacity - self._counts.total()):
            message = (
                f"This client holds its share of {held_count} open requests at the gateway; retry later."
            )
            raise ApiError("too_many_connections", message)
        self._counts[client] += 1
        try:
            yield
        finally:
            self._counts -= Counter([client])

    def _has_own_share(self, client: str) -> bool:
        return client == ANONYMOUS_CLIENT or client in self._accepted_clients


class BodyReader:
    """At its limit it drops the largest incomplete body. Refusing new ones would let those block them."""

    def __init__(self) -> None:
        self._bodies: dict[asyncio.Timeout, bytearray] = {}
        self._byte_count = 0

    async def read_body(self, request: Request) -> bytes:
        try:
            async with asyncio.timeout(None) as timeout:
                return await self._receive_body(request, timeout)
        except TimeoutError:
            message = "Too many incomplete bodies fill the gateway's buffers; retry later."
            raise ApiError("too_many_connections", message) from None

    async def _receive_body(self, request: Request, timeout: asyncio.Timeout) -> bytes:
        body = self._bodies[timeout] = bytearray()
        try:
            async for data in request.stream():
                body += data
                self._byte_count += len(data) * (timeout in self._bodies)
                if len(body) > limits.MAX_BODY_BYTES:
                    message = f"The body exceeds the limit of {limits.MAX_BODY_BYTES} bytes."
                    raise ApiError("body_too_large", message)
                while self._byte_count > MAX_INCOMPLETE_BODY_BYTES:
                    largest = max(self._bodies, key=lambda other: len(self._bodies[other]))
                    self._release_body(largest)
                    largest.reschedule(0)
            return bytes(body)
        finally:
            self._release_body(timeout)

    def _release_body(self, timeout: asyncio.Timeout) -> None:
        self._byte_count -= len(self._bodies.pop(timeout, b""))
