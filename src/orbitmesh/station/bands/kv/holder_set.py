"""A station's side of a lane's run: its requests to hold rows, and what each satellite has replied."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from orbitmesh.protocol.holder_messages import HoldRows, RefusedLayers, RowsHeld
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.message import Message
from orbitmesh.protocol.run_messages import CloseRun, RunRejected
from orbitmesh.protocol.timeouts import MEMBER_TIMEOUT_S, RESEND_INTERVAL_S
from orbitmesh.satellite.kv.run_lease import LEASE_RENEWAL_S
from orbitmesh.station.bands.run_directory import (
    ReplyHandler,
    RowOwner,
    RunDirectory,
    RunReply,
    create_hold_request,
)


@dataclass
class Holder:
    request: HoldRows
    contact_time: float
    """The time of the last reply, or of a later new request."""
    send_time: float
    row_count: int = 0
    is_pending: bool = True
    """Whether the reply to request is outstanding, or says that a copy is in progress."""
    is_superseded: bool = False
    """Whether the station has stopped waiting for the copy, because another source is better."""
    failure_time: float = -math.inf
    total_row_count: int = 0
    progress_time: float = -math.inf
    """When a reply last had a higher total_row_count."""
    has_run: bool = False
    """Whether the satellite has confirmed this or an earlier request, and has not failed since."""
    refused_layers: tuple[int, ...] = ()
    """Those of which every source of request lacks some rows."""

    @property
    def requested_count(self) -> int:
        return self.request.source.row_count if self.request.source else 0

    @property
    def awaits_prefill(self) -> bool:
        """Whether request was made before its rows were computed."""
        return self.request.source is not None and self.request.source.awaits_prefill

    @property
    def has_replied(self) -> bool:
        return not self.is_pending and self.failure_time < self.contact_time

    @property
    def has_requested_rows(self) -> bool:
        return self.has_replied and self.row_count >= self.requested_count


class HolderSet:
    def __init__(
        self,
        directory: RunDirectory,
        owner: RowOwner,
        handle_reply: ReplyHandler,
        is_bundled: bool,
        is_replica: bool = False,
    ) -> None:
        """A bundle is lost if the satellite that unpacks it has failed, so a recovery sends none."""
        self._forward_reply = handle_reply
        self._is_replica = is_replica
        self._is_bundled = is_bundled
        self._directory = directory
        self._environment = directory.environment
        self._network = directory.network
        self._owner = owner
        self._timeout_start_time = -math.inf
        self.request_number = 0
        self.run_id = directory.open_run(self._handle_reply)
        self.holders: dict[int, Holder] = {}

    def request_rows(
        self,
        token_ids: Iterable[int],
        sources: Mapping[int, tuple[tuple[int, ...], RowSource | None]],
    ) -> None:
        """sources has each satellite's layers, and where it copies their rows from."""
        if not sources:
            return
        self.request_number += 1
        now, template = self._environment.now, create_hold_request(self._owner, self.run_id, tuple(token_ids))
        template.is_replica = self._is_replica
        for satellite, (layers, source) in sources.items():
            request = replace(template, request_number=self.request_number, layers=layers, source=source)
            holder = Holder(request, now, now)
            if previous := self.holders.get(satellite):
                holder.row_count, holder.has_run = previous.row_count, previous.has_run
            self.holders[satellite] = holder
        self._send_messages({satellite: self.holders[satellite].request for satellite in sources})

    def check_replies(self, extension_s: float, is_idle: bool, may_time_out: bool) -> list[int]:
        """Repeat overdue requests, and return the satellites that have just become unresponsive.

        is_idle means that no pass renews the satellites' leases. may_time_out=False restarts each timeout.
        """
        now, failed = self._environment.now, []
        if not may_time_out:
            self._timeout_start_time = now
        for satellite, holder in self.holders.items():
            start_time = max(holder.contact_time, self._timeout_start_time)
            if holder.is_pending and now > start_time + MEMBER_TIMEOUT_S + extension_s:
                self.record_failure(satellite)
                failed.append(satellite)
            elif holder.is_pending or is_idle:
                interval_s = RESEND_INTERVAL_S + extension_s if holder.is_pending else LEASE_RENEWAL_S
                if now > max(holder.send_time, holder.contact_time) + interval_s:
                    holder.send_time = now
                    self._network.send(satellite, holder.request)
        return failed

    def record_failure(self, satellite: int) -> None:
        if holder := self.holders.get(satellite):
            holder.row_count, holder.is_pending, holder.failure_time = 0, False, self._environment.now
            holder.has_run = False

    def _handle_reply(self, satellite: int, reply: RunReply) -> None:
        holder = self.holders.get(satellite)
        if isinstance(reply, RowsHeld):
            if (
                holder is None
                or not holder.is_pending
                or reply.request_number != holder.request.request_number
            ):
                return
            holder.contact_time, holder.has_run = self._environment.now, True
            if reply.total_row_count > holder.total_row_count:
                holder.total_row_count, holder.progress_time = reply.total_row_count, holder.contact_time
            holder.row_count, holder.is_pending = reply.row_count, reply.is_copying
        elif isinstance(reply, RefusedLayers):
            if holder and reply.request_number == holder.request.request_number:
                holder.refused_layers = reply.layers
            return
        elif isinstance(reply, RunRejected):
            self.record_failure(satellite)
        self._forward_reply(satellite, reply)

    def release_holders(self, satellites: Iterable[int], caching: Iterable[int] = ()) -> None:
        """Close the run on satellites. Those in caching keep its rows for a later prompt."""
        messages = {key: CloseRun(self.run_id, key not in caching, self.request_number) for key in satellites}
        for satellite in messages:
            del self.holders[satellite]
        self._send_messages(messages)

    def close(self, caching: Iterable[int] = ()) -> None:
        self._directory.close_run(self.run_id)
        self.release_holders(list(self.holders), caching)

    def _send_messages(self, messages: Mapping[int, Message]) -> None:
        if self._is_bundled and messages:
            self._network.send_bundle(messages)
        else:
            for satellite, message in messages.items():
                self._network.send(satellite, message)
