"""Which satellites already have a new stream's cached rows, and how long the others need to copy them."""

from collections.abc import Iterable
from itertools import takewhile

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.scheduler_messages import SEGMENT_ROW_COUNT, StreamRequirements
from orbitmesh.station.bands.scheduler.row_budget import count_member_layers

HIDDEN_COPY_S = 2.0
"""A copy of up to this time overlaps even a short prefill. Only a longer one makes work go to the rows."""
COPY_WAIT_COST_PER_S = 60.0
"""The cost of a first token that waits for a copy. A long context's slots differ by this much for 5 ms per
token, which adds up to a second over a typical reply."""


def get_ring_copy_time(context: NodeContext, plan: LanePlan, row_count: int) -> float:
    """Return the time in which one link carries row_count positions of a member's layers."""
    return row_count * context.costs.get_transmission_time(
        count_member_layers(plan) * context.costs.kv_row_bytes
    )


def is_copy_hidden(context: NodeContext, plan: LanePlan, row_count: int) -> bool:
    return get_ring_copy_time(context, plan, row_count) <= HIDDEN_COPY_S


def count_common_rows(stream: StreamRequirements, other: StreamRequirements) -> int:
    """Return the rows of the leading segments that both prompts have."""
    pairs = zip(stream.segment_digests, other.segment_digests, strict=False)
    return SEGMENT_ROW_COUNT * sum(1 for _ in takewhile(lambda pair: pair[0] == pair[1], pairs))


def estimate_copy_times(
    context: NodeContext, plan: LanePlan, stream: StreamRequirements, others: Iterable[StreamRequirements]
) -> FloatArray | None:
    """Return each satellite's get_ring_copy_time for the cached rows that it lacks, or None if it is hidden.

    The stream's source has all of them, and the holders of the decoding others have their common segments.
    """
    row_count = stream.count_copied_rows(stream.prefill_count + 1)
    if is_copy_hidden(context, plan, row_count):
        return None
    missing_counts, digests = np.full(len(context.nodes.satellites), row_count), stream.segment_digests
    for other in others:
        if other.ready_holders and digests and other.segment_digests[:1] == digests[:1]:
            missing_count = max(row_count + stream.spread_count - count_common_rows(stream, other), 0)
            for holder in other.ready_holders:
                missing_counts[holder] = min(missing_counts[holder], missing_count)
    missing_counts[list(stream.source_holders)] = 0
    return get_ring_copy_time(context, plan, 1) * missing_counts.astype(np.float64)
