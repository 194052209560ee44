"""The number of positions in a job's chunks."""

import math

from orbitmesh.placement.bands.pipeline_shape import TaskTimes
from orbitmesh.protocol.context import NodeContext
from orbitmesh.satellite.board import PACING_LATENESS_S

STOP_TIMES_S = ((2048, 0.112), (100, 0.028), (0, 0.014))
"""From this many positions, a chunk takes about this long at a stop. Larger chunks need fewer operations
and frames, and fill the pipeline later."""
CHUNKS_PER_POSITION = 6
"""On fast boards, a prompt still has about this many chunks for each position of a chunk."""
MAX_CHUNK_INTERVAL_S = 1.0
"""On a slow link, a larger chunk could not show progress before the prefill's timeout."""


def choose_chunk_size(context: NodeContext, position_count: int, lateness_s: float) -> int:
    """A late host gets chunks of twice the size, which halves its operations."""
    costs = context.costs
    stop_s = next(time_s for count, time_s in STOP_TIMES_S if position_count >= count)
    size = max(round(2 * stop_s / sum(TaskTimes(costs).list_task_times(0, 1))), 1)
    size *= 2 if lateness_s > PACING_LATENESS_S else 1
    size = min(size, round(math.sqrt(position_count / CHUNKS_PER_POSITION)))
    position_bytes = costs.state_bytes + max(costs.state_bytes, costs.kv_row_bytes)
    link_limit = int(MAX_CHUNK_INTERVAL_S / costs.get_prefill_interval(position_bytes))
    size = min(context.scenario.service.prefill_chunk_size or size, link_limit)
    return max(min(size, costs.frame_payload_bytes // position_bytes), 1)
