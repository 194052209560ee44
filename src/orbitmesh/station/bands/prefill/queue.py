"""How API keys share the prefill workers: the deadline of each job."""

from collections import defaultdict
from collections.abc import Iterable

from orbitmesh.protocol.scheduler_messages import StreamRequirements

DEADLINE_PER_POSITION_S = 0.02
"""A prompt's deadline is later by this for each position, so that short ones go first and none starves."""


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
