"""A host's part of the store: its members, its clients and its evidence of the store's version."""

import asyncio
import hashlib
import logging
import mmap
import sys
import time
from collections.abc import AsyncIterator, Callable, Collection
from contextlib import ExitStack, asynccontextmanager, suppress
from dataclasses import astuple
from functools import partial, reduce
from itertools import compress

import aiohttp
import msgspec
from aiohttp import web
from msgspec.structs import replace

from orbitmesh.controller.bootstrap import create_retained_version_transaction
from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.disks import sync_directory
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import Layout
from orbitmesh.runtime.host.ports import HostPorts
from orbitmesh.runtime.host.signed_requests import create_signed_route, send_signed_request
from orbitmesh.runtime.host.state_directory import StateDirectory, StoreAccess
from orbitmesh.runtime.launcher.store.backup_models import infer_model_entries
from orbitmesh.scenario.nodes import STORE_COUNT, NodeDirectory
from orbitmesh.store.backup import (
    CLUSTER_PREFIX,
    accept_unfinished_restore,
    is_restore_unfinished,
    load_backup,
    read_backup,
)
from orbitmesh.store.client import StoreClient, create_store_client
from orbitmesh.store.embedded.sqlite import SqliteStore
from orbitmesh.store.etcd.fences import MemberFences
from orbitmesh.store.etcd.maintenance import MemberMaintainer
from orbitmesh.store.etcd.members import EtcdMember, MemberDisk, MemberReport, get_quota_bytes
from orbitmesh.store.etcd.start import MemberStarter
from orbitmesh.store.etcd.tls import write_host_certificate
from orbitmesh.store.identity import (
    STORE_ID_KEY,
    StoreIdentity,
    check_store_id,
    choose_store_id,
    complete_identity,
    decode_store_id,
    read_identity,
)
from orbitmesh.store.interface import (
    ACCEPT_OPTION,
    StaleStoreError,
    StoreFullError,
    StoreUnavailableError,
    StoreVersion,
)
from orbitmesh.store.witness import Evidence, EvidenceTable, Witness

logger = logging.getLogger(__name__)

MEMBER_REPORT_PATH = "/v1/member"
MEMBER_REPORT_TIMEOUT_S = 10.0
EVIDENCE_SYNC_INTERVAL_S = 1.0
GENERATION_POLL_INTERVAL_S = 0.1
WAIT_WARNING_DELAY_S = 5.0


class OperatorDecision(msgspec.Struct, frozen=True):
    """A launch's acceptance of lost writes, by its option or by a pending restore. It holds for all hosts."""

    has_accept_option: bool
    backup_digest: bytes | None = None
    """The SHA-256 of the file to restore."""
    restore_id: str = ""


class HostStore:
    """The launcher creates it before it forks, so every process of the host shares the evidence."""

    def __init__(
        self,
        nodes: NodeDirectory,
        layout: Layout,
        ports: HostPorts,
        state: StateDirectory,
        is_loss_accepted: bool,
    ) -> None:
        self._nodes = nodes
        self._layout = layout
        self._ports = ports
        self._state = state
        self._members = list(ports.etcd_members.values())
        self._member_hosts = {member: layout.node_hosts[node] for node, member in ports.etcd_members.items()}
        self.maintainers: dict[str, MemberMaintainer] = {}
        self._local_members = {
            node: member
            for node, member in ports.etcd_members.items()
            if self._member_hosts[member] == layout.local_host
        }
        self.fences = MemberFences(self._members, self._local_members.values(), self._write_certificate)
        self._client_nodes = [*nodes.stations, *nodes.controllers]
        self._evidence = EvidenceTable(len(self._client_nodes) + 1)
        self.witness = Witness(self._evidence, len(self._client_nodes), state.get_witness_path())
        """For the launcher's process only."""
        self.witness.record_evidence(state.read_evidence())
        self._initial_generation = self._evidence.get_version().generation
        if not (identity := state.manifest.store_identity).store_id:
            state.manifest.store_identity = replace(identity, version_before_id=self._evidence.get_version())
        tls_paths = [str(path.absolute()) for path in astuple(ports.store_tls)] if ports.store_tls else []
        state.save_store_access(StoreAccess(ports.store_url, ports.store_key, tls_paths))
        self.pending_decision = OperatorDecision(True) if is_loss_accepted else None
        """This host's decision, until the store has it."""
        if (backup_path := state.get_pending_restore_path()).exists():
            with backup_path.open("rb") as file:
                digest = hashlib.file_digest(file, "sha256").digest()
            self.pending_decision = OperatorDecision(is_loss_accepted, digest, state.read_restore_id())
        else:
            state.finish_restore()
        self._peer_identities: dict[Host, StoreIdentity] = {}
        self._peer_evidences: dict[Host, Evidence] = {}
        self._outdated_hosts: set[Host] = set()
        """The hosts that run with an earlier generation of this store than the state directory has."""
        self._accepted_store_id: str | None = None
        """The store_id of the latest peer whose start the store has accepted."""
        self._expected_store_id = ""
        """The store_id that the store must have before a witness records any of its replies."""
        self._expected_evidence = Evidence()
        """The evidence of all hosts at a cold start, including generations that this host has not adopted."""
        self._is_upgrading = False
        """Whether this start found a used store whose id no host knows."""
        self._peer_decisions: dict[Host, OperatorDecision | None] = {}
        self._served_generation: int | None = None
        """The generation whose plans and tokens this host's nodes may hold in memory."""
        self._accept_flags = mmap.mmap(-1, 2)
        self._omitted_member_flags = mmap.mmap(-1, STORE_COUNT)
        """By member index, whether a local member has started without a comparison with that disk."""
        self._update_accept_flags(is_cluster_running=False)

    def is_loss_accepted(self) -> bool:
        return bool(self._accept_flags[0])

    def is_missing_host_accepted(self) -> bool:
        return bool(self._accept_flags[1])

    def has_any_accept_option(self) -> bool:
        return any(each and each.has_accept_option for each in self._list_decisions())

    def skip_outdated_peer(
        self, host: Host, identity: StoreIdentity, evidence: Evidence, has_reached_store: bool
    ) -> bool:
        """Return whether to ignore the state of a host that still runs although a start has omitted it.

        If most hosts run so, this host's directory is the suspect, which record_peer_evidence refuses.
        """
        is_same_store = identity.store_id == self._state.manifest.store_identity.store_id != ""
        if not (has_reached_store and is_same_store and evidence.generation < self._initial_generation):
            self._outdated_hosts.discard(host)
        elif host not in self._outdated_hosts:
            self._outdated_hosts.add(host)
            logger.warning(
                "host %s still runs with an earlier generation of the store; restart it", host.name
            )
        return host in self._outdated_hosts and not self._is_majority(len(self._outdated_hosts))

    def _is_majority(self, host_count: int) -> bool:
        return 2 * host_count > len(self._layout.hosts)

    def record_peer_identity(self, host: Host, identity: StoreIdentity) -> None:
        """Call before record_peer_decision and record_peer_evidence."""
        self._peer_identities[host] = identity

    def record_peer_decision(
        self, host: Host, decision: OperatorDecision | None, is_cluster_running: bool
    ) -> None:
        self._peer_decisions[host] = decision
        self._update_accept_flags(is_cluster_running)

    def record_peer_evidence(self, host: Host, evidence: Evidence, has_reached_store: bool) -> None:
        """Adopt a later generation only if it is known to be this cluster's. Raises UsageError.

        has_reached_store says that the store has accepted the peer's evidence since the peer's start.
        """
        version, identity = self._evidence.get_version(), self._state.manifest.store_identity
        peer_store_id = self._peer_identities.get(host, StoreIdentity()).store_id
        self._peer_evidences[host] = evidence
        if has_reached_store:
            self._accepted_store_id = peer_store_id
        is_other_history = len({identity.store_id, peer_store_id} - {""}) > 1 or (
            version != StoreVersion() and evidence != Evidence() and evidence.generation != version.generation
        )
        if is_other_history and not self.is_loss_accepted():
            is_ahead = has_reached_store and version.generation >= evidence.generation
            # The peer's reply may predate a generation that this launch has read from the store.
            is_from_disk = self._served_generation is None and version.generation == self._initial_generation
            # A peer that has just restored the store has its generation before its id.
            may_be_same_store = identity.store_id and peer_store_id in ("", identity.store_id)
            if is_from_disk and (
                is_ahead or (self._state.manifest.was_single_host and not may_be_same_store)
            ):
                raise UsageError(
                    f"--state-directory has served another store than that of host {host.name!r}; "
                    f"if {ACCEPT_OPTION} has omitted that host, stop it, or every host, and start again with "
                    "the same directories; otherwise give an empty directory to the host whose store you do "
                    "not want"
                )
            if is_ahead or not has_reached_store:
                return
            self._state.save_store_identity(replace(identity, store_id=peer_store_id))
        self.witness.record_evidence(evidence)

    def admit_members(self, required_names: Collection[str], kill_node: Callable[[int], None]) -> None:
        """Restart each local member that a process on another host excludes, and let it connect there."""
        for node, member in self._local_members.items():
            try:
                self.fences.admit_member(member, required_names, partial(kill_node, node))
            except OSError as error:  # The next poll repeats it.
                logger.error("cannot write the certificate with which %s rejoins: %s", member.name, error)

    def _write_certificate(self, dns_names: Collection[str]) -> None:
        if (cluster_key := self._layout.cluster_key) and (tls := self._ports.store_tls):
            write_host_certificate(cluster_key, self._layout.local_host.address, tls, dns_names)

    def select_store(self) -> None:
        """Call once the peers have answered, and before any node starts. Raises UsageError."""
        has_id = any(each.store_id for each in self._list_identities())
        self._is_upgrading = not has_id and self._get_version_before_id() != StoreVersion()
        if self.is_loss_accepted():
            return
        if self._accepted_store_id is not None:
            self._expected_store_id = self._accepted_store_id
            return
        identities = {self._layout.local_host: self._state.manifest.store_identity, **self._peer_identities}
        evidences = {self._layout.local_host: self._evidence.get_evidence(), **self._peer_evidences}
        latest_host = max(evidences, key=lambda host: (bool(identities[host].store_id), evidences[host]))
        # A directory without an id that is not ahead of this version is an old or empty disk.
        version_before_id = identities[latest_host].version_before_id
        stores = {
            host.name: (identities[host].store_id, evidence.generation)
            for host, evidence in evidences.items()
            if evidence != Evidence()
            and (identities[host].store_id or (evidence.generation, evidence.revision) > version_before_id)
        }
        self._expected_evidence = reduce(Evidence.merge_with, evidences.values())
        restore_ids = {host.name: identity.restore_ids for host, identity in identities.items()}
        self._expected_store_id = choose_store_id(stores, restore_ids, len(self._layout.hosts))

    async def apply_operator_decisions(self, store: StoreClient, is_cluster_running: bool) -> None:
        """Return once the store has every host's decision, and is complete. Raises StoreUnavailableError."""
        if self._expected_store_id:
            await self._verify_store_id()
        if (decision := self.pending_decision) is not None:
            if is_cluster_running:
                await self._check_rejoin(store)
            else:
                hosts = self._layout.hosts
                self._require_applied_decisions(hosts[: hosts.index(self._layout.local_host)])
                await self._apply_decision(store, decision)
            self.pending_decision = None
            self._update_accept_flags(is_cluster_running)
        self._omitted_member_flags[:] = bytes(STORE_COUNT)
        if not is_cluster_running:
            self._require_applied_decisions(self._layout.hosts)
        if self._evidence.get_version() == StoreVersion():
            await self._start_first_generation(store)
        if self._is_upgrading and not is_cluster_running:
            await self._start_upgrade_generation(store)
        if await is_restore_unfinished(store):
            raise UsageError(
                "a restore was interrupted, and the store holds only a part of the streams; run `orbitmesh "
                f"restore` again, or start with {ACCEPT_OPTION} to accept the loss of the others"
            )
        if self._served_generation is None:
            self._served_generation = self._evidence.get_version().generation
        await self._save_identity(store)

    def _record_omitted_member(self, member: EtcdMember) -> None:
        self._omitted_member_flags[self._members.index(member)] = True

    def _list_omitted_members(self) -> list[EtcdMember]:
        return list(compress(self._members, self._omitted_member_flags[:]))

    async def _verify_store_id(self) -> None:
        check_store_id(await self._read_store_id(), self._expected_store_id)
        identity = replace(self._state.manifest.store_identity, store_id=self._expected_store_id)
        self._state.save_store_identity(identity)
        self._expected_store_id = ""

    async def _read_store_id(self) -> str:
        """Read with a volatile witness, because a foreign store's generation would supersede the real one."""
        evidence = self._evidence.get_evidence().merge_with(self._expected_evidence)
        async with self._open_volatile_client(evidence) as store:
            return (await read_identity(store)).store_id

    async def _start_upgrade_generation(self, store: StoreClient) -> None:
        """Start a generation before the id is drawn, since unrelated stores of 022d613 share their numbers.

        Raises StaleStoreError instead if the store is behind any host's witness.
        """
        if await self._read_store_id():
            return
        generation, revision = self._get_version_before_id()
        version = await self._end_generation(store, generation)
        version_before_id = StoreVersion(generation, max(revision, version.revision))
        self._state.save_store_identity(
            replace(self._state.manifest.store_identity, version_before_id=version_before_id)
        )
        self._is_upgrading = False

    async def _end_generation(self, store: StoreClient, generation: int) -> StoreVersion:
        """Start a later generation unless the store has one. Return the store's version."""
        # The store is behind this evidence until one launcher has started a later generation.
        async with self._open_volatile_client(Evidence(generation, sys.maxsize)) as client:
            await client.accept_stale_store()
        await read_identity(store)  # Any read records the store's version.
        if (version := self._evidence.get_version()).generation <= generation:
            raise StoreUnavailableError(f"a concurrent write kept the store at generation {generation}")
        return version

    def _get_version_before_id(self) -> StoreVersion:
        return max(each.version_before_id for each in self._list_identities())

    async def _save_identity(self, store: StoreClient) -> None:
        """Save the finished restores first, because a full store refuses the write of its id."""
        identities = self._list_identities()
        known = StoreIdentity(
            next((each.store_id for each in identities if each.store_id), ""),
            self._get_finished_restore_ids() | (await read_identity(store)).restore_ids,
            self._get_version_before_id(),
        )
        self._state.save_store_identity(replace(identities[0], restore_ids=known.restore_ids))
        if self._state.read_restore_id() in known.restore_ids:
            path = self._state.get_pending_restore_path()
            logger.warning("deleting %s, because that restore was already applied or cancelled", path)
            self._state.finish_restore()
        self._state.save_store_identity(await complete_identity(store, known))

    def _list_identities(self) -> list[StoreIdentity]:
        return [self._state.manifest.store_identity, *self._peer_identities.values()]

    def _get_finished_restore_ids(self) -> frozenset[str]:
        return frozenset().union(*(each.restore_ids for each in self._list_identities()))

    async def _start_first_generation(self, store: StoreClient) -> None:
        """Refuse an empty external store if release 0.1.0, which kept no witness, has left local data."""
        if "://" in self._layout.store and (local_stores := self._state.find_stores_with_data()):
            (result,) = await store.execute([Transaction(read_prefixes=(CLUSTER_PREFIX,), read_limit=1)])
            if not result.values:
                raise UsageError(
                    f"--store is {self._layout.store}, which is empty, and the state directory has the "
                    f"streams of --store {local_stores[0]}; use that store, or another directory"
                )
        await store.accept_stale_store()

    def _list_decisions(self) -> list[OperatorDecision | None]:
        return [self.pending_decision, *self._peer_decisions.values()]

    def _update_accept_flags(self, is_cluster_running: bool) -> None:
        """A restore that any host knows to be finished comes from an old disk, and accepts no loss."""
        finished_ids = self._get_finished_restore_ids()

        def filter_decision(decision: OperatorDecision | None) -> OperatorDecision | None:
            is_finished = decision and decision.restore_id in finished_ids and not decision.has_accept_option
            return None if is_finished else decision

        self.pending_decision = filter_decision(self.pending_decision)
        self._peer_decisions = {host: filter_decision(each) for host, each in self._peer_decisions.items()}
        self._accept_flags[0] = any(self._list_decisions()) and not is_cluster_running
        self._accept_flags[1] = self.pending_decision is not None and not is_cluster_running

    def _require_applied_decisions(self, hosts: tuple[Host, ...]) -> None:
        """Hosts apply their decisions in the order of the cluster file, since restores abort each other."""
        for host in hosts:
            if decision := self._peer_decisions.get(host):
                action = "restore its backup" if decision.backup_digest else f"apply {ACCEPT_OPTION}"
                raise StoreUnavailableError(f"host {host.name!r} has yet to {action}")

    async def _check_rejoin(self, store: StoreClient) -> None:
        """Refuse to change the store's history under nodes that hold its plans and tokens in memory."""
        backup_path = self._state.get_pending_restore_path()
        if backup_path.exists() and self._state.read_restore_id() not in self._get_finished_restore_ids():
            raise UsageError(
                f"{backup_path} would replace the streams while other hosts serve them; "
                "stop every host first, or delete that file"
            )
        try:
            await is_restore_unfinished(store)  # Any read checks the store's version.
        except StaleStoreError as error:
            raise UsageError(f"{ACCEPT_OPTION} is refused while other hosts run: {error}") from error

    async def _apply_decision(self, store: StoreClient, decision: OperatorDecision) -> None:
        backup_path = self._state.get_pending_restore_path()
        for host, other in self._peer_decisions.items():
            if decision.backup_digest and other and other.backup_digest not in (None, decision.backup_digest):
                raise UsageError(
                    f"host {host.name!r} would restore another file than {backup_path}; delete one"
                )
        await store.accept_stale_store()
        has_missing_host = len(self._peer_evidences) < len(self._layout.hosts) - 1
        has_missing_host |= bool(self._list_omitted_members())  # Its host may have answered earlier.
        if decision.has_accept_option and has_missing_host and self._accepted_store_id is None:
            # That host's witness or log may be ahead of the store, and would outrank it at its return.
            await read_identity(store)  # The store's generation may be later than this host's.
            version = self._evidence.get_version()
            with suppress(StoreFullError):  # Only stations free space, and they await this decision.
                await store.execute([create_retained_version_transaction(version)])
                await self._end_generation(store, version.generation)
        if backup_path.exists():
            logger.warning("replacing the store's streams with %s", backup_path)
            quota_bytes = get_quota_bytes() if self._members else None
            model_entries = await asyncio.to_thread(infer_model_entries, read_backup(backup_path))
            await load_backup(store, backup_path, quota_bytes, decision.restore_id, model_entries)
            self._state.finish_restore()
        elif decision.has_accept_option and await is_restore_unfinished(store):
            await accept_unfinished_restore(store)

    def create_client(self, node: int | None = None) -> StoreClient:
        """Return the client of a station or controller, or else the launcher's."""
        witness = self.witness
        if node is not None:
            path = self._state.get_witness_path(self._nodes.get_name(node))
            witness = Witness(self._evidence, self._client_nodes.index(node), path)
            for directory in path.parents[:2]:  # The file, and the node's directory, may be new.
                sync_directory(directory)
        return self._create_client(witness, self._read_required_store_id)

    def _read_required_store_id(self) -> str:
        return "" if self.is_loss_accepted() else self._state.read_store_id()

    @asynccontextmanager
    async def _open_volatile_client(self, evidence: Evidence) -> AsyncIterator[StoreClient]:
        witness = Witness()
        witness.record_evidence(evidence)
        client = self._create_client(witness)
        try:
            yield client
        finally:
            await client.close()

    def _create_client(self, witness: Witness, get_store_id: Callable[[], str] = str) -> StoreClient:
        ports = self._ports
        return create_store_client(
            ports.store_url,
            ports.store_key,
            ports.store_tls,
            witness,
            is_external=not self._members,
            get_store_id=get_store_id,
        )

    def open_embedded_store(self, node: int) -> SqliteStore:
        """Refuse a foreign file, since running clients would adopt its generation. Raises UsageError."""
        with ExitStack() as stack:
            store = SqliteStore(self._state.get_database_path(self._nodes.get_name(node)))
            stack.callback(store.close)
            if not self.is_loss_accepted():
                (result,) = store.execute([Transaction(read_prefixes=(STORE_ID_KEY,))])
                check_store_id(decode_store_id(result.values), self._state.read_store_id())
            stack.pop_all()
        return store

    def wait_for_member_start(self, node: int, report_reason: Callable[[str], None]) -> list[str]:
        """Return the command of the node's etcd member, once it may vote. This process must execute it."""
        member, tls = self._ports.etcd_members[node], self._ports.store_tls
        assert tls is not None
        disk = self._get_disk(member.name)
        disk.check_free_space()
        warning_time = time.monotonic() + WAIT_WARNING_DELAY_S
        logged_reason = ""

        def log_reason(reason: str) -> None:
            nonlocal logged_reason
            report_reason(reason)
            if reason != logged_reason and time.monotonic() > warning_time:
                logger.warning("%s does not start: %s", member.name, reason)
                logged_reason = reason

        starter = MemberStarter(
            member,
            self._members,
            disk,
            tls,
            self._evidence,
            self._request_report,
            self.is_loss_accepted,
            self.is_missing_host_accepted,
            self._record_omitted_member,
            partial(self.fences.create_options, member),
        )
        return asyncio.run(starter.wait_for_proof(log_reason))[0]

    async def maintain_store(self) -> None:
        """Maintain the local members and keep the evidence durable, in the launcher, until cancelled."""
        async with asyncio.TaskGroup() as group:
            for member, host in self._member_hosts.items():
                if host == self._layout.local_host and (tls := self._ports.store_tls):
                    peers = [each for each in self._members if each != member]
                    maintainer = self.maintainers[member.name] = MemberMaintainer(
                        member, peers, self._get_disk(member.name), tls, self.witness
                    )
                    group.create_task(maintainer.maintain_member())
            while True:
                self.witness.record_evidence(self._evidence.get_evidence())
                await asyncio.to_thread(self.witness.sync_file)
                await asyncio.sleep(EVIDENCE_SYNC_INTERVAL_S)

    async def watch_generation(self) -> None:
        """Raise UsageError once other hosts, which could not reach this one, have accepted a loss."""
        while not self._has_served_generation_ended():
            await asyncio.sleep(GENERATION_POLL_INTERVAL_S)
        raise UsageError(
            f"other hosts have started with {ACCEPT_OPTION}, and this host's nodes hold plans that the store "
            "has lost; start this host again"
        )

    def _has_served_generation_ended(self) -> bool:
        """Hosts that restart wait for this one before they reach the store, so a majority is proof too."""
        if (generation := self._served_generation) is None:
            return False
        store_id = self._state.manifest.store_identity.store_id
        later_host_count = sum(
            evidence.generation > generation and self._peer_identities[host].store_id == store_id != ""
            for host, evidence in self._peer_evidences.items()
        )
        return self._evidence.get_version().generation != generation or self._is_majority(later_host_count)

    def create_report_route(self, cluster_key: bytes) -> web.RouteDef:
        async def create_reply(body: bytes) -> bytes:
            member = self._members[msgspec.msgpack.decode(body, type=int)]
            return msgspec.msgpack.encode(await self._read_report(member))

        return create_signed_route(cluster_key, MEMBER_REPORT_PATH, create_reply)

    async def _request_report(self, member: EtcdMember) -> MemberReport | None:
        host, cluster_key = self._member_hosts[member], self._layout.cluster_key
        if cluster_key is None or host == self._layout.local_host:
            return await self._read_report(member)
        body = msgspec.msgpack.encode(self._members.index(member))
        try:
            async with asyncio.timeout(MEMBER_REPORT_TIMEOUT_S), aiohttp.ClientSession() as session:
                reply = await send_signed_request(session, cluster_key, host, MEMBER_REPORT_PATH, body)
        except (aiohttp.ClientError, OSError):
            return None
        return msgspec.msgpack.decode(reply, type=MemberReport)

    async def _read_report(self, member: EtcdMember) -> MemberReport:
        report = await asyncio.to_thread(self._get_disk(member.name).read_report)
        return replace(
            report,
            witnessed_generation=self._evidence.get_version().generation,
            omitted_names=frozenset(each.name for each in self._list_omitted_members()),
        )

    def _get_disk(self, name: str) -> MemberDisk:
        return MemberDisk(self._state.get_node_directory(name))
