"""`orbitmesh explain`: show where one request's time went."""

import json
from collections.abc import Iterator
from typing import Annotated, Any
from urllib.parse import quote

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption

COUNTED_EVENTS = ("move", "regroup", "failover", "restart")
STATE_DESCRIPTIONS = {
    "running": "still running",
    "ended": "ended",
    "lost": "its process was lost after the last event",
}


def register_commands(app: typer.Typer) -> None:
    app.command("explain")(explain_stream)


def explain_stream(
    stream_id: Annotated[str, typer.Argument(help="A response's id, or the 8 hex digits of a log line.")],
    admin_url: AdminUrlOption = DEFAULT_ADMIN_URL,
    as_json: JsonOption = False,
) -> None:
    """Show a recent request's queueing, prefill, lanes, moves and failovers."""
    explanation = request_admin_api(admin_url, f"/streams/{quote(stream_id, safe='')}")
    if as_json:
        print(json.dumps(explanation))
        return
    print(f"stream {stream_id}: {explanation['prompt_token_count']} prompt tokens")
    for generation in explanation["generations"]:
        print("", *describe_generation(generation), sep="\n")
    if hosts := explanation["unreachable_hosts"]:
        print(f"\nIncomplete, because these hosts did not answer: {', '.join(hosts)}")


def describe_generation(generation: dict[str, Any]) -> Iterator[str]:
    durations_s, counts = generation["phase_durations_s"], generation["event_counts"]
    state = STATE_DESCRIPTIONS[generation["state"]]
    yield f"{generation['station']}: {sum(durations_s.values()):.2f} s, {state}"
    yield "  " + ", ".join(f"{phase} {duration_s:.2f} s" for phase, duration_s in durations_s.items())
    totals = ", ".join(f"{kind}s {counts.get(kind, 0)}" for kind in COUNTED_EVENTS)
    yield f"  cached tokens {generation['cached_token_count']}, {totals}"
    if omitted_count := sum(counts.values()) - len(generation["events"]):
        yield f"  {omitted_count} events in the middle are not listed"
    yield f"  {'time (s)':>10} {'tokens':>6}  event"
    for event in generation["events"]:
        yield "  {time:>10.2f} {token_count:>6}  {kind:<11}{detail}".format_map(event).rstrip()
