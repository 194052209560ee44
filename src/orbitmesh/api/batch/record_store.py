"""Reads and creates the records of files and batches."""

import asyncio
import hashlib
import logging
import re
import secrets
import time
from collections.abc import AsyncGenerator, Awaitable, Callable
from functools import partial
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from orbitmesh.api.batch.records import (
    ID_PATTERN,
    PAGE_BYTES,
    REQUEST_PREFIX,
    ClientRecord,
    Record,
    encode_entries,
)
from orbitmesh.api.batch.request_window import RequestWindow
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.connection import EnterNode
from orbitmesh.api.openai.parsing import Origin
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.transactions import StoreSpace, Transaction, TransactionResult
from orbitmesh.station.streams.records import decode_struct, decode_text, encode_text
from orbitmesh.station.streams.replay import IDEMPOTENCY_CONFLICT
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.retries import retry_store_call

PAGE_RECORD_COUNT = 128
MIN_REQUEST_BYTES = 16 * 1024
"""The fixed cost of a request, in the window."""
STATION_CLIENT = "station"
"""The window's client for leases and sweeps. The others start with a scope."""
EXPIRY_STEP_DELAY_S = 10.0
"""A step of the clock ends no period for this long, in which a starting station hears the others' clocks."""
DELETION_STEP_DELAY_S = 3600.0
SPACE_CHECK_INTERVAL_S = 1.0

AnyRecord = TypeVar("AnyRecord", bound=Record)
AnyClientRecord = TypeVar("AnyClientRecord", bound=ClientRecord)

_logger = logging.getLogger(__name__)


class NoSpaceError(ApiError):
    def __init__(self, space: StoreSpace) -> None:
        message = (
            f"The store uses {space.used_bytes} of its {space.quota_bytes} bytes, and keeps the rest for "
            "streams. Retry later; the space of a deleted file is free within 2 minutes."
        )
        super().__init__("rate_limit_exceeded", message)


class RecordStore:
    """A method raises ApiError if the store is unavailable, and DamagedValueError."""

    def __init__(self, station: StationInterface, enter_node: EnterNode) -> None:
        self._station = station
        self._enter_node = enter_node
        # Requests bypass the streams' group commit, in which a page of a file would delay tokens.
        self._window = RequestWindow(partial(enter_node, station.environment.request_store))
        self._space_lock = asyncio.Lock()
        self._next_space_check_time = 0.0

    @property
    def is_full(self) -> bool:
        """Whether the store refuses writes. A store that still serves reads then also serves deletions."""
        return self._station.environment.store_refusal is not None

    def get_time(self) -> float:
        """Return the latest of the stations' clocks, by which a period starts."""
        return max(self._list_wall_times(EXPIRY_STEP_DELAY_S))

    def has_passed(self, wall_time: float) -> bool:
        """Use the earliest of the stations' clocks, so that a wrong one ends no period early."""
        return min(self._list_wall_times(EXPIRY_STEP_DELAY_S)) >= wall_time

    def has_safely_passed(self, wall_time: float) -> bool:
        """Also leave the time to correct a step of all clocks, before a deletion that cannot be undone."""
        return min(self._list_wall_times(DELETION_STEP_DELAY_S)) >= wall_time

    async def wait_for_space(self) -> None:
        """Return once a recent check has found space for data that ranks below tokens."""
        async with self._space_lock:
            if time.monotonic() >= self._next_space_check_time:
                while not (await self.send_transaction(Transaction(bulk_bytes=0), STATION_CLIENT)).succeeded:
                    await asyncio.sleep(SPACE_CHECK_INTERVAL_S)
                self._next_space_check_time = time.monotonic() + SPACE_CHECK_INTERVAL_S

    async def execute(self, transaction: Transaction, client: str, byte_count: int = 0) -> TransactionResult:
        """Like send_transaction, but raise NoSpaceError if the store has no space for bulk_bytes."""
        result = await self.send_transaction(transaction, client, byte_count)
        if result.space and not result.space.can_hold(transaction):
            raise NoSpaceError(result.space)
        return result

    async def send_transaction(
        self, transaction: Transaction, client: str, byte_count: int = 0
    ) -> TransactionResult:
        """Repeat transaction after an unknown outcome, so its conditions can fail on its own writes.

        client and byte_count, the expected size of the request or its reply, decide its turn in the window.
        """

        async def send_request() -> TransactionResult:
            result = await self._window.send_request(client, transaction, max(byte_count, MIN_REQUEST_BYTES))
            if result is None:
                raise StoreUnavailableError
            return result

        try:
            return await retry_store_call(send_request)
        except StoreUnavailableError:
            reason = self._station.environment.store_refusal or "the store did not confirm it"
            raise ApiError("store_unavailable", f"The request failed, because {reason}.") from None

    async def read_values(self, client: str, *keys: str) -> list[bytes | None]:
        """Read them atomically."""
        values = (await self.execute(Transaction(read_prefixes=keys, read_limit=1), client)).values
        return list(map(values.get, keys))

    async def read_record(self, record_type: type[AnyRecord], scope: str, record_id: str) -> AnyRecord | None:
        if not re.fullmatch(ID_PATTERN, record_id, re.ASCII):
            return None
        key = f"{record_type.key_prefix}{scope}/{record_id}"
        (value,) = await self.read_values(scope, key)
        return None if value is None else decode_struct(key, value, record_type)

    async def iterate_records(
        self, record_type: type[AnyRecord], scope: str | None = None, after_id: str = ""
    ) -> AsyncGenerator[AnyRecord, None]:
        """Yield the records of scope or of all scopes, each scope's newest first, except damaged ones."""
        prefix = record_type.key_prefix + ("" if scope is None else f"{scope}/")
        entries = self.iterate_entries(prefix, STATION_CLIENT if scope is None else scope, prefix + after_id)
        async for key, value in entries:
            try:
                yield decode_struct(key, value, record_type)
            except DamagedValueError as error:
                _logger.error("the Batch API ignores a damaged value: %s", error)

    async def iterate_entries(
        self, prefix: str, client: str, last_key: str = ""
    ) -> AsyncGenerator[tuple[str, bytes], None]:
        while True:
            read = Transaction(
                read_prefixes=(prefix,), read_start_key=last_key + "\0", read_limit=PAGE_RECORD_COUNT
            )
            values = (await self.execute(read, client, PAGE_BYTES)).values
            for entry in values.items():
                yield entry
            if len(values) < PAGE_RECORD_COUNT:
                return
            last_key = max(values)

    async def create_record(
        self,
        record_type: type[AnyClientRecord],
        origin: Origin,
        request_digest: str,
        prepare: Callable[[], Awaitable[tuple[AnyClientRecord, Transaction]]],
        execute: Callable[[Transaction], Awaitable[TransactionResult]],
    ) -> AnyClientRecord:
        """Return the record of origin's Idempotency-Key. If it has none, save the one that prepare returns.

        execute applies prepare's transaction atomically with that. It is prepared again if a condition fails.
        """
        identity = (record_type.key_prefix, origin.scope, origin.idempotency_key or secrets.token_hex())
        request_key = REQUEST_PREFIX + hashlib.sha256(msgspec.msgpack.encode(identity)).hexdigest()
        while True:
            (value,) = await self.read_values(origin.scope, request_key)
            if value is not None:
                record_id = decode_text(request_key, value, ID_PATTERN)
                if saved := await self.read_record(record_type, origin.scope, record_id):
                    if saved.request_digest != request_digest:
                        raise ApiError(IDEMPOTENCY_CONFLICT.code, IDEMPOTENCY_CONFLICT.message)
                    return saved
            record, transaction = await prepare()
            record = replace(record, request_key=request_key, request_digest=request_digest)
            writes = encode_entries(record) | {request_key: encode_text(request_key, record.id)}
            transaction = replace(
                transaction,
                conditions=transaction.conditions | {request_key: value},
                writes=transaction.writes | writes,
            )
            if (await execute(transaction)).succeeded:
                return record

    def _list_wall_times(self, step_delay_s: float) -> list[float]:
        wall_times: list[float] = self._enter_node(self._station.clocks.list_recent_times, step_delay_s)
        return wall_times
