"""How API keys share the prefill workers: the deadline of each job, and whose prompts are admitted."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from statistics import median_low

from orbitmesh.protocol.scheduler_messages import StreamRequirements

DEADLINE_PER_POSITION_S = 0.02
"""A prompt's deadline is later by this for each position, so that short ones go first and none starves."""
MAX_BACKLOG_S = 45.0
"""No seat is offered while the idle boards need longer than this for the admitted prompts. The long prompts
of the main job alone can reach 30 s."""
MAX_KEY_BACKLOG_S = MAX_BACKLOG_S / 8
"""A key's backlog beyond this costs only its own prompts their seats."""
SLOWDOWN_LATENESS_S = 0.004
"""Above this average lateness, the backlog counts in proportion to it (journal/bugs/312-surge.md)."""


class PrefillQueue:
    """The unfinished jobs of all stations. Boards prefer earlier deadlines."""

    def __init__(self, jobs: Iterable[tuple[StreamRequirements, float]], context_limit: int) -> None:
        """jobs has the deadline of each stream that has workers."""
        self._context_limit = context_limit
        self._jobs: defaultdict[str, list[tuple[float, int]]] = defaultdict(list)
        """By scope, each job's deadline and remaining positions."""
        for requirements, deadline in jobs:
            self._jobs[requirements.scope].append((deadline, requirements.prefill_count))

    def add_job(self, requirements: StreamRequirements, now: float) -> float:
        """Return its deadline. A stream that has output goes ahead of its key's new prompts.

        The job also precedes those jobs of another key that wait behind as many positions of their own key as
        it needs for itself and for the shorter jobs of its key.
        """
        count, own_jobs = requirements.prefill_count, self._jobs[requirements.scope]
        deadline = now + DEADLINE_PER_POSITION_S * (count - requirements.is_resume * self._context_limit)
        own_count = count + sum(min(other_count, count) for _, other_count in own_jobs)
        for jobs in (jobs for jobs in self._jobs.values() if jobs is not own_jobs):
            preceding_count = 0
            for other_deadline, other_count in sorted(jobs):
                if preceding_count >= own_count:
                    lead_s = DEADLINE_PER_POSITION_S * (1 + 1 / count)  # Shorter jobs win a tie.
                    deadline = min(deadline, other_deadline - lead_s)
                    break
                preceding_count += other_count
        own_jobs.append((deadline, count))
        return deadline


def get_host_slowdown(lateness_by_stream: Sequence[float]) -> float:
    """Return the factor by which the hosts stretch prefill. The median ignores a minority of late hosts."""
    return max(median_low(lateness_by_stream or [0.0]) / SLOWDOWN_LATENESS_S, 1.0)


def find_backlogged_scopes(
    prompts: Iterable[StreamRequirements], position_s: float, prompt_limit: float
) -> tuple[str, ...] | None:
    """Return the scopes whose prompts get no seat, or None if no prompt gets one.

    position_s is the time that the idle boards together need for one position. prompt_limit prompts count as
    at least MAX_BACKLOG_S.
    """
    position_counts: defaultdict[str, list[int]] = defaultdict(list)
    for prompt in prompts:
        position_counts[prompt.scope].append(prompt.prefill_count)
    backlogs = {
        scope: max(position_s * sum(counts), MAX_BACKLOG_S * len(counts) / prompt_limit)
        for scope, counts in position_counts.items()
    }
    if sum(backlogs.values()) <= MAX_BACKLOG_S:
        return ()
    if sum(min(backlog_s, MAX_KEY_BACKLOG_S) for backlog_s in backlogs.values()) > MAX_BACKLOG_S:
        return None
    return tuple(scope for scope, backlog_s in backlogs.items() if backlog_s > MAX_KEY_BACKLOG_S)
