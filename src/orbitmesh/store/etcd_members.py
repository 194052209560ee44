"""Starts, restarts and re-adds the etcd members that a launcher supervises.

For each start of a member, the launcher runs the command from prepare_member, then awaits promote_member.
"""

import asyncio
import logging
import shutil
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from orbitmesh.errors import UsageError
from orbitmesh.store.etcd_gateway import EtcdGateway
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.tls import TlsFiles

QUOTA_BYTES = 8 * 2**30
RETRY_DELAY_S = 0.1

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class EtcdMember:
    name: str
    host: str
    """The IP address that the member binds to, and at which the other hosts reach it."""
    client_port: int
    peer_port: int

    @property
    def client_address(self) -> str:
        return f"{self.host}:{self.client_port}"

    @property
    def peer_url(self) -> str:
        return f"https://{self.host}:{self.peer_port}"


def get_etcd_url(members: Sequence[EtcdMember]) -> str:
    """Return the URL for create_store_client."""
    return "etcds://" + ",".join(member.client_address for member in members)


def find_etcd_program() -> str:
    program = shutil.which("etcd")
    if program is None:
        raise UsageError("--store is 'etcd', but etcd is not on PATH; install the etcd-server package")
    return program


async def prepare_member(
    member: EtcdMember, members: Sequence[EtcdMember], directory: Path, tls: TlsFiles
) -> list[str]:
    """Return the command that starts a stopped member, whose state directory is directory.

    A member cannot tell an old disk from a current one, and must not vote with an old log. So whenever
    the others have a quorum, it discards its data and returns as a learner. Otherwise it starts from
    its data, because the quorum needs it. If that has been wiped, this waits for the others' quorum.
    """
    command = [find_etcd_program(), *_get_options(member, directory / "etcd", tls)]
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    started_marker = directory.with_name(f"{directory.name}.started")  # Outside what a wipe erases.
    is_wiped = started_marker.exists() and not (directory / "etcd").exists()
    initial_cluster = {each.name: each.peer_url for each in members}
    state = "new"
    async with aclosing(_create_peer_gateway(member, members, tls)) as gateway:
        if is_wiped or await _has_quorum(gateway, len(members) - 1):
            _logger.info("re-adding etcd member %s as a learner", member.name)
            peer_urls = await _retry_call(partial(_add_learner, gateway, member, directory / "etcd"))
            initial_cluster = {name: url for name, url in initial_cluster.items() if url in peer_urls}
            state = "existing"
    started_marker.touch(mode=0o600)
    peers = ",".join(f"{name}={url}" for name, url in initial_cluster.items())
    return [*command, f"--initial-cluster={peers}", f"--initial-cluster-state={state}"]


async def promote_member(member: EtcdMember, members: Sequence[EtcdMember], tls: TlsFiles) -> None:
    """Return once the started member votes. etcd promotes a learner only after it has caught up."""

    async def promote_learner() -> None:
        entry = await _find_member(gateway, member)
        if entry is None:
            raise UsageError(f"etcd member {member.name} is not in its cluster; restart it to add it again")
        if entry.get("isLearner"):
            await gateway.call_method("cluster/member/promote", {"ID": entry["ID"]})

    async with aclosing(_create_peer_gateway(member, members, tls)) as gateway:
        await _retry_call(promote_learner)


def _get_options(member: EtcdMember, data_directory: Path, tls: TlsFiles) -> list[str]:
    return [
        f"--name={member.name}",
        f"--data-dir={data_directory}",
        f"--listen-client-urls=https://{member.client_address}",
        f"--advertise-client-urls=https://{member.client_address}",
        f"--listen-peer-urls={member.peer_url}",
        f"--initial-advertise-peer-urls={member.peer_url}",
        *(
            option
            for prefix in ("--", "--peer-")
            for option in (
                f"{prefix}trusted-ca-file={tls.ca}",
                f"{prefix}cert-file={tls.certificate}",
                f"{prefix}key-file={tls.key}",
                f"{prefix}client-cert-auth=true",
            )
        ),
        # The source address of a host with several addresses can differ from the one in its certificate.
        "--experimental-peer-skip-client-san-verification=true",
        f"--quota-backend-bytes={QUOTA_BYTES}",
        "--snapshot-count=10000",
        "--heartbeat-interval=50",
        "--election-timeout=500",
        "--pre-vote=true",
        "--logger=zap",
        "--log-level=error",
    ]


def _create_peer_gateway(member: EtcdMember, members: Sequence[EtcdMember], tls: TlsFiles) -> EtcdGateway:
    return EtcdGateway([each.client_address for each in members if each != member], tls)


async def _retry_call(call: Callable[[], Awaitable[_Result]]) -> _Result:
    while True:
        try:
            return await call()
        except StoreUnavailableError as error:
            _logger.debug("retrying an etcd membership change: %s", error)
            await asyncio.sleep(RETRY_DELAY_S)


async def _read_linearizably(gateway: EtcdGateway) -> None:
    """Return once the gateway's current member has applied all that a quorum has committed."""
    await gateway.call_method("kv/range", {"key": b"quorum"})


async def _has_quorum(gateway: EtcdGateway, peer_count: int) -> bool:
    for _ in range(peer_count):
        try:
            await _read_linearizably(gateway)
        except StoreUnavailableError:
            continue
        return True
    return False


async def _find_member(gateway: EtcdGateway, member: EtcdMember) -> dict[str, Any] | None:
    await _read_linearizably(gateway)  # etcd 3.4 answers a member list from local state.
    entries = (await gateway.call_method("cluster/member/list", {}))["members"]
    return next((entry for entry in entries if member.peer_url in entry["peerURLs"]), None)


async def _add_learner(gateway: EtcdGateway, member: EtcdMember, data_directory: Path) -> set[str]:
    """Replace the member with an empty learner, and return the peer URLs of the resulting cluster."""
    entry = await _find_member(gateway, member)
    if entry is not None:
        await gateway.call_method("cluster/member/remove", {"ID": entry["ID"]})
    if data_directory.exists():
        shutil.rmtree(data_directory)
    reply = await gateway.call_method(
        "cluster/member/add", {"peerURLs": [member.peer_url], "isLearner": True}
    )
    return {url for entry in reply["members"] for url in entry["peerURLs"]}
