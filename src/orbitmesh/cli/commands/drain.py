"""`orbitmesh drain`: take nodes of a running cluster out of service, or return them."""

import json
from typing import Annotated

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.commands.status import join_names
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption


def register_commands(app: typer.Typer) -> None:
    app.command("drain")(drain_nodes)


def drain_nodes(
    nodes: Annotated[
        list[str] | None, typer.Argument(help="Satellites and stations, such as sat-00-01 or station-02.")
    ] = None,
    host: Annotated[str | None, typer.Option(help="All satellites and stations of this host.")] = None,
    is_undo: Annotated[
        bool, typer.Option("--undo", help="Return the nodes to service, or all if none is given.")
    ] = False,
    timeout_s: Annotated[
        int, typer.Option("--timeout", min=0, max=86_400, help="Seconds to wait for the streams to leave.")
    ] = 600,
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Take satellites, stations or a host out of service, and wait until no stream depends on them."""
    body = {"nodes": nodes or [], "host": host, "timeout_s": timeout_s}
    reply = request_admin_api(admin_url, "/drains", body, "DELETE" if is_undo else "POST", wait_s=timeout_s)
    print(json.dumps(reply) if as_json else f"drained: {join_names(reply['nodes']) or 'none'}")
