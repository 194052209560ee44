"""The interface between node logic and the driver that runs it.

Node logic performs no I/O and reads no clock. The process driver and the simulator each implement
Environment, and call a Node one event at a time. No callback runs before the call that registered
it has returned. All times are emulated seconds since the start of the orbit.
"""

from collections.abc import Callable
from random import Random
from typing import Any, Final, Protocol

from orbitmesh.model.grammar.grammar import MaskSourceFactory
from orbitmesh.protocol.link_messages import Starvation
from orbitmesh.protocol.transactions import StoreCallback, Transaction
from orbitmesh.scenario.costs import Work

MAX_LATENESS_S: Final = 0.012
"""A higher Environment.lateness_s means that the host is saturated (journal/overload.md)."""
ROUTE_HOP_COUNT: Final = 10
"""The usual length of a route to a station. Each hop adds Environment.reply_delay_s."""
MAX_STARVED_SHARE: Final = 0.5
"""Starved satellites count as lost only while they are less than this share, so that others can take over."""


class Cancellable(Protocol):
    def cancel(self) -> None:
        """Prevent the callback. Has no effect after the callback has run."""


class OperationState:
    """An unfinished operation of a lent board."""

    def __init__(
        self,
        remaining_s: float,
        priority: float,
        sequence_number: int,
        callback: Callable[..., None],
        arguments: tuple[Any, ...],
    ) -> None:
        self.remaining_s = remaining_s
        self.priority = priority
        self.sequence_number = sequence_number
        """Positive, and in the order of submission."""
        self.callback = callback
        self.arguments = arguments


class BoardLoan:
    """The state of a board that compiled code runs. Times are the board's, which is now minus skew_s."""

    def __init__(self, time: float, end_time: float, skew_s: float) -> None:
        self.operations: list[OperationState] = []
        self.running: OperationState | None = None
        """The one of operations that has kept the board busy since time, and ends at end_time."""
        self.time = time
        self.end_time = end_time
        self.skew_s = skew_s
        self.busy_periods: list[tuple[float, float]] = []
        """At the return, the start and end of the earlier work during the loan."""


class Disk(Protocol):
    """The node's state directory. Files may be missing, old or corrupt after a restart."""

    def read_file(self, name: str) -> bytes | None: ...

    def read_file_range(self, name: str, start: int, end: int) -> bytes:
        """Return those of the bytes from start to end that exist."""

    def write_file(self, name: str, data: bytes) -> None:
        """Replace the file atomically, and return once it survives a power loss. A full disk drops it."""

    def delete_file(self, name: str) -> None: ...

    def list_files(self) -> list[str]: ...


class Environment(Protocol):
    node_id: int
    now: float
    """The node's own clock, which never decreases. Clocks of different nodes may differ."""
    random: Random
    """Seeded in the simulator, unpredictable in a real process. Differs after each restart."""
    disk: Disk
    store_refusal: str | None
    """Why the store refuses requests, if it is stale or full."""
    lateness_s: float
    """How long after their emulated times the node's recent events ran, as a moving average over events.

    It is 0.0 in the simulator, unless a test sets it.
    """
    pause_s: float
    """The time between two passes of a stream, while the node's host is short of CPU time.

    It is 0.0 in the simulator, unless a test sets it, and so is reply_delay_s.
    """
    reply_delay_s: float
    """How long a request and its reply may then wait for the host's cores, on one hop."""
    starvation: Starvation | None
    """That of the node's host. It is None in the simulator, unless a test sets it."""
    handle_starvation_change: Callable[[], None]
    """The node may set this. It is called after each change of starvation."""
    create_mask_source: MaskSourceFactory
    """A real satellite computes a grammar's masks in a child process. In the simulator they take no time."""
    call_after_events: Callable[[Callable[[], None]], object]
    """Calls its argument after due timers and waiting I/O, which long work in steps must not delay."""
    send_loan_shares: Callable[[int, int, int, float], int]
    """A cheaper reserve_burst for a step loan's outbox. Returns how many shares it has sent, which may be 0.

    It takes the loan's address, the lower and the upper adjacent member or -1 for an unusable link, and now.
    """

    @property
    def wall_time(self) -> float:
        """Unix time in a real process, which continues across cluster restarts; `now` in the simulator."""

    def get_uptime(self) -> tuple[str, float]:
        """Return the id of the host's boot, or "" if it is unknown, and the wall-clock seconds since it.

        They continue across restarts of the node, and no step of wall_time changes them.
        """

    def call_at(self, time: float, callback: Callable[..., None], *arguments: Any) -> Cancellable: ...

    def transmit_frame(self, neighbor: int, frame: bytes, extra_bytes: int, copy_count: int = 1) -> float:
        """Queue a frame on the link to neighbor, and return the time at which its last bit leaves.

        The link charges 64 + len(frame) + extra_bytes. The frame may be lost without notice. Of
        copy_count copies, each of which is charged, the neighbor gets the first that is not lost.
        """

    def reserve_frame(self, neighbor: int, frame: bytes, extra_bytes: int, ready_time: float) -> float:
        """Like transmit_frame, for a frame that starts no earlier than ready_time. It cannot be cancelled.

        A frame that is queued later goes first if it ends before the reserved one starts.
        """

    def reserve_burst(
        self,
        neighbor: int,
        payload: bytes,
        metadata_bytes: int,
        ready_times: tuple[float, ...],
        byte_counts: tuple[float, ...],
        copy_count: int,
    ) -> None:
        """Reserve the link for one step's frames, each sent copy_count times. A negative size is no frame.

        If a copy of every frame arrives, the neighbor gets one frame when the last does: payload, then for
        each frame a float64 of how much earlier it arrived. A ready time may have passed if the frame only
        relays one that had arrived by then.
        """

    def hold_board(self) -> float:
        """Suspend all operations until release_board, and return the time from which the board is free.

        The caller may then time its work from the arrival of each piece of input, because nothing else ran.
        """

    def charge_board(self, end_time: float) -> None:
        """Record that the held board works until end_time."""

    def release_board(self) -> None: ...

    def lend_board(self) -> BoardLoan | None:
        """Take all operations off the board, unless it is held or has committed work.

        Until return_board, the caller runs them as the board would, and nothing else may use the board.
        """

    def return_board(self, loan: BoardLoan) -> list[Cancellable]:
        """Continue loan.operations, and return their handles in that order."""

    def send_terrestrial(self, destination: int, payload: bytes) -> None:
        """Send from a station or controller to another one. The payload may be lost without notice."""

    def run_operation(
        self, work: Work, priority: float, callback: Callable[..., None], *arguments: Any
    ) -> Cancellable:
        """Call back when the board has spent the time that work costs.

        The lowest priority value runs and preempts the others. Equal values run in submission order.
        """

    def commit_operation(self, work: Work, priority: float) -> float | None:
        """Spend the time that work costs without preemption or cancellation, and return when it ends.

        Do nothing and return None if another operation of this or a lower priority value is pending.
        """

    def request_store(self, transactions: list[Transaction], callback: StoreCallback) -> None:
        """Run the transactions from a station or controller. The callback runs exactly once."""


def is_host_saturated(environment: Environment, max_lateness_s: float = MAX_LATENESS_S) -> bool:
    return environment.pause_s > 0 or environment.lateness_s > max_lateness_s


class Node(Protocol):
    def handle_frame(self, neighbor: int, frame: bytes) -> None: ...

    def handle_terrestrial(self, source: int, payload: bytes) -> None: ...

    def handle_link_change(self, neighbor: int, is_up: bool) -> None:
        """Learn, after the detection delay, that a link changed, whether scheduled or not.

        Every link counts as down at start, and the driver reports the live ones at once.
        """

    def get_status(self) -> dict[str, Any]:
        """Return JSON-compatible gauges and counters for the admin API."""
