"""Options of the commands that run a workload."""

from pathlib import Path
from typing import Annotated

import typer

from orbitmesh.errors import UsageError


def _check_api_key(api_key: str | None) -> str | None:
    if api_key and not api_key.replace("\t", " ").isprintable():
        raise UsageError("--api-key has a newline or another character that no header can hold; remove it")
    return api_key


WorkloadOption = Annotated[
    str,
    typer.Option(
        "--workload",
        metavar="NAME_OR_FILE",
        help="A TOML file, or a bundled one, such as chat, smoke or faults.",
    ),
]
SessionsOption = Annotated[int | None, typer.Option("--sessions", help="Override the number of sessions.")]
DurationOption = Annotated[
    float | None,
    typer.Option(
        "--duration", help="Override the emulated seconds. Ramp and warm-up shrink to at most half."
    ),
]
SeedOption = Annotated[int | None, typer.Option("--seed", help="Seed the workload and the link failures.")]
TopicDriftOption = Annotated[
    float | None,
    typer.Option("--topic-drift", metavar="SECONDS", help="Change the most frequent topic at this interval."),
]
TraceOption = Annotated[
    Path | None,
    typer.Option(
        "--trace", metavar="FILE", help="Instead of sessions, replay a CSV of times and token counts."
    ),
]
ReturnTraceOption = Annotated[
    bool, typer.Option("--return-trace", help="Record every token's trace and check it against the plans.")
]
TemperatureOption = Annotated[
    float | None,
    typer.Option("--temperature", help="Sample every request, in place of the workload's options."),
]
TopPOption = Annotated[float | None, typer.Option("--top-p", help="The top_p for --temperature.")]
DeployOption = Annotated[
    str | None,
    typer.Option(
        "--deploy", metavar="DIR_OR_HUB_ID", help="Roll this model out from the end of the warm-up."
    ),
]
PlacementsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--placement",
        metavar="mesh|pipeline|spacemoe|random",
        help="The planner. Repeat it to compare placements. Default: mesh.",
    ),
]
OutputDirectoryOption = Annotated[
    Path | None,
    typer.Option(
        "--output-directory", help="For the history and the reports. Default: orbitmesh-results/TIMESTAMP."
    ),
]
ApiKeyOption = Annotated[
    str | None,
    typer.Option(
        "--api-key", envvar="ORBITMESH_API_KEY", callback=_check_api_key, help="The key for the station API."
    ),
]
