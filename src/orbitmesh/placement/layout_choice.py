"""The choice between bands and fixed lanes for the `mesh` placement."""

from typing import NamedTuple

from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.bands.planner import (
    MIN_SPARE_COUNT,
    count_spares,
    create_bands,
    create_group_model,
    find_band_obstacle,
)
from orbitmesh.placement.plan import Plan
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario, ServiceSettings

MAX_MIRROR_TIME_SHARE = 0.1
"""Bands move every row several times, which stalls tokens on slower links (journal/band-faults.md)."""
MAX_BAND_TIME_SHARE = 0.75
"""A pair that needs more of one board's token time than this is limited by its link. It then gains less than
the boards that it wastes would give to unsharded lanes."""
_LAYOUT_KEYS = {"bands": ("ring_count",), "lanes": ("stage_count", "decode_mode", "prefill_chunk_size")}
"""The service keys that fix a layout's shape, and so select that layout."""


class LayoutChoice(NamedTuple):
    bands: Plan | None
    """None for fixed lanes."""
    reason: str


def choose_layout(scenario: Scenario, contact_plan: ContactPlan, costs: CostModel) -> LayoutChoice:
    """Choose bands if the scenario asks for them, or if they beat fixed lanes.

    They do where a board's arithmetic, and not its memory bandwidth, limits a token, where their exchanges
    take less time than they save, and where a pair has room to slide.
    """
    requests = _get_requested_layouts(scenario.service)
    if len(requests) > 1:
        raise UsageError(
            f"{requests['bands']} selects bands, and {requests['lanes']} selects lanes; remove one of them"
        )
    if "lanes" in requests:
        return LayoutChoice(None, f"the scenario sets {requests['lanes']}")
    if obstacle := find_band_obstacle(scenario, costs):
        if requests:
            raise UsageError(f"{requests['bands']} is impossible: {obstacle}; change that, or remove the key")
        return LayoutChoice(None, obstacle)
    bands = create_bands(scenario, contact_plan, costs)
    if requests:
        return LayoutChoice(bands, f"the scenario sets {requests['bands']}")
    if costs.is_memory_bound:
        return LayoutChoice(None, "memory bandwidth limits the boards, and only lanes batch their passes")
    spare_count = count_spares(bands, contact_plan)
    spares = f"a ring has {max(spare_count, 0):.1f} idle satellites at the design load"
    if spare_count < MIN_SPARE_COUNT:
        return LayoutChoice(None, f"{spares}, and a sliding pair needs {MIN_SPARE_COUNT:g}")
    token_time_s = create_group_model(bands, scenario, contact_plan, costs).get_typical_token_time()
    share = token_time_s / StepTimes(costs).pass_s
    speed = f"a pair takes {share:.0%} of one board's token time (limit {MAX_BAND_TIME_SHARE:.0%})"
    if share >= MAX_BAND_TIME_SHARE:
        return LayoutChoice(None, f"the links are too slow for bands: {speed}")
    mirror_share = costs.get_transmission_time(costs.shape.layer_count * costs.kv_row_bytes) / token_time_s
    if mirror_share >= MAX_MIRROR_TIME_SHARE:
        rows = f"a token's KV rows take {mirror_share:.0%} of its time (limit {MAX_MIRROR_TIME_SHARE:.0%})"
        return LayoutChoice(None, f"the links are too slow for bands: {rows}")
    return LayoutChoice(bands, f"{speed}, and {spares} (minimum {MIN_SPARE_COUNT:g})")


def _get_requested_layouts(service: ServiceSettings) -> dict[str, str]:
    """Return, by layout, a setting that selects it."""
    requests = {
        layout: f"service.{key} = {value!r}"
        for layout, keys in _LAYOUT_KEYS.items()
        for key in keys
        if (value := getattr(service, key)) is not None
    }
    return requests | ({service.layout: f"service.layout = {service.layout!r}"} if service.layout else {})
