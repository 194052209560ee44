"""A third copy of the KV rows that one member of a fixed lane's stage computes without its partner."""

import math

from orbitmesh.station.lanes.lane_run import LaneRun
from orbitmesh.station.row_location import RowLocation

BACKUP_DELAY_S = 2.0
"""A restarted member copies its rows within this time, and the rows of a shorter absence are recomputed."""
BACKUP_INTERVAL_S = 0.25


class RowBackups:
    """The holder is half a lane away, because link failures cut off adjacent satellites together."""

    def __init__(self) -> None:
        self.holders: dict[int, int] = {}
        """By layer, the member of another stage that was asked to back up its rows."""
        self._request_time = math.inf

    def request_backups(
        self, run: LaneRun, location: RowLocation, absent_members: tuple[int, ...], now: float
    ) -> None:
        """Call after each token of run, whose rows are at location."""
        if not absent_members:
            self.holders, self._request_time = {}, math.inf
            return
        self._request_time = min(self._request_time, now + BACKUP_DELAY_S)
        if now < self._request_time:
            return
        self._request_time, stages = now + BACKUP_INTERVAL_S, run.plan.stages
        for index, stage in enumerate(stages):
            layers = run.plan.get_attention_layers(stage)
            if not layers or set(stage.members).isdisjoint(absent_members):
                continue
            candidates = stages[index - len(stages) // 2].members
            holder = min(set(candidates).difference(stage.members, absent_members), default=None)
            if holder is not None:
                run.request_backup(holder, location.get_source(layers, 0).exclude_holders(absent_members))
                self.holders = self.holders | dict.fromkeys(layers, holder)
