"""A host that cannot write its state directory fails a rollout explicitly."""

import asyncio
import errno
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.rollouts import ModelEntry, Rollout
from orbitmesh.runtime.host.model_files import ModelFiles
from orbitmesh.runtime.launcher.host_rollouts import HostRollouts


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS])
def test_unwritable_directory_is_reported_and_the_snapshot_is_saved_later(
    tiny_model, next_model, tmp_path, monkeypatch, error_number
):
    error, digest = OSError(error_number, "write failed"), next_model.identity.weights_digest
    cluster, state, layout = MagicMock(), MagicMock(), MagicMock(hosts=())
    cluster.deployment.context.models = ModelFiles(tiny_model.catalog, tmp_path)
    cluster.plans.rollout = Rollout(
        "d", digest, models={digest: ModelEntry("next", str(next_model.directory))}
    )
    cluster.plans.records = {0: MagicMock()}
    cluster.deployment.add_model.side_effect = state.save_manifest.side_effect = error
    if error_number == errno.EROFS:
        (tmp_path / f"{'0' * 64}.partial").touch()
        monkeypatch.setattr(Path, "unlink", MagicMock(side_effect=error))
    rollouts = HostRollouts(cluster, state, AsyncMock(), layout)
    rollouts._update_record = AsyncMock()
    with pytest.raises(UsageError, match="write failed"):
        asyncio.run(rollouts._load_missing_models())
    assert "write failed" in cluster.local_host.model_error
    assert rollouts._update_record.await_args.args[0]().intent == "failed"

    state.save_manifest = MagicMock()
    for _ in range(2):
        rollouts._save_snapshot(cluster.plans.rollout)
    state.save_manifest.assert_called_once()
