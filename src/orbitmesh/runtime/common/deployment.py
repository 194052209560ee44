"""What both drivers prepare before any node starts, and the construction of nodes from it."""

from dataclasses import dataclass, replace

from orbitmesh.controller.bootstrap import create_bootstrap_transactions, get_deployment_keys
from orbitmesh.controller.node import Controller
from orbitmesh.emulation.failure_draw import FailureDraw
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.checkpoint.library import ModelLibrary, check_compatibility
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.model.checkpoint.packing import pack_quarters
from orbitmesh.model.checkpoint.preview import derive_previews
from orbitmesh.model.kernels.arithmetic import FloatArray
from orbitmesh.model.kernels.model_kernels import Kernels
from orbitmesh.model.profile import measure_activations
from orbitmesh.model.sampling import prepare_sampling
from orbitmesh.model.steps import get_preview_block_id
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.bands.planner import create_group_model
from orbitmesh.placement.paths import compile_path_search
from orbitmesh.placement.plan import Plan
from orbitmesh.placement.planner import create_plan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Disk, Environment, Node
from orbitmesh.protocol.rollouts import RolloutSnapshot
from orbitmesh.protocol.timeouts import GAP_TIMEOUT_S
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.satellite.bands.decode.pass_memory import StepKernels
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.satellite.lanes.node import Satellite
from orbitmesh.satellite.weights.inventory import get_preload_digest, preload_disk
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario
from orbitmesh.station.bands.prefill.layout_search import compile_layout_search
from orbitmesh.station.bands.scheduler.band_lanes import compile_searches, get_stream_limit
from orbitmesh.station.bands.scheduler.node import SchedulerNode
from orbitmesh.station.node import Station


@dataclass(frozen=True)
class Deployment:
    scenario: Scenario
    checkpoint: Checkpoint
    placement: str
    context: NodeContext
    initial_plan: Plan
    failure_draw: FailureDraw

    def create_node(self, environment: Environment) -> Node:
        role = self.context.nodes.get_role(environment.node_id)
        if role == "satellite":
            return (BandSatellite if self.context.group_model else Satellite)(environment, self.context)
        if environment.node_id in self.context.nodes.schedulers:
            return SchedulerNode(environment, self.context, self.get_id())
        if role == "station":
            return Station(environment, self.context, self.checkpoint, self.get_id())
        return Controller(environment, self.context, self.placement, self.initial_plan)

    def preload_satellite(
        self, satellite: int, disk: Disk, keeps_rollout: bool = False, snapshot: RolloutSnapshot | None = None
    ) -> None:
        """Write the model that snapshot gives the satellite's lane if this host has it, or else the first."""
        plan, checkpoint = self.initial_plan, self.checkpoint
        if snapshot and snapshot.rollout.deployment == self.get_id():
            deployed_plan = snapshot.assign_models(plan)
            models = {lane.model for lane in deployed_plan if any(lane.iterate_assignments(satellite))}
            model = models.pop() if len(models) == 1 else FIRST_MODEL
            if model != FIRST_MODEL and (catalog := self.context.models.find_catalog(model)) is not None:
                plan, checkpoint = deployed_plan, replace(checkpoint, catalog=catalog)
        preload_disk(disk, satellite, plan, checkpoint, keeps_rollout)

    def create_bootstrap_transactions(self) -> list[Transaction]:
        return create_bootstrap_transactions(self.initial_plan, self.context, self.placement)

    def add_model(self, checkpoint: Checkpoint) -> str:
        """Give this host's nodes the blocks of another model, and return its id. Raises UsageError."""
        check_compatibility(self.checkpoint, checkpoint)
        model = self.checkpoint.identity.get_model_id(checkpoint.identity.weights_digest)
        if not self.context.models.has_model(model):
            if self.context.group_model:
                _derive_band_blocks(checkpoint)
            self.context.models.add_catalog(model, checkpoint.catalog)
        return model

    def get_id(self) -> str:
        """Return the name under which the store holds this deployment's plans."""
        return get_deployment_keys(self.initial_plan, self.context, self.placement).deployment

    def get_digest(self) -> str:
        return get_preload_digest(self.initial_plan, self.checkpoint).hex()


def create_deployment(
    scenario: Scenario, checkpoint: Checkpoint, placement: str, seed: int = 0
) -> Deployment:
    """Compile the kernels and plan the first placement. seed is added to emulation.seed."""
    failure_draw = FailureDraw(scenario, scenario.emulation.seed + seed)
    # Node code must not read the seed of the failure draw.
    node_scenario = scenario.model_copy(
        update={"emulation": scenario.emulation.model_copy(update={"seed": 0})}
    )
    context = NodeContext(
        scenario=node_scenario,
        nodes=NodeDirectory(node_scenario),
        contact_plan=ContactPlan(node_scenario),
        costs=CostModel(node_scenario, checkpoint.config.shape),
        model=checkpoint.config,
        model_digest=checkpoint.digest,
        model_identity=checkpoint.identity,
        catalog=checkpoint.catalog,
        models=ModelLibrary(checkpoint.catalog),
        kernels=Kernels(checkpoint.config),
        tokenizer=checkpoint.tokenizer,
    )
    prepare_sampling(checkpoint.config, checkpoint.tokenizer)
    compile_path_search(context.contact_plan)
    activations = measure_activations(checkpoint)
    initial_plan = create_plan(placement, node_scenario, context.contact_plan, context.costs, activations)
    if initial_plan[0].decode_mode == "band":
        context = _prepare_bands(context, initial_plan, _derive_band_blocks(checkpoint))
    elif context.nodes.workers:
        scenario, node_scenario = _remove_workers(scenario), _remove_workers(node_scenario)
        context = replace(context, scenario=node_scenario, nodes=NodeDirectory(node_scenario))
    return Deployment(scenario, checkpoint, placement, context, initial_plan, failure_draw)


def _remove_workers(scenario: Scenario) -> Scenario:
    """On fixed lanes a station has one process. Raises UsageError if scenario asks for more."""
    if count := scenario.service.station_worker_count:
        raise UsageError(
            f'service.station_worker_count = {count} needs bands; remove it, or set service.layout = "bands"'
        )
    service = scenario.service.model_copy(update={"station_worker_count": 0})
    return scenario.model_copy(update={"service": service})


def _derive_band_blocks(checkpoint: Checkpoint) -> FloatArray:
    """Add the quarters and the previews to the catalog, and return the previews."""
    catalog = checkpoint.catalog
    catalog.add_blocks(pack_quarters(catalog.get_block, checkpoint.config.shape))
    previews = derive_previews(catalog, checkpoint.config)
    catalog.add_blocks((get_preview_block_id(layer), item.ravel()) for layer, item in enumerate(previews))
    return previews


def _prepare_bands(context: NodeContext, plan: Plan, previews: FloatArray) -> NodeContext:
    """Derive and compile what the nodes of bands share, so that none of them does it by itself."""
    group_model = create_group_model(plan, context.scenario, context.contact_plan, context.costs)
    if not get_stream_limit(group_model):
        raise UsageError(
            f"links.rate_mbit_s = {context.scenario.links.rate_mbit_s:g} is too low for bands: a token needs "
            f"{group_model.get_token_link_time():.1f} s of link time, and the gap timeout is "
            f'{GAP_TIMEOUT_S:g} s; raise the rate, or set service.layout = "lanes"'
        )
    context = replace(context, group_model=group_model, previews=previews)
    StepKernels(context)
    compile_searches(group_model)
    compile_layout_search(context.contact_plan.graph)
    return context
