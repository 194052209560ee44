"""A decoding stream's move to another run, which copies rows while the current one continues."""

import math
from dataclasses import replace

from orbitmesh.protocol.kv_messages import MAX_PRIORITY_ROW_COUNT
from orbitmesh.station.lanes.lane_chooser import LaneChooser
from orbitmesh.station.lanes.lane_run import LaneRun
from orbitmesh.station.row_location import RowLocation

HANDOVER_MARGIN_S = 0.15
"""Covers a detour or a retransmission of the messages that must arrive before the handover."""


class Migration:
    """The handover happens in orbit: the current run's head stage sends one pass to the next run."""

    def __init__(self, chooser: LaneChooser, next_run: LaneRun, location: RowLocation) -> None:
        self.next_run = next_run
        self.is_copied = False
        self.position: int | None = None
        """The first position that next_run computes, once it is named."""
        self._chooser = chooser
        self._copy_rows(location, location.row_count)

    def advance_handover(self, run: LaneRun, location: RowLocation) -> None:
        """Call after each token of run, whose rows are at location."""
        if not self.is_copied or self.position is not None:
            return
        missing_count = location.row_count - self.next_run.opening.row_count
        if MAX_PRIORITY_ROW_COUNT < missing_count < self._copy_row_count / 2:
            self._copy_rows(location, missing_count)
            return
        # The run cannot pass its credit, so that position is in time however slow the route is.
        self.position = min(
            location.row_count + self._get_lead_count(run, missing_count), run.credit.end_position
        )
        pending_count = self.position - location.row_count
        pending_s = pending_count * self._chooser.get_token_time(run.plan.lane)
        run.hand_over(
            self.next_run,
            replace(location, row_count=self.position, pending_count=pending_count, pending_s=pending_s),
        )

    def _copy_rows(self, location: RowLocation, missing_count: int) -> None:
        self.is_copied, self._copy_row_count = False, missing_count
        self.next_run.open(location, needs_all_members=True)

    def _get_lead_count(self, run: LaneRun, missing_count: int) -> int:
        """Return the passes of run that cover the token's route, the request's route and the last copy."""
        outlook, lanes = self._chooser.outlook, [run.plan.lane, self.next_run.plan.lane]
        copy_time = 2 * missing_count * outlook.row_copy_time[lanes].max()
        lead_time = 3 * outlook.route_delay[lanes].max() + copy_time + HANDOVER_MARGIN_S
        return math.ceil(float(lead_time / outlook.token_time[run.plan.lane, 0]))
