"""Reads the earlier responses that a request names in previous_response_id and in item references."""

import asyncio
import re
from functools import partial
from typing import Any, NamedTuple

import msgspec

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.responses import ResponseContext, StreamReader
from orbitmesh.api.openai.formatting import decode_options
from orbitmesh.api.openai.parsing import RequestParser
from orbitmesh.api.openai.responses_request import InputItem, ResponsesRequest, append_items
from orbitmesh.api.station_interface import StreamService
from orbitmesh.model.text.call_formats import REASONING_END

CONCURRENT_READ_COUNT = 8
"""The reads that a station has in flight per API key."""
_ITEM_ID_PATTERN = re.compile(r"[a-z]+_([0-9a-z]{1,32})_[0-9]{1,9}")


class _SavedResponse(NamedTuple):
    conversation: msgspec.Raw
    items_by_id: dict[str, InputItem]
    is_finished: bool
    continues_message: bool


class SavedResponses:
    """Methods raise ApiError. deadline limits the wait for the workers, and so the number of reads."""

    def __init__(self, context: ResponseContext, streams: StreamService, parser: RequestParser) -> None:
        self._context = context
        self._streams = streams
        self._parser = parser

    async def read_conversation(self, stream_id: str, scope: str, deadline: float) -> list[Any]:
        """Return the input and output of a finished response as chat messages."""
        saved = await self._read_response(stream_id, scope, deadline, "previous_response_id")
        if not saved.is_finished:
            message = "previous_response_id names no finished response; resume or cancel it first."
            raise ApiError("invalid_value", message, "previous_response_id")
        messages, items = msgspec.json.decode(saved.conversation), list(saved.items_by_id.values())
        while saved.continues_message and messages and items and items[0].type in ("reasoning", "message"):
            item = items.pop(0)
            ending = REASONING_END if item.type == "reasoning" and items else ""
            messages[-1]["content"] = messages[-1].get("content", "") + item.get_required("content") + ending
        return append_items(messages, items)

    async def resolve_references(self, request: ResponsesRequest, scope: str, deadline: float) -> None:
        """Replace each item_reference of request's input by the output item that it names."""
        if isinstance(items := request.body.input, str):
            return
        indexes_by_stream: dict[str, list[int]] = {}
        for index, item in enumerate(items):
            if item.type == "item_reference":
                if not (match := _ITEM_ID_PATTERN.fullmatch(item.get_required("id"))):
                    raise ApiError("invalid_value", f"input[{index}].id is no id of an output item.", "input")
                indexes_by_stream.setdefault(match[1], []).append(index)
        slots, byte_count = asyncio.Semaphore(CONCURRENT_READ_COUNT), 0

        async def resolve_stream(stream_id: str, indexes: list[int]) -> None:
            nonlocal byte_count
            try:
                async with slots:
                    saved = await self._read_response(stream_id, scope, deadline, "input")
            except ApiError as error:
                raise _create_reference_error(indexes[0]) if error.status == 404 else error from None
            for index in indexes:
                if (item := saved.items_by_id.get(items[index].get_required("id"))) is None:
                    raise _create_reference_error(index)
                items[index], byte_count = item, byte_count + len(msgspec.json.encode(item))
                if byte_count > limits.MAX_BODY_BYTES:
                    message = f"The referenced items exceed {limits.MAX_BODY_BYTES} bytes; send fewer."
                    raise ApiError("context_length_exceeded", message, "input")

        try:
            async with asyncio.TaskGroup() as tasks:
                for stream_id, indexes in indexes_by_stream.items():
                    tasks.create_task(resolve_stream(stream_id, indexes))
        except* ApiError as errors:
            raise errors.exceptions[0] from None

    async def _read_response(
        self, stream_id: str, scope: str, deadline: float, parameter: str
    ) -> _SavedResponse:
        """An unfinished response has the items of its saved tokens, which a client that stopped it keeps."""
        run_function = partial(self._context.worker.run_function, scope, deadline=deadline)
        open_stream = partial(self._streams.resume_stream, stream_id, scope, -1, is_read_only=lambda _: True)
        with StreamReader(self._context, scope, open_stream) as reader:
            await reader.wait_for_status(is_streaming=False, waits_for_new_tokens=False)
            connection = reader.connection
            if connection.error:
                raise ApiError(connection.error.code, str(connection.error), parameter)
            assert connection.stream is not None
            request, deliveries = connection.stream[1], list(connection.deliveries)
            options = decode_options(request)
            if options.response_fields is None:
                raise ApiError("invalid_value", f"{parameter} names a stream that is no response.", parameter)
            is_finished, finish = bool(connection.finish), connection.finish or ("cancelled", 0, "", 0)
            result = await run_function(reader.create_formatter().create_result, deliveries, [], finish)
        output, token_ids = result["output"], [token.token_id for token, _, _ in deliveries]
        try:
            items = await run_function(self._parser.convert_output, output, token_ids)
        except ApiError as error:
            raise error.rename_parameters({"previous_response_id": parameter}) from None
        items_by_id = {each["id"]: item for each, item in zip(output, items, strict=True)}
        return _SavedResponse(options.conversation, items_by_id, is_finished, request.continues_prompt)


def _create_reference_error(index: int) -> ApiError:
    message = (
        f"input[{index}] refers to an item that does not exist, was deleted, or has expired; "
        "send the item itself, as clients do with store: false."
    )
    return ApiError("stream_not_found", message, "input")
