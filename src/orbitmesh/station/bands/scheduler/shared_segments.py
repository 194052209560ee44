"""The scheduler's account of the pages that streams share on a satellite, in segments of their prompts."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.protocol.scheduler_messages import SEGMENT_ROW_COUNT


@dataclass
class _Segment:
    layer_counts: Counter[int] = field(default_factory=Counter)
    """By satellite, the sum over the streams that pin the segment there."""
    holders: set[int] = field(default_factory=set)
    """The satellites on which it counts in all layers of their ring."""


class SharedSegments:
    """Two workers' layers on one satellite count as different ones, so the account is never too low."""

    def __init__(self, ring_layer_count: int, satellite_count: int) -> None:
        self._ring_layer_count = ring_layer_count
        self._satellite_count = satellite_count
        self._segments: dict[int, _Segment] = {}
        """By digest."""

    def add_layers(self, digests: tuple[int, ...], satellite: int, layer_count: int) -> int:
        """Pin the segments in layer_count more layers, or fewer if negative. Return the change in rows."""
        limit, change = self._ring_layer_count, 0
        for digest in digests if layer_count else ():
            if (segment := self._segments.get(digest)) is None:
                segment = self._segments[digest] = _Segment()
            previous_count = segment.layer_counts.pop(satellite, 0)
            count = previous_count + layer_count
            change += min(count, limit) - min(previous_count, limit)
            if count >= limit:
                segment.holders.add(satellite)
            else:
                segment.holders.discard(satellite)
            if count:
                segment.layer_counts[satellite] = count
            elif not segment.layer_counts:
                del self._segments[digest]
        return change * SEGMENT_ROW_COUNT

    def count_rows(self, digests: tuple[int, ...]) -> IntArray:
        """Return, by satellite, the leading rows of a prompt with digests that cost no more memory there."""
        counts, holder_count = np.zeros(self._satellite_count, np.int64), 0
        # A holder of one segment has all earlier ones, so most segments add no satellite.
        for index, digest in reversed(list(enumerate(digests))):
            if (segment := self._segments.get(digest)) and len(segment.holders) > holder_count:
                holders, holder_count = np.fromiter(segment.holders, np.int64), len(segment.holders)
                counts[holders] = np.maximum(counts[holders], (index + 1) * SEGMENT_ROW_COUNT)
        return counts

    def count_satellite_rows(self, digests: tuple[int, ...], satellite: int) -> int:
        """Return count_rows(digests)[satellite]."""
        segments = map(self._segments.get, digests)
        return SEGMENT_ROW_COUNT * sum(satellite in segment.holders for segment in segments if segment)
