"""Generates the reply to one line of a batch, as durable streams at the flex tier."""

import asyncio
import dataclasses
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from msgspec.structs import replace

from orbitmesh.api import limits
from orbitmesh.api.batch.lines import ENDPOINT_BY_URL, InputLine, LineResult, create_failure, create_success
from orbitmesh.api.batch.records import BatchRecord
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.fair_sharing import FairPool
from orbitmesh.api.http.responses import ResponseContext
from orbitmesh.api.openai.choices import ChoicesResponse
from orbitmesh.api.openai.formatting import Endpoint
from orbitmesh.api.openai.parsing import Generation, Origin
from orbitmesh.api.station_interface import StreamService
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.station.streams.errors import report_exception

MAX_WAITING_COUNT = 8
"""The lines of one API key that await their admission at a station. Its batches take turns."""
RETRY_DELAY_S = 1.0

ParseGeneration = Callable[[Endpoint, bytes, Origin, float], Awaitable[tuple[Generation, object]]]


class _LineBuffers(FairPool):
    """Passes a line's reservations on, unless they exceed what an API key gets even at an idle station."""

    def __init__(self, buffers: FairPool) -> None:
        super().__init__(limits.MAX_BUFFERED_BYTES, "buffered bytes")
        self._buffers = buffers

    @contextmanager
    def reserve_amount(self, client: str, amount: int) -> Iterator[None]:
        with ExitStack() as reservations:
            try:
                reservations.enter_context(super().reserve_amount(client, amount))
            except ApiError:
                message = (
                    f"The result exceeds the limit of {limits.MAX_BUFFERED_BYTES // 2} bytes; "
                    "lower n or max_tokens, or omit return_trace."
                )
                raise ApiError("body_too_large", message) from None
            reservations.enter_context(self._buffers.reserve_amount(client, amount))
            yield


class LineGenerator:
    def __init__(self, context: ResponseContext, streams: StreamService, parse: ParseGeneration) -> None:
        self._context = context
        self._streams = streams
        self._parse = parse
        self._waiting_slots: defaultdict[str, asyncio.Semaphore] = defaultdict(
            partial(asyncio.Semaphore, MAX_WAITING_COUNT)
        )

    async def generate_result(
        self, batch: BatchRecord, line: InputLine, is_submitted: asyncio.Event
    ) -> tuple[LineResult, dict[str, StreamRequest]]:
        """Retry until line has a reply or a permanent error. Also return its streams, for release_streams.

        is_submitted is set when line has its first turn. Each attempt, at any station, continues one stream.
        If the model of that stream is gone, the line starts again with another.
        """
        slots, streams = self._waiting_slots[batch.scope], dict[str, StreamRequest]()
        generation, restart_count = None, 0
        context = dataclasses.replace(self._context, buffers=_LineBuffers(self._context.buffers))
        while True:
            with ExitStack() as slot:
                await slots.acquire()
                slot.callback(slots.release)
                is_submitted.set()
                choices = None
                try:
                    generation = generation or await self._parse_line(batch, line, restart_count)
                    choices = ChoicesResponse(context, batch.scope, self._streams, generation, slot.close)
                    try:
                        body = await choices.read_body()
                    finally:
                        streams.update(choices.saved_streams.values())
                    run_function = self._context.worker.run_function
                    return await run_function(batch.scope, create_success, batch.id, line, body), streams
                except ApiError as error:
                    # A new stream of a line that requires a replaced model is refused before it is saved.
                    can_restart = (
                        choices
                        and generation
                        and (choices.saved_streams or not generation.requests[0].requires_named_model)
                    )
                    if error.code == "model_changed" and can_restart:
                        generation, restart_count = None, restart_count + 1
                    # Hosts reload a changed file of API keys at different times.
                    elif not (error.is_temporary or error.code == "invalid_api_key"):
                        return create_failure(batch.id, line, error), streams
                except Exception as exception:
                    report = report_exception(exception)
                    return create_failure(batch.id, line, ApiError(report.code, report.message)), streams
                await asyncio.sleep(RETRY_DELAY_S)

    def release_streams(self, streams: dict[str, StreamRequest]) -> None:
        """Start the ordinary retention period of streams whose result is saved."""
        for stream_id, request in streams.items():
            self._context.enter_node(self._streams.release_stream, stream_id, request)

    async def _parse_line(self, batch: BatchRecord, line: InputLine, restart_count: int) -> Generation:
        assert isinstance(line.body, bytes)
        # A header cannot hold a newline, so no client's Idempotency-Key equals this one.
        suffix = f" restart {restart_count}" if restart_count else ""
        origin = Origin(batch.scope, f"{batch.id}\n{line.number}{suffix}")
        deadline = time.monotonic() + limits.PARSE_QUEUE_TIMEOUT_S
        generation, _ = await self._parse(ENDPOINT_BY_URL[batch.url], line.body, origin, deadline)
        requests = [
            replace(
                request,
                service_tier="flex",
                retained_until=batch.expires_at,
                requires_named_model=request.model_name in batch.model_names,
            )
            for request in generation.requests
        ]
        return generation._replace(requests=requests)
