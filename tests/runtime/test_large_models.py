"""A real-size checkpoint must not exhaust the host's memory or disk."""

import json
from types import SimpleNamespace

import psutil
import pytest

from orbitmesh.cli.scenario_choice import choose_scenario
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import fetch_config_file, load_checkpoint
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.common.disks import COMPARISON_BYTES, DeduplicatingDisk
from orbitmesh.runtime.launcher import capacity
from orbitmesh.satellite.weights.block_store import BLOCK_FILE_PREFIX
from orbitmesh.scenario.loading import load_scenario

BLOCK_NAME = BLOCK_FILE_PREFIX + "head"
BLOCK_DATA = bytes(range(256)) * (2 * COMPARISON_BYTES // 256)


def write_config(source_directory, directory, **changes):
    values = json.loads((source_directory / "config.json").read_text())
    (directory / "config.json").write_text(json.dumps(values | changes))
    return str(directory)


def test_weight_estimate_is_close_to_the_real_size(tiny_model):
    estimate = fetch_config_file(tiny_model.directory).estimate_weight_bytes()
    assert estimate == pytest.approx(tiny_model.catalog.weights.nbytes, rel=0.01)


def test_default_scenario_depends_on_the_model_size(stand_in_directory, tmp_path, capsys):
    large_model = write_config(stand_in_directory, tmp_path, hidden_size=1024, intermediate_size=512)
    assert choose_scenario(None, None) == choose_scenario(None, str(stand_in_directory)) == "lumara"
    assert choose_scenario("strip", large_model) == "strip"
    assert capsys.readouterr().err == ""
    assert choose_scenario(None, large_model) == "granite"
    assert "Using the scenario granite" in capsys.readouterr().err
    too_large_model = write_config(stand_in_directory, tmp_path, hidden_size=4096, intermediate_size=4096)
    assert choose_scenario(None, too_large_model) == "lumara"


def test_model_that_exceeds_memory_is_refused_before_its_weights_are_read(stand_in_directory, tmp_path):
    with pytest.raises(UsageError, match="GB of memory to load"):
        load_checkpoint(
            write_config(stand_in_directory, tmp_path, hidden_size=2**16, intermediate_size=2**16)
        )


def test_deployment_that_exceeds_memory_or_disk_is_refused(tiny_model, tmp_path, monkeypatch):
    deployment = create_deployment(load_scenario("small"), tiny_model, "mesh")
    largest_size = tiny_model.catalog.get_size("head")
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=largest_size))
    monkeypatch.setattr(capacity.shutil, "disk_usage", lambda _: SimpleNamespace(free=largest_size))
    capacity.check_memory(deployment, {0})
    with pytest.raises(UsageError, match="use fewer satellites"):
        capacity.check_memory(deployment, deployment.context.nodes.satellites)
    with pytest.raises(UsageError, match="--state-directory is"):
        capacity.check_disk(deployment, tmp_path)


@pytest.mark.parametrize(
    "damaged_data", [BLOCK_DATA[:-1] + b"x", BLOCK_DATA[:-1], BLOCK_DATA + b"x"], ids=len
)
def test_disks_share_equal_blocks_and_repair_a_damaged_copy(tmp_path, damaged_data):
    first, second, third = (DeduplicatingDisk(tmp_path / name, tmp_path / "shared") for name in "abc")
    for disk in (first, second, third, third):
        disk.write_file(BLOCK_NAME, BLOCK_DATA)
    assert (tmp_path / "a" / BLOCK_NAME).samefile(tmp_path / "c" / BLOCK_NAME)

    third.write_file(BLOCK_NAME, b"another model")
    second.delete_file(BLOCK_NAME)
    assert [disk.read_file(BLOCK_NAME) for disk in (first, second, third)] == [
        BLOCK_DATA,
        None,
        b"another model",
    ]

    (tmp_path / "shared" / BLOCK_NAME).write_bytes(damaged_data)
    second.write_file(BLOCK_NAME, BLOCK_DATA)
    assert second.read_file(BLOCK_NAME) == BLOCK_DATA
