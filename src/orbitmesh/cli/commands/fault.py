"""`orbitmesh fault`: inject a fault into a running cluster."""

import json
import math
from typing import Annotated, Any, Literal

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption
from orbitmesh.errors import UsageError


def register_commands(app: typer.Typer) -> None:
    app.command("fault")(inject_fault)


def inject_fault(
    action: Literal["kill", "pause", "wipe", "isolate", "cut", "drop"],
    targets: Annotated[
        list[str],
        typer.Argument(help="Nodes such as sat-00-01; for cut and drop, links such as sat-00-01:sat-00-02."),
    ],
    duration_s: Annotated[
        float | None,
        typer.Option("--duration", min=0, help="Emulated seconds until recovery. Default: never."),
    ] = None,
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Kill, pause, wipe or isolate nodes, cut links, or silently drop one direction of links."""
    from orbitmesh.emulation.faults import LINK_ACTIONS

    if duration_s is not None and not math.isfinite(duration_s):
        raise UsageError(f"--duration is {duration_s}; give a number of seconds, or omit it for no end")
    body: dict[str, Any] = {"action": action, "duration_s": duration_s, "nodes": targets}
    if action in LINK_ACTIONS:
        body |= {"nodes": [], "links": [parse_link(target) for target in targets]}
    fault = request_admin_api(admin_url, "/faults", body)
    end = "with no end" if duration_s is None else f"for {duration_s:g} s"
    print(
        json.dumps(fault)
        if as_json
        else f"{action} {' '.join(targets)} at {fault['start_time']:.1f} s, {end}"
    )


def parse_link(target: str) -> list[str]:
    ends = target.split(":")
    if len(ends) != 2:
        raise UsageError(f"link {target!r} does not have two ends; write it as sat-00-01:sat-00-02")
    return ends
