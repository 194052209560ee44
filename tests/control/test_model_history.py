"""The finished streams of a rolled-out model replay after any number of rollouts, and after a restore."""

import dataclasses
import shutil

import pytest

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.protocol.rollouts import MODEL_PREFIX, RolloutSnapshot
from orbitmesh.runtime.common.rollouts import MAX_MODEL_COUNT
from orbitmesh.satellite.weights.inventory import preload_disk
from tests.control.test_rollouts import LANES, list_held_models, replay_stream, wait_for_end
from tests.support.backups import read_entries, restore_backup, write_entries, write_format_1
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import RELIABLE_LINKS, MeshCluster, create_lane, start_mesh


def start_two_lanes(checkpoint):
    return start_mesh(checkpoint, (create_lane(0), create_lane(1)), *LANES)


def finish_stream(cluster):
    stream = open_stream(cluster, create_token_ids(5), 5)
    stream.check_reply()
    return stream


def assert_stream_replays(cluster, stream, model_name):
    replay = replay_stream(cluster, stream)
    replay.wait_for_end()
    assert (replay.error, replay.tokens) == (None, stream.tokens)
    assert cluster.get_node(replay.station).models.find_model_name(replay.request.model) == model_name


def test_stream_replays_after_many_later_deployments(tiny_model, next_model):
    cluster = start_two_lanes(tiny_model)
    cluster.inject("isolate", cluster.nodes.stations[1:2], 170)
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    stream = finish_stream(cluster)
    cluster.deploy_model(tiny_model)
    wait_for_end(cluster)
    for index in range(MAX_MODEL_COUNT):
        identity = dataclasses.replace(next_model.identity, weights_digest=f"{index:064x}")
        cluster.deploy_model(dataclasses.replace(next_model, identity=identity))
        cluster.cancel_rollout()
    assert cluster.now < 170
    cluster.run_until(180)
    assert_stream_replays(cluster, stream, "next-model")
    cluster.inject("kill", cluster.nodes.stations, 1)
    cluster.run_for(3)
    assert_stream_replays(cluster, stream, "next-model")


def restore_entries(checkpoint, entries, directory, write_file=write_entries):
    """Pass entries through a backup file and a restore, and return a cluster with the result."""
    directory.mkdir()
    with restore_backup(write_file(entries, directory / "backup"), directory / "state"):
        restored = MeshCluster(checkpoint, [*RELIABLE_LINKS, *LANES], plan=(create_lane(0), create_lane(1)))
    restored.run_for(3)
    return restored


@pytest.mark.parametrize("has_model_keys", [True, False], ids=["current", "022d613"])
def test_streams_of_both_models_replay_from_a_backup(tiny_model, next_model, tmp_path, has_model_keys):
    cluster = start_two_lanes(tiny_model)
    old_stream = finish_stream(cluster)
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    new_stream = finish_stream(cluster)
    entries = {
        key: value
        for key, value in read_entries(cluster.store).items()
        if has_model_keys or not key.startswith(MODEL_PREFIX)
    }
    for checkpoint in (tiny_model, next_model):
        write_file = write_entries if has_model_keys else write_format_1
        restored = restore_entries(checkpoint, entries, tmp_path / checkpoint.config.name, write_file)
        for stream, model in ((old_stream, tiny_model), (new_stream, next_model)):
            is_named = has_model_keys or model is checkpoint
            name = model.config.name if is_named else f"model-{model.identity.weights_digest[:12]}"
            assert_stream_replays(restored, stream, name)


def test_backup_without_a_rollout_is_refused_under_another_model(tiny_model, next_model, tmp_path):
    cluster = start_two_lanes(tiny_model)
    stream = finish_stream(cluster)
    replay = replay_stream(
        restore_entries(next_model, read_entries(cluster.store), tmp_path / "restore"), stream
    )
    replay.wait_for_end()
    assert replay.error.code == "model_changed"


def test_same_weights_from_another_directory_keep_their_name(tiny_model, next_model, tmp_path):
    cluster = start_two_lanes(tiny_model)
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    stream = finish_stream(cluster)
    cluster.deploy_model(load_checkpoint(shutil.copytree(next_model.directory, tmp_path / "moved")))
    cluster.run_for(3)
    assert_stream_replays(cluster, stream, "next-model")
    assert cluster.get_status()["models"][-1]["source"] == str(tmp_path / "moved")


def test_return_from_an_aborted_preload_fetches_no_block(tiny_model, next_model):
    cluster = start_two_lanes(tiny_model)
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    lane_models = {plan.lane: plan.model for plan in cluster.get_current_plan()}
    snapshot = RolloutSnapshot(cluster._plans.rollout, lane_models)
    cluster.inject("kill", cluster.nodes.satellites, 1)
    for satellite in cluster.nodes.satellites:
        disk = cluster.disks[satellite]
        preload_disk(disk, satellite, cluster.initial_plan, next_model, False)
        cluster._deployment.preload_satellite(satellite, disk, True, snapshot)
    cluster.run_for(30)
    assert list_held_models(cluster) == {next_model.identity.weights_digest}
    assert cluster.sum_statuses("migrated_bytes", cluster.nodes.satellites) == 0
    finish_stream(cluster)
