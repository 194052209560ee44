"""The replicated back end: runs each transaction as a nested etcd transaction."""

import asyncio
from base64 import b64decode
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import aclosing, suppress
from functools import partial
from typing import Any

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.store.etcd.gateway import EtcdGateway
from orbitmesh.store.etcd.log import GENERATION_KEY, LogPosition
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.identity import STORE_ID_KEY, check_store_id, decode_store_id
from orbitmesh.store.interface import (
    StaleStoreError,
    StoreFullError,
    StoreRefusedError,
    StoreUnavailableError,
    StoreVersion,
    get_key_range,
)
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Evidence, EvidenceTable, Witness

KEY_NAMESPACE = "orbitmesh/v1/"
MAX_OPERATIONS = 128
"""etcd's default --max-txn-ops. It limits the nested transactions plus the operations of each one."""
MAX_BATCH_BYTES = 1_000_000
"""Below etcd's default --max-request-bytes of 1.5 MiB."""
COMPACTION_INTERVAL_S = 300.0
SNAPSHOT_PAGE_SIZE = 1000
SNAPSHOT_TIMEOUT_S = 30.0
_OPERATION_OVERHEAD_BYTES = 64
_REVISION_KEY = b"orbitmesh/revision"
"""Every request that writes also puts this key, so that its modification revision is the store's revision.

The put is outside the nested transactions, because older etcd releases apply their quota only there.
"""
_VERSION_READS = [{"request_range": {"key": key}} for key in (GENERATION_KEY, _REVISION_KEY)]
_HISTORY_READS = [*_VERSION_READS, {"request_range": {"key": (KEY_NAMESPACE + STORE_ID_KEY).encode()}}]


class EtcdStoreClient:
    def __init__(
        self,
        addresses: Sequence[str],
        tls: TlsFiles | None,
        witness: Witness,
        is_external: bool,
        get_store_id: Callable[[], str],
    ) -> None:
        self._witness = witness
        self._is_external = is_external
        self._get_store_id = get_store_id
        self._addresses = addresses
        self._tls = tls
        self._gateway = EtcdGateway(addresses, tls)
        self._revision = 0
        self._compaction_task: asyncio.Task[None] | None = None

    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]:
        if self._compaction_task is None:
            self._compaction_task = asyncio.create_task(self._compact_periodically())
        results: list[TransactionResult] = []
        for batch in split_transactions(transactions):
            operations = [{"request_txn": _encode_transaction(transaction)} for transaction in batch]
            has_writes = any(transaction.writes for transaction in batch)
            reply = await self._call_with_version_check(operations, has_writes)
            self._revision = int(reply["header"]["revision"])
            batch_results = [
                _decode_result(response["response_txn"]) for response in reply["responses"][: len(batch)]
            ]
            pairs = zip(batch, batch_results, strict=True)
            if not has_writes and any(each.delete_prefixes and result.succeeded for each, result in pairs):
                await self._witness_deletions()
            results += batch_results
        return results

    async def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]:
        """etcd visits every key of a range, whatever the limit, so a large range is split by key prefix."""
        reply = await retry_store_call(partial(self._call_with_version_check, [], False))
        revision = reply["header"]["revision"]
        start, prefix_length = _encode_key(""), len(KEY_NAMESPACE)
        while prefix_length >= len(KEY_NAMESPACE):
            end = start[:prefix_length] + b"\xff"
            arguments = {"key": start, "range_end": end, "limit": SNAPSHOT_PAGE_SIZE, "revision": revision}
            read_page = partial(self._gateway.call_method, "kv/range", arguments, SNAPSHOT_TIMEOUT_S)
            reply = await retry_store_call(read_page)
            yield dict(map(_decode_entry, reply.get("kvs", ())))
            if reply.get("more"):
                start = b64decode(reply["kvs"][-1]["key"]) + b"\x00"
                prefix_length += int(reply["count"]) > 16 * SNAPSHOT_PAGE_SIZE
            else:
                start, prefix_length = end, prefix_length - 1

    async def accept_stale_store(self) -> None:
        evidence = self._witness.table.get_evidence()
        min_version = StoreVersion(evidence.generation, evidence.revision)
        version = await check_store_version(self._gateway, EvidenceTable(1))
        is_current = version >= min_version
        if is_current and version.generation == evidence.generation and not self._is_external:
            is_current = evidence.is_in_log(await self._read_log_position(version.revision))
        if version == StoreVersion() or not is_current:
            put = {"key": GENERATION_KEY, "value": b"%d" % min_version.choose_next_generation()}
            # The comparison fails if another launcher was first.
            request = {"compare": _encode_version_comparisons(version), "success": [{"request_put": put}]}
            await self._gateway.call_method("kv/txn", request)

    async def close(self) -> None:
        if self._compaction_task is not None:
            self._compaction_task.cancel()
            await asyncio.wait([self._compaction_task])
        await self._gateway.aclose()

    async def _call_with_version_check(self, operations: list[dict[str, Any]], has_writes: bool) -> Any:
        """Run the operations atomically with a check that the store has the witnessed version."""
        operations = [*operations, {"request_put" if has_writes else "request_range": {"key": _REVISION_KEY}}]
        while True:
            min_version = self._witness.table.get_version()
            comparisons = _encode_version_comparisons(min_version)
            request = {"compare": comparisons, "success": operations, "failure": _HISTORY_READS}
            reply = await self._gateway.call_method("kv/txn", request)
            if reply.get("succeeded"):
                break
            # Unless the store is stale, it has a later generation, in which the request is repeated.
            version = _decode_version(reply, min_version)
            self._check_store_id(_get_entry(reply, len(_VERSION_READS)))
            await self._witness_version(version)
        # A read is witnessed too, because the writer of what it returns may never have got its reply.
        entry = {"mod_revision": reply["header"]["revision"]} if has_writes else _get_entry(reply, -1)
        await self._witness_version(StoreVersion(min_version.generation, int(entry.get("mod_revision", 0))))
        return reply

    def _check_store_id(self, entry: dict[str, str]) -> None:
        """Raise StoreRefusedError if the later generation is that of another cluster at the same address."""
        try:
            check_store_id(
                decode_store_id(dict([_decode_entry(entry)] if entry else [])), self._get_store_id()
            )
        except UsageError as error:
            raise StoreRefusedError(str(error)) from error

    async def _witness_version(self, version: StoreVersion) -> None:
        if version > self._witness.table.get_version():
            await self._save_evidence(version, version.revision)

    async def _witness_deletions(self) -> None:
        """Advance the store's revision in a request of its own, which a full store may refuse."""
        version = self._witness.table.get_version()
        try:
            await self._call_with_version_check([], True)
        except StoreFullError:
            await self._save_evidence(version, self._revision)

    async def _save_evidence(self, version: StoreVersion, etcd_revision: int) -> None:
        """Add a log position, by which a stopped member's disk is known to have etcd_revision."""
        position = LogPosition() if self._is_external else await self._read_log_position(etcd_revision)
        await self._witness.save_evidence(Evidence(*version, position.entry_index, position.term))

    async def _read_log_position(self, etcd_revision: int) -> LogPosition:
        """Return a committed position at or after etcd_revision. A transaction's reply has no index."""
        status = await self._gateway.call_method("maintenance/status", {})
        if int(status["header"]["revision"]) < etcd_revision:  # The gateway has moved to another member.
            await check_store_version(self._gateway, self._witness.table)
            status = await self._gateway.call_method("maintenance/status", {})
        if int(status["header"]["revision"]) < etcd_revision:
            raise StoreUnavailableError(f"no etcd member reports the log index of revision {etcd_revision}")
        return decode_log_position(status)

    async def _compact_periodically(self) -> None:
        """Discard the revisions that are older than one interval. Fails if another client was first."""
        async with aclosing(EtcdGateway(self._addresses, self._tls)) as gateway:
            while True:
                revision = self._revision
                await asyncio.sleep(COMPACTION_INTERVAL_S)
                with suppress(StoreUnavailableError):
                    await gateway.call_method("kv/compaction", {"revision": revision})


def decode_log_position(status: dict[str, Any]) -> LogPosition:
    """Return the term of the last applied entry and the commit index, from a reply of maintenance/status."""
    return LogPosition(int(status.get("raftTerm", 0)), int(status.get("raftIndex", 0)))


async def check_store_version(gateway: EtcdGateway, evidence: EvidenceTable) -> StoreVersion:
    """Return once the gateway's member has applied all that is committed. Raises StaleStoreError."""
    min_version = evidence.get_version()
    return _decode_version(await gateway.call_method("kv/txn", {"success": _VERSION_READS}), min_version)


def _encode_version_comparisons(min_version: StoreVersion) -> list[dict[str, Any]]:
    generation = b"%d" % min_version.generation if min_version.generation else None
    return [
        _encode_comparison(GENERATION_KEY, generation),
        {
            "key": _REVISION_KEY,
            "target": "MOD",
            "result": "GREATER",
            "mod_revision": min_version.revision - 1,
        },
    ]


def _get_entry(reply: dict[str, Any], index: int) -> Any:
    """Return the entry that operation index has read, or an empty one if its key is absent."""
    return reply["responses"][index]["response_range"].get("kvs", [{}])[0]


def _decode_version(reply: dict[str, Any], min_version: StoreVersion) -> StoreVersion:
    generation, revision = _get_entry(reply, 0), _get_entry(reply, 1)
    version = StoreVersion(
        int(b64decode(generation.get("value", "")) or 0), int(revision.get("mod_revision", 0))
    )
    if version < min_version:
        raise StaleStoreError(version, min_version)
    return version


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
    return len(_encode_key(key)) + _OPERATION_OVERHEAD_BYTES


def _encode_key(key: str) -> bytes:
    return (KEY_NAMESPACE + key).encode()


def _encode_read(transaction: Transaction, prefix: str) -> dict[str, Any]:
    start = _encode_key(transaction.get_first_read_key(prefix))
    _, end = get_key_range(KEY_NAMESPACE + prefix)
    return {"key": start, "range_end": end, "limit": transaction.read_limit}


def _encode_deletions(transaction: Transaction) -> Iterator[dict[str, Any]]:
    """Yield the ranges to delete, without the written keys: etcd rejects a put inside a deleted range."""
    for prefix in transaction.delete_prefixes:
        start, end = get_key_range(KEY_NAMESPACE + prefix)
        for key in sorted(_encode_key(key) for key in transaction.writes if key.startswith(prefix)):
            if start < key:
                yield {"key": start, "range_end": key}
            start = key + b"\x00"
        yield {"key": start, "range_end": end}


def _encode_comparison(key: bytes, value: bytes | None) -> dict[str, Any]:
    if value is None:
        return {"key": key, "target": "VERSION", "version": 0}
    return {"key": key, "target": "VALUE", "value": value}


def _encode_transaction(transaction: Transaction) -> dict[str, Any]:
    comparisons = [
        _encode_comparison(_encode_key(key), value) for key, value in transaction.conditions.items()
    ]
    reads = [{"request_range": _encode_read(transaction, prefix)} for prefix in transaction.read_prefixes]
    deletions = [{"request_delete_range": key_range} for key_range in _encode_deletions(transaction)]
    puts = [
        {"request_put": {"key": _encode_key(key), "value": value}}
        for key, value in transaction.writes.items()
    ]
    return {"compare": comparisons, "success": [*reads, *deletions, *puts], "failure": reads}


def _decode_entry(entry: dict[str, str]) -> tuple[str, bytes]:
    return b64decode(entry["key"]).decode().removeprefix(KEY_NAMESPACE), b64decode(entry.get("value", ""))


def _decode_result(reply: dict[str, Any]) -> TransactionResult:
    """Decode a nested transaction's reply, in which the gateway omits false and empty fields."""
    entries = sorted(
        _decode_entry(entry)
        for response in reply.get("responses", ())
        for entry in response.get("response_range", {}).get("kvs", ())
    )
    return TransactionResult(reply.get("succeeded", False), dict(entries))
