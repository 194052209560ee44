"""Messages with which stations serve the same streams."""

from orbitmesh.protocol.message import Message
from orbitmesh.protocol.streams import StreamError


class StreamClaims(Message):
    """Tells other stations of streams that the sender serves. Each claim expires unless it is repeated."""

    saved_counts: dict[str, int | None]
    """By stream id, the saved tokens if the sender generates it, and None if it waits for another station."""


class StreamRelease(Message):
    """Withdraws one of the sender's StreamClaims."""

    stream_id: str
    error: StreamError | None
    """The error that ended the sender's generation, if any."""


class GenerationOfferQuery(Message):
    """From a station without a link to all others, repeatedly."""


class GenerationOffer(Message):
    """The reply of a station that can generate."""

    running_count: int


class GenerationRequest(Message):
    """Asks for the generation of a saved stream. The receiver's claim or StreamRelease is the reply."""

    stream_id: str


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
    | StreamRelease
    | GenerationOfferQuery
    | GenerationOffer
    | GenerationRequest
    | GenerationAdmitted
    | GenerationProgress
    | IdleTimeouts
    | ClockReading
)
