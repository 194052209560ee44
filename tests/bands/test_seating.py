"""Which streams get a seat and workers, and which must wait or be refused."""

from random import Random

import pytest
from msgspec.structs import replace

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.link_messages import LinkReport
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.run_messages import RunRejected
from orbitmesh.protocol.scheduler_messages import StationRequirements, StreamRequirements
from orbitmesh.protocol.tiers import DEFAULT_TIER, PRIORITY_TIER
from orbitmesh.satellite.bands.prefill.stop_compute import StopComputer
from orbitmesh.satellite.bands.prefill.worker import PrefillWorker
from orbitmesh.satellite.kv.kv_cache import KvCache
from orbitmesh.satellite.kv.run_lease import RUN_LEASE_S, SWEEP_INTERVAL_S
from orbitmesh.station.bands.prefill.layout import PipelineLayout
from orbitmesh.station.bands.prefill.scheduler import PrefillScheduler
from orbitmesh.station.bands.scheduler.fleet_view import PLANNING_HORIZON_S
from orbitmesh.station.bands.scheduler.row_budget import RowBudget
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from tests.support.band_coverage import wrap_method
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh


class SchedulerDriver:
    def __init__(self, checkpoint, *overrides, closed_bands=()):
        self.cluster = cluster = start_mesh(checkpoint, None, *BANDS, *overrides)
        plans = dict(enumerate(cluster.get_current_plan()))
        self.scheduler = BandScheduler(cluster.context, plans, closed_bands, Random(0), cluster.now)

    def place_streams(self, streams, station_index=0, suspects=()):
        station, now = self.cluster.nodes.stations[station_index], self.cluster.now
        self.scheduler.record_requirements(station, StationRequirements(streams, suspects), now)
        list(self.scheduler.schedule(now))
        return self.scheduler.get_placements(station)

    def report_silence(self, satellites):
        now, get_neighbors = self.cluster.now, self.cluster.context.contact_plan.get_neighbors
        for reporter in set(self.cluster.nodes.satellites) - set(satellites):
            silent = tuple(set(get_neighbors(reporter)) & set(satellites))
            self.scheduler.record_links(LinkReport(reporter, now, silent, silent), now)


def create_requirements(key, is_resume=False, context_length=20):
    return StreamRequirements(
        key, context_length, context_length + 40, 0, 0, -1, is_resume, None, None, "key"
    )


def test_no_stream_is_seated_beyond_a_lost_plane(tiny_model):
    driver = SchedulerDriver(tiny_model, "emulation.start_time_s=92")
    driver.report_silence(range(16, 24))
    placements = driver.place_streams([create_requirements(key) for key in range(40)])
    members = {key for item in placements.values() for group in item.lane.groups for key in group}
    assert placements and min(members) >= 24
    first, second = (driver.scheduler.create_message(key, {}) for key in driver.cluster.nodes.stations[:2])
    assert first.free_slot_count == 0 < second.free_slot_count


def test_station_makes_no_suspect_of_a_satellite_beyond_a_lost_plane(tiny_model):
    driver = SchedulerDriver(tiny_model, "emulation.start_time_s=92")
    driver.report_silence(range(16, 24))
    driver.place_streams([], suspects=(8, 30))
    assert driver.scheduler.view.get_usable()[[8, 30]].tolist() == [True, False]


@pytest.mark.parametrize("tier", [DEFAULT_TIER, PRIORITY_TIER])
def test_streams_whose_links_have_ended_precede_all_new_ones_except_priority(tiny_model, tier):
    driver = SchedulerDriver(tiny_model)
    placements = driver.place_streams([create_requirements(key) for key in range(200)])
    polar_band = placements[0].lane.band
    driver.scheduler.view.link_ends_s[polar_band] = 0
    ended_key = next(key for key, item in placements.items() if item.lane.band != polar_band)
    streams = [create_requirements(key) for key in placements if key != ended_key]
    new_placements = driver.place_streams([*streams, replace(create_requirements(200), tier=tier)])
    assert len(placements) < 200 and (200 in new_placements) == (tier == PRIORITY_TIER)


@pytest.mark.parametrize(("cached_count", "keeps_holders"), [(300, False), (1500, True)])
def test_lane_keeps_its_holders_while_a_first_token_waits_for_a_long_copy(
    tiny_model, cached_count, keeps_holders
):
    driver = SchedulerDriver(tiny_model, "links.rate_mbit_s=200")
    streams = [replace(create_requirements(0, context_length=cached_count), row_capacity=3000)]
    first = driver.place_streams(streams)[0]
    view = driver.scheduler.view
    band, _, column = view.coordinates[first.lane.groups[0][0]]
    # The lane's links end before the reply does, so the adjacent columns are slightly cheaper.
    view.link_ends_s[band, column : column + len(first.lane.groups[0]) - 1] = PLANNING_HORIZON_S + 1
    driver.scheduler._allocator.invalidate_bands([band])
    assert (driver.place_streams(streams)[0].holders == first.holders) == keeps_holders


def test_stream_that_fits_nowhere_blocks_no_other(tiny_model):
    driver = SchedulerDriver(tiny_model, "board.kv_memory_mb=70")
    streams = [create_requirements(key, context_length=length) for key, length in enumerate((8000, 20))]
    assert list(driver.place_streams(streams)) == [1]


def test_third_member_needs_room_for_both_new_streams_of_its_lane(tiny_model):
    driver = SchedulerDriver(tiny_model, "board.kv_memory_mb=16", "service.context_limit=256")
    budget = RowBudget(driver.cluster.context, driver.cluster.get_current_plan()[0], 2)
    held, first, second = (create_requirements(key, context_length=160) for key in range(3))
    budget.set_holders(held, {0})
    assert budget.find_room(first).all() and budget.find_room(held, second).all()
    assert budget.find_room(first, second).tolist() == [False, True]


def test_resumes_are_seated_in_turn_and_before_new_prompts(tiny_model):
    driver = SchedulerDriver(tiny_model, "constellation.plane_count=20", "constellation.raan_spread_deg=100")
    resumes = [create_requirements(key, is_resume=True) for key in range(24)]
    placements = driver.place_streams(resumes)
    assert sorted(placements) == list(range(16))
    message = driver.scheduler.create_message(driver.cluster.nodes.stations[1], {})
    assert message.backlogged_scopes == ("key",) and message.free_slot_count > 0
    resumes[0] = replace(resumes[0], ready_holders=sum(placements[0].holders, ()))
    assert sorted(driver.place_streams(resumes)) == list(range(17))


def test_prompts_that_fill_the_memory_run_once_or_are_refused(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS, "board.kv_memory_mb=16", "service.context_limit=256")
    rejections = record_messages(monkeypatch, RunRejected)
    streams = [
        open_stream(cluster, create_token_ids(150 + 5 * seed, seed), 10, seed % 3) for seed in range(18)
    ]
    for stream in streams:
        stream.wait_for_end()
    assert {stream.error.code for stream in streams if stream.error} <= {"overloaded"}
    assert sum(stream.error is None for stream in streams) >= 8
    assert not rejections


@pytest.mark.parametrize("is_worker", [False, True])
def test_satellite_without_memory_is_avoided_and_not_suspected(tiny_model, monkeypatch, is_worker):
    """The scheduler does not know the rows of a station that it has lost."""
    cluster, full_caches, acquire_stream = start_mesh(tiny_model, None, *BANDS), [], KvCache.acquire_stream

    def acquire_unless_full(cache, request, layers):
        if not full_caches and (request.prefill is not None) == is_worker:
            full_caches.append(cache)
        return None if cache in full_caches else acquire_stream(cache, request, layers)

    monkeypatch.setattr(KvCache, "acquire_stream", acquire_unless_full)
    reports = record_messages(monkeypatch, StationRequirements)
    open_stream(cluster, create_token_ids(30), 3).check_reply()
    assert full_caches and not any(report.suspects for report in reports)


def test_finished_layers_are_not_computed_again_while_a_later_one_is_slow(tiny_model, monkeypatch):
    cluster, first_layer_positions = start_mesh(tiny_model, None, *BANDS), []
    end_time = cluster.now + RUN_LEASE_S + 3 * SWEEP_INTERVAL_S
    compute_stop, sent_positions = StopComputer.compute_stop, []

    def record_rows(computer, run, chunk, end_task):
        if chunk.task == 0:
            first_layer_positions.append(chunk.position)
        return compute_stop(computer, run, chunk, end_task)

    def delay_last_layer(network, destination, message):
        if isinstance(message, PrefillChunk) and message.task == 3:
            sent_positions.append(message.position)
        if not (isinstance(message, PrefillChunk) and message.task == 11):
            return True
        time = end_time + 0.6 if message.end_position == 99 else end_time - 0.46 * (96 - message.position)
        arguments = (network._node_id, send, network, destination, message)
        cluster.call_at(max(time, cluster.now), cluster.call_node, *arguments)
        return False

    monkeypatch.setattr(StopComputer, "compute_stop", record_rows)
    send = filter_messages(monkeypatch, delay_last_layer)
    open_stream(cluster, create_token_ids(100), 1).check_reply()
    assert cluster.now > end_time and len(first_layer_positions) == len(set(first_layer_positions)) > 0
    # The station repeats its plan once, and that resends no chunk that has arrived.
    assert sent_positions == first_layer_positions


def test_no_event_of_the_schedulers_station_has_two_searches_for_prompts(tiny_model, monkeypatch):
    cluster, pending_counts, pending = start_mesh(tiny_model, None, *BANDS), [], []

    def search_and_set_timer(search, *_):
        pending_counts.append(len(pending))
        pending.append(None)
        cluster.call_at(cluster.now, pending.pop)
        return search()

    for owner, name in ((PrefillScheduler, "_choose_pipeline"), (PipelineLayout, "update_pipelines")):
        monkeypatch.setattr(owner, name, wrap_method(getattr(owner, name), search_and_set_timer))
    for stream in [open_stream(cluster, create_token_ids(20, seed), 2) for seed in range(6)]:
        stream.check_reply()
    assert len(pending_counts) >= 6 and not any(pending_counts)


@pytest.mark.parametrize("action", ["cut", "drop"])
def test_station_without_links_suspects_no_satellite(tiny_model, monkeypatch, action):
    cluster = start_mesh(tiny_model, None, *BANDS)
    stream = open_stream(cluster, create_token_ids(5), 500)
    stream.wait_for_tokens(2)
    reports, get_name = record_messages(monkeypatch, StationRequirements), cluster.nodes.get_name
    links = [(get_name(stream.station), get_name(satellite)) for satellite in cluster.nodes.satellites]
    cluster.inject_fault(Fault(action=action, links=links, duration_s=None))
    stream.wait_for_end()
    assert reports and not any(report.suspects for report in reports)


def test_budget_counts_released_and_earlier_layers(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS, "service.ring_count=2")
    budget, stream = RowBudget(cluster.context, cluster.initial_plan[0], 3), create_requirements(0)

    def count_pinned_layers():
        used_count, idle_count, _ = budget.count_fitting_layers(create_requirements(1))
        return idle_count - used_count

    budget.set_holders(stream, {0})
    budget.set_holders(stream, {2})
    budget.advance_time(3)
    assert count_pinned_layers() == 2
    budget.advance_time(4)
    assert count_pinned_layers() == 0
    budget.add_workers(stream, (0, 0, 0))
    assert count_pinned_layers() == 2
    budget.remove_stream(0)
    budget.advance_time(5)
    assert count_pinned_layers() == 0


def test_chunks_of_an_unknown_run_expire(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    cluster.call_node(0, cluster.get_node(0).network.send, 1, PrefillChunk(7, 0, 0, 1))
    (worker,) = (item for item in vars(cluster.get_node(1)).values() if isinstance(item, PrefillWorker))
    cluster.run_for(1)
    assert len(worker._early_messages) == 1
    cluster.run_for(RUN_LEASE_S)
    assert not worker._early_messages


def test_seated_streams_that_lose_their_rows_get_workers_in_turn(tiny_model):
    driver = SchedulerDriver(tiny_model, "constellation.plane_count=20", "constellation.raan_spread_deg=100")
    streams = [create_requirements(key, context_length=60 - key) for key in range(24)]
    driver.place_streams(streams)
    streams = [
        replace(item, is_resume=True, prefill_count=item.context_length - 1, job_number=1) for item in streams
    ]

    def list_jobs(streams):
        return sorted(key for key, item in driver.place_streams(streams).items() if item.workers)

    assert list_jobs(streams) == list(range(8, 24))
    assert list_jobs(streams[:-1]) == list(range(7, 23))


def test_rebuilds_of_one_key_leave_a_turn_for_another(tiny_model):
    driver = SchedulerDriver(tiny_model, "constellation.plane_count=20", "constellation.raan_spread_deg=100")
    resumes = [create_requirements(key, is_resume=True) for key in range(17)]
    driver.place_streams(resumes)
    resumes += [replace(create_requirements(key, is_resume=True), scope="other") for key in (20, 21)]
    assert sorted(driver.place_streams(resumes)) == [*range(16), 20]
