"""An HTTP server on the event loop of a process that has other work."""

import contextlib
import socket
from collections.abc import Iterator
from typing import Any

import uvicorn
from fastapi import FastAPI


class EmbeddedServer(uvicorn.Server):
    """Leaves signal handling to the process that hosts the server."""

    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        yield


async def serve_app(app: FastAPI, listening_socket: socket.socket, **options: Any) -> None:
    """Serve until canceled. options are further arguments of uvicorn.Config."""
    config = uvicorn.Config(
        app,
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="warning",
        access_log=False,
        proxy_headers=False,
        **options,
    )
    await EmbeddedServer(config).serve([listening_socket])
