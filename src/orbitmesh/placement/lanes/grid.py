"""The shell as a grid of planes and slots, which the fixed lanes and the baselines tile with pairs."""

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.topology import Topology
from orbitmesh.scenario.settings import Scenario


class ShellGrid(Topology):
    def __init__(self, scenario: Scenario, contact_plan: ContactPlan) -> None:
        super().__init__(scenario, contact_plan)
        self.plane_count, self.slot_count = self.ids.shape
        self.member_count = min(2, self.plane_count)
        """Satellites per stage. A shell of one plane has no pairs."""
        self.column_count = self.plane_count // self.member_count
        self.pair_count = self.column_count * self.slot_count
        self.exchange_delay_s = self.cross_plane_delay_s if self.member_count == 2 else 0.0
