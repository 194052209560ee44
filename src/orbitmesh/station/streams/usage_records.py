"""The stored format of usage (journal/accounts.md).

usage/v1/pending/ID       PendingUsage: all that stream ID has saved. Written with each of its tokens
streams/ID/counted        TokenUsage: the part of that which the totals include
usage/v1/days/DAY/NAME/   TokenUsage: the total of an account on a UTC day, at the default tier
usage/v1/days/DAY/NAME/TIER/   The same at another tier
usage/v1/revision         LedgerRevision. Every change of a total is conditional on it, and replaces it
usage/v1/settler/lease/   The lease of the station that settles usage and sweeps expired streams
"""

from datetime import UTC, date, datetime

import msgspec

from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.tiers import ServiceTier

PENDING_PREFIX = "usage/v1/pending/"
DAYS_PREFIX = "usage/v1/days/"
REVISION_KEY = "usage/v1/revision"
SETTLER_PREFIX = "usage/v1/settler/"
SETTLER_LEASE_PREFIX = SETTLER_PREFIX + "lease/"


class TokenUsage(msgspec.Struct, frozen=True, array_like=True):
    requests: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    """The part of prompt_tokens that came from the prefix cache."""
    completion_tokens: int = 0

    def add_counts(self, other: "TokenUsage", factor: int = 1) -> "TokenUsage":
        pairs = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        return TokenUsage(*(count + factor * other_count for count, other_count in pairs))


class PendingUsage(msgspec.Struct, frozen=True, array_like=True):
    account_name: str
    wall_time: int
    usage: TokenUsage
    service_tier: ServiceTier = "default"

    def get_total_key(self) -> str:
        suffix = "" if self.service_tier == "default" else f"{self.service_tier}/"
        return f"{get_day_prefix(get_utc_day(self.wall_time))}{self.account_name}/{suffix}"


class LedgerRevision(msgspec.Struct, frozen=True, array_like=True):
    number: int = 0
    nonce: float = 0.0
    """Distinguishes the chains of updates that start at one revision. Earlier releases saved a wall time."""


def count_stream_usage(request: StreamRequest, cached_count: int, token_count: int) -> TokenUsage:
    """Return one stream's part of the usage that its request's response reports."""
    return TokenUsage(
        requests=int(request.choice_index == 0),
        prompt_tokens=0 if request.repeats_prompt else len(request.prompt_token_ids),
        cached_tokens=0 if request.repeats_prompt else cached_count,
        completion_tokens=0 if request.omits_reply else token_count,
    )


def get_utc_day(wall_time: float) -> date:
    return datetime.fromtimestamp(wall_time, UTC).date()


def get_day_prefix(day: date) -> str:
    return f"{DAYS_PREFIX}{day.isoformat()}/"


def parse_total_key(key: str) -> tuple[str, str, str]:
    """Return the day in ISO format, the account's name and the service tier."""
    day, _, account = key.removeprefix(DAYS_PREFIX).removesuffix("/").partition("/")
    name, _, service_tier = account.partition("/")
    return day, name, service_tier or "default"
