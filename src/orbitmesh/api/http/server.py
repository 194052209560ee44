"""The HTTP server of a station."""

import asyncio
import socket
import sys
from collections.abc import Sequence
from functools import partial

from starlette.types import ASGIApp

from orbitmesh.api import limits
from orbitmesh.api.http.app import create_app
from orbitmesh.api.http.authentication import Authenticator
from orbitmesh.api.http.connection import EnterNode
from orbitmesh.api.http.embedded_server import serve_app
from orbitmesh.api.http.fair_sharing import LoopScheduler
from orbitmesh.api.http.protocol import LimitedHttpProtocol, SocketTable
from orbitmesh.api.station_interface import StationInterface

THREAD_SWITCH_INTERVAL_S = 0.0002
"""While the worker thread runs Python code, the event loop waits this long after each system call."""


async def serve_api(
    station: StationInterface,
    listening_socket: socket.socket,
    enter_node: EnterNode,
    time_scale: float,
    allowed_origins: Sequence[str] = (),
) -> None:
    """Serve until canceled."""
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    scheduler = LoopScheduler()
    app, batch_runner = create_app(station, scheduler, enter_node, time_scale, allowed_origins)
    batches = asyncio.create_task(batch_runner.run_batches())
    try:
        await serve_limited_app(app, listening_socket, Authenticator(station.accounts), scheduler)
    finally:
        batches.cancel()


async def serve_limited_app(
    app: ASGIApp, listening_socket: socket.socket, authenticator: Authenticator, scheduler: LoopScheduler
) -> None:
    """Serve until canceled, with the limits and timeouts that stations and the gateway share."""
    await serve_app(
        app,
        listening_socket,
        http=partial(LimitedHttpProtocol, authenticator, scheduler, SocketTable()),
        server_header=False,
        timeout_keep_alive=limits.IDLE_TIMEOUT_S,
        h11_max_incomplete_event_size=limits.MAX_HEADER_BYTES,
    )
