"""Decides when a stopped etcd member may vote again, and with which data.

Raft assumes that a member remembers what it acknowledged, and a member cannot tell an old disk from a
current one. It starts only with a proof that what it may have forgotten cannot be lost:

- Both other members serve. Then each holds every committed entry, and the member starts empty.
- Or all three disks have been compared, and the most advanced log has every witnessed write. The members with
  that log start from it. If those are no quorum, one other member starts empty. An empty member cannot be
  elected, so it votes for them.

A member holds its lock from its last check until its process exits. If two members that are behind acquire
their locks at the same time, the one with the lower index keeps its lock, and the other one releases its own.

A member that an operator has omitted from the comparison may hold another history. So an omission needs a
start of the whole cluster: both other members then exclude its process with etcd_fences, and a new generation
outranks its disk. Members keep their ids, so there are always three voters.
journal/store.md has the alternatives.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import AsyncExitStack, aclosing, suppress
from dataclasses import dataclass
from typing import Any

from orbitmesh.errors import UsageError
from orbitmesh.store.etcd.client import check_store_version
from orbitmesh.store.etcd.gateway import EtcdGateway, request_peer_port
from orbitmesh.store.etcd.members import (
    UNKNOWN_GENERATION,
    DataRank,
    EtcdMember,
    MemberDisk,
    MemberReport,
    create_command,
)
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import ACCEPT_OPTION, StaleStoreError, StoreUnavailableError
from orbitmesh.store.witness import Evidence, EvidenceTable

RETRY_DELAY_S = 0.2
_OMISSION_PROCEDURE = f"stop every host, and then start the others with {ACCEPT_OPTION}"


class UnprovenStartError(Exception):
    """The member must not start yet. The message says what it waits for."""


class LockPriorityError(UnprovenStartError):
    """Only the lock of a member with a higher index prevents the start, so this member keeps its own lock."""


def choose_source(
    name: str, reports: Mapping[str, MemberReport], evidence: Evidence, learner_names: Collection[str] = ()
) -> str:
    """Return the member whose log the member name starts with, in a cluster that has no quorum.

    reports is in the order of the members' indexes. learner_names cannot be elected with an incomplete log.
    """
    ranks = {other: report.rank_best_data(evidence) for other, report in reports.items()}
    best = max(ranks.values())
    if not best.is_current:
        raise UnprovenStartError(
            f"every member's disk is old or empty: entry {evidence.log_index} was committed by term "
            f"{evidence.log_term} of generation {evidence.generation}, and no log has it; put a current copy "
            f"back, or stop every host and start with {ACCEPT_OPTION} to accept the loss"
        )
    older = [other for other, rank in ranks.items() if UNKNOWN_GENERATION < rank.generation < best.generation]
    if len(older) > 1:  # The newer store may come from a start at which the volumes were not mounted.
        raise UnprovenStartError(
            f"{' and '.join(older)} have the data of an earlier store than the third member; delete the "
            f"store-N directories of the store that you do not want, and start with {ACCEPT_OPTION}"
        )
    _check_generation_is_witnessed(ranks, reports, evidence)
    if ranks[name] == best:
        for other, report in reports.items():
            # Raft ignores generations, so it could elect that member's log over this one.
            if report.is_running and name in report.omitted_names and report.generation != best.generation:
                raise UnprovenStartError(
                    f"{other} has started without it, from the data of another generation; restart the host "
                    f"of {other}"
                )
        return name
    holder = next(other for other, rank in ranks.items() if rank == best)
    running = [other for other, report in reports.items() if report.is_running and other != name]
    running = [other for other in running if other not in learner_names]
    behind = [other for other in running if reports[other].rank_active_data(evidence) < best]
    if behind == running:
        raise UnprovenStartError(f"its log is behind that of {holder}; waiting for {holder} to serve")
    if behind:  # Two members that are behind could elect each other.
        names = list(reports)
        error_type = LockPriorityError if names.index(name) < names.index(behind[0]) else UnprovenStartError
        raise error_type(f"its log is behind that of {holder}; waiting for {behind[0]} to catch up first")
    return running[0]


def _check_generation_is_witnessed(
    ranks: Mapping[str, DataRank], reports: Mapping[str, MemberReport], evidence: Evidence
) -> None:
    """Raise UnprovenStartError if a disk of another store would replace data.

    A disk records only a generation that its host has witnessed, unless it comes from another directory.
    """
    holder = max(ranks, key=ranks.__getitem__)
    generation = ranks[holder].generation
    if evidence == Evidence() or generation <= _get_witnessed_generation(reports, evidence):
        return
    for name, rank in ranks.items():
        if rank.position.entry_index and rank.generation < generation:
            raise UnprovenStartError(
                f"{holder} has generation {generation}, which no host has witnessed, and would replace the "
                f"data of {name}; delete the store-N directories of the store that you do not want, or stop "
                f"every host and start with {ACCEPT_OPTION} to adopt that generation"
            )


def _get_witnessed_generation(reports: Mapping[str, MemberReport], evidence: Evidence) -> int:
    return max(evidence.generation, *(report.witnessed_generation for report in reports.values()))


@dataclass(frozen=True)
class MemberStarter:
    member: EtcdMember
    members: Sequence[EtcdMember]
    disk: MemberDisk
    tls: TlsFiles
    evidence: EvidenceTable
    request_report: Callable[[EtcdMember], Awaitable[MemberReport | None]]
    """Reads any member's disk now. None means that its host does not answer."""
    is_loss_accepted: Callable[[], bool]
    """Whether the members may start without the witnessed writes."""
    is_missing_host_accepted: Callable[[], bool]
    record_omitted_member: Callable[[EtcdMember], None] = lambda _: None
    """Receives each member whose disk was not compared, for MemberReport.omitted_names."""
    create_fence_options: Callable[[list[EtcdMember]], list[str]] = lambda _: []
    """Receives the members whose processes may hold another history, after the final comparison."""

    async def wait_for_proof(self, report_reason: Callable[[str], None]) -> tuple[list[str], int]:
        """Return the command that starts the member, and the lock descriptor that its process must hold."""
        command = create_command(self.member, self.disk.data_directory, self.tls)
        while True:
            try:
                # With the lock, the check is repeated, because it must see the other members' locks.
                if not await self._are_peers_serving():
                    await self._find_source(await self._request_reports())
                descriptor = self.disk.acquire_lock()
                try:
                    return [*command, *await self._wait_with_lock(report_reason)], descriptor
                except BaseException:
                    os.close(descriptor)
                    raise
            except (UnprovenStartError, StoreUnavailableError) as error:
                report_reason(str(error))
            await asyncio.sleep(RETRY_DELAY_S)

    @property
    def _peers(self) -> list[EtcdMember]:
        return [each for each in self.members if each != self.member]

    def _get_required_evidence(self) -> Evidence:
        return Evidence() if self.is_loss_accepted() else self.evidence.get_evidence()

    async def _wait_with_lock(self, report_reason: Callable[[str], None]) -> list[str]:
        while True:
            try:
                return await self._prepare_start()
            except LockPriorityError as error:
                report_reason(str(error))
            await asyncio.sleep(RETRY_DELAY_S)

    async def _prepare_start(self) -> list[str]:
        if await self._are_peers_serving():
            return [*self._prepare_copy(await self._prepare_peers()), *self.create_fence_options([])]
        reports = await self._request_reports()
        if (entries := await self._find_source(reports)) is None:
            self.disk.activate_best_data(self._get_required_evidence())
            peer_urls = {each.name: each.peer_url for each in self.members}
            options = _get_cluster_options(peer_urls, "new")  # etcd ignores them unless its disk is empty.
        else:
            options = self._prepare_copy(entries)
        return [*options, *self.create_fence_options(self._list_excluded_members(reports))]

    def _list_excluded_members(self, reports: Mapping[str, MemberReport]) -> list[EtcdMember]:
        """Return the peers that any host omits, or that run with an earlier generation than the best disk."""
        best = max(report.rank_best_data(self._get_required_evidence()) for report in reports.values())
        return [
            peer
            for peer in self._peers
            if (report := reports.get(peer.name)) is None
            or any(peer.name in each.omitted_names for each in reports.values())
            or (report.is_running and UNKNOWN_GENERATION < report.generation < best.generation)
        ]

    def _prepare_copy(self, entries: Sequence[dict[str, Any]]) -> list[str]:
        self.disk.deactivate_data(self._get_required_evidence())
        # etcd requires the URLs of its own member list, also that of a host that has since been replaced.
        peer_urls = {
            each.name: entry["peerURLs"][0] for each in self.members if (entry := find_entry(entries, each))
        }
        return _get_cluster_options(peer_urls, "existing")

    async def _are_peers_serving(self) -> bool:
        """Return whether both have applied all that is committed. Raises StaleStoreError.

        The first refusal decides, because a call to a member that has never had a quorum only times out.
        """
        tasks = [asyncio.create_task(self._is_peer_serving(peer)) for peer in self._peers]
        try:
            for result in asyncio.as_completed(tasks):
                if not await result:
                    return False
            return True
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _is_peer_serving(self, peer: EtcdMember) -> bool:
        async with aclosing(EtcdGateway([peer.client_address], self.tls)) as gateway:
            try:
                await check_store_version(gateway, self.evidence)
            except StaleStoreError:
                raise
            except StoreUnavailableError:
                return False
        return True

    async def _prepare_peers(self) -> list[dict[str, Any]]:
        """Move the leadership, because a leader never resends acknowledged entries. Return the members."""
        async with AsyncExitStack() as stack:
            gateways = [
                await stack.enter_async_context(aclosing(EtcdGateway([peer.client_address], self.tls)))
                for peer in self._peers
            ]
            statuses = [await gateway.call_method("maintenance/status", {}) for gateway in gateways]
            member_ids = [status["header"]["member_id"] for status in statuses]
            leader_index = int(statuses[0].get("leader") == member_ids[1])
            leader = gateways[leader_index]
            entries = await update_peer_url(leader, self.member)
            if find_entry(entries, self.member) is None:
                # Release 0.1.0 removed a member at each restart, and may have been stopped just then.
                for entry in entries:  # etcd allows one learner, and it may have had another address.
                    if entry.get("isLearner") and not entry.get("name"):
                        await leader.call_method("cluster/member/remove", {"ID": entry["ID"]})
                arguments = {"peerURLs": [self.member.peer_url], "isLearner": True}
                entries = (await leader.call_method("cluster/member/add", arguments))["members"]
            arguments = {"targetID": member_ids[1 - leader_index]}
            await leader.call_method("maintenance/transfer-leadership", arguments)
            for gateway in gateways:
                await check_store_version(gateway, self.evidence)
            return entries

    async def _request_reports(self) -> dict[str, MemberReport]:
        reports: dict[str, MemberReport] = {}
        replies = await asyncio.gather(*map(self.request_report, self.members))
        for member, report in zip(self.members, replies, strict=True):
            if report is not None:
                reports[member.name] = report
            elif not self.is_missing_host_accepted():
                raise UnprovenStartError(
                    f"there is no quorum, and the host of {member.name}, which may have the only current "
                    f"disk, does not answer; start or replace it, or {_OMISSION_PROCEDURE}"
                )
        omitted_members = [member for member in self.members if member.name not in reports]
        if len(omitted_members) > 1:
            raise UnprovenStartError("there is no quorum, and the hosts of both other members do not answer")
        for member in omitted_members:
            for name, report in reports.items():
                if name != self.member.name and report.is_running and member.name not in report.omitted_names:
                    raise UnprovenStartError(
                        f"the host of {member.name} does not answer, and {name} still accepts that member, "
                        f"which could overwrite later writes; start or replace it, or {_OMISSION_PROCEDURE}"
                    )
            self.record_omitted_member(member)
        return reports

    async def _find_source(self, reports: Mapping[str, MemberReport]) -> list[dict[str, Any]] | None:
        """Return None to start from the member's own disk, or else the member list of the one to copy."""
        self._recover_generation(reports)
        learner_names = await self._list_learner_names(reports)
        source_name = choose_source(self.member.name, reports, self._get_required_evidence(), learner_names)
        if source_name == self.member.name:
            return None
        source = next(each for each in self.members if each.name == source_name)
        entries: list[dict[str, Any]] = await request_peer_port(source.peer_url, "/members", self.tls) or []
        entry = find_entry(entries, self.member)
        if old_url := _find_old_url(entries, self.member):
            self._check_third_member(source, entries, reports)
            raise UnprovenStartError(
                f"its address was {old_url}; waiting for both other members to serve and record the new one"
            )
        if (await request_peer_port(source.peer_url, "/version", self.tls))["etcdcluster"] == "not_decided":
            # A restarted source answers so too, until it has replayed its log and lists every member.
            source_urls = {url for each in entries for url in each["peerURLs"]}
            if source_urls != {each.peer_url for each in self.members}:
                raise UnprovenStartError(f"waiting for {source.name} to list the address of every member")
            return None  # No member can join before the first election. The source still wins that.
        if entry is None or entry.get("isLearner"):
            raise UnprovenStartError("it is not a voter; waiting for the quorum of the other members")
        return entries

    async def _list_learner_names(self, reports: Mapping[str, MemberReport]) -> list[str]:
        """Return the running peer that the other one lists as a learner, unless it may be a stale voter.

        A learner records no generation, so it ranks as behind, and it cannot catch up without a quorum.
        The list may lack a committed promotion. That is harmless if the learner has the voter's whole log,
        or if the voter has applied its commit index and the learner has no later entry.
        """
        peers = [each for each in self._peers if each.name in reports and reports[each.name].is_running]
        candidates = [each for each in peers if reports[each.name].generation == UNKNOWN_GENERATION]
        if len(peers) != 2 or len(candidates) != 1:
            return []
        (learner,) = candidates
        (voter,) = (each for each in peers if each != learner)
        position = reports[learner.name].position
        with suppress(StoreUnavailableError):
            if position != reports[voter.name].position:
                async with aclosing(EtcdGateway([voter.client_address], self.tls)) as gateway:
                    status = await gateway.call_method("maintenance/status", {}, requires_leader=False)
                required_index = max(position.entry_index, int(status.get("raftIndex", 0)))
                if int(status.get("raftAppliedIndex", 0)) < required_index:
                    return []
            entry = find_entry(await request_peer_port(voter.peer_url, "/members", self.tls) or [], learner)
            if entry and entry.get("isLearner"):
                return [learner.name]
        return []

    def _recover_generation(self, reports: Mapping[str, MemberReport]) -> None:
        """Update the member's disk for the next reports, since a maintainer records a generation late."""
        generation = max(
            _get_witnessed_generation(reports, self.evidence.get_evidence()),
            *(max(report.generation, report.previous_generation) for report in reports.values()),
        )
        self.disk.recover_generation(generation)

    def _check_third_member(
        self, source: EtcdMember, entries: Sequence[dict[str, Any]], reports: Mapping[str, MemberReport]
    ) -> None:
        """Raise UsageError if that member awaits a new address too, because no quorum can record either."""
        (third,) = (each for each in self._peers if each != source)
        report, evidence = reports.get(third.name), self._get_required_evidence()
        if report is None or report.is_running or not _find_old_url(entries, third):
            return
        if reports[source.name].proposed_peer_urls & {self.member.peer_url, third.peer_url}:
            return  # An earlier start has moved that member, and the source has yet to replay the change.
        if report.rank_best_data(evidence) < reports[source.name].rank_best_data(evidence):
            raise UsageError(
                f"--cluster gives {self.member.name} and {third.name} new addresses without their data, and "
                "etcd can move only one member at a time; start with the previous options, then add one host "
                "at a time, or make a backup, delete every store-N directory and restore it"
            )


def _find_old_url(entries: Sequence[dict[str, Any]], member: EtcdMember) -> str | None:
    """Return the URL that etcd has recorded for the member, if its address has changed since."""
    entry = find_entry(entries, member)
    return entry["peerURLs"][0] if entry and member.peer_url not in entry["peerURLs"] else None


def find_entry(entries: Sequence[dict[str, Any]], member: EtcdMember) -> dict[str, Any] | None:
    """Match by name, which outlasts a change of address. A member that has never served has only its URL."""
    for entry in entries:
        if entry["name"] == member.name if entry.get("name") else member.peer_url in entry["peerURLs"]:
            return entry
    return None


async def update_peer_url(gateway: EtcdGateway, member: EtcdMember) -> list[dict[str, Any]]:
    """Record the member's address if it has changed, under the same id. Return the member list."""
    entries: list[dict[str, Any]] = (await gateway.call_method("cluster/member/list", {}))["members"]
    if (entry := find_entry(entries, member)) and member.peer_url not in entry["peerURLs"]:
        arguments = {"ID": entry["ID"], "peerURLs": [member.peer_url]}
        entries = (await gateway.call_method("cluster/member/update", arguments))["members"]
    return entries


def _get_cluster_options(peer_urls: Mapping[str, str], state: str) -> list[str]:
    peers = ",".join(f"{name}={url}" for name, url in peer_urls.items())
    return [f"--initial-cluster={peers}", f"--initial-cluster-state={state}"]
