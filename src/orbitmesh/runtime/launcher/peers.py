"""How the launchers of several hosts share time, faults and status: each polls all the others."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from importlib import metadata

import aiohttp
import msgspec
from aiohttp import web

from orbitmesh.emulation.faults import FaultRecord
from orbitmesh.errors import UsageError
from orbitmesh.protocol.fleet import FleetRecord
from orbitmesh.protocol.version import PROTOCOL_VERSION
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import Layout
from orbitmesh.runtime.host.shared_timelines import PublishedTimeline, SharedTimelines
from orbitmesh.runtime.host.signed_requests import create_signed_route, send_signed_request
from orbitmesh.runtime.launcher.local_host import HostReport
from orbitmesh.runtime.launcher.store.agreement import StoreClaim

logger = logging.getLogger(__name__)

MIN_POLL_INTERVAL_S = 0.2
MAX_POLLS_PER_S = 40
"""Over all peers. Each reply repeats the time and faults that its host has learned, so these spread in
a logarithmic number of polls, although the interval for one peer grows with the cluster."""
POLLS_PER_REPORT = 5
REFUSAL_POLL_COUNT = 5
PEER_TIMEOUT_S = 3.0
MAX_REQUEST_BYTES = 1024
STATE_PATH = "/v1/state"
TIMELINES_PATH = "/v1/timelines"
UPGRADE_PROCEDURE = "stop every host, install the same release on all, and start them again"


class Version(msgspec.Struct, frozen=True):
    """The fields that every reply to STATE_PATH has in any later release. Earlier ones had neither."""

    protocol_version: int = 0
    release: str = "unknown"


class VersionMismatchError(Exception):
    """A peer has another protocol version."""


LOCAL_VERSION = Version(PROTOCOL_VERSION, metadata.version("orbitmesh"))


class StateRequest(msgspec.Struct, frozen=True):
    needs_report: bool
    needs_logs: bool
    """As in StoreClaim. The logs' checksums can take megabytes."""


class PeerState(Version, frozen=True, kw_only=True):
    launch_id: str
    configuration_digest: str
    api_key_digest: bytes
    is_prepared: bool
    """Whether the host's nodes only await the start of emulated time."""
    faults: list[FaultRecord]
    cleared_fault_ids: list[str]
    report: HostReport | None
    store_claim: StoreClaim
    time: float
    """Emulated time when the reply was made, or -inf before the start."""
    fleet_record: FleetRecord


class PeerExchange:
    def __init__(
        self,
        layout: Layout,
        get_state: Callable[[StateRequest], PeerState],
        needs_logs: Callable[[], bool],
        handle_state: Callable[[Host, PeerState], None],
        refuse_host: Callable[[Host, str], None],
        timelines: SharedTimelines,
    ) -> None:
        """refuse_host receives a host that has another cluster key or protocol version, and the reason."""
        self.peers = [host for host in layout.hosts if host != layout.local_host]
        self._layout = layout
        self._get_state = get_state
        self._needs_logs = needs_logs
        self._handle_state = handle_state
        self._refuse_host = refuse_host
        self._timelines = timelines
        self._reply_times: dict[str, float] = {}
        self._poll_interval_s = max(MIN_POLL_INTERVAL_S, len(self.peers) / MAX_POLLS_PER_S)

    def is_reachable(self, host: Host) -> bool:
        silence_s = time.monotonic() - self._reply_times.get(host.name, -math.inf)
        return silence_s < self._poll_interval_s + PEER_TIMEOUT_S

    async def exchange_states(self, *route_factories: Callable[[bytes], web.RouteDef]) -> None:
        """Serve and poll until canceled. Each of route_factories receives the cluster key."""
        cluster_key = self._layout.cluster_key
        if not self.peers or cluster_key is None:
            return
        app = web.Application(client_max_size=MAX_REQUEST_BYTES)
        state_route = create_signed_route(cluster_key, STATE_PATH, self._serve_state)
        timeline_route = create_signed_route(cluster_key, TIMELINES_PATH, self._serve_timelines)
        app.add_routes([state_route, timeline_route, *(create(cluster_key) for create in route_factories)])
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        try:
            await web.TCPSite(
                runner, self._layout.local_host.address, self._layout.local_host.base_port
            ).start()
            connector = aiohttp.TCPConnector(limit=0)
            async with aiohttp.ClientSession(connector=connector) as session:
                polls = [asyncio.create_task(self._poll_peer(session, host)) for host in self.peers]
                try:
                    await asyncio.gather(*polls)
                finally:
                    for poll in polls:
                        poll.cancel()
        except UsageError:
            await self._wait_for_polls()
            raise
        finally:
            await runner.cleanup()

    async def delay_refusal(self, step: Awaitable[None]) -> None:
        """Run a step of the start, and keep answering for a while if it raises UsageError."""
        try:
            await step
        except UsageError:
            await self._wait_for_polls()
            raise

    async def _wait_for_polls(self) -> None:
        """The other hosts then find the reason for a refusal too, and do not take this one for lost."""
        await asyncio.sleep(REFUSAL_POLL_COUNT * self._poll_interval_s if self.peers else 0)

    async def collect_timelines(self, id_prefix: str) -> tuple[list[PublishedTimeline], list[str]]:
        """Return the matching timelines of all hosts, and the names of the hosts that did not answer."""
        entries = self._timelines.find_timelines(id_prefix)
        unreachable_hosts: list[str] = []

        async def request_timelines(host: Host) -> None:
            key = self._layout.cluster_key
            assert key is not None
            try:
                async with asyncio.timeout(PEER_TIMEOUT_S):
                    reply = await send_signed_request(session, key, host, TIMELINES_PATH, id_prefix.encode())
                entries.extend(msgspec.msgpack.decode(reply, type=list[PublishedTimeline]))
            except (PermissionError, aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
                unreachable_hosts.append(host.name)

        async with aiohttp.ClientSession() as session:
            await asyncio.gather(*map(request_timelines, self.peers))
        return entries, sorted(unreachable_hosts)

    async def _serve_timelines(self, id_prefix: bytes) -> bytes:
        return msgspec.msgpack.encode(self._timelines.find_timelines(id_prefix.decode()))

    async def _serve_state(self, body: bytes) -> bytes:
        try:
            request = msgspec.msgpack.decode(body, type=StateRequest)
        except msgspec.DecodeError:  # The peer has another version, and needs this one for its error.
            return msgspec.msgpack.encode(LOCAL_VERSION)
        return msgspec.msgpack.encode(self._get_state(request))

    async def _poll_peer(self, session: aiohttp.ClientSession, host: Host) -> None:
        next_report_time = -math.inf
        previous_problem = ""
        await asyncio.sleep(self.peers.index(host) / MAX_POLLS_PER_S)
        while True:
            problem = ""
            try:
                state = await self._request_state(session, host, time.monotonic() >= next_report_time)
            except PermissionError:
                problem = "has another cluster key; set the same ORBITMESH_CLUSTER_KEY on every host"
                self._refuse_host(host, problem)
            except (VersionMismatchError, msgspec.DecodeError) as error:
                problem = f"runs another release of orbitmesh: {error}; {UPGRADE_PROCEDURE}"
                self._refuse_host(host, problem)
            except (aiohttp.ClientError, TimeoutError):
                problem = "is unreachable"
            else:
                self._reply_times[host.name] = time.monotonic()
                if state.report:
                    next_report_time = time.monotonic() + POLLS_PER_REPORT * self._poll_interval_s
                self._handle_state(host, state)
            if problem != previous_problem:
                logger.warning("host %s %s", host.name, problem or "is reachable")
                previous_problem = problem
            await asyncio.sleep(self._poll_interval_s)

    async def _request_state(
        self, session: aiohttp.ClientSession, host: Host, is_report_requested: bool
    ) -> PeerState:
        assert self._layout.cluster_key is not None
        body = msgspec.msgpack.encode(StateRequest(is_report_requested, self._needs_logs()))
        async with asyncio.timeout(PEER_TIMEOUT_S):
            reply = await send_signed_request(session, self._layout.cluster_key, host, STATE_PATH, body)
        version = msgspec.msgpack.decode(reply, type=Version)
        if version.protocol_version != PROTOCOL_VERSION:
            raise VersionMismatchError(
                f"it has protocol version {version.protocol_version} (release {version.release}), and this "
                f"host has {PROTOCOL_VERSION} (release {LOCAL_VERSION.release}). Only hosts of one protocol "
                "version can be upgraded one at a time"
            )
        return msgspec.msgpack.decode(reply, type=PeerState)
