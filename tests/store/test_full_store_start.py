"""A start with --accept-stale-store that omits a host while the store is full."""

import asyncio
from contextlib import suppress

import pytest

from orbitmesh.store.interface import StoreFullError
from orbitmesh.store.retries import retry_store_call
from tests.store.test_host_store import PEER
from tests.store.test_omitted_host import restart  # noqa: F401
from tests.store.test_store_identity import record_peer


def start_on_full_store(host_store, identity, evidence):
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
    return host_store


def test_full_store_does_not_delay_the_decision_that_other_hosts_await(restart):  # noqa: F811
    assert start_on_full_store(*restart).pending_decision is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/full-store-omitted-host.md")
def test_full_store_outranks_the_disk_of_the_omitted_host(restart):  # noqa: F811
    *_, evidence = restart
    assert start_on_full_store(*restart).witness.table.get_version().generation > evidence.generation
