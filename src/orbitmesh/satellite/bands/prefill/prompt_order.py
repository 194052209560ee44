"""The order in which an entrance admits the chunks of its prompts."""

import math
from collections.abc import Sequence
from typing import Final

from orbitmesh.protocol.prefill_messages import PromptRank
from orbitmesh.protocol.tiers import DEFAULT_TIER

DEADLINE_PER_POSITION_S: Final = 0.1
"""A prompt's deadline is its arrival plus this for each unstarted position, so that short ones go first."""
MAX_CHUNK_GAP_S: Final = 1.5
"""A prompt that has had no chunk for this long goes first, so that its station sees progress."""
MAX_OVERDUE_LEAD: Final = 4
"""Overdue prompts get at most half of the chunks and this many more, unless their gap has doubled."""
MAX_LOOKAHEAD_COUNT: Final = 128
"""Keys compete with their next prompt's length, up to this many positions. Longer prompts interleave."""
MAX_YIELD_S: Final = 2.5
"""The limit of PrefillChunk.yield_s. Without one, a chunk could starve on a board that is too slow."""
HALF_YIELD_COUNT: Final = 100
"""The unstarted positions of a lone prompt that yields for half of MAX_YIELD_S."""

Account = tuple[int, str]
"""(tier, scope)"""


class WaitingPrompt:
    def __init__(self, run_id: int, rank: PromptRank, now: float) -> None:
        self.run_id: Final = run_id
        self.rank: Final = rank
        self.account: Final[Account] = (rank.tier, rank.scope)
        self.arrival_time: Final[float] = now - rank.age_s
        self.admission_time = now
        """That of its last chunk."""
        self.unstarted_count = 0
        self.next_count = 0
        """The positions of its next chunk."""
        self.transit_count = 0
        """How much longer its chunks need to cross the pipeline than single positions, in positions."""

    def get_sort_key(self) -> tuple[bool, float]:
        """Return its order within its account."""
        return not self.rank.is_resume, self.arrival_time + DEADLINE_PER_POSITION_S * self.unstarted_count

    def get_yield_time(self, prompts: Sequence["WaitingPrompt"]) -> float:
        """Return PrefillChunk.yield_s. A slower board then follows the order of prompts, which include it."""
        if self.rank.tier != DEFAULT_TIER:
            return MAX_YIELD_S if self.rank.tier > DEFAULT_TIER else 0.0
        peers = [prompt for prompt in prompts if prompt.account == self.account]
        count = sum(min(prompt.unstarted_count, self.unstarted_count) for prompt in peers)
        count += self.transit_count  # A prompt that stays behind these chunks travels as slowly.
        load: float = count * max(prompt.rank.weight for prompt in prompts) / self.rank.weight
        return MAX_YIELD_S * load / (load + HALF_YIELD_COUNT)


class PromptOrder:
    """Overdue prompts, then the lowest tier. Its keys share by weighted fair queueing, each by deadline."""

    def __init__(self) -> None:
        self._virtual_time = 0.0
        """The positions per unit of weight to which an account that always waits has been entitled."""
        self._account_times: dict[Account, float] = {}
        """By account that waits or is ahead of _virtual_time, its admitted positions per unit of weight."""
        self._overdue_lead = 0
        """The recent chunks of overdue prompts, less the others."""

    def admit_chunk(self, prompts: Sequence[WaitingPrompt], now: float) -> WaitingPrompt:
        """Return the one of prompts whose chunk is next, and charge its account for that chunk."""
        heads = _list_heads(prompts)
        waiting_times = {head.account: self._virtual_time for head in heads}
        self._account_times = waiting_times | {
            account: time
            for account, time in self._account_times.items()
            if account in waiting_times or time > self._virtual_time
        }
        chosen = min(prompts, key=lambda prompt: prompt.admission_time)
        if now > chosen.admission_time + MAX_CHUNK_GAP_S * (1 + (self._overdue_lead == MAX_OVERDUE_LEAD)):
            self._overdue_lead = min(self._overdue_lead + 1, MAX_OVERDUE_LEAD)
        else:
            self._overdue_lead = max(self._overdue_lead - 1, 0)
            chosen = min(heads, key=self._get_finish_time)
        chosen.admission_time = now
        time = self._account_times.get(chosen.account, self._virtual_time)
        self._account_times[chosen.account] = time + chosen.next_count / chosen.rank.weight
        self._virtual_time += chosen.next_count / math.fsum(head.rank.weight for head in heads)
        return chosen

    def _get_finish_time(self, prompt: WaitingPrompt) -> float:
        count = min(prompt.unstarted_count, MAX_LOOKAHEAD_COUNT)
        time: float = self._account_times[prompt.account] + count / prompt.rank.weight
        return time


def _list_heads(prompts: Sequence[WaitingPrompt]) -> list[WaitingPrompt]:
    """Return the first prompt of each account in the lowest tier."""
    tier = min(prompt.rank.tier for prompt in prompts)
    heads: dict[Account, WaitingPrompt] = {}
    for prompt in sorted(prompts, key=lambda prompt: prompt.get_sort_key()):
        if prompt.rank.tier == tier:
            heads.setdefault(prompt.account, prompt)
    return list(heads.values())
