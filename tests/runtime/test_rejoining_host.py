"""What a launcher that joins running hosts adopts from them, and what it waits for."""

import asyncio
import math
from unittest.mock import AsyncMock, MagicMock

import pytest

from orbitmesh.emulation.faults import FaultRecord, LinkFaults
from orbitmesh.protocol.lane_records import LaneRecord
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.host.state_directory import Manifest
from orbitmesh.runtime.launcher import cluster as cluster_module
from orbitmesh.runtime.launcher import local_host
from orbitmesh.runtime.launcher.launcher import Launcher


@pytest.mark.parametrize(("start_time", "should_wipe"), [(90.0, False), (110.0, True)])
def test_wipe_from_before_the_launch_kills_the_node_and_keeps_its_disk(monkeypatch, start_time, should_wipe):
    """The sender was cut off, so it does not know that the fault has been cleared since."""
    monkeypatch.setattr(local_host, "fork_process", MagicMock())
    programs = MagicMock()
    programs.ports.local_nodes = frozenset([7])
    programs.deployment.context.nodes.configure_mock(stores=[7], dead_satellites=frozenset())
    programs.shared.clock.configure_mock(time_scale=1.0, get_time=lambda: 120.0)

    async def adopt_fault():
        host = local_host.LocalHost(programs)
        for peer_time in (-math.inf, 100.0, 120.0):
            host.advance_time(peer_time)
        host.add_fault(FaultRecord("id", "wipe", frozenset([7]), frozenset(), start_time, math.inf))
        host._connection.close()
        return host._commands.get_nowait()

    command = asyncio.run(adopt_fault())
    assert (command.state, command.should_wipe) == ("killed", should_wipe)


def test_etcd_member_is_starting_until_it_has_caught_up(monkeypatch):
    monkeypatch.setattr(local_host, "fork_process", MagicMock())
    programs, status = MagicMock(), NodeStatus("running", 99, is_ready=True)
    programs.deployment.context.nodes.configure_mock(stores=[7], dead_satellites=frozenset())
    programs.shared.configure_mock(pids={7: 99}, **{"statuses.read_value.return_value": status})
    maintainer = programs.store.maintainers.get.return_value = MagicMock(reply_time=math.inf)
    host = local_host.LocalHost(programs)
    host._connection.close()
    for delay_s, expected in ((-1.0, ("starting", False)), (1.0, ("running", True))):
        maintainer.current_time = status.creation_time + delay_s
        assert (host.get_node_status(7).state, host.get_node_status(7).is_ready) == expected


def test_start_does_not_await_a_station_that_sees_only_an_unreachable_host():
    launcher = MagicMock()
    launcher._layout.configure_mock(local_host="a", hosts="abc", node_hosts=dict(enumerate("abc")))
    launcher._cluster.exchange.is_reachable = lambda host: host == "b"
    context = launcher._cluster.deployment.context
    context.nodes.stations = [10, 11, 12]
    context.contact_plan.get_ground_links.return_value = [(10, 0, 0), (11, 1, 0), (11, 2, 0), (12, 2, 0)]
    assert Launcher._find_uncovered_stations(launcher) == {12}


def test_next_cold_start_preloads_a_host_that_joined_with_an_empty_directory():
    manifest = Manifest()

    def start_host(is_rejoining):
        """Return whether the satellite's disk was wiped, and whether it was preloaded."""
        launcher = MagicMock(
            _wait_for_store=AsyncMock(), _wait_for_prepared_hosts=AsyncMock(side_effect=EOFError)
        )
        launcher._programs.state.manifest, launcher._programs.store.open_store = manifest, AsyncMock()
        launcher._cluster.clock.is_started, launcher._cluster.deployment.context.nodes.satellites = (
            is_rejoining,
            [0],
        )
        launcher._layout.configure_mock(local_nodes=frozenset([0]), get_preload_digest=lambda _: "digest")
        with pytest.raises(EOFError):
            asyncio.run(Launcher._start_cluster(launcher, None, AsyncMock()))
        return launcher._programs.wipe_disk.called, *launcher._local_host.start_nodes.call_args.args

    starts = [start_host(is_rejoining) for is_rejoining in (True, True, False, False)]
    assert starts == [(False, False), (False, False), (True, True), (False, False)]


@pytest.mark.parametrize("is_rejoining", [False, True])
def test_start_is_recorded_before_time_starts_and_an_empty_host_awaits_its_blocks(is_rejoining):
    launcher = MagicMock(
        _wait_for_store=AsyncMock(), _wait_for_prepared_hosts=AsyncMock(), _wait_for_blocks=AsyncMock()
    )
    launcher._programs.state.manifest, launcher._programs.store.open_store = Manifest(), AsyncMock()
    launcher._cluster.clock.configure_mock(is_started=is_rejoining, time_scale=1.0)
    launcher._cluster.get_station_urls.side_effect = EOFError  # The last call before `ready` is printed.
    launcher._programs.ports.admin_address = ("127.0.0.1", 0)
    with pytest.raises(EOFError):
        asyncio.run(Launcher._start_cluster(launcher, AsyncMock(), AsyncMock()))
    expected = ["_wait_for_prepared_hosts", "_programs.store.complete_start", "_local_host.advance_time"]
    assert [name for name, _, _ in launcher.mock_calls if name in expected] == expected
    assert launcher._wait_for_blocks.called == is_rejoining


def start_preloaded_host(is_rejoining, has_missed_rollout, station_urls):
    launcher = MagicMock(
        _wait_for_store=AsyncMock(), _wait_for_prepared_hosts=AsyncMock(), _wait_for_blocks=AsyncMock()
    )
    launcher._programs.state.manifest = Manifest(preloaded_digest="digest")
    launcher._layout.get_preload_digest.return_value = "digest"
    launcher._programs.store.open_store = AsyncMock()
    launcher._cluster.clock.configure_mock(is_started=is_rejoining, time_scale=1.0)
    launcher._cluster.get_station_urls.return_value = station_urls
    launcher._cluster.deployment.context.nodes.stations = range(10, 13)
    launcher._find_uncovered_stations.return_value = {11}
    launcher._programs.ports.admin_address = ("127.0.0.1", 0)
    rollouts = MagicMock(has_missed_rollout=lambda: has_missed_rollout)
    asyncio.run(Launcher._start_cluster(launcher, AsyncMock(), rollouts))
    return launcher


@pytest.mark.parametrize(("is_rejoining", "has_missed"), [(False, False), (False, True), (True, False)])
def test_preloaded_host_awaits_its_blocks_if_the_cluster_has_run_without_it(is_rejoining, has_missed):
    launcher = start_preloaded_host(is_rejoining, has_missed, {10: "first"})
    assert launcher._wait_for_blocks.called == (is_rejoining or has_missed)


@pytest.mark.parametrize(("urls", "expected"), [({}, "no API"), ({11: "b", 12: "c"}, "API at c/v1")])
def test_host_is_ready_while_the_hosts_of_stations_are_down(capsys, urls, expected):
    start_preloaded_host(True, False, urls)
    assert expected in capsys.readouterr().out


def test_wait_for_blocks_ends_once_each_satellite_that_can_fetch_has_been_complete():
    """Satellite 2 is killed, 3 is isolated, no plan names 4, and 5 belongs to another host."""
    complete = {"epochs": [[0, 1]], "incomplete_epochs": [], "model": "next"}
    outdated, incomplete = complete | {"model": ""}, complete | {"incomplete_epochs": [[0, 1]]}
    details = {0: [complete], 1: [{}, complete | {"epochs": []}, outdated, incomplete, complete]}
    launcher = Launcher.__new__(Launcher)
    launcher._layout = MagicMock(local_nodes=frozenset(range(5)))
    cluster = launcher._cluster = MagicMock()
    cluster.deployment.context.nodes.satellites = range(6)
    cluster.plans.records = {0: LaneRecord(MagicMock(satellite_blocks=[0, 1, 2, 3, 5], model="next"))}
    host = launcher._local_host = MagicMock()
    host.faults.get_node_state = lambda node: "killed" if node == 2 else "running"
    host.faults.get_link_faults = lambda node: LinkFaults(is_isolated=node == 3)
    host.get_node_status = lambda node: MagicMock(**{"report.details": details.get(node, [{}]).pop(0)})
    asyncio.run(asyncio.wait_for(launcher._wait_for_blocks(), 60))
    assert details == {0: [], 1: []}


def test_satellite_is_not_awaited_once_its_host_has_failed_to_load_its_model():
    launcher = MagicMock()
    launcher._cluster.deployment.context.models.has_model = lambda model: model == ""
    host = launcher._local_host
    host.faults.get_node_state.return_value = "running"
    host.faults.get_link_faults.return_value = LinkFaults()
    host.get_node_status.return_value.report.details = {}
    host.model_error = None
    assert Launcher._is_fetching(launcher, 0, {"next"})
    host.model_error = "the source is gone"
    assert Launcher._is_fetching(launcher, 0, {""})
    assert not Launcher._is_fetching(launcher, 0, {"", "next"})


def test_hosts_with_different_model_names_have_different_configurations(monkeypatch):
    for name in ("PlanHistory", "PeerExchange", "StatusBuilder"):
        monkeypatch.setattr(cluster_module, name, MagicMock())
    programs, layout, digests = MagicMock(), MagicMock(), []
    programs.deployment.checkpoint.tokenizer.get_settings.return_value = {}
    for name in ("first", "first", "renamed"):
        programs.deployment.checkpoint.config.name = name
        digests.append(
            cluster_module.Cluster(programs, layout, MagicMock(), MagicMock())._configuration_digest
        )
    assert digests[0] == digests[1] != digests[2]
