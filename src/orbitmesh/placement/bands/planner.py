"""The plans of bands: adjacent chains of the topology, which together hold the model."""

from itertools import groupby, pairwise

import numpy as np

from orbitmesh.model import steps
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.placement.bands.group_model import GroupModel
from orbitmesh.placement.design_load import STREAMS_PER_SATELLITE
from orbitmesh.placement.memory import get_kv_layer_limit, get_total_bytes
from orbitmesh.placement.paths import find_dead_links
from orbitmesh.placement.plan import FIRST_EPOCH, NO_QUARTER, LanePlan, Plan, Stage
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario

_TIME_COUNT = 16


def tile_chains(chains: IntArray, ring_count: int, dead_satellites: frozenset[int]) -> list[IntArray]:
    """Return the members [ring, column] of each band. None includes or spans a chain without a live pair."""
    is_alive = ~np.isin(chains, list(dead_satellites))
    has_pair = is_alive[:, :-1] & is_alive[:, 1:]
    runs = [
        list(run)
        for is_usable, run in groupby(range(len(chains)), lambda index: any(has_pair[index]))
        if is_usable
    ]
    return [
        chains[run[first : first + ring_count]]
        for run in runs
        for first in range(0, len(run) - ring_count + 1, ring_count)
    ]


def create_bands(
    tiles: list[IntArray], scenario: Scenario, contact_plan: ContactPlan, costs: CostModel
) -> Plan | None:
    """Return bands with whole experts, or else with three quarters of each, or None if neither fits."""
    for is_sliced in (False, True):
        if _fits_memory(_create_band(costs, 0, tiles[0], is_sliced, 0.0), scenario, costs):
            delay_s = float(np.median(_sample_chain_delays(np.array(tiles), contact_plan)))
            return tuple(_create_band(costs, *item, is_sliced, delay_s) for item in enumerate(tiles))
    return None


def create_group_model(
    plan: Plan, scenario: Scenario, contact_plan: ContactPlan, costs: CostModel, has_schedules: bool = True
) -> GroupModel:
    members = _get_members(plan)
    hop_delay_s = float(np.median(_sample_chain_delays(members.swapaxes(1, 2), contact_plan)))
    ring_delay_s = (len(plan[0].stages) - 1) * hop_delay_s
    link_delays = _sample_chain_delays(members, contact_plan)
    return GroupModel(costs, scenario.service, link_delays, ring_delay_s, has_schedules)


def count_spares(plan: Plan, contact_plan: ContactPlan) -> float:
    """Return the idle satellites that the design load leaves in a ring, outside the polar zones."""
    return len(plan[0].stages[0].members) * (
        _get_paired_share(plan, contact_plan) - 2 * STREAMS_PER_SATELLITE
    )


def _get_paired_share(plan: Plan, contact_plan: ContactPlan) -> float:
    """Return the share of adjacent columns whose link is scheduled in every ring, over an orbit."""
    links = get_ring_links(plan, contact_plan)
    has_links = np.isfinite(_sample_link_delays(contact_plan)[:, links]).all(axis=2)
    return float(has_links.mean())


def count_band_lanes(plan: Plan, scenario: Scenario, contact_plan: ContactPlan) -> float:
    """Return the mean number of lanes, over an orbit, that disjoint pairs of live satellites can form."""
    has_link = np.isfinite(_sample_link_delays(contact_plan))
    has_link[:, :-1] &= ~find_dead_links(scenario, contact_plan)
    pair_counts = is_paired = np.zeros((_TIME_COUNT, len(plan), len(plan[0].stages)), np.int64)
    for links in np.moveaxis(get_ring_links(plan, contact_plan), -1, 0):
        is_paired = has_link[:, links] * (1 - is_paired)
        pair_counts = pair_counts + is_paired
    return float(pair_counts.min(axis=2).sum(axis=1).mean())


def get_ring_links(plan: Plan, contact_plan: ContactPlan) -> IntArray:
    """Return the index of the link from each member to the next, [band, ring, member], or -1 for none."""
    return _get_chain_links(_get_members(plan), contact_plan)


def _get_members(plan: Plan) -> IntArray:
    return np.array([[stage.members for stage in band.stages] for band in plan])


def _get_chain_links(chains: IntArray, contact_plan: ContactPlan) -> IntArray:
    """Return the index of the link between consecutive satellites on the last axis, or -1 for none."""
    ends = zip(chains[..., :-1].ravel().tolist(), chains[..., 1:].ravel().tolist(), strict=True)
    links = [contact_plan.get_link_index(a, b) if b in contact_plan.get_neighbors(a) else -1 for a, b in ends]
    return np.array(links).reshape(*chains.shape[:-1], -1)


def _sample_chain_delays(chains: IntArray, contact_plan: ContactPlan) -> FloatArray:
    """Return delays of the chains' scheduled links over an orbit, or one second if there is none."""
    delays = _sample_link_delays(contact_plan)[:, _get_chain_links(chains, contact_plan)]
    return delays[np.isfinite(delays)] if np.isfinite(delays).any() else np.ones(1)


def _sample_link_delays(contact_plan: ContactPlan) -> FloatArray:
    """Return [time, link], with a last column of inf for the link index -1."""
    times = np.arange(_TIME_COUNT) * contact_plan.period_s / 2 / _TIME_COUNT
    return np.array([np.append(contact_plan.get_link_delays(float(time)), np.inf) for time in times])


def _fits_memory(band: LanePlan, scenario: Scenario, costs: CostModel) -> bool:
    weight_bytes = max(get_total_bytes(blocks, costs) for blocks in band.satellite_blocks.values())
    layer_count = max(len(band.get_attention_layers(stage)) for stage in band.stages)
    return weight_bytes <= costs.weight_capacity_bytes and layer_count <= get_kv_layer_limit(scenario, costs)


def _create_band(costs: CostModel, band: int, members: IntArray, is_sliced: bool, delay_s: float) -> LanePlan:
    shape, (ring_count, column_count) = costs.shape, members.shape
    # Adjacent members lack different quarters, and so do the members of one column in adjacent bands.
    quarters = (0, steps.QUARTER_COUNT - 1) if is_sliced else (NO_QUARTER, NO_QUARTER)
    inner_steps = [
        steps.get_attention_step(ring * shape.layer_count // ring_count) for ring in range(1, ring_count)
    ]
    stages = tuple(
        Stage(
            first_step,
            end_step,
            tuple(members[ring].tolist()),
            tuple(quarters[(column + band) % 2] for column in range(column_count)),
        )
        for ring, (first_step, end_step) in enumerate(
            pairwise([0, *inner_steps, steps.get_step_count(shape.layer_count)])
        )
    )
    no_hosts = (((),) * shape.expert_count,) * shape.layer_count
    return LanePlan(band, FIRST_EPOCH, stages, no_hosts, no_hosts, "band", 1, delay_s)
