"""The end of a server with a pending request."""

import asyncio
import socket

from fastapi import FastAPI

from orbitmesh.api.http.embedded_server import serve_app


def test_request_that_is_pending_at_shutdown_logs_no_traceback(caplog):
    app, is_started = FastAPI(), asyncio.Event()

    @app.get("/")
    async def wait_forever() -> None:
        is_started.set()
        await asyncio.Future()

    async def stop_during_request():
        server = asyncio.create_task(serve_app(app, listening_socket))
        await is_started.wait()
        server.cancel()

    with (
        socket.create_server(("127.0.0.1", 0)) as listening_socket,
        socket.create_connection(listening_socket.getsockname()) as client,
    ):
        client.sendall(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
        asyncio.run(stop_during_request())
    assert "CancelledError" not in caplog.text
