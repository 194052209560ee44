"""The satellites that one scheduler controls, and the state that its parts share."""

from collections.abc import Container, Iterable, Mapping

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.station.bands.scheduler.fleet_view import FleetView
from orbitmesh.station.bands.scheduler.row_budget import RowBudget


class Cell:
    """It has every band of plans."""

    def __init__(
        self, context: NodeContext, plans: Mapping[int, LanePlan], closed_bands: Container[int], now: float
    ) -> None:
        """The caller keeps plans and closed_bands up to date."""
        self.context = context
        self.plans = plans
        self.closed_bands = closed_bands
        self.ring_count = len(plans[0].stages)
        self.view = FleetView(context.contact_plan, plans, context.nodes.dead_satellites, now)
        self.budget = RowBudget(context, plans[0], self.view.satellite_count)

    def can_serve(self, band: int, model: str) -> bool:
        return band not in self.closed_bands and self.plans[band].model == model

    def list_closed_bands(self, model: str) -> list[int]:
        return [band for band in self.plans if not self.can_serve(band, model)]

    def has_satellites(self, groups: Iterable[Iterable[int]]) -> bool:
        return all(satellite in self.view.coordinates for group in groups for satellite in group)
