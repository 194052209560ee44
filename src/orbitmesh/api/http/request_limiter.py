"""The limit on concurrent requests."""

import contextlib

from starlette.types import ASGIApp, Receive, Scope, Send

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.authentication import ANONYMOUS_CLIENT
from orbitmesh.api.http.fair_sharing import FairPool
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.api.station_interface import StationInterface


class RequestLimiter:
    """ASGI middleware that passes send through unwrapped, so that it adds no work per chunk.

    Anonymous and refused requests are not counted: their sockets can be evicted instead.
    """

    def __init__(self, app: ASGIApp, station: StationInterface, metrics: StationMetrics) -> None:
        self._app = app
        self._station = station
        self._metrics = metrics
        self._requests = FairPool(limits.get_max_request_count(), "open requests")
        metrics.open_requests.set_function(lambda: self._requests.used_amount)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        client, app = scope["state"]["client"], self._app
        async with contextlib.AsyncExitStack() as stack:
            try:
                if client != ANONYMOUS_CLIENT:
                    stack.enter_context(self._requests.reserve_amount(client, 1))
                    stack.enter_context(self._station.track_request())
                    await stack.enter_async_context(scope["state"]["hold_socket"]())
            except ApiError as error:
                self._metrics.count_error(error.code)
                app = error.create_response()
            await app(scope, receive, send)
