"""Which station generates a stream, and which other stations wait for its tokens.

A claim is only a hint. If one is lost, two stations generate the stream, and the store orders their tokens.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.stream_messages import (
    Admission,
    GenerationAdmitted,
    GenerationProgress,
    GenerationRequest,
    SavedTokens,
    StreamClaims,
    StreamRelease,
)
from orbitmesh.routing.network import Network

RENEWAL_INTERVAL_S = 0.5
CLAIM_LIFETIME_S = 3 * RENEWAL_INTERVAL_S
MAX_ANNOUNCED_BYTES = 16_000
"""A follower reads larger values from the store."""


class _Claim(NamedTuple):
    saved_count: int | None
    expiry_time: float
    last_values: Sequence[bytes] | None = None
    """Set if the claim's last renewal was a save."""


class ClaimTable:
    def __init__(
        self,
        environment: Environment,
        network: Network,
        list_claims: Callable[[], dict[str, int | None]],
        handle_change: Callable[[str, StreamRelease | None], None],
    ) -> None:
        """list_claims returns this station's StreamClaims.saved_counts.

        handle_change receives a stream id after each message about it or expiry, and any ended claim.
        """
        self._environment = environment
        self._network = network
        self._list_claims = list_claims
        self._handle_change = handle_change
        self._claims: dict[str, dict[int, _Claim]] = {}
        """The other stations' claims, by stream id and station."""
        self.decoding_stream_count = 0
        """The cluster's generating streams that have saved a token, as of the last renewal."""
        network.subscribe(StreamClaims, self._record_claims)
        network.subscribe(SavedTokens, self._record_tokens)
        network.subscribe(StreamRelease, self._remove_claim)
        environment.call_at(environment.now, self._renew_claims)

    def get_saved_count(self, stream_id: str) -> int | None:
        """Return the number of tokens that the generating station has saved, or None if there is none."""
        counts = (claim.saved_count for claim in self._get_claims(stream_id).values())
        return max((count for count in counts if count is not None), default=None)

    def find_saved_values(self, stream_id: str, first_number: int) -> Sequence[bytes]:
        """Return the announced values of the tokens from first_number on, or none if that one is missing."""
        for saved_count, _, values in self._get_claims(stream_id).values():
            if saved_count and values and 0 < saved_count - first_number <= len(values):
                return values[first_number - saved_count :]
        return ()

    def list_saves(self, stream_id: str) -> list[tuple[int, int]]:
        """Return each other station that has just saved a token of the stream, and its saved count."""
        claims = self._get_claims(stream_id).items()
        return [(key, claim.saved_count or 0) for key, claim in claims if claim.last_values is not None]

    def has_follower(self, stream_id: str) -> bool:
        return any(claim.saved_count is None for claim in self._get_claims(stream_id).values())

    def announce_claim(self, stream_id: str, saved_count: int | None) -> None:
        self._network.send_to_stations(StreamClaims({stream_id: saved_count}))

    def announce_tokens(self, stream_id: str, saved_values: list[bytes], new_count: int) -> None:
        """Call once the store has confirmed the last new_count of saved_values."""
        for station in self._get_claims(stream_id):
            values = saved_values[-new_count - 1 :]
            values = values if sum(map(len, values)) <= MAX_ANNOUNCED_BYTES else []
            self._network.send(station, SavedTokens(stream_id, len(saved_values), values))

    def request_generation(self, stream_id: str, station: int, admission: Admission) -> None:
        """Follow station, which counts as the stream's generator until its claim is overdue."""
        self.announce_claim(stream_id, None)
        self._network.send(station, GenerationRequest(stream_id, admission))
        self._claims.setdefault(stream_id, {})[station] = _Claim(0, self._environment.now + CLAIM_LIFETIME_S)

    def announce_admission(self, stream_id: str) -> None:
        for station in self._get_claims(stream_id):
            self._network.send(station, GenerationAdmitted(stream_id))

    def announce_progress(self, stream_id: str) -> None:
        for station in self._get_claims(stream_id):
            self._network.send(station, GenerationProgress(stream_id))

    def release_claim(self, release: StreamRelease) -> None:
        self._network.send_to_stations(release)

    def _get_claims(self, stream_id: str) -> Mapping[int, _Claim]:
        return self._claims.get(stream_id, {})

    def _record_claims(self, station: int, message: StreamClaims) -> None:
        expiry_time = self._environment.now + CLAIM_LIFETIME_S
        for stream_id, saved_count in message.saved_counts.items():
            self._record_claim(stream_id, station, _Claim(saved_count, expiry_time))

    def _record_tokens(self, station: int, message: SavedTokens) -> None:
        claim = _Claim(message.saved_count, self._environment.now + CLAIM_LIFETIME_S, message.last_values)
        self._record_claim(message.stream_id, station, claim)

    def _record_claim(self, stream_id: str, station: int, claim: _Claim) -> None:
        self._claims.setdefault(stream_id, {})[station] = claim
        self._handle_change(stream_id, None)

    def _remove_claim(self, station: int, message: StreamRelease) -> None:
        claims = self._claims.get(message.stream_id, {})
        if claims.pop(station, None):
            if not claims:
                del self._claims[message.stream_id]
            self._handle_change(message.stream_id, message)

    def _renew_claims(self) -> None:
        now = self._environment.now
        self._environment.call_at(now + RENEWAL_INTERVAL_S, self._renew_claims)
        for stream_id, claims in list(self._claims.items()):
            for station in [key for key, claim in claims.items() if claim.expiry_time <= now]:
                was_follower = claims[station].saved_count is None
                self._remove_claim(station, StreamRelease(stream_id, None, expects_reconnect=was_follower))
        if saved_counts := self._list_claims():
            self._network.send_to_stations(StreamClaims(saved_counts))
        self.decoding_stream_count = sum(map(bool, saved_counts.values())) + sum(
            1 for claims in self._claims.values() for claim in claims.values() if claim.saved_count
        )
