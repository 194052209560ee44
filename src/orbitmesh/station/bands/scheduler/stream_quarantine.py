"""Finds a stream that makes a scheduler's pass raise, and withholds it from later passes."""

from msgspec.structs import replace

from orbitmesh.protocol.scheduler_messages import StationRequirements, StreamRequirements


class StreamQuarantine:
    """A failed pass blames the streams that were new to it. They return in halves, one half per pass.

    One that fails alone stays withheld until it ends. Its station refuses it if it has no placement.
    """

    def __init__(self) -> None:
        self._streams: dict[int, list[StreamRequirements]] = {}
        """By station, its last complete list."""
        self._changed_keys: set[int] = set()
        """Those whose requirements no pass has completed with."""
        self._trial_keys: list[int] = []
        self._waiting_groups: list[list[int]] = []
        self._withheld_keys: set[int] = set()

    def filter_streams(self, station: int, message: StationRequirements) -> StationRequirements:
        """message is complete. A stream that is the same object as before has not changed."""
        previous = {stream.key: stream for stream in self._streams.get(station, ())}
        self._streams[station] = message.streams
        streams = [stream for stream in message.streams if stream.key not in self._withheld_keys]
        self._changed_keys.update(stream.key for stream in streams if previous.get(stream.key) is not stream)
        return replace(message, streams=streams)

    def record_failure(self) -> None:
        keys = self._trial_keys or sorted(self._changed_keys)
        if len(self._trial_keys) != 1:
            self._waiting_groups += filter(None, (keys[: len(keys) // 2], keys[len(keys) // 2 :]))
        self._withheld_keys.update(keys)
        self._changed_keys, self._trial_keys = set(), []

    def record_success(self) -> bool:
        """Return whether streams were released, which the next pass must be given."""
        self._changed_keys.clear()
        self._trial_keys = self._waiting_groups.pop() if self._waiting_groups else []
        if self._withheld_keys:
            self._withheld_keys.difference_update(self._trial_keys)
            self._withheld_keys &= {stream.key for streams in self._streams.values() for stream in streams}
        return bool(self._trial_keys)
