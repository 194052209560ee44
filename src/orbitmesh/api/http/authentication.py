"""API keys, the scopes that they own, and the Idempotency-Key within a scope."""

import hashlib
from urllib.parse import unquote

from fastapi import Request

from orbitmesh.api.errors import ApiError
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.http_codes import KEY_ENCODING_HEADER

ANONYMOUS_CLIENT = "anonymous"
"""The client of monitoring requests, and of requests without a valid key. No scope has this value."""
MONITORING_PATHS = ("/health", "/metrics")


def compute_scope(api_key: bytes) -> str:
    return hashlib.sha256(api_key).hexdigest()


class Authenticator:
    def __init__(self, accounts: AccountTable) -> None:
        self._table = accounts

    def identify_client(self, path: str, authorization: bytes) -> str:
        """Return the key's scope, or ANONYMOUS_CLIENT. Without configured keys, the scope is empty."""
        if path in MONITORING_PATHS:
            return ANONYMOUS_CLIENT
        if (accounts := self._table.accounts) is None:
            return ""
        scheme, _, api_key = authorization.partition(b" ")
        # Only digests are compared, so the time of the lookup reveals nothing about a key.
        scope = compute_scope(api_key.strip())
        return scope if scheme.lower() == b"bearer" and scope in accounts else ANONYMOUS_CLIENT


def authenticate_request(request: Request) -> str:
    """Return the scope of the client that the HTTP protocol identified."""
    client: str = request.state.client
    if client == ANONYMOUS_CLIENT:
        raise ApiError("invalid_api_key", "Missing or wrong API key; send 'Authorization: Bearer KEY'.")
    return client


def get_idempotency_key(request: Request) -> str | None:
    """The result has no newline. The keys that a station derives for choices and batch lines have one."""
    key = request.headers.get("idempotency-key")
    if key and request.headers.get(KEY_ENCODING_HEADER) == "percent":
        key = unquote(key, encoding="latin-1")  # Starlette's encoding of headers.
    if key and "\n" in key:
        message = "Idempotency-Key decodes to a newline, which no header can hold; remove %0A."
        raise ApiError("invalid_value", message, "Idempotency-Key")
    return key
