"""The operator's changes to the public prefixes, and their status, for both drivers."""

import hashlib
from collections.abc import Collection, Mapping
from typing import Any

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.protocol.context import NodeContext, get_context_limit
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.public_prefixes import (
    MIN_PREFIX_CACHE_S,
    PREFIX_ENTRY_PREFIX,
    PREFIX_VERSION_KEY,
    PUBLIC_PREFIXES_PREFIX,
    PrefixState,
    PublicPrefix,
    decode_prefixes,
    encode_saved_prefix,
)
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.prefix_index import BLOCK_TOKEN_COUNT

MAX_PREFIX_COUNT = 16
MAX_PREFIX_BYTES = 128 * 1024
MAX_TOTAL_CONTEXT_COUNT = 4
"""All prefixes together have at most this many times the context limit in tokens."""
READ_PREFIXES = Transaction(read_prefixes=(PUBLIC_PREFIXES_PREFIX,))
"""Its result has the values that the functions below take."""

StationStates = Mapping[str, tuple[PrefixState, str | None]]


def check_prefix(prefix: PublicPrefix, context: NodeContext) -> int:
    """Return the prefix's token count. Raises UsageError."""
    if (cache_s := context.scenario.service.prefix_cache_s) < MIN_PREFIX_CACHE_S:
        raise UsageError(
            f"service.prefix_cache_s = {cache_s:g} is too short; raise it to {MIN_PREFIX_CACHE_S:g} or more"
        )
    if (byte_count := len(msgspec.json.encode(prefix))) > MAX_PREFIX_BYTES:
        raise UsageError(
            f"the prefix has {byte_count} bytes, and the limit is {MAX_PREFIX_BYTES}; shorten it"
        )
    token_count, max_count = len(prefix.encode_tokens(context.tokenizer)), get_context_limit(context) - 2
    if token_count > max_count:
        raise UsageError(
            f"the prefix has {token_count} tokens, and the context leaves room for {max_count}; shorten it"
        )
    if token_count < BLOCK_TOKEN_COUNT:
        raise UsageError(
            f"the prefix has {token_count} tokens, and the cache shares multiples of {BLOCK_TOKEN_COUNT}; "
            "give a longer one"
        )
    return token_count


def create_addition(values: Mapping[str, bytes], prefix: PublicPrefix, context: NodeContext) -> Transaction:
    """Adding a prefix again changes nothing. Raises UsageError."""
    token_count, prefix_id, others = (
        check_prefix(prefix, context),
        prefix.compute_id(),
        decode_prefixes(values),
    )
    if others.pop(prefix_id, None):
        return Transaction()
    if len(others) >= MAX_PREFIX_COUNT:
        raise UsageError(f"there are {len(others)} public prefixes, which is the limit; remove one")
    token_count += sum(len(encode_saved_prefix(other, context.tokenizer)[0]) for other in others.values())
    if token_count > (max_count := MAX_TOTAL_CONTEXT_COUNT * get_context_limit(context)):
        raise UsageError(
            f"the public prefixes would have {token_count} tokens, and the limit is {max_count}; remove one"
        )
    entry = add_checksums({PREFIX_ENTRY_PREFIX + prefix_id: msgspec.json.encode(prefix)})
    return _create_change(values, prefix_id, entry, ())


def create_removal(values: Mapping[str, bytes], prefix_id: str) -> Transaction:
    """prefix_id must be one of decode_prefixes(values)."""
    return _create_change(values, prefix_id, {}, (PREFIX_ENTRY_PREFIX + prefix_id,))


def merge_states(prefix_id: str, stations: Collection[StationStates]) -> tuple[PrefixState, str | None]:
    """Return the state and an error. A prefix is cached once all of stations can offer it to a request."""
    reports = [states.get(prefix_id, ("pending", None)) for states in stations]
    states = {state for state, _ in reports}
    if states == {"cached"}:
        return "cached", None
    return "failed" if "failed" in states else "pending", next((error for _, error in reports if error), None)


def describe_prefixes(
    values: Mapping[str, bytes], context: NodeContext, stations: Collection[StationStates]
) -> list[dict[str, Any]]:
    descriptions = []
    for prefix_id, prefix in decode_prefixes(values).items():
        token_ids, error = encode_saved_prefix(prefix, context.tokenizer)
        state, station_error = merge_states(prefix_id, stations)
        descriptions.append(
            {
                "id": prefix_id,
                "state": "failed" if error else state,
                "error": error or station_error,
                "token_count": len(token_ids),
                **msgspec.to_builtins(prefix or PublicPrefix([])),
            }
        )
    return descriptions


def _create_change(
    values: Mapping[str, bytes], prefix_id: str, writes: dict[str, bytes], deletions: tuple[str, ...]
) -> Transaction:
    """The transaction fails if the prefixes have changed since values was read."""
    version = values.get(PREFIX_VERSION_KEY)
    new_version = hashlib.sha256((version or b"") + prefix_id.encode()).digest()
    return Transaction(
        conditions={PREFIX_VERSION_KEY: version},
        writes=writes | {PREFIX_VERSION_KEY: new_version},
        delete_prefixes=deletions,
    )
