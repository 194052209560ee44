"""`orbitmesh gateway`: a local endpoint for a site with an unreliable last hop."""

import contextlib
import logging
import signal
import socket
from typing import Annotated

import typer

from orbitmesh.cli.client_options import DEFAULT_RETRY_TIMEOUT_S, RetryTimeoutOption, check_station_urls
from orbitmesh.errors import UsageError

MIN_DESCRIPTOR_COUNT = 256


def register_commands(app: typer.Typer) -> None:
    app.command("gateway")(run_gateway)


def run_gateway(
    station_urls: Annotated[
        list[str], typer.Option("--url", help="A station, in order of preference. Repeatable.")
    ],
    further_urls: Annotated[
        list[str] | None, typer.Argument(metavar="[URL]...", help="More stations.")
    ] = None,
    port: Annotated[int, typer.Option(min=1, max=65535, help="The port for local clients.")] = 8100,
    bind: Annotated[str, typer.Option(metavar="ADDRESS", help="The IPv4 address for them.")] = "127.0.0.1",
    retry_timeout_s: RetryTimeoutOption = DEFAULT_RETRY_TIMEOUT_S,
) -> None:
    """Serve the station API locally, and repeat and resume requests until their replies are complete."""
    import asyncio

    from orbitmesh.client.gateway import serve_gateway
    from orbitmesh.runtime.host.ports import raise_descriptor_limit

    check_station_urls(urls := station_urls + (further_urls or []))
    raise_descriptor_limit(MIN_DESCRIPTOR_COUNT)
    try:
        listening_socket = socket.create_server((bind, port))
    except OSError as error:
        raise UsageError(f"--bind {bind} --port {port}: {error.strerror}; choose others") from None
    logging.basicConfig(format="%(asctime)s %(message)s")

    async def serve_until_signal() -> None:
        task = asyncio.create_task(serve_gateway(urls, retry_timeout_s, listening_socket))
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        print(f"ready: http://{bind}:{port}/v1", flush=True)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    asyncio.run(serve_until_signal())
