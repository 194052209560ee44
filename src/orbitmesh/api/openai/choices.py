"""A request with several choices, each of which is a durable stream of its own."""

import asyncio
import time
from collections.abc import Callable, Collection
from contextlib import ExitStack
from functools import partial
from typing import Any

import msgspec
from fastapi import Response
from msgspec.structs import replace
from starlette.types import Receive, Scope, Send

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.connection import Connection, StreamOpener
from orbitmesh.api.http.responses import BufferedResponse, ResponseContext, StreamReader, wait_for_disconnect
from orbitmesh.api.openai.completion_formatter import create_usage
from orbitmesh.api.openai.formatting import ID_PREFIXES, decode_options
from orbitmesh.api.openai.parsing import Generation
from orbitmesh.api.openai.sampling_fields import offset_seed
from orbitmesh.api.station_interface import StreamService
from orbitmesh.protocol.streams import StreamRequest

_CHOICE_FIELDS = ("epochs", "state_digests", "traces", "prompt_token_ids")
_CAPACITY_ERROR_CODES = ("overloaded", "rate_limit_exceeded")


class ChoicesResponse(Response):
    """Choice 0 is admitted or refused for the whole request. It holds the Idempotency-Key and sets the model.

    The other choices start after that, and wait for capacity. Any other error is the response, and suspends
    all streams.
    """

    def __init__(
        self,
        context: ResponseContext,
        client: str,
        streams: StreamService,
        generation: Generation,
        handle_admitted: Callable[[], None] = lambda: None,
    ) -> None:
        super().__init__()
        self._handle_admitted = handle_admitted
        self._context = context
        self._client = client
        self._streams = streams
        self._requests = generation.requests
        self._choices_per_prompt = generation.choices_per_prompt
        self._slots = asyncio.Semaphore(limits.MAX_RUNNING_CHOICE_COUNT)
        self._connections: dict[int, Connection] = {}
        """By choice index, the latest connection whose stream has started."""
        self.saved_streams: dict[int, tuple[str, StreamRequest]] = {}
        self._renewed_ids: set[str] = set()
        """The streams that were renewed in the current interval."""
        self._has_waited = False
        """Whether a choice has had to wait for capacity, so that the request is more than a replay."""
        self._is_admitted = asyncio.Event()
        self._highest_token_count = 0
        self._progress_time = time.monotonic()
        self._request_age_s = 0.0
        """Counts toward the deadline of the first connection."""

    def count_tokens(self) -> int:
        return sum(connection.token_count for connection in self._connections.values())

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        self._request_age_s = scope["state"]["measure_request_age"]()
        reader = asyncio.create_task(self.read_body())
        watcher = asyncio.create_task(wait_for_disconnect(receive))
        try:
            await asyncio.wait([reader, watcher], return_when=asyncio.FIRST_COMPLETED)
            if not reader.done():
                return
            response: Response = BufferedResponse(self._context, self._client, reader.result())
        except ApiError as error:
            self._context.metrics.count_error(error.code)
            response = self._create_error_response(error)
        finally:
            await cancel_tasks([reader, watcher])
        await response(scope, receive, send)

    async def read_body(self) -> bytes:
        """Generate every choice, and return the JSON of the response. Raises ApiError."""
        if len(self._requests) == 1:
            result = await self._read_result(0)
            return await self._context.worker.run_function(self._client, msgspec.json.encode, result)
        with ExitStack() as reservations:
            tasks = [
                asyncio.create_task(self._read_choice(index, reservations))
                for index in range(len(self._requests))
            ]
            renewer = asyncio.create_task(self._repeat_renewals())
            try:
                return msgspec.json.encode(self._merge_results(await asyncio.gather(*tasks)))
            finally:
                await cancel_tasks([*tasks, renewer])

    async def _repeat_renewals(self) -> None:
        while True:
            await asyncio.sleep(limits.CHOICE_RENEWAL_INTERVAL_S)
            self._renewed_ids.clear()
            self._renew_streams()

    def _renew_streams(self) -> None:
        """Keep the finished choices, and so the Idempotency-Key, while another waits or generates."""
        if self._has_waited or any(connection.is_live for connection in self._connections.values()):
            for stream_id, _ in self.saved_streams.values():
                if stream_id not in self._renewed_ids:
                    self._renewed_ids.add(stream_id)
                    self._context.enter_node(self._streams.renew_stream, stream_id)

    async def _read_result(self, index: int) -> dict[str, Any]:
        if index:
            await self._is_admitted.wait()
        async with self._slots:
            while (result := await self._read_stream(index)) is None:
                self._has_waited = True
                self._renew_streams()
                await asyncio.sleep(limits.CHOICE_RETRY_DELAY_S)
        return result

    async def _read_choice(self, index: int, reservations: ExitStack) -> dict[str, Any]:
        context, result = self._context, await self._read_result(index)
        choice = result["choices"][0] | {"index": index, "stream_id": result["id"]}
        choice |= {name: result.pop(name) for name in _CHOICE_FIELDS if name in result}
        data = await context.worker.run_function(self._client, msgspec.json.encode, choice)
        reservations.enter_context(context.buffers.reserve_amount(self._client, len(data)))
        return result | {"choices": [msgspec.Raw(data)]}

    async def _read_stream(self, index: int) -> dict[str, Any] | None:
        """Return the result of choice index, or None if it has to wait for capacity."""
        open_stream, age_s = self._create_opener(index), 0.0 if self.saved_streams else self._request_age_s
        with StreamReader(self._context, self._client, open_stream, request_age_s=age_s) as reader:
            connection = reader.connection
            connection.is_error_counted, connection.handle_live = False, self._renew_streams
            while not (connection.stream or connection.is_closed):
                await connection.wait_for_change()
            if connection.stream:
                self._connections[index], self.saved_streams[index] = connection, connection.stream
                self._check_model(index)
                self._renew_streams()
                self._is_admitted.set()
                self._handle_admitted()
            await reader.wait_for_status(is_streaming=False)
            if self.count_tokens() > self._highest_token_count:
                self._highest_token_count, self._progress_time = self.count_tokens(), time.monotonic()
            return None if self._may_retry(connection) else await reader.create_result()

    def _create_opener(self, index: int) -> StreamOpener:
        request = self._requests[index]
        if index in self.saved_streams:
            return partial(self._streams.resume_stream, self.saved_streams[index][0], request.scope, -1)
        if index == 0:
            return partial(self._streams.create_stream, request)
        first_id, first = self.saved_streams[0]
        # Requests that were saved without choice_count derived their choices' keys from the client's.
        key_prefix = first_id if first.choice_count > 1 else first.idempotency_key
        seed = (
            offset_seed(first.sampling.seed, index)
            if request.sampling.seed is None
            else request.sampling.seed
        )
        request = replace(
            request,
            # A header cannot hold a newline, so no client's key equals a derived one.
            idempotency_key=request.idempotency_key and f"{key_prefix}\n{index}",
            sampling=replace(request.sampling, seed=seed),
            first_choice_id=first_id,
        )
        return partial(self._streams.create_stream, request, model=first.model)

    def _check_model(self, index: int) -> None:
        """A request that was saved without choice_count can have streams of two models."""
        if self.saved_streams[index][1].model != self.saved_streams[0][1].model:
            message = f"Choices 0 and {index} were saved with different models; use a new Idempotency-Key."
            raise ApiError("model_changed", message)

    def _may_retry(self, connection: Connection) -> bool:
        """A choice that has tokens waits only while another generates, which keeps the 10 s promise."""
        error = connection.error
        if not (error and error.code in _CAPACITY_ERROR_CODES and self._is_admitted.is_set()):
            return False
        if any(other.is_live and not other.is_closed for other in self._connections.values()):
            return True
        timeout_s = (
            limits.CHOICE_RETRY_DELAY_S if connection.token_count else limits.CHOICE_ADMISSION_TIMEOUT_S
        )
        return time.monotonic() < self._progress_time + timeout_s

    def _create_error_response(self, error: ApiError) -> Response:
        """After the admission, name the streams, whose tokens count in the usage."""
        if not self.saved_streams:
            return error.create_response()
        prefix = ID_PREFIXES["chat" if decode_options(self._requests[0]).is_chat else "completions"]
        stream_ids = {index: prefix + stream_id for index, (stream_id, _) in self.saved_streams.items()}
        response = error.create_response(stream_ids=list(map(stream_ids.get, range(len(self._requests)))))
        response.headers["X-Stream-Id"] = stream_ids[0]
        return response

    def _merge_results(self, results: list[dict[str, Any]]) -> dict[str, Any]:
        """A prompt counts once in the usage, however many choices it has."""
        prompt_usages = [result["usage"] for result in results[:: self._choices_per_prompt]]
        prompt_count = sum(usage["prompt_tokens"] for usage in prompt_usages)
        cached_count = sum(usage["prompt_tokens_details"]["cached_tokens"] for usage in prompt_usages)
        completion_count = sum(result["usage"]["completion_tokens"] for result in results)
        usage = create_usage(prompt_count, completion_count, cached_count)
        if "completion_tokens_details" in results[0]["usage"]:
            details = [result["usage"]["completion_tokens_details"] for result in results]
            usage["completion_tokens_details"] = {
                "reasoning_tokens": sum(item["reasoning_tokens"] for item in details)
            }
        return results[0] | {"choices": [result["choices"][0] for result in results], "usage": usage}


async def cancel_tasks(tasks: Collection[asyncio.Task[Any]]) -> None:
    """Return once the tasks have ended, and discard their exceptions."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
