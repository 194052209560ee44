"""The choice between bands and fixed lanes for the `mesh` placement."""

from typing import NamedTuple

from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.topology import Topology
from orbitmesh.placement.bands.shapes import BandShape, choose_shape
from orbitmesh.placement.plan import Plan
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.settings import Scenario, ServiceSettings

_LAYOUT_KEYS = {
    "bands": ("ring_count", "ring_direction"),
    "lanes": ("stage_count", "decode_mode", "prefill_chunk_size"),
}
"""The service keys that fix a layout's shape, and so select that layout."""


class LayoutChoice(NamedTuple):
    bands: Plan | None
    """None for fixed lanes."""
    reason: str
    shapes: tuple[BandShape, ...] = ()
    """The shape of bands, then the others that fit."""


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
    if costs.is_memory_bound and not requests:
        return LayoutChoice(None, "memory bandwidth limits the boards, and only lanes batch their passes")
    choice = choose_shape(scenario, contact_plan, costs, is_required=bool(requests))
    if isinstance(choice, str):
        if requests:
            raise UsageError(f"{requests['bands']} is impossible: {choice}; change that, or remove the key")
        return LayoutChoice(None, choice)
    if not requests and choice.shapes[0].direction == "along_planes":
        topology = Topology(scenario, contact_plan)
        # Such bands have a lower p99 than fixed lanes, but serve fewer sessions (journal/layout-choice.md).
        if topology.cross_plane_delay_s < topology.in_plane_delay_s:
            return LayoutChoice(
                None, "the best rings are along the planes, and lanes pair over shorter links"
            )
    reason = f"the scenario sets {requests['bands']}" if requests else choice.shapes[0].assessment
    return LayoutChoice(choice.bands, reason, tuple(choice.shapes))


def _get_requested_layouts(service: ServiceSettings) -> dict[str, str]:
    """Return, by layout, a setting that selects it."""
    requests = {
        layout: f"service.{key} = {value!r}"
        for layout, keys in _LAYOUT_KEYS.items()
        for key in keys
        if (value := getattr(service, key)) is not None
    }
    return requests | ({service.layout: f"service.layout = {service.layout!r}"} if service.layout else {})
