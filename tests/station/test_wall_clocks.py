"""The deadlines of files and batches depend neither on a downtime nor on service.retention_s."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from orbitmesh.api.batch.record_store import DELETION_STEP_DELAY_S, EXPIRY_STEP_DELAY_S, RecordStore
from orbitmesh.runtime.common.disks import MemoryDisk
from orbitmesh.station.wall_clocks import WallClocks

START_TIME, DAY_S = 1.8e9, 86400


def start_station(disk, wall_time, boot_id):
    environment = MagicMock(now=0.0, wall_time=wall_time, disk=disk)
    environment.get_uptime.return_value = boot_id, wall_time - START_TIME
    scenario = MagicMock(**{"emulation.time_scale": 1.0, "service.retention_s": 7 * DAY_S})
    clocks = WallClocks(environment, MagicMock(), scenario)
    for call in list(environment.call_at.call_args_list):
        call.args[1]()
    store = RecordStore(
        SimpleNamespace(environment=environment, clocks=clocks), lambda call, *each: call(*each)
    )
    return environment, store


@pytest.mark.parametrize("boot_id", ["first", "second"])
def test_deadline_passes_during_a_downtime(boot_id):
    disk, deadline = MemoryDisk({}), START_TIME + DAY_S
    start_station(disk, START_TIME, "first")
    environment, store = start_station(disk, START_TIME + 2 * DAY_S, boot_id)
    # After a reboot, the downtime looks like a step of the clock.
    assert store.has_passed(deadline) == store.has_safely_passed(deadline) == (boot_id == "first")
    environment.now = EXPIRY_STEP_DELAY_S + 1
    assert (store.has_passed(deadline), store.has_safely_passed(deadline)) == (True, boot_id == "first")
    environment.now = DELETION_STEP_DELAY_S + 1
    assert store.has_safely_passed(deadline) and not store.has_passed(deadline + 2 * DAY_S)
