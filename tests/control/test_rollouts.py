"""A rollout replaces the model lane by lane, and every stream keeps the model with which it began."""

import json
import shutil

import pytest
from msgspec.structs import replace

from orbitmesh.controller.rollout import RESUME_GRACE_PERIOD_S
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.placement.plan import find_sharing_lanes
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.lane_messages import OpenRun
from orbitmesh.station import plan_directory
from tests.control.test_drains import set_drained_nodes
from tests.support.control_cluster import ControlCluster
from tests.support.mesh_client import MeshConnection, create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import RELIABLE_LINKS, SLICED_BANDS, MeshCluster, create_lane, start_mesh

SMALL_BLOCKS = ("cost_model.expert_size=344", "cost_model.vocabulary_size=8000")
LANES = ("service.layout=lanes", "board.gflops=7.28", *SMALL_BLOCKS)
BANDS = (*SLICED_BANDS, *SMALL_BLOCKS, "service.layout=bands", "board.weight_memory_mb=262")
LAYOUTS = pytest.mark.parametrize("overrides", [LANES, BANDS], ids=["lanes", "bands"])


def get_progress(cluster):
    return cluster.get_status()["deployment"]


def run_until(cluster, predicate, timeout_s=300):
    deadline = cluster.now + timeout_s
    while not predicate(get_progress(cluster)):
        assert cluster.now < deadline, (get_progress(cluster), cluster.get_status()["migrations"])
        cluster.run_for(0.5)


def wait_for_end(cluster, state="complete"):
    run_until(cluster, lambda progress: not progress["is_changing_lanes"])
    assert get_progress(cluster)["state"] == state
    cluster.run_for(1)


def wait_for_phase(cluster, phase, switched_count=1):
    run_until(
        cluster,
        lambda progress: (
            progress["switched_lane_count"] >= switched_count
            and any(item["phase"] == phase for item in cluster.get_status()["migrations"])
        ),
    )


def list_held_models(cluster):
    statuses = cluster.get_statuses(set().union(*(plan.satellite_blocks for plan in cluster.initial_plan)))
    assert not any(status["missing_block_count"] for status in statuses.values())
    return {status["model"] for status in statuses.values()}


def replay_stream(cluster, stream):
    reader = MeshConnection(cluster, stream.request, 0)
    reader.stream_id = stream.stream_id
    return reader.resume(1)


@LAYOUTS
def test_each_stream_keeps_one_model_and_the_model_goes_up_once(tiny_model, next_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides)
    streams = [open_stream(cluster, create_token_ids(20, index), 200, index) for index in range(3)]
    streams[0].wait_for_tokens(1)
    cluster.deploy_model(next_model)
    sampling = SamplingOptions(temperature=1.0, seed=1, top_logprob_count=1)
    while get_progress(cluster)["state"] == "running":
        assert len(cluster.get_status()["migrations"]) <= 1 and cluster.now < 400
        count = len(streams)
        options = {"sampling": sampling} if count % 2 else {}
        streams.append(open_stream(cluster, create_token_ids(6, count), 20, count % 3, **options))
        cluster.run_for(1.5)
    for stream in streams:
        stream.check_reply()
        assert stream.get_max_gap() < 1
    models, new_model = [stream.request.model for stream in streams], next_model.identity.weights_digest
    assert FIRST_MODEL in models[models.index(new_model) :] and models[-1] == new_model
    assert list_held_models(cluster) == {new_model}
    block_ids = set().union(*cluster.initial_plan[0].satellite_blocks.values())
    model_bytes = sum(map(cluster.context.costs.get_block_bytes, block_ids))
    assert cluster.sum_statuses("uplinked_bytes", cluster.nodes.stations) == pytest.approx(model_bytes, 0.02)
    assert cluster.get_status()["model"] == str(next_model.directory)


@LAYOUTS
def test_retired_model_replays_its_streams_and_continues_none(tiny_model, next_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides)
    prompt = create_token_ids(40)
    finished, unfinished = open_stream(cluster, prompt, 5), open_stream(cluster, prompt[:5], 500, 2)
    finished.check_reply()
    cluster.inject("kill", [unfinished.station], 1)
    cluster.deploy_model(next_model)
    wait_for_end(cluster)
    cluster.inject("kill", cluster.nodes.stations, 1)
    cluster.run_for(1.001)
    early = replay_stream(cluster, finished)
    early.wait_for_end()
    assert early.error is None or early.error.code == "not_ready"
    cluster.run_for(3)
    replay = replay_stream(cluster, finished)
    replay.check_reply()
    assert replay.request.model == FIRST_MODEL and replay.tokens == finished.tokens
    replay = replay_stream(cluster, unfinished)
    replay.wait_for_end()
    assert (
        replay.error.code == "model_changed" and replay.tokens[: len(unfinished.tokens)] == unfinished.tokens
    )
    resumed = replay.resume(0)
    resumed.wait_for_end()
    assert resumed.error.code == "model_changed" and resumed.stream_id is None
    repeated = open_stream(cluster, prompt, 5)
    repeated.check_reply()
    assert repeated.cached_count == 0 and repeated.tokens[0].state_digest != finished.tokens[0].state_digest


@LAYOUTS
def test_last_lane_waits_for_a_stream_that_loses_its_station(tiny_model, next_model, overrides, monkeypatch):
    monkeypatch.setattr(plan_directory, "MOVE_DELAY_S", 0.0)
    cluster = start_mesh(tiny_model, None, *overrides)
    stream = open_stream(cluster, create_token_ids(5), 2000, return_trace=False)
    stream.wait_for_tokens(1)
    cluster.deploy_model(next_model)
    wait_for_phase(cluster, "emptying", len(cluster.initial_plan) - 1)
    cluster.run_for(RESUME_GRACE_PERIOD_S + 5)
    assert (
        stream.end_time is None and "outgoing model's last streams" in get_progress(cluster)["waiting_reason"]
    )
    cluster.inject("kill", [stream.station], 1)
    cluster.run_for(RESUME_GRACE_PERIOD_S - 10)
    resumed = stream.resume(1)
    resumed.wait_for_end(300)
    resumed.check_reply()
    wait_for_end(cluster)


@LAYOUTS
@pytest.mark.parametrize("phase", ["emptying", "switching"])
def test_cancel_returns_every_lane(tiny_model, next_model, overrides, phase):
    cluster = start_mesh(tiny_model, None, *overrides)
    cluster.deploy_model(next_model)
    wait_for_phase(cluster, phase, len(cluster.initial_plan) - 2)
    streams = [open_stream(cluster, create_token_ids(5), 100)]
    cluster.cancel_rollout()
    assert get_progress(cluster)["state"] == "cancelled"
    cluster.run_for(1)
    streams.append(open_stream(cluster, create_token_ids(5, 1), 10))
    wait_for_end(cluster, "cancelled")
    for stream in streams:
        stream.check_reply()
    assert [stream.request.model for stream in streams] == [next_model.identity.weights_digest, FIRST_MODEL]
    assert list_held_models(cluster) == {FIRST_MODEL}
    replay_stream(cluster, streams[0]).check_reply()
    with pytest.raises(UsageError, match="no rollout is running"):
        cluster.cancel_rollout()


@LAYOUTS
@pytest.mark.parametrize("victims", ["controllers", "cluster", "first holder", "returning satellite"])
def test_rollout_survives(tiny_model, next_model, overrides, victims):
    cluster = start_mesh(tiny_model, None, *overrides)
    cluster.deploy_model(next_model)
    wait_for_phase(cluster, "switching", 0 if victims == "first holder" else 1)
    satellites = [sorted(plan.satellite_blocks) for plan in cluster.initial_plan]
    nodes, duration_s = {
        "controllers": (cluster.nodes.controllers, 20),
        "cluster": (range(cluster.nodes.stores.start), 2),
        "first holder": (satellites[0][:1], 70),
        "returning satellite": (satellites[2][1:2], 70),
    }[victims]
    cluster.inject("kill", nodes, duration_s)
    cluster.run_for(duration_s + 5)
    stream = open_stream(cluster, create_token_ids(5), 20)
    wait_for_end(cluster)
    stream.check_reply()
    cluster.run_for(30)
    assert list_held_models(cluster) == {next_model.identity.weights_digest}


def test_band_moves_only_the_streams_that_outlast_the_delay(tiny_model, next_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    others = [member for plan in cluster.initial_plan[1:] for member in plan.stage_indexes]
    set_drained_nodes(cluster, others)
    stream = open_stream(cluster, create_token_ids(5), 2000, return_trace=False)
    stream.wait_for_tokens(1)
    set_drained_nodes(cluster, (), revision=2)
    cluster.deploy_model(next_model)
    cluster.run_for(plan_directory.MOVE_DELAY_S - 5)
    assert [item["phase"] for item in cluster.get_status()["migrations"]] == ["emptying"]
    run_until(cluster, lambda _: cluster.get_status()["migrations"][0]["phase"] == "switching", 30)
    assert stream.end_time is None
    assert stream.get_max_gap() < 1


def test_second_rollout_returns_to_the_first_model(tiny_model, next_model):
    cluster = start_mesh(tiny_model, (create_lane(0), create_lane(1)), *LANES)
    cluster.deploy_model(next_model)
    with pytest.raises(UsageError, match="still changes lanes"):
        cluster.deploy_model(tiny_model)
    wait_for_end(cluster)
    stream = open_stream(cluster, create_token_ids(5), 5)
    stream.check_reply()
    cluster.deploy_model(tiny_model)
    wait_for_end(cluster)
    assert list_held_models(cluster) == {FIRST_MODEL}
    replay_stream(cluster, stream).check_reply()


def test_refused_flex_resumes_do_not_hold_the_last_lane(tiny_model, next_model):
    cluster = start_mesh(tiny_model, None, *LANES)
    stream = open_stream(cluster, create_token_ids(5), 2000, return_trace=False, service_tier="flex")
    stream.wait_for_tokens(1)
    cluster.inject("kill", [stream.station], 1)
    cluster.get_node(cluster.nodes.stations[1])._generator._admission._get_load = lambda: 1.0
    cluster.deploy_model(next_model)
    codes = []
    while get_progress(cluster)["state"] == "running":
        assert cluster.now < 300
        attempt = stream.resume(1)
        attempt.wait_for_end()
        codes.append(attempt.error.code)
        cluster.run_for(1)
    assert codes.count("overloaded") > 3 and codes[-1] == "model_changed"


def test_lane_gives_up_a_borrowed_satellite_for_a_rollout(tiny_model, next_model):
    cluster = start_borrowing_lane(tiny_model, next_model, [16])
    wait_for_end(cluster)
    assert cluster.get_record().plan.satellite_blocks.keys() == {8, 9, 17}


def test_rollout_names_the_lanes_that_cannot_be_separated(tiny_model, next_model):
    cluster = start_borrowing_lane(tiny_model, next_model, [8, 16])
    cluster.run_for(30)
    assert "lanes 0, 1 share satellites; restore or add" in get_progress(cluster)["waiting_reason"]
    set_drained_nodes(cluster, [], revision=2)
    wait_for_end(cluster)


def start_borrowing_lane(checkpoint, next_checkpoint, failed_satellites):
    """Deploy while lane 0 replaces failed_satellites with those of lane 1, as all others are drained."""
    planes = ("constellation.plane_count=4", "constellation.raan_spread_deg=20")
    cluster = ControlCluster(checkpoint, [*planes, *RELIABLE_LINKS, *SMALL_BLOCKS])
    first, second = (plan.satellite_blocks.keys() for plan in cluster.initial_plan)
    set_drained_nodes(cluster, set(cluster.nodes.satellites) - first - second)
    cluster.inject("kill", failed_satellites)
    cluster.wait_for_phase("preparing", 55)
    cluster.deploy_model(next_checkpoint)
    cluster.wait_until(lambda: cluster.get_record().plan.satellite_blocks.keys() & second, 120)
    return cluster


def test_lanes_that_share_a_satellite_switch_together(tiny_model, next_model):
    plan = (create_lane(0), replace(create_lane(0, first_slot=1), lane=1), create_lane(2))
    assert find_sharing_lanes(plan, plan[0]) == list(plan[:2])
    cluster = start_mesh(tiny_model, plan, *LANES)
    cluster.deploy_model(next_model)
    wait_for_phase(cluster, "switching", 0)
    assert [item["lane"] for item in cluster.get_status()["migrations"]] == [0, 1]
    stream = open_stream(cluster, create_token_ids(5), 20)
    wait_for_end(cluster)
    stream.check_reply()


@LAYOUTS
def test_satellite_refuses_a_run_of_another_model(tiny_model, next_model, overrides, monkeypatch):
    cluster = start_mesh(tiny_model, None, *overrides)
    requests = record_messages(monkeypatch, HoldRows if overrides == BANDS else OpenRun)
    stream = open_stream(cluster, create_token_ids(1), 2)
    stream.check_reply()
    cluster.run_for(40)
    (network, satellites) = cluster.get_node(stream.station).network, sorted(stream.get_satellites())
    for model, has_run in ((next_model.identity.weights_digest, False), (FIRST_MODEL, True)):
        requests[0].model = model
        for satellite in satellites:
            cluster.call_node(stream.station, network.send, satellite, requests[0])
        cluster.run_for(1)
        assert bool(cluster.sum_statuses("run_count", satellites)) == has_run


def test_incompatible_rollouts_are_refused(tiny_model, next_model, stand_in, tmp_path):
    cluster = MeshCluster(tiny_model, LANES, plan=(create_lane(0),))
    with pytest.raises(UsageError, match="layer_count = 32, and the served model has 4"):
        cluster.deploy_model(stand_in)
    directory = shutil.copytree(next_model.directory, tmp_path / "model")
    settings = json.loads((directory / "tokenizer_config.json").read_text())
    (directory / "tokenizer_config.json").write_text(json.dumps(settings | {"pad_token": "<s>"}))
    with pytest.raises(UsageError, match=r"another tokenizer\.json"):
        cluster.deploy_model(load_checkpoint(directory))
    with pytest.raises(UsageError, match="two lanes without a common satellite"):
        cluster.deploy_model(next_model)
    assert get_progress(cluster) is None


@LAYOUTS
def test_status_follows_the_copies_of_a_rollout_and_of_its_reversal(tiny_model, next_model, overrides):
    cluster = start_mesh(tiny_model, None, *overrides)
    cluster.deploy_model(next_model)
    plan, shares = cluster.initial_plan[0], {"emptying": [], "switching": []}
    names = set(map(cluster.nodes.get_name, plan.satellite_blocks))
    while not (status := cluster.get_status())["deployment"]["switched_lane_count"]:
        for migration in status["migrations"]:
            shares[migration["phase"]].append(migration["missing_bytes"] / migration["total_bytes"])
        assert {node["name"] for node in status["nodes"] if "phase" in node} in (set(), names)
        assert cluster.now < 100
        cluster.run_for(0.2)
    assert set(shares["emptying"]) == {1} and shares["switching"][0] == 1 > shares["switching"][-1]
    assert shares["switching"] == sorted(shares["switching"], reverse=True)
    cluster.cancel_rollout()
    run_until(cluster, lambda progress: not progress["switched_lane_count"])
    status = cluster.get_status()
    assert status["deployment"]["pending_lane_count"] == 1
    assert {node["name"] for node in status["nodes"] if node.get("phase") == "switching"} == names
    wait_for_end(cluster, "cancelled")
    assert not get_progress(cluster)["pending_lane_count"]
    assert not any("phase" in node for node in cluster.get_status()["nodes"])
