"""Calls to etcd, with failover between members."""

import asyncio
import random
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import aiohttp
import msgspec

from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import StoreFullError, StoreUnavailableError

if TYPE_CHECKING:
    from orbitmesh.store.etcd.connection import MemberConnection

CALL_TIMEOUT_S = 1.5
"""Longer than an election, and short enough to try every member before a stream times out."""


class EtcdChannel:
    def __init__(
        self, addresses: Sequence[str], tls: TlsFiles | None, timeout_s: float | None = None
    ) -> None:
        self._timeout_s = timeout_s or CALL_TIMEOUT_S
        self._addresses = addresses
        self._ssl_context = tls.create_client_context() if tls else None
        if self._ssl_context is not None:
            self._ssl_context.set_alpn_protocols(["h2"])
        self._member_index = random.randrange(len(addresses))
        self._connections: list[MemberConnection] = []

    @property
    def member_address(self) -> str:
        """The address that the next call tries first."""
        return self._addresses[self._member_index]

    async def call_method(
        self,
        method: str,
        arguments: dict[str, Any],
        timeout_s: float | None = None,
        *,
        requires_leader: bool = True,
    ) -> Any:
        """Call a method of messages.py with the request fields in arguments, and return the reply message.

        A failure makes the next member the current one. The call is repeated there only if it was
        never sent, because a repeated transaction could report that its own write made it fail.
        """
        # Only a process that calls etcd loads gRPC. Satellites inherit the launcher's modules.
        from orbitmesh.store.etcd.connection import CallFailedError, MemberConnection

        if not self._connections:
            self._connections = [MemberConnection(address, self._ssl_context) for address in self._addresses]
        first_index = self._member_index
        for offset in range(len(self._addresses)):
            index = (first_index + offset) % len(self._addresses)
            try:
                return await self._connections[index].call_method(
                    method, arguments, timeout_s or self._timeout_s, requires_leader
                )
            except CallFailedError as error:
                failure = error
            if self._member_index == index:
                self._member_index = (index + 1) % len(self._addresses)
            if not failure.is_repeatable:
                break
        if "database space exceeded" in str(failure):
            raise StoreFullError("the store is full (database space exceeded) until streams expire")
        raise StoreUnavailableError(f"etcd call {method} at {self._addresses[index]} failed: {failure}")

    async def aclose(self) -> None:
        for connection in self._connections:
            connection.close()


async def request_peer_port(peer_url: str, path: str, tls: TlsFiles) -> Any:
    """Return the JSON at path. Unlike a member's client port, its peer port answers without a quorum."""
    try:
        async with (
            asyncio.timeout(CALL_TIMEOUT_S),
            aiohttp.ClientSession() as session,
            session.get(peer_url + path, ssl=tls.create_client_context(), allow_redirects=False) as response,
        ):
            return msgspec.json.decode(await response.read())
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
        raise StoreUnavailableError(
            f"the member at {peer_url}, whose log it needs, does not answer; "
            "if that one cannot start from its disk, delete its directory"
        ) from error
