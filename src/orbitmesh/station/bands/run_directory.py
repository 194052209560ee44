"""A station's open runs: their ids, their requests, and the delivery of the satellites' replies."""

from collections.abc import Callable, Hashable, Sequence
from typing import Protocol, get_args

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.holder_messages import HolderAbsent, HoldRows, RefusedLayers, RowsHeld, RunIdle
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.prefill_messages import PrefillPlan
from orbitmesh.protocol.run_messages import (
    CloseRun,
    PassPreempted,
    PrefillProgress,
    PromptLogprobs,
    RunFailed,
    RunRejected,
    RunSampling,
    TokenReport,
)
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.routing.network import Network
from orbitmesh.station.prompt_logprobs import PromptLogprobTable
from orbitmesh.station.row_location import get_row_capacity
from orbitmesh.station.timeline import EventKind

RunReply = (
    RowsHeld
    | RefusedLayers
    | HolderAbsent
    | RunRejected
    | RunFailed
    | PrefillProgress
    | PromptLogprobs
    | TokenReport
    | PassPreempted
)
ReplyHandler = Callable[[int, RunReply], None]
"""Takes the satellite and its reply."""


class RowOwner(Protocol):
    """The stream whose rows a HoldRows names."""

    stream_id: str
    request: StreamRequest

    def get_sampling(self) -> RunSampling | None: ...


class RunOwner(RowOwner, Protocol):
    """The generation, as its KV replicas and its prefill see it."""

    token_ids: list[int]
    prompt_logprobs: PromptLogprobTable
    spread_count: int

    def handle_reply(self, satellite: int, reply: RunReply) -> None:
        """Take a reply from one of the lane's holders."""

    def report_change(self, suspects: Sequence[int] = ()) -> None:
        """Have the stream's requirements sent to the scheduler soon. suspects have failed the stream."""

    def record_progress(self, key: Hashable, count: int) -> None:
        """Postpone the progress timeout, if count is the maximum of key since the last token."""

    def record_activity(self) -> None:
        """Postpone the restart of a job or a copy that advances, even if it repeats earlier work."""

    def record_event(self, kind: EventKind, detail: str = "") -> None:
        """Add an event to the stream's timeline."""


class RunDirectory:
    def __init__(self, environment: Environment, network: Network) -> None:
        self.environment = environment
        self.network = network
        self._handlers: dict[int, ReplyHandler] = {}
        for message_type in get_args(RunReply):
            network.subscribe(message_type, self._handle_reply)
        network.subscribe(RunIdle, self._handle_idle_run)

    def open_run(self, handle_reply: ReplyHandler) -> int:
        """Return the new run's id."""
        run_id = self.network.create_run_id()
        self._handlers[run_id] = handle_reply
        return run_id

    def close_run(self, run_id: int) -> None:
        del self._handlers[run_id]

    def _handle_reply(self, satellite: int, reply: RunReply) -> None:
        if handler := self._handlers.get(reply.run_id):
            handler(satellite, reply)
        elif isinstance(reply, PrefillProgress):
            # The job's CloseRun was lost, and its workers would compute until their leases end.
            self.network.send(satellite, CloseRun(reply.run_id, is_handover=True))

    def _handle_idle_run(self, satellite: int, report: RunIdle) -> None:
        """The rows stay cached, as at the end of a lease, because a recovery may need them."""
        if report.run_id not in self._handlers:
            self.network.send(satellite, CloseRun(report.run_id, is_handover=False))


def create_hold_request(
    owner: RowOwner,
    run_id: int,
    token_ids: tuple[int, ...],
    source: RowSource | None = None,
    prefill: PrefillPlan | None = None,
) -> HoldRows:
    """Return a request without a number and without layers."""
    stream = owner.request
    return HoldRows(
        run_id,
        0,
        owner.stream_id,
        stream.cache_scope,
        token_ids,
        get_row_capacity(stream),
        stream.ignore_eos,
        stream.return_trace,
        (),
        source,
        prefill,
        None if prefill else owner.get_sampling(),
        stream.model,
        stream.public_row_count,
    )
