"""Restores under `orbitmesh up`, on one host and on several."""

from orbitmesh.protocol.lane_records import LAST_EPOCH_KEY, add_checksums
from orbitmesh.runtime.launcher.store.initialization import EPOCH_GAP
from tests.store.test_cluster_disks import create_stream, replay_stream, wait_for_replay
from tests.support.backups import run_command, write_entries
from tests.support.cluster import start_cluster


def test_restore_creates_a_store_with_later_epochs_and_keeps_the_earlier_one(tmp_path, tiny_model_directory):
    state, backup_path = tmp_path / "state", tmp_path / "backup"
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        stream, earlier_id = create_stream(cluster), cluster.get_status()["store_id"]
        run_command("backup", backup_path, state)
        later_stream = create_stream(cluster)
        assert earlier_id in run_command(
            "backup", backup_path, state, "--store-id=aaaaaaaa", expected_status=2
        )
    model_path = state / f"models/{'d' * 64}.v1-2-1"
    model_path.parent.mkdir(exist_ok=True)
    model_path.write_bytes(b"the only copy of deployed weights")
    store_id = run_command("restore", backup_path, state).split()[-1]
    # The setting makes this another deployment, whose first plan no controller can commit.
    with start_cluster(tmp_path, tiny_model_directory, "--set", "service.controller_count=0") as cluster:
        assert wait_for_replay(cluster, stream) == stream["choices"]
        assert replay_stream(cluster, later_stream).status_code == 404
        assert create_stream(cluster)["choices"] == stream["choices"]
        status = cluster.get_status()
        assert status["store_id"] == store_id and 1 + EPOCH_GAP <= status["epoch"] < 2**53
    assert (model_path.parent / earlier_id / model_path.name).exists()
    run_command("backup", backup_path, state, "--offline", "--store-id", earlier_id)
    run_command("restore", backup_path, state)
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        assert wait_for_replay(cluster, later_stream) == later_stream["choices"]


def test_later_restores_of_one_backup_reuse_no_epoch_in_any_directory(tmp_path, tiny_model_directory):
    """The backup for the third start has the counter of a store whose host had a clock in the future."""
    epochs = []
    for name, placement, counter in (
        ("a", "mesh", 7),
        ("b", "pipeline", 7),
        ("b", "mesh", 2**52),
        ("b", "pipeline", 7),
    ):
        backup_path = write_entries(add_checksums({LAST_EPOCH_KEY: b"%d" % counter}), tmp_path / "backup")
        run_command("restore", backup_path, tmp_path / name / "state")
        with start_cluster(tmp_path / name, tiny_model_directory, "--placement", placement) as cluster:
            epochs.append(create_stream(cluster)["epochs"][0])
    assert epochs == sorted(set(epochs))
