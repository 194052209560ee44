"""Messages of the prefix index: where cached KV rows are, and how a new station reads the others' indexes."""

from orbitmesh.protocol.decode_messages import Lane
from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.protocol.message import LazyMessage, Message


class StreamLocation(Message):
    """Tells other stations where a stream's KV rows are, in case its client resumes there."""

    stream_id: str
    lane: int
    holders: tuple[tuple[int, ...], ...]
    """By stage."""
    stalled_lanes: tuple[int, ...] = ()
    """The fixed lanes on which generations of the stream have stalled since its last token, latest first."""
    replica: Lane | None = None
    """On bands, the stream's complete replica."""
    run_id: int = 0
    """On bands, the run that is open on holders, or 0. The stream's next generation closes it."""


class PrefillLocation(Message):
    """Replaces the StreamLocation of a stream that has stopped before its lane had the workers' rows."""

    source: RowSource


class PrefillStarted(Message):
    """Tells other stations of a long prefill, for which prompts with the same prefix can wait."""

    stream_id: str
    time: float
    digests: tuple[int, ...]
    """One for each block of the prompt."""
    tier: int


class PrefillQuery(Message):
    stream_id: str


class PrefillState(Message):
    """Answers a PrefillQuery with the finished rows, or with None if the job has closed."""

    stream_id: str
    source: RowSource | None


class CachedPrefixes(Message):
    """Tells other stations which prompts can use a stream's KV rows."""

    location: StreamLocation
    digests: tuple[int, ...]
    """Of prefixes of the stream's token ids, of which the last is that of all its rows."""
    is_running: bool
    superseded_ids: tuple[str, ...]
    """Stopped streams whose rows this one includes."""


class SpreadState(Message):
    """Tells other stations that a prefix is being copied to every satellite, or that this has finished."""

    digests: tuple[int, ...]
    """One for each block of the prefix."""
    is_complete: bool


class ExpireRows(LazyMessage):
    """Tells a holder that another stream includes this one's rows, so that they need not stay cached."""

    stream_id: str


PageCursor = tuple[float, str]
"""An entry's expiry time, on the clock of the station that has it, and its stream id."""


class PrefixPageRequest(Message):
    cursor: PageCursor


class PrefixPage(Message):
    """The entries after cursor, up to next_cursor. An empty page is the last.

    Its next_cursor is END_CURSOR unless the sender is itself still reading (station/prefix_reader.py).
    """

    cursor: PageCursor
    next_cursor: PageCursor
    entries: list[tuple[CachedPrefixes, float]]
    """Each with its remaining lifetime."""


PrefixMessage = (
    StreamLocation
    | PrefillLocation
    | PrefillStarted
    | PrefillQuery
    | PrefillState
    | CachedPrefixes
    | SpreadState
    | ExpireRows
    | PrefixPageRequest
    | PrefixPage
)
