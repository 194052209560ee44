"""The client of the embedded store: overlapping requests on one connection, which it reopens on demand."""

import asyncio
from collections.abc import AsyncIterator
from itertools import count

import msgspec

from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, Transaction, TransactionResult
from orbitmesh.store.embedded.wire import (
    CONNECTION_ERRORS,
    Reply,
    Request,
    authenticate_peer,
    read_frame,
    write_frame,
)
from orbitmesh.store.interface import StaleStoreError, StoreUnavailableError
from orbitmesh.store.witness import Evidence, Witness

_decode_reply = msgspec.msgpack.Decoder(Reply).decode


class _Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._writer = writer
        self._replies: dict[int, asyncio.Future[Reply]] = {}
        self.reader_task = asyncio.create_task(self._read_replies(reader))

    async def send_request(self, request: Request) -> Reply:
        request_id = request.request_id
        reply: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self._replies[request_id] = reply
        try:
            write_frame(self._writer, request)
            return await reply
        finally:
            del self._replies[request_id]

    def abort(self) -> None:
        self._writer.transport.abort()

    async def _read_replies(self, reader: asyncio.StreamReader) -> None:
        try:
            while True:
                reply = _decode_reply(await read_frame(reader))
                future = self._replies.get(reply.request_id)
                if future is not None and not future.done():
                    future.set_result(reply)
        except CONNECTION_ERRORS as error:
            for request_id, future in self._replies.items():
                if not future.done():
                    future.set_result(Reply(request_id, [], error=f"connection lost: {error}"))
        finally:
            self.abort()


class EmbeddedStoreClient:
    def __init__(self, host: str, port: int, key: bytes | None, witness: Witness) -> None:
        self._host = host
        self._port = port
        self._key = key
        self._witness = witness
        self._connection: _Connection | None = None
        self._request_ids = count()
        self._connect_lock = asyncio.Lock()

    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]:
        return await self._send_request(transactions)

    async def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]:
        client = EmbeddedStoreClient(self._host, self._port, self._key, self._witness)
        try:
            while page := (await client._send_request([], should_read_snapshot=True))[0].values:
                connection = client._connection
                yield page
                if connection is None or connection.reader_task.done():
                    raise StoreUnavailableError("the snapshot ended with its connection")
        finally:
            await client.close()

    async def _send_request(
        self, transactions: list[Transaction], should_read_snapshot: bool = False
    ) -> list[TransactionResult]:
        connection = None
        try:
            async with asyncio.timeout(STORE_TIMEOUT_S):
                connection = await self._get_connection()
                min_revision = self._witness.table.get_revision()
                request = Request(next(self._request_ids), transactions, min_revision, should_read_snapshot)
                reply = await connection.send_request(request)
        except CONNECTION_ERRORS as error:
            if connection is not None:
                connection.abort()  # TCP would take minutes to notice a host that lost power.
            raise StoreUnavailableError(f"store at {self._host}:{self._port}: {error!r}") from error
        if reply.error is not None:
            raise StoreUnavailableError(f"store at {self._host}:{self._port}: {reply.error}")
        if reply.revision < min_revision:
            raise StaleStoreError(reply.revision, min_revision)
        if reply.revision > self._witness.table.get_revision():
            await self._witness.save_evidence(Evidence(reply.revision))
        return reply.results

    async def close(self) -> None:
        if self._connection is not None:
            self._connection.abort()
            await self._connection.reader_task

    async def _get_connection(self) -> _Connection:
        async with self._connect_lock:
            if self._connection is None or self._connection.reader_task.done():
                reader, writer = await asyncio.open_connection(self._host, self._port)
                try:
                    await authenticate_peer(reader, writer, self._key, "client")
                except BaseException:
                    writer.close()
                    raise
                self._connection = _Connection(reader, writer)
            return self._connection
