"""The admission queue, which shares the mesh's capacity between API keys (journal/fair-sharing.md).

A key may use all capacity that no other key needs. Free capacity goes to the waiting key that runs the fewest
generations on all stations together. Each count is divided by the weight of the key's account. Within a key,
resumes go first and retries last. All of that applies within a service tier, and a higher tier goes first.
The queue decides which tiers a request may preempt, and the owner of what it lacks chooses the victims.
A flex request gets only capacity that no other request needs, and leaves headroom for the next ones.
A stream that only changes its station keeps its Admission, and is not judged again.
"""

import math
from bisect import insort
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.admission_messages import CapacityShortage, KeyUsage, LimitedScopes, PreemptionRequest
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.public_prefixes import PUBLIC_SCOPE
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import StreamError, StreamRequest
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, NO_TIER, PRIORITY_TIER
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.admissible import Admissible
from orbitmesh.station.admission.preemption import (
    TIER_ERROR,
    Contender,
    StreamCounts,
    VictimSearch,
    get_preemption_error,
)
from orbitmesh.station.admission.refusal_history import RefusalHistory
from orbitmesh.station.admission.station_lock import StationLock

MAX_QUEUE_LENGTH = 64
MAX_QUEUE_TIME_S = 3.0
ROUND_INTERVAL_S = 0.5
"""The time between usage reports, and that for which a request waits before it preempts within its tier."""
SHORTAGE_DELAY_S = 2 * ROUND_INTERVAL_S
"""A request that has waited this long lacks capacity, and does not merely await the scheduler's reply."""
USAGE_TIMEOUT_S = 5.0
LIMIT_CHECK_DELAY_S = 1.5 * ROUND_INTERVAL_S
"""By then, no report counts a stream that ended before an admission."""
MAX_REMEMBERED_REQUEST_COUNT = 256
MAX_FLEX_LOAD = 0.5
"""A flex request starts only below this share of the mesh's capacity, and of its key's max_streams."""
FLEX_PREEMPTION_LOAD = 0.6
"""From this share of the capacity, each other request ends a flex stream. Prefill uses the boards of free
seats, so waiting until none is free would delay first tokens (journal/service-tiers.md)."""
USAGE_UNKNOWN = StreamError("store_unavailable", "The store has not returned this API key's usage. Retry.")


Generation = TypeVar("Generation", bound=Admissible)


@dataclass(eq=False)
class _QueueEntry(Generic[Generation]):
    generation: Generation
    arrival_time: float
    refusal_time: float = math.inf
    """If it is a resume that this station has refused, when that first happened."""
    victim: Generation | None = None
    """It ends once this one is placed, and so leaves it room in the station's congestion window."""

    @property
    def scope(self) -> str:
        return self.generation.request.scope

    @property
    def tier(self) -> int:
        return self.generation.request.tier

    @property
    def rank_in_scope(self) -> tuple[int, bool, bool, float]:
        generation = self.generation
        return -generation.admission, not generation.has_output, generation.is_retry, self.refusal_time

    @property
    def is_flex(self) -> bool:
        return self.tier == FLEX_TIER

    @property
    def is_background(self) -> bool:
        """Whether it only uses free capacity, as flex requests and the refreshes of public prefixes do."""
        return self.is_flex or self.scope == PUBLIC_SCOPE


@dataclass(frozen=True)
class _PeerUsage:
    expiry_time: float
    counts: StreamCounts
    delegated_groups: list[tuple[str, int]]


class AdmissionQueue(Generic[Generation]):
    def __init__(
        self,
        environment: Environment,
        network: Network,
        accounts: AccountTable,
        try_start: Callable[[Generation, bool], bool],
        refuse: Callable[[Generation], None],
        is_window_full: Callable[[Generation], bool],
        get_load: Callable[[], float],
    ) -> None:
        """try_start starts a generation if it gets capacity now. Its second argument waives the window.

        refuse fails a generation that can wait no longer.
        is_window_full returns whether the congestion window would admit one after the end of another.
        get_load returns the used share of the mesh's scarcest resource.
        """
        self._environment = environment
        self._network = network
        self._accounts = accounts
        self._try_start = try_start
        self._refuse = refuse
        self._is_window_full = is_window_full
        self._get_load = get_load
        self._entries: list[_QueueEntry[Generation]] = []
        self._unplaced_entries: list[_QueueEntry[Generation]] = []
        self._running: list[Generation] = []
        """In the order of admission. Stopped generations remain until the next serve_queue."""
        self._peer_usage: dict[int, _PeerUsage] = {}
        self._lock = StationLock(environment, network, self._admit_with_lock)
        self._refusals = RefusalHistory()
        self._limited_until: dict[str, float] = {}
        """By scope, the expiry time of the latest LimitedScopes that named it."""
        self._shortage_until = -math.inf
        """The expiry time of the latest CapacityShortage."""
        self._limit_checks: deque[tuple[float, _QueueEntry[Generation]]] = deque()
        """The placed entries that may have exceeded max_streams, and when to check that."""
        self._handled_request_ids: deque[int] = deque(maxlen=MAX_REMEMBERED_REQUEST_COUNT)
        self._delegations: dict[str, tuple[float, tuple[str, int]]] = {}
        """By id, the expiry time, scope and tier of each stream that another station has yet to report."""
        self._report_time = -math.inf
        self._has_reported_usage = False
        network.subscribe(KeyUsage, self._record_usage)
        network.subscribe(PreemptionRequest, self._handle_preemption)
        network.subscribe(LimitedScopes, self._record_limited_scopes)
        network.subscribe(CapacityShortage, self._record_shortage)

    @property
    def waiting_count(self) -> int:
        return len(self._entries)

    def has_limited_request(self, scope: str) -> bool:
        """Return whether a request of scope waits at any station because of max_streams."""
        is_waiting = scope in self._limited_until or scope in self._list_waiting_scopes()
        return is_waiting and self._is_at_stream_limit(scope, DEFAULT_TIER)

    def has_capacity_shortage(self) -> bool:
        """Return whether a request waits for capacity at any station."""
        return self._environment.now < self._shortage_until

    def submit_generation(self, generation: Generation) -> None:
        """Start generation now or in a later serve_queue, or refuse it within MAX_QUEUE_TIME_S."""
        entry = _QueueEntry(generation, self._environment.now)
        if generation.is_stopped:
            return
        if self._refuse_if_over_quota(generation):
            return
        is_new = not (generation.has_output or generation.request.was_admitted)
        generation.is_retry = is_new and self._refusals.is_retry(generation.request, self._environment.now)
        refusal_time = self._refusals.find_first_refusal(generation.request, self._environment.now)
        if generation.has_output and refusal_time is not None:
            entry.refusal_time = refusal_time
        if self._is_next(entry) and self._try_admission(entry):
            return
        self._entries.append(entry)
        if len(self._entries) > MAX_QUEUE_LENGTH:
            lengths = Counter(entry.scope for entry in self._entries)
            excess = max(
                reversed(self._entries),
                key=lambda entry: (entry.tier, lengths[entry.scope], entry.rank_in_scope),
            )
            self._entries.remove(excess)
            if not excess.generation.is_stopped:
                self._refuse_entry(excess)

    def resubmit_generation(self, generation: Generation, arrival_time: float) -> None:
        """Queue a generation whose capacity another station has taken. It waits as from arrival_time."""
        self._running.remove(generation)
        insort(self._entries, _QueueEntry(generation, arrival_time), key=lambda entry: entry.arrival_time)

    def record_delegation(self, stream_id: str, request: StreamRequest) -> None:
        """Count a stream that another station will generate against max_streams, until that reports it."""
        self._delegations[stream_id] = self._environment.now + 2 * ROUND_INTERVAL_S, _get_group(request)

    def serve_queue(self) -> None:
        """Call several times per ROUND_INTERVAL_S."""
        self._remove_expired_state()
        self._enforce_stream_limits()
        for entry in self._unplaced_entries:
            entry.generation.preemptible_tier = self._get_preemptible_tier(entry)
        if self._entries:
            self._admit_entries(self._count_usage())
            self._refuse_overdue_entries()
        self._report_usage()

    def _refuse_if_over_quota(self, generation: Generation) -> bool:
        error = self._find_quota_error(generation)
        if error and error is not USAGE_UNKNOWN:
            generation.fail(error)
        return generation.is_stopped

    def _find_quota_error(self, generation: Generation) -> StreamError | None:
        """tokens_per_day applies neither to a resume nor to the later choices of an admitted request."""
        account = self._accounts.get_limits(generation.request.scope)
        was_admitted = generation.request.was_admitted or generation.request.choice_index > 0
        if account.tokens_per_day is None or generation.has_output or was_admitted:
            return None
        if self._accounts.daily_token_counts is None:
            return USAGE_UNKNOWN
        remaining_count = account.tokens_per_day - self._accounts.daily_token_counts.get(account.name, 0)
        if (other_count := generation.request.other_choices_token_count) < remaining_count:
            return None
        limit = f"tokens_per_day={account.tokens_per_day}"
        message = (
            f"This API key has {remaining_count} of its {limit} left, and the choices after the first "
            f"can use {other_count}. Lower n or max_tokens, or send fewer prompts."
            if remaining_count > 0
            else f"This API key has reached its {limit}. Retry after 00:00 UTC."
        )
        return StreamError("insufficient_quota", message)

    def _get_limit_share(self, scope: str, tier: int, admission: Admission = Admission.NONE) -> float:
        """Return the share of max_streams that counts against tier. Flex streams yield to the others."""
        if (max_streams := self._accounts.get_limits(scope).max_streams) is None:
            return 0.0
        usage, tiers = self._count_usage(), range(PRIORITY_TIER, max(tier, DEFAULT_TIER) + 1)
        if admission:  # It is itself among the delegated streams, which have all passed the limit once.
            usage.subtract(group for _, group in self._delegations.values())
            usage.subtract(group for peer in self._peer_usage.values() for group in peer.delegated_groups)
        return sum(usage[scope, other] for other in tiers) / max_streams if max_streams else math.inf

    def _is_at_stream_limit(self, scope: str, tier: int) -> bool:
        return self._get_limit_share(scope, tier) >= 1

    def _list_waiting_scopes(self) -> set[str]:
        return {entry.scope for entry in self._entries if not entry.is_flex}

    def _needs_capacity(self, entry: _QueueEntry[Generation]) -> bool:
        """A queued request that its key's own limits hold back would gain nothing from free capacity."""
        is_limited = self._is_at_stream_limit(entry.scope, entry.tier)
        return not (entry.is_background or is_limited or self._find_quota_error(entry.generation))

    def _has_spare_capacity(self, scope: str) -> bool:
        """An unplaced generation is not yet part of the load, so the next flex request waits for it."""
        return not (
            self._unplaced_entries
            or self.has_capacity_shortage()
            or max(self._get_load(), self._get_limit_share(scope, FLEX_TIER)) >= MAX_FLEX_LOAD
            or any(map(self._needs_capacity, self._entries))
        )

    def _refuse_entry(self, entry: _QueueEntry[Generation]) -> None:
        if error := self._find_quota_error(entry.generation):
            entry.generation.fail(error)
        elif self._exceeds_stream_limit(entry):
            max_streams = self._accounts.get_limits(entry.scope).max_streams
            message = f"This API key has reached its max_streams={max_streams}. Retry when one has ended."
            entry.generation.fail(StreamError("rate_limit_exceeded", message))
        else:
            self._refusals.record_refusal(entry.generation.request, self._environment.now)
            self._refuse(entry.generation)

    def _get_rank(
        self, entry: _QueueEntry[Generation], usage: StreamCounts
    ) -> tuple[bool, int, float, tuple[int, bool, bool, float], float]:
        """The entry with the lowest rank is admitted first."""
        share = usage[entry.scope, entry.tier] / self._accounts.get_limits(entry.scope).weight
        is_new_load = entry.generation.admission is not Admission.COMPLETE
        return is_new_load, entry.tier, share, entry.rank_in_scope, entry.arrival_time

    def _is_next(self, entry: _QueueEntry[Generation]) -> bool:
        if not self._entries:
            return True
        usage = self._count_usage()
        rank = self._get_rank(entry, usage)
        return all(rank < self._get_rank(other, usage) for other in self._entries)

    def _exceeds_stream_limit(self, entry: _QueueEntry[Generation]) -> bool:
        """Several stations without a link can pass on a key's last slot at once."""
        admission = entry.generation.admission
        return (
            admission is not Admission.COMPLETE
            and self._get_limit_share(entry.scope, entry.tier, admission) >= 1
        )

    def _is_within_limits(self, entry: _QueueEntry[Generation]) -> bool:
        if entry.is_flex and not (entry.generation.admission or self._has_spare_capacity(entry.scope)):
            return False
        if self._exceeds_stream_limit(entry):
            return False
        return self._accounts.get_limits(entry.scope).max_streams is None or self._lock.try_acquire()

    def _try_admission(self, entry: _QueueEntry[Generation]) -> bool:
        """Return whether entry has left the queue, by starting or by being refused."""
        generation = entry.generation
        if self._find_quota_error(generation):
            return self._refuse_if_over_quota(generation)
        if not (generation.admission is Admission.COMPLETE or self._is_within_limits(entry)):
            return False
        generation.preemptible_tier = self._get_preemptible_tier(entry)
        entry.victim = self._choose_window_victim(generation) if self._is_window_full(generation) else None
        generation.needs_headroom = (
            not (entry.is_background or entry.victim or generation.admission is Admission.COMPLETE)
            and not self._is_at_stream_limit(entry.scope, FLEX_TIER)
            and self._get_load() >= FLEX_PREEMPTION_LOAD
        )
        if not self._try_start(generation, entry.victim is not None):
            return False
        if not generation.is_stopped:
            self._delegations.pop(generation.stream_id, None)
            self._running.append(generation)
            self._unplaced_entries.append(entry)
            self._remove_placed_entries()
        return True

    def _get_preemptible_tier(self, entry: _QueueEntry[Generation]) -> int:
        if entry.is_background:
            return NO_TIER
        return entry.tier + (self._environment.now < entry.arrival_time + ROUND_INTERVAL_S)

    def _describe_generation(self, generation: Generation, admission_index: int) -> Contender:
        request = generation.request
        return Contender(
            request.scope, request.tier, self._accounts.get_limits(request.scope).weight, admission_index
        )

    def _choose_window_victim(self, generation: Generation) -> Generation | None:
        victims = {entry.victim for entry in self._unplaced_entries}
        streams = {
            item: self._describe_generation(item, index)
            for index, item in enumerate(self._running)
            if not (item.is_stopped or item.is_unplaced or item in victims)
        }
        request, counts = self._describe_generation(generation, 0), self._count_usage()
        counts.subtract(_get_group(victim.request) for victim in victims if victim)
        return next(
            iter(VictimSearch(request, generation.preemptible_tier, streams, counts).candidates), None
        )

    def _end_victims(self, entry: _QueueEntry[Generation]) -> None:
        """Call once entry has its capacity. The stations own the congestion window and max_streams."""
        if entry.victim and not entry.victim.is_stopped:
            entry.victim.fail(get_preemption_error(entry.victim.request.tier, entry.tier))
        if not (entry.is_flex or entry.generation.admission is Admission.COMPLETE):
            self._limit_checks.append((self._environment.now + LIMIT_CHECK_DELAY_S, entry))

    def _enforce_stream_limits(self) -> None:
        while self._limit_checks and self._limit_checks[0][0] <= self._environment.now:
            _, entry = self._limit_checks.popleft()
            share = self._get_limit_share(entry.scope, FLEX_TIER, entry.generation.admission)
            if share > 1 and not entry.generation.is_stopped:
                self._preempt_flex_generation(entry.scope)

    def _preempt_flex_generation(self, scope: str) -> None:
        request = PreemptionRequest(scope, self._environment.random.getrandbits(62))
        if self._count_local_usage()[scope, FLEX_TIER]:
            self._handle_preemption(self._environment.node_id, request)
        elif stations := [key for key, peer in self._peer_usage.items() if peer.counts[scope, FLEX_TIER]]:
            station = max(stations, key=lambda key: self._peer_usage[key].counts[scope, FLEX_TIER])
            self._peer_usage[station].counts[scope, FLEX_TIER] -= 1
            self._network.send(station, request)

    def _handle_preemption(self, _source: int, request: PreemptionRequest) -> None:
        if request.request_id in self._handled_request_ids:
            return
        self._handled_request_ids.append(request.request_id)
        for generation in reversed(self._running):
            if _get_group(generation.request) == (request.scope, FLEX_TIER) and not generation.is_stopped:
                generation.fail(TIER_ERROR)
                return

    def _remove_placed_entries(self) -> None:
        placed = {entry for entry in self._unplaced_entries if not entry.generation.is_unplaced}
        for entry in self._unplaced_entries:
            if entry in placed:
                self._end_victims(entry)
                self._refusals.remove_request(entry.generation.request)
            elif entry.generation.is_stopped:
                self._refusals.record_refusal(entry.generation.request, self._environment.now)
        self._unplaced_entries = [
            entry
            for entry in self._unplaced_entries
            if entry not in placed and not entry.generation.is_stopped
        ]

    def _admit_entries(self, usage: StreamCounts) -> None:
        """An entry without capacity blocks only the later entries of its own key."""
        candidates = list(self._entries)
        while candidates:
            entry = min(candidates, key=lambda entry: self._get_rank(entry, usage))
            if entry.generation.is_stopped or self._try_admission(entry):
                usage[entry.scope, entry.tier] += not entry.generation.is_stopped
                self._entries.remove(entry)
                candidates.remove(entry)
            else:
                candidates = [other for other in candidates if other.scope != entry.scope]

    def _admit_with_lock(self) -> None:
        self._admit_entries(self._count_usage())
        usage = self._describe_usage()
        self._has_reported_usage = True
        for process in self._network.list_siblings():
            self._network.send(process, usage)

    def _refuse_overdue_entries(self) -> None:
        """An entry may now overtake others of its key that lack capacity, but no resume."""
        while self._entries and self._environment.now - self._entries[0].arrival_time >= MAX_QUEUE_TIME_S:
            entry = self._entries.pop(0)
            if entry.generation.is_stopped:
                continue
            if self._follows_resume(entry) or not self._try_admission(entry):
                self._refuse_entry(entry)

    def _follows_resume(self, entry: _QueueEntry[Generation]) -> bool:
        return not entry.generation.has_output and any(
            other.generation.has_output and other.scope == entry.scope and other.tier <= entry.tier
            for other in self._entries
        )

    def _count_local_usage(self) -> StreamCounts:
        usage = StreamCounts(_get_group(item.request) for item in self._running if not item.is_stopped)
        usage.update(group for _, group in self._delegations.values())
        return usage

    def _count_usage(self) -> StreamCounts:
        usage = self._count_local_usage()
        for peer in self._peer_usage.values():
            usage.update(peer.counts)
        return usage

    def _describe_usage(self) -> KeyUsage:
        """Without API keys, the only scope is "", and there is nothing to share."""
        counts = [(*group, count) for group, count in self._count_local_usage().items() if group[0]]
        return KeyUsage(counts, [group for _, group in self._delegations.values() if group[0]])

    def _record_usage(self, station: int, message: KeyUsage) -> None:
        counts = StreamCounts({(scope, tier): count for scope, tier, count in message.counts})
        self._peer_usage[station] = _PeerUsage(
            self._environment.now + USAGE_TIMEOUT_S, counts, message.delegated_groups
        )

    def _record_limited_scopes(self, _station: int, message: LimitedScopes) -> None:
        self._limited_until |= dict.fromkeys(message.scopes, self._environment.now + 2 * ROUND_INTERVAL_S)

    def _record_shortage(self, _station: int, _message: CapacityShortage) -> None:
        self._shortage_until = self._environment.now + 2 * ROUND_INTERVAL_S

    def _report_shortage(self) -> None:
        cutoff_time = self._environment.now - SHORTAGE_DELAY_S
        if any(
            entry.arrival_time <= cutoff_time and not entry.is_background for entry in self._unplaced_entries
        ) or any(
            entry.arrival_time <= cutoff_time and self._needs_capacity(entry) for entry in self._entries
        ):
            self._record_shortage(self._environment.node_id, CapacityShortage())
            self._network.send_to_stations(CapacityShortage())

    def _report_usage(self) -> None:
        if self._environment.now < self._report_time:
            return
        self._report_time = self._environment.now + ROUND_INTERVAL_S
        usage = self._describe_usage()
        if usage.counts or self._has_reported_usage:
            self._network.send_to_stations(usage)
        self._has_reported_usage = bool(usage.counts)
        if scopes := sorted(filter(self.has_limited_request, self._list_waiting_scopes())):
            self._network.send_to_stations(LimitedScopes(scopes))
        self._report_shortage()

    def _remove_expired_state(self) -> None:
        now = self._environment.now
        self._running = [generation for generation in self._running if not generation.is_stopped]
        self._entries = [entry for entry in self._entries if not entry.generation.is_stopped]
        self._remove_placed_entries()
        self._peer_usage = {
            station: usage for station, usage in self._peer_usage.items() if usage.expiry_time > now
        }
        self._limited_until = {scope: time for scope, time in self._limited_until.items() if time > now}
        self._delegations = {key: value for key, value in self._delegations.items() if value[0] > now}


def _get_group(request: StreamRequest) -> tuple[str, int]:
    return request.scope, request.tier
