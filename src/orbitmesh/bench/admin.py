"""An asynchronous client of the admin API."""

from typing import Any

import aiohttp
import msgspec

from orbitmesh.errors import UsageError

ADMIN_TIMEOUT = aiohttp.ClientTimeout(total=60)


class AdminClient:
    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session = session
        self._url = url.rstrip("/")

    async def request_json(self, path: str, body: dict[str, Any] | None = None, **query: str) -> Any:
        """GET path, or POST body to it. Raises UsageError if the admin API is unreachable or declines."""
        method, url = "GET" if body is None else "POST", self._url + path
        try:
            async with self._session.request(
                method, url, json=body, params=query, timeout=ADMIN_TIMEOUT
            ) as response:
                if not response.ok:
                    raise UsageError(f"{method} {url}: {response.status} {(await response.text())[:300]}")
                return msgspec.json.decode(await response.read())
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise UsageError(
                f"{method} {url}: {type(error).__name__} {error}; "
                "give the admin URL that `orbitmesh up` printed"
            ) from error
