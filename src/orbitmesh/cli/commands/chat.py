"""`orbitmesh chat`: the terminal client."""

import sys
from typing import Annotated

import typer

from orbitmesh.cli import options, workload_options
from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.errors import UsageError


def register_commands(app: typer.Typer) -> None:
    app.command("chat")(run_chat)


def run_chat(
    admin_url: options.AdminUrlOption = options.DEFAULT_ADMIN_URL,
    station_urls: Annotated[
        list[str] | None,
        typer.Option(
            "--url", help="A station, in order of preference. Repeatable. Default: the admin API's."
        ),
    ] = None,
    max_tokens: Annotated[int, typer.Option("--max-tokens", min=1, help="The limit per reply.")] = 128,
    api_key: workload_options.ApiKeyOption = None,
) -> None:
    """Chat, one turn per line of standard input. A reply resumes at another station if its own fails."""
    import asyncio

    from orbitmesh.bench.chat import Chat

    for url in station_urls or ():
        if not url.startswith(("http://", "https://")):
            raise UsageError(f"--url {url}: give a station's URL, such as http://127.0.0.1:8000")
    urls, time_scale = station_urls, 1.0
    if not urls:
        status = request_admin_api(admin_url, "/status")
        urls, time_scale = status["station_urls"], status["time_scale"]
    chat = Chat(urls, time_scale, api_key, max_tokens)
    exit_status = 0
    while line := read_line():
        if not line.strip():
            continue
        client = asyncio.run(chat.send_turn(line.strip(), lambda text: print(text, end="", flush=True)))
        print(flush=True)
        if client.record.outcome != "completed":
            exit_status = 1
            print(f"error: {client.ending.code} {client.ending.message}", file=sys.stderr)
        elif len(client.record.connections) > 1:
            print(f"(resumed at {urls[client.station]})", file=sys.stderr)
    raise typer.Exit(exit_status)


def read_line() -> str:
    if sys.stdin.isatty():
        print("> ", end="", file=sys.stderr, flush=True)
    return sys.stdin.readline()
