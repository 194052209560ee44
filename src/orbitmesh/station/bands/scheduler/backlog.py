"""Predicts how long prompts wait for the pipelines, which decides whether an API key may send another."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

MAX_WAIT_S = 15.0
"""A key gets no slot while a new prompt, or one of its admitted ones, is predicted to wait longer."""
MAX_SLACK_S = 45.0
"""A long prompt may also wait until its deadline, but only this much longer."""


class WaitingWork(NamedTuple):
    scope: str
    weight: float
    work_s: float
    """Of its unstarted positions, on one pipeline of the full depth."""
    slack_s: float
    """The time until its deadline."""
    is_resume: bool = False


@dataclass(frozen=True)
class Backlog:
    prompts: Sequence[WaitingWork]
    speed: float
    """That of all pipelines together, in pipelines of the full depth."""
    short_work_s: float
    """The work of a short prompt. Each prompt counts as at least that, for its plans, reports and copies."""

    def get_duration(self) -> float:
        return sum(prompt.work_s for prompt in self.prompts) / self.speed

    def count_fitting_prompts(self, load: float, slowdown: float) -> float:
        """Return how many more prompts of twice short_work_s would raise load to 1."""
        return (1 - load) * MAX_WAIT_S * self.speed / (2 * slowdown * self.short_work_s)

    def predict_loads(self, slowdown: float) -> tuple[dict[str, float], float]:
        """Return the largest ratio of a wait to its limit for each scope, and for a scope without prompts.

        Each scope gets one more short prompt. A prompt waits for the more urgent ones of its scope, and for
        as much work of each other scope as the entrances' weights give that one. slowdown stretches all work.
        """
        weights = {prompt.scope: prompt.weight for prompt in self.prompts}
        indexes = {scope: index for index, scope in enumerate(weights)}
        rows = [(indexes[item.scope], not item.is_resume, item.slack_s, item.work_s) for item in self.prompts]
        rows += [(index, True, 0.0, 0.0) for index in range(len(weights) + 1)]
        columns = np.array(sorted(rows)).T
        scopes, slacks = columns[0].astype(np.int64), columns[2].clip(0, MAX_SLACK_S)
        # A prompt has one pipeline, so even the longest delays the others only as much as that one's share.
        works = np.minimum(slowdown * np.maximum(columns[3], self.short_work_s), MAX_WAIT_S + MAX_SLACK_S)
        totals, scope_weights = np.bincount(scopes, works), np.array([*weights.values(), 1.0])
        own_works = works.cumsum() - (totals.cumsum() - totals)[scopes]
        other_works = np.minimum(
            totals - slowdown * self.short_work_s, np.outer(own_works / scope_weights[scopes], scope_weights)
        ).clip(0)
        other_works[np.arange(len(scopes)), scopes] = 0.0
        waits = (own_works - works + other_works.sum(axis=1)) / self.speed
        loads = np.zeros(len(totals))
        np.maximum.at(loads, scopes, waits / (MAX_WAIT_S + slacks))
        return dict(zip(weights, loads.tolist(), strict=False)), float(loads[-1])
