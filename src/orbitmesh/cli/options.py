"""Arguments and options that several commands share. Each command supplies the default value."""

from pathlib import Path
from typing import Annotated, Literal

import typer

DEFAULT_STATE_DIRECTORY = Path("orbitmesh-state")
StateDirectoryOption = Annotated[Path, typer.Option(help="Holds the store and each node's disk.")]
DEFAULT_ADMIN_URL = "http://127.0.0.1:8080"

ScenarioArgument = Annotated[
    str | None,
    typer.Argument(
        metavar="[SCENARIO]",
        help="A TOML file, or lumara, lumara-fast, lumara-small-memory, lumara-4x, lumara-10x, small, strip "
        "or granite. Default: lumara, or granite with a large --model.",
    ),
]
SetOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set",
        metavar="KEY=VALUE",
        help="Override a scenario value, such as links.failure_probability=0. Repeatable.",
    ),
]
ModelOption = Annotated[
    str | None,
    typer.Option(
        "--model",
        metavar="DIR_OR_HUB_ID",
        help="A checkpoint directory or Hugging Face id. Default: the stand-in with seed 0.",
    ),
]
PlacementOption = Annotated[
    Literal["mesh", "pipeline", "spacemoe", "random"],
    typer.Option("--placement", help="The planner that assigns blocks to satellites."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the report as JSON.")]
AdminUrlOption = Annotated[
    str, typer.Option("--admin-url", metavar="URL", help="The admin API of a running cluster.")
]
