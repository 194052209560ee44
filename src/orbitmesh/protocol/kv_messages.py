"""Messages that carry KV rows between satellites, in every layout."""

from collections.abc import Container, Iterable

import msgspec

from orbitmesh.protocol.message import LazyMessage, Message
from orbitmesh.scenario.costs import CostModel

MAX_PRIORITY_ROW_COUNT = 4
"""A RowsReply with more rows is a bulk message, and may wait behind other copies."""
RESERVED_REPLY_ROW_COUNT = 512
MIN_TREE_ROW_COUNT = 768
"""The satellites that copy another stream's prefix of this length form a tree by themselves (RowPeers)."""
MIN_SHARED_TREE_ROW_COUNT = 256
"""The same for a prefix that many prompts may copy at once. A shorter one fits an owner's window."""


def count_reserved_rows(context_length: int, row_capacity: int) -> int:
    """Return the KV rows that a stream reserves at context_length. row_capacity is the most it can need."""
    return min(context_length + RESERVED_REPLY_ROW_COUNT, row_capacity)


class RowSource(msgspec.Struct, array_like=True):
    """The satellites that should hold a stream's first row_count KV rows, by layer."""

    stream_id: str
    row_count: int
    holders: dict[int, tuple[int, ...]]
    pending_count: int = 0
    """The number of trailing rows that are not computed yet, and whose token ids are not known."""
    pending_s: float = 0.0
    """The time in which the rows that are not computed yet are expected."""
    may_wait: bool = False
    """Whether a holder that is itself copying or computing these rows replies once it has them."""
    is_shared: bool = False
    """Whether the stream has continued these rows with other tokens, as after a system prompt."""

    @property
    def is_tree_length(self) -> bool:
        return self.row_count >= (MIN_SHARED_TREE_ROW_COUNT if self.is_shared else MIN_TREE_ROW_COUNT)

    @property
    def awaits_prefill(self) -> bool:
        """Whether a prefill is still computing the last of these rows."""
        return self.may_wait and self.pending_s > 0

    def select_layers(self, layers: Iterable[int]) -> "RowSource":
        """Return the source of some layers. The first two holders take turns by layer, to spread the copy."""
        holders = {}
        for layer in layers:
            keys = self.holders[layer]
            holders[layer] = (*keys[1::-1], *keys[2:]) if layer % 2 else keys
        return RowSource(self.stream_id, self.row_count, holders, is_shared=self.is_shared)

    def exclude_holders(self, satellites: Container[int]) -> "RowSource":
        """Return this source without satellites. A layer may then have no holder."""
        holders = {
            layer: tuple(key for key in keys if key not in satellites) for layer, keys in self.holders.items()
        }
        return RowSource(self.stream_id, self.row_count, holders, is_shared=self.is_shared)


class Mirror(LazyMessage):
    """KV rows that a member computed alone, by layer."""

    run_id: int
    position: int
    token_ids: tuple[int, ...]
    rows: dict[int, bytes]
    is_stage_finished: bool
    next_turn: int

    def get_extra_bytes(self, costs: CostModel) -> int:
        full_size = len(self.token_ids) * costs.kv_row_bytes
        return sum(full_size - len(data) for data in self.rows.values())


class RowRange(msgspec.Struct, array_like=True, gc=False):
    request_id: int
    layer: int
    first_row: int
    end_row: int
    digest_row_count: int
    """If it is below end_row, the rows are pending and the holder replies once it has all of them."""
    chain_digest: bytes
    """Identifies the model, the scope and the first digest_row_count token ids."""
    is_probe: bool = False
    """Set for one row after a timeout. Its reply is never bulk, and so passes a congested route."""


class PrefixName(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The last whole page of another stream's rows. Any stream that has this page may serve them."""

    page_index: int
    digest: bytes


class RowsRequest(LazyMessage):
    """Asks for one RowsReply per range, and one RowsRefusal for all the ranges that the holder lacks."""

    stream_id: str
    ranges: list[RowRange]
    may_wait: bool = False
    """As in RowSource."""
    awaits_prefill: bool = False
    """Whether a prefill is still computing these rows. Their owner may not even have its plan yet."""
    earlier_senders: tuple[int, ...] = ()
    """If former owners of the layers have forwarded the request: the requester, then all but the last one."""
    prefix: PrefixName | None = None
    copied_layers: tuple[int, ...] = ()
    """In the first request of a long copy of prefix, all its layers. The holder may then send RowPeers."""
    is_multipath: bool = False
    """Whether the replies go around congested links. The copies of a tree all start at a few satellites."""


class RowsReply(Message):
    """As many of the requested rows as the holder has."""

    request_id: int
    row_count: int
    rows: bytes
    token_ids: tuple[int, ...] = ()
    """The token ids of pending rows."""

    def get_extra_bytes(self, costs: CostModel) -> int:
        return self.row_count * costs.kv_row_bytes - len(self.rows)


class RowsRefusal(Message):
    """The holder has no row of these ranges, and so no later row of their layers."""

    request_ids: list[int]
    has_stream: bool


class RowPeers(Message):
    """Names the satellites that make the same copy as the receiver, and are nearer to the sender."""

    prefix: PrefixName
    copied_layers: tuple[int, ...]
    peers: list[int]


KvMessage = Mirror | RowsRequest | RowsReply | RowsRefusal | RowPeers
