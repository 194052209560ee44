"""`orbitmesh usage`: the tokens of each API key."""

import json
from datetime import datetime
from typing import Annotated
from urllib.parse import urlencode

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption
from orbitmesh.cli.tables import print_table

DayOption = Annotated[datetime | None, typer.Option(formats=["%Y-%m-%d"], help="A UTC day, inclusive.")]


def register_commands(app: typer.Typer) -> None:
    app.command("usage")(show_usage)


def show_usage(
    since: DayOption = None,
    until: DayOption = None,
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Show the requests and tokens of each API key of a running cluster, by service tier."""
    days = {name: value.date() for name, value in (("since", since), ("until", until)) if value}
    report = request_admin_api(admin_url, f"/usage?{urlencode(days)}")
    period = "".join(f" {name} {day}" for name, day in days.items())
    if as_json:
        print(json.dumps(report))
    elif keys := report["keys"]:
        if any(row["service_tier"] != "default" for row in report["tiers"]):
            keys = report["tiers"]
        columns = [field.replace("_", " ").capitalize() for field in keys[0]]
        print_table(f"Usage{period}", columns, [list(key.values()) for key in keys])
    else:
        print(f"No usage{period}")
