"""The files that `backup` and `restore` read and write: pipes, links, owners and earlier releases."""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.disk_errors import convert_full_disk_error
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.host.store_migration import migrate_store
from orbitmesh.runtime.launcher.store.exports import export_store
from orbitmesh.runtime.launcher.store.output_files import check_backup_path, create_output_file
from orbitmesh.runtime.launcher.store.restores import stage_restore
from orbitmesh.store.backup import open_backup, read_backup
from orbitmesh.store.witness import Evidence, Witness
from tests.store.test_released_data import read_stream_entries
from tests.support.backups import write_entries
from tests.support.released_directories import extract_archive

ENTRIES = {"streams/a": b"1", "streams/b": bytes(range(256)) * 1000}


def read_tree(directory):
    paths = [directory, *directory.rglob("*")]
    return {
        path: (path.stat().st_mode, path.stat().st_mtime_ns, path.is_file() and path.read_bytes())
        for path in paths
    }


def test_restore_from_a_pipe_stages_what_it_has_verified(tmp_path):
    data = write_entries(ENTRIES, tmp_path / "backup").read_bytes()
    state, path = StateDirectory(tmp_path / "state"), tmp_path / "pipe"
    os.mkfifo(path)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(path.write_bytes, data[:-1])
        with pytest.raises(UsageError, match="is unreadable"):
            stage_restore(state, path)
        assert [each.name for each in state.path.iterdir()] == ["lock"]
        executor.submit(path.write_bytes, data)
        assert stage_restore(state, path)[1] == len(ENTRIES)
    assert list(read_backup(state.get_pending_restore_path())) == [ENTRIES]


@pytest.mark.parametrize("has_target", [False, True])
def test_backup_replaces_the_target_of_a_link(tmp_path, has_target):
    (link := tmp_path / "link").symlink_to(target := tmp_path / "target")
    if has_target:
        target.write_bytes(b"old")
    check_backup_path(link, tmp_path / "state")
    with create_output_file(link) as file:
        file.write(b"new")
    assert link.is_symlink() and target.read_bytes() == b"new"


def test_pipe_receives_a_whole_backup_or_nothing(tmp_path):
    os.mkfifo(path := tmp_path / "pipe")
    with ThreadPoolExecutor(1) as executor:
        received = executor.submit(path.read_bytes)
        with pytest.raises(EOFError), create_output_file(path) as file:
            file.write(b"part")
            raise EOFError
        assert received.result(60) == b""
        received = executor.submit(path.read_bytes)
        with create_output_file(path) as file:
            file.write(b"whole")
        assert received.result(60) == b"whole"


@pytest.mark.parametrize("create_file", [tempfile.NamedTemporaryFile, tempfile.TemporaryFile])
def test_descriptor_receives_a_whole_backup_after_its_earlier_content(tmp_path, create_file):
    with create_file(dir=tmp_path, buffering=0) as output:
        output.write(b"earlier ")
        os.fchmod(output.fileno(), 0o644)
        (link := tmp_path / "stdout").symlink_to(f"/proc/self/fd/{output.fileno()}")
        with pytest.raises(EOFError), create_output_file(link) as file:
            file.write(b"part")
            raise EOFError
        for path in (link, Path(f"/dev/fd/{output.fileno()}")):
            check_backup_path(path, tmp_path / "state")
            with create_output_file(path) as file:
                file.write(b"whole")
        output.seek(0)
        assert (output.read(), link.stat().st_mode & 0o777) == (b"earlier wholewhole", 0o600)


def test_backup_refuses_a_directory_a_loop_of_links_and_a_file_of_the_store(tmp_path):
    (tmp_path / "loop").symlink_to(tmp_path / "loop")
    (tmp_path / "store.sqlite").write_bytes(b"SQLite format 3")
    for name in (".", "loop", "store.sqlite"):
        with pytest.raises(UsageError, match="cannot write"):
            check_backup_path(tmp_path / name, tmp_path)
    check_backup_path(write_entries(ENTRIES, tmp_path / "backup"), tmp_path)


def test_export_to_standard_output_has_no_report_in_it(tmp_path):
    extract_archive("6d5362c", "embedded", tmp_path)
    arguments = ["backup", "--offline", "/dev/fd/1", "--state-directory", tmp_path / "state"]
    result = subprocess.run([sys.executable, "-m", "orbitmesh", *arguments], capture_output=True, check=True)
    (tmp_path / "export").write_bytes(result.stdout)
    assert read_stream_entries(tmp_path / "export") == read_stream_entries(tmp_path / "streams.backup")
    assert b"wrote" in result.stderr


@pytest.mark.parametrize("release", ["022d613", "6d5362c"])
@pytest.mark.parametrize("store", ["embedded", "etcd"])
def test_export_changes_nothing_in_the_directory_of_an_earlier_release(tmp_path, release, store):
    state_path = extract_archive(release, f"{store}-hosts", tmp_path) / "a/state"
    tree = read_tree(state_path)
    export_store(state_path, path := tmp_path / "export", "", is_loss_accepted=False)
    assert read_tree(state_path) == tree
    assert read_stream_entries(path) == read_stream_entries(tmp_path / "streams.backup") != {}

    state = StateDirectory(tmp_path / "b/state")
    migrate_store(state, "released")
    with open_backup(path) as reader:
        later_evidence = Evidence(reader.position.revision + 1)
    Witness(path=state.get_witness_path(state.find_store_id())).record_evidence(later_evidence)
    with pytest.raises(UsageError, match="lacks confirmed writes"):
        stage_restore(state, path)


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can create a directory of another user")
def test_files_of_a_restore_and_a_migration_by_root_belong_to_the_owner_of_the_directory(tmp_path):
    released_path = extract_archive("022d613", "embedded", tmp_path) / "state"
    (empty_path := tmp_path / "empty").mkdir()
    for path in (empty_path, released_path, *released_path.rglob("*")):
        os.chown(path, 12345, 12346)
    stage_restore(StateDirectory(empty_path), tmp_path / "streams.backup")
    migrate_store(StateDirectory(released_path), "released")
    paths = [*empty_path.iterdir(), *released_path.rglob("*")]
    assert {(path.stat().st_uid, path.stat().st_gid) for path in paths} == {(12345, 12346)}


def test_file_of_another_user_is_a_usage_error(tmp_path):
    with (
        pytest.raises(UsageError, match=r"cannot access state\.json .*chown -R"),
        convert_full_disk_error(tmp_path),
    ):
        raise PermissionError(13, "Permission denied", "state.json")
