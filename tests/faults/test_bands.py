"""Directed faults on bands: what each one may cost a stream."""

from collections import defaultdict
from itertools import combinations, pairwise
from statistics import median

import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.link_messages import NeighborProbe
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.run_messages import TokenReport
from orbitmesh.protocol.scheduler_messages import StationRequirements
from orbitmesh.station.bands.kv.lane_holders import LaneHolders
from orbitmesh.station.bands.scheduler.fleet_view import FleetView
from orbitmesh.station.bands.scheduler.scheduler_host import SchedulerHost
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, PAIR_PRICE, SLICED_BANDS, start_mesh

PLANE_SIZE = 8
SPARE_PRICES = (0, 1000, PAIR_PRICE)


def start_stream(checkpoint, *overrides, prompt_length=10, max_tokens=60):
    cluster = start_mesh(checkpoint, None, *SLICED_BANDS, *overrides)
    stream = open_stream(cluster, create_token_ids(prompt_length), max_tokens)
    stream.wait_for_tokens(12)
    return cluster, stream


def list_group(stream, ring):
    return sorted(satellite for satellite in stream.get_satellites() if satellite % 2 == ring)


def list_holders(cluster):
    statuses = cluster.get_statuses(cluster.nodes.satellites)
    return [node for node, status in statuses.items() if status["kv_bytes"] or status["kv_cache_bytes"]]


@pytest.mark.parametrize("spare_price", SPARE_PRICES)
@pytest.mark.parametrize("ring", [0, 1])
def test_failed_pair_link_costs_one_token_little(tiny_model, monkeypatch, ring, spare_price):
    """Tokens are timed where they are chosen, because the route to the station may use that link too."""
    cluster, stream = start_stream(tiny_model, f"service.spare_price={spare_price}", max_tokens=30)
    token_times = {}

    def record_token(_network, _destination, message):
        if isinstance(message, TokenReport):
            token_times.setdefault(message.token.sequence_number, cluster.now)
        return True

    filter_messages(monkeypatch, record_token)
    cluster.wait_until(lambda: token_times, 1)
    cluster.run_for(0.02 + 0.05 * ring)
    link = tuple(map(cluster.nodes.get_name, list_group(stream, ring)[:2]))
    cluster.inject_fault(Fault(action="cut", links=[link, link[::-1]]))
    stream.check_reply()
    gaps_s = sorted(later - earlier for earlier, later in pairwise(token_times.values()))
    # One token pays for the slide, and one may pay for the move to the scheduler's next groups.
    assert gaps_s[-1] < median(gaps_s) + 0.05 and gaps_s[-3] < median(gaps_s) + 0.02
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


def test_link_that_fails_during_the_last_rings_head_needs_no_timeout(tiny_model, monkeypatch):
    cluster, stream = start_stream(tiny_model, f"service.spare_price={PAIR_PRICE}", max_tokens=30)
    link, token_times = tuple(map(cluster.nodes.get_name, list_group(stream, 1))), {}
    cut_times = []

    def cut_link_at_head(_network, _destination, message):
        if isinstance(message, TokenReport):
            token_times.setdefault(message.token.sequence_number, cluster.now)
        if isinstance(message, GroupHandoff) and message.step == 9 and token_times and not cut_times:
            cut_times.append(cluster.now + 0.001)
            cluster.call_at(cut_times[0], cluster.inject_fault, Fault(action="cut", links=[link, link[::-1]]))
        return True

    filter_messages(monkeypatch, cut_link_at_head)
    stream.check_reply()
    gaps_s = [later - earlier for earlier, later in pairwise(token_times.values())]
    assert median(gaps_s) + 0.005 < gaps_s[0] < median(gaps_s) + 0.025


@pytest.mark.parametrize(("spare_price", "phase_s"), [*((price, 0) for price in SPARE_PRICES), (0, 0.06)])
def test_two_killed_satellites_cause_no_refusal_and_no_long_gap(tiny_model, spare_price, phase_s):
    """Each round kills two other members of the lane, at another phase of a token."""
    cluster, stream = start_stream(tiny_model, f"service.spare_price={spare_price}", max_tokens=700)
    cluster.run_for(phase_s)
    pairs = list(combinations(range(len(stream.get_satellites())), 2))
    for index, pair in enumerate(pairs):
        members = sorted(stream.get_satellites())
        cluster.inject("kill", {members[member % len(members)] for member in pair}, 3)
        cluster.run_for(5 + 0.017 * index)
        assert stream.end_time is None and stream.get_max_gap() < 2, (members, pair)
    stream.check_reply()


def test_short_context_is_rebuilt_on_its_connection(tiny_model):
    cluster, stream = start_stream(tiny_model, prompt_length=30)
    cluster.inject("kill", list_holders(cluster))
    stream.check_reply()
    assert stream.get_max_gap() < 6


def test_long_context_gets_an_error_and_resumes(tiny_model):
    cluster, stream = start_stream(tiny_model, "board.gflops=2.5", prompt_length=250, max_tokens=30)
    cluster.inject("kill", list_holders(cluster))
    stream.wait_for_end()
    assert stream.error.code == "generation_stalled" and stream.end_time - stream.times[-1] < 10
    stream.resume(1).check_reply()


def test_rows_that_return_during_their_rebuild_are_used(tiny_model):
    cluster, stream = start_stream(tiny_model, "board.gflops=2.5", prompt_length=250, max_tokens=30)
    chunk_count = cluster.sum_statuses("prefill_pass_total", cluster.nodes.satellites)
    cluster.inject("pause", list_holders(cluster), 4)
    stream.check_reply()
    assert cluster.sum_statuses("prefill_pass_total", cluster.nodes.satellites) > chunk_count


def test_resume_of_a_partial_rebuild_uses_the_rows_that_have_returned(tiny_model):
    cluster, stream = start_stream(tiny_model, "board.gflops=2.5", prompt_length=600, max_tokens=60)
    cluster.inject("isolate", list_holders(cluster), 12)
    cluster.run_for(7.5)
    stream.disconnect()
    cluster.run_for(7)
    assert cluster.get_node(stream.station)._generator._prefixes.find_prefill(stream.stream_id)
    stream = stream.resume(1)
    cluster.wait_until(lambda: stream.times, 4)
    stream.check_reply()


def test_one_message_reveals_a_whole_lost_region(tiny_model):
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    region = {plane * PLANE_SIZE + slot for plane in range(2, 7) for slot in (0, 1)}
    cluster.inject("kill", region)
    neighbor = min(region) - PLANE_SIZE
    cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, min(region), NeighborProbe(0))
    cluster.run_for(1.5)
    assert cluster.get_node(cluster.nodes.stations[0])._generator._backend._services.lost_satellites == region


def test_restarted_mirror_is_refilled(tiny_model):
    """The restart is too short for the scheduler to notice."""
    cluster, stream = start_stream(tiny_model, max_tokens=200)
    cluster.run_for(4)
    band = next(plan for plan in cluster.initial_plan if stream.get_satellites() <= plan.stage_indexes.keys())
    statuses = cluster.get_statuses(band.stage_indexes)
    mirrors = {node for node, status in statuses.items() if status["run_count"]} - stream.get_satellites()
    cluster.inject("kill", mirrors, 0.01)
    cluster.run_for(4)
    assert mirrors and cluster.sum_statuses("run_count", mirrors) == len(mirrors)
    stream.check_reply()


def test_both_parts_serve_after_a_plane_is_lost(tiny_model):
    cluster, stream = start_stream(tiny_model)
    lost_plane = 4
    cluster.inject("kill", range(lost_plane * PLANE_SIZE, (lost_plane + 1) * PLANE_SIZE))
    stream.check_reply()
    streams = []
    for index in range(18):
        streams.append(open_stream(cluster, create_token_ids(4, index), 60, index % 3))
        cluster.run_for(0.2)
    for stream in streams:
        stream.check_reply()
    assert {min(stream.get_satellites()) // PLANE_SIZE < lost_plane for stream in streams} == {True, False}


@pytest.mark.parametrize("action", ["kill", "pause", "duplicate"])
def test_prefill_survives_a_faulty_worker(tiny_model, monkeypatch, action):
    cluster = start_mesh(tiny_model, None, *SLICED_BANDS)
    workers = []

    def record_worker(network, destination, message):
        if isinstance(message, PrefillChunk):
            workers.append(destination)
            if action == "duplicate":
                send(network, destination, message)
        return True

    send = filter_messages(monkeypatch, record_worker)
    stream = open_stream(cluster, create_token_ids(320), 5)
    cluster.wait_until(lambda: len(workers) > 100, 10)
    if action != "duplicate":
        cluster.inject(action, workers[-1:], 6)
    stream.check_reply()


@pytest.mark.parametrize("ring", [0, 1])
def test_pair_whose_link_drops_frames_keeps_its_rows(tiny_model, monkeypatch, ring):
    """Each member reports the other as silent, and no mirror has the rows."""
    cluster, stream = start_stream(tiny_model, f"service.spare_price={PAIR_PRICE}", "service.mirror_count=0")
    chunks = record_messages(monkeypatch, PrefillChunk)
    first, second = map(cluster.nodes.get_name, list_group(stream, ring))
    cluster.inject_fault(Fault(action="drop", links=[(first, second)]))
    stream.check_reply()
    assert not chunks


def test_streams_continue_without_a_scheduler(tiny_model, monkeypatch):
    cluster, stream = start_stream(tiny_model, max_tokens=200)
    filter_messages(monkeypatch, lambda _network, _to, message: not isinstance(message, StationRequirements))
    cluster.inject("kill", cluster.nodes.stations[1:])
    cluster.run_for(3)
    cluster.inject("kill", list_group(stream, 0)[:1])
    stream.check_reply()
    assert stream.get_max_gap() < 1


def test_late_scheduler_runs_less_often(tiny_model, monkeypatch):
    """Otherwise searches that take longer than a batch keep its station from catching up."""
    times = defaultdict(list)
    run_scheduler = SchedulerHost._run_scheduler

    def run_late(host):
        host._environment.lateness_s = 0.25
        times[host._environment.node_id].append(host._environment.now)
        run_scheduler(host)

    monkeypatch.setattr(SchedulerHost, "_run_scheduler", run_late)
    cluster, stream = start_stream(tiny_model)
    stream.check_reply()
    assert min(later - earlier for earlier, later in pairwise(times[cluster.nodes.stations[-1]])) >= 1


def test_exception_in_a_generation_ends_only_its_stream(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS)
    update_holders = LaneHolders.update_holders

    def raise_for_one_prompt(holders, placement, in_use, token_ids, source):
        if tuple(token_ids) == create_token_ids(7):
            raise ZeroDivisionError
        update_holders(holders, placement, in_use, token_ids, source)

    monkeypatch.setattr(LaneHolders, "update_holders", raise_for_one_prompt)
    other_stream, stream = (open_stream(cluster, create_token_ids(length), 20) for length in (5, 7))
    other_stream.check_reply()
    assert stream.error.code == "internal_error"
    cluster.wait_until(lambda: not cluster.find_leaks(), 10)


def test_stream_decodes_over_detours_while_every_band_has_a_ring_over_a_pole(tiny_model):
    shell = ("constellation.plane_count=4", "constellation.raan_spread_deg=20")
    cluster = start_mesh(
        tiny_model, None, *BANDS, *shell, "service.ring_count=3", "emulation.start_time_s=1250"
    )
    view = FleetView(
        cluster.context.contact_plan, dict(enumerate(cluster.initial_plan)), frozenset(), cluster.now
    )
    assert view.link_ends_s.max() <= 0
    open_stream(cluster, create_token_ids(10), 20).check_reply()
