"""`orbitmesh chat`: the terminal client."""

import sys
from typing import Annotated

import typer

from orbitmesh.cli import options, workload_options
from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.client_options import DEFAULT_RETRY_TIMEOUT_S, RetryTimeoutOption, check_station_urls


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
    retry_timeout_s: RetryTimeoutOption = DEFAULT_RETRY_TIMEOUT_S,
) -> None:
    """Chat, one turn per line of standard input. A reply resumes at another station if its own fails."""
    import asyncio

    from orbitmesh.client.chat import Chat
    from orbitmesh.client.resumption import Ending

    failed_urls: set[str] = set()

    def report_failure(url: str, ending: Ending) -> None:
        if url not in failed_urls:
            failed_urls.add(url)
            print(f"({url}: {ending}; retrying for up to {retry_timeout_s} s)", file=sys.stderr)

    check_station_urls(station_urls or [])
    urls, time_scale = station_urls, 1.0
    if not urls:
        status = request_admin_api(admin_url, "/status?summary=true")
        urls, time_scale = status["station_urls"], status["time_scale"]
    chat = Chat(urls, time_scale, api_key, max_tokens, retry_timeout_s)
    exit_status = 0
    while data := read_line():
        try:
            line = data.decode(sys.stdin.encoding)
        except UnicodeDecodeError as error:
            exit_status = 1
            print(
                f"error: byte {error.start} of the line is not {error.encoding}; send it again",
                file=sys.stderr,
            )
            continue
        if not line.strip():
            continue
        failed_urls.clear()
        client = asyncio.run(chat.send_turn(line.strip(), write_text, report_failure))
        print(flush=True)
        if client.outcome != "completed":
            exit_status = 1
            suffix = f" (stream {client.stream_id})" if client.stream_id else ""
            print(f"error: {client.ending}{suffix}", file=sys.stderr)
        elif failed_urls:
            print(f"(resumed at {urls[client.station]})", file=sys.stderr)
    raise typer.Exit(exit_status)


def write_text(text: str) -> None:
    sys.stdout.buffer.write(text.encode(sys.stdout.encoding, "replace"))
    sys.stdout.flush()


def read_line() -> bytes:
    if sys.stdin.isatty():
        print("> ", end="", file=sys.stderr, flush=True)
    return sys.stdin.buffer.readline()
