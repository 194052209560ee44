"""What happened to one generation, for `orbitmesh explain`. Nothing is recorded per token."""

from collections import deque
from typing import Literal, get_args

import msgspec

from orbitmesh.protocol.environment import Environment

PhaseName = Literal["queue", "prefill", "copy", "first_pass", "decode"]
EventKind = PhaseName | Literal["lane", "move", "regroup", "epoch", "failover", "restart", "end"]

MAX_EVENT_COUNT = 80
FIRST_EVENT_COUNT = 16
"""A full timeline keeps this many of its first events, and otherwise the latest."""
MAX_DETAIL_BYTES = 160
_PHASE_NAMES = frozenset(get_args(PhaseName))


class TimelineEvent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    time: float
    token_count: int
    """The length of the reply so far."""
    kind: EventKind
    detail: str


class Timeline(msgspec.Struct):
    """One station's part of a stream. Each resume that generates tokens has its own."""

    stream_id: str
    station: int
    prompt_token_count: int
    phase_start_time: float
    phase: str | None = "queue"
    """None after the end."""
    cached_token_count: int = 0
    phase_durations_s: dict[str, float] = {}
    """Without the phase in progress."""
    event_counts: dict[str, int] = {}
    """Also counts the events that a full timeline has dropped."""
    events: list[TimelineEvent] = []


class TimelineRecorder:
    def __init__(
        self,
        environment: Environment,
        stream_id: str,
        prompt_token_count: int,
        changed_recorders: deque["TimelineRecorder"],
    ) -> None:
        self.timeline = Timeline(stream_id, environment.node_id, prompt_token_count, environment.now)
        self._environment = environment
        self._changed_recorders = changed_recorders

    def record_event(self, kind: EventKind, token_count: int, detail: str) -> None:
        timeline, now = self.timeline, self._environment.now
        if timeline.phase is None or (kind == timeline.phase and timeline.events):
            return
        if kind in _PHASE_NAMES or kind == "end":
            durations_s = timeline.phase_durations_s
            durations_s[timeline.phase] = durations_s.get(timeline.phase, 0) + now - timeline.phase_start_time
            timeline.phase, timeline.phase_start_time = None if kind == "end" else kind, now
        timeline.event_counts[kind] = timeline.event_counts.get(kind, 0) + 1
        if len(timeline.events) == MAX_EVENT_COUNT:
            del timeline.events[FIRST_EVENT_COUNT]
        detail = detail.encode()[:MAX_DETAIL_BYTES].decode(errors="ignore")
        timeline.events.append(TimelineEvent(now, token_count, kind, detail))
        self._changed_recorders.append(self)
