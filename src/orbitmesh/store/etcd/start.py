"""Decides when a stopped etcd member may vote again, and with which data.

Raft assumes that a member remembers what it acknowledged, and a member cannot tell an old disk from a
current one. It starts only with a proof that what it may have forgotten cannot be lost:

- Both other members serve. Then each holds every committed entry, and the member starts empty.
- Or all three disks have been compared, and the most advanced log has every witnessed write. The members with
  that log start from it. If those are no quorum, one other member starts empty. An empty member cannot be
  elected, so it votes for them.

A member holds its lock from its last check until its process exits. If two members that are behind acquire
their locks at the same time, the one with the lower index keeps its lock, and the other one releases its own.

Members keep their ids, so there are always three voters. journal/store.md has the alternatives.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, aclosing
from dataclasses import dataclass
from typing import Any

from orbitmesh.errors import UsageError
from orbitmesh.scenario.nodes import STORE_COUNT
from orbitmesh.store.etcd.channel import EtcdChannel, request_peer_port
from orbitmesh.store.etcd.client import check_store_version
from orbitmesh.store.etcd.members import EtcdMember, MemberDisk, MemberReport, create_command
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import RECOVERY_ADVICE, StaleStoreError, StoreUnavailableError
from orbitmesh.store.witness import Evidence, EvidenceTable

RETRY_DELAY_S = 0.2
COPY_OPTION = "--initial-cluster-state=existing"
"""Is in the command of a member that starts empty, and copies another member's data."""


class UnprovenStartError(Exception):
    """The member must not start yet. The message says what it waits for."""


class LockPriorityError(UnprovenStartError):
    """Only the lock of a member with a higher index prevents the start, so this member keeps its own lock."""


class StaleLogsError(Exception):
    """No member can start until an operator acts."""


def choose_source(name: str, reports: Mapping[str, MemberReport], evidence: Evidence) -> str:
    """Return the member whose log the member name starts with, in a cluster that has no quorum.

    reports is in the order of the members' indexes.
    """
    holder = max(reports, key=lambda other: reports[other].best_position)
    best = reports[holder].best_position
    if not evidence.is_in_log(best):
        raise StaleLogsError(
            f"the store was rolled back or emptied: entry {evidence.log_index} was committed by term "
            f"{evidence.log_term}, and every member's disk is old or empty; {RECOVERY_ADVICE}"
        )
    if reports[name].best_position == best:
        return name
    running = [other for other, report in reports.items() if report.is_running and other != name]
    behind = [other for other in running if reports[other].position < best]
    if behind == running:
        raise UnprovenStartError(f"its log is behind that of {holder}; waiting for {holder} to serve")
    if behind:  # Two members that are behind could elect each other.
        names = list(reports)
        error_type = LockPriorityError if names.index(name) < names.index(behind[0]) else UnprovenStartError
        raise error_type(f"its log is behind that of {holder}; waiting for {behind[0]} to catch up first")
    return running[0]


def find_blocking_members(reports: Mapping[str, MemberReport]) -> list[str]:
    """Return the failing members if they prevent a quorum. Otherwise they will copy the others' data."""
    best = max(report.best_position for report in reports.values())
    failing = [name for name, report in reports.items() if report.is_failing]
    intact = [report for report in reports.values() if not report.is_failing]
    has_source = any(report.best_position == best for report in intact)
    return [] if has_source and len(intact) > len(failing) else failing


@dataclass(frozen=True)
class MemberStarter:
    member: EtcdMember
    members: Sequence[EtcdMember]
    disk: MemberDisk
    tls: TlsFiles
    evidence: EvidenceTable
    request_report: Callable[[EtcdMember], Awaitable[MemberReport | None]]
    """Reads any member's disk now. None means that its host does not answer."""
    check_witnesses: Callable[[], None] = lambda: None
    """Raises UnprovenStartError while evidence lacks that of some host."""

    async def wait_for_proof(self, report_reason: Callable[[str], None]) -> tuple[list[str], int]:
        """Return the command that starts the member, and the lock descriptor that its process must hold.

        Raises StaleLogsError and UsageError.
        """
        command = create_command(self.member, self.disk.data_directory, self.tls)
        while True:
            try:
                # With the lock, the check is repeated, because it must see the other members' locks.
                if not await self._are_peers_serving():
                    await self._find_source()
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

    async def _wait_with_lock(self, report_reason: Callable[[str], None]) -> list[str]:
        while True:
            try:
                return await self._prepare_start()
            except LockPriorityError as error:
                report_reason(str(error))
            await asyncio.sleep(RETRY_DELAY_S)

    async def _prepare_start(self) -> list[str]:
        if await self._are_peers_serving():
            return self._prepare_copy(await self._prepare_peers())
        if (entries := await self._find_source()) is not None:
            return self._prepare_copy(entries)
        self.disk.activate_best_data()
        peer_urls = {each.name: each.peer_url for each in self.members}
        return [_get_cluster_option(peer_urls), "--initial-cluster-state=new"]  # Only for an empty disk.

    def _prepare_copy(self, entries: Sequence[dict[str, Any]]) -> list[str]:
        self.disk.deactivate_data()
        # etcd requires the URLs of its own member list, also that of a host that has since been replaced.
        peer_urls = {
            each.name: entry["peerURLs"][0] for each in self.members if (entry := find_entry(entries, each))
        }
        return [_get_cluster_option(peer_urls), COPY_OPTION]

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
        async with aclosing(EtcdChannel([peer.client_address], self.tls)) as channel:
            try:
                await check_store_version(channel, self.evidence)
            except StaleStoreError:
                raise
            except StoreUnavailableError:
                return False
        return True

    async def _prepare_peers(self) -> list[dict[str, Any]]:
        """Move the leadership, because a leader never resends acknowledged entries. Return the members."""
        async with AsyncExitStack() as stack:
            channels = [
                await stack.enter_async_context(aclosing(EtcdChannel([peer.client_address], self.tls)))
                for peer in self._peers
            ]
            statuses = [await channel.call_method("Maintenance/Status", {}) for channel in channels]
            member_ids = [status.header.member_id for status in statuses]
            leader_index = int(statuses[0].leader == member_ids[1])
            leader = channels[leader_index]
            entries = await update_peer_url(leader, self.member)
            arguments = {"targetID": member_ids[1 - leader_index]}
            await leader.call_method("Maintenance/MoveLeader", arguments)
            for channel in channels:
                await check_store_version(channel, self.evidence)
            return entries

    async def _request_reports(self) -> dict[str, MemberReport]:
        reports: dict[str, MemberReport] = {}
        replies = await asyncio.gather(*map(self.request_report, self.members))
        for member, report in zip(self.members, replies, strict=True):
            if report is None:
                raise UnprovenStartError(
                    f"there is no quorum, and the host of {member.name}, which may have the only current "
                    "disk, does not answer; start or replace it"
                )
            reports[member.name] = report
        return reports

    async def _find_source(self) -> list[dict[str, Any]] | None:
        """Return None to start from the member's own disk, or else the member list of the one to copy."""
        self.check_witnesses()
        evidence = (
            self.evidence.get_evidence()
        )  # Before the reports, because running members may commit more.
        reports = await self._request_reports()
        source_name = choose_source(self.member.name, reports, evidence)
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

    def _check_third_member(
        self, source: EtcdMember, entries: Sequence[dict[str, Any]], reports: Mapping[str, MemberReport]
    ) -> None:
        """Raise UsageError if that member awaits a new address too, because no quorum can record either."""
        (third,) = (each for each in self._peers if each != source)
        report = reports[third.name]
        if report.is_running or not _find_old_url(entries, third):
            return
        if reports[source.name].proposed_peer_urls & {self.member.peer_url, third.peer_url}:
            return  # An earlier start has moved that member, and the source has yet to replay the change.
        if report.best_position < reports[source.name].best_position:
            raise UsageError(
                f"--cluster gives {self.member.name} and {third.name} new addresses without their data, and "
                "etcd can move only one member at a time; start with the previous options, then add one host "
                "at a time, or make a backup and restore it"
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


async def update_peer_url(channel: EtcdChannel, member: EtcdMember) -> list[dict[str, Any]]:
    """Record the member's address if it has changed, under the same id. Return the member list.

    The channel's member must have applied all that is committed. Raises UsageError.
    """
    entries = _decode_members(await channel.call_method("Cluster/MemberList", {}))
    if (voter_count := sum(not entry.get("isLearner") for entry in entries)) < STORE_COUNT:
        raise UsageError(
            f"etcd has {voter_count} voters, because release 0.1.0 was stopped during a member's restart; "
            "stop every host, and run `orbitmesh backup --offline` and `orbitmesh restore`"
        )
    if (entry := find_entry(entries, member)) and member.peer_url not in entry["peerURLs"]:
        arguments = {"ID": entry["id"], "peerURLs": [member.peer_url]}
        entries = _decode_members(await channel.call_method("Cluster/MemberUpdate", arguments))
    return entries


def _decode_members(reply: Any) -> list[dict[str, Any]]:
    """Return the member list in the form in which a peer port gives it."""
    return [
        {"id": each.ID, "name": each.name, "peerURLs": list(each.peerURLs), "isLearner": each.isLearner}
        for each in reply.members
    ]


def _get_cluster_option(peer_urls: Mapping[str, str]) -> str:
    return "--initial-cluster=" + ",".join(f"{name}={url}" for name, url in peer_urls.items())
