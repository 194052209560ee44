"""Which store a directory has served, and which restores that store has had.

The store and every host keep a copy, so an old or foreign disk cannot replace the only one. Generations only
order histories: a later one may continue this store, or belong to another cluster.
"""

import secrets
from collections.abc import Mapping

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.protocol.lane_records import add_checksums, verify_values
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.store.backup import APPLIED_RESTORE_PREFIX, CLUSTER_PREFIX
from orbitmesh.store.interface import ACCEPT_OPTION, StoreClient, StoreVersion

STORE_ID_KEY = CLUSTER_PREFIX + "store-id"


class StoreIdentity(msgspec.Struct, frozen=True):
    store_id: str = ""
    """Random, or empty if unknown. It outlasts restores and accepted losses while one host remembers it."""
    restore_ids: frozenset[str] = frozenset()
    """The restores that were applied or cancelled."""
    version_before_id: StoreVersion = StoreVersion()
    """The store's last version without an id, as under release 022d613. Only hosts keep it."""


async def read_identity(store: StoreClient) -> StoreIdentity:
    """A damaged id is unknown. Raises StoreUnavailableError."""
    (result,) = await store.execute([Transaction(read_prefixes=(STORE_ID_KEY, APPLIED_RESTORE_PREFIX))])
    restore_keys = result.values.keys() - {STORE_ID_KEY}
    return StoreIdentity(
        decode_store_id(result.values),
        frozenset(key.removeprefix(APPLIED_RESTORE_PREFIX) for key in restore_keys),
    )


async def complete_identity(store: StoreClient, known: StoreIdentity) -> StoreIdentity:
    """Write the parts of known that the store lacks, and return its identity. An empty store_id is drawn."""
    stored = await read_identity(store)
    transactions = [
        Transaction(writes={APPLIED_RESTORE_PREFIX + restore_id: b""})
        for restore_id in sorted(known.restore_ids - stored.restore_ids)
    ]
    (result,) = await store.execute([Transaction(read_prefixes=(STORE_ID_KEY,))])
    if not decode_store_id(result.values):
        writes = add_checksums({STORE_ID_KEY: (known.store_id or secrets.token_hex(16)).encode()})
        # The condition fails if another launcher was first.
        conditions = {STORE_ID_KEY: result.values.get(STORE_ID_KEY)}
        transactions.append(Transaction(conditions=conditions, writes=writes))
    await store.execute(transactions)
    return msgspec.structs.replace(await read_identity(store), version_before_id=known.version_before_id)


def decode_store_id(values: Mapping[str, bytes]) -> str:
    return verify_values(values)[0].get(STORE_ID_KEY, b"").decode()


def check_store_id(store_id: str, expected_id: str) -> None:
    """Raise UsageError if both ids are known, and differ."""
    if store_id and expected_id and store_id != expected_id:
        raise UsageError(
            f"--store is another store than this cluster's: its id is {store_id}, expected {expected_id}; "
            f"put the right disk or address back, or stop every host and start with {ACCEPT_OPTION} to "
            "accept the loss of this cluster's streams"
        )


def choose_store_id(
    stores: Mapping[str, tuple[str, int]], restore_ids: Mapping[str, frozenset[str]], host_count: int
) -> str:
    """Return the id of the latest store. stores has each store_id and generation, by host name.

    Raises UsageError if a host has served another store, except after a restore into new directories: that
    store is older, and most hosts have served the latest one. A wrong clock can reverse the generations, so
    the latest store's restore_ids must also extend those of the other.
    """
    ids_by_generation = {generation: store_id for store_id, generation in stores.values() if store_id}
    latest_generation = max((generation for _, generation in stores.values()), default=0)
    latest_id = ids_by_generation.get(latest_generation, "")
    other_generations = {
        name: generation
        for name, (store_id, generation) in stores.items()
        if (store_id or ids_by_generation.get(generation, "")) != latest_id
    }
    latest_names = [name for name, (store_id, _) in stores.items() if store_id == latest_id != ""]
    latest_restore_ids = frozenset[str]().union(*(restore_ids[name] for name in latest_names))
    are_others_replaced = all(
        generation < latest_generation and restore_ids[name] < latest_restore_ids
        for name, generation in other_generations.items()
    )
    if other_generations and not (are_others_replaced and 2 * len(latest_names) > host_count):
        raise UsageError(
            f"the --state-directory of hosts {sorted(stores.keys() - other_generations.keys())} has served "
            f"another store than that of hosts {sorted(other_generations)}; put this cluster's directories "
            "back, or give an empty one to each host whose store you do not want"
        )
    return latest_id
