"""Turns a station's requirements into changes for one scheduler, and those back into complete lists."""

from collections.abc import Iterable
from random import Random

from orbitmesh.protocol.scheduler_messages import CompleteListRequest, StationRequirements, StreamRequirements

MAX_REORDERED_COUNT = 1 << 32
"""A sequence number that is further below the latest one is from a restarted station."""


class RequirementEncoder:
    def __init__(self, random: Random, cell: int = 0) -> None:
        self._cell = cell
        self._sequence_number = self._complete_number = random.getrandbits(62)
        self._needs_complete_list = True
        self._streams: dict[int, StreamRequirements] = {}

    def record_request(self, request: CompleteListRequest) -> None:
        """A request that has crossed a complete list needs no other."""
        number = request.sequence_number
        self._needs_complete_list |= number is None or number >= self._complete_number

    def create_message(
        self,
        streams: Iterable[StreamRequirements],
        ended_keys: Iterable[int],
        suspects: tuple[int, ...],
        lateness_s: float,
    ) -> StationRequirements:
        """streams has at least those that have changed since the previous call."""
        changed = [stream for stream in streams if stream != self._streams.get(stream.key)]
        self._streams.update((stream.key, stream) for stream in changed)
        removed_keys = tuple(key for key in ended_keys if self._streams.pop(key, None))
        self._sequence_number = number = self._sequence_number + 1
        if not self._needs_complete_list:
            return StationRequirements(changed, suspects, lateness_s, number, removed_keys, self._cell)
        self._needs_complete_list, self._complete_number = False, number
        return StationRequirements(
            list(self._streams.values()), suspects, lateness_s, number, None, self._cell
        )


class RequirementDecoder:
    def __init__(self) -> None:
        self._has_gap = True
        self._sequence_number = -1
        self._streams: dict[int, StreamRequirements] = {}
        self._suspects: set[int] = set()
        self._lateness_s = 0.0
        self._is_congested = False

    def record_message(self, message: StationRequirements) -> CompleteListRequest | None:
        """Return the request to send after a gap. Later changes still apply, as each is a whole stream."""
        if 0 <= self._sequence_number - message.sequence_number < MAX_REORDERED_COUNT:
            return None
        if message.ended_keys is None:
            self._streams, self._has_gap = {}, False
        else:
            self._has_gap |= message.sequence_number != self._sequence_number + 1
        self._sequence_number, self._lateness_s = message.sequence_number, message.lateness_s
        self._is_congested = message.is_congested
        self._suspects.update(message.suspects)
        self._streams.update((stream.key, stream) for stream in message.streams)
        for key in message.ended_keys or ():
            self._streams.pop(key, None)
        return CompleteListRequest(self._sequence_number, message.cell) if self._has_gap else None

    def take_requirements(self) -> StationRequirements:
        """Return all streams, and the suspects since the previous call."""
        suspects, self._suspects = tuple(sorted(self._suspects)), set()
        return StationRequirements(
            list(self._streams.values()), suspects, self._lateness_s, is_congested=self._is_congested
        )
