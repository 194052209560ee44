"""The planner's entry points. They are pure functions of their arguments."""

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.orbit.topology import Topology, has_sliding_planes
from orbitmesh.placement.bands.realignment import realign_band
from orbitmesh.placement.frames import check_messages_fit
from orbitmesh.placement.lanes.backups import BackupFinder, has_stale_backups
from orbitmesh.placement.lanes.forecast import LaneForecaster
from orbitmesh.placement.lanes.mesh import LanePlanner
from orbitmesh.placement.lanes.rebalance import ExpertMover, can_move_experts, is_returning_home
from orbitmesh.placement.lanes.repair import LaneRepair, find_cut_off_satellites, needs_repair
from orbitmesh.placement.lanes.single_lane import SingleLanePlanner
from orbitmesh.placement.layout_choice import LayoutChoice, choose_layout
from orbitmesh.placement.memory import MemoryLedger, check_blocks_fit, fits_during_move
from orbitmesh.placement.plan import LanePlan, Plan
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

__all__ = ["PLACEMENTS", "create_plan", "create_plan_with_choice", "fits_during_move", "revise_lane"]

PLACEMENTS = ("mesh", "pipeline", "spacemoe", "random")


def create_plan(
    placement: str, scenario: Scenario, contact_plan: ContactPlan, costs: CostModel, activations: IntArray
) -> Plan:
    """Plan all lanes in epoch 1. activations is co-activation counts [layer, expert, expert]."""
    return create_plan_with_choice(placement, scenario, contact_plan, costs, activations)[0]


def create_plan_with_choice(
    placement: str, scenario: Scenario, contact_plan: ContactPlan, costs: CostModel, activations: IntArray
) -> tuple[Plan, LayoutChoice]:
    if placement not in PLACEMENTS:
        raise UsageError(f"--placement {placement!r} is unknown; use one of {', '.join(PLACEMENTS)}")
    if not len(contact_plan.links):
        shell = scenario.constellation
        raise UsageError(
            f"constellation.plane_count = {shell.plane_count} and satellites_per_plane = "
            f"{shell.satellites_per_plane} give no link between satellites; add satellites"
        )
    check_blocks_fit(scenario, costs)
    check_messages_fit(scenario, costs)
    choice = LayoutChoice(None, f"the {placement} placement has no other layout")
    if placement == "mesh":
        choice = choose_layout(scenario, contact_plan, costs)
    if choice.bands:
        return choice.bands, choice
    plan = _create_lanes(placement, scenario, contact_plan, costs, activations)
    if dead_satellites := NodeDirectory(scenario).dead_satellites:
        plan = _replace_satellites(plan, dead_satellites, scenario, contact_plan, costs)
    return plan, choice


def _replace_satellites(
    plan: Plan, satellites: frozenset[int], scenario: Scenario, contact_plan: ContactPlan, costs: CostModel
) -> Plan:
    """Return plan as a controller would repair it after the satellites have failed."""
    topology = Topology(scenario, contact_plan)
    cut_off = [find_cut_off_satellites(lane, contact_plan, satellites) for lane in plan]
    ledger = MemoryLedger(costs, topology.satellite_count, plan)
    for index, lane in enumerate(plan):
        if needs_repair(lane, cut_off[index]):
            ledger.remove_lane(lane)
            repaired = LaneRepair(lane, ledger, topology, costs, cut_off[index]).create_lane() or lane
            ledger.add_lane(repaired)
            plan = (*plan[:index], repaired, *plan[index + 1 :])
    finder = BackupFinder(plan, topology)
    return tuple(
        msgspec.structs.replace(lane, backup_hosts=finder.find_backups(lane, cut_off[lane.lane]))
        for lane in plan
    )


def _create_lanes(
    placement: str, scenario: Scenario, contact_plan: ContactPlan, costs: CostModel, activations: IntArray
) -> Plan:
    if placement == "spacemoe":
        return SingleLanePlanner(scenario, contact_plan, costs).create_spacemoe_plan(activations)
    if placement == "random":
        return SingleLanePlanner(scenario, contact_plan, costs).create_random_plan()
    planner = LanePlanner(scenario, contact_plan, costs, activations)
    shapes = planner.evaluate_mesh_shapes() if placement == "mesh" else planner.evaluate_pipeline_shapes()
    return planner.create_lanes(shapes)


def revise_lane(
    plan: Plan,
    lane: int,
    scenario: Scenario,
    contact_plan: ContactPlan,
    costs: CostModel,
    activations: IntArray,
    failed_satellites: frozenset[int],
    time: float,
    excluded_nodes: frozenset[int] = frozenset(),
) -> LanePlan | None:
    """Return a better plan for lane, with its epoch unchanged, or None to keep the present one.

    In order of priority: repair or restore roles, move experts, replace stale backup hosts. The stages'
    step ranges never change. The single-lane baselines are repaired but keep their expert assignment.
    excluded_nodes work and relay, but get no blocks, and lose those that they have.
    """
    current = revised = plan[lane]
    if current.decode_mode == "band":
        # A band needs no repair: a member can replace its neighbors, and holds a part of every expert.
        if not (scenario.service.replacement and has_sliding_planes(scenario.constellation)):
            return None
        return realign_band(current, Topology(scenario, contact_plan), contact_plan, time)
    failed_satellites = find_cut_off_satellites(current, contact_plan, failed_satellites)
    is_repair = needs_repair(current, failed_satellites) or is_returning_home(current, failed_satellites)
    is_repair |= not excluded_nodes.isdisjoint(current.satellite_blocks)
    can_rebalance = (
        scenario.service.frequency_placement
        and current.decode_mode != "primary"
        and can_move_experts(plan, lane, failed_satellites)
    )
    is_stale = has_stale_backups(plan, lane, failed_satellites)
    if not (is_repair or can_rebalance or is_stale):
        return None
    topology = Topology(scenario, contact_plan)
    unavailable = failed_satellites | excluded_nodes.intersection(range(topology.satellite_count))
    if is_repair:
        other_lanes = MemoryLedger(costs, topology.satellite_count, plan[:lane] + plan[lane + 1 :])
        revised = LaneRepair(current, other_lanes, topology, costs, unavailable).create_lane() or current
    elif can_rebalance:
        forecaster = LaneForecaster(contact_plan, costs, activations, scenario.service.overlap)
        token_time_s = forecaster.estimate_lane(current, time).token_time_s
        mover = ExpertMover(plan, lane, topology, costs, activations)
        revised = mover.create_lane(unavailable, token_time_s)
    if revised != current or is_stale:
        backup_hosts = BackupFinder(plan, topology).find_backups(revised, failed_satellites)
        revised = msgspec.structs.replace(revised, backup_hosts=backup_hosts)
    return None if revised == current else revised
