"""Calls to etcd's JSON gateway, with failover between members."""

import asyncio
import random
from collections.abc import Sequence
from typing import Any

import aiohttp
import msgspec

from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import StoreFullError, StoreUnavailableError

CALL_TIMEOUT_S = 1.5
"""Longer than an election, and short enough to try every member before a stream times out."""

_HEADERS = {"Grpc-Metadata-Hasleader": "true"}
"""A member without a leader then fails at once, instead of queueing the call."""


class EtcdGateway:
    def __init__(
        self, addresses: Sequence[str], tls: TlsFiles | None, timeout_s: float | None = None
    ) -> None:
        self._timeout_s = timeout_s or CALL_TIMEOUT_S
        self._addresses = addresses
        self._scheme = "https" if tls else "http"
        self._ssl_context = tls.create_client_context() if tls else None
        self._member_index = random.randrange(len(addresses))
        self._session: aiohttp.ClientSession | None = None

    async def call_method(
        self,
        method: str,
        arguments: dict[str, Any],
        timeout_s: float | None = None,
        *,
        requires_leader: bool = True,
    ) -> Any:
        """Post arguments (bytes become base64) to /v3/METHOD, and return the decoded reply.

        A failure makes the next member the current one. The call is repeated there only if it was
        never sent, because a repeated transaction could report that its own write made it fail.
        """
        if self._session is None:
            connector = aiohttp.TCPConnector(ssl=self._ssl_context or True)
            self._session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())
        body = msgspec.json.encode(arguments)
        headers = _HEADERS if requires_leader else None
        first_index = self._member_index
        for offset in range(len(self._addresses)):
            index = (first_index + offset) % len(self._addresses)
            url = f"{self._scheme}://{self._addresses[index]}/v3/{method}"
            try:
                # aiohttp's own timeout swallows a cancellation that coincides with it.
                async with (
                    asyncio.timeout(timeout_s or self._timeout_s),
                    self._session.post(url, data=body, headers=headers, allow_redirects=False) as response,
                ):
                    payload = await response.read()
                if response.status == 200:
                    return msgspec.json.decode(payload)
                failure: object = payload[:200].decode(errors="replace")
            except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
                failure = error
            if self._member_index == index:
                self._member_index = (index + 1) % len(self._addresses)
            if not isinstance(failure, aiohttp.ClientConnectorError):
                break
        if "database space exceeded" in str(failure):
            raise StoreFullError("the store is full (database space exceeded) until streams expire")
        raise StoreUnavailableError(f"etcd call {url} failed: {str(failure) or repr(failure)}")

    async def aclose(self) -> None:
        if self._session is not None:
            await self._session.close()


async def request_peer_port(peer_url: str, path: str, tls: TlsFiles) -> Any:
    """Return the JSON at path. Unlike a member's client port, its peer port answers without a quorum."""
    try:
        async with (
            asyncio.timeout(CALL_TIMEOUT_S),
            aiohttp.ClientSession() as session,
            session.get(f"{peer_url}{path}", ssl=tls.create_client_context()) as response,
        ):
            return msgspec.json.decode(await response.read())
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
        raise StoreUnavailableError(
            f"the member at {peer_url}, whose log it needs, does not answer; "
            "if that one cannot start from its disk, delete its directory"
        ) from error
