"""One blocking request to the admin API."""

from typing import Any


def request_admin_api(
    admin_url: str,
    path: str,
    body: dict[str, Any] | None = None,
    method: str | None = None,
    wait_s: float = 0.0,
) -> Any:
    """method defaults to GET, or POST with a body. Raises UsageError if the request fails."""
    import asyncio

    import aiohttp

    from orbitmesh.bench.clients.admin import AdminClient

    async def send_request() -> Any:
        async with aiohttp.ClientSession() as session:
            return await AdminClient(session, admin_url, wait_s).request_json(path, body, method=method)

    return asyncio.run(send_request())
