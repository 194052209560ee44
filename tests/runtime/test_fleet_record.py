"""How a launcher follows the fleet's record in the store."""

import asyncio
from unittest.mock import MagicMock

import msgspec
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.drains import DRAINS_KEY, DrainRecord
from orbitmesh.protocol.fleet import FLEET_KEY, FleetRecord
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.launcher.admin.drains import OPERATOR, Drains
from orbitmesh.runtime.launcher.admin.fleet import RELAY_DURATION_S, REVISION_GAP, FleetChanges, FleetRequest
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


def test_damaged_record_is_replaced_with_its_copy_and_not_with_the_launchers_older_one(store, fleet):
    store.execute([Transaction(writes={FLEET_KEY: ENTRY[FLEET_KEY][::-1]})])
    assert asyncio.run(fleet.read_state()).retired == {5}
    assert read_entries(store) == ENTRY


def test_launchers_copy_replaces_a_record_without_a_copy_in_a_revision_that_no_satellite_has(store, fleet):
    asyncio.run(fleet.read_state())
    store.execute([Transaction(writes=dict.fromkeys(ENTRY, b"damaged"))])
    state = asyncio.run(fleet.read_state())
    assert (state.retired, state.revision) == ({5}, RECORD.revision + REVISION_GAP)


def test_first_read_wipes_an_added_satellite_that_retired_while_the_host_was_down(cluster, store, fleet):
    record = FleetRecord(4, {"sat-00-01": "retired"})
    store.execute([Transaction(writes=add_checksums({FLEET_KEY: msgspec.msgpack.encode(record)}))])
    for _ in range(2):
        asyncio.run(fleet.read_state())
    cluster.local_host.wipe_dead_satellites.assert_called_once_with({1})


def test_addition_of_a_drained_satellite_is_refused_with_the_remedy(cluster, store):
    drains = Drains(cluster, MagicMock(), client := create_async_client(store))
    record = DrainRecord(1, {OPERATOR: frozenset(["sat-00-05"])})
    store.execute([Transaction(writes=add_checksums({DRAINS_KEY: msgspec.msgpack.encode(record)}))])
    fleet = FleetChanges(cluster, drains, client, frozenset())
    asyncio.run(fleet.read_state())
    with pytest.raises(UsageError, match="orbitmesh drain --undo sat-00-05"):
        asyncio.run(fleet.change_fleet(FleetRequest(add=("sat-00-05",), timeout_s=0.0)))
    assert read_entries(store, FLEET_KEY)[FLEET_KEY] == ENTRY[FLEET_KEY]


def test_request_does_not_touch_a_store_that_may_still_be_restored(store, fleet):
    with pytest.raises(UsageError, match="still starting"):
        asyncio.run(fleet.change_fleet(FleetRequest(add=("sat-00-02",))))
    assert read_entries(store) == ENTRY
