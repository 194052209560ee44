"""The plans of bands: adjacent rings across the planes, which together hold the model."""

from itertools import pairwise

import numpy as np

from orbitmesh.model import steps
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.group_model import GroupModel
from orbitmesh.placement.bands.step_timing import MAX_UNIT_COUNT
from orbitmesh.placement.lane_shape import STREAMS_PER_SATELLITE
from orbitmesh.placement.memory import get_kv_layer_limit, get_total_bytes
from orbitmesh.placement.plan import FIRST_EPOCH, NO_QUARTER, LanePlan, Plan, Stage
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario

MAX_RING_COUNT = 4
"""The scheduler searches all combinations of a lane's groups, and a token returns over this many links."""
MIN_SPARE_COUNT = 2.0
"""The idle satellites that a ring needs at the design load, for a pair to slide past a failed link."""
_TIME_COUNT = 16


def find_band_obstacle(scenario: Scenario, costs: CostModel) -> str | None:
    """Return the reason why no bands can serve the scenario, if there is one."""
    if scenario.constellation.plane_count < 2:
        return "a ring needs constellation.plane_count of at least 2"
    if not 2 <= (head_count := costs.shape.head_group_count) <= MAX_UNIT_COUNT:
        return f"a group needs 2 to {MAX_UNIT_COUNT} KV heads, and the model has {head_count}"
    ring_limit = min(scenario.constellation.satellites_per_plane, costs.shape.layer_count)
    if (ring_count := scenario.service.ring_count or 2) > ring_limit:
        return f"{ring_count} rings need as many layers and constellation.satellites_per_plane"
    if _choose_layout(scenario, costs) is None:
        counts = scenario.service.ring_count or f"2 to {MAX_RING_COUNT}"
        return f"the model does not fit board.weight_memory_mb and kv_memory_mb of {counts} rings"
    return None


def create_bands(scenario: Scenario, contact_plan: ContactPlan, costs: CostModel) -> Plan:
    """Tile the slots with bands. find_band_obstacle must have returned None."""
    layout = _choose_layout(scenario, costs)
    assert layout is not None
    band_count = scenario.constellation.satellites_per_plane // layout[0]
    bands = [_create_band(scenario, costs, band, *layout, 0.0) for band in range(band_count)]
    delay_s = float(np.median(sample_ring_delays(tuple(bands), contact_plan)))
    return tuple(_create_band(scenario, costs, band, *layout, delay_s) for band in range(band_count))


def create_group_model(
    plan: Plan, scenario: Scenario, contact_plan: ContactPlan, costs: CostModel
) -> GroupModel:
    first, second = (stage.members[0] for stage in plan[0].stages[:2])
    ring_delay_s = (len(plan[0].stages) - 1) * contact_plan.get_delay(first, second, 0.0)
    return GroupModel(costs, scenario.service, sample_ring_delays(plan, contact_plan), ring_delay_s)


def count_spares(plan: Plan, contact_plan: ContactPlan) -> float:
    """Return the idle satellites that the design load leaves in a ring, outside the polar zones."""
    links = get_ring_links(plan, contact_plan)
    has_links = np.isfinite(_sample_link_delays(contact_plan)[:, links]).all(axis=2)
    ring_size = links.shape[-1] + 1
    return float(ring_size * (has_links.mean() - 2 * STREAMS_PER_SATELLITE))


def get_ring_links(plan: Plan, contact_plan: ContactPlan) -> IntArray:
    """Return the index of the link from each member to the next, [band, ring, member], or -1 for none."""
    return np.array(
        [
            [
                [
                    contact_plan.get_link_index(a, b) if b in contact_plan.get_neighbors(a) else -1
                    for a, b in pairwise(stage.members)
                ]
                for stage in band.stages
            ]
            for band in plan
        ]
    )


def sample_ring_delays(plan: Plan, contact_plan: ContactPlan) -> FloatArray:
    """Return delays of the rings' scheduled links over an orbit, or one second if there is none."""
    delays = _sample_link_delays(contact_plan)[:, get_ring_links(plan, contact_plan)]
    return delays[np.isfinite(delays)] if np.isfinite(delays).any() else np.ones(1)


def _sample_link_delays(contact_plan: ContactPlan) -> FloatArray:
    """Return [time, link], with a last column of inf for the link index -1."""
    times = np.arange(_TIME_COUNT) * contact_plan.period_s / 2 / _TIME_COUNT
    return np.array([np.append(contact_plan.get_link_delays(float(time)), np.inf) for time in times])


def _choose_layout(scenario: Scenario, costs: CostModel) -> tuple[int, bool] | None:
    """Return the lowest ring count that fits, which has the fewest hops, and whether it needs quarters."""
    requested_count = scenario.service.ring_count
    limit = min(MAX_RING_COUNT, scenario.constellation.satellites_per_plane, costs.shape.layer_count)
    for ring_count in range(2, limit + 1):
        for is_sliced in (False, True) if requested_count in (None, ring_count) else ():
            band = _create_band(scenario, costs, 0, ring_count, is_sliced, 0.0)
            weight_bytes = max(get_total_bytes(blocks, costs) for blocks in band.satellite_blocks.values())
            layer_count = max(len(band.get_attention_layers(stage)) for stage in band.stages)
            if weight_bytes <= costs.weight_capacity_bytes and layer_count <= get_kv_layer_limit(
                scenario, costs
            ):
                return ring_count, is_sliced
    return None


def _create_band(
    scenario: Scenario, costs: CostModel, band: int, ring_count: int, is_sliced: bool, delay_s: float
) -> LanePlan:
    shell, shape = scenario.constellation, costs.shape
    planes = range(shell.plane_count)
    # Adjacent members lack different quarters, and so do the members of one plane in adjacent bands.
    quarters = (0, steps.QUARTER_COUNT - 1) if is_sliced else (NO_QUARTER, NO_QUARTER)
    inner_steps = [
        steps.get_attention_step(ring * shape.layer_count // ring_count) for ring in range(1, ring_count)
    ]
    stages = tuple(
        Stage(
            first_step,
            end_step,
            tuple(plane * shell.satellites_per_plane + band * ring_count + ring for plane in planes),
            tuple(quarters[(plane + band) % 2] for plane in planes),
        )
        for ring, (first_step, end_step) in enumerate(
            pairwise([0, *inner_steps, steps.get_step_count(shape.layer_count)])
        )
    )
    no_hosts = (((),) * shape.expert_count,) * shape.layer_count
    return LanePlan(band, FIRST_EPOCH, stages, no_hosts, no_hosts, "band", 1, delay_s)
