"""Chooses the streams whose end admits a request (journal/preemption.md).

The owner of a resource runs the search, because only it knows what a request lacks. It then admits the
request and ends the victims in one step. If no set of victims admits the request, nothing ends.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Generic, NamedTuple, TypeVar

from orbitmesh.protocol.streams import StreamError

PREEMPTION_RATIO = 1.2
"""A key is preempted only for one that would still run fewer by this factor, so equal keys are stable."""
MAX_CANDIDATE_COUNT = 64
"""The search for room starts only from this many lowest-ranked streams, which bounds its time."""
MEMORY_RELEASE_DELAY_S = 1.0
"""A request that needs its victims' KV memory opens its runs after this time, when theirs have closed."""
TIER_ERROR = StreamError("overloaded", "A request of a higher service_tier took this seat. Resume later.")
SHARE_ERROR = StreamError(
    "overloaded", "This API key exceeded its fair share while another key was waiting. Resume later."
)

Key = TypeVar("Key")
StreamCounts = Counter[tuple[str, int]]
"""By scope and tier."""


class Contender(NamedTuple):
    scope: str
    tier: int
    weight: float
    admission_time: float = 0.0
    stream_digest: int | None = None
    """Equal in all generations of a stream."""

    @property
    def group(self) -> tuple[str, int]:
        return self.scope, self.tier


def get_preemption_error(victim_tier: int, request_tier: int) -> StreamError:
    return TIER_ERROR if request_tier < victim_tier else SHARE_ERROR


class VictimSearch(Generic[Key]):
    def __init__(
        self, request: Contender, first_tier: int, streams: Mapping[Key, Contender], counts: StreamCounts
    ) -> None:
        """streams hold the resource, and only those from first_tier on may end. counts cover all stations."""
        self._request, self._streams, self._counts = request, streams, counts
        ranks, newer_counts = {}, StreamCounts()
        keys = [key for key in self._select_tiers(streams, first_tier) if self._may_end([key])]
        for key in sorted(keys, key=lambda key: streams[key].admission_time)[::-1]:
            stream = streams[key]
            newer_counts[stream.group] += 1
            share = (counts[stream.group] - newer_counts[stream.group]) / stream.weight
            ranks[key] = self._is_own(stream), stream.tier, share
        self.candidates = sorted(ranks, key=ranks.__getitem__, reverse=True)
        """The request's earlier generation, then by tier, by the key's share and by age, the lowest first."""

    def choose_victims(
        self, admits_request: Callable[[Sequence[Key]], bool], is_near: Callable[[Key, Key], bool]
    ) -> list[Key]:
        """Return the fewest candidates of the lowest tiers whose end admits the request, or an empty list.

        is_near returns whether two streams hold memory on a common satellite.
        """
        for first_tier in sorted({self._streams[key].tier for key in self.candidates}, reverse=True):
            keys = self._select_tiers(self.candidates, first_tier)
            for key in keys[:MAX_CANDIDATE_COUNT]:
                if admits_request([key]):
                    return [key]
            victims: list[Key] = []
            for near_keys in dict.fromkeys(
                tuple(other for other in keys if is_near(key, other)) for key in keys[:MAX_CANDIDATE_COUNT]
            ):
                option = _remove_needless_keys(list(near_keys), admits_request)
                if option and self._may_end(option) and (not victims or len(option) < len(victims)):
                    victims = option
                if len(victims) == 2:
                    break
            if victims:
                return victims
        return []

    def _select_tiers(self, keys: Iterable[Key], first_tier: int) -> list[Key]:
        streams = self._streams
        return [key for key in keys if streams[key].tier >= first_tier or self._is_own(streams[key])]

    def _is_own(self, stream: Contender) -> bool:
        request = self._request
        is_same_stream = request.stream_digest is not None and stream.stream_digest == request.stream_digest
        return is_same_stream and stream.scope == request.scope

    def _may_end(self, keys: Sequence[Key]) -> bool:
        """Compare two keys' shares without the contested slot, as the next admission will."""
        request, counts = self._request, self._counts
        own_share = (PREEMPTION_RATIO * (counts[request.group] + 1) - 1) / request.weight
        groups = [self._streams[key].group for key in keys]
        return all(
            stream.tier > request.tier
            or self._is_own(stream)
            or (counts[stream.group] - groups.count(stream.group)) / stream.weight > own_share
            for stream in map(self._streams.__getitem__, keys)
        )


def _remove_needless_keys(keys: list[Key], admits_request: Callable[[Sequence[Key]], bool]) -> list[Key]:
    """Spare each of keys that the request does not need, the last one first. Return [] if all are too few."""
    if len(keys) < 2 or not admits_request(keys):
        return []
    for key in keys[::-1]:
        others = [other for other in keys if other != key]
        if others and admits_request(others):
            keys = others
    return keys
