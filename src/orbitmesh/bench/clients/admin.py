"""An asynchronous client of the admin API."""

import asyncio
import logging
from typing import Any

import aiohttp
import msgspec

from orbitmesh.errors import UsageError

logger = logging.getLogger(__name__)

ADMIN_TIMEOUT_S = 60.0
RETRY_COUNT = 3
RETRY_DELAY_S = 2.0


class AdminClient:
    def __init__(self, session: aiohttp.ClientSession, url: str, wait_s: float = 0.0) -> None:
        """wait_s extends the timeout, for requests that wait on purpose."""
        self._timeout_s = ADMIN_TIMEOUT_S + wait_s
        self._session = session
        self._url = url.rstrip("/")

    async def request_json(
        self, path: str, body: dict[str, Any] | None = None, result_type: Any = Any, method: str | None = None
    ) -> Any:
        """method defaults to GET, or POST with a body. Raises UsageError if the request fails."""
        method, url = method or ("GET" if body is None else "POST"), self._url + path
        try:
            async with (
                asyncio.timeout(self._timeout_s),
                self._session.request(method, url, json=body, timeout=aiohttp.ClientTimeout()) as response,
            ):
                if not response.ok:
                    raise UsageError(f"{method} {url}: {response.status} {(await response.text())[:300]}")
                return msgspec.json.decode(await response.read(), type=result_type)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise UsageError(
                f"{method} {url}: {type(error).__name__} {error}; "
                "give the admin URL that `orbitmesh up` printed"
            ) from error

    async def get_with_retries(self, path: str) -> Any:
        for _ in range(RETRY_COUNT):
            try:
                return await self.request_json(path)
            except UsageError as error:
                logger.warning("retrying in %g s: %s", RETRY_DELAY_S, error)
                await asyncio.sleep(RETRY_DELAY_S)
        return await self.request_json(path)
