"""`orbitmesh backup` and `orbitmesh restore`: copy the store, and create a new one from a copy."""

import os
import re
import sys
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from orbitmesh.cli.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption
from orbitmesh.errors import UsageError

FileArgument = Annotated[Path, typer.Argument(metavar="FILE", help="The backup file, or a pipe.")]


def register_commands(app: typer.Typer) -> None:
    app.command("backup")(back_up_store)
    app.command("restore")(restore_store)


def back_up_store(
    file: FileArgument,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    offline: Annotated[
        bool, typer.Option("--offline", help="Export the data of a stopped host, and print its position.")
    ] = False,
    accept_data_loss: Annotated[
        bool,
        typer.Option("--accept-data-loss", help="With --offline: export data that lacks confirmed writes."),
    ] = False,
    store_id: Annotated[
        str,
        typer.Option(
            metavar="ID", envvar="ORBITMESH_STORE_ID", help="The store to copy. Default: the one last served."
        ),
    ] = "",
) -> None:
    """Copy the saved streams of a running cluster as of one moment, or those of a stopped host."""
    from orbitmesh.runtime.launcher.store.backups import create_backup
    from orbitmesh.runtime.launcher.store.exports import export_store
    from orbitmesh.store.interface import STORE_ID_PATTERN

    if store_id and not re.fullmatch(STORE_ID_PATTERN, store_id):
        raise UsageError(f"--store-id is {store_id!r}; give the name of a directory in store-N")
    report_file = sys.stdout
    with suppress(OSError):  # file may be new.
        if os.path.samestat(file.stat(), os.fstat(sys.stdout.fileno())):
            report_file = sys.stderr
    if offline:
        print(export_store(state_directory, file, store_id, accept_data_loss), file=report_file)
    elif accept_data_loss:
        raise UsageError("--accept-data-loss needs --offline")
    else:
        print(f"wrote {create_backup(state_directory, file, store_id)} entries to {file}", file=report_file)


def restore_store(
    file: FileArgument,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    accept_data_loss: Annotated[
        bool, typer.Option("--accept-data-loss", help="Restore an export that lacks confirmed writes.")
    ] = False,
) -> None:
    """Have a stopped or new cluster create a new store from a backup, at its next start."""
    from orbitmesh.runtime.host.state_directory import StateDirectory
    from orbitmesh.runtime.launcher.store.restores import stage_restore

    store_id, entry_count = stage_restore(StateDirectory(state_directory), file, accept_data_loss)
    print(
        f"the next `orbitmesh up` in {state_directory} creates a new store with these {entry_count} entries; "
        f"on several hosts, start each with --store-id {store_id}"
    )
