"""The controller node. It changes plans, and is never on a token's path."""

from typing import Any

from orbitmesh.controller.activations import ActivationHistory
from orbitmesh.controller.bootstrap import get_deployment_keys
from orbitmesh.controller.fleet import Fleet
from orbitmesh.controller.migrations import MigrationTracker
from orbitmesh.controller.record_store import RecordStore
from orbitmesh.controller.rollout import RolloutDriver
from orbitmesh.controller.scheduler import MigrationScheduler
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import SatelliteReport, StationReport, UnreadySatellites
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.lane_records import LEASE_PREFIX
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.model_loads import ModelLoadTable
from orbitmesh.store.lease import Lease

TICK_INTERVAL_S = 1.0


class Controller:
    """Every controller receives all reports, so a standby takes over with current health and counts."""

    def __init__(
        self, environment: Environment, context: NodeContext, placement: str, initial_plan: Plan
    ) -> None:
        self._environment = environment
        self._nodes = context.nodes
        self._network = network = Network(environment, context)
        self.handle_frame = network.handle_frame
        self.handle_terrestrial = network.handle_terrestrial
        self.handle_link_change = network.handle_link_change
        self._lease = Lease(environment, LEASE_PREFIX)
        self._fleet = Fleet(context, self._network)
        self._activations = ActivationHistory(context.costs.shape)
        self._tracker = MigrationTracker(context.nodes, context.costs, self._fleet)
        self._scheduler = MigrationScheduler(context, self._fleet, self._activations)
        keys = get_deployment_keys(initial_plan, context, placement)
        self._store = RecordStore(
            environment, context.nodes, keys, initial_plan, self._tracker.observe_records
        )
        loads = ModelLoadTable(environment, network)
        self._rollout = RolloutDriver(self._fleet, self._tracker, loads, self._store.assign_epoch)
        self._network.subscribe(SatelliteReport, self._handle_satellite_report)
        self._network.subscribe(StationReport, self._fleet.record_station_report)
        environment.call_at(environment.now + TICK_INTERVAL_S, self._run_tick)

    def propose_lane(self, lane_plan: LanePlan) -> None:
        """Move the lane to lane_plan under a new epoch number, once this node leads and the lane is idle."""
        self._scheduler.propose_lane(lane_plan)

    def get_status(self) -> dict[str, Any]:
        is_leader = self._lease.get_token() is not None
        return {
            "leader": is_leader,
            "epoch": max((record.plan.epoch for record in self._store.records.values()), default=0),
            "migrations": self._tracker.get_status() if is_leader else [],
            "rollout_waiting_reason": self._rollout.waiting_reason if is_leader else None,
            "abandoned_migrations": self._tracker.get_abandoned_status(),
            "failed_satellites": [
                self._nodes.get_name(node) for node in sorted(self._fleet.failed_satellites)
            ],
            "activations": self._activations.get_counts().diagonal(axis1=1, axis2=2).tolist(),
        }

    def _handle_satellite_report(self, station: int, report: SatelliteReport) -> None:
        self._fleet.record_satellite_report(report)
        if not self._activations.add_counts(report.activations):
            self._network.count_malformed_message()

    def _run_tick(self) -> None:
        now = self._environment.now
        self._environment.call_at(now + TICK_INTERVAL_S, self._run_tick)
        self._fleet.record_membership(self._store.fleet)
        self._fleet.advance_time(TICK_INTERVAL_S)
        self._activations.decay_counts(TICK_INTERVAL_S)
        token = self._lease.get_token()
        if token and self._store.prepare_write(token):
            store = self._store
            store.poll_requests()
            records = self._tracker.advance_migrations(now)
            is_rollout_pending = bool(store.rollout.list_pending_lanes(store.records.values()))
            if is_rollout_pending:
                unready = self._fleet.find_unready_satellites(store.records.values())
                self._network.send_to_stations(UnreadySatellites(unready))
            # Each decides by the stored records, so only one of them changes lanes in a tick.
            switches = self._rollout.advance_rollout(store.rollout, store.records, store.drained_nodes)
            records += switches or self._scheduler.start_migrations(
                store.records,
                self._tracker.abandon_times,
                now,
                store.assign_epoch,
                store.drained_nodes,
                is_rollout_pending,
                self._rollout.blocked_lanes,
            )
            if records:
                store.write_records(records)
        self._fleet.send_polls()
