"""What a station knows of its background responses, in a table that all its processes can share.

No lock is used. A lost write delays a takeover by one poll, or hides an error until a takeover repeats it.
"""

import time
import zlib
from typing import Any, Protocol

import msgspec

SLOTS_PER_BUCKET = 8
BUCKET_COUNT = 512
SLOT_COUNT = BUCKET_COUNT * SLOTS_PER_BUCKET
MAX_MESSAGE_LENGTH = 400
SLOT_BYTES = 4 * MAX_MESSAGE_LENGTH + 448
"""A character has up to 4 bytes."""


class Position(msgspec.Struct, frozen=True, array_like=True):
    """The state of a stream while it has token_count tokens. Times are by the host's monotonic clock."""

    stream_id: str
    token_count: int
    update_time: float = 0.0
    first_poll_time: float | None = None
    error_code: str | None = None
    """That of the error that ended the station's latest attempt to generate the next token."""
    error_message: str = ""
    is_retried: bool = True


class PositionSlots(Protocol):
    def write_value(self, slot: int, value: Position) -> None: ...

    def decode_value(self, slot: int) -> Position | None: ...


class PrivateSlots(dict[int, Position]):
    """The PositionSlots of a station with one process."""

    def write_value(self, slot: int, value: Position) -> None:
        self[slot] = value

    def decode_value(self, slot: int) -> Position | None:
        return self.get(slot)


class PositionTable:
    """Has each stream's latest position. A full bucket evicts the one that was updated least recently."""

    def __init__(self, slots: PositionSlots) -> None:
        self._slots = slots

    def get_position(self, stream_id: str, token_count: int) -> Position:
        _, stored = self._find_slot(stream_id)
        return stored if stored and stored.token_count == token_count else Position(stream_id, token_count)

    def update_position(self, position: Position, **changes: Any) -> None:
        """Store position with changes, unless its stream is known to have more tokens."""
        slot, stored = self._find_slot(position.stream_id)
        if stored is None or stored.token_count <= position.token_count:
            message = changes.pop("error_message", position.error_message)[:MAX_MESSAGE_LENGTH]
            changes |= {"update_time": time.monotonic(), "error_message": message}
            self._slots.write_value(slot, msgspec.structs.replace(position, **changes))

    def _find_slot(self, stream_id: str) -> tuple[int, Position | None]:
        """Return the stream's slot and position, or the slot to evict and None."""
        first_slot = zlib.crc32(stream_id.encode()) % BUCKET_COUNT * SLOTS_PER_BUCKET
        update_times = {}
        for slot in range(first_slot, first_slot + SLOTS_PER_BUCKET):
            stored = self._slots.decode_value(slot)
            if stored and stored.stream_id == stream_id:
                return slot, stored
            update_times[slot] = stored.update_time if stored else 0.0
        return min(update_times, key=update_times.__getitem__), None
