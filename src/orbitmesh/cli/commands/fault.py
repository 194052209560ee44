"""`orbitmesh fault`: inject a fault into a running cluster, or end faults early."""

import json
import math
from typing import Annotated, Any, Literal

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.commands.status import describe_fault
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption
from orbitmesh.errors import UsageError


def register_commands(app: typer.Typer) -> None:
    app.command("fault")(change_faults)


def change_faults(
    action: Literal["kill", "pause", "wipe", "isolate", "cut", "drop", "clear"],
    targets: Annotated[
        list[str] | None,
        typer.Argument(help="Nodes such as sat-00-01, or to cut or drop, links such as sat-00-01:sat-00-02."),
    ] = None,
    duration_s: Annotated[
        float | None,
        typer.Option("--duration", min=0, help="Emulated seconds until recovery. Default: never."),
    ] = None,
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Kill, pause, wipe or isolate nodes, cut links or nodes, or silently drop one direction of links.

    `clear` ends the faults of the given nodes and links, or all faults.
    """
    if action == "clear":
        if duration_s is not None:
            raise UsageError(f"--duration is {duration_s:g}, but `clear` takes effect at once; omit it")
        clear_faults(targets or [], admin_url, as_json)
        return
    if not targets:
        raise UsageError(f"`fault {action}` has no target; name at least one node or link")
    if duration_s is not None and not math.isfinite(duration_s):
        raise UsageError(f"--duration is {duration_s}; give a number of seconds, or omit it for no end")
    body: dict[str, Any] = {"action": action, "duration_s": duration_s, "nodes": targets}
    if action == "drop" or (action == "cut" and any(":" in target for target in targets)):
        body |= {"nodes": [], "links": [parse_link(target) for target in targets]}
    fault = request_admin_api(admin_url, "/faults", body)
    end = "with no end" if duration_s is None else f"for {duration_s:g} s"
    print(
        json.dumps(fault)
        if as_json
        else f"{action} {' '.join(targets)} at {fault['start_time']:.1f} s, {end}"
    )


def clear_faults(targets: list[str], admin_url: str, as_json: bool) -> None:
    selection = {
        "nodes": [target for target in targets if ":" not in target],
        "links": [parse_link(target) for target in targets if ":" in target],
    }
    reply = request_admin_api(admin_url, "/faults", selection if targets else {}, method="DELETE")
    lines = [f"cleared {describe_fault(fault)}" for fault in reply["cleared"]]
    print(json.dumps(reply) if as_json else "\n".join(lines) or "no active fault matches")


def parse_link(target: str) -> list[str]:
    ends = target.split(":")
    if len(ends) != 2:
        raise UsageError(f"link {target!r} does not have two ends; write it as sat-00-01:sat-00-02")
    return ends
