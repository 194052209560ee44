"""Backup files with given entries, their restore into a simulated cluster, and the commands."""

import asyncio
import gzip
import subprocess
import sys
from contextlib import contextmanager
from types import SimpleNamespace
from unittest.mock import patch

import msgspec

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.launcher.store.initialization import initialize_store
from orbitmesh.runtime.launcher.store.restores import stage_restore
from orbitmesh.store.backup import FORMAT_1_HEADER, write_backup
from orbitmesh.store.embedded.sqlite import SqliteStore


def read_entries(store, prefix=""):
    return store.execute([Transaction(read_prefixes=(prefix,))])[0].values


def create_async_client(store):
    async def execute(transactions):
        return store.execute(transactions)

    return SimpleNamespace(execute=execute)


def write_entries(entries, path):
    async def read_snapshot():
        yield entries

    with path.open("wb") as file:
        asyncio.run(write_backup(SimpleNamespace(read_snapshot=read_snapshot), file))
    return path


def write_format_1(entries, path):
    pages = [{key: value for key, value in entries.items() if not key.startswith("control/")}, {}]
    frames = [len(data).to_bytes(4) + data for data in map(msgspec.msgpack.encode, pages)]
    path.write_bytes(gzip.compress(b"".join([FORMAT_1_HEADER, *frames])))
    return path


@contextmanager
def restore_backup(backup_path, state_path, **manifest_fields):
    """A simulation that the block creates starts from the restored store."""
    state = StateDirectory(state_path)
    stage_restore(state, backup_path)
    manifest = msgspec.structs.replace(state.manifest, **manifest_fields)

    def create_transactions(deployment):
        store, path = SqliteStore(":memory:"), state.get_pending_restore_path()
        asyncio.run(initialize_store(create_async_client(store), path, deployment, manifest, None))
        return [Transaction(writes=read_entries(store))]

    with patch.object(Deployment, "create_bootstrap_transactions", create_transactions):
        yield


def run_command(name, argument, state_path, *options, expected_status=0):
    """Return the output of a command that locks the state directory until its process exits."""
    command = [sys.executable, "-m", "orbitmesh", name, argument, "--state-directory", state_path, *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == expected_status, result.stderr
    return result.stdout + result.stderr
