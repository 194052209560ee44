"""What admission needs to know of a generation."""

from typing import Protocol

from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import StreamError, StreamRequest


class Admissible(Protocol):
    stream_id: str
    admission: Admission
    preemptible_tier: int
    needs_headroom: bool
    is_retry: bool

    @property
    def request(self) -> StreamRequest: ...

    @property
    def has_output(self) -> bool:
        """Whether this is a resume, which precedes its key's new requests."""

    @property
    def is_stopped(self) -> bool: ...

    @property
    def is_unplaced(self) -> bool:
        """Whether it has started, and still waits for a scheduler to find capacity."""

    def fail(self, error: StreamError) -> None:
        """Stop, release the capacity, and report the error to the client."""
