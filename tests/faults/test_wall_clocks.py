"""A wrong wall clock at one station does not shorten retention."""

import pytest

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.simulator.simulation import Simulation
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh

RETENTION_S = 100


@pytest.mark.parametrize("error_s", [-7200, 7200])
def test_stream_is_kept_for_the_retention_period_despite_a_wrong_clock(tiny_model, monkeypatch, error_s):
    errors_s = {}
    monkeypatch.setattr(
        Simulation, "get_wall_time", lambda _, clock: 1e6 + clock.now + errors_s.get(clock.node_id, 0)
    )
    cluster = start_mesh(tiny_model, None, *BANDS, f"service.retention_s={RETENTION_S}")
    errors_s[cluster.nodes.stations[0]] = error_s
    stream = open_stream(cluster, create_token_ids(4), 2)
    stream.check_reply()
    assert stream.station in errors_s

    def is_stored():
        (result,) = cluster.store.execute([Transaction(read_prefixes=("",))])
        return any(stream.stream_id in key for key in result.values)

    cluster.run_for(RETENTION_S / 2)
    errors_s.clear()
    cluster.run_for(RETENTION_S / 2)
    assert is_stored()
    cluster.run_for(60)
    assert is_stored() == (error_s > 0)


@pytest.mark.parametrize(
    ("early_error_s", "late_error_s", "action"),
    [(0, 7200, None), (0, 7200, "kill"), (0, 7200, "wipe"), (-7200, 0, None), (-7200, 0, "kill")],
)
def test_step_of_all_clocks_neither_shortens_nor_ends_retention(
    tiny_model, monkeypatch, early_error_s, late_error_s, action
):
    """All stations are on one host, whose clock has early_error_s while the stream is generated."""
    error_s, retention_s = 0, 40
    monkeypatch.setattr(Simulation, "get_wall_time", lambda _, clock: 1e6 + clock.now + error_s)
    cluster = start_mesh(tiny_model, None, f"service.retention_s={retention_s}")
    cluster.run_for(65)
    error_s = early_error_s
    cluster.run_for(2)
    stream = open_stream(cluster, create_token_ids(4), 2)
    stream.check_reply()
    if action:
        cluster.inject(action, cluster.nodes.stations, 1)
    error_s = late_error_s
    read = Transaction(read_prefixes=(f"streams/{stream.stream_id}/request",))
    cluster.run_for(retention_s)
    assert cluster.store.execute([read])[0].values
    cluster.run_for(37)
    assert not cluster.store.execute([read])[0].values


def test_frequent_restarts_do_not_prevent_deletion(tiny_model):
    cluster = start_mesh(tiny_model, None, f"service.retention_s={RETENTION_S}")
    open_stream(cluster, create_token_ids(4), 2).check_reply()
    for _ in range(3):
        cluster.run_for(62)
        cluster.inject("kill", cluster.nodes.stations, 1)
    assert not cluster.store.execute([Transaction(read_prefixes=("streams/",))])[0].values


def is_stream_stored(cluster, stream):
    read = Transaction(read_prefixes=(f"streams/{stream.stream_id}/request",))
    return bool(cluster.store.execute([read])[0].values)


@pytest.mark.parametrize(
    ("downtime_s", "step_s", "has_rebooted", "min_age_s", "max_age_s"),
    [
        (150, 0, False, 200, 236),
        (150, 7200, False, 200, 236),
        (400, 0, False, 400, 436),
        (150, 7200, True, 200, 150 + 236),
    ],
)
def test_downtime_of_all_stations_delays_deletion_only_across_a_reboot(
    tiny_model, monkeypatch, downtime_s, step_s, has_rebooted, min_age_s, max_age_s
):
    error_s = 0
    monkeypatch.setattr(Simulation, "get_wall_time", lambda _, clock: 1e6 + clock.now + error_s)
    cluster = start_mesh(tiny_model, None, "service.retention_s=200")
    cluster.run_for(100)
    stream = open_stream(cluster, create_token_ids(4), 2)
    stream.check_reply()
    cluster.inject("kill", cluster.nodes.stations, downtime_s)
    error_s = step_s
    if has_rebooted:
        monkeypatch.setattr(
            Simulation, "get_uptime", lambda _, clock: ("new", clock.now + 7200), raising=False
        )
    cluster.run_for(min_age_s)
    assert is_stream_stored(cluster, stream)
    cluster.run_for(max_age_s - min_age_s)
    assert not is_stream_stored(cluster, stream)


def test_returning_station_keeps_a_stream_that_a_slow_clock_saved_in_its_downtime(tiny_model, monkeypatch):
    error_s = 0
    monkeypatch.setattr(Simulation, "get_wall_time", lambda _, clock: 1e6 + clock.now + error_s)
    cluster = start_mesh(tiny_model, None, f"service.retention_s={RETENTION_S}")
    cluster.run_for(2)
    cluster.inject("kill", cluster.nodes.stations[1:], 250)
    error_s = -150
    cluster.run_for(235)
    stream = open_stream(cluster, create_token_ids(4), 2)
    stream.check_reply()
    error_s = 0
    cluster.run_for(RETENTION_S)
    assert is_stream_stored(cluster, stream)


def test_restart_does_not_extend_the_first_period_of_a_new_disk(tiny_model, monkeypatch):
    monkeypatch.setattr(Simulation, "get_wall_time", lambda _, clock: 1e6 + clock.now)
    cluster = start_mesh(tiny_model, None, f"service.retention_s={RETENTION_S}")
    stream = open_stream(cluster, create_token_ids(4), 2)
    stream.check_reply()
    cluster.inject("kill", cluster.nodes.stations, 60)
    cluster.run_for(RETENTION_S)
    assert is_stream_stored(cluster, stream)
    cluster.run_for(36)
    assert not is_stream_stored(cluster, stream)
