"""The satellites that one scheduler controls, and the state that its parts share."""

from collections.abc import Container, Iterable, Mapping

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.station.bands.scheduler.cell_map import CellArea
from orbitmesh.station.bands.scheduler.fleet_view import FleetView
from orbitmesh.station.bands.scheduler.row_budget import RowBudget


class Cell:
    """Its parts number its bands and columns from 0. Satellite ids and Lane.band are those of the shell."""

    def __init__(
        self,
        context: NodeContext,
        plans: Mapping[int, LanePlan],
        closed_bands: Container[int],
        now: float,
        area: CellArea | None = None,
    ) -> None:
        """The caller keeps the shell's plans and closed_bands up to date. By default, area is the shell."""
        self.context = context
        self._plans = plans
        self.closed_bands = closed_bands
        self.shell_band_count = len(plans)
        self.shell_share = float(area.is_owned.mean()) if area else 1.0
        self.ring_count = len(plans[0].stages)
        self.view = FleetView(context.contact_plan, plans, context.nodes.dead_satellites, now, area)
        self.budget = RowBudget(context, plans[0], self.view.satellite_count)

    @property
    def plans(self) -> dict[int, LanePlan]:
        return dict(enumerate(map(self._plans.__getitem__, self.view.bands)))

    def is_closed(self, band: int) -> bool:
        return self.view.bands[band] in self.closed_bands

    def can_serve(self, band: int, model: str) -> bool:
        return not self.is_closed(band) and self._plans[self.view.bands[band]].model == model

    def list_closed_bands(self, model: str) -> list[int]:
        return [band for band in range(len(self.view.bands)) if not self.can_serve(band, model)]

    def has_satellites(self, groups: Iterable[Iterable[int]]) -> bool:
        return all(satellite in self.view.coordinates for group in groups for satellite in group)
