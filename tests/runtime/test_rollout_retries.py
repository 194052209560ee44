"""A request that changes the rollout outlasts an election of the store."""

import asyncio
from unittest.mock import MagicMock

import pytest

from orbitmesh.protocol.rollouts import ModelEntry, Rollout
from orbitmesh.runtime.common import plan_history
from orbitmesh.runtime.host.model_files import ModelFiles
from orbitmesh.runtime.launcher.host_rollouts import HostRollouts
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.interface import StoreUnavailableError


@pytest.mark.parametrize("is_applied", [False, True])
@pytest.mark.parametrize("failing_call_index", range(3))
def test_record_changes_once_if_a_store_call_fails(
    tiny_model, tmp_path, monkeypatch, failing_call_index, is_applied
):
    database, calls = SqliteStore(":memory:"), []

    async def execute(transactions):
        calls.append(transactions)
        if len(calls) != failing_call_index + 1:
            return database.execute(transactions)
        if is_applied:
            database.execute(transactions)
        raise StoreUnavailableError("etcdserver: leader changed")

    keys = MagicMock(deployment="d", prefix="plans/", decode_records=lambda _: {})
    monkeypatch.setattr(plan_history, "get_deployment_keys", lambda *_: keys)
    monkeypatch.setattr(plan_history.PlanHistory, "is_rollout_damaged", False)
    cluster = MagicMock(plans=plan_history.PlanHistory(MagicMock()))
    cluster.plans.records[0] = MagicMock()
    cluster.deployment.context.models = ModelFiles(tiny_model.catalog, tmp_path)
    rollouts = HostRollouts(cluster, MagicMock(), MagicMock(execute=execute), MagicMock(hosts=()))
    expected = Rollout("d", "f" * 64, intent="cancelled", models={"f" * 64: ModelEntry("next", "/next")})
    create_rollout = MagicMock(return_value=expected)
    asyncio.run(rollouts._update_record(create_rollout))
    assert cluster.plans.rollout == expected
    create_rollout.assert_called_once()  # A second cancellation would find no rollout, and fail.
