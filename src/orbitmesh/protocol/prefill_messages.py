"""Messages of prefill on bands: a job's plan, and its chunks."""

import msgspec

from orbitmesh.placement.bands.pipeline_shape import ATTENTION_TASK, TASKS_PER_LAYER
from orbitmesh.protocol.decode_messages import Group
from orbitmesh.protocol.message import LazyMessage
from orbitmesh.scenario.costs import CostModel

Workers = tuple[int, ...]
"""By task, the satellite that computes it (placement/bands/pipeline_shape.py)."""


class PromptRank(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the entrance needs to order a prompt."""

    tier: int = 0
    """A lower tier goes first."""
    scope: str = ""
    """The API key's."""
    weight: float = 1.0
    is_resume: bool = False
    age_s: float = 0.0
    """From the job's start to the sending of this plan."""


class PrefillPlan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: int
    workers: Workers
    chunk_size: int
    """Fixed, so that every entrance cuts the same chunks."""
    rank: PromptRank
    first_worker: int = -1
    """The entrance that starts with all positions, and hands them on if it moves. Only a loss changes it."""
    start_position: int = 0
    """The rows of earlier positions come from HoldRows.source."""
    earlier_workers: tuple[Group, ...] = ()
    """By layer, the owners of its rows that have been replaced, the latest first."""
    next_token_id: int = -1
    """The token after HoldRows.token_ids, whose log probability the last position gives."""
    losses: tuple[tuple[int, int], ...] = ()
    """Each lost worker, and the version before which the chunks that were sent to it must be sent again."""
    lost_layers: tuple[int, ...] = ()
    """The layers that lost their owner or a replaced one, and have not reported their last chunk since."""
    finished_position: int = 0
    """Every layer had finished the earlier positions at the last loss, so only lost_layers need them."""
    rebuilt_positions: tuple[int, ...] = ()
    """By layer, the leading positions whose rows a surviving holder had reported at the last loss."""
    awaited_position: int = -1
    """In a plan that follows a loss or a lack of reports, the first unfinished chunk. The workers then list
    the chunks that they have sent."""
    is_repeated: bool = False
    """Whether every receiver has been sent a plan before. One without the run replies with HolderAbsent."""

    def list_layers(self, worker: int) -> tuple[int, ...]:
        """Return the layers whose rows worker owns."""
        return tuple(layer for layer, owner in enumerate(list_owners(self.workers)) if owner == worker)

    def list_holders(self, layer: int) -> Group:
        """Return the satellites that may have the layer's rows, its owner first."""
        earlier = self.earlier_workers[layer] if self.earlier_workers else ()
        return tuple(dict.fromkeys((self.workers[TASKS_PER_LAYER * layer + ATTENTION_TASK], *earlier)))


def list_owners(workers: Workers) -> Workers:
    """Return, by layer, the worker that owns its rows."""
    return workers[ATTENTION_TASK::TASKS_PER_LAYER]


class PrefillChunk(LazyMessage):
    """The positions from position to end_position, before task. For task 0, a range of unstarted chunks."""

    run_id: int
    version: int
    """The version of the PrefillPlan by which the sender chose the receiver."""
    position: int
    end_position: int
    task: int = 0
    yield_s: float = 0.0
    """From the entrance: on a board, the chunk ranks as if it had arrived this much later."""
    first_quarter: int = 0
    end_quarter: int = 0
    """With first_quarter, the quarters that a QUARTER_TASK adds. Both are 0 for other tasks."""
    return_count: int = 0
    """A QUARTER_TASK whose two workers have both moved may find the new one without its quarters. While this
    is odd, it belongs to the worker of the layer's OUTPUT_TASK, which then holds them."""
    states: bytes = b""
    """The hidden states. They are followed by as many bytes of head outputs for an OUTPUT_TASK, and by the
    sums of the other quarters for a QUARTER_TASK."""
    rows: bytes = b""
    """For an ATTENTION_TASK, the positions' KV rows."""

    def get_extra_bytes(self, costs: CostModel) -> int:
        state_count = len(self.states) // (8 * costs.shape.hidden_size)
        row_count = self.end_position - self.position if self.rows else 0
        full_size = state_count * costs.state_bytes + row_count * costs.kv_row_bytes
        return full_size - len(self.states) - len(self.rows)


class SentChunks(LazyMessage):
    """After a silence, a band's prefill worker lists the chunks that it has sent to the receiver."""

    run_id: int
    version: int
    """That of the repeated plan. The chunks were sent under earlier ones."""
    keys: list[tuple[int, int]]
    """Each chunk's position and task."""


class MissingChunks(LazyMessage):
    """Answers SentChunks with the keys that have not arrived, if there are any."""

    run_id: int
    version: int
    keys: list[tuple[int, int]]


PrefillMessage = SentChunks | MissingChunks
"""A PrefillChunk has its own encoding (chunk_format.py)."""
