"""`orbitmesh contacts`: export the contact plan."""

import sys
from typing import Annotated, Literal

import typer

from orbitmesh.cli.options import JsonOption, ScenarioArgument, SetOption
from orbitmesh.cli.scenario_choice import choose_scenario
from orbitmesh.errors import UsageError

MAX_DURATION_S = 7 * 86_400


def register_commands(app: typer.Typer) -> None:
    app.command("contacts")(export_contacts)


def export_contacts(
    scenario_name: ScenarioArgument = None,
    output_format: Annotated[
        Literal["csv", "ion"], typer.Option("--format", help="CSV, or commands for ION's ionadmin.")
    ] = "csv",
    duration_s: Annotated[
        float | None,
        typer.Option("--duration-s", help="Seconds from emulation.start_time_s. Default: one orbit."),
    ] = None,
    overrides: SetOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the scheduled contacts to standard output."""
    from orbitmesh.orbit.contact_formats import WRITERS
    from orbitmesh.orbit.contact_plan import create_geometry
    from orbitmesh.orbit.contacts import list_contacts
    from orbitmesh.scenario.loading import load_scenario
    from orbitmesh.scenario.nodes import NodeDirectory

    if as_json and output_format == "ion":
        raise UsageError("--json conflicts with --format ion; give only one of them")
    if duration_s is not None and not 0 < duration_s <= MAX_DURATION_S:
        raise UsageError(
            f"--duration-s {duration_s} is invalid; give a value above 0 and up to {MAX_DURATION_S}"
        )
    scenario = load_scenario(choose_scenario(scenario_name, None), overrides or ())
    start_s = scenario.emulation.start_time_s
    contacts = list_contacts(scenario, start_s, start_s + (duration_s or create_geometry(scenario).period_s))
    WRITERS["json" if as_json else output_format](contacts, NodeDirectory(scenario), sys.stdout)
