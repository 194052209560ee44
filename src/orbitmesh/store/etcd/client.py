"""The replicated back end: runs each transaction as a nested etcd transaction."""

import asyncio
import re
from collections.abc import AsyncIterator, Iterator, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.etcd.compaction import CompactionPostponement, compact_periodically
from orbitmesh.store.etcd.log import LogPosition
from orbitmesh.store.etcd.space import SpaceReader
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import (
    EXTERNAL_STORE_NAME,
    MIGRATED_ID_PREFIX,
    STORE_ID_PATTERN,
    StaleStoreError,
    StoreFullError,
    StoreRefusedError,
    StoreUnavailableError,
    get_key_range,
    get_migrated_generation,
    get_read_range,
)
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Evidence, EvidenceTable, Witness

KEY_ROOT = "orbitmesh/"
"""The prefix of all keys. In an external etcd, a store that was created with an id has KEY_ROOT + "ID/"."""
MAX_OPERATIONS = 128
"""etcd's default --max-txn-ops. It limits the nested transactions plus the operations of each one."""
MAX_BATCH_BYTES = 1_000_000
"""Below etcd's default --max-request-bytes of 1.5 MiB."""
SNAPSHOT_PAGE_SIZE = 1000
SNAPSHOT_TIMEOUT_S = 30.0
_OPERATION_OVERHEAD_BYTES = 128
"""Includes the prefix of a key."""
_ENTRY_PREFIX = "v1/"
_REVISION_KEY = "revision"
"""Every request that writes also puts this key, so that its modification revision is the store's revision.

The put is outside the nested transactions, because older etcd releases apply their quota only there.
"""
_GENERATION_KEY = b"orbitmesh/generation"
"""Earlier releases wrote it. It distinguishes their stores, which all have the prefix KEY_ROOT."""


class EtcdStoreClient:
    def __init__(
        self,
        addresses: Sequence[str],
        tls: TlsFiles | None,
        witness: Witness,
        external_store_id: str,
    ) -> None:
        self._witness = witness
        self._is_external = bool(external_store_id)
        self._root = KEY_ROOT
        self._store_comparisons = []
        if (generation := get_migrated_generation(external_store_id)) is not None:
            value = b"%d" % generation if generation else None
            self._store_comparisons.append(_encode_comparison(_GENERATION_KEY, value))
        elif external_store_id:
            self._root += f"{external_store_id}/"
        self._addresses = addresses
        self._tls = tls
        self._channel = EtcdChannel(addresses, tls)
        self._space_reader = SpaceReader(self._channel, tls)
        self._revision = 0
        self._compaction_task: asyncio.Task[None] | None = None

    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]:
        if all(each.bulk_bytes is None for each in transactions):
            return await self._execute_batches(transactions)
        space = await self._space_reader.read_space()
        results = await self._execute_batches(
            [
                each if space.can_hold(each) else replace(each, writes={}, delete_prefixes=())
                for each in transactions
            ]
        )
        return [
            result
            if each.bulk_bytes is None
            else TransactionResult(result.succeeded and space.can_hold(each), result.values, space)
            for each, result in zip(transactions, results, strict=True)
        ]

    async def _execute_batches(self, transactions: list[Transaction]) -> list[TransactionResult]:
        results: list[TransactionResult] = []
        namespace = self._root + _ENTRY_PREFIX
        for batch in split_transactions(transactions):
            operations = [{"request_txn": _encode_transaction(namespace, each)} for each in batch]
            has_writes = any(transaction.writes for transaction in batch)
            reply = await self._call_with_version_check(operations, has_writes)
            self._revision = reply.header.revision
            if self._compaction_task is None:
                compaction = compact_periodically(EtcdChannel(self._addresses, self._tls), self._revision)
                self._compaction_task = asyncio.create_task(compaction)
            batch_results = [
                _decode_result(namespace, response.response_txn) for response in reply.responses[: len(batch)]
            ]
            pairs = zip(batch, batch_results, strict=True)
            if not has_writes and any(each.delete_prefixes and result.succeeded for each, result in pairs):
                await self._witness_deletions()
            results += batch_results
        return results

    async def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]:
        reply = await retry_store_call(partial(self._call_with_version_check, [], False))
        postponement = CompactionPostponement(self._channel)
        async for page in _read_pages(self._channel, reply.header.revision, self._root):
            await postponement.renew_if_due()
            yield page

    async def close(self) -> None:
        if self._compaction_task is not None:
            self._compaction_task.cancel()
            await asyncio.wait([self._compaction_task])
        await self._channel.aclose()

    async def _call_with_version_check(self, operations: list[dict[str, Any]], has_writes: bool) -> Any:
        """Run the operations atomically with a check that the store has the witnessed revision."""
        key, min_revision = (self._root + _REVISION_KEY).encode(), self._witness.table.get_revision()
        comparison = {"key": key, "target": "MOD", "result": "GREATER", "mod_revision": min_revision - 1}
        request = {
            "compare": [comparison, *self._store_comparisons],
            "success": [*operations, {"request_put" if has_writes else "request_range": {"key": key}}],
            "failure": [{"request_range": {"key": key}}],
        }
        reply = await self._channel.call_method("KV/Txn", request)
        if not reply.succeeded:
            _check_revision(reply, min_revision)
            raise StoreRefusedError("the etcd cluster has another store; put the right one at its address")
        # A read is witnessed too, because the writer of what it returns may never have got its reply.
        revision = reply.header.revision if has_writes else _decode_revision(reply)
        if revision > self._witness.table.get_revision():
            await self._save_evidence(revision, revision)
        return reply

    async def _witness_deletions(self) -> None:
        """Advance the store's revision in a request of its own, which a full store may refuse."""
        revision = self._witness.table.get_revision()
        try:
            await self._call_with_version_check([], True)
        except StoreFullError:
            await self._save_evidence(revision, self._revision)

    async def _save_evidence(self, revision: int, etcd_revision: int) -> None:
        """Add a log position, by which a stopped member's disk is known to have etcd_revision."""
        position = LogPosition() if self._is_external else await self._read_log_position(etcd_revision)
        await self._witness.save_evidence(Evidence(revision, position.entry_index, position.term))

    async def _read_log_position(self, etcd_revision: int) -> LogPosition:
        """Return a committed position at or after etcd_revision. A transaction's reply has no index."""
        status = await self._channel.call_method("Maintenance/Status", {})
        if status.header.revision < etcd_revision:  # The channel has moved to another member.
            await check_store_version(self._channel, self._witness.table)
            status = await self._channel.call_method("Maintenance/Status", {})
        if status.header.revision < etcd_revision:
            raise StoreUnavailableError(f"no etcd member reports the log index of revision {etcd_revision}")
        return LogPosition(status.raftTerm, status.raftIndex)  # The last applied term, and the commit index.


async def _read_pages(channel: EtcdChannel, revision: int, root: str) -> AsyncIterator[dict[str, bytes]]:
    """etcd visits every key of a range, whatever the limit, so a large range is split by key prefix."""
    namespace = root + _ENTRY_PREFIX
    start, prefix_length = namespace.encode(), len(namespace)
    while prefix_length >= len(namespace):
        end = start[:prefix_length] + b"\xff"
        arguments = {"key": start, "range_end": end, "limit": SNAPSHOT_PAGE_SIZE, "revision": revision}
        reply = await retry_store_call(
            partial(channel.call_method, "KV/Range", arguments, SNAPSHOT_TIMEOUT_S)
        )
        yield dict(_decode_entry(namespace, entry) for entry in reply.kvs)
        if reply.more:
            start = reply.kvs[-1].key + b"\x00"
            prefix_length += reply.count > 16 * SNAPSHOT_PAGE_SIZE
        else:
            start, prefix_length = end, prefix_length - 1


async def list_store_ids(channel: EtcdChannel) -> list[str]:
    """Return the ids of the stores in an external etcd."""
    store_ids: list[str] = []
    generation, (start, end) = 0, get_key_range(KEY_ROOT)
    while True:
        arguments = {"key": start, "range_end": end, "limit": 1}
        if not (entries := (await channel.call_method("KV/Range", arguments, SNAPSHOT_TIMEOUT_S)).kvs):
            return store_ids
        key, value = _decode_entry(KEY_ROOT, entries[0])
        name = key.partition("/")[0]
        if (KEY_ROOT + key).encode() == _GENERATION_KEY:  # It precedes _ENTRY_PREFIX.
            generation = int(value)
        elif key.startswith(_ENTRY_PREFIX):
            store_ids.append(f"{MIGRATED_ID_PREFIX}{EXTERNAL_STORE_NAME}-{generation}")
        elif re.fullmatch(STORE_ID_PATTERN, name):
            store_ids.append(name)
        _, start = get_key_range(f"{KEY_ROOT}{name}/")


async def check_store_version(channel: EtcdChannel, evidence: EvidenceTable) -> int:
    """Return the revision, once the launched member has applied all commits. Raises StaleStoreError."""
    min_revision, read = evidence.get_revision(), {"key": (KEY_ROOT + _REVISION_KEY).encode()}
    reply = await channel.call_method("KV/Txn", {"success": [{"request_range": read}]})
    return _check_revision(reply, min_revision)


def _decode_revision(reply: Any) -> int:
    """The last operation of the request has read _REVISION_KEY."""
    entries = reply.responses[-1].response_range.kvs
    return int(entries[0].mod_revision) if entries else 0


def _check_revision(reply: Any, min_revision: int) -> int:
    if (revision := _decode_revision(reply)) < min_revision:
        raise StaleStoreError(revision, min_revision)
    return revision


class _Batch:
    """The transactions of one etcd request.

    etcd evaluates all conditions of a request before its first write, and rejects a request that
    modifies a key twice. So no transaction may check or modify what an earlier one modifies.
    """

    def __init__(self) -> None:
        self.transactions: list[Transaction] = []
        self._written_keys: set[str] = set()
        self._deleted_prefixes: tuple[str, ...] = ()
        self._max_operation_count = 0
        self._byte_count = 0

    def try_add(self, transaction: Transaction) -> bool:
        entries = [*transaction.conditions.items(), *transaction.writes.items()]
        prefixes = transaction.delete_prefixes + transaction.read_prefixes * 2
        byte_count = self._byte_count
        byte_count += sum(_get_key_size(key) + len(value or b"") for key, value in entries)
        byte_count += sum(2 * _get_key_size(prefix) for prefix in prefixes)
        operation_count = max(self._max_operation_count, len(entries) + len(prefixes))
        if self.transactions and (
            byte_count > MAX_BATCH_BYTES
            or len(self.transactions) + 2 + operation_count > MAX_OPERATIONS
            or any(key in self._written_keys or key.startswith(self._deleted_prefixes) for key, _ in entries)
            or any(
                key.startswith(prefix) for prefix in transaction.delete_prefixes for key in self._written_keys
            )
        ):
            return False
        self.transactions.append(transaction)
        self._written_keys.update(transaction.writes)
        self._deleted_prefixes += transaction.delete_prefixes
        self._max_operation_count = operation_count
        self._byte_count = byte_count
        return True


def split_transactions(transactions: Sequence[Transaction]) -> Iterator[list[Transaction]]:
    """Yield consecutive batches that are independent and within etcd's limits."""
    batch = _Batch()
    for transaction in transactions:
        while not batch.try_add(transaction):
            yield batch.transactions
            batch = _Batch()
    if batch.transactions:
        yield batch.transactions


def _get_key_size(key: str) -> int:
    return len(key.encode()) + _OPERATION_OVERHEAD_BYTES


def _encode_key(namespace: str, key: str) -> bytes:
    return (namespace + key).encode()


def _encode_read(namespace: str, transaction: Transaction, prefix: str) -> dict[str, Any]:
    start, end = (namespace.encode() + key for key in get_read_range(transaction, prefix))
    return {"key": start, "range_end": end, "limit": transaction.read_limit}


def _encode_deletions(namespace: str, transaction: Transaction) -> Iterator[dict[str, Any]]:
    """Yield the ranges to delete, without the written keys: etcd rejects a put inside a deleted range."""
    for prefix in transaction.delete_prefixes:
        start, end = get_key_range(namespace + prefix)
        for key in sorted(
            _encode_key(namespace, key) for key in transaction.writes if key.startswith(prefix)
        ):
            if start < key:
                yield {"key": start, "range_end": key}
            start = key + b"\x00"
        yield {"key": start, "range_end": end}


def _encode_comparison(key: bytes, value: bytes | None) -> dict[str, Any]:
    if value is None:
        return {"key": key, "target": "VERSION", "version": 0}
    return {"key": key, "target": "VALUE", "value": value}


def _encode_transaction(namespace: str, transaction: Transaction) -> dict[str, Any]:
    comparisons = [
        _encode_comparison(_encode_key(namespace, key), value)
        for key, value in transaction.conditions.items()
    ]
    reads = [
        {"request_range": _encode_read(namespace, transaction, prefix)}
        for prefix in transaction.read_prefixes
    ]
    deletions = [
        {"request_delete_range": key_range} for key_range in _encode_deletions(namespace, transaction)
    ]
    puts = [
        {"request_put": {"key": _encode_key(namespace, key), "value": value}}
        for key, value in transaction.writes.items()
    ]
    return {"compare": comparisons, "success": [*reads, *deletions, *puts], "failure": reads}


def _decode_entry(namespace: str, entry: Any) -> tuple[str, bytes]:
    return entry.key.decode().removeprefix(namespace), entry.value


def _decode_result(namespace: str, reply: Any) -> TransactionResult:
    entries = sorted(
        _decode_entry(namespace, entry)
        for response in reply.responses
        for entry in response.response_range.kvs
    )
    return TransactionResult(reply.succeeded, dict(entries))
