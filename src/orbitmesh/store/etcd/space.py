"""Measures how much of its quota etcd uses."""

import asyncio
import math
import re
import time

import aiohttp

from orbitmesh.protocol.transactions import StoreSpace
from orbitmesh.store.etcd.channel import CALL_TIMEOUT_S, EtcdChannel
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import StoreUnavailableError

ETCD_DEFAULT_QUOTA_BYTES = 2 * 2**30
QUOTA_LIFETIME_S = 60.0
"""A member can restart with another quota."""
_QUOTA_METRIC = re.compile(rb"^etcd_server_quota_backend_bytes ([0-9.e+]+)$", re.MULTILINE)
"""The gRPC API reports no quota before etcd 3.6. A disabled quota is negative, and does not match."""


class SpaceReader:
    def __init__(self, channel: EtcdChannel, tls: TlsFiles | None) -> None:
        self._channel = channel
        self._tls = tls
        self._quota_bytes = 0
        self._quota_time = -math.inf
        self._quota_lock = asyncio.Lock()

    async def read_space(self) -> StoreSpace:
        """Raises StoreUnavailableError."""
        status = await self._channel.call_method("Maintenance/Status", {})
        async with self._quota_lock:
            if time.monotonic() > self._quota_time + QUOTA_LIFETIME_S:
                self._quota_bytes, self._quota_time = await self._read_quota(), time.monotonic()
        return StoreSpace(self._quota_bytes, status.dbSizeInUse)

    async def _read_quota(self) -> int:
        """Return etcd's default if the address reports none, as when it serves only gRPC."""
        url = f"{'https' if self._tls else 'http'}://{self._channel.member_address}/metrics"
        context = self._tls.create_client_context() if self._tls else True
        try:
            async with (
                asyncio.timeout(CALL_TIMEOUT_S),
                aiohttp.ClientSession() as session,
                session.get(url, ssl=context, allow_redirects=False) as response,
            ):
                match = _QUOTA_METRIC.search(await response.read())
        except (TimeoutError, aiohttp.ClientConnectorError) as error:
            raise StoreUnavailableError(f"GET {url} failed: {error!r}") from error
        except aiohttp.ClientError:
            match = None
        return int(float(match[1])) if match else ETCD_DEFAULT_QUOTA_BYTES
