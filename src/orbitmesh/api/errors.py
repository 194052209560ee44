"""Error codes, their HTTP statuses and their OpenAI-shaped bodies."""

import re
from typing import Any

from fastapi.responses import JSONResponse

RETRY_AFTER_S = 2
OVERLOAD_RETRY_AFTER_S = 10
"""A slot is held for minutes, and each refusal costs the station a tokenization and two store writes."""

STATUS_BY_CODE = {
    "invalid_json": 400,
    "invalid_value": 400,
    "unsupported_value": 400,
    "context_length_exceeded": 400,
    "invalid_position": 400,
    "numeric_overflow": 400,
    "grammar_failed": 400,
    "invalid_api_key": 401,
    "unknown_url": 404,
    "model_not_found": 404,
    "stream_not_found": 404,
    "method_not_allowed": 405,
    "model_changed": 410,
    "stream_damaged": 410,
    "body_too_large": 413,
    "unsupported_encoding": 415,
    "idempotency_conflict": 422,
    "overloaded": 429,
    "too_many_connections": 429,
    "token_conflict": 500,
    "internal_error": 500,
    "no_lane_available": 503,
    "generation_stalled": 503,
    "context_lost": 503,
    "store_unavailable": 503,
    "slow_reader": 503,
    "not_ready": 503,
}


def get_retry_delay(code: str) -> int:
    return OVERLOAD_RETRY_AFTER_S if code == "overloaded" else RETRY_AFTER_S


class ApiError(Exception):
    """An error for the client. parameter names the request field that caused it, if any."""

    def __init__(self, code: str, message: str, parameter: str | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.parameter = parameter
        self.status = STATUS_BY_CODE[code]

    def rename_parameters(self, new_names: dict[str, str]) -> "ApiError":
        """Return the error of a translated request in terms of the fields that the client sent."""
        message = re.sub(r"\w+", lambda word: new_names.get(word[0], word[0]), str(self))
        return ApiError(self.code, message, self.parameter and new_names.get(self.parameter, self.parameter))

    def create_body(self) -> dict[str, Any]:
        if self.status >= 500:
            error_type = "server_error"
        else:
            types = {401: "authentication_error", 429: "rate_limit_error"}
            error_type = types.get(self.status, "invalid_request_error")
        return {
            "error": {"message": str(self), "type": error_type, "param": self.parameter, "code": self.code}
        }

    def create_response(self) -> JSONResponse:
        response = JSONResponse(self.create_body(), self.status)
        if self.status in (429, 503):
            response.headers["Retry-After"] = str(get_retry_delay(self.code))
        elif self.status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
        return response
