import asyncio
from datetime import date
from types import SimpleNamespace

from orbitmesh.runtime.launcher.admin.usage_report import create_usage_report
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.interface import StoreUnavailableError


def test_report_survives_a_timeout_of_the_first_etcd_member():
    store, errors = SqliteStore(":memory:"), [StoreUnavailableError("timeout")]

    async def execute(transactions):
        if errors:
            raise errors.pop()
        return store.execute(transactions)

    report = asyncio.run(create_usage_report(SimpleNamespace(execute=execute), date.min, date.max))
    assert report == {"keys": [], "tiers": []}
