"""No change to a model's copy in the state directory reaches the weights that nodes compute with."""

import os

import pytest

from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.host.model_files import ModelFiles

MODEL = "ab" * 32


def zero_sector(path):
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(bytes(4096))


DAMAGE = pytest.mark.parametrize(
    "damage_file", [zero_sector, lambda path: os.truncate(path, 0)], ids=["sector", "truncation"]
)


def assert_blocks_equal(files, checkpoint):
    catalog = files.find_catalog(MODEL)
    for block_id in checkpoint.catalog.block_ids:
        assert catalog.get_digest(block_id) == checkpoint.catalog.get_digest(block_id)


@DAMAGE
def test_node_keeps_the_weights_when_the_copy_is_damaged(next_model, tmp_path, damage_file):
    files = ModelFiles(next_model.catalog, tmp_path)
    event = os.eventfd(0)

    def run_node():
        os.eventfd_read(event)
        assert_blocks_equal(files, next_model)

    pid = fork_process(run_node)
    files.add_catalog(MODEL, next_model.catalog)
    damage_file(*tmp_path.iterdir())
    os.eventfd_write(event, 1)
    os.close(event)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 0


@DAMAGE
def test_start_loads_only_an_intact_copy(next_model, tmp_path, damage_file, caplog):
    first, second, third = (ModelFiles(next_model.catalog, tmp_path) for _ in range(3))
    first.add_catalog(MODEL, next_model.catalog)
    second.load_saved_models()
    (path,) = tmp_path.iterdir()
    damage_file(path)
    assert_blocks_equal(second, next_model)
    third.load_saved_models()
    assert not third.has_model(MODEL) and f"{path} is damaged" in caplog.text


def test_other_files_in_the_directory_are_kept(next_model, tmp_path):
    (tmp_path / "next").mkdir()
    (tmp_path / "next.tar").touch()
    ModelFiles(next_model.catalog, tmp_path).retain_models([])
    assert {path.name for path in tmp_path.iterdir()} == {"next", "next.tar"}


def test_released_model_stays_intact_for_a_node_that_has_mapped_it(next_model, tmp_path):
    files = ModelFiles(next_model.catalog, tmp_path)
    files.add_catalog(MODEL, next_model.catalog)
    catalog = files.find_catalog(MODEL)
    files.retain_models([])
    assert files.find_catalog(MODEL) is None and not any(tmp_path.iterdir())
    assert catalog.get_digest("head") == next_model.catalog.get_digest("head")


def test_another_store_deletes_no_weights_of_the_earlier_one(next_model, tmp_path):
    model = next_model.identity.weights_digest

    def start_store(previous_id, store_id):
        files = ModelFiles(next_model.catalog, tmp_path)
        files.switch_store(previous_id, store_id)
        files.load_saved_models()
        return files

    start_store("", "earlier").add_catalog(model, next_model.catalog)
    restored = start_store("earlier", "restored")
    assert restored.has_model(model)
    restored.retain_models([])
    assert not start_store("restored", "restored").has_model(model)
    assert start_store("restored", "earlier").has_model(model)
