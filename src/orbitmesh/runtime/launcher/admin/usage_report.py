"""The body of the admin API's GET /usage."""

from datetime import date
from random import SystemRandom
from typing import Any, TypeVar, cast

from msgspec.structs import asdict

from orbitmesh.station.streams.usage_ledger import Procedure, read_totals, settle_usage
from orbitmesh.station.streams.usage_records import TokenUsage
from orbitmesh.store.interface import StoreClient, StoreUnavailableError

Result = TypeVar("Result")


async def create_usage_report(store: StoreClient, first_day: date, last_day: date) -> dict[str, Any]:
    """Include every token that was saved before the call. Raises StoreUnavailableError, DamagedValueError."""
    try:
        await _run_procedure(store, settle_usage(SystemRandom()))
    except StoreUnavailableError:  # A new client of etcd starts at any member, and has now moved to the next.
        await _run_procedure(store, settle_usage(SystemRandom()))
    totals: dict[str, TokenUsage] = {}
    tier_totals: dict[tuple[str, str], TokenUsage] = {}
    for (_, name, tier), usage in (await _run_procedure(store, read_totals(first_day, last_day))).items():
        totals[name] = totals.get(name, TokenUsage()).add_counts(usage)
        tier_totals[name, tier] = tier_totals.get((name, tier), TokenUsage()).add_counts(usage)
    return {
        "keys": [{"name": name, **asdict(totals[name])} for name in sorted(totals)],
        "tiers": [
            {"name": name, "service_tier": tier, **asdict(tier_totals[name, tier])}
            for name, tier in sorted(tier_totals)
        ],
    }


async def _run_procedure(store: StoreClient, procedure: Procedure[Result]) -> Result:
    transactions = next(procedure)
    try:
        while True:
            transactions = procedure.send(await store.execute(transactions))
    except StopIteration as stop:
        return cast(Result, stop.value)
