"""A request with several choices, each of which is a durable stream of its own."""

import asyncio
from contextlib import ExitStack
from typing import Any

import msgspec
from fastapi import Response
from starlette.types import Receive, Scope, Send

from orbitmesh.api import limits
from orbitmesh.api.completion_formatter import create_usage
from orbitmesh.api.connection import Connection, StreamOpener
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http_responses import BufferedResponse, ResponseContext, StreamReader, wait_for_disconnect

_CHOICE_FIELDS = ("epochs", "state_digests", "traces", "prompt_token_ids")


class BatchResponse(Response):
    """The first error is the response, and suspends the other streams."""

    def __init__(
        self, context: ResponseContext, client: str, openers: list[StreamOpener], choices_per_prompt: int
    ) -> None:
        super().__init__()
        self._context = context
        self._client = client
        self._openers = openers
        self._choices_per_prompt = choices_per_prompt
        self._slots = asyncio.Semaphore(limits.MAX_RUNNING_CHOICE_COUNT)
        self._connections: list[Connection] = []

    def count_tokens(self) -> int:
        return sum(connection.token_count for connection in self._connections)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        with ExitStack() as reservations:
            tasks = [
                asyncio.create_task(self._read_choice(index, reservations))
                for index in range(len(self._openers))
            ]
            results = asyncio.gather(*tasks)
            watcher = asyncio.create_task(wait_for_disconnect(receive))
            try:
                futures: list[asyncio.Future[Any]] = [results, watcher]
                await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
                if not results.done():
                    return
                body = msgspec.json.encode(self._merge_results(results.result()))
                response: Response = BufferedResponse(self._context, self._client, body)
            except ApiError as error:
                response = error.create_response()
            finally:
                for task in (*tasks, watcher):
                    task.cancel()
                await asyncio.gather(results, *tasks, return_exceptions=True)
        await response(scope, receive, send)

    async def _read_choice(self, index: int, reservations: ExitStack) -> dict[str, Any]:
        context = self._context
        async with self._slots:
            with StreamReader(context, self._client, self._openers[index]) as reader:
                self._connections.append(reader.connection)
                await reader.wait_for_status(is_streaming=False)
                result = await reader.create_result()
        choice = result["choices"][0] | {"index": index, "stream_id": result["id"]}
        choice |= {name: result.pop(name) for name in _CHOICE_FIELDS if name in result}
        data = await context.worker.run_function(self._client, msgspec.json.encode, choice)
        try:
            reservations.enter_context(context.buffers.reserve_amount(self._client, len(data)))
        except ApiError as error:
            context.metrics.count_error(error.code)
            raise
        return result | {"choices": [msgspec.Raw(data)]}

    def _merge_results(self, results: list[dict[str, Any]]) -> dict[str, Any]:
        """A prompt counts once in the usage, however many choices it has."""
        prompt_usages = [result["usage"] for result in results[:: self._choices_per_prompt]]
        prompt_count = sum(usage["prompt_tokens"] for usage in prompt_usages)
        cached_count = sum(usage["prompt_tokens_details"]["cached_tokens"] for usage in prompt_usages)
        completion_count = sum(result["usage"]["completion_tokens"] for result in results)
        return results[0] | {
            "choices": [result["choices"][0] for result in results],
            "usage": create_usage(prompt_count, completion_count, cached_count),
        }
