"""Messages that open a run on the satellites of a band: on the holders around a lane, or on workers."""

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.decode_messages import Group
from orbitmesh.protocol.environment import MAX_LATENESS_S
from orbitmesh.protocol.kv_messages import Mirror, RowSource
from orbitmesh.protocol.message import LazyMessage
from orbitmesh.protocol.prefill_messages import PrefillPlan
from orbitmesh.protocol.run_messages import CloseRun, RunSampling
from orbitmesh.scenario.costs import CostModel

RELEASE_DELAY_S = 3.0
"""A holder that the placement no longer names is kept until the passes in flight have left it."""
MAX_REPLICA_LATENESS_S = MAX_LATENESS_S / 2
"""A later host drops the writes and postpones the copies of replicas, before it counts as congested."""


class HoldRows(LazyMessage):
    """Asks a satellite to reserve KV memory, copy the rows that it lacks, and reply. May be repeated.

    A prefill's worker takes its layers from the plan, and replies only if its copy is slow or fails.
    """

    run_id: int
    request_number: int
    stream_id: str
    scope: str
    token_ids: tuple[int, ...]
    row_capacity: int
    ignore_eos: bool
    return_trace: bool
    layers: tuple[int, ...]
    source: RowSource | None
    prefill: PrefillPlan | None
    sampling: RunSampling | None = None
    model: str = FIRST_MODEL
    public_row_count: int = 0
    is_replica: bool = False
    """Whether the satellite closes this run when another kind of run needs its memory."""


class RowsHeld(LazyMessage):
    run_id: int
    request_number: int
    row_count: int
    """The number of leading positions whose rows the satellite holds in all the requested layers."""
    is_copying: bool
    total_row_count: int
    """The sum over those layers, which shows the progress of a copy that goes layer by layer."""


class RefusedLayers(LazyMessage):
    """Precedes a holder's report of a failed copy, if every source has refused some rows of layers."""

    run_id: int
    request_number: int
    layers: tuple[int, ...]


class HolderAbsent(LazyMessage):
    """Tells the station that satellite has declined, or is a worker that has lost its run.

    A satellite that declines may not know the run's station.
    """

    run_id: int
    satellite: int


class ReplicaWrite(LazyMessage):
    """New rows for a replica's run. A receiver without that run tells the station."""

    mirror: Mirror
    station: int
    next_receiver: int | None

    def get_extra_bytes(self, costs: CostModel) -> int:
        return self.mirror.get_extra_bytes(costs)


class RunIdle(LazyMessage):
    """Tells the station that a run's lease was not renewed in time. It repeats a CloseRun that was lost."""

    run_id: int


class TokenLogRequest(LazyMessage):
    """Asks for a TokenReport of reply_run_id for each logged token of run_id."""

    run_id: int
    reply_run_id: int
    first_position: int


class WorkerChain(LazyMessage):
    """One request of a station, which visits a prompt's workers in turn, and so takes one long route."""

    station: int
    request: HoldRows | CloseRun
    next_workers: Group
    start_time: float
    """Distinguishes a repeated chain from a duplicate, which the network makes and no worker forwards."""


HolderMessage = (
    HoldRows
    | RowsHeld
    | RefusedLayers
    | HolderAbsent
    | ReplicaWrite
    | RunIdle
    | TokenLogRequest
    | WorkerChain
)
