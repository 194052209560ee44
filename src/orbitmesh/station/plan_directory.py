"""A station's copy of the lane records in the store."""

from typing import Any, Protocol

from orbitmesh.placement.plan import FIRST_EPOCH, LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import StationReport
from orbitmesh.protocol.drains import DRAINS_KEY, DrainRecord, decode_drain_record
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.fleet import FLEET_KEY, FleetRecord, decode_fleet_record
from orbitmesh.protocol.lane_records import (
    CLOSED_PHASES,
    DEPLOYMENT_KEY,
    ROLLOUT_PHASES,
    DeploymentKeys,
    LaneRecord,
    Phase,
    verify_values,
)
from orbitmesh.protocol.rollouts import (
    MODEL_PREFIX,
    ROLLOUT_KEY,
    ModelEntry,
    Rollout,
    decode_models,
    decode_rollout,
    select_rollout,
)
from orbitmesh.protocol.serving_lanes import list_serving_lanes
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.routing.network import Network
from orbitmesh.satellite.weights.block_server import BlockServer
from orbitmesh.station.satellite_gateway import SatelliteGateway

POLL_INTERVAL_S = 0.5
MOVE_DELAY_S = 90.0
"""The streams of an emptying band may end there for this long, because a move delays other streams too."""
MAX_LANE_READ_COUNT = 32
"""With more changed lanes than this, one read of all lanes replaces a read of each."""
OPERATOR_KEYS = (DRAINS_KEY, FLEET_KEY, ROLLOUT_KEY)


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
        usage: EpochUsage | None,
        deployment: str,
    ) -> None:
        """usage is None in a process without streams, which does not report to the controllers."""
        self._deployment = deployment
        self._environment = environment
        self._nodes = context.nodes
        self._models = context.models
        self._network = network
        self._usage = usage
        self.lanes: dict[int, LanePlan] = {}
        """The committed plans. Empty until they are read from the store."""
        self.draining_lanes: set[int] = set()
        """The lanes that a migration or a rollout has closed, or that cannot avoid the drained satellites."""
        self.drained_nodes: frozenset[int] = frozenset()
        self.fleet = FleetRecord().get_state(context.nodes)
        self.change_count = 0
        """Increases with each change of the plans, the drains, the fleet or the rollout."""
        self.rollout = Rollout()
        self.model_entries: dict[str, ModelEntry] = {}
        """By weights digest, the models of all rollouts."""
        self._are_model_entries_stale = False
        self.is_rollout_pending = False
        """Whether some lane does not serve the rollout's target yet."""
        self.rollout_phases: dict[int, Phase] = {}
        """By lane, for those that are emptying or switching."""
        self._emptying_times: dict[int, float] = {}
        self._drains = DrainRecord()
        self._fleet_payload = b""
        self._records: dict[int, LaneRecord] = {}
        self._gateway = SatelliteGateway(environment, context, network)
        self._server = BlockServer(network, context, self._read_block_range)
        self._keys: DeploymentKeys | None = None
        self._applied_revision = 0
        self._is_reading = False
        self._damaged_keys: list[str] = []
        environment.call_at(environment.now, self._poll_store)

    def refresh(self) -> None:
        """Check the store for changes now, unless a check is in progress."""
        if not self._is_reading:
            keys = self._keys if self.lanes else None
            self._read_prefixes([keys.revisions_key, *OPERATOR_KEYS] if keys else [DEPLOYMENT_KEY])

    def is_move_delayed(self, lane: int) -> bool:
        """Return whether lane is emptying, and its streams should not move yet."""
        start_time = self._emptying_times.get(lane)
        return start_time is not None and self._environment.now < start_time + MOVE_DELAY_S

    def list_serving_lanes(self, failed_satellites: frozenset[int]) -> list[LanePlan]:
        return list_serving_lanes(self._records.values(), self.drained_nodes, failed_satellites)

    def get_status(self) -> dict[str, Any]:
        return {
            "epoch": max((plan.epoch for plan in self.lanes.values()), default=0),
            "lane_count": len(self.lanes),
            "draining_lanes": sorted(self.draining_lanes),
            "drain_revision": self._drains.revision,
            "fleet_revision": self.fleet.revision,
            "drained_nodes": sorted(self.drained_nodes - self.fleet.retired),
            "damaged_plan_keys": self._damaged_keys,
            "sent_chunk_count": self._server.sent_chunk_count,
            "uplinked_bytes": self._server.sent_bytes,
        }

    def _read_block_range(self, model: str, block_id: str, start: int, end: int) -> bytes | None:
        catalog = self._models.find_catalog(model)
        return None if catalog is None else catalog.get_block(block_id).view("uint8")[start:end].tobytes()

    def _poll_store(self) -> None:
        self._environment.call_at(self._environment.now + POLL_INTERVAL_S, self._poll_store)
        self.refresh()
        if self._usage is None:
            return
        report = StationReport(
            revision=self._applied_revision,
            epochs_in_use=frozenset(self._usage.get_epochs_in_use()),
            has_uplink=bool(self.lanes) and self._network.has_usable_link,
        )
        for controller in self._nodes.controllers:
            self._network.send(controller, report)

    def _read_prefixes(self, prefixes: list[str]) -> None:
        self._is_reading = True
        if self._are_model_entries_stale or not self.lanes:
            prefixes = [*prefixes, MODEL_PREFIX]
        self._environment.request_store([Transaction(read_prefixes=tuple(prefixes))], self._handle_values)

    def _handle_values(self, results: list[TransactionResult] | None) -> None:
        self._is_reading = False
        values, damaged_keys = verify_values(results[0].values if results else {})
        if entries := decode_models(values, damaged_keys):
            self.model_entries, self._are_model_entries_stale = entries | self.rollout.models, False
        self._damaged_keys = [key for key in damaged_keys if not key.startswith(MODEL_PREFIX)]
        if self._damaged_keys:
            return  # The leading controller replaces them.
        if DEPLOYMENT_KEY in values:
            if values[DEPLOYMENT_KEY].decode() != self._deployment:
                return  # A store that was full at the start names the previous deployment until it has space.
            self._keys = DeploymentKeys(self._deployment)
            self._read_prefixes([self._keys.prefix, *OPERATOR_KEYS])
        elif self._keys:
            is_first_read, previous = not self.lanes, (self._drains, self.rollout, self.fleet)
            records = self._keys.decode_records(values)
            for record in records.values():
                self._apply_record(record)
            if DRAINS_KEY in values:
                self._drains = decode_drain_record(values[DRAINS_KEY])
            if values.get(FLEET_KEY, self._fleet_payload) != self._fleet_payload:
                self._fleet_payload = values[FLEET_KEY]
                self.fleet = decode_fleet_record(self._fleet_payload).get_state(self._nodes)
                self._gateway.set_fleet(self.fleet)
            if ROLLOUT_KEY in values:
                self.rollout = select_rollout(decode_rollout(values[ROLLOUT_KEY]), self._keys.deployment)
            if self.rollout != previous[1]:
                self.model_entries.update(self.rollout.models)
                self._are_model_entries_stale = True  # This station may have missed earlier records.
            if records or (self._drains, self.rollout, self.fleet) != previous:
                self._update_lane_states()
            has_later_epoch = is_first_read and any(plan.epoch > FIRST_EPOCH for plan in self.lanes.values())
            if has_later_epoch and self._environment.node_id in self._nodes.stations:
                self._gateway.announce_plans()
            self._read_changed_lanes(self._keys, self._keys.decode_revisions(values))

    def _read_changed_lanes(self, keys: DeploymentKeys, revisions: dict[int, int]) -> None:
        lanes = [
            lane
            for lane, revision in revisions.items()
            if lane not in self._records or revision > self._records[lane].revision
        ]
        if len(lanes) > MAX_LANE_READ_COUNT:
            self._read_prefixes([keys.prefix])
        elif lanes:
            self._read_prefixes([keys.revisions_key, *map(keys.get_lane_key, lanes)])
        elif revisions:
            self._applied_revision = max(revisions.values())

    def _apply_record(self, record: LaneRecord) -> None:
        lane = record.plan.lane
        self._records[lane] = record
        if lane not in self.lanes or self.lanes[lane].epoch != record.plan.epoch:
            self.lanes[lane] = record.plan
        self._gateway.set_record(record)

    def _update_lane_states(self) -> None:
        """A model's last lane stays open while it empties, because its streams have no other."""
        records, drained = self._records, self._nodes.find_ids(self._drains.names) | self.fleet.drained
        self.drained_nodes = drained
        self.change_count += 1
        self.is_rollout_pending = bool(self.rollout.list_pending_lanes(records.values()))
        self.rollout_phases = {
            lane: item.phase for lane, item in records.items() if item.phase in ROLLOUT_PHASES
        }
        self.draining_lanes.clear()
        self.draining_lanes.update(
            lane
            for lane, record in records.items()
            if record.phase in (*CLOSED_PHASES, "switching")
            or (drained and not record.plan.can_serve_without(drained))
        )
        self._emptying_times = {
            lane: self._emptying_times.get(lane, self._environment.now)
            for lane in self.rollout_phases.keys() - self.draining_lanes
        }
        closed_lanes = self.draining_lanes.union(self.rollout_phases)
        open_models = {plan.model for lane, plan in self.lanes.items() if lane not in closed_lanes}
        self.draining_lanes.update(
            lane for lane in self.rollout_phases if self.lanes[lane].model in open_models
        )
