"""Messages of prefill on bands: a job's plan, and its chunks."""

import msgspec

from orbitmesh.protocol.decode_messages import Group
from orbitmesh.protocol.message import LazyMessage
from orbitmesh.scenario.costs import CostModel

Workers = tuple[tuple[int, ...], ...]
"""By pipeline, for each layer the satellite that starts it and the one that computes the missing quarter."""


class PrefillPlan(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: int
    workers: Workers
    chunk_size: int
    slack_s: float
    """From the job's start to its deadline. A prompt yields a board to those with less."""
    first_worker: int = -1
    """The satellite that cuts the prompt into chunks. It changes only if it is lost."""
    start_position: int = 0
    """The rows of earlier positions come from HoldRows.source."""
    earlier_workers: tuple[Group, ...] = ()
    """By layer, the workers that have been replaced, the latest first."""
    next_token_id: int = -1
    """The token after HoldRows.token_ids, whose log probability the last position gives."""
    losses: tuple[tuple[int, int], ...] = ()
    """Each lost worker, and the version before which the chunks that were sent to it must be sent again."""
    lost_layers: tuple[int, ...] = ()
    """The layers that lost all workers or a replaced one, and have not reported their last chunk since."""
    finished_position: int = 0
    """Every layer had finished the earlier positions at the last loss, so only lost_layers need them."""
    awaited_position: int = -1
    """In a plan that is repeated for lack of reports, the first unfinished chunk. The workers then list the
    chunks that they have sent."""
    is_repeated: bool = False
    """Whether every receiver has been sent a plan before. One without the run replies with HolderAbsent."""

    def list_layers(self, worker: int) -> tuple[int, ...]:
        """Return the layers whose rows worker holds."""
        firsts = zip(*(pipeline[::2] for pipeline in self.workers), strict=True)
        return tuple(layer for layer, workers in enumerate(firsts) if worker in workers)

    def list_holders(self, layer: int) -> Group:
        """Return the satellites that may have the layer's rows."""
        earlier = self.earlier_workers[layer] if self.earlier_workers else ()
        return tuple(dict.fromkeys((*(pipeline[2 * layer] for pipeline in self.workers), *earlier)))


class PrefillChunk(LazyMessage):
    """The positions from position to end_position, on their way through the workers."""

    run_id: int
    version: int
    """The version of the PrefillPlan by which the sender chose the receiver."""
    pipeline: int
    position: int
    end_position: int
    task: int
    states: bytes
    """The hidden states. For a layer's last task, they are followed by the sums of the other quarters."""
    missing_quarter: int

    def get_extra_bytes(self, costs: CostModel) -> int:
        return len(self.states) // (8 * costs.shape.hidden_size) * costs.state_bytes - len(self.states)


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


PrefillMessage = PrefillChunk | SentChunks | MissingChunks
