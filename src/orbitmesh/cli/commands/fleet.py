"""`orbitmesh fleet`: add satellites to a running cluster, or retire them."""

import json
from typing import Annotated

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.commands.status import join_names
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption

NodesArgument = Annotated[list[str], typer.Argument(metavar="NODE...", help="Satellites, such as sat-00-01.")]
TimeoutOption = Annotated[
    int,
    typer.Option("--timeout", min=0, max=86_400, help="Seconds to wait. The change continues after them."),
]
RELAY_ONLY_ADVICE = "; no plan has a role for these, so they relay"


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(help="Add and retire satellites while the cluster serves.")
    group.command("add")(add_satellites)
    group.command("retire")(retire_satellites)
    group.command("list")(list_satellites)
    app.add_typer(group, name="fleet")


def add_satellites(
    nodes: NodesArgument,
    timeout_s: TimeoutOption = 600,
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Start dead or retired satellites, and wait until they have fetched their weights."""
    body = {"add": nodes, "timeout_s": timeout_s}
    print_fleet(request_admin_api(admin_url, "/fleet", body, wait_s=timeout_s), as_json)


def retire_satellites(
    nodes: NodesArgument,
    timeout_s: TimeoutOption = 600,
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Drain satellites, then stop them and erase their disks. They stay stopped after a restart."""
    body = {"retire": nodes, "timeout_s": timeout_s}
    print_fleet(request_admin_api(admin_url, "/fleet", body, wait_s=timeout_s), as_json)


def list_satellites(admin_url: AdminUrlOption = DEFAULT_ADMIN_URL, as_json: JsonOption = False) -> None:
    """Show the satellites that are dead, joining, added, retiring or retired."""
    print_fleet(request_admin_api(admin_url, "/fleet"), as_json)


def print_fleet(groups: dict[str, list[str]], as_json: bool) -> None:
    lines = [
        f"{key}: {join_names(names)}{RELAY_ONLY_ADVICE if key == 'relay_only' else ''}"
        for key, names in groups.items()
        if names
    ]
    print(
        json.dumps(groups)
        if as_json
        else "\n".join(lines) or "all satellites of the scenario are in the fleet"
    )
