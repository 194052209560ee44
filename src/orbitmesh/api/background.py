"""Keeps background responses generating, with a connection of the station's own to each."""

import asyncio
import time
from contextlib import ExitStack, suppress
from functools import partial

from msgspec.structs import replace

from orbitmesh.api import limits
from orbitmesh.api.background_leases import BackgroundLeases
from orbitmesh.api.background_positions import PositionTable
from orbitmesh.api.batch.record_store import RecordStore
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.connection import Connection, EnterNode
from orbitmesh.api.http.fair_sharing import FairPool
from orbitmesh.api.metrics import StationMetrics
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.protocol.http_codes import get_retry_delay


class BackgroundStreams:
    def __init__(
        self,
        station: StationInterface,
        enter_node: EnterNode,
        metrics: StationMetrics,
        time_scale: float,
        positions: PositionTable,
    ) -> None:
        self._streams = station.streams
        self._find_unavailable_reason = partial(enter_node, station.find_unavailable_reason)
        self._leases = BackgroundLeases(RecordStore(station, enter_node))
        self._connect = partial(Connection, enter_node=enter_node, metrics=metrics, time_scale=time_scale)
        self._slots = FairPool(limits.MAX_BACKGROUND_COUNT, "background responses")
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._scopes: dict[str, str] = {}
        """By the ids of _tasks."""
        self._positions = positions

    @property
    def has_streams(self) -> bool:
        return bool(self._tasks)

    def reserve_slot(self, scope: str) -> ExitStack:
        """Raises ApiError if scope has its share of the background responses."""
        slot = ExitStack()
        slot.enter_context(self._slots.reserve_amount(scope, 1))
        return slot

    async def keep_generating(self, stream_id: str, scope: str, slot: ExitStack | None = None) -> None:
        """Return once the caller can disconnect without suspending the stream. Raises ApiError."""
        if stream_id not in self._tasks:
            await self._start_task(stream_id, scope, slot).wait()
            await self._leases.renew_lease(self._scopes)

    async def maintain_leases(self, may_take_over: bool) -> None:
        """Run until canceled. A station that cannot serve lets its lease expire."""
        while True:
            await asyncio.sleep(limits.BACKGROUND_LEASE_TIMEOUT_S / 3)
            if self._find_unavailable_reason() is None:
                with suppress(ApiError):
                    await self._leases.renew_lease(self._scopes)
                    if may_take_over:
                        await self._take_over_streams()

    async def _take_over_streams(self) -> None:
        """The streams for which this process has no slot stay in their lease, which expires again."""
        async for lease in self._leases.take_expired_leases():
            for stream_id, scope in lease.streams:
                if stream_id not in self._tasks:
                    with suppress(ApiError):
                        self._start_task(stream_id, scope, None)
            remaining = tuple(item for item in lease.streams if item[0] not in self._tasks)
            await self._leases.renew_lease(self._scopes)
            await self._leases.replace_lease(lease, replace(lease, streams=remaining))

    def _start_task(self, stream_id: str, scope: str, slot: ExitStack | None) -> asyncio.Event:
        """Return an event that is set once the task has a connection."""
        resources, is_attached = slot.pop_all() if slot else self.reserve_slot(scope), asyncio.Event()
        resources.callback(self._tasks.pop, stream_id)
        resources.callback(self._scopes.pop, stream_id)
        task = asyncio.create_task(self._follow_stream(stream_id, scope, is_attached))
        self._tasks[stream_id], self._scopes[stream_id] = task, scope
        task.add_done_callback(lambda _: resources.close())
        return is_attached

    async def handle_poll(self, stream_id: str, scope: str, token_count: int) -> None:
        """Continue a stream that has stopped growing, and raise ApiError if this station cannot."""
        position, now = self._positions.get_position(stream_id, token_count), time.monotonic()
        if position.first_poll_time is None:
            self._positions.update_position(position, first_poll_time=now)
        has_stopped = now - (position.first_poll_time or now) >= limits.BACKGROUND_TAKEOVER_S
        if has_stopped:
            await self.keep_generating(stream_id, scope)
            position = self._positions.get_position(stream_id, token_count)
        code = position.error_code
        if code and (not position.is_retried or (has_stopped and code == "no_lane_available")):
            raise ApiError(code, position.error_message)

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
                elif connection.is_live:
                    position = self._positions.get_position(stream_id, starting_after + 1)
                    if position.error_code and position.is_retried:
                        self._positions.update_position(position, error_code=None)
            if (error := connection.error) is None:
                return
            has_timed_out = time.monotonic() >= progress_time + limits.BACKGROUND_RETRY_TIMEOUT_S
            should_retry = error.is_temporary and not has_timed_out
            position = self._positions.get_position(stream_id, starting_after + 1)
            self._positions.update_position(
                position,
                error_code=error.code,
                error_message=str(error),
                is_retried=position.is_retried and should_retry,
            )
            if not should_retry:
                return
            await asyncio.sleep(get_retry_delay(error.code))
