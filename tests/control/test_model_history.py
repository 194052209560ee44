"""The finished streams of a rolled-out model replay after any number of rollouts, and after a restore."""

import dataclasses

import pytest

from orbitmesh.protocol.rollouts import MODEL_PREFIX
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.rollouts import MAX_MODEL_COUNT
from orbitmesh.store.backup import CLUSTER_PREFIX
from tests.control.test_rollouts import LANES, replay_stream, wait_for_end
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh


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


def read_values(cluster, prefix=""):
    return cluster.store.execute([Transaction(read_prefixes=(prefix,))])[0].values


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


@pytest.mark.parametrize(
    "omitted_prefixes",
    [
        pytest.param((CLUSTER_PREFIX,), id="current"),
        pytest.param(
            (CLUSTER_PREFIX, MODEL_PREFIX),
            id="022d613",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="A backup of 022d613 lists no served models"
            ),
        ),
    ],
)
def test_streams_of_both_models_replay_from_the_keys_of_a_backup(tiny_model, next_model, omitted_prefixes):
    cluster = start_two_lanes(tiny_model)
    old_stream = finish_stream(cluster)
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    new_stream = finish_stream(cluster)
    backup = {
        key: value for key, value in read_values(cluster).items() if not key.startswith(omitted_prefixes)
    }
    for checkpoint in (tiny_model, next_model):
        restored = start_two_lanes(checkpoint)
        restored.inject("kill", restored.nodes.stations, 1)
        restored.store.execute([Transaction(writes=backup)])
        restored.run_for(3)
        assert_stream_replays(restored, old_stream, "tiny-model")
        assert_stream_replays(restored, new_stream, "next-model")
