"""A start with --accept-stale-store that omits a host while the store is full."""

import asyncio
from contextlib import suppress

from orbitmesh.store.interface import StoreFullError
from orbitmesh.store.retries import retry_store_call
from tests.store.test_host_store import PEER
from tests.store.test_omitted_host import restart  # noqa: F401
from tests.store.test_store_identity import record_peer


def test_full_store_does_not_delay_the_decision_that_other_hosts_await(restart):  # noqa: F811
    host_store, identity, evidence = restart
    record_peer(host_store, PEER, identity, evidence)

    async def apply_decisions():
        client = host_store.create_client()
        execute = client.execute

        async def refuse_writes(transactions):
            if any(each.writes for each in transactions):
                raise StoreFullError("the store is full")
            return await execute(transactions)

        client.execute = refuse_writes
        with suppress(StoreFullError):  # The launcher then starts the stations.
            await retry_store_call(lambda: host_store.apply_operator_decisions(client, False))
        await client.close()

    asyncio.run(apply_decisions())
    assert host_store.pending_decision is None
