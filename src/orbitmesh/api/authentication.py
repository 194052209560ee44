"""API keys and the scopes that they own."""

import hashlib
from collections.abc import Sequence

from fastapi import Request

from orbitmesh.api.errors import ApiError


def compute_scope(api_key: bytes) -> str:
    return hashlib.sha256(api_key).hexdigest()


class Authenticator:
    def __init__(self, api_keys: Sequence[str]) -> None:
        self._scopes = frozenset(compute_scope(api_key.encode()) for api_key in api_keys)

    def authenticate_request(self, request: Request) -> str:
        """Return the scope of the request's key. Without configured keys, all clients share one scope."""
        if not self._scopes:
            return ""
        scheme, _, api_key = request.headers.get("authorization", "").partition(" ")
        # Only digests are compared, so the time of the lookup reveals nothing about a key.
        scope = compute_scope(api_key.strip().encode("latin-1"))
        if scheme.lower() != "bearer" or scope not in self._scopes:
            raise ApiError("invalid_api_key", "Missing or wrong API key; send 'Authorization: Bearer KEY'.")
        return scope
