"""The embedded store's process: serves one SQLite file, and commits concurrent requests in groups."""

import asyncio
import logging
import socket
import sqlite3
import time
from collections.abc import Iterator
from contextlib import closing
from itertools import islice

import msgspec

from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, TransactionResult
from orbitmesh.store.embedded.sqlite import SqliteStore, is_corruption_error
from orbitmesh.store.embedded.wire import (
    CONNECTION_ERRORS,
    Reply,
    Request,
    authenticate_peer,
    read_frame,
    write_frame,
)
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.witness import Evidence, Witness

MAX_GROUP_REQUESTS = 512
SNAPSHOT_IDLE_TIMEOUT_S = 20.0
"""The longest wait for a snapshot's reader. SQLite's write-ahead log grows while a snapshot is open."""
REPLACEMENT_DELAY_S = 2.0
"""The files that replace a stale store must keep their sizes this long, because a copy may be under way."""

_logger = logging.getLogger(__name__)
_decode_request = msgspec.msgpack.Decoder(Request).decode


async def serve_store(
    store: SqliteStore, listening_socket: socket.socket, key: bytes | None, witness: Witness | None = None
) -> None:
    """Serve store until cancelled, or until its file is corrupt or replaced. Clients need the same key.

    witness receives each revision before any client does.
    """
    try:
        await _StoreServer(store, key, witness or Witness()).serve(listening_socket)
    except* _ReopenError as errors:
        _logger.error("the store stops in order to open its file again: %s", errors.exceptions[0])


class _ReopenError(Exception):
    """Ends the server and its connections."""


class _StoreServer:
    def __init__(self, store: SqliteStore, key: bytes | None, witness: Witness) -> None:
        self._store = store
        self._witness = witness
        self._key = key
        self._queue: asyncio.Queue[tuple[Request, asyncio.StreamWriter]] = asyncio.Queue(MAX_GROUP_REQUESTS)
        self._is_failing = False
        self._is_corrupt = False
        self._replacement_sizes: dict[str, int] = {}
        self._replacement_time = 0.0

    async def serve(self, listening_socket: socket.socket) -> None:
        async with asyncio.TaskGroup() as connections:

            def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
                connections.create_task(self._read_requests(reader, writer))

            with closing(await asyncio.start_server(accept_connection, sock=listening_socket)):
                while True:
                    group = [await self._queue.get()]
                    group += [self._queue.get_nowait() for _ in range(self._queue.qsize())]
                    if self._is_corrupt:
                        raise _ReopenError("the file is corrupt")
                    self._commit_group(group)

    async def _read_requests(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        snapshot = self._store.read_snapshot()
        try:
            # asyncio sets this option only if the listening socket was created with IPPROTO_TCP.
            writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            async with asyncio.timeout(STORE_TIMEOUT_S):
                await authenticate_peer(reader, writer, self._key, "server")
            async with asyncio.timeout(None) as idle_timeout:
                while True:
                    request = _decode_request(await read_frame(reader))
                    if request.should_read_snapshot:
                        write_frame(writer, self._read_page(request, snapshot))
                        idle_timeout.reschedule(asyncio.get_running_loop().time() + SNAPSHOT_IDLE_TIMEOUT_S)
                    else:
                        await self._queue.put((request, writer))
                    await writer.drain()  # A client that does not read its replies delays only itself.
        except CONNECTION_ERRORS as error:
            level = logging.WARNING if isinstance(error, PermissionError) else logging.DEBUG
            _logger.log(level, "closed the connection from %s: %s", writer.get_extra_info("peername"), error)
        finally:
            writer.close()
            snapshot.close()

    def _read_page(self, request: Request, snapshot: Iterator[dict[str, bytes]]) -> Reply:
        try:
            return Reply(request.request_id, [TransactionResult(True, next(snapshot))], self._store.revision)
        except (sqlite3.Error, UnicodeDecodeError, StopIteration) as error:
            self._is_corrupt |= is_corruption_error(error)
            return Reply(request.request_id, [], error=f"cannot read the snapshot: {error!r}")

    def _commit_group(self, group: list[tuple[Request, asyncio.StreamWriter]]) -> None:
        """Block the event loop during the sync. The requests that arrive meanwhile are the next group."""
        previous_revision = self._store.revision
        try:
            group = [(request, writer) for request, writer in group if self._check_revision(request, writer)]
            results = iter(
                self._store.execute([each for request, _ in group for each in request.transactions])
            )
        except StoreUnavailableError as error:
            if not self._is_failing:
                _logger.error("cannot commit: %s", error)
            self._is_failing = True
            self._is_corrupt |= is_corruption_error(error.__cause__)
            for request, writer in group:
                write_frame(writer, Reply(request.request_id, [], error=str(error)))
            return
        self._is_failing &= self._store.revision == previous_revision  # Reads succeed on a full disk.
        self._witness.record_evidence(Evidence(self._store.revision))
        for request, writer in group:
            request_results = list(islice(results, len(request.transactions)))
            write_frame(writer, Reply(request.request_id, request_results, self._store.revision))

    def _check_revision(self, request: Request, writer: asyncio.StreamWriter) -> bool:
        """Return whether the request may run, and refuse it otherwise."""
        if self._store.revision < request.min_revision:
            write_frame(writer, Reply(request.request_id, [], self._store.revision))
            self._check_replacement()
            return False
        return True

    def _check_replacement(self) -> None:
        """Raise _ReopenError once the operator has put another directory in place of this stale one."""
        sizes, now = self._store.measure_replacement(), time.monotonic()
        if sizes != self._replacement_sizes:
            self._replacement_sizes, self._replacement_time = sizes, now
        elif sizes and now > self._replacement_time + REPLACEMENT_DELAY_S:
            raise _ReopenError("another file has replaced the stale one")
