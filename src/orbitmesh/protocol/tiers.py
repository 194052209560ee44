"""The service tiers, and their order in admission and prefill (journal/service-tiers.md)."""

from typing import Final, Literal

ServiceTier = Literal["priority", "default", "flex"]

PRIORITY_TIER: Final = -1
DEFAULT_TIER: Final = 0
FLEX_TIER: Final = 1
NO_TIER: Final = 2
"""Follows every tier, so a request that may preempt from it on preempts nothing."""
TIER_BY_NAME: Final[dict[ServiceTier, int]] = {
    "priority": PRIORITY_TIER,
    "default": DEFAULT_TIER,
    "flex": FLEX_TIER,
}
"""The lowest number goes first."""
URGENT_POSITION_COUNT: Final = 64
"""This many last positions of a priority prompt are urgent: they do not wait for a board's idle time."""


def is_prefill_urgent(tier: int, remaining_count: int) -> bool:
    """remaining_count is the number of positions from the one in question to the prompt's end."""
    return tier == PRIORITY_TIER and remaining_count <= URGENT_POSITION_COUNT
