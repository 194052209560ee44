"""How API keys share the prefill workers: the deadline of each job, and whose prompts are admitted."""

from collections import defaultdict
from collections.abc import Iterable

from orbitmesh.protocol.band_messages import StreamRequirements

DEADLINE_PER_POSITION_S = 0.02
"""A prompt's deadline is later by this for each position, so that short ones go first and none starves."""
MAX_BACKLOG_S = 30.0
"""No seat is offered while the idle boards need longer than this for the admitted prompts."""
MAX_KEY_BACKLOG_S = MAX_BACKLOG_S / 8
"""A key's backlog beyond this costs only its own prompts their seats."""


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


def find_backlogged_scopes(
    streams: Iterable[StreamRequirements], position_s: float
) -> tuple[str, ...] | None:
    """Return the scopes whose prompts get no seat, or None if no prompt gets one.

    position_s is the time that the idle boards together need for one position.
    """
    backlogs: defaultdict[str, float] = defaultdict(float)
    for stream in streams:
        backlogs[stream.scope] += position_s * stream.prefill_count
    if sum(backlogs.values()) <= MAX_BACKLOG_S:
        return ()
    if sum(min(backlog_s, MAX_KEY_BACKLOG_S) for backlog_s in backlogs.values()) > MAX_BACKLOG_S:
        return None
    return tuple(scope for scope, backlog_s in backlogs.items() if backlog_s > MAX_KEY_BACKLOG_S)
