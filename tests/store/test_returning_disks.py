"""Open bugs of starts with an old or foreign disk."""

import asyncio
import contextlib
import shutil
from unittest.mock import AsyncMock, MagicMock

import pytest

from orbitmesh.controller.bootstrap import create_bootstrap_transactions, get_deployment_keys
from orbitmesh.errors import UsageError
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, Rollout, RolloutSnapshot
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.backups import stage_restore
from orbitmesh.runtime.deployment import create_deployment
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.store.backup import write_backup
from orbitmesh.store.sqlite import SqliteStore
from orbitmesh.store.witness import Evidence
from tests.store.test_host_store import PEER, create_host_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Any store without a rollout takes a snapshot")
def test_old_disk_starts_no_rollout_in_a_running_store(tiny_model):
    deployment, database = (
        create_deployment(load_scenario("small"), tiny_model, "mesh"),
        SqliteStore(":memory:"),
    )
    arguments = (deployment.initial_plan, deployment.context, "mesh")
    database.execute(create_bootstrap_transactions(*arguments))
    snapshot = RolloutSnapshot(Rollout(get_deployment_keys(*arguments).deployment, "rejected"), {})
    database.execute(create_bootstrap_transactions(*arguments, snapshot))
    assert database.execute([Transaction(conditions={ROLLOUT_KEY: None})])[0].succeeded


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the store remembers an applied restore")
def test_old_disk_of_the_store_accepts_no_loss_for_a_finished_restore(tmp_path):
    with (tmp_path / "backup").open("wb") as file:
        asyncio.run(write_backup(AsyncMock(read_snapshot=MagicMock()), file))
    stage_restore(tmp_path / "staged", tmp_path / "backup")
    for name, peer_evidence in (("current", Evidence(5, 10)), ("old", Evidence(6, 20))):
        store = AsyncMock(execute=AsyncMock(side_effect=SqliteStore(":memory:").execute))
        host_store = create_host_store(shutil.copytree(tmp_path / "staged", tmp_path / name))
        with contextlib.suppress(UsageError):
            host_store.record_peer_evidence(PEER, peer_evidence, False)
            asyncio.run(host_store.apply_operator_decisions(store, is_cluster_running=False))
    store.accept_stale_store.assert_not_awaited()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="A store has no identity")
def test_directory_of_another_cluster_is_refused_at_a_cold_start(tmp_path):
    with pytest.raises(UsageError, match="has served another store"):
        create_host_store(tmp_path).record_peer_evidence(PEER, Evidence(2, 70), False)
