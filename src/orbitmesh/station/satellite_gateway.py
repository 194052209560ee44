"""A station's service to satellites: their plans, the holders of blocks, and the relay to the controllers."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from scipy.sparse.csgraph import dijkstra

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import (
    AssignmentUpdate,
    HeldLane,
    LaneAssignment,
    PollSatellites,
    ReportRequest,
    SatelliteReport,
)
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.fleet import FleetState
from orbitmesh.protocol.lane_records import LaneRecord
from orbitmesh.protocol.link_messages import FleetNotice
from orbitmesh.routing.fleet_notices import FleetNotices
from orbitmesh.routing.network import Network

HOLDER_COUNT = 3
"""The holders that a satellite tries for a block before the station."""
TRANSFER_DURATION_S = 30.0
"""The distance to a holder is measured on the links that are scheduled for this long."""
NO_PLANS = HeldLane(revision=0, plans=())


class SatelliteGateway:
    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._records: dict[int, LaneRecord] = {}
        self._satellite_lanes: dict[int, set[int]] = {
            satellite: set() for satellite in context.nodes.satellites
        }
        """By satellite, the lanes that name it or have named it."""
        self._fleet_notices = FleetNotices(context, network)
        self._empty_satellites = context.nodes.dead_satellites
        """Plans may assign blocks to these, but they are no source."""
        network.subscribe(SatelliteReport, self._handle_report)
        network.subscribe(PollSatellites, self._handle_poll)

    def set_record(self, record: LaneRecord) -> None:
        lane = record.plan.lane
        self._records[lane] = record
        for plan in record.live_plans:
            for satellite in plan.named_satellites:
                self._satellite_lanes[satellite].add(lane)

    def set_fleet(self, fleet: FleetState) -> None:
        self._empty_satellites = fleet.dead | fleet.joining
        self._fleet_notices.handle_notice(self._environment.node_id, FleetNotice(fleet.revision, fleet.dead))

    def announce_plans(self) -> None:
        """Send their plans to this station's share of the satellites, without waiting for their reports."""
        nodes = self._context.nodes
        station_index = nodes.stations.index(self._environment.node_id)
        for satellite in nodes.satellites[station_index :: len(nodes.stations)]:
            if assignments := tuple(self._iterate_corrections(satellite, {})):
                self._network.send(satellite, AssignmentUpdate(assignments, {}))

    def _handle_poll(self, controller: int, poll: PollSatellites) -> None:
        for satellite in poll.satellites:
            self._fleet_notices.send_notice(satellite)  # Its only routes may lead through added satellites.
            self._network.send(satellite, ReportRequest())

    def _handle_report(self, satellite: int, report: SatelliteReport) -> None:
        for controller in self._context.nodes.controllers:
            self._network.send(controller, report)
        self._fleet_notices.send_notice(satellite, report.fleet_revision)
        if not self._records:
            return
        assignments = tuple(self._iterate_corrections(satellite, report.lanes))
        if assignments or report.unlocated_block_ids or report.is_reply_expected:
            model = self._get_model(satellite)
            holders = self._find_holders(satellite, model, report.unlocated_block_ids)
            pending = frozenset(filter(self._is_switching, set().union(*holders.values())))
            self._network.send(satellite, AssignmentUpdate(assignments, holders, model, pending))

    def _iterate_corrections(
        self, satellite: int, held_lanes: Mapping[int, HeldLane]
    ) -> Iterator[LaneAssignment]:
        """Yield the lanes in which held_lanes differs from records that are at least as recent."""
        for lane in sorted(self._satellite_lanes[satellite].union(held_lanes)):
            held = held_lanes.get(lane, NO_PLANS)
            record = self._records.get(lane)
            if record is None:
                yield LaneAssignment(lane, held.revision, ())
            elif record.revision >= held.revision:
                plans = tuple(plan for plan in record.live_plans if satellite in plan.named_satellites)
                if {plan.digest for plan in plans} != {plan.digest for plan in held.plans}:
                    yield LaneAssignment(lane, record.revision, plans)

    def _find_holders(
        self, satellite: int, model: str, block_ids: Sequence[str]
    ) -> dict[str, tuple[int, ...]]:
        """Return the nearest other satellites to which a committed plan of model assigns each block.

        A switching satellite counts too if its id is lower. The blocks then pass along its lane without a
        cycle, and only the first satellite gets a block from elsewhere.
        """
        holders: dict[str, tuple[int, ...]] = dict.fromkeys(block_ids, ())
        if not holders:
            return holders
        graph = self._context.contact_plan.get_graph(self._environment.now, TRANSFER_DURATION_S)
        delays = dijkstra(graph, directed=False, indices=[satellite])[0]
        remaining = set(block_ids)
        for candidate in np.argsort(delays, kind="stable")[1:].tolist():
            if candidate in self._empty_satellites:
                continue
            for block_id in remaining & self._get_held_blocks(candidate, model, candidate < satellite):
                holders[block_id] += (candidate,)
                if len(holders[block_id]) == HOLDER_COUNT:
                    remaining.remove(block_id)
            if not remaining:
                break
        return holders

    def _get_held_blocks(self, satellite: int, model: str, may_be_pending: bool) -> set[str]:
        block_ids: set[str] = set()
        for record in self._list_records(satellite):
            plan = record.live_plans[0] if record.phase == "switching" else record.plan
            if plan.model == model and (may_be_pending or record.phase != "switching"):
                block_ids.update(plan.satellite_blocks.get(satellite, ()))
        return block_ids

    def _list_records(self, satellite: int) -> list[LaneRecord]:
        """Return the records of the lanes that keep blocks on satellite."""
        records = (self._records[lane] for lane in self._satellite_lanes[satellite])
        return [
            item for item in records if any(satellite in plan.satellite_blocks for plan in item.live_plans)
        ]

    def _get_model(self, satellite: int) -> str:
        plans = [plan for record in self._list_records(satellite) for plan in record.live_plans]
        return max(plans, key=lambda plan: plan.epoch).model if plans else FIRST_MODEL

    def _is_switching(self, satellite: int) -> bool:
        return any(record.phase == "switching" for record in self._list_records(satellite))
