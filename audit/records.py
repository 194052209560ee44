"""What the clients sent and received. Times are values of time.monotonic, in seconds."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Literal

import msgspec

Ending = Literal["done", "error", "status", "broken", "truncated", "silent", "disconnected"]
"""done: [DONE]. error: an error event. status: a response that is no event stream. broken: a transport
error. truncated: an event stream without a final event. silent: a timeout. disconnected: by the client."""

Purpose = Literal["read", "replay", "continue", "retired", "conflict", "delete", "close", "final"]
"""read: during the load. replay: after the restart, without satellites. continue: after that, with them.
retired: after the end of a rollout. conflict: a POST with the stream's Idempotency-Key and another body.
close: the DELETE of an unfinished stream at the end of the run. final: the reading after that."""

DiskState = Literal["current", "old", "empty", "wiped"]
"""old: a copy from an earlier round. empty: the directories without their files. wiped: no directory."""
DAMAGED_STATES: tuple[DiskState, ...] = ("old", "empty", "wiped")

REPLAY_WINDOW_S = 1.0
"""Tokens that arrive this soon after the headers of a resumed connection may be saved ones."""


class Token(msgspec.Struct, array_like=True, gc=False):
    time_s: float
    index: int
    token_id: int
    state_digest: str
    epoch: int
    text: str
    trace: msgspec.Raw
    logprobs: list[float] = []
    fingerprint: str = ""
    service_tier: str = ""


class Connection(msgspec.Struct):
    purpose: Purpose
    station: int
    first_index: int
    opened_s: float
    accepted_s: float | None = None
    ended_s: float = 0.0
    status: int = 0
    retry_after: str = ""
    stream_id: str = ""
    tokens: list[Token] = []
    finish_reason: str = ""
    error: dict[str, Any] = {}
    ending: Ending = "disconnected"

    @property
    def end_index(self) -> int:
        return self.first_index + len(self.tokens)

    @property
    def is_preempted(self) -> bool:
        """Whether a request of a higher tier took the stream's seat."""
        return self.error.get("code") == "overloaded" and "higher service_tier" in self.error["message"]


class Stream(msgspec.Struct):
    key: str
    path: str
    body: dict[str, Any]
    prompt_token_ids: list[int] = []
    connections: list[Connection] = []
    expected: list[tuple[int, str]] = []
    """The token ids and state digests of `orbitmesh reference`."""
    expected_logprobs: list[list[float]] = []
    account: str = ""
    """The name of the API key, or empty if the cluster has no keys."""

    @property
    def service_tier(self) -> str:
        return str(self.body.get("service_tier", "default"))

    @property
    def is_finished(self) -> bool:
        return any(connection.ending == "done" for connection in self.connections)

    @property
    def stream_id(self) -> str:
        return next((connection.stream_id for connection in self.connections if connection.stream_id), "")

    @property
    def fingerprint(self) -> str:
        return next((item.tokens[0].fingerprint for item in self.connections if item.tokens), "")

    def list_connections(self, *purposes: Purpose) -> list[Connection]:
        """Without purposes, return all."""
        return [item for item in self.connections if not purposes or item.purpose in purposes]

    def count_tokens(self, *purposes: Purpose) -> int:
        return max((item.end_index for item in self.list_connections(*purposes) if item.tokens), default=0)

    def list_tokens(self) -> list[Token]:
        """Return the first reading of each token, in order."""
        tokens = {token.index: token for item in reversed(self.connections) for token in item.tokens}
        return [tokens[index] for index in sorted(tokens)]

    def list_new_tokens(self, connection: Connection) -> list[Token]:
        """Return the tokens of connection that cannot be a replay of saved ones."""
        if connection.accepted_s is None or connection is self.connections[0]:
            return connection.tokens
        start_s = connection.accepted_s + REPLAY_WINDOW_S
        return [token for token in connection.tokens if token.time_s > start_s]


class Fault(msgspec.Struct):
    name: str
    start_s: float
    end_s: float
    body: dict[str, Any]


class RoundPlan(msgspec.Struct):
    roles: tuple[str, ...]
    """The roles of audit/orders.py, in the order of return."""
    is_store_stale: bool
    """Whether no store member has its current disk from the round's stopped_s to its restored_s."""
    member_indexes: tuple[int, ...] = ()
    """The index of the store member that has each of MEMBER_ROLES."""


class DiskRound(msgspec.Struct):
    start_s: float
    plan: RoundPlan
    node_roles: dict[str, str]
    disks: dict[str, DiskState]
    """By node, in the order of return."""
    stopped_s: float = 0.0
    restored_s: float = 0.0
    stale_health_statuses: list[int] = []
    returned_s: float = 0.0
    """When the last fault of the round ended."""
    recovered_s: float | None = None
    """When all nodes ran, a controller led, all stations were healthy and a new token had arrived."""


class Sample(msgspec.Struct):
    time_s: float
    leaders: list[str]
    stopped_nodes: list[str]
    epoch: int
    migrated_bytes: float
    lateness_p99_ms: float | None
    load_average: float
    served_fingerprints: list[str] = []
    """Of the models that have a lane."""
    host_cpu_cores: float | None = None


class Record(msgspec.Struct):
    started_s: float = 0.0
    killed_s: float = 0.0
    """When the first launcher received SIGKILL."""
    stopped_s: float = 0.0
    """When all processes had exited after that."""
    ramp_s: float = 0.0
    finish_deadline_s: float | None = None
    """When every stream of the load must have finished, if the profile requires that."""
    satellites_per_plane: int = 0
    layer_count: int = 0
    top_k: int = 0
    eos_token_id: int = 0
    has_new_deployment: bool = False
    """Whether the restart has other settings, and so commits new plans."""
    model_sources: dict[str, str] = {}
    """By system_fingerprint."""
    rollout_state: str | None = None
    """At the end of a run with a rollout."""
    streams: list[Stream] = []
    faults: list[Fault] = []
    outage: Fault | None = None
    """The isolation of all satellites after the restart."""
    disk_rounds: list[DiskRound] = []
    has_started_stale: bool = False
    """Whether a launcher became ready with an old disk on every store member."""
    samples: list[Sample] = []
    plans: list[dict[str, Any]] = []
    surviving_pids: list[int] = []
    usage: list[dict[str, Any]] | None = None
    """The keys of GET /usage, after every stream has finished or was deleted."""
    max_client_delay_s: float = 0.0
    """The longest delay of the audit's own event loop."""
    run_errors: list[str] = []
    """The steps of the run that raised an exception."""

    @contextmanager
    def record_errors(self, step: str) -> Iterator[None]:
        """Suppress an exception, so that the remaining steps still run. It fails the audit."""
        try:
            yield
        except Exception as error:
            self.run_errors.append(f"{step}: {error!r}")
            print(f"error in {self.run_errors[-1]}", flush=True)

    def iterate_connections(self) -> Iterator[tuple[Stream, Connection]]:
        return ((stream, connection) for stream in self.streams for connection in stream.connections)
