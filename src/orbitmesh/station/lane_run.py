"""A station's side of one run: opening it on a lane's members, starting it and granting credit."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Protocol, get_args

from orbitmesh.placement.plan import LanePlan, Stage
from orbitmesh.protocol.data_messages import (
    CloseRun,
    Credit,
    OpenRun,
    PrefillProgress,
    RowSource,
    RunOpened,
    RunRejected,
    TokenReport,
)
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.routing.network import Network

RunReply = RunOpened | RunRejected | PrefillProgress | TokenReport

RESEND_INTERVAL_S = 0.6
STAGE_TIMEOUT_S = 1.7
"""A lane has failed if no member of one stage replies for this time."""
STRAGGLER_TIMEOUT_S = 0.3
"""How long to wait for the second members once every stage has one that is ready."""
EPOCH_LEAD_POSITIONS = 4


@dataclass(frozen=True)
class RowLocation:
    """The lane on which the first row_count KV rows of a stream were computed."""

    stream_id: str
    plan: LanePlan
    row_count: int

    def get_source(self, layers: range, member_index: int) -> RowSource:
        """Return the holders of layers, ordered so that a stage's two members ask different ones."""
        holders = {
            layer: stage.members[::-1] if member_index else stage.members
            for stage in self.plan.stages
            for layer in self.plan.get_attention_layers(stage)
            if layer in layers
        }
        return RowSource(self.stream_id, self.row_count, holders)


class RunListener(Protocol):
    stream_id: str
    request: StreamRequest
    token_ids: list[int]

    def handle_opened(self, run: "LaneRun", row_count: int, has_all_members: bool) -> None: ...

    def handle_progress(self, run: "LaneRun", row_count: int) -> None: ...

    def handle_report(self, run: "LaneRun", report: TokenReport) -> None: ...

    def handle_run_failure(self, run: "LaneRun") -> None: ...


class RunRegistry:
    """Delivers the satellites' replies to the open runs."""

    def __init__(self, environment: Environment, network: Network) -> None:
        self.environment = environment
        self.network = network
        self.runs: dict[int, LaneRun] = {}
        for message_type in get_args(RunReply):
            network.subscribe(message_type, self._handle_reply)

    def _handle_reply(self, satellite: int, reply: RunReply) -> None:
        if run := self.runs.get(reply.run_id):
            run.handle_reply(satellite, reply)


class LaneRun:
    def __init__(
        self,
        registry: RunRegistry,
        listener: RunListener,
        plan: LanePlan,
        end_position: int,
        use_overlap: bool,
    ) -> None:
        self._registry = registry
        self._environment = registry.environment
        self._listener = listener
        self.plan = plan
        self.epochs = {plan.epoch}
        """The epochs in which a pass of this run may still be computed."""
        self.is_started = False
        run_id = self._environment.random.getrandbits(62)
        self.credit = Credit(run_id, end_position, plan.epoch, plan.digest, 0, use_overlap)
        self._request_number = 0
        self._location: RowLocation | None = None
        self._row_counts: dict[int, int] = {}
        self._reply_times: dict[int, float] = {}
        self._rejections: set[int] = set()
        self._timer: Cancellable | None = None
        self._is_opening = False
        self._has_quorum = False
        registry.runs[run_id] = self

    def open(self, location: RowLocation | None) -> None:
        """Have every member reserve memory and copy rows, then call handle_opened."""
        self._location = location
        self._is_opening = True
        self._open_time = self._environment.now
        self._request_number += 1
        if location and (location.stream_id, location.plan.lane) == (
            self._listener.stream_id,
            self.plan.lane,
        ):
            # This is a recovery, so the satellite that would distribute a bundle may have failed.
            self._send_requests(self.plan.stages, location, None)
        else:
            self._registry.network.send_bundle(self._create_requests(self.plan.stages, location, None))
        self._timer = self._environment.call_at(self._open_time + RESEND_INTERVAL_S, self._check_replies)

    def start(self, position: int, location: RowLocation | None = None) -> None:
        """Start passes at position. With a location, members copy the newest rows meanwhile."""
        self.is_started = True
        self._request_number += 1
        self._send_requests(self.plan.stages if location else self.plan.stages[:1], location, position)

    def repair(self, location: RowLocation) -> None:
        """Have members that restarted or missed rows copy them from their partners."""
        self._request_number += 1
        self._send_requests(self.plan.stages, location, None)

    def switch_epoch(self, plan: LanePlan) -> None:
        """Use plan, which has the same stages, from a position that the head has not reached yet."""
        self.plan = plan
        self.epochs.add(plan.epoch)
        self.credit.epoch, self.credit.plan_digest = plan.epoch, plan.digest
        self.credit.epoch_position = len(self._listener.token_ids) + EPOCH_LEAD_POSITIONS
        self.send_credit(self.plan.stages[-1:])

    def send_credit(self, stages: Sequence[Stage]) -> None:
        for member in get_members(stages):
            self._registry.network.send(member, self.credit)

    def close(self, is_handover: bool) -> None:
        self._stop_timer()
        del self._registry.runs[self.credit.run_id]
        self._registry.network.send_bundle(
            dict.fromkeys(self.plan.stage_indexes, CloseRun(self.credit.run_id, is_handover))
        )

    def handle_reply(self, satellite: int, reply: RunReply) -> None:
        if isinstance(reply, TokenReport):
            self._rejections.clear()
            if reply.token.epoch == self.plan.epoch:
                self.epochs = {self.plan.epoch}
            self._listener.handle_report(self, reply)
        elif isinstance(reply, PrefillProgress):
            self._listener.handle_progress(self, reply.row_count)
        elif isinstance(reply, RunRejected):
            self._rejections.add(satellite)
            if self._rejections.issuperset(self.plan.stages[self.plan.stage_indexes[satellite]].members):
                self._listener.handle_run_failure(self)
            elif self._is_opening:
                self._check_quorum()
        elif self._is_opening:
            self._reply_times[satellite] = self._environment.now
            if reply.is_copying:
                self._listener.handle_progress(self, 0)
            else:
                self._row_counts[satellite] = reply.row_count
                self._check_quorum()

    def _send_requests(
        self, stages: Sequence[Stage], location: RowLocation | None, position: int | None
    ) -> None:
        for member, message in self._create_requests(stages, location, position).items():
            if not self._is_opening or self._is_reply_overdue(member):
                self._registry.network.send(member, message)

    def _is_reply_overdue(self, member: int) -> bool:
        reply_time = self._reply_times.get(member, -math.inf)
        return member not in self._row_counts and self._environment.now - reply_time > RESEND_INTERVAL_S

    def _create_requests(
        self, stages: Sequence[Stage], location: RowLocation | None, position: int | None
    ) -> dict[int, OpenRun]:
        listener, request = self._listener, self._listener.request
        requests = {}
        token_ids = tuple(listener.token_ids)
        for stage in stages:
            layers = self.plan.get_attention_layers(stage)
            for index, member in enumerate(stage.members):
                requests[member] = OpenRun(
                    self.credit,
                    self.plan.lane,
                    self._request_number,
                    listener.stream_id,
                    request.scope,
                    token_ids,
                    get_row_capacity(request),
                    request.ignore_eos,
                    request.return_trace,
                    location.get_source(layers, index) if location else None,
                    position,
                )
        return requests

    def _check_replies(self) -> None:
        now = self._environment.now
        for stage in self.plan.stages:
            reply_time = max(self._reply_times.get(member, self._open_time) for member in stage.members)
            if self._row_counts.keys().isdisjoint(stage.members) and now - reply_time > STAGE_TIMEOUT_S:
                self._listener.handle_run_failure(self)
                return
        self._send_requests(self.plan.stages, self._location, None)
        self._timer = self._environment.call_at(now + RESEND_INTERVAL_S, self._check_replies)

    def _check_quorum(self) -> None:
        if any(self._row_counts.keys().isdisjoint(stage.members) for stage in self.plan.stages):
            return
        if self._rejections.union(self._row_counts) == self.plan.stage_indexes.keys():
            self._finish_opening()
        elif not self._has_quorum:
            self._has_quorum = True
            self._stop_timer()
            self._timer = self._environment.call_at(
                self._environment.now + STRAGGLER_TIMEOUT_S, self._finish_opening
            )

    def _finish_opening(self) -> None:
        self._stop_timer()
        self._is_opening = False
        row_count = min(
            max(self._row_counts.get(member, 0) for member in stage.members) for stage in self.plan.stages
        )
        self._listener.handle_opened(
            self, row_count, self._reply_times.keys() == self.plan.stage_indexes.keys()
        )

    def _stop_timer(self) -> None:
        if self._timer:
            self._timer.cancel()


def get_members(stages: Iterable[Stage]) -> list[int]:
    return [member for stage in stages for member in stage.members]


def get_row_capacity(request: StreamRequest) -> int:
    """Return the number of positions that a stream computes. Its last token is never an input."""
    return len(request.prompt_token_ids) + request.max_tokens - 1
