"""The routes of a station's API, and the conversion of exceptions to OpenAI-shaped errors."""

from collections.abc import Sequence

from fastapi import FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException
from starlette.middleware.cors import CORSMiddleware

from orbitmesh.api.batch.endpoints import BatchEndpoints
from orbitmesh.api.batch.runner import BatchRunner
from orbitmesh.api.endpoints import Endpoints
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.request_limiter import RequestLimiter
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.http_codes import RESULT_EVENTS_HEADER


def create_app(
    station: StationInterface, endpoints: Endpoints, allowed_origins: Sequence[str]
) -> tuple[FastAPI, BatchRunner]:
    """Create the API of a station that runs on the same event loop, and the runner of its batches."""
    app = FastAPI(openapi_url=None, redirect_slashes=False)
    for path in ("/v1/chat/completions", "/v1/completions"):
        app.post(path)(endpoints.create_completion)
        app.get(path + "/{completion_id}")(endpoints.resume_completion)
        app.delete(path + "/{completion_id}")(endpoints.delete_completion)
    app.post("/v1/responses")(endpoints.create_completion)
    app.get("/v1/responses/{completion_id}")(endpoints.resume_completion)
    app.delete("/v1/responses/{completion_id}")(endpoints.delete_completion)
    app.post("/v1/responses/{completion_id}/cancel")(endpoints.cancel_response)
    app.get("/v1/models/{model_id:path}")(endpoints.get_model)
    app.api_route("/v1/models", methods=["GET", "HEAD"])(endpoints.list_models)
    app.post("/tokenize")(endpoints.tokenize_prompt)
    app.post("/detokenize")(endpoints.detokenize_tokens)
    batch_endpoints = BatchEndpoints(station, endpoints)
    batch_endpoints.add_routes(app)
    # HAProxy checks with OPTIONS by default, and uptime monitors with HEAD.
    app.api_route("/health", methods=["GET", "HEAD", "OPTIONS"])(endpoints.check_health)
    app.api_route("/metrics", methods=["GET", "HEAD"])(endpoints.render_metrics)

    async def handle_exception(request: Request, exception: Exception) -> Response:
        error = _convert_exception(request, exception)
        endpoints.metrics.count_error(error.code)
        return error.create_response()

    for exception_type in (ApiError, DamagedValueError, RequestValidationError, HTTPException, Exception):
        app.add_exception_handler(exception_type, handle_exception)
    app.add_middleware(RequestLimiter, station=station, metrics=endpoints.metrics)
    if allowed_origins:
        app.add_middleware(
            CORSMiddleware,
            allow_origins=allowed_origins,
            allow_methods=["GET", "POST", "DELETE"],
            allow_headers=["*"],
            expose_headers=["Retry-After", "X-Stream-Id", RESULT_EVENTS_HEADER],
        )
    return app, batch_endpoints.runner


def _convert_exception(request: Request, exception: Exception) -> ApiError:
    if isinstance(exception, ApiError):
        return exception
    if isinstance(exception, DamagedValueError):
        return ApiError("file_damaged", f"The saved file or batch cannot be read: {exception}.")
    if isinstance(exception, RequestValidationError):
        detail = exception.errors()[0]
        parameter = detail["loc"][-1]
        return ApiError("invalid_value", f"{parameter}={detail['input']!r}: {detail['msg']}.", parameter)
    if isinstance(exception, HTTPException):
        code = "method_not_allowed" if exception.status_code == 405 else "unknown_url"
        return ApiError(code, f"{request.method} {request.url.path} is not part of this API.")
    return ApiError("internal_error", "The station failed to handle the request; see its log.")
