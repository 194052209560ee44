"""One member's part of an experts step in which some experts are on other satellites."""

from collections.abc import Callable

import numpy as np

from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.lane_messages import ExpertReply
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.satellite.board import BoardScheduler
from orbitmesh.satellite.lanes.compute import Array
from orbitmesh.satellite.lanes.remote_experts import ExpertDispatcher
from orbitmesh.satellite.lanes.state import Visit


class ExpertStep:
    """Runs the router's time, then the local and remote experts at once, and sums their outputs."""

    def __init__(
        self,
        board: BoardScheduler,
        dispatcher: ExpertDispatcher,
        visit: Visit,
        normalized: Array,
        gates: Array,
        total: Array,
        trace: list[TraceEntry] | None,
    ) -> None:
        self._board = board
        self._dispatcher = dispatcher
        self._visit = visit
        self._normalized = normalized
        self._gates = gates
        self._total = total
        self._trace = trace
        self._handles: list[Cancellable] = []
        self._pending_count = 0

    def start(
        self,
        router_duration: float,
        local_duration: float,
        remote_experts: list[int],
        handle_done: Callable[[], None],
        handle_failure: Callable[[Visit], None],
    ) -> "ExpertStep":
        """Add the outputs of remote_experts to the total, and their entries to the trace."""
        self._handle_done = handle_done
        self._handle_failure = handle_failure
        self._submit(router_duration, self._dispatch_experts, local_duration, remote_experts)
        return self

    def cancel(self) -> None:
        for handle in self._handles:
            handle.cancel()
        self._handles.clear()  # They refer to this step, and a cycle would keep the KV rows in memory.

    def _submit(self, duration: float, callback: Callable[..., None], *arguments: object) -> None:
        self._handles.append(self._board.submit(duration, self._visit.priority, callback, *arguments))

    def _dispatch_experts(self, local_duration: float, remote_experts: list[int]) -> None:
        self._pending_count = len(remote_experts)
        if local_duration:
            self._pending_count += 1
            self._submit(local_duration, self._finish_parts, 1)
        handle = self._dispatcher.dispatch_experts(
            self._visit, remote_experts, self._normalized, self._gates, self._add_reply, self._handle_failure
        )
        self._handles.append(handle)

    def _add_reply(self, rows: Array, reply: ExpertReply) -> None:
        self._total[rows] += np.frombuffer(reply.partial, np.int64).reshape(len(rows), -1)
        if self._trace is not None and rows[-1] == len(self._total) - 1:
            self._trace += reply.trace
        self._finish_parts(len(reply.experts))

    def _finish_parts(self, part_count: int) -> None:
        self._pending_count -= part_count
        if not self._pending_count:
            self._handles.clear()
            self._handle_done()
