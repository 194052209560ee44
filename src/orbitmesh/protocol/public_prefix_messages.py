"""The message by which stations share the work of keeping public prefixes cached."""

from orbitmesh.protocol.message import Message


class PrefixRefresh(Message):
    """A station repeats this while it refreshes a prefix, so that no other one starts to."""

    prefix_id: str
    model: str
    is_complete: bool
