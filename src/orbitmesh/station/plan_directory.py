"""A station's copy of the lane records in the store."""

from typing import Any, Protocol

from orbitmesh.model.checkpoint import Checkpoint
from orbitmesh.placement.plan import FIRST_EPOCH, LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import StationReport
from orbitmesh.protocol.drains import DrainRecord, decode_drain_record
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.lane_records import (
    CLOSED_PHASES,
    DEPLOYMENT_KEY,
    DeploymentKeys,
    LaneRecord,
    verify_values,
)
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.routing.network import Network
from orbitmesh.satellite.block_server import BlockServer
from orbitmesh.station.satellite_gateway import SatelliteGateway

POLL_INTERVAL_S = 0.5
MAX_LANE_READ_COUNT = 32
"""With more changed lanes than this, one read of all lanes replaces a read of each."""


class EpochUsage(Protocol):
    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        """Return the (lane, epoch) pairs in which a token may still be computed."""


class PlanDirectory:
    """Polls the lanes' revisions and reads the records that changed. A store outage changes nothing."""

    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        checkpoint: Checkpoint,
        usage: EpochUsage,
    ) -> None:
        self._environment = environment
        self._controllers = context.nodes.controllers
        self._network = network
        self._usage = usage
        self.lanes: dict[int, LanePlan] = {}
        """The committed plans. Empty until they are read from the store."""
        self.draining_lanes: set[int] = set()
        """The lanes that a migration has closed, or that cannot avoid the drained satellites."""
        self.drained_nodes: frozenset[int] = frozenset()
        self._drains = DrainRecord()
        self._closed_lanes: set[int] = set()
        self._gateway = SatelliteGateway(environment, context, network)
        self._server = BlockServer(network, checkpoint.catalog, context, checkpoint.read_block_range)
        self._keys: DeploymentKeys | None = None
        self._revisions: dict[int, int] = {}
        self._applied_revision = 0
        self._is_reading = False
        self._damaged_keys: list[str] = []
        environment.call_at(environment.now, self._poll_store)

    def refresh(self) -> None:
        """Check the store for changes now, unless a check is in progress."""
        if not self._is_reading:
            keys = self._keys if self.lanes else None
            self._read_prefixes([keys.revisions_key, keys.drains_key] if keys else [DEPLOYMENT_KEY])

    def get_status(self) -> dict[str, Any]:
        return {
            "epoch": max((plan.epoch for plan in self.lanes.values()), default=0),
            "lane_count": len(self.lanes),
            "draining_lanes": sorted(self.draining_lanes),
            "drain_revision": self._drains.revision,
            "drained_nodes": sorted(self.drained_nodes),
            "damaged_plan_keys": self._damaged_keys,
            "sent_chunk_count": self._server.sent_chunk_count,
        }

    def _poll_store(self) -> None:
        self._environment.call_at(self._environment.now + POLL_INTERVAL_S, self._poll_store)
        self.refresh()
        report = StationReport(
            revision=self._applied_revision,
            epochs_in_use=frozenset(self._usage.get_epochs_in_use()),
            has_uplink=bool(self.lanes) and self._network.has_usable_link,
        )
        for controller in self._controllers:
            self._network.send(controller, report)

    def _read_prefixes(self, prefixes: list[str]) -> None:
        self._is_reading = True
        self._environment.request_store([Transaction(read_prefixes=tuple(prefixes))], self._handle_values)

    def _handle_values(self, results: list[TransactionResult] | None) -> None:
        self._is_reading = False
        values, self._damaged_keys = verify_values(results[0].values if results else {})
        if self._damaged_keys:
            return  # The leading controller replaces them.
        if DEPLOYMENT_KEY in values:
            self._keys = DeploymentKeys(values[DEPLOYMENT_KEY].decode())
            self._read_prefixes([self._keys.prefix])
        elif self._keys:
            is_first_read = not self.lanes
            for record in self._keys.decode_records(values).values():
                self._apply_record(record)
            if self._keys.drains_key in values:
                self._apply_drains(decode_drain_record(values[self._keys.drains_key]))
            if is_first_read and any(plan.epoch > FIRST_EPOCH for plan in self.lanes.values()):
                self._gateway.announce_plans()
            self._read_changed_lanes(self._keys, self._keys.decode_revisions(values))

    def _read_changed_lanes(self, keys: DeploymentKeys, revisions: dict[int, int]) -> None:
        lanes = [lane for lane, revision in revisions.items() if revision > self._revisions.get(lane, 0)]
        if len(lanes) > MAX_LANE_READ_COUNT:
            self._read_prefixes([keys.prefix])
        elif lanes:
            self._read_prefixes([keys.revisions_key, *map(keys.get_lane_key, lanes)])
        elif revisions:
            self._applied_revision = max(revisions.values())

    def _apply_record(self, record: LaneRecord) -> None:
        lane = record.plan.lane
        self._revisions[lane] = record.revision
        if lane not in self.lanes or self.lanes[lane].epoch != record.plan.epoch:
            self.lanes[lane] = record.plan
        if record.phase in CLOSED_PHASES:
            self._closed_lanes.add(lane)
        else:
            self._closed_lanes.discard(lane)
        self._update_draining_state(lane)
        self._gateway.set_record(record)

    def _apply_drains(self, drains: DrainRecord) -> None:
        if drains != self._drains:
            self._drains, self.drained_nodes = drains, drains.nodes
            for lane in self.lanes:
                self._update_draining_state(lane)

    def _update_draining_state(self, lane: int) -> None:
        is_drained = self.drained_nodes and not self.lanes[lane].can_serve_without(self.drained_nodes)
        if is_drained or lane in self._closed_lanes:
            self.draining_lanes.add(lane)
        else:
            self.draining_lanes.discard(lane)
