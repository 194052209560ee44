"""Reads and creates the records of files and batches."""

import asyncio
import hashlib
import logging
import re
import secrets
from collections.abc import AsyncGenerator, Awaitable, Callable
from functools import partial
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from orbitmesh.api.batch.records import ID_PATTERN, REQUEST_PREFIX, ClientRecord, Record, encode_entries
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.connection import EnterNode
from orbitmesh.api.openai.parsing import Origin
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.station.streams.records import decode_struct, decode_text, encode_text
from orbitmesh.station.streams.replay import IDEMPOTENCY_CONFLICT
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.retries import retry_store_call

PAGE_RECORD_COUNT = 128

AnyRecord = TypeVar("AnyRecord", bound=Record)
AnyClientRecord = TypeVar("AnyClientRecord", bound=ClientRecord)

_logger = logging.getLogger(__name__)


class RecordStore:
    """A method raises ApiError if the store is unavailable, and DamagedValueError."""

    def __init__(self, station: StationInterface, enter_node: EnterNode) -> None:
        self._station = station
        self._enter_node = enter_node

    def get_time(self) -> float:
        """Return the latest of the stations' clocks, by which a period starts."""
        return max(self._list_wall_times())

    def has_passed(self, wall_time: float) -> bool:
        """Use the earliest of the stations' clocks, so that a wrong one ends no period early."""
        return min(self._list_wall_times()) >= wall_time

    async def execute(self, transaction: Transaction) -> TransactionResult:
        """Repeat transaction after an unknown outcome, so its conditions can fail on its own writes."""
        try:
            return await retry_store_call(partial(self._request_store, transaction))
        except StoreUnavailableError:
            reason = self._station.environment.store_refusal or "the store did not confirm it"
            raise ApiError("store_unavailable", f"The request failed, because {reason}.") from None

    async def read_value(self, key: str) -> bytes | None:
        return (await self.execute(Transaction(read_prefixes=(key,), read_limit=1))).values.get(key)

    async def read_record(self, record_type: type[AnyRecord], scope: str, record_id: str) -> AnyRecord | None:
        if not re.fullmatch(ID_PATTERN, record_id, re.ASCII):
            return None
        key = f"{record_type.key_prefix}{scope}/{record_id}"
        value = await self.read_value(key)
        return None if value is None else decode_struct(key, value, record_type)

    async def iterate_records(
        self, record_type: type[AnyRecord], scope: str | None = None, after_id: str = ""
    ) -> AsyncGenerator[AnyRecord, None]:
        """Yield the records of scope or of all scopes, each scope's newest first, except damaged ones."""
        prefix = record_type.key_prefix + ("" if scope is None else f"{scope}/")
        last_key = prefix + after_id
        while True:
            read = Transaction(
                read_prefixes=(prefix,), read_start_key=last_key + "\0", read_limit=PAGE_RECORD_COUNT
            )
            values = (await self.execute(read)).values
            for key, value in values.items():
                try:
                    yield decode_struct(key, value, record_type)
                except DamagedValueError as error:
                    _logger.error("the Batch API ignores a damaged value: %s", error)
            if len(values) < PAGE_RECORD_COUNT:
                return
            last_key = max(values)

    async def create_record(
        self,
        record_type: type[AnyClientRecord],
        origin: Origin,
        request_digest: str,
        prepare: Callable[[], Awaitable[tuple[AnyClientRecord, Transaction]]],
    ) -> AnyClientRecord:
        """Return the record of origin's Idempotency-Key. If it has none, save the one that prepare returns.

        prepare's transaction applies atomically with that, and is prepared again if its conditions fail.
        """
        identity = (record_type.key_prefix, origin.scope, origin.idempotency_key or secrets.token_hex())
        request_key = REQUEST_PREFIX + hashlib.sha256(msgspec.msgpack.encode(identity)).hexdigest()
        while True:
            if (value := await self.read_value(request_key)) is not None:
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
            if (await self.execute(transaction)).succeeded:
                return record

    async def _request_store(self, transaction: Transaction) -> TransactionResult:
        """Bypass the streams' group commit, in which a page of a file would delay tokens."""
        future: asyncio.Future[list[TransactionResult] | None] = asyncio.Future()
        self._enter_node(self._station.environment.request_store, [transaction], future.set_result)
        if (results := await asyncio.shield(future)) is None:
            raise StoreUnavailableError
        return results[0]

    def _list_wall_times(self) -> list[float]:
        wall_times: list[float] = self._enter_node(self._station.clocks.list_wall_times)
        return wall_times
