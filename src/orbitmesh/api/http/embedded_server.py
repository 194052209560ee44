"""An HTTP server on the event loop of a process that has other work."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Iterator
from functools import partial
from typing import Any

import uvicorn
from starlette.types import ASGIApp

from orbitmesh.api.http.socket_sharing import SocketSharing

MAX_ACCEPT_COUNT = 4
"""Per iteration of the event loop. The other connections wait in the kernel's backlog."""
LISTEN_BACKLOG = 4096


class EmbeddedServer(uvicorn.Server):
    """Leaves signal handling to the process that hosts the server."""

    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        yield

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup(sockets)
        for listening_socket in sockets or ():
            listening_socket.listen(LISTEN_BACKLOG)  # asyncio uses one value for both limits.


def _should_log_record(record: logging.LogRecord) -> bool:
    """uvicorn logs the cancellation of a pending request at shutdown as the application's exception."""
    if not (record.exc_info and isinstance(record.exc_info[1], asyncio.CancelledError)):
        return True
    task = asyncio.current_task()
    return not (task and task.cancelling())


async def serve_app(
    app: ASGIApp,
    listening_socket: socket.socket | None,
    http: Any = "h11",
    sharing: SocketSharing | None = None,
    **options: Any,
) -> None:
    """Serve until canceled. http and options are arguments of uvicorn.Config.

    The parser is h11, because httptools drops the body of a request that offers an upgrade to HTTP/2.
    """
    logging.getLogger("uvicorn.error").addFilter(_should_log_record)
    config = uvicorn.Config(
        app,
        http=http,
        backlog=MAX_ACCEPT_COUNT,
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="error",  # Any client could cause a warning with each request.
        access_log=False,
        proxy_headers=False,
        **options,
    )
    server = EmbeddedServer(config)
    coroutines = [server.serve([listening_socket] if listening_socket else [])]
    if sharing:
        create_protocol = partial(http, config=config, server_state=server.server_state, app_state={})
        coroutines.append(sharing.share_sockets(create_protocol))
    await asyncio.gather(*coroutines)
