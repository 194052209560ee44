"""A step of the audit that raises an exception fails the audit, and does not end its run."""

import asyncio
import time
from random import Random

from audit.checks import check_run
from audit.faults import ScheduledFault, TargetChooser, run_schedule
from audit.records import Record


class ClusterWithoutScheduler:
    def __init__(self):
        self.faults = []

    async def call_admin(self, path, body=None):
        if path == "/faults":
            self.faults.append(body)
        station = {"name": "station-00", "role": "station", "details": {}}
        return {"cells": [{"schedulers": []}], "nodes": [station]}


def test_schedule_continues_after_a_fault_without_a_target(monkeypatch):
    monkeypatch.setattr("audit.faults.TARGET_TIMEOUT_S", 0)
    cluster, record = ClusterWithoutScheduler(), Record(started_s=time.monotonic())
    choosers = (TargetChooser.choose_scheduler, TargetChooser.choose_station)
    schedule = [ScheduledFault(0, "kill", choose_targets, 5) for choose_targets in choosers]
    asyncio.run(run_schedule(cluster, record, Random(0), schedule))
    assert cluster.faults == [{"action": "kill", "duration_s": 5, "nodes": ["station-00"]}]
    assert next(check_run(record)).startswith("kill scheduler at 0 s: IndexError")
