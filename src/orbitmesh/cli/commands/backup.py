"""`orbitmesh backup` and `orbitmesh restore`: copy the saved streams, and put a copy back."""

from pathlib import Path
from typing import Annotated

import typer

from orbitmesh.cli.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption

FileArgument = Annotated[Path, typer.Argument(metavar="FILE", help="The backup file.")]


def register_commands(app: typer.Typer) -> None:
    app.command("backup")(back_up_store)
    app.command("restore")(restore_store)


def back_up_store(
    file: FileArgument, state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY
) -> None:
    """Copy the saved streams of a running cluster, as of one moment."""
    from orbitmesh.runtime.launcher.store.backups import create_backup

    print(f"wrote {create_backup(state_directory, file)} entries to {file}")


def restore_store(
    file: FileArgument, state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY
) -> None:
    """Replace the saved streams of a stopped or new cluster with a backup, at its next start."""
    from orbitmesh.runtime.launcher.store.backups import stage_restore

    entry_count = stage_restore(state_directory, file)
    print(
        f"the next `orbitmesh up` in {state_directory} replaces its streams with these {entry_count} entries"
    )
