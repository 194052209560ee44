"""How a launcher follows the fleet's record in the store."""

import asyncio
from unittest.mock import MagicMock

import msgspec
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.fleet import FLEET_KEY, FleetRecord
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.launcher.admin.fleet import RELAY_DURATION_S, FleetChanges, FleetRequest
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.store.embedded.sqlite import SqliteStore
from tests.support.backups import create_async_client, read_entries

RECORD = FleetRecord(3, {"sat-00-01": "added", "sat-00-05": "retired", "sat-77-00": "retired"})
ENTRY = add_checksums({FLEET_KEY: msgspec.msgpack.encode(RECORD)})


@pytest.fixture
def store():
    store = SqliteStore(":memory:")
    store.execute([Transaction(writes=ENTRY)])
    return store


@pytest.fixture
def cluster():
    nodes = NodeDirectory(
        load_scenario("small", ['constellation.dead_satellites=["sat-00-01", "sat-00-02"]'])
    )
    cluster = MagicMock(has_read_fleet=False, fleet_record=FleetRecord())
    cluster.deployment.context.nodes = nodes
    cluster.local_host.faults.dead_satellites = nodes.dead_satellites
    cluster.clock.get_time.return_value = 0.0
    return cluster


@pytest.fixture
def fleet(cluster, store):
    return FleetChanges(cluster, MagicMock(), create_async_client(store), frozenset())


def test_retired_satellite_relays_until_the_routes_avoid_it(cluster, fleet):
    for time, expected in ((0.0, {2}), (RELAY_DURATION_S, {2, 5})):
        cluster.clock.get_time.return_value = time
        assert asyncio.run(fleet.read_state()).dead == {2, 5}
        cluster.set_dead_satellites.assert_called_with(expected)


def test_damaged_record_is_replaced_with_the_launchers_copy(store, fleet):
    asyncio.run(fleet.read_state())
    store.execute([Transaction(writes={FLEET_KEY: ENTRY[FLEET_KEY][::-1]})])
    assert asyncio.run(fleet.read_state()).retired == {5}
    assert read_entries(store, FLEET_KEY) == ENTRY


def test_request_does_not_touch_a_store_that_may_still_be_restored(store, fleet):
    with pytest.raises(UsageError, match="still starting"):
        asyncio.run(fleet.change_fleet(FleetRequest(add=("sat-00-02",))))
    assert read_entries(store, FLEET_KEY) == ENTRY
