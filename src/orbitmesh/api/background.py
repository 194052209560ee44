"""Keeps background responses generating, with a connection of the station's own to each."""

import asyncio
import time
from collections import OrderedDict
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial

from orbitmesh.api import limits
from orbitmesh.api.connection import Connection, EnterNode
from orbitmesh.api.errors import ApiError
from orbitmesh.api.fair_sharing import FairPool
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.api.station_interface import StreamService
from orbitmesh.protocol.http_codes import get_retry_delay


@dataclass
class _Position:
    """What this station knows of a stream while it has a given number of tokens."""

    first_poll_time: float | None = None
    error: ApiError | None = None
    """The error after which the station stopped retrying."""


class BackgroundStreams:
    def __init__(
        self, streams: StreamService, enter_node: EnterNode, metrics: StationMetrics, time_scale: float
    ) -> None:
        self._streams = streams
        self._connect = partial(Connection, enter_node=enter_node, metrics=metrics, time_scale=time_scale)
        self._slots = FairPool(limits.MAX_BACKGROUND_COUNT, "background responses")
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._positions: OrderedDict[tuple[str, int], _Position] = OrderedDict()
        """By stream id and token count."""

    def reserve_slot(self, scope: str) -> ExitStack:
        """Raises ApiError if scope has its share of the background responses."""
        slot = ExitStack()
        slot.enter_context(self._slots.reserve_amount(scope, 1))
        return slot

    async def keep_generating(self, stream_id: str, scope: str, slot: ExitStack | None = None) -> None:
        """Return once the caller can disconnect without suspending the stream. Raises ApiError."""
        if stream_id not in self._tasks:
            resources, is_attached = slot.pop_all() if slot else self.reserve_slot(scope), asyncio.Event()
            resources.callback(self._tasks.pop, stream_id)
            task = self._tasks[stream_id] = asyncio.create_task(
                self._follow_stream(stream_id, scope, is_attached)
            )
            task.add_done_callback(lambda _: resources.close())
            await is_attached.wait()

    async def handle_poll(self, stream_id: str, scope: str, poll: Connection) -> None:
        """Continue a stream that has stopped growing, and raise ApiError if this station cannot."""
        position = self._get_position(stream_id, poll.token_count)
        if position.first_poll_time is None:
            position.first_poll_time = time.monotonic()
        if time.monotonic() - position.first_poll_time >= limits.BACKGROUND_TAKEOVER_S:
            if poll.error and poll.error.code == "no_lane_available":
                raise poll.error
            await self.keep_generating(stream_id, scope)
        if position.error:
            raise ApiError(position.error.code, str(position.error))

    def _get_position(self, stream_id: str, token_count: int) -> _Position:
        position = self._positions.setdefault((stream_id, token_count), _Position())
        if len(self._positions) > limits.MAX_REQUEST_COUNT:
            self._positions.popitem(last=False)
        return position

    async def _follow_stream(self, stream_id: str, scope: str, is_attached: asyncio.Event) -> None:
        starting_after, progress_time = -1, time.monotonic()
        while True:
            connection = self._connect(partial(self._streams.resume_stream, stream_id, scope, starting_after))
            connection.is_error_counted = False
            while not connection.is_closed:
                await connection.wait_for_change()
                if connection.is_live or connection.is_closed:
                    is_attached.set()
                if connection.deliveries:
                    starting_after = connection.deliveries[-1][0].sequence_number
                    progress_time = time.monotonic()
                    connection.deliveries.clear()
            if connection.error is None:
                return
            has_timed_out = time.monotonic() >= progress_time + limits.BACKGROUND_RETRY_TIMEOUT_S
            if has_timed_out or not connection.error.is_temporary:
                self._get_position(stream_id, starting_after + 1).error = connection.error
                return
            await asyncio.sleep(get_retry_delay(connection.error.code))
