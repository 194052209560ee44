"""A station's side of one run: its requests to hold rows, and what each satellite has replied."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Protocol, get_args

from orbitmesh.protocol.band_messages import HolderAbsent, HoldRows, PrefillPlan, RowsHeld
from orbitmesh.protocol.data_messages import (
    CloseRun,
    PrefillProgress,
    RowSource,
    RunFailed,
    RunRejected,
    RunSampling,
    TokenReport,
)
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.message import Message
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.routing.network import Network
from orbitmesh.station.lane_run import get_row_capacity
from orbitmesh.station.run_opening import MEMBER_TIMEOUT_S, RESEND_INTERVAL_S

RunReply = RowsHeld | HolderAbsent | RunRejected | RunFailed | PrefillProgress | TokenReport
LEASE_RENEWAL_S = 10.0


class RunOwner(Protocol):
    stream_id: str
    request: StreamRequest

    def get_sampling(self) -> RunSampling | None: ...

    def handle_reply(self, run: "HolderSet", satellite: int, reply: RunReply) -> None: ...


class RunDirectory:
    """Delivers the satellites' replies to the open runs."""

    def __init__(self, environment: Environment, network: Network) -> None:
        self.environment = environment
        self.network = network
        self.runs: dict[int, HolderSet] = {}
        for message_type in get_args(RunReply):
            network.subscribe(message_type, self._handle_reply)

    def _handle_reply(self, satellite: int, reply: RunReply) -> None:
        if run := self.runs.get(reply.run_id):
            run.handle_reply(satellite, reply)


@dataclass
class Holder:
    request: HoldRows
    contact_time: float
    """The time of the last reply, or of a later new request."""
    send_time: float
    row_count: int = 0
    is_pending: bool = True
    """Whether the reply to request is outstanding, or says that a copy is in progress."""
    failure_time: float = -math.inf

    @property
    def requested_count(self) -> int:
        return self.request.source.row_count if self.request.source else 0

    @property
    def has_replied(self) -> bool:
        return not self.is_pending and self.failure_time < self.contact_time

    @property
    def has_requested_rows(self) -> bool:
        return self.has_replied and self.row_count >= self.requested_count


class HolderSet:
    def __init__(self, directory: RunDirectory, owner: RunOwner, is_bundled: bool = True) -> None:
        """A bundle is lost if the satellite that unpacks it has failed, so a recovery sends none."""
        self._is_bundled = is_bundled
        self._directory = directory
        self._environment = directory.environment
        self._network = directory.network
        self._owner = owner
        self.request_number = 0
        self.run_id = self._environment.random.getrandbits(62)
        self.holders: dict[int, Holder] = {}
        directory.runs[self.run_id] = self

    def request_rows(
        self,
        token_ids: Iterable[int],
        sources: Mapping[int, tuple[tuple[int, ...], RowSource | None]],
        prefill: PrefillPlan | None = None,
    ) -> None:
        """sources has each satellite's layers, and where it copies their rows from."""
        if not sources:
            return
        self.request_number += 1
        now, stream, token_ids = self._environment.now, self._owner.request, tuple(token_ids)
        fields = (
            self._owner.stream_id,
            stream.cache_scope,
            token_ids,
            get_row_capacity(stream),
            stream.ignore_eos,
            stream.return_trace,
        )
        sampling = None if prefill else self._owner.get_sampling()
        for satellite, (layers, source) in sources.items():
            request = HoldRows(self.run_id, self.request_number, *fields, layers, source, prefill, sampling)
            row_count = self.holders[satellite].row_count if satellite in self.holders else 0
            self.holders[satellite] = Holder(request, now, now, row_count)
        self._send_messages({satellite: self.holders[satellite].request for satellite in sources})

    def check_replies(self, extension_s: float, is_idle: bool) -> list[int]:
        """Repeat overdue requests, and return the satellites that have just become unresponsive.

        is_idle means that no pass renews the satellites' leases.
        """
        now, failed = self._environment.now, []
        for satellite, holder in self.holders.items():
            if holder.is_pending and now > holder.contact_time + MEMBER_TIMEOUT_S + extension_s:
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

    def handle_reply(self, satellite: int, reply: RunReply) -> None:
        holder = self.holders.get(satellite)
        if isinstance(reply, RowsHeld):
            if (
                holder is None
                or not holder.is_pending
                or reply.request_number != holder.request.request_number
            ):
                return
            holder.contact_time = self._environment.now
            holder.row_count, holder.is_pending = reply.row_count, reply.is_copying
        elif isinstance(reply, RunRejected):
            self.record_failure(satellite)
        self._owner.handle_reply(self, satellite, reply)

    def release_holders(self, satellites: Iterable[int], caching: Iterable[int] = ()) -> None:
        """Close the run on satellites. Those in caching keep its rows for a later prompt."""
        messages = {key: CloseRun(self.run_id, key not in caching, self.request_number) for key in satellites}
        for satellite in messages:
            del self.holders[satellite]
        self._send_messages(messages)

    def close(self, caching: Iterable[int] = ()) -> None:
        del self._directory.runs[self.run_id]
        self.release_holders(list(self.holders), caching)

    def _send_messages(self, messages: Mapping[int, Message]) -> None:
        if self._is_bundled and messages:
            self._network.send_bundle(messages)
        else:
            for satellite, message in messages.items():
                self._network.send(satellite, message)


def select_layers(source: RowSource, layers: Iterable[int]) -> RowSource:
    """Return the source of some layers. Each layer asks another holder first, which spreads the copy."""
    holders = {}
    for layer in layers:
        first = layer % max(len(source.holders[layer]), 1)
        holders[layer] = source.holders[layer][first:] + source.holders[layer][:first]
    return RowSource(source.stream_id, source.row_count, holders)
