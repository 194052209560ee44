"""During a rollout, a request that names a listed model gets that model or a refusal."""

from dataclasses import replace

import pytest

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.streams import StreamRequest
from tests.control.test_rollouts import BANDS, LANES, get_progress, wait_for_end, wait_for_phase
from tests.support.mesh_client import MeshConnection, create_token_ids
from tests.support.mesh_cluster import start_mesh


def open_named_stream(cluster, name, **fields):
    request = StreamRequest(
        prompt_token_ids=tuple(create_token_ids(4)),
        max_tokens=2,
        ignore_eos=True,
        return_trace=True,
        model_name=name,
        **fields,
    )
    stream = MeshConnection(cluster, request, 0)
    cluster.call_node(stream.station, cluster.get_node(stream.station).streams.create_stream, request, stream)
    return stream


def list_names(cluster):
    return cluster.get_node(cluster.nodes.stations[0]).models.list_names()


@pytest.mark.parametrize(
    ("overrides", "is_name_shared"),
    [(LANES, False), (BANDS, False), (LANES, True)],
    ids=["lanes", "bands", "one name"],
)
def test_listed_name_selects_its_model(tiny_model, next_model, overrides, is_name_shared):
    old_name, new_model = tiny_model.config.name, next_model.identity.weights_digest
    shared_names, new_name = [old_name] * is_name_shared, old_name if is_name_shared else "next"
    cluster = start_mesh(tiny_model, None, *overrides)
    cluster.deploy_model(replace(next_model, config=replace(next_model.config, name=new_name)))
    cluster.run_for(1)
    if is_name_shared:
        new_name += f"@{next_model.identity.get_fingerprint()}"
        old_name += f"@{tiny_model.identity.get_fingerprint()}"
    assert list_names(cluster) == [new_name, old_name, *shared_names]
    results = set()
    while get_progress(cluster)["state"] == "running":
        assert cluster.now < 400, get_progress(cluster)
        is_old_listed = old_name in list_names(cluster)
        streams = {name: open_named_stream(cluster, name) for name in (new_name, old_name, *shared_names)}
        cluster.run_for(3)
        for name, stream in streams.items():
            if stream.error is None:
                stream.check_reply()
            result = stream.error.code if stream.error else stream.request.model
            results.add((name if name != old_name or is_old_listed else "unlisted", result))
    assert results == {
        (new_name, "no_lane_available"),
        (new_name, new_model),
        (old_name, FIRST_MODEL),
        ("unlisted", new_model),
        *((name, model) for name in shared_names for model in (FIRST_MODEL, new_model)),
    }


def test_required_name_of_a_replaced_model_only_replays(tiny_model, next_model):
    cluster, name = start_mesh(tiny_model, None, *LANES), tiny_model.config.name
    first = open_named_stream(cluster, name, requires_named_model=True, idempotency_key="a")
    first.wait_for_end()
    cluster.deploy_model(replace(next_model, config=replace(next_model.config, name="next")))
    wait_for_end(cluster)
    repeated, refused = (
        open_named_stream(cluster, name, requires_named_model=True, idempotency_key=key) for key in "ab"
    )
    cluster.run_for(5)
    assert (repeated.stream_id, repeated.error, len(repeated.tokens)) == (first.stream_id, None, 2)
    assert (refused.stream_id, refused.error.code) == (None, "model_changed")


def test_station_that_has_not_read_the_rollout_refuses_a_name(tiny_model, next_model):
    cluster = start_mesh(tiny_model, None, *LANES)
    cluster.deploy_model(next_model)
    wait_for_phase(cluster, "switching")
    name, station = list_names(cluster)[0], cluster.nodes.stations[0]
    cluster.inject("kill", [station], 1)
    cluster.wait_until(lambda: cluster.get_node(station), 2)
    stream = open_named_stream(cluster, name)
    cluster.run_for(5)
    assert (stream.stream_id, stream.error.code) == (None, "not_ready")
