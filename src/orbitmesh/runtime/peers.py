"""How the launchers of several hosts share time, faults and status: each polls all the others."""

import asyncio
import hmac
import logging
import math
import secrets
import time
from collections.abc import Callable

import aiohttp
import msgspec
from aiohttp import web

from orbitmesh.emulation.faults import FaultRecord
from orbitmesh.runtime.cluster_file import Host
from orbitmesh.runtime.layout import Layout
from orbitmesh.runtime.local_host import HostReport

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.2
REPORT_INTERVAL_S = 1.0
PEER_TIMEOUT_S = 3.0
SIGNATURE_BYTES = 32
MAX_REQUEST_BYTES = 1024
STATE_PATH = "/v1/state"


class PeerRequest(msgspec.Struct, frozen=True):
    nonce: bytes
    is_report_requested: bool


class PeerState(msgspec.Struct, frozen=True):
    launch_id: str
    configuration_digest: str
    is_prepared: bool
    """Whether the host's nodes only await the start of emulated time."""
    faults: list[FaultRecord]
    report: HostReport | None
    time: float
    """Emulated time when the reply was made, or -inf before the start."""


class PeerExchange:
    """A request only reads state, and its reply is signed together with it, so replays achieve nothing."""

    def __init__(
        self,
        layout: Layout,
        get_state: Callable[[bool], PeerState],
        handle_state: Callable[[Host, PeerState], None],
    ) -> None:
        self.peers = [host for host in layout.hosts if host != layout.local_host]
        self._layout = layout
        self._get_state = get_state
        self._handle_state = handle_state
        self._reply_times: dict[str, float] = {}

    def is_reachable(self, host: Host) -> bool:
        return time.monotonic() - self._reply_times.get(host.name, -math.inf) < PEER_TIMEOUT_S

    async def exchange_states(self) -> None:
        """Serve and poll until canceled."""
        if not self.peers:
            return
        app = web.Application(client_max_size=MAX_REQUEST_BYTES)
        app.router.add_post(STATE_PATH, self._serve_state)
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        try:
            await web.TCPSite(
                runner, self._layout.local_host.address, self._layout.local_host.base_port
            ).start()
            timeout = aiohttp.ClientTimeout(total=PEER_TIMEOUT_S)
            connector = aiohttp.TCPConnector(limit=0)
            async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
                await asyncio.gather(*(self._poll_peer(session, host) for host in self.peers))
        finally:
            await runner.cleanup()

    async def _serve_state(self, request: web.Request) -> web.Response:
        signed_request = await request.read()
        try:
            message = msgspec.msgpack.decode(self._verify_body(b"request", signed_request), type=PeerRequest)
        except (PermissionError, msgspec.DecodeError):
            return web.Response(status=403)
        body = msgspec.msgpack.encode(self._get_state(message.is_report_requested))
        return web.Response(body=self._sign_body(b"reply" + signed_request, body))

    async def _poll_peer(self, session: aiohttp.ClientSession, host: Host) -> None:
        next_report_time = -math.inf
        previous_problem = ""
        while True:
            problem = ""
            try:
                state = await self._request_state(session, host, time.monotonic() >= next_report_time)
            except PermissionError:
                problem = "has another cluster key"
            except (aiohttp.ClientError, TimeoutError):
                problem = "is unreachable"
            else:
                self._reply_times[host.name] = time.monotonic()
                if state.report:
                    next_report_time = time.monotonic() + REPORT_INTERVAL_S
                self._handle_state(host, state)
            if problem != previous_problem:
                logger.warning("host %s %s", host.name, problem or "is reachable")
                previous_problem = problem
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _request_state(
        self, session: aiohttp.ClientSession, host: Host, is_report_requested: bool
    ) -> PeerState:
        body = msgspec.msgpack.encode(PeerRequest(secrets.token_bytes(16), is_report_requested))
        signed_request = self._sign_body(b"request", body)
        url = f"http://{host.address}:{host.base_port}{STATE_PATH}"
        async with session.post(url, data=signed_request, allow_redirects=False) as response:
            reply = self._verify_body(b"reply" + signed_request, await response.read())
        return msgspec.msgpack.decode(reply, type=PeerState)

    def _sign_body(self, prefix: bytes, body: bytes) -> bytes:
        assert self._layout.cluster_key is not None
        return hmac.digest(self._layout.cluster_key, prefix + body, "sha256") + body

    def _verify_body(self, prefix: bytes, signed_body: bytes) -> bytes:
        body = signed_body[SIGNATURE_BYTES:]
        if not hmac.compare_digest(signed_body, self._sign_body(prefix, body)):
            raise PermissionError("the signature does not match the cluster key")
        return body
