"""`orbitmesh deploy`: roll a model out to a running cluster, or cancel that."""

import json
import time
from typing import Annotated

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.commands.status import describe_deployment
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption
from orbitmesh.errors import UsageError

LOADING_TIMEOUT_S = 3600.0
"""The launcher replies once it has downloaded and loaded the model."""
POLL_INTERVAL_S = 1.0


def register_commands(app: typer.Typer) -> None:
    app.command("deploy")(deploy_model)


def deploy_model(
    model: Annotated[
        str | None,
        typer.Option("--model", metavar="DIR_OR_HUB_ID", help="The new weights. Every host must reach them."),
    ] = None,
    is_cancel: Annotated[
        bool, typer.Option("--cancel", help="Return the switched lanes to the previous model.")
    ] = False,
    should_wait: Annotated[
        bool, typer.Option("--wait/--no-wait", help="Show progress to the end. Ctrl-C ends only the waiting.")
    ] = True,
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Roll a model out while serving, one band or lane at a time. The exit status is 1 if that is undone."""
    from orbitmesh.model.checkpoint.hub import resolve_source

    if bool(model) == is_cancel:
        raise UsageError("give either --model DIR_OR_HUB_ID or --cancel")
    if model:
        body = {"model": resolve_source(model)}
        progress = request_admin_api(admin_url, "/deployments", body, wait_s=LOADING_TIMEOUT_S)
    else:
        progress = request_admin_api(admin_url, "/deployments", method="DELETE")
    printed_line = ""
    while True:
        line = describe_deployment(progress)
        if line != printed_line and not as_json:
            print(printed_line := line, flush=True)
        if not (should_wait and progress["is_changing_lanes"]):
            break
        time.sleep(POLL_INTERVAL_S)
        progress = request_admin_api(admin_url, "/deployments")
    if as_json:
        print(json.dumps(progress))
    raise typer.Exit(0 if is_cancel or progress["state"] in ("running", "complete") else 1)
