"""Messages with which stations serve the same streams."""

from enum import IntEnum

from orbitmesh.protocol.message import Message
from orbitmesh.protocol.streams import StreamError


class Admission(IntEnum):
    """What a stream was granted. Its next generation keeps that, unless a refusal has ended the last one."""

    NONE = 0
    WITHIN_LIMITS = 1
    """It has passed the conditions of its tier, and counts against its API key's max_streams."""
    COMPLETE = 2
    """It has also had capacity, so its next generation adds no load."""


class StreamClaims(Message):
    """Tells other stations of streams that the sender serves. Each claim expires unless it is repeated."""

    saved_counts: dict[str, int | None]
    """By stream id, the saved tokens if the sender generates it, and None if it waits for another station."""


class SavedTokens(Message):
    """Renews the sender's claim after a save, and replaces the read of each follower."""

    stream_id: str
    saved_count: int
    last_values: list[bytes]
    """The stored values of the new tokens and of their predecessor, if any. Empty if they are too large."""


class StreamRelease(Message):
    """Withdraws one of the sender's StreamClaims."""

    stream_id: str
    error: StreamError | None
    """The error that ended the sender's generation, if any."""
    expects_reconnect: bool = False
    """The sender followed the stream for a client that will probably resume it."""


class GenerationOfferQuery(Message):
    """From a station without a link to all others, repeatedly."""


class GenerationOffer(Message):
    """The reply of a station that can generate."""

    running_count: int


class GenerationRequest(Message):
    """Asks for the generation of a saved stream. The receiver's claim or StreamRelease is the reply."""

    stream_id: str
    admission: Admission


class GenerationAdmitted(Message):
    """Tells a stream's followers that its generation has capacity."""

    stream_id: str


class GenerationProgress(Message):
    """Tells a stream's followers that its generation has advanced toward the first token."""

    stream_id: str


class IdleTimeouts(Message):
    """How long a stream's later generations may continue without a client."""

    stream_id: str
    contended_s: float
    """Applies while a request waits for the generation's capacity."""
    max_s: float


class ClockReading(Message):
    """A station's wall clock, for the other stations."""

    wall_time: float


StreamMessage = (
    StreamClaims
    | SavedTokens
    | StreamRelease
    | GenerationOfferQuery
    | GenerationOffer
    | GenerationRequest
    | GenerationAdmitted
    | GenerationProgress
    | IdleTimeouts
    | ClockReading
)
