"""The shapes that bands can have in a topology, and the choice among them by predicted p99."""

from dataclasses import dataclass, replace
from math import inf

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.topology import RING_DIRECTIONS, Topology, has_sliding_planes
from orbitmesh.placement.bands.forecast import BandForecaster
from orbitmesh.placement.bands.group_model import GroupModel
from orbitmesh.placement.bands.planner import count_spares, create_bands, create_group_model, tile_chains
from orbitmesh.placement.bands.step_timing import MAX_UNIT_COUNT
from orbitmesh.placement.failure_forecast import forecast_failures
from orbitmesh.placement.plan import NO_QUARTER, Plan
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import RingDirection, Scenario

MAX_RING_COUNT = 4
"""The scheduler searches all combinations of a lane's groups, and a token returns over this many links."""
MIN_SPARE_COUNT = 2.0
"""The idle satellites that a ring needs at the design load, for a pair to slide past a failed link."""
MAX_MIRROR_TIME_SHARE = 0.1
"""Bands move every row several times, which stalls tokens on slower links (journal/band-faults.md)."""
MAX_BAND_TIME_SHARE = 0.75
"""A pair that needs more of one board's token time than this is limited by its link. It then gains less than
the boards that it wastes would give to unsharded lanes."""
MIN_USED_SHARE = 0.9
"""Of the satellites that the largest shape uses. The p99 of one stream does not show a lack of capacity."""
P99_TOLERANCE = 1.02
"""The draws do not tell apart shapes within this factor of the lowest p99, so the fewest rings win there."""


@dataclass(frozen=True)
class BandShape:
    direction: RingDirection
    ring_count: int
    band_count: int
    has_whole_experts: bool
    spare_count: float
    """The idle satellites of a ring at the design load."""
    is_suitable: bool
    """Whether the shape has the spares and the links with which bands beat fixed lanes."""
    assessment: str
    p99_token_time_s: float | None = None
    """Only for the shapes that competed, and only if some pair works."""


@dataclass(frozen=True)
class ShapeChoice:
    bands: Plan
    shapes: list[BandShape]
    """The shape of bands, then the others from the best to the worst."""


def choose_shape(
    scenario: Scenario, contact_plan: ContactPlan, costs: CostModel, is_required: bool
) -> ShapeChoice | str:
    """Return the suitable shape with the lowest p99, or the reason why there are no bands.

    If is_required and no shape is suitable, the others compete.
    """
    if not 2 <= (head_count := costs.shape.head_group_count) <= MAX_UNIT_COUNT:
        return f"a group needs 2 to {MAX_UNIT_COUNT} KV heads, and the model has {head_count}"
    plans = _create_plans(scenario, contact_plan, costs)
    if isinstance(plans, str):
        return plans
    candidates, max_used_count = [], max(_count_members(plan) for _, plan in plans)
    for direction, plan in plans:
        model = create_group_model(plan, scenario, contact_plan, costs, has_schedules=False)
        shape = _assess_shape(direction, plan, model, contact_plan, costs, max_used_count)
        candidates.append((shape, plan, model))
    has_suitable = any(shape.is_suitable for shape, _, _ in candidates)
    if not (has_suitable or is_required):
        assessments = {shape.direction: shape.assessment for shape, _, _ in reversed(candidates)}
        return "; ".join(f"{key.replace('_', ' ')}, {assessments[key]}" for key in sorted(assessments))
    results = []
    for shape, plan, model in candidates:
        if shape.is_suitable == has_suitable:
            forecaster = BandForecaster(plan, scenario, contact_plan, costs, model)
            forecast = forecast_failures(plan, scenario, contact_plan, forecaster)
            shape = replace(shape, p99_token_time_s=forecast.p99_token_time_s)
        results.append((shape, plan))
    tie_s = P99_TOLERANCE * min(shape.p99_token_time_s or inf for shape, _ in results)
    results.sort(
        key=lambda item: (
            not item[0].is_suitable,
            max(item[0].p99_token_time_s or inf, tie_s),
            item[0].ring_count,
            item[0].p99_token_time_s or inf,
        )
    )
    return ShapeChoice(results[0][1], [shape for shape, _ in results])


def _create_plans(
    scenario: Scenario, contact_plan: ContactPlan, costs: CostModel
) -> list[tuple[RingDirection, Plan]] | str:
    """Return the bands of each permitted direction and ring count that fit, or the reason for none."""
    service, layer_count = scenario.service, costs.shape.layer_count
    ring_counts = [service.ring_count] if service.ring_count else range(2, MAX_RING_COUNT + 1)
    if ring_counts[0] > layer_count:
        return f"{ring_counts[0]} rings need as many layers, and the model has {layer_count}"
    topology, dead_satellites = Topology(scenario, contact_plan), NodeDirectory(scenario).dead_satellites
    tilings = [
        (direction, tiles)
        for direction in ([service.ring_direction] if service.ring_direction else RING_DIRECTIONS)
        for count in ring_counts
        if count <= layer_count
        and (tiles := tile_chains(topology.get_chains(direction), count, dead_satellites))
    ]
    if service.ring_direction == "across_planes" and has_sliding_planes(scenario.constellation):
        return "the planes of constellation.ephemeris slide past each other"
    if not tilings:
        return (
            f"a band needs {ring_counts[0]} adjacent rings with a live pair each, so a "
            "constellation.plane_count of at least 2, and enough satellites_per_plane"
        )
    plans = [
        (direction, plan)
        for direction, tiles in tilings
        if (plan := create_bands(tiles, scenario, contact_plan, costs))
    ]
    counts = service.ring_count or f"2 to {MAX_RING_COUNT}"
    return plans or f"the model does not fit board.weight_memory_mb and kv_memory_mb of {counts} rings"


def _count_members(plan: Plan) -> int:
    return sum(len(band.stage_indexes) for band in plan)


def _assess_shape(
    direction: RingDirection,
    plan: Plan,
    model: GroupModel,
    contact_plan: ContactPlan,
    costs: CostModel,
    max_used_count: int,
) -> BandShape:
    """A pair needs room to slide, and its exchanges must take less time than they save."""
    spare_count, token_time_s = count_spares(plan, contact_plan), model.get_typical_token_time()
    share = token_time_s / StepTimes(costs).pass_s
    mirror_share = costs.get_transmission_time(costs.shape.layer_count * costs.kv_row_bytes) / token_time_s
    spares = f"a ring has {max(spare_count, 0):.1f} idle satellites at the design load"
    speed = f"a pair takes {share:.0%} of one board's token time (limit {MAX_BAND_TIME_SHARE:.0%})"
    rows = f"a token's KV rows take {mirror_share:.0%} of its time (limit {MAX_MIRROR_TIME_SHARE:.0%})"
    objection = None
    if spare_count < MIN_SPARE_COUNT:
        objection = f"{spares}, and a sliding pair needs {MIN_SPARE_COUNT:g}"
    elif share >= MAX_BAND_TIME_SHARE or mirror_share >= MAX_MIRROR_TIME_SHARE:
        objection = f"the links are too slow for bands: {speed if share >= MAX_BAND_TIME_SHARE else rows}"
    elif direction == "along_planes" and len(plan) == 1:
        objection = "the loss of one plane would stop the only band"
    elif _count_members(plan) < MIN_USED_SHARE * max_used_count:
        objection = f"it uses {_count_members(plan)} satellites, and another shape {max_used_count}"
    return BandShape(
        direction,
        ring_count=len(plan[0].stages),
        band_count=len(plan),
        has_whole_experts=plan[0].stages[0].missing_quarters[0] == NO_QUARTER,
        spare_count=spare_count,
        is_suitable=objection is None,
        assessment=objection or f"{speed}, and {spares} (minimum {MIN_SPARE_COUNT:g})",
    )
