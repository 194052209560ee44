"""Predicts how long prompts wait for the pipelines, which decides whether an API key may send another."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, PRIORITY_TIER

MAX_WAIT_S = 15.0
"""A key gets no slot while a new prompt, or one of its admitted ones, is predicted to wait longer."""
MAX_SLACK_S = 45.0
"""A long prompt may also wait until its deadline, but only this much longer."""
MAX_DELAY_S = 30.0
"""A prompt joins a pipeline only if it, and each one that it overtakes, is predicted to take at most this
much longer in all than on an idle one. The rest of a minute is for pipelines that slow down or close."""
OVERTAKING_RESERVE_S = 10.0
"""A new prompt leaves this much of it to later, shorter ones. Without that, only long prompts get in."""
SHORT_POSITION_COUNT = 32
"""The length of that new prompt."""
PROMPTS_PER_PIPELINE = 8
MIN_PROMPT_LIMIT = 32
"""The pipelines take that many prompts each, or this many together. Each move of a stop sends a plan and
copies rows for every prompt of its pipeline, so more would slow them all (journal/pipeline-overload.md)."""
TIER_LIMIT_SHARE = 0.25
"""Priority prompts may exceed that limit by this share of it, and flex prompts start only below the share."""


class WaitingWork(NamedTuple):
    scope: str
    weight: float
    work_s: float
    """Of its unstarted positions, on one pipeline of the full depth."""
    slack_s: float
    """The time until its deadline."""
    is_resume: bool = False
    tier: int = DEFAULT_TIER
    delay_s: float = 0.0
    """The time for which it has already waited for other prompts, less its running time beyond MAX_DELAY_S.
    Shorter prompts can therefore keep half of a pipeline, however long it runs."""

    @property
    def rank(self) -> tuple[int, bool, float]:
        """Its order within its scope."""
        return self.tier, not self.is_resume, self.slack_s


class PipelineQueue(NamedTuple):
    slowdown: float
    prompts: tuple[WaitingWork, ...]

    def predict_delay(self, new: WaitingWork, host_slowdown: float, idle_slowdown: float) -> float:
        """Return the longest total delay of new, and of the prompts of its scope and tier that it overtakes.

        idle_slowdown is that of the pipeline which a prompt would get if no other waited.
        """
        peers = [item for item in self.prompts if item.tier == new.tier]
        other_works = defaultdict[tuple[str, float], float](float)
        for item in peers:
            other_works[item.scope, item.weight] += item.work_s * (item.scope != new.scope)
        higher_s = sum(item.work_s for item in self.prompts if item.tier < new.tier)
        own_s = longest_s = 0.0
        for item in sorted([*(item for item in peers if item.scope == new.scope), new], key=lambda x: x.rank):
            own_s += item.work_s
            if item.rank >= new.rank:
                other_s = sum(min(work_s, own_s * key[1] / new.weight) for key, work_s in other_works.items())
                time_s = self.slowdown * (higher_s + other_s + own_s) - idle_slowdown * item.work_s
                delay_s = item.delay_s + host_slowdown * time_s + OVERTAKING_RESERVE_S * (item is new)
                longest_s = max(longest_s, delay_s)
        return longest_s


class Loads(NamedTuple):
    """Each is a ratio to a limit. A scope may send a prompt while its load is at most 1."""

    by_scope: dict[str, float]
    new_scope: float
    """That of a scope without prompts."""

    def get_load(self, scope: str) -> float:
        return self.by_scope.get(scope, self.new_scope)

    def get_highest(self) -> float:
        return max([self.new_scope, *self.by_scope.values()])


@dataclass(frozen=True)
class Backlog:
    """The prompts and the pipelines of one model in one connected part of a cell."""

    prompts: Sequence[WaitingWork]
    speed: float
    """That of all pipelines together, in pipelines of the full depth."""
    position_s: float
    """The work of one position."""
    queues: Sequence[PipelineQueue] = ()
    """Of each pipeline. They lack the prompts that have none, or workers of their own."""

    @property
    def prompt_limit(self) -> float:
        return max(PROMPTS_PER_PIPELINE * self.speed, MIN_PROMPT_LIMIT)

    def get_duration(self) -> float:
        """Return the time for the prompts above the flex tier. No lane gives up a board for the others."""
        return sum(prompt.work_s for prompt in self.prompts if prompt.tier < FLEX_TIER) / self.speed

    def predict_delays(self, work: WaitingWork, slowdown: float) -> list[float]:
        """Return PipelineQueue.predict_delay for each of queues."""
        idle_slowdown = max(min((queue.slowdown for queue in self.queues), default=1.0), 1.0)
        return [queue.predict_delay(work, slowdown, idle_slowdown) for queue in self.queues]

    def add_prompt(self, work: WaitingWork) -> "Backlog":
        """Return the backlog with a prompt that has no pipeline yet, in the queue that delays it least."""
        queues = list(self.queues)
        if queues:
            index = int(np.argmin(self.predict_delays(work, 1.0)))
            queues[index] = PipelineQueue(queues[index].slowdown, (*queues[index].prompts, work))
        return replace(self, prompts=[*self.prompts, work], queues=queues)

    def predict_loads(self, slowdown: float, tier: int = DEFAULT_TIER, weight: float | None = None) -> Loads:
        """Return the loads for a new prompt of tier. The prompts of lower tiers do not count.

        weight is that of a scope without prompts, and by default the highest of the others.
        """
        ahead = replace(self, prompts=[prompt for prompt in self.prompts if prompt.tier <= tier])
        share = TIER_LIMIT_SHARE if tier in (PRIORITY_TIER, FLEX_TIER) else 1.0
        return ahead._compute_loads(slowdown, share * self.prompt_limit, weight)

    def _compute_loads(self, slowdown: float, prompt_limit: float, weight: float | None) -> Loads:
        """Give each scope one more prompt, and find the one that is nearest to a limit.

        A prompt waits for the more urgent ones of its scope, and for as much of each other scope as the
        entrances' weights give that one. slowdown stretches all work.
        """
        weights = {prompt.scope: prompt.weight for prompt in self.prompts}
        indexes = {scope: index for index, scope in enumerate(weights)}
        rows = [(indexes[item.scope], not item.is_resume, item.slack_s, item.work_s) for item in self.prompts]
        short_work_s = SHORT_POSITION_COUNT * self.position_s
        rows += [(index, True, 0.0, short_work_s) for index in range(len(weights) + 1)]
        columns = np.array(sorted(rows)).T
        scopes = columns[0].astype(np.int64)
        scope_weights = np.array([*weights.values(), weight or max(weights.values(), default=1.0)])
        # A prompt has one pipeline, so even the longest delays the others only as much as that one's share.
        works = np.minimum(slowdown * columns[3], MAX_WAIT_S + MAX_SLACK_S)
        totals = np.bincount(scopes, works)
        own_works = works.cumsum() - (totals.cumsum() - totals)[scopes]
        admitted_works = (totals - slowdown * short_work_s).clip(0)
        other_works = _sum_other_scopes(own_works, scopes, admitted_works, scope_weights)
        waits = (own_works - works + other_works) / self.speed
        counts: FloatArray = np.bincount(scopes).astype(np.float64)
        other_counts = _sum_other_scopes(counts, np.arange(len(counts)), counts - 1.0, scope_weights)
        loads = slowdown * (counts + other_counts) / prompt_limit
        np.maximum.at(loads, scopes, waits / (MAX_WAIT_S + columns[2].clip(0, MAX_SLACK_S)))
        return Loads(dict(zip(weights, loads.tolist(), strict=False)), float(loads[-1]))


def _sum_other_scopes(
    amounts: FloatArray, scopes: IntArray, totals: FloatArray, weights: FloatArray
) -> FloatArray:
    """Return how much of the other scopes' totals is served while each of scopes gets its amount."""
    others = np.minimum(totals, np.outer(amounts / weights[scopes], weights))
    others[np.arange(len(scopes)), scopes] = 0.0
    return np.asarray(others.sum(axis=1))
