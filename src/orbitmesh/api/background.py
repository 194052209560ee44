"""Keeps background responses generating, with a connection of the station's own to each."""

import asyncio
import time
from collections import OrderedDict
from contextlib import ExitStack
from functools import partial

from orbitmesh.api import limits
from orbitmesh.api.connection import Connection, EnterNode
from orbitmesh.api.fair_sharing import FairPool
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.api.station_interface import StreamService
from orbitmesh.protocol.http_codes import get_retry_delay


class BackgroundStreams:
    def __init__(
        self, streams: StreamService, enter_node: EnterNode, metrics: StationMetrics, time_scale: float
    ) -> None:
        self._streams = streams
        self._connect = partial(Connection, enter_node=enter_node, metrics=metrics, time_scale=time_scale)
        self._slots = FairPool(limits.MAX_BACKGROUND_COUNT, "background responses")
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._poll_times: OrderedDict[tuple[str, int], float] = OrderedDict()
        """By stream id and token count, the time of the first poll that found this count."""

    async def keep_generating(self, stream_id: str, scope: str) -> None:
        """Return once the caller can disconnect without suspending the stream. Raises ApiError."""
        if stream_id not in self._tasks:
            resources, is_attached = ExitStack(), asyncio.Event()
            resources.enter_context(self._slots.reserve_amount(scope, 1))
            resources.callback(self._tasks.pop, stream_id)
            task = self._tasks[stream_id] = asyncio.create_task(
                self._follow_stream(stream_id, scope, is_attached)
            )
            task.add_done_callback(lambda _: resources.close())
            await is_attached.wait()

    def record_poll(self, stream_id: str, token_count: int) -> bool:
        """Return whether the stream has stopped growing, as it does when its station is lost."""
        first_time = self._poll_times.setdefault((stream_id, token_count), time.monotonic())
        if len(self._poll_times) > limits.MAX_REQUEST_COUNT:
            self._poll_times.popitem(last=False)
        return time.monotonic() - first_time >= limits.BACKGROUND_TAKEOVER_S

    async def _follow_stream(self, stream_id: str, scope: str, is_attached: asyncio.Event) -> None:
        starting_after, progress_time = -1, time.monotonic()
        while time.monotonic() < progress_time + limits.BACKGROUND_RETRY_TIMEOUT_S:
            connection = self._connect(partial(self._streams.resume_stream, stream_id, scope, starting_after))
            while not connection.is_closed:
                await connection.wait_for_change()
                if connection.is_live or connection.is_closed:
                    is_attached.set()
                if connection.deliveries:
                    starting_after = connection.deliveries[-1][0].sequence_number
                    progress_time = time.monotonic()
                    connection.deliveries.clear()
            if not (connection.error and connection.error.is_temporary):
                return
            await asyncio.sleep(get_retry_delay(connection.error.code))
