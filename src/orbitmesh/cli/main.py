"""The `orbitmesh` command: discovers the subcommands and reports usage errors as one line."""

import importlib
import os
import pkgutil
import sys
from importlib import metadata
from typing import Annotated

import typer

from orbitmesh.cli import commands
from orbitmesh.errors import UsageError

USAGE_EXIT_STATUS = 2
SINGLE_THREAD_VARIABLES = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "NUMBA_NUM_THREADS": "1",
    "TOKENIZERS_PARALLELISM": "false",
}
"""Native libraries read these on import. Parallelism comes from processes, and threads do not fork."""


def print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"orbitmesh {metadata.version('orbitmesh')}")
        raise typer.Exit


def accept_global_options(
    _: Annotated[
        bool,
        typer.Option("--version", callback=print_version, is_eager=True, help="Show the version and exit."),
    ] = False,
) -> None:
    """Declare the options that precede a subcommand."""


def create_app() -> typer.Typer:
    app = typer.Typer(
        help="Serve a mixture-of-experts language model across an emulated low-orbit constellation.",
        callback=accept_global_options,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    for module in pkgutil.iter_modules(commands.__path__):
        importlib.import_module(f"{commands.__name__}.{module.name}").register_commands(app)
    return app


def main() -> None:
    os.environ.update(SINGLE_THREAD_VARIABLES)
    try:
        sys.exit(create_app()(sys.argv[1:] or ["--help"], prog_name="orbitmesh", standalone_mode=False))
    except UsageError as error:
        message = str(error)
    except typer.TyperException as error:
        message = f"{error.format_message()} Run with --help for the options."
    print("error:", *message.split(), file=sys.stderr)
    sys.exit(USAGE_EXIT_STATUS)
