"""Messages of the control plane: reports, plans and blocks."""

import msgspec

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.message import LazyMessage, Message
from orbitmesh.scenario.costs import CostModel

REPORT_INTERVAL_S = 15.0
"""The time between a satellite's periodic reports."""


class HeldPlan(msgspec.Struct, frozen=True, array_like=True):
    digest: bytes
    missing_bytes: int
    """The full size of the blocks that the plan assigns to the satellite and that it lacks."""


class HeldLane(msgspec.Struct, frozen=True, array_like=True):
    revision: int
    plans: tuple[HeldPlan, ...]


class SatelliteReport(LazyMessage):
    """From a satellite to a station, which corrects its plans and forwards it to every controller."""

    satellite: int
    lanes: dict[int, HeldLane]
    unlocated_block_ids: tuple[str, ...]
    """Missing blocks for which the satellite knows no source."""
    activations: dict[int, bytes]
    """By layer, a bit mask of the chosen experts for each position since the last report (numpy.packbits)."""
    is_reply_expected: bool
    fleet_revision: int = 0
    """That of the satellite's last FleetNotice."""


class LaneAssignment(msgspec.Struct, frozen=True, array_like=True):
    lane: int
    revision: int
    plans: tuple[LanePlan, ...]
    """Every live plan of the lane that names the satellite, in the order in which to fetch their blocks."""


class AssignmentUpdate(Message):
    """A station's reply to a SatelliteReport. It lists only the lanes that differ from the report."""

    assignments: tuple[LaneAssignment, ...]
    block_holders: dict[str, tuple[int, ...]]
    """The satellites that hold each unlocated block, nearest first."""
    model: str = FIRST_MODEL
    """The model to which block_holders refers."""
    pending_holders: frozenset[int] = frozenset()
    """Those of the holders that are switching to that model too, and may get a block only later."""


class PollSatellites(Message):
    """From a controller to a station, which sends a ReportRequest to each satellite."""

    satellites: tuple[int, ...]


class ReportRequest(Message):
    """From a station to a satellite, which replies with a SatelliteReport."""


class ReadinessQuery(LazyMessage):
    """From a station to a relay, which sends a ReadinessRequest to each of hosts.

    A station can reach both sides of a partition, so only a relayed request shows a route within the lane.
    """

    lane: int
    epoch: int
    plan_digest: bytes
    hosts: list[int]


class ReadinessRequest(LazyMessage):
    """From a relay to a satellite that the plan names, which replies to station."""

    lane: int
    epoch: int
    plan_digest: bytes
    station: int


class ReadinessReply(LazyMessage):
    plan_digest: bytes
    is_ready: bool
    """Whether the satellite has the plan, and the blocks that it may compute in it, backups included."""
    relay: int


class StationReport(Message):
    """From a station to every controller."""

    revision: int
    """The station has applied every lane record up to this revision."""
    epochs_in_use: frozenset[tuple[int, int]]
    """(lane, epoch) pairs."""
    has_uplink: bool


class ModelLoads(Message):
    """From a station to the others and to the controllers, during a rollout."""

    stream_counts: dict[str, int]
    """By model."""


class UnreadySatellites(Message):
    """From the leading controller to every station, during a rollout."""

    satellites: frozenset[int]
    """Those that are silent or lack blocks."""


class ChunkRequest(Message):
    block_id: str
    chunk_count: int
    chunk_indexes: tuple[int, ...]
    model: str = FIRST_MODEL


class BlockChunk(Message):
    block_id: str
    chunk_count: int
    chunk_index: int
    data: bytes
    model: str = FIRST_MODEL

    def get_extra_bytes(self, costs: CostModel) -> int:
        full_bytes = -(-int(costs.get_block_bytes(self.block_id)) // self.chunk_count)
        return max(0, full_bytes - len(self.data))


class BlockUnavailable(Message):
    block_id: str


ControlMessage = (
    SatelliteReport
    | AssignmentUpdate
    | PollSatellites
    | ReportRequest
    | ReadinessQuery
    | ReadinessRequest
    | ReadinessReply
    | StationReport
    | ModelLoads
    | UnreadySatellites
    | ChunkRequest
    | BlockChunk
    | BlockUnavailable
)
