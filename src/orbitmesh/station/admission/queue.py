"""The admission queue, which shares the mesh's capacity between API keys (journal/fair-sharing.md).

A key may use all capacity that no other key needs. Free capacity goes to the waiting key that runs the fewest
generations on all stations together. If none becomes free, the key that runs the most loses its newest one.
Each count is divided by the weight of the key's account. Within a key, resumes go first and retries last.
All of that applies within a service tier. A higher tier goes first, and takes the seats of lower ones.
A flex request gets only capacity that no other request needs, and leaves headroom for the next ones.
A stream that only changes its station keeps its Admission, and is not judged again.
"""

import math
from bisect import insort
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.admission_messages import CapacityShortage, KeyUsage, LimitedScopes, PreemptionRequest
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import StreamError
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, PRIORITY_TIER
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.admissible import Admissible
from orbitmesh.station.admission.refusal_history import RefusalHistory
from orbitmesh.station.admission.station_lock import StationLock
from orbitmesh.station.admission.tier_preemption import TierPreemption

MAX_QUEUE_LENGTH = 64
MAX_QUEUE_TIME_S = 3.0
ROUND_INTERVAL_S = 0.5
"""The time between usage reports, and between rounds of preemption. It exceeds a round trip."""
SHORTAGE_DELAY_S = 2 * ROUND_INTERVAL_S
"""A request that has waited this long lacks capacity, and does not merely await the scheduler's reply."""
USAGE_TIMEOUT_S = 5.0
PREEMPTION_RATIO = 1.2
"""A key is preempted only for one that would still run fewer by this factor, so equal keys are stable."""
CLAIM_TIMEOUT_S = 10.0
MAX_FLEX_LOAD = 0.5
"""A flex request starts only below this share of the mesh's capacity, and of its key's max_streams."""
FLEX_PREEMPTION_LOAD = 0.6
"""From this share of the capacity, each other request ends a flex stream. Prefill uses the boards of free
seats, so waiting until none is free would delay first tokens (journal/service-tiers.md)."""
PREEMPTED_MESSAGE = "This API key exceeded its fair share while another key was waiting. Resume later."
USAGE_UNKNOWN = StreamError("store_unavailable", "The store has not returned this API key's usage. Retry.")


Generation = TypeVar("Generation", bound=Admissible)


@dataclass(eq=False)
class _QueueEntry(Generic[Generation]):
    generation: Generation
    arrival_time: float
    preemption_time: float = field(init=False)
    """The earliest time of the next preemptions for this entry."""
    preemption_count: int = 1
    """Their number. It doubles each round, because the size of the shortfall is unknown."""
    seat_request_time: float = -math.inf
    """The earliest time of its next preemption of a lower tier."""

    def __post_init__(self) -> None:
        self.preemption_time = self.arrival_time + ROUND_INTERVAL_S

    @property
    def scope(self) -> str:
        return self.generation.request.scope

    @property
    def tier(self) -> int:
        return self.generation.request.tier

    @property
    def rank_in_scope(self) -> tuple[int, bool, bool]:
        return -self.generation.admission, not self.generation.has_output, self.generation.is_retry

    @property
    def is_flex(self) -> bool:
        return self.tier == FLEX_TIER


@dataclass(frozen=True)
class _PeerUsage:
    expiry_time: float
    running_counts: Counter[str]
    placed_counts: Counter[str]


class AdmissionQueue(Generic[Generation]):
    def __init__(
        self,
        environment: Environment,
        network: Network,
        accounts: AccountTable,
        try_start: Callable[[Generation], bool],
        refuse: Callable[[Generation], None],
        lacks_capacity: Callable[[Generation], bool],
        get_load: Callable[[], float],
    ) -> None:
        """try_start starts a generation if it has capacity now. refuse fails one that can wait no longer.

        lacks_capacity returns whether a generation waits for capacity that any preemption would free.
        get_load returns the used share of the mesh's scarcest resource.
        """
        self._environment = environment
        self._network = network
        self._accounts = accounts
        self._try_start = try_start
        self._refuse = refuse
        self._lacks_capacity = lacks_capacity
        self._get_load = get_load
        self._entries: list[_QueueEntry[Generation]] = []
        self._unplaced_entries: list[_QueueEntry[Generation]] = []
        self._running: list[Generation] = []
        """In the order of admission. Stopped generations remain until the next serve_queue."""
        self._peer_usage: dict[int, _PeerUsage] = {}
        self._tiers = TierPreemption(environment, network, ROUND_INTERVAL_S)
        self._lock = StationLock(environment, network, self._admit_with_lock)
        self._refusals = RefusalHistory()
        self._deferred_until: dict[tuple[str, int], float] = {}
        """By scope and tier."""
        self._limited_until: dict[str, float] = {}
        """By scope, the expiry time of the latest LimitedScopes that named it."""
        self._shortage_until = -math.inf
        """The expiry time of the latest CapacityShortage."""
        self._claims: deque[tuple[float, _QueueEntry[Generation]]] = deque()
        """The expiry time and the beneficiary of each preemption that has not led to an admission.

        Each counts as a running generation, so a request that never fits takes at most its key's share.
        """
        self._delegations: dict[str, tuple[float, str]] = {}
        """By id, the expiry time and the scope of each stream that another station has yet to report."""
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
        return is_waiting and self._is_at_stream_limit(scope)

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
        if entry.tier == PRIORITY_TIER:
            entry.seat_request_time = self._tiers.request_candidates()
        if self._is_next(entry) and self._try_admission(entry):
            if entry.tier == PRIORITY_TIER and entry in self._unplaced_entries:
                self._request_seats()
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
        self._tiers.remove_generation(generation)
        insort(self._entries, _QueueEntry(generation, arrival_time), key=lambda entry: entry.arrival_time)

    def record_delegation(self, stream_id: str, scope: str) -> None:
        """Count a stream that another station will generate against max_streams, until that reports it."""
        self._delegations[stream_id] = self._environment.now + 2 * ROUND_INTERVAL_S, scope

    def serve_queue(self, may_preempt: bool) -> None:
        """Call several times per ROUND_INTERVAL_S. may_preempt is false if free capacity would not help."""
        self._remove_expired_state()
        if self._entries:
            self._admit_entries(self._count_usage())
            self._refuse_overdue_entries()
        if may_preempt:
            self._request_seats()
        entries = self._entries + self._unplaced_entries
        if may_preempt and any(self._environment.now >= entry.preemption_time for entry in entries):
            self._request_preemptions()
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
        if self._accounts.daily_token_counts.get(account.name, 0) < account.tokens_per_day:
            return None
        message = (
            f"This API key has reached its tokens_per_day={account.tokens_per_day}. Retry after 00:00 UTC."
        )
        return StreamError("insufficient_quota", message)

    def _is_at_stream_limit(self, scope: str) -> bool:
        max_streams = self._accounts.get_limits(scope).max_streams
        return max_streams is not None and self._count_usage()[scope] >= max_streams

    def _list_waiting_scopes(self) -> set[str]:
        return {entry.scope for entry in self._entries if not entry.is_flex}

    def _needs_capacity(self, entry: _QueueEntry[Generation]) -> bool:
        """A queued request that its key's own limits hold back would gain nothing from free capacity."""
        is_limited = self._is_at_stream_limit(entry.scope) or self._find_quota_error(entry.generation)
        return not (entry.is_flex or is_limited)

    def _has_spare_capacity(self, scope: str) -> bool:
        """An unplaced generation is not yet part of the load, so the next flex request waits for it."""
        max_streams = self._accounts.get_limits(scope).max_streams or math.inf
        return not (
            self._unplaced_entries
            or self.has_capacity_shortage()
            or max(self._get_load(), self._count_usage()[scope] / max_streams) >= MAX_FLEX_LOAD
            or any(map(self._needs_capacity, self._entries))
        )

    def _refuse_entry(self, entry: _QueueEntry[Generation]) -> None:
        if error := self._find_quota_error(entry.generation):
            entry.generation.fail(error)
        elif self._is_at_stream_limit(entry.scope) and not entry.generation.admission:
            max_streams = self._accounts.get_limits(entry.scope).max_streams
            message = f"This API key has reached its max_streams={max_streams}. Retry when one has ended."
            entry.generation.fail(StreamError("rate_limit_exceeded", message))
        else:
            self._refusals.record_refusal(entry.generation.request, self._environment.now)
            self._refuse(entry.generation)

    def _get_share(self, scope: str, generation_count: float) -> float:
        return generation_count / self._accounts.get_limits(scope).weight

    def _get_rank(
        self, entry: _QueueEntry[Generation], usage: Counter[str]
    ) -> tuple[bool, int, float, tuple[int, bool, bool], float]:
        """The entry with the lowest rank is admitted first."""
        share = self._get_share(entry.scope, usage[entry.scope])
        is_new_load = entry.generation.admission is not Admission.COMPLETE
        return is_new_load, entry.tier, share, entry.rank_in_scope, entry.arrival_time

    def _is_next(self, entry: _QueueEntry[Generation]) -> bool:
        if not self._entries:
            return True
        usage = self._count_usage()
        rank = self._get_rank(entry, usage)
        return all(rank < self._get_rank(other, usage) for other in self._entries)

    def _is_within_limits(self, entry: _QueueEntry[Generation]) -> bool:
        if entry.is_flex and not self._has_spare_capacity(entry.scope):
            return False
        is_deferred = self._environment.now < self._deferred_until.get((entry.scope, entry.tier), -math.inf)
        if is_deferred or self._tiers.is_deferred(entry.tier) or self._is_at_stream_limit(entry.scope):
            return False
        return self._accounts.get_limits(entry.scope).max_streams is None or self._lock.try_acquire()

    def _try_admission(self, entry: _QueueEntry[Generation]) -> bool:
        """Return whether entry has left the queue, by starting or by being refused."""
        if self._find_quota_error(entry.generation):
            return self._refuse_if_over_quota(entry.generation)
        if not (
            (entry.generation.admission or self._is_within_limits(entry))
            and self._try_start(entry.generation)
        ):
            return False
        if entry.generation.is_stopped:
            return True
        self._delegations.pop(entry.generation.stream_id, None)
        self._running.append(entry.generation)
        self._tiers.record_admission(entry.generation)
        if not (
            entry.is_flex
            or entry.generation.has_taken_seat
            or entry.generation.admission is Admission.COMPLETE
        ):
            station = self._tiers.find_station(DEFAULT_TIER)
            if station is not None and self._get_load() >= FLEX_PREEMPTION_LOAD:
                self._request_seat(entry, station, DEFAULT_TIER)
        self._unplaced_entries.append(entry)
        self._remove_placed_entries()
        return True

    def _remove_placed_entries(self) -> None:
        placed = {entry for entry in self._unplaced_entries if not entry.generation.is_unplaced}
        self._claims = deque(claim for claim in self._claims if claim[1] not in placed)
        for entry in self._unplaced_entries:
            if entry in placed:
                self._refusals.remove_request(entry.generation.request)
            elif entry.generation.is_stopped:
                self._refusals.record_refusal(entry.generation.request, self._environment.now)
        self._unplaced_entries = [
            entry
            for entry in self._unplaced_entries
            if entry not in placed and not entry.generation.is_stopped
        ]

    def _admit_entries(self, usage: Counter[str]) -> None:
        """An entry without capacity blocks only the later entries of its own key."""
        candidates = list(self._entries)
        while candidates:
            entry = min(candidates, key=lambda entry: self._get_rank(entry, usage))
            if entry.generation.is_stopped or self._try_admission(entry):
                usage[entry.scope] += not entry.generation.is_stopped
                self._entries.remove(entry)
                candidates.remove(entry)
            else:
                candidates = [other for other in candidates if other.scope != entry.scope]

    def _admit_with_lock(self) -> None:
        self._admit_entries(self._count_usage())
        usage = KeyUsage(dict(self._count_local_usage()), dict(self._count_placed_generations()))
        self._has_reported_usage = True
        for process in self._network.list_siblings():
            self._network.send(process, usage)

    def _refuse_overdue_entries(self) -> None:
        while self._entries and self._environment.now - self._entries[0].arrival_time >= MAX_QUEUE_TIME_S:
            entry = self._entries.pop(0)
            if not (entry.generation.is_stopped or self._try_admission(entry)):
                self._refuse_entry(entry)

    def _request_seats(self) -> None:
        """Each request that lacks capacity ends one generation of a lower tier per round."""
        now = self._environment.now
        for tier in (PRIORITY_TIER, DEFAULT_TIER):
            for entry in self._unplaced_entries + self._entries:
                if entry.tier != tier or now < entry.seat_request_time or entry.generation.is_stopped:
                    continue
                if (station := self._tiers.find_station(tier)) is None:
                    break
                is_eligible = entry in self._unplaced_entries or self._needs_capacity(entry)
                if is_eligible and self._lacks_capacity(entry.generation):
                    entry.generation.has_taken_seat = True
                    self._request_seat(entry, station, tier)
                    if entry in self._entries and self._try_admission(entry):
                        self._entries.remove(entry)

    def _request_seat(self, entry: _QueueEntry[Generation], station: int, tier: int) -> None:
        """Have station end its newest generation below tier."""
        entry.seat_request_time = entry.preemption_time = self._environment.now + ROUND_INTERVAL_S
        self._tiers.request_seat(station, tier)

    def _request_preemptions(self) -> None:
        """Only placed generations count here, because the others hold no capacity."""
        now, usage = self._environment.now, self._count_placed_generations()
        for peer in self._peer_usage.values():
            usage.update(peer.placed_counts)
        claim_counts = Counter(entry.scope for _, entry in self._claims)
        for entry in sorted(
            self._entries + self._unplaced_entries, key=lambda entry: self._get_rank(entry, usage)
        ):
            if now < entry.preemption_time or not usage.keys() - {entry.scope}:
                continue
            if entry.is_flex or self._find_quota_error(entry.generation):
                continue
            is_full = self._lacks_capacity(entry.generation)
            scopes = [scope for scope in usage if is_full or scope in entry.generation.blocking_scopes]
            if not scopes:
                continue
            max_streams = self._accounts.get_limits(entry.scope).max_streams or math.inf
            for _ in range(entry.preemption_count):
                scope = max(scopes, key=lambda scope: self._get_share(scope, usage[scope] - 1))
                next_count = usage[entry.scope] + claim_counts[entry.scope] + 1
                if next_count > max_streams or not self._may_preempt(
                    scope, usage[scope], entry.scope, next_count
                ):
                    break
                self._claims.append((now + CLAIM_TIMEOUT_S, entry))
                claim_counts[entry.scope] += 1
                usage[scope] -= 1
                self._preempt_generation(scope, entry)
            entry.preemption_time = now + ROUND_INTERVAL_S
            entry.preemption_count *= 2

    def _may_preempt(self, scope: str, running_count: int, waiting_scope: str, next_count: int) -> bool:
        """Compare the two keys' ranks without the contested generation, as the next admission will."""
        waiting_share = self._get_share(waiting_scope, PREEMPTION_RATIO * next_count - 1)
        return self._get_share(scope, running_count - 1) > waiting_share

    def _preempt_generation(self, scope: str, entry: _QueueEntry[Generation]) -> None:
        """Prefer a generation of this station, because the exhausted capacity may be the station's own."""
        station, counts = self._environment.node_id, self._count_placed_generations()
        if not counts[scope] and self._peer_usage:
            station = max(self._peer_usage, key=lambda peer: self._peer_usage[peer].placed_counts[scope])
            counts = self._peer_usage[station].placed_counts
        request = PreemptionRequest(scope, entry.scope, station, counts[scope], entry.tier)
        counts[scope] -= 1
        self._network.send_to_stations(request)
        self._handle_preemption(self._environment.node_id, request)

    def _handle_preemption(self, _source: int, request: PreemptionRequest) -> None:
        usage = self._count_usage()
        waiting_share = self._get_share(request.waiting_scope, usage[request.waiting_scope])
        heavier_scopes = [
            scope for scope, count in usage.items() if self._get_share(scope, count) > waiting_share
        ]
        for scope in (request.scope, *heavier_scopes):
            for tier in range(max(request.tier, PRIORITY_TIER), FLEX_TIER + 1):
                self._deferred_until[scope, tier] = self._environment.now + 2 * ROUND_INTERVAL_S
        if request.station != self._environment.node_id:
            return
        generations = [
            item for item in self._list_placed_generations() if item.request.scope == request.scope
        ]
        if len(generations) >= request.observed_count > 0:
            generation = max(reversed(generations), key=lambda item: item.request.tier)
            if generation.request.tier >= request.tier:
                generation.fail(StreamError("overloaded", PREEMPTED_MESSAGE))

    def _list_placed_generations(self) -> list[Generation]:
        return [item for item in self._running if not (item.is_stopped or item.is_unplaced)]

    def _count_placed_generations(self) -> Counter[str]:
        return Counter(generation.request.scope for generation in self._list_placed_generations())

    def _count_local_usage(self) -> Counter[str]:
        usage = Counter(generation.request.scope for generation in self._running if not generation.is_stopped)
        usage.update(scope for _, scope in self._delegations.values())
        return usage

    def _count_usage(self) -> Counter[str]:
        usage = self._count_local_usage()
        for peer in self._peer_usage.values():
            usage.update(peer.running_counts)
        return usage

    def _record_usage(self, station: int, message: KeyUsage) -> None:
        self._peer_usage[station] = _PeerUsage(
            self._environment.now + USAGE_TIMEOUT_S,
            Counter(message.running_counts),
            Counter(message.placed_counts),
        )

    def _record_limited_scopes(self, _station: int, message: LimitedScopes) -> None:
        self._limited_until |= dict.fromkeys(message.scopes, self._environment.now + 2 * ROUND_INTERVAL_S)

    def _record_shortage(self, _station: int, _message: CapacityShortage) -> None:
        self._shortage_until = self._environment.now + 2 * ROUND_INTERVAL_S

    def _report_shortage(self) -> None:
        cutoff_time = self._environment.now - SHORTAGE_DELAY_S
        if any(
            entry.arrival_time <= cutoff_time and not entry.is_flex for entry in self._unplaced_entries
        ) or any(
            entry.arrival_time <= cutoff_time and self._needs_capacity(entry) for entry in self._entries
        ):
            self._record_shortage(self._environment.node_id, CapacityShortage())
            self._network.send_to_stations(CapacityShortage())

    def _report_usage(self) -> None:
        if self._environment.now < self._report_time:
            return
        self._report_time = self._environment.now + ROUND_INTERVAL_S
        counts = self._count_local_usage()
        del counts[""]  # Without API keys, this is the only scope, and there is nothing to share.
        if counts or self._has_reported_usage:
            self._network.send_to_stations(KeyUsage(dict(counts), dict(self._count_placed_generations())))
        self._has_reported_usage = bool(counts)
        if scopes := sorted(filter(self._is_at_stream_limit, self._list_waiting_scopes())):
            self._network.send_to_stations(LimitedScopes(scopes))
        self._report_shortage()
        self._tiers.report_candidates()

    def _remove_expired_state(self) -> None:
        now = self._environment.now
        for generation in [generation for generation in self._running if generation.is_stopped]:
            self._running.remove(generation)
            self._tiers.remove_generation(generation)
        self._entries = [entry for entry in self._entries if not entry.generation.is_stopped]
        self._remove_placed_entries()
        self._peer_usage = {
            station: usage for station, usage in self._peer_usage.items() if usage.expiry_time > now
        }
        self._deferred_until = {key: time for key, time in self._deferred_until.items() if time > now}
        self._limited_until = {scope: time for scope, time in self._limited_until.items() if time > now}
        self._delegations = {key: value for key, value in self._delegations.items() if value[0] > now}
        while self._claims and self._claims[0][0] <= now:
            self._claims.popleft()
