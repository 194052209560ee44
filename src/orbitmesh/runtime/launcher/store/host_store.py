"""A host's part of the store: its id, its members, its clients and its evidence of the store's revision."""

import asyncio
import hmac
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from contextlib import aclosing, suppress
from dataclasses import astuple
from functools import partial

import aiohttp
import msgspec
from aiohttp import web
from msgspec.structs import replace

from orbitmesh.errors import UsageError
from orbitmesh.runtime.common.deployment import Deployment
from orbitmesh.runtime.common.disks import sync_directory
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import Layout
from orbitmesh.runtime.host.options import EMBEDDED_STORE, LaunchOptions
from orbitmesh.runtime.host.ports import HostPorts, check_member_addresses
from orbitmesh.runtime.host.shared_memory import SharedSlots
from orbitmesh.runtime.host.signed_requests import create_signed_route, send_signed_request
from orbitmesh.runtime.host.state_directory import (
    DATABASE_NAME,
    StateDirectory,
    StoreAccess,
    read_host_evidence,
)
from orbitmesh.runtime.host.store_migration import migrate_store, read_evidence_by_store
from orbitmesh.runtime.launcher.store.agreement import ColdStart, StoreClaim, choose_store, find_conflict
from orbitmesh.runtime.launcher.store.exports import stage_stale_store
from orbitmesh.runtime.launcher.store.initialization import initialize_store, read_last_epoch
from orbitmesh.runtime.launcher.store.restores import (
    read_pending_position,
    read_pending_store_id,
    stage_empty_store,
)
from orbitmesh.runtime.launcher.store.store_copies import is_external_store_in_use
from orbitmesh.scenario.nodes import STORE_COUNT, NodeDirectory
from orbitmesh.store.backup import is_store_initialized
from orbitmesh.store.client import DeferredStoreClient, StoreClient, create_store_client
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.etcd.client import list_store_ids
from orbitmesh.store.etcd.log import CommittedEntries
from orbitmesh.store.etcd.maintenance import MemberMaintainer
from orbitmesh.store.etcd.members import EtcdMember, MemberDisk, MemberReport, get_quota_bytes
from orbitmesh.store.etcd.start import (
    COPY_OPTION,
    RETRY_DELAY_S,
    MemberStarter,
    StaleLogsError,
    UnprovenStartError,
    find_blocking_members,
)
from orbitmesh.store.etcd.tls import get_host_files, write_host_credentials
from orbitmesh.store.interface import (
    ACCEPT_OPTION,
    EXTERNAL_STORE_NAME,
    RECOVERY_ADVICE,
    StoreRefusedError,
    StoreUnavailableError,
)
from orbitmesh.store.retries import Result, retry_store_call
from orbitmesh.store.witness import EvidenceTable, Witness

logger = logging.getLogger(__name__)

MEMBER_REPORT_PATH = "/v1/member"
MEMBER_REPORT_TIMEOUT_S = 10.0
EVIDENCE_SYNC_INTERVAL_S = 1.0
WAIT_WARNING_DELAY_S = 5.0
MAX_NAMED_HOST_COUNT = 8
MAX_MEMBER_EXIT_COUNT = 4
"""An intact member can exit too, if it starts empty while the others hold their first election."""
STARTS_NAME = "store-starts"
CANCELLED_RESTORE_NAME = "cancelled-restore"
REPLACEMENT_ADVICE = "if one is lost, give its entry in --cluster to a launcher with an empty directory"


def prepare_store_files(layout: Layout, options: LaunchOptions, state: StateDirectory) -> None:
    """Migrate the state directory, and apply --accept-stale-store. Raises UsageError."""
    is_single_host = len(layout.hosts) == 1
    if options.accept_stale_store and (options.store_id or not is_single_host):
        raise UsageError(
            f"{ACCEPT_OPTION} is for a single host without --store-id; instead, stop every host, and run "
            "`orbitmesh backup --offline` and `orbitmesh restore`. A lost host needs neither: "
            f"{REPLACEMENT_ADVICE}"
        )
    name = secrets.token_hex(8) if is_single_host else ""
    migrate_store(state, EXTERNAL_STORE_NAME if "://" in layout.store else name)
    path = state.get_pending_restore_path()
    if read_pending_store_id(path) == state.manifest.accepted_store_id:
        path.unlink(missing_ok=True)  # That start has failed, and the current disk may be back.
    if options.accept_stale_store and not path.exists() and state.find_store_id():
        stage_stale_store(state, layout.store, options.store_tls)


class HostStore:
    """The launcher creates it before it forks, and starts no node before open_store."""

    def __init__(
        self,
        nodes: NodeDirectory,
        layout: Layout,
        ports: HostPorts,
        state: StateDirectory,
        options: LaunchOptions,
    ) -> None:
        self._nodes = nodes
        self._layout = layout
        self._ports = ports
        self._state = state
        self._members = list(ports.etcd_members.values())
        self._member_hosts = {member: layout.node_hosts[node] for node, member in ports.etcd_members.items()}
        self._is_external = "://" in layout.store
        self._tls = get_host_files(state.get_tls_directory()) if self._members else options.store_tls
        self._secret = layout.cluster_key or secrets.token_bytes(32)
        self._client_nodes = [*nodes.stations, *nodes.subprocesses, *nodes.controllers]
        self._evidence = EvidenceTable(len(self._client_nodes) + 2)
        """The last two slots are those of the launcher and the embedded store."""
        self.commit_evidence = EvidenceTable(1)
        """The embedded store's last commit. It is not in _evidence, whose revisions need no further sync."""
        self._shared_texts = SharedSlots(2, str)
        """For the forked processes: the id of the open store, and the result of describe_missing_hosts."""
        self._start_counts = SharedSlots(STORE_COUNT, int)
        """By member index, the consecutive starts from its own data in this launch."""
        self._has_served = False
        self.maintainers: dict[str, MemberMaintainer] = {}
        self._witness: Witness | None = None
        self._has_opened = asyncio.Event()
        self._are_logs_requested = asyncio.Event()
        self._peer_claims: dict[Host, StoreClaim] = {}
        pending_id = read_pending_store_id(state.get_pending_restore_path())
        self._claim = self._read_claim(options.store_id or pending_id or state.find_store_id())
        if layout.cluster_key and self._claim.store_id and self._members:
            check_member_addresses(self._members, state.find_single_host_etcd_port(self._claim.store_id))
        self._retained_disks: list[MemberDisk] = []
        """No completed cold start names their history, and their logs may have no index of the peers'."""
        if len(layout.hosts) > 1 and all(start.revision is None for start in self._claim.starts):
            self._retained_disks = self._add_logs_to_claim()

    def get_store_id(self) -> str:
        """Return "" until the store is open."""
        return self._shared_texts.read_value(0) or ""

    def get_claim(self, includes_logs: bool = True) -> StoreClaim:
        claim = self._claim if includes_logs or not self._claim.is_open else replace(self._claim, logs=None)
        return replace(claim, evidence=self._evidence.get_evidence()) if self._witness else claim

    def derive_key(self, purpose: str) -> bytes:
        """A process of another store, or of a host that the cluster file has replaced, has another key."""
        return hmac.digest(
            self._secret, repr((purpose, self.get_store_id(), self._layout.hosts)).encode(), "sha256"
        )

    def record_peer_claim(self, host: Host, claim: StoreClaim) -> str | None:
        """Return the conflict instead, if there is one."""
        if claim.needs_logs and self._claim.logs is None:
            if self._claim.is_open:
                self._are_logs_requested.set()
            else:
                self._add_logs_to_claim()
        if conflict := find_conflict(self.get_claim(), claim):
            return conflict
        is_first_reply = host not in self._peer_claims
        self._peer_claims[host] = claim
        if self._witness:
            self._witness.record_evidence(claim.evidence)
            if is_first_reply:
                self._shared_texts.write_value(1, self.describe_missing_hosts())
        return None

    def describe_missing_hosts(self) -> str:
        """Return "" once every host has answered since this launch began."""
        hosts = set(self._layout.hosts).difference(self._peer_claims, [self._layout.local_host])
        names = sorted(host.name for host in hosts)[:MAX_NAMED_HOST_COUNT]
        return f" {names}; {REPLACEMENT_ADVICE}" if names else ""

    def choose_store(self) -> StoreClaim | None:
        """Return None until the hosts have agreed. Raises UsageError."""
        layout, claims = self._layout, {**self._peer_claims, self._layout.local_host: self._claim}
        chosen = choose_store(layout.local_host.name, {host.name: claims.get(host) for host in layout.hosts})
        # A local member cannot start without both others either, so this wait costs no availability.
        has_all_logs = all(
            claims.get(host, StoreClaim()).logs is not None for host in self._member_hosts.values()
        )
        return chosen if has_all_logs or not self._claim.needs_logs else None

    async def open_store(self, chosen: StoreClaim) -> None:
        """Raises UsageError and OSError."""
        layout, state = self._layout, self._state
        store_id = chosen.store_id or await self._find_external_store_id()
        if store_id and self._is_external and not chosen.is_open:
            await self._check_adoption(store_id)
        store_id = store_id or stage_empty_store(state)
        for disk in self._retained_disks:
            disk.begin_retention()
        self._claim = replace(self._read_claim(store_id), is_open=True, logs=self._claim.logs)
        self._save_starts(chosen.starts)
        witness = Witness(self._evidence, len(self._client_nodes), state.get_witness_path(store_id))
        for claim in (self._claim, *self._peer_claims.values()):
            witness.record_evidence(claim.evidence)
        self._shared_texts.write_value(1, self.describe_missing_hosts())
        self._shared_texts.write_value(0, store_id)
        if self._members:
            address = layout.local_host.address
            write_host_credentials(self.derive_key("etcd"), address, state.get_tls_directory())
        tls_paths = [str(path.absolute()) for path in astuple(self._tls)] if self._tls else []
        key = self.derive_key(EMBEDDED_STORE)
        state.save_store_access(
            StoreAccess(self._ports.store_url, key, tls_paths, store_id, self._is_external)
        )
        self._witness = witness
        self._has_opened.set()
        logger.info("the store's id is %s", store_id)

    async def ensure_initialized(self, store: StoreClient, deployment: Deployment) -> None:
        """Only a host with the store's pending restore initializes it. Raises StoreUnavailableError."""
        await self._check_failing_members()
        if self._claim.has_pending_restore:
            quota_bytes = get_quota_bytes() if self._members else None
            path = self._state.get_pending_restore_path()
            # Only the clock relates this restore to those of the same backup in other directories.
            last_epoch = max(self._state.manifest.last_epoch, time.time_ns() // 1000)
            manifest = replace(self._state.manifest, last_epoch=last_epoch)
            await initialize_store(store, path, deployment, manifest, quota_bytes)
        # This precedes the read, because a host drops its claim once it has initialized the store.
        is_expected = self.describe_missing_hosts() or any(
            # The first host creates a new store, and its claim may be from before that.
            claim.has_pending_restore or (host == self._layout.hosts[0] and not claim.store_id)
            for host, claim in self._peer_claims.items()
        )
        if await is_store_initialized(store):
            self._has_served = True
            manifest = self._state.manifest
            manifest.last_epoch = max(manifest.last_epoch, await read_last_epoch(store))
            return
        if is_expected:
            raise StoreUnavailableError("another host has yet to initialize it")
        raise UsageError(
            f"--store is {self._layout.store}: the store {self.get_store_id()} is empty or partly restored, "
            f"and no host has its pending-restore; check --store and --store-id, {RECOVERY_ADVICE}"
        )

    def save_store_id(self) -> None:
        """Call once the store is initialized. Until then, deleting pending-restore cancels the restore."""
        self._state.manifest.store_id = self._claim.store_id
        self._state.save_manifest()
        path = self._state.get_pending_restore_path()
        if self._claim.has_pending_restore:
            path.unlink(missing_ok=True)
            self._claim = replace(self._claim, has_pending_restore=False)
        elif path.exists():  # A later start without --store-id would switch to its store.
            path = path.replace(path.with_name(CANCELLED_RESTORE_NAME))
            logger.warning("cancelled the restore, whose store is not --store-id; its file is now %s", path)

    def complete_start(self) -> None:
        """Call before the stations serve. A start that some host has not joined is no cold start."""
        *starts, last = self._claim.starts
        peer_ids = [claim.starts[-1].start_id for claim in self._peer_claims.values() if claim.is_open]
        if last.revision is None and peer_ids == [last.start_id] * (len(self._layout.hosts) - 1):
            self._save_starts((*starts, replace(last, revision=self._evidence.get_revision())))

    def create_client(self, node: int | None = None) -> StoreClient:
        """Return the client of a station or controller, or else the launcher's."""
        if node is None:
            return DeferredStoreClient(lambda: self._create_client(self._witness))
        path = self._state.get_witness_path(self.get_store_id(), self._nodes.get_name(node))
        witness = Witness(self._evidence, self._client_nodes.index(node), path)
        for directory in path.parents[:2]:  # The file, and the node's directory, may be new.
            sync_directory(directory)
        return self._create_client(witness)

    def open_embedded_store(self, node: int, report_reason: Callable[[str], None]) -> SqliteStore:
        """Raises UsageError."""
        name = self._nodes.get_name(node)
        log_reason = _create_reason_logger(name, report_reason)
        while True:
            try:
                self._check_witnesses()
                break
            except UnprovenStartError as error:
                log_reason(str(error))
            time.sleep(RETRY_DELAY_S)
        store = SqliteStore(self._state.get_store_directory(name, self.get_store_id()) / DATABASE_NAME)
        # The host that received the last confirmation may have been lost before it told this one.
        if store.revision < (evidence := self.commit_evidence.get_evidence()).revision:
            Witness(self._evidence, len(self._client_nodes) + 1).record_evidence(evidence)
        return store

    def wait_for_member_start(self, node: int, report_reason: Callable[[str], None]) -> list[str]:
        """Return the command of the node's etcd member, once it may vote. This process must execute it."""
        member = self._ports.etcd_members[node]
        assert self._tls is not None
        disk = self._get_disk(member)
        disk.check_free_space()
        starter = MemberStarter(
            member,
            self._members,
            disk,
            self._tls,
            self._evidence,
            self._request_report,
            self._check_witnesses,
        )
        try:
            command, _ = asyncio.run(
                starter.wait_for_proof(_create_reason_logger(member.name, report_reason))
            )
        except StaleLogsError as error:
            raise UsageError(f"--store is {self._layout.store}: {error}") from error
        start_count = 0 if COPY_OPTION in command else self._get_start_count(member) + 1
        self._start_counts.write_value(self._members.index(member), start_count)
        return command

    async def maintain_store(self) -> None:
        """Maintain the local members and keep the evidence durable, in the launcher, until cancelled."""
        await self._has_opened.wait()
        assert self._witness is not None
        async with asyncio.TaskGroup() as group:
            group.create_task(self._read_logs_on_request())
            for member, host in self._member_hosts.items():
                if host == self._layout.local_host and self._tls:
                    maintainer = MemberMaintainer(member, self._get_disk(member), self._tls, self._witness)
                    self.maintainers[member.name] = maintainer
                    group.create_task(maintainer.maintain_member())
            while True:
                self._witness.record_evidence(self._evidence.get_evidence())
                await asyncio.to_thread(self._witness.sync_file)
                await asyncio.sleep(EVIDENCE_SYNC_INTERVAL_S)

    def create_report_route(self, cluster_key: bytes) -> web.RouteDef:
        async def create_reply(body: bytes) -> bytes:
            key, index = msgspec.msgpack.decode(body, type=tuple[bytes, int])
            is_same_store = key == self.derive_key(MEMBER_REPORT_PATH)
            report = await self._read_report(self._members[index]) if is_same_store else None
            return msgspec.msgpack.encode(report)

        return create_signed_route(cluster_key, MEMBER_REPORT_PATH, create_reply)

    async def _find_external_store_id(self) -> str:
        """An external etcd outlasts the loss of every state directory. Return "" if it has no store."""
        if not self._is_external:
            return ""
        addresses = self._layout.store.partition("://")[2].split(",")
        async with aclosing(EtcdChannel(addresses, self._tls)) as channel:
            store_ids = await self._wait_for_external_store(partial(list_store_ids, channel))
        if len(store_ids) > 1:
            raise UsageError(
                f"--store is {self._layout.store}, which has the stores {store_ids}, and no "
                "--state-directory names one; give --store-id"
            )
        return store_ids[0] if store_ids else ""

    async def _check_adoption(self, store_id: str) -> None:
        """Raise UsageError if no host has served the external store, and another cluster is serving it."""
        claims = [self._claim, *self._peer_claims.values()]
        if any(claim.evidence.revision or claim.has_pending_restore for claim in claims):
            return

        async def is_in_use() -> bool:
            with suppress(StoreRefusedError):  # The first request of the start reports it.
                return await is_external_store_in_use(self._layout.store, self._tls, store_id)
            return False

        if await self._wait_for_external_store(is_in_use):
            raise UsageError(
                f"--store is {self._layout.store}: a running cluster is writing to its store {store_id}; "
                "stop that cluster, use another etcd, or create another store with `orbitmesh restore`"
            )

    async def _wait_for_external_store(self, call: Callable[[], Awaitable[Result]]) -> Result:
        while True:
            try:
                return await retry_store_call(call)
            except StoreUnavailableError as error:
                logger.warning("still waiting for the store at %s: %s", self._layout.store, error)

    def _read_claim(self, store_id: str) -> StoreClaim:
        if not store_id:
            return StoreClaim()
        state, starts = self._state, tuple[ColdStart, ...]()
        with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            data = (state.path / f"{STARTS_NAME}-{store_id}").read_bytes()
            starts = msgspec.json.decode(data, type=tuple[ColdStart, ...])
        pending_path = state.get_pending_restore_path()
        pending_id = read_pending_store_id(pending_path)
        # Every name would open a migrated external store, each with witnesses of its own.
        is_external = self._is_external and store_id.split("-")[1:-1] in ([], [EXTERNAL_STORE_NAME])
        return StoreClaim(
            store_id,
            has_store=is_external
            or store_id in {pending_id, state.manifest.store_id, *state.list_store_ids()},
            has_pending_restore=store_id == pending_id,
            evidence=read_host_evidence(state.path, store_id),
            starts=starts,
            export_position=read_pending_position(pending_path) if store_id == pending_id else None,
            evidence_by_store=read_evidence_by_store(state),
        )

    def _add_logs_to_claim(self) -> list[MemberDisk]:
        """Return the disks that have committed entries."""
        logs = self._read_logs()
        self._claim = replace(self._claim, logs=tuple(logs.values()))
        return list(logs)

    async def _read_logs_on_request(self) -> None:
        """A running launcher must keep answering its peers, and a read takes seconds."""
        await self._are_logs_requested.wait()
        logs = await asyncio.to_thread(self._read_logs)
        self._claim = replace(self._claim, logs=tuple(logs.values()))

    def _read_logs(self) -> dict[MemberDisk, CommittedEntries]:
        store_id, local_host = self._claim.store_id, self._layout.local_host
        members = [member for member, host in self._member_hosts.items() if store_id and host == local_host]
        disks = [self._get_disk(member, store_id) for member in members]
        return {disk: log for disk in disks if (log := disk.read_committed_entries()).checksums}

    def _save_starts(self, starts: tuple[ColdStart, ...]) -> None:
        self._state.write_json(f"{STARTS_NAME}-{self._claim.store_id}", starts)
        self._claim = replace(self._claim, starts=starts)

    def _check_witnesses(self) -> None:
        """Data starts from a disk only after this check, since a peer that runs need not be current."""
        if description := self._shared_texts.read_value(1):
            raise UnprovenStartError(f"the only current witness may be on the hosts{description}")

    def _create_client(self, witness: Witness | None) -> StoreClient:
        if witness is None:
            raise StoreUnavailableError("the hosts have not agreed on its id yet")
        key = self.derive_key(EMBEDDED_STORE)
        external_store_id = self.get_store_id() if self._is_external else ""
        return create_store_client(self._ports.store_url, key, self._tls, witness, external_store_id)

    async def _request_report(self, member: EtcdMember) -> MemberReport | None:
        host, cluster_key = self._member_hosts[member], self._layout.cluster_key
        if cluster_key is None or host == self._layout.local_host:
            return await self._read_report(member)
        body = msgspec.msgpack.encode((self.derive_key(MEMBER_REPORT_PATH), self._members.index(member)))
        try:
            async with asyncio.timeout(MEMBER_REPORT_TIMEOUT_S), aiohttp.ClientSession() as session:
                reply = await send_signed_request(session, cluster_key, host, MEMBER_REPORT_PATH, body)
        except (aiohttp.ClientError, OSError):
            return None
        return _decode_report(reply)

    async def _read_report(self, member: EtcdMember) -> MemberReport:
        report = await asyncio.to_thread(self._get_disk(member).read_report)
        return replace(report, is_failing=self._is_failing(member))

    def _get_start_count(self, member: EtcdMember) -> int:
        return self._start_counts.read_value(self._members.index(member)) or 0

    def _is_failing(self, member: EtcdMember) -> bool:
        return not self._has_served and self._get_start_count(member) > MAX_MEMBER_EXIT_COUNT

    async def _check_failing_members(self) -> None:
        """Raise UsageError if no restart can help. Only etcd can tell whether its database is intact."""
        if not any(map(self._is_failing, self._members)):
            return
        replies = await asyncio.gather(*map(self._request_report, self._members))
        reports = {member.name: reply for member, reply in zip(self._members, replies, strict=True) if reply}
        if len(reports) == len(self._members) and (names := find_blocking_members(reports)):
            directories = ", ".join(f"{name}/{self.get_store_id()}" for name in names)
            raise UsageError(
                f"--store is {self._layout.store}: etcd has exited {MAX_MEMBER_EXIT_COUNT} times from the "
                f"data in {directories}, and there is no quorum without it. If its errors above show damage, "
                "put an intact copy back, or move that data out of the --state-directory: the next start "
                "copies another member, or says how to continue if none has the confirmed writes"
            )

    def _get_disk(self, member: EtcdMember, store_id: str = "") -> MemberDisk:
        directory = self._state.get_store_directory(member.name, store_id or self.get_store_id())
        return MemberDisk(directory, self._state.path / f"{member.name}.lock")


_decode_report: Callable[[bytes], MemberReport | None] = msgspec.msgpack.Decoder(MemberReport | None).decode


def _create_reason_logger(name: str, report_reason: Callable[[str], None]) -> Callable[[str], None]:
    """Return a function that reports each reason, and logs a new one once the wait has become long."""
    warning_time = time.monotonic() + WAIT_WARNING_DELAY_S
    logged_reason = ""

    def log_reason(reason: str) -> None:
        nonlocal logged_reason
        report_reason(reason)
        if reason != logged_reason and time.monotonic() > warning_time:
            logger.warning("%s does not start: %s", name, reason)
            logged_reason = reason

    return log_reason
