"""A start with another scenario, placement or release keeps the deployed model and the drains."""

import asyncio
import dataclasses
import shutil

import msgspec
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.protocol.drains import DRAINS_KEY, decode_drain_record
from orbitmesh.protocol.lane_records import (
    DEPLOYMENT_KEY,
    DeploymentKeys,
    LaneRecord,
    add_checksums,
    get_copy_key,
    verify_values,
)
from orbitmesh.protocol.rollouts import ROLLOUT_KEY, ModelEntry, Rollout, RolloutSnapshot
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.common.disks import DirectoryDisk
from orbitmesh.runtime.common.plan_history import PlanHistory
from orbitmesh.runtime.common.rollouts import (
    MAX_MODEL_COUNT,
    create_rollout_transaction,
    is_rollout_pending,
    start_rollout,
)
from orbitmesh.runtime.host.model_files import ModelFiles
from orbitmesh.runtime.host.state_directory import Manifest, StateDirectory
from orbitmesh.runtime.launcher.store.deployment_change import (
    has_first_model,
    transfer_operator_records,
    transfer_snapshot,
)
from orbitmesh.runtime.launcher.store.initialization import initialize_store
from orbitmesh.runtime.launcher.store.restores import stage_restore
from orbitmesh.satellite.weights.manifest import write_manifest
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.store.embedded.sqlite import SqliteStore
from tests.support.backups import create_async_client, read_entries, write_entries
from tests.support.mesh_cluster import create_lane

DEPLOYED = "d" * 64
TWO_LANES = (create_lane(0), create_lane(1))


def create_test_deployment(checkpoint, *overrides, plan=TWO_LANES):
    deployment = create_deployment(load_scenario("small", overrides), checkpoint, "mesh")
    return dataclasses.replace(deployment, initial_plan=plan)


@pytest.fixture(scope="module")
def deployment(tiny_model):
    return create_test_deployment(tiny_model)


@pytest.fixture(scope="module")
def changed_deployment(tiny_model):
    return create_test_deployment(tiny_model, "service.retention_s=12345")


def start_deployment(store, deployment):
    """Do what the launcher does, and return the committed plans and the rollout."""
    asyncio.run(transfer_operator_records(create_async_client(store), deployment))
    store.execute(deployment.create_bootstrap_transactions())
    plans = PlanHistory(deployment)
    plans.add_plans(store.execute([plans.create_read_transaction()])[0])
    assert not plans.foreign_deployment
    assert not plans.is_rollout_damaged
    return plans


def restore_deployment(store, deployment, directory):
    state, restored = StateDirectory(directory / "state"), SqliteStore(":memory:")
    stage_restore(state, write_entries(read_entries(store), directory / "backup"))
    path = state.get_pending_restore_path()
    asyncio.run(initialize_store(create_async_client(restored), path, deployment, Manifest(), None))
    return restored


def write_rollout(store, deployment, lane_models, model=DEPLOYED, previous_model=FIRST_MODEL):
    keys = DeploymentKeys(deployment.get_id())
    rollout = Rollout(keys.deployment, model, previous_model, models={DEPLOYED: ModelEntry("next", "/next")})
    payloads = {ROLLOUT_KEY: msgspec.msgpack.encode(rollout)}
    for lane, lane_model in zip(deployment.initial_plan, lane_models, strict=True):
        record = LaneRecord(msgspec.structs.replace(lane, model=lane_model, epoch=7), revision=1)
        payloads[keys.get_lane_key(lane.lane)] = msgspec.msgpack.encode(record)
    store.execute([Transaction(writes=add_checksums(payloads))])


def create_store(deployment, lane_models=(DEPLOYED, DEPLOYED)):
    store = SqliteStore(":memory:")
    start_deployment(store, deployment)
    write_rollout(store, deployment, lane_models)
    return store


def list_models(plans):
    return [plan.model for plan in plans.get_current_plans()]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("lane_models", [[DEPLOYED, DEPLOYED], [DEPLOYED, FIRST_MODEL]])
def test_changed_setting_keeps_the_model_of_each_lane(
    deployment, changed_deployment, tmp_path, lane_models, is_restored
):
    assert deployment.get_id() != changed_deployment.get_id()
    store = create_store(deployment, lane_models)
    store = restore_deployment(store, changed_deployment, tmp_path) if is_restored else store
    plans = start_deployment(store, changed_deployment)
    assert (list_models(plans), plans.rollout.target_model) == (lane_models, DEPLOYED)
    assert plans.get_latest_epoch() > 7
    entries = read_entries(store)
    start_deployment(store, changed_deployment)
    assert read_entries(store) == entries


@pytest.mark.parametrize(
    "plan",
    [TWO_LANES[:1], (TWO_LANES[0], msgspec.structs.replace(TWO_LANES[0], lane=1))],
    ids=["one lane", "shared satellites"],
)
@pytest.mark.parametrize("lane_models", [[FIRST_MODEL, DEPLOYED], [FIRST_MODEL, FIRST_MODEL]])
def test_unfinished_rollout_ends_in_a_plan_with_other_lanes(deployment, plan, lane_models):
    store = create_store(deployment, lane_models)
    plans = start_deployment(store, dataclasses.replace(deployment, initial_plan=plan))
    assert (list_models(plans), is_rollout_pending(plans)) == ([DEPLOYED] * len(plan), False)


def test_return_to_an_earlier_scenario_ignores_its_stored_lanes(deployment, changed_deployment):
    store = create_store(deployment, [FIRST_MODEL, FIRST_MODEL])
    write_rollout(store, changed_deployment, [DEPLOYED, DEPLOYED])
    assert list_models(start_deployment(store, deployment)) == [DEPLOYED, DEPLOYED]


def test_damaged_rollout_is_rebuilt_from_the_previous_lanes(deployment, changed_deployment):
    store = create_store(deployment)
    store.execute([Transaction(writes=dict.fromkeys([ROLLOUT_KEY, get_copy_key(ROLLOUT_KEY)], b"damaged"))])
    assert list_models(start_deployment(store, changed_deployment)) == [DEPLOYED, DEPLOYED]


def test_id_equals_that_of_release_7519c25f(deployment):
    """Another id would discard the committed plans at an upgrade."""
    identity = dataclasses.replace(deployment.checkpoint.identity, weights_digest="a" * 64)
    context = dataclasses.replace(deployment.context, model_digest="b" * 64, model_identity=identity)
    assert dataclasses.replace(deployment, context=context).get_id() == "aaaaaaaaaaaaaaaa-dc86d9648aac966c"


def replace_tokenizer(deployment):
    identity = dataclasses.replace(deployment.checkpoint.identity, tokenizer_digest="f" * 64)
    checkpoint = dataclasses.replace(deployment.checkpoint, identity=identity)
    context = dataclasses.replace(deployment.context, model_identity=identity)
    return dataclasses.replace(deployment, checkpoint=checkpoint, context=context)


@pytest.mark.parametrize("is_scenario_changed", [False, True])
@pytest.mark.parametrize(
    ("lane_models", "model", "previous_model"),
    [([FIRST_MODEL] * 2, DEPLOYED, FIRST_MODEL), ([FIRST_MODEL, DEPLOYED], FIRST_MODEL, DEPLOYED)],
)
def test_first_model_with_another_tokenizer_is_not_combined_with_the_deployed_weights(
    deployment, changed_deployment, tmp_path, is_scenario_changed, lane_models, model, previous_model
):
    store = create_store(deployment)
    write_rollout(store, deployment, lane_models, model, previous_model)
    start_deployment(store, deployment)  # The record had no tokenizer_digest, like that of 7519c25f.
    entries = read_entries(store)
    changed = replace_tokenizer(changed_deployment if is_scenario_changed else deployment)
    with pytest.raises(UsageError, match="give the previous --model"):
        start_deployment(store, changed)
    with pytest.raises(UsageError, match="give the previous --model"):
        restore_deployment(store, changed, tmp_path)
    assert read_entries(store) == entries
    plans = start_deployment(store, deployment)
    assert (list_models(plans), plans.get_latest_epoch()) == (lane_models, 7)


def test_advised_restarts_serve_the_first_weights_with_another_tokenizer(deployment, next_model):
    store, changed = SqliteStore(":memory:"), replace_tokenizer(deployment)
    plans = start_deployment(store, deployment)
    store.execute([create_rollout_transaction(plans, start_rollout(deployment, plans, next_model, "/next"))])
    advice = "with the deployed model, if any, as --model, and then with this --model"
    with pytest.raises(UsageError, match=advice):
        deployment.add_model(changed.checkpoint)
    with pytest.raises(UsageError, match=advice):
        start_deployment(store, changed)
    start_deployment(store, create_test_deployment(next_model))
    plans = start_deployment(store, changed)
    assert (plans.records, plans.rollout.target_model) == ({}, FIRST_MODEL)


def test_tokenizer_can_change_with_the_weights_or_after_a_return_to_the_first_model(deployment, next_model):
    store = create_store(deployment)
    write_rollout(store, deployment, [FIRST_MODEL] * 2, FIRST_MODEL, DEPLOYED)
    start_deployment(store, deployment)
    assert list_models(start_deployment(store, replace_tokenizer(deployment))) == [FIRST_MODEL] * 2
    start_deployment(store := create_store(deployment), deployment)
    changed = replace_tokenizer(create_test_deployment(next_model))
    assert list_models(start_deployment(store, changed)) == [FIRST_MODEL] * 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="tokenizer_digest omits named templates")
def test_first_model_with_another_tool_template_is_refused(deployment, tiny_model, tmp_path):
    directory = shutil.copytree(tiny_model.directory, tmp_path / "model")
    (directory / "additional_chat_templates").mkdir()
    (directory / "additional_chat_templates/tool_use.jinja").write_text("{{ tools }}")
    start_deployment(store := create_store(deployment), deployment)
    with pytest.raises(UsageError):
        start_deployment(store, create_test_deployment(load_checkpoint(directory)))


def test_other_first_model_discards_the_rollout(deployment, next_model):
    store = create_store(deployment)
    plans = start_deployment(store, create_test_deployment(next_model))
    assert (list_models(plans), list(plans.rollout.models)) == ([FIRST_MODEL] * 2, [DEPLOYED])
    plans = start_deployment(store, deployment)
    assert (plans.records, plans.rollout.target_model) == ({}, FIRST_MODEL)


@pytest.mark.parametrize(
    ("model", "previous_model", "listed_models", "expected_first_models"),
    [
        ("b", FIRST_MODEL, "ab", "a"),
        (FIRST_MODEL, "b", "ba", "a"),
        ("c", FIRST_MODEL, "bac", "a"),
        ("c", "b", "abc", "a"),
        ("d", "c", "abcd", "ab"),
        ("b", FIRST_MODEL, "b", "acdz"),
        ("d", "c", [*map(str, range(MAX_MODEL_COUNT - 2)), "c", "d"], "abz"),
    ],
)
def test_first_model_of_a_released_record(model, previous_model, listed_models, expected_first_models):
    models = dict.fromkeys(listed_models, ModelEntry("", ""))
    rollout = Rollout("b637d5dfc805614d", model, previous_model, models=models)
    assert "".join(digest for digest in "abcdz" if has_first_model(rollout, digest)) == expected_first_models


def transfer_released_record(deployment, listed_models, state_path=None):
    """In listed_models, m is the --model of deployment. The last two are those of the last rollout."""
    digests = [deployment.checkpoint.identity.weights_digest if key == "m" else key for key in listed_models]
    models = dict.fromkeys(digests, ModelEntry("", ""))
    rollout = Rollout("b637d5dfc805614d", digests[-1], digests[-2], models=models)
    return transfer_snapshot(RolloutSnapshot(rollout, {}), deployment, state_path).rollout


@pytest.mark.parametrize(("listed_models", "is_ambiguous"), [("mbc", False), ("mbcd", True), ("cd", True)])
def test_ambiguous_released_record_continues_with_a_warning(deployment, caplog, listed_models, is_ambiguous):
    assert transfer_released_record(deployment, listed_models).target_model == listed_models[-1]
    assert ("cannot show whether --model has changed" in caplog.text) == is_ambiguous


@pytest.mark.parametrize(
    ("has_changed", "held_model", "expected"), [(True, "d", FIRST_MODEL), (False, "d", "d"), (True, "z", "d")]
)
def test_satellites_disk_shows_whether_the_model_of_an_ambiguous_record_has_changed(
    deployment, tmp_path, has_changed, held_model, expected
):
    """A disk with the model z is from another rollout, and proves nothing."""
    plan = msgspec.structs.replace(deployment.initial_plan[0], model=held_model)
    digest = "another" if has_changed else deployment.checkpoint.digest
    write_manifest(DirectoryDisk(tmp_path / "sat-00-00"), digest, [plan])
    assert transfer_released_record(deployment, "amcd", tmp_path).target_model == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The record does not identify the first model")
def test_model_that_an_earlier_release_deployed_first_serves_as_the_changed_model(deployment):
    """The host that transfers the record has no satellite's disk."""
    assert transfer_released_record(deployment, "amcd").target_model == FIRST_MODEL


@pytest.mark.parametrize("is_restored", [False, True])
def test_drains_of_an_earlier_release_are_converted_once(deployment, tmp_path, is_restored):
    store, keys = create_store(deployment), DeploymentKeys("b637d5dfc805614d")
    record = {"revision": 4, "nodes_by_owner": {"operator": [9, 49, 5000], "host a": [0]}}
    payloads = {DEPLOYMENT_KEY: keys.deployment.encode(), keys.drains_key: msgspec.msgpack.encode(record)}
    store.execute([Transaction(writes=add_checksums(payloads))])
    store = restore_deployment(store, deployment, tmp_path) if is_restored else store
    start_deployment(store, deployment)
    drains = decode_drain_record(verify_values(read_entries(store, DRAINS_KEY))[0][DRAINS_KEY])
    assert drains.names_by_owner == {"operator": {"sat-01-01", "station-01"}, "host a": {"sat-00-00"}}
    cleared = add_checksums({DRAINS_KEY: b""})
    store.execute([Transaction(writes=add_checksums(payloads) | cleared)])
    start_deployment(store, deployment)
    assert read_entries(store, DRAINS_KEY) == {DRAINS_KEY: cleared[DRAINS_KEY]}


def test_model_file_of_another_layout_stays_until_the_model_is_loaded(tiny_model, tmp_path):
    files, path = ModelFiles(tiny_model.catalog, tmp_path), tmp_path / f"{DEPLOYED}.v1-2-1"
    path.touch()
    files.retain_models([DEPLOYED])
    assert path.exists()
    files.add_catalog(DEPLOYED, tiny_model.catalog)
    files.retain_models([DEPLOYED])
    assert not path.exists()
