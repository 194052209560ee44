"""HTTP requests to a launcher, authenticated by the cluster key.

A request only reads state, and its reply is signed with it and its nonce, so replays achieve nothing.
"""

import hmac
import secrets
from collections.abc import Awaitable, Callable

import aiohttp
import msgspec
from aiohttp import web

from orbitmesh.runtime.host.cluster_file import Host

SIGNATURE_BYTES = 32
NONCE_BYTES = 16


async def send_signed_request(
    session: aiohttp.ClientSession, cluster_key: bytes, host: Host, path: str, body: bytes
) -> bytes:
    """Return the reply. Raises PermissionError if host has another key."""
    request = _sign_body(cluster_key, path.encode(), secrets.token_bytes(NONCE_BYTES) + body)
    url = f"http://{host.address}:{host.base_port}{path}"
    async with session.post(url, data=request, allow_redirects=False) as response:
        return _verify_body(cluster_key, b"reply" + request, await response.read())


def create_signed_route(
    cluster_key: bytes, path: str, create_reply: Callable[[bytes], Awaitable[bytes]]
) -> web.RouteDef:
    async def serve_request(request: web.Request) -> web.Response:
        signed_body = await request.read()
        try:
            reply = await create_reply(_verify_body(cluster_key, path.encode(), signed_body)[NONCE_BYTES:])
        except (PermissionError, msgspec.DecodeError):
            return web.Response(status=403)
        return web.Response(body=_sign_body(cluster_key, b"reply" + signed_body, reply))

    return web.post(path, serve_request)


def _sign_body(cluster_key: bytes, prefix: bytes, body: bytes) -> bytes:
    return hmac.digest(cluster_key, prefix + body, "sha256") + body


def _verify_body(cluster_key: bytes, prefix: bytes, signed_body: bytes) -> bytes:
    body = signed_body[SIGNATURE_BYTES:]
    if not hmac.compare_digest(signed_body, _sign_body(cluster_key, prefix, body)):
        raise PermissionError("the signature does not match the cluster key")
    return body
