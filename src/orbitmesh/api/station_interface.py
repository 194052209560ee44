"""The part of a station that the HTTP API uses."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, Protocol

from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.streams import RequestPredicate, StreamError, StreamListener, StreamRequest


class StreamService(Protocol):
    def create_stream(
        self,
        request: StreamRequest,
        listener: StreamListener,
        model: str | None = None,
        elapsed_s: float = 0.0,
    ) -> Cancellable: ...

    def resume_stream(
        self,
        stream_id: str,
        scope: str,
        starting_after: int,
        listener: StreamListener,
        is_read_only: RequestPredicate | None = None,
        elapsed_s: float = 0.0,
    ) -> Cancellable: ...

    def delete_stream(
        self,
        stream_id: str,
        scope: str,
        callback: Callable[[StreamError | None], None],
        should_erase: bool = False,
    ) -> None: ...

    def renew_stream(self, stream_id: str) -> None: ...

    def release_stream(self, stream_id: str, request: StreamRequest) -> None: ...

    def find_request(
        self, scope: str, idempotency_key: str, callback: Callable[[StreamRequest | StreamError | None], None]
    ) -> None: ...


class ModelService(Protocol):
    @property
    def is_loaded(self) -> bool: ...

    def list_names(self) -> list[str]: ...

    def find_model_name(self, model: str) -> str | None: ...


class ClockService(Protocol):
    def list_recent_times(self, max_age_s: float) -> list[float]: ...


class StationInterface(Protocol):
    @property
    def environment(self) -> Environment: ...

    @property
    def clocks(self) -> ClockService: ...

    @property
    def models(self) -> ModelService: ...

    @property
    def streams(self) -> StreamService: ...

    @property
    def accounts(self) -> AccountTable: ...

    @property
    def tokenizer(self) -> Tokenizer: ...

    @property
    def context(self) -> NodeContext: ...

    def find_unavailable_reason(self) -> str | None: ...

    def track_request(self) -> AbstractContextManager[None]: ...

    def get_counts(self) -> dict[str, Any]: ...
