"""The size of one prompt's chunks. Both members of the first stage evaluate it and must agree."""

from math import ceil

from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.step_times import get_chunk_time
from orbitmesh.protocol.context import NodeContext

MIN_CHUNK_COUNT = 20
MAX_CHUNK_GROWTH = 4
"""A prompt that fills the pipeline anyway uses up to this many positions per chunk, which saves frames."""
DURATION_TOLERANCE = 1.05
"""The largest size within this factor of the shortest duration wins, because it needs less board time."""


def choose_prompt_chunk_size(context: NodeContext, plan: LanePlan, position: int, position_count: int) -> int:
    """Return the chunk size for position_count positions from position.

    A memory-bound board has large chunks in its plan, which suit a typical prompt. A short prompt finishes
    sooner in smaller chunks on more boards.
    """
    size = plan.prefill_chunk_size
    if context.costs.is_memory_bound and context.scenario.service.prefill_chunk_size is None:
        durations = _estimate_durations(context, plan, position, position_count)
        limit = DURATION_TOLERANCE * min(durations.values())
        size = max(candidate for candidate, duration in durations.items() if duration <= limit)
    max_size = min(MAX_CHUNK_GROWTH, context.costs.background_row_count)
    return max(size, min(position_count // MIN_CHUNK_COUNT, max_size))


def _estimate_durations(
    context: NodeContext, plan: LanePlan, position: int, position_count: int
) -> dict[int, float]:
    """Return the prompt's duration on idle boards, by sizes that give each member equally many chunks."""
    stage_count = len(plan.stages)
    member_position_count = position_count / len(plan.stages[0].members)
    min_chunk_count = ceil(member_position_count / plan.prefill_chunk_size)
    durations: dict[int, float] = {}
    for chunk_count in range(min_chunk_count, min_chunk_count + 2 * stage_count):
        size = ceil(member_position_count / chunk_count)
        chunk_time = get_chunk_time(context.costs, size, position + position_count // 2)
        durations.setdefault(size, chunk_time * (1 + (chunk_count - 1) / stage_count))
    return durations
