"""Error codes, their HTTP statuses and their OpenAI-shaped bodies."""

import re
from typing import Any

from fastapi.responses import JSONResponse

from orbitmesh.protocol.http_codes import STATUS_BY_CODE, get_retry_delay


class ApiError(Exception):
    """An error for the client. parameter names the request field that caused it, if any."""

    def __init__(self, code: str, message: str, parameter: str | None = None) -> None:
        super().__init__(message)
        self.code = code
        self.parameter = parameter
        self.status = STATUS_BY_CODE[code]
        self.is_temporary = self.status in (429, 503)

    def rename_parameters(self, new_names: dict[str, str]) -> "ApiError":
        """Return the error of a translated request in terms of the fields that the client sent."""
        message = re.sub(r"\w+", lambda word: new_names.get(word[0], word[0]), str(self))
        return ApiError(self.code, message, self.parameter and new_names.get(self.parameter, self.parameter))

    def create_body(self) -> dict[str, Any]:
        if self.status >= 500:
            error_type = "server_error"
        else:
            types = {401: "authentication_error", 403: "permission_error", 429: "rate_limit_error"}
            error_type = types.get(self.status, "invalid_request_error")
        return {
            "error": {"message": str(self), "type": error_type, "param": self.parameter, "code": self.code}
        }

    def create_response(self, **extra_fields: Any) -> JSONResponse:
        response = JSONResponse({"error": self.create_body()["error"] | extra_fields}, self.status)
        if self.is_temporary:
            response.headers["Retry-After"] = str(get_retry_delay(self.code))
        elif self.status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
        return response
