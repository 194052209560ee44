"""What a launcher does for each of its etcd members while the member runs."""

import asyncio
import logging
import time
from contextlib import aclosing

from orbitmesh.store.etcd.channel import EtcdChannel
from orbitmesh.store.etcd.client import check_store_version
from orbitmesh.store.etcd.members import EtcdMember, MemberDisk, get_quota_bytes
from orbitmesh.store.etcd.start import update_peer_url
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.witness import Witness

MAINTENANCE_INTERVAL_S = 0.5
RECLAIM_INTERVAL_S = 5.0
MAX_RECLAIM_TIME_SHARE = 0.2
"""A member serves nothing while it defragments, and the sweeps need it."""
RECLAIM_TIMEOUT_S = 600.0
RESUME_QUOTA_SHARE = 0.9
"""A full store accepts writes again once its data fits in this share of the quota."""

_logger = logging.getLogger(__name__)


class MemberMaintainer:
    def __init__(self, member: EtcdMember, disk: MemberDisk, tls: TlsFiles, witness: Witness) -> None:
        self._member = member
        self._disk = disk
        self._witness = witness
        self._channel = EtcdChannel([member.client_address], tls)
        self._reclaim_channel = EtcdChannel([member.client_address], tls, RECLAIM_TIMEOUT_S)
        self.reply_time = 0.0
        """The monotonic time at which the member last answered."""
        self.current_time = 0.0
        """The monotonic start time of the last check that found the member with every committed write."""
        self._next_reclaim_time = 0.0
        self._is_peer_url_current = False

    async def maintain_member(self) -> None:
        """Run until cancelled. Raises UsageError."""
        async with aclosing(self._channel), aclosing(self._reclaim_channel):
            while True:
                try:
                    await self._check_member()
                except StoreUnavailableError as error:
                    _logger.debug("cannot maintain %s: %s", self._member.name, error)
                await asyncio.sleep(MAINTENANCE_INTERVAL_S)

    async def _check_member(self) -> None:
        check_time, previous_inode = time.monotonic(), self._disk.get_previous_inode()
        status = await self._channel.call_method("Maintenance/Status", {}, requires_leader=False)
        self.reply_time = time.monotonic()
        await check_store_version(self._channel, self._witness.table)
        self.current_time = check_time
        if not self._is_peer_url_current:
            await update_peer_url(self._channel, self._member)
            self._is_peer_url_current = True
        if previous_inode is not None and previous_inode == self._disk.get_previous_inode():
            await asyncio.to_thread(self._disk.delete_previous_data)
        if self._disk.get_previous_inode() is None:
            self._disk.end_retention()
        is_full = any("NOSPACE" in error for error in status.errors)
        if is_full and (start_time := time.monotonic()) >= self._next_reclaim_time:
            await self._reclaim_space()
            interval_s = max(RECLAIM_INTERVAL_S, (time.monotonic() - start_time) / MAX_RECLAIM_TIME_SHARE)
            self._next_reclaim_time = start_time + interval_s

    async def _reclaim_space(self) -> None:
        """Free the history and the deleted streams. Another member that is still full raises a new alarm."""
        call_method = self._reclaim_channel.call_method
        revision = (await call_method("Maintenance/Status", {})).header.revision
        try:
            await call_method("KV/Compact", {"revision": revision, "physical": True})
        except StoreUnavailableError as error:
            _logger.debug("no compaction, as when the revision is already compacted: %s", error)
        # dbSizeInUse cannot predict the result: it counts freed pages until a later commit.
        await call_method("Maintenance/Defragment", {})
        status = await call_method("Maintenance/Status", {})
        limit_bytes = int(RESUME_QUOTA_SHARE * get_quota_bytes())
        if (used_bytes := status.dbSize) > limit_bytes:
            _logger.error(
                "%s is full: it holds %d bytes, and accepts writes at %d; waiting for streams to expire",
                *(self._member.name, used_bytes, limit_bytes),
            )
            return
        for alarm in (await call_method("Maintenance/Alarm", {"action": "GET", "alarm": "NOSPACE"})).alarms:
            arguments = {"action": "DEACTIVATE", "memberID": alarm.memberID, "alarm": "NOSPACE"}
            await call_method("Maintenance/Alarm", arguments)
        _logger.warning("%s was full, and accepts writes again", self._member.name)
