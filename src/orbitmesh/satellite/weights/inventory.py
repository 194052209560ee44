"""The plans that name a satellite, and the blocks that they assign to it."""

import hashlib
from collections.abc import Callable
from typing import Any, Final

from orbitmesh.model.checkpoint.blocks import BlockCatalog
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import (
    AssignmentUpdate,
    HeldLane,
    HeldPlan,
    LaneAssignment,
    ReadinessQuery,
    ReadinessReply,
    ReadinessRequest,
    SatelliteReport,
)
from orbitmesh.protocol.environment import Disk, Environment
from orbitmesh.routing.fleet_notices import FleetNotices
from orbitmesh.routing.network import Network
from orbitmesh.satellite.weights.activations import ActivationCounter
from orbitmesh.satellite.weights.block_fetcher import BlockFetcher
from orbitmesh.satellite.weights.block_server import BlockServer
from orbitmesh.satellite.weights.block_store import BLOCK_FILE_PREFIX, BlockStore
from orbitmesh.satellite.weights.manifest import MANIFEST_FILE, read_manifest, write_manifest
from orbitmesh.satellite.weights.reporter import Reporter

PRELOAD_FILE: Final = "preload-v1"
"""Holds a digest of the model and the first placement that the disk was preloaded with."""
UNKNOWN_REVISION: Final = -1
"""The revision of a plan from the disk, which any station's record supersedes."""


class Inventory:
    """Converges on what the stations say that this satellite should hold, whatever the disk held."""

    def __init__(self, environment: Environment, context: NodeContext, network: Network) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._store = BlockStore(environment.disk, context)
        self._server = BlockServer(network, context, self._store.read_block_range)
        self._fetcher = BlockFetcher(environment, context, network, self._store, self._update_missing_blocks)
        self._reporter = Reporter(environment, context, network, self._create_report)
        self._fleet_notices = FleetNotices(context, network)
        self._activations = ActivationCounter()
        self.get_block = self._store.blocks.get
        """Return the verified block with that id, or None."""
        self.count_activations = self._activations.count_activations
        self._assignments: dict[int, LaneAssignment] = {}
        self._plans: dict[bytes, LanePlan] = {}
        self._assigned_blocks: dict[bytes, list[str]] = {}
        self._missing_bytes: dict[bytes, int] = {}
        self._plan_miss_count = 0
        self.switch_handlers: list[Callable[[], None]] = []
        """Called after each change of model or catalog."""
        self.lacks_weights = False
        """Whether it has plans, and lacks blocks of each."""
        self.readiness_handlers: list[Callable[[], None]] = []
        """Called after each change of lacks_weights."""
        network.subscribe(AssignmentUpdate, self._handle_update)
        network.subscribe(ReadinessQuery, self._relay_query)
        network.subscribe(ReadinessRequest, self._report_readiness)
        self._load_disk()
        if context.nodes.dead_satellites:
            self._reporter.request_update()  # It has no route to those that have been added since.

    @property
    def model(self) -> str:
        """The one model that this satellite may compute, and whose KV rows it may hold."""
        return self._store.model

    @property
    def catalog(self) -> BlockCatalog | None:
        return self._store.catalog

    @property
    def block_change_count(self) -> int:
        return self._store.change_count

    def get_plan(self, lane: int, epoch: int, digest: bytes) -> LanePlan | None:
        """Return the plan if this satellite has it. Otherwise ask a station for an update and return None."""
        plan = self._plans.get(digest)
        if plan is not None and plan.epoch == epoch and plan.lane == lane:
            return plan
        self._plan_miss_count += 1
        self._reporter.request_update()
        return None

    def is_ready(self, plan: LanePlan) -> bool:
        """Return whether this satellite has plan, and every block that plan assigns to it."""
        return self._missing_bytes.get(plan.digest) == 0

    def get_ready_plans(self) -> list[LanePlan]:
        return [plan for plan in self._plans.values() if self.is_ready(plan)]

    def get_status(self) -> dict[str, Any]:
        return {
            "epochs": sorted([plan.lane, plan.epoch] for plan in self._plans.values()),
            "incomplete_epochs": sorted(
                [plan.lane, plan.epoch] for plan in self._plans.values() if not self.is_ready(plan)
            ),
            "model": self.model,
            "fleet_revision": self._fleet_notices.notice.revision,
            "block_count": len(self._store.blocks),
            "weight_bytes": self._store.used_bytes,
            "corrupt_block_count": self._store.corrupt_block_count,
            "plan_miss_count": self._plan_miss_count,
            "sent_chunk_count": self._server.sent_chunk_count,
            **self._fetcher.get_status(),
        }

    def _relay_query(self, station: int, query: ReadinessQuery) -> None:
        if not all(host in self._context.nodes.satellites for host in query.hosts):
            self._network.count_malformed_message()
            return
        request = ReadinessRequest(query.lane, query.epoch, query.plan_digest, station)
        for host in query.hosts:
            self._network.send(host, request)

    def _report_readiness(self, relay: int, request: ReadinessRequest) -> None:
        if request.station not in self._context.nodes.stations:
            self._network.count_malformed_message()
            return
        plan = self.get_plan(request.lane, request.epoch, request.plan_digest)
        if plan is None:
            is_ready = False
        elif self._assigned_blocks[plan.digest]:
            is_ready = self.is_ready(plan)
        else:
            # A backup host holds its experts for its own lanes.
            is_ready = plan.model == self.model and not any(self._missing_bytes.values())
        self._network.send(request.station, ReadinessReply(request.plan_digest, is_ready, relay))

    def _load_disk(self) -> None:
        plans = read_manifest(self._environment.disk, self._context.model_digest)
        if plans is None or not all(map(self._fits_deployment, plans)):
            self._store.load_blocks(set(self._context.catalog.list_block_ids()))
            self._reporter.request_update()
            return
        for lane in dict.fromkeys(plan.lane for plan in plans):
            lane_plans = tuple(plan for plan in plans if plan.lane == lane)
            self._assignments[lane] = LaneAssignment(lane, UNKNOWN_REVISION, lane_plans)
        self._store.load_blocks(self._index_plans())
        self._update_missing_blocks()

    def _fits_deployment(self, plan: LanePlan) -> bool:
        """An old disk can have the plans of another layout or constellation, which this node cannot run."""
        context = self._context
        is_same_layout = (plan.decode_mode == "band") == (context.group_model is not None)
        return is_same_layout and max(plan.named_satellites) in context.nodes.satellites

    def _handle_update(self, station: int, update: AssignmentUpdate) -> None:
        self._reporter.confirm_update()
        for assignment in update.assignments:
            previous = self._assignments.get(assignment.lane)
            if previous is None or assignment.revision >= previous.revision:
                self._assignments[assignment.lane] = assignment
        previous_model = self.model
        self._store.retain_blocks(self._index_plans())
        if self.model != previous_model:
            self._environment.disk.delete_file(PRELOAD_FILE)
        if update.assignments:
            write_manifest(self._environment.disk, self._context.model_digest, self._plans.values())
        self._fetcher.add_sources(update, station)
        self._update_missing_blocks()

    def _index_plans(self) -> set[str]:
        """Rebuild the indexes by plan digest, adopt the plans' model, and return its assigned block ids."""
        self._plans = {plan.digest: plan for lane in self._assignments.values() for plan in lane.plans}
        self._assigned_blocks = {
            digest: _list_blocks(plan, self._environment.node_id) for digest, plan in self._plans.items()
        }
        plans = [plan for plan in self._plans.values() if self._assigned_blocks[plan.digest]]
        # Lanes that share this satellite switch together, but their records may arrive separately.
        self._switch_model(max(plans, key=lambda plan: plan.epoch).model if plans else self.model)
        return {
            key for plan in plans if plan.model == self.model for key in self._assigned_blocks[plan.digest]
        }

    def _switch_model(self, model: str) -> None:
        catalog = self._context.models.find_catalog(model)
        if model != self.model or catalog is not self.catalog:
            self._store.switch_model(model, catalog)
            self._fetcher.forget_sources()
            for handler in self.switch_handlers:
                handler()

    def _update_missing_blocks(self) -> None:
        all_missing: dict[str, None] = {}
        self._missing_bytes = {}
        for digest, block_ids in self._assigned_blocks.items():
            is_held_model = self._plans[digest].model == self.model
            missing = [key for key in block_ids if not (is_held_model and key in self._store.blocks)]
            self._missing_bytes[digest] = sum(map(self._context.costs.get_block_bytes, missing))
            all_missing.update(dict.fromkeys(missing if is_held_model else ()))
        self._fetcher.set_missing_blocks(list(all_missing))
        if self.lacks_weights != (bool(self._plans) and not self.get_ready_plans()):
            self.lacks_weights = not self.lacks_weights
            for handler in self.readiness_handlers:
                handler()
        if self._fetcher.get_unlocated_blocks():
            self._reporter.request_update()

    def _create_report(self, is_reply_expected: bool) -> SatelliteReport:
        if self.catalog is None:  # The host may have loaded the model by now.
            self._switch_model(self.model)
            self._update_missing_blocks()
        lanes = {
            lane: HeldLane(
                assignment.revision,
                tuple(HeldPlan(plan.digest, self._missing_bytes[plan.digest]) for plan in assignment.plans),
            )
            for lane, assignment in self._assignments.items()
            if assignment.plans
        }
        return SatelliteReport(
            satellite=self._environment.node_id,
            lanes=lanes,
            unlocated_block_ids=self._fetcher.get_unlocated_blocks(),
            activations=self._activations.flush_counts(),
            is_reply_expected=is_reply_expected,
            fleet_revision=self._fleet_notices.notice.revision,
        )


def _list_blocks(plan: LanePlan, satellite: int) -> list[str]:
    """Return the satellite's block ids, without caching those of the whole lane in every process."""
    return [block_id for _, block_id in plan.iterate_assignments(satellite)]


def get_preload_digest(plan: Plan, checkpoint: Checkpoint) -> bytes:
    """Return a digest of the model and the first placement."""
    return hashlib.sha256(checkpoint.digest.encode() + b"".join(lane.digest for lane in plan)).digest()


def preload_disk(disk: Disk, satellite: int, plan: Plan, checkpoint: Checkpoint, keeps_rollout: bool) -> None:
    """Write the satellite's part of the first placement, unless the disk already descends from it.

    keeps_rollout says that a disk whose model a rollout has switched descends from it too.
    """
    digest = get_preload_digest(plan, checkpoint)
    marker = disk.read_file(PRELOAD_FILE)
    if marker == digest:
        return
    # A disk that was filled over links has no marker either.
    saved_plans = read_manifest(disk, checkpoint.digest) if keeps_rollout and marker is None else None
    if any(saved_plan.model != FIRST_MODEL for saved_plan in saved_plans or ()):
        return
    # An interrupted preload must leave no claim about the blocks.
    disk.delete_file(MANIFEST_FILE)
    disk.delete_file(PRELOAD_FILE)
    lane_plans = [lane_plan for lane_plan in plan if satellite in lane_plan.named_satellites]
    for lane_plan in lane_plans:
        for block_id in _list_blocks(lane_plan, satellite):
            disk.write_file(BLOCK_FILE_PREFIX + block_id, checkpoint.get_block_data(block_id))
    write_manifest(disk, checkpoint.digest, lane_plans)
    disk.write_file(PRELOAD_FILE, digest)
