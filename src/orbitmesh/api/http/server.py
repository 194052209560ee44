"""The HTTP server of a station."""

import asyncio
import socket
import sys
import time
from collections.abc import Sequence
from functools import partial

from starlette.types import ASGIApp

from orbitmesh.api import limits
from orbitmesh.api.background import BackgroundStreams
from orbitmesh.api.background_positions import PositionSlots, PositionTable, PrivateSlots
from orbitmesh.api.endpoints import Endpoints
from orbitmesh.api.http.app import create_app
from orbitmesh.api.http.authentication import Authenticator
from orbitmesh.api.http.connection import EnterNode
from orbitmesh.api.http.embedded_server import serve_app
from orbitmesh.api.http.fair_sharing import LoopScheduler
from orbitmesh.api.http.protocol import LimitedHttpProtocol, SocketTable
from orbitmesh.api.http.socket_sharing import NEED_TIMEOUT_S, SocketReceiver, SocketSharing
from orbitmesh.api.openai.choices import cancel_tasks
from orbitmesh.api.shared_metrics import SharedMetrics
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.protocol.http_codes import TIME_SCALE_HEADER

THREAD_SWITCH_INTERVAL_S = 0.0002
"""While the worker thread runs Python code, the event loop waits this long after each system call."""
WORKER_IDLE_TIMEOUT_S = 60.0


async def serve_api(
    station: StationInterface,
    listening_socket: socket.socket | None,
    enter_node: EnterNode,
    time_scale: float,
    allowed_origins: Sequence[str] = (),
    sharing: SocketSharing | None = None,
    shared_metrics: SharedMetrics | None = None,
    position_slots: PositionSlots | None = None,
) -> None:
    """Serve until canceled, or until a worker has been unused for WORKER_IDLE_TIMEOUT_S.

    A station with workers gives the last three arguments. A worker has no listening_socket and runs no batch.
    """
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    scheduler = LoopScheduler()
    positions = PositionTable(position_slots or PrivateSlots())
    endpoints = Endpoints(station, scheduler, enter_node, time_scale, shared_metrics, positions)
    app, batch_runner = create_app(station, endpoints, allowed_origins)
    authenticator = Authenticator(station.accounts)
    headers = [(TIME_SCALE_HEADER, str(time_scale))] if time_scale != 1 else []
    coroutines = [serve_limited_app(app, listening_socket, authenticator, scheduler, sharing, headers)]
    if isinstance(sharing, SocketReceiver):
        coroutines.append(_wait_until_unused(station, sharing, endpoints.context.background))
    else:
        coroutines.append(batch_runner.run_batches())
    coroutines.append(endpoints.context.background.maintain_leases(not isinstance(sharing, SocketReceiver)))
    if shared_metrics:
        coroutines.append(shared_metrics.publish_periodically(endpoints.collect_metrics))
    tasks = list(map(asyncio.create_task, coroutines))
    try:
        await next(asyncio.as_completed(tasks))
    finally:
        await cancel_tasks(tasks)


async def _wait_until_unused(
    station: StationInterface, receiver: SocketReceiver, background: BackgroundStreams
) -> None:
    use_time = time.monotonic()
    while time.monotonic() < use_time + WORKER_IDLE_TIMEOUT_S:
        await asyncio.sleep(NEED_TIMEOUT_S)
        if receiver.is_in_use or background.has_streams or station.get_counts()["stream_count"]:
            use_time = time.monotonic()


async def serve_limited_app(
    app: ASGIApp,
    listening_socket: socket.socket | None,
    authenticator: Authenticator,
    scheduler: LoopScheduler,
    sharing: SocketSharing | None = None,
    headers: Sequence[tuple[str, str]] = (),
) -> None:
    """Serve until canceled, with the limits and timeouts that stations and the gateway share.

    Every response gets headers.
    """
    await serve_app(
        app,
        listening_socket,
        http=partial(LimitedHttpProtocol, authenticator, scheduler, SocketTable(sharing or SocketSharing())),
        sharing=sharing,
        headers=list(headers),
        server_header=False,
        timeout_keep_alive=limits.IDLE_TIMEOUT_S,
        h11_max_incomplete_event_size=limits.MAX_HEADER_BYTES,
    )
