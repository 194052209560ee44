"""`orbitmesh migrate`: name the store in one host's state directory from an earlier release."""

import re
from typing import Annotated

import typer

from orbitmesh.cli.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption
from orbitmesh.errors import UsageError


def register_commands(app: typer.Typer) -> None:
    app.command("migrate")(migrate_directory)


def migrate_directory(
    name: Annotated[str, typer.Argument(help="The same on every host, and unlike that of other clusters.")],
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
) -> None:
    """Give the store of an earlier release an id. `orbitmesh up` says when a host needs this."""
    from orbitmesh.runtime.host.disk_errors import convert_full_disk_error
    from orbitmesh.runtime.host.state_directory import StateDirectory
    from orbitmesh.runtime.host.store_migration import migrate_store
    from orbitmesh.store.interface import STORE_NAME_PATTERN

    if not re.fullmatch(STORE_NAME_PATTERN, name):
        raise UsageError(f"NAME is {name!r}; use at most 40 lower-case letters, digits and hyphens")
    if not state_directory.is_dir():
        raise UsageError(f"--state-directory is {state_directory}, which is no directory; give that of `up`")
    state = StateDirectory(state_directory)
    with convert_full_disk_error(state_directory):
        migrate_store(state, name)
    store_id = state.find_store_id()
    print(f"{state_directory} has " + (f"the store {store_id}" if store_id else "no store"))
