"""The messages with which a station that has just started reads the other stations' prefix indexes."""

from orbitmesh.protocol.data_messages import CachedPrefixes
from orbitmesh.protocol.message import Message

PageCursor = tuple[float, str]
"""An entry's expiry time, on the clock of the station that has it, and its stream id."""


class PrefixPageRequest(Message):
    cursor: PageCursor


class PrefixPage(Message):
    """The entries after cursor, up to next_cursor. An empty page is the last."""

    cursor: PageCursor
    next_cursor: PageCursor
    entries: list[tuple[CachedPrefixes, float]]
    """Each with its remaining lifetime."""


PrefixMessage = PrefixPageRequest | PrefixPage
