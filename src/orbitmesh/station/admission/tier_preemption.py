"""Frees a seat for a request by ending the newest generation of the last tier, at any station."""

import math
from collections import deque

from orbitmesh.protocol.admission_messages import CandidateRequest, PreemptionCandidates, SeatRequest
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import StreamError
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.admissible import Admissible

MAX_CANDIDATE_COUNT = 16
"""Per report. It limits the seats that other stations can request from the sender between two reports."""
MAX_REMEMBERED_REQUEST_COUNT = 256
REPORTING_DURATION_S = 300.0
"""Stations report their default generations for this long after a priority request, and flex ones always."""
PREEMPTED_ERROR = StreamError(
    "overloaded", "A request of a higher service_tier took this seat. Resume later."
)

Candidate = tuple[int, float]
"""(tier, admission time). The greatest is preempted first."""


class TierPreemption:
    def __init__(self, environment: Environment, network: Network, round_interval_s: float) -> None:
        """round_interval_s is the time between calls of report_candidates, and exceeds a round trip."""
        self._environment = environment
        self._network = network
        self._round_interval_s = round_interval_s
        self._admission_times: dict[Admissible, float] = {}
        """Of the generations that a higher tier could preempt."""
        self._peer_candidates: dict[int, tuple[float, list[Candidate]]] = {}
        """By station, the expiry time of its report, and its candidates in ascending order."""
        self._deferred_until = dict.fromkeys((DEFAULT_TIER, FLEX_TIER), -math.inf)
        self._handled_request_ids: deque[int] = deque(maxlen=MAX_REMEMBERED_REQUEST_COUNT)
        self._reporting_start_time = self._request_time = -math.inf
        """The first and the latest CandidateRequest of the present period of reports."""
        self._sent_request_time = -math.inf
        network.subscribe(CandidateRequest, self._start_reporting)
        network.subscribe(PreemptionCandidates, self._record_candidates)
        network.subscribe(SeatRequest, self._handle_request)

    def request_candidates(self) -> float:
        """Call for each priority request. Return the time by which the other stations have reported."""
        now = self._environment.now
        if now >= self._sent_request_time + self._round_interval_s:
            self._sent_request_time = now
            self._network.send_to_stations(CandidateRequest())
            self._start_reporting(self._environment.node_id, CandidateRequest())
        return self._reporting_start_time + self._round_interval_s / 2

    def record_admission(self, generation: Admissible) -> None:
        if generation.request.tier >= DEFAULT_TIER:
            self._admission_times[generation] = self._environment.now

    def remove_generation(self, generation: Admissible) -> None:
        self._admission_times.pop(generation, None)

    def is_deferred(self, tier: int) -> bool:
        """Return whether a seat that is free now may have been freed for a higher tier."""
        return self._environment.now < self._deferred_until.get(tier, -math.inf)

    def find_station(self, tier: int) -> int | None:
        """Return the station whose generation a request of tier would preempt."""
        now = self._environment.now
        candidates = [
            (reported[-1], station)
            for station, (expiry_time, reported) in self._peer_candidates.items()
            if reported and now < expiry_time
        ]
        candidates += [
            (candidate, self._environment.node_id) for candidate in self._get_candidates().values()
        ]
        (last_tier, _), station = max(candidates, default=((tier, 0.0), None))
        return station if last_tier > tier else None

    def request_seat(self, station: int, tier: int) -> None:
        request = SeatRequest(station, tier, self._environment.random.getrandbits(62))
        self._network.send_to_stations(request)
        self._handle_request(self._environment.node_id, request)

    def report_candidates(self) -> None:
        now = self._environment.now
        first_tier = DEFAULT_TIER if now < self._request_time + REPORTING_DURATION_S else FLEX_TIER
        candidates = sorted(self._get_candidates().values())[-MAX_CANDIDATE_COUNT:]
        if ages := [(tier, now - time) for tier, time in candidates if tier >= first_tier]:
            self._network.send_to_stations(PreemptionCandidates(ages))

    def _start_reporting(self, _source: int, _request: CandidateRequest) -> None:
        previous_time, self._request_time = self._request_time, self._environment.now
        if self._request_time >= previous_time + REPORTING_DURATION_S:
            self._reporting_start_time = self._request_time
            self.report_candidates()

    def _get_candidates(self) -> dict[Admissible, Candidate]:
        return {
            generation: (generation.request.tier, time)
            for generation, time in self._admission_times.items()
            if not (generation.is_stopped or generation.is_unplaced)
        }

    def _record_candidates(self, station: int, message: PreemptionCandidates) -> None:
        now = self._environment.now
        candidates = sorted((tier, now - age_s) for tier, age_s in message.ages)
        self._peer_candidates[station] = (now + 2 * self._round_interval_s, candidates)

    def _handle_request(self, _source: int, request: SeatRequest) -> None:
        if request.request_id in self._handled_request_ids:
            return
        self._handled_request_ids.append(request.request_id)
        for tier in self._deferred_until:
            if tier > request.tier:
                self._deferred_until[tier] = self._environment.now + self._round_interval_s
        if request.station in self._peer_candidates:
            del self._peer_candidates[request.station][1][-1:]
        if request.station == self._environment.node_id and (candidates := self._get_candidates()):
            generation = max(reversed(candidates), key=candidates.__getitem__)
            if generation.request.tier > request.tier:
                generation.fail(PREEMPTED_ERROR)
