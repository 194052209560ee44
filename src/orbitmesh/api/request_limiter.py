"""The limit on concurrent requests."""

from starlette.types import ASGIApp, Receive, Scope, Send

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.metrics import StationMetrics

MONITORING_PATHS = ("/health", "/metrics")


class RequestLimiter:
    """ASGI middleware that passes send through unwrapped, so that it adds no work per chunk."""

    def __init__(self, app: ASGIApp, metrics: StationMetrics) -> None:
        self._app = app
        self._metrics = metrics
        self._request_count = 0
        metrics.open_requests.set_function(lambda: self._request_count)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != "http" or scope["path"] in MONITORING_PATHS:
            await self._app(scope, receive, send)
        elif self._request_count >= limits.MAX_REQUEST_COUNT:
            message = (
                f"This station has {self._request_count} open requests; retry later or use another station."
            )
            error = ApiError("too_many_connections", message)
            self._metrics.count_error(error.code)
            await error.create_response()(scope, receive, send)
        else:
            self._request_count += 1
            try:
                await self._app(scope, receive, send)
            finally:
                self._request_count -= 1
