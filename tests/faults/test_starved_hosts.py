"""Hosts that lose their CPU for some seconds. A timeout then starts no work that would add to their load.

At full size, `orbitmesh bench lumara --workload faults --store etcd` has these cases on a contended host.
"""

import pytest

from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.holder_messages import RowsHeld
from orbitmesh.protocol.run_messages import TokenReport
from orbitmesh.protocol.scheduler_messages import StationRequirements
from orbitmesh.station.admission.congestion_window import MIN_SIZE
from orbitmesh.station.bands.scheduler.admission import SLOWDOWN_LATENESS_S, SlotAdmission
from tests.support.mesh_client import (
    create_token_ids,
    delay_messages,
    filter_messages,
    open_stream,
    record_messages,
)
from tests.support.mesh_cluster import BANDS, start_mesh


def set_lateness(cluster, lateness_s):
    for satellite in cluster.nodes.satellites:
        cluster._environments[satellite].lateness_s = lateness_s


def start_congested_streams(checkpoint, *overrides):
    cluster = start_mesh(checkpoint, None, *BANDS, *overrides)
    streams = [open_stream(cluster, create_token_ids(2, seed), 400, return_trace=False) for seed in range(6)]
    streams[-1].wait_for_tokens(1)
    set_lateness(cluster, 0.02)
    cluster.run_for(2)
    return cluster, streams


def test_short_congestion_turns_no_decoding_stream_into_a_resume(tiny_model):
    cluster, streams = start_congested_streams(tiny_model)
    cluster.inject("pause", cluster.nodes.satellites, 2)
    cluster.run_for(3)
    assert not any(stream.error for stream in streams)


@pytest.mark.parametrize("lost_type", [GroupHandoff, TokenReport])
@pytest.mark.parametrize("is_congestion_lasting", [False, True])
def test_stalled_streams_wait_for_the_end_of_congestion(
    tiny_model, monkeypatch, is_congestion_lasting, lost_type
):
    """Of streams whose pass is lost, only MIN_SIZE restart, and their reports show the state of the hosts.

    Lost reports need no restart.
    """
    cluster, streams = start_congested_streams(tiny_model)
    with monkeypatch.context() as patch:
        filter_messages(patch, lambda _network, _destination, message: not isinstance(message, lost_type))
        cluster.run_for(0.5)
    set_lateness(cluster, 0.02 if is_congestion_lasting else 0.0)
    start_time = cluster.now
    cluster.run_for(7)
    assert not any(stream.error for stream in streams)
    served_count = sum(stream.times[-1] > start_time + 6 for stream in streams)
    assert served_count == (MIN_SIZE if is_congestion_lasting and lost_type is GroupHandoff else len(streams))
    restart_count = cluster.sum_statuses("restart_total", cluster.nodes.stations)
    assert restart_count == (served_count if lost_type is GroupHandoff else 0)
    for stream in streams:
        stream.wait_for_end()
        while stream.error:
            stream = stream.resume(1)
            stream.wait_for_end()
        stream.check_reply()


def test_late_replies_make_no_holder_a_suspect(tiny_model, monkeypatch):
    """With replicas, this pause restarts no stream."""
    cluster, _ = start_congested_streams(tiny_model, "service.kv_replica=false")
    delay_messages(monkeypatch, cluster, RowsHeld, 3)
    reports = record_messages(monkeypatch, StationRequirements)
    cluster.inject("pause", cluster.nodes.satellites, 2)
    cluster.run_for(7)
    assert cluster.sum_statuses("restart_total", cluster.nodes.stations)
    assert not any(report.suspects for report in reports)


def test_late_satellites_slow_the_prompts_of_a_band(tiny_model):
    first_token_delays = []
    for lateness_s in (0.0, 0.012):
        cluster = start_mesh(tiny_model, None, *BANDS)
        set_lateness(cluster, lateness_s)
        stream = open_stream(cluster, create_token_ids(200), 2)
        stream.check_reply()
        first_token_delays.append(stream.times[0] - stream.open_time)
    assert first_token_delays[1] > 2 * first_token_delays[0]


def open_prompt_burst(checkpoint, lateness_s, late_s, calm_s):
    """The prompts start in time on boards that are on time, and not all of them do on late ones."""
    cluster = start_mesh(checkpoint, None, *BANDS)
    open_stream(cluster, create_token_ids(2), 1500, return_trace=False).wait_for_tokens(1)
    set_lateness(cluster, lateness_s)
    cluster.run_for(late_s)
    if calm_s:
        set_lateness(cluster, 0.0)
        cluster.run_for(calm_s)
    prompts = [open_stream(cluster, create_token_ids(750, seed), 1) for seed in range(16)]
    cluster.wait_until(lambda: all(stream.stream_id or stream.error for stream in prompts), 10)
    return prompts


def count_refused_prompts(prompts):
    """Some prompts must be admitted, and each of those must finish without an error."""
    for stream in prompts:
        stream.wait_for_end()
    refused = [stream for stream in prompts if stream.error]
    assert all(stream.error.code == "overloaded" and not stream.stream_id for stream in refused)
    assert len(refused) < len(prompts)
    return len(refused)


@pytest.mark.parametrize(
    ("lateness_s", "late_s", "calm_s", "has_refusal"),
    [
        (0.0, 0, 0, False),
        (0.25, 4, 22, False),
        (0.012, 60, 0, True),
        (0.012, 0, 2, False),
    ],
)
def test_prefill_backlog_counts_lasting_lateness(tiny_model, lateness_s, late_s, calm_s, has_refusal):
    prompts = open_prompt_burst(tiny_model, lateness_s, late_s, calm_s)
    assert bool(count_refused_prompts(prompts)) == has_refusal


def test_prefill_backlog_counts_lateness_through_a_short_calm(tiny_model, monkeypatch):
    slowdowns, update_offer = [], SlotAdmission.update_offer

    def record_slowdown(admission, streams, backlogs):
        update_offer(admission, streams, backlogs)
        slowdowns.append(admission._slowdown)

    monkeypatch.setattr(SlotAdmission, "update_offer", record_slowdown)
    prompts = open_prompt_burst(tiny_model, 0.012, 60, 2)
    # An average over 30 updates, after 58 late ones and at most 6 on time.
    assert slowdowns[-1] >= 0.012 / SLOWDOWN_LATENESS_S * (1 - (29 / 30) ** 58) * (29 / 30) ** 6
    assert count_refused_prompts(prompts)


def test_resume_that_a_late_station_reads_is_refused_within_ten_seconds(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    stream = open_stream(cluster, create_token_ids(2), 400)
    stream.wait_for_tokens(1)
    cluster.inject("kill", [stream.station])
    cluster.inject("pause", [cluster.nodes.stations[1]], 3)
    start_time, resumed = cluster.now, stream.resume(1)
    cluster.run_for(2.9)
    cluster.inject("pause", cluster.nodes.satellites)
    resumed.wait_for_end()
    assert resumed.end_time - max([start_time, *resumed.times]) <= 10
