"""How a running prompt's workers change."""

from random import Random

from orbitmesh.protocol.holder_messages import HoldRows, WorkerChain
from orbitmesh.protocol.link_messages import NeighborProbe
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.protocol.scheduler_messages import StationRequirements, StreamRequirements
from orbitmesh.station.bands.scheduler.fleet_view import REPORT_LIFETIME_S
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh
from tests.support.pipelines import list_plans, override_workers


def test_running_prompts_spread_over_the_boards_that_return(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    scheduler = BandScheduler(
        cluster.context, dict(enumerate(cluster.get_current_plan())), (), Random(0), 0.0
    )
    station = cluster.nodes.stations[0]
    kept = set(scheduler.view.members[0, :, :4].ravel().tolist())
    streams = [StreamRequirements(key, 201, 256, 200, 0, -1, False, None, None, "") for key in range(4)]
    suspects = tuple(set(cluster.nodes.satellites) - kept)
    scheduler.record_requirements(station, StationRequirements(streams, suspects), 0.0)

    def collect_workers(now):
        """Return the workers of all prompts."""
        scheduler.view.refresh_links(now)
        list(scheduler.schedule(now))
        placements = scheduler.get_placements(station).values()
        return {worker for placement in placements for worker in placement.workers}

    assert collect_workers(0.0) <= kept
    assert len(collect_workers(REPORT_LIFETIME_S)) > len(kept)


def test_workers_stop_a_prompt_that_their_station_has_forgotten(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    stream, satellites = open_stream(cluster, create_token_ids(600), 1), cluster.nodes.satellites
    cluster.wait_until(lambda: cluster.sum_statuses("prefill_pass_total", satellites) > 20, 5)
    cluster.inject("kill", [stream.station], 0.1)
    cluster.run_for(2.5)
    assert not cluster.sum_statuses("pass_count", satellites)


def test_worker_that_returns_to_a_layer_copies_the_newer_rows(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS)
    start_time, original_workers = cluster.now, []
    chains = record_messages(monkeypatch, WorkerChain)

    def move_workers(_prefill, placement):
        """Move each worker to an adjacent plane from 1 s to 3 s."""
        original_workers.append(placement.workers)
        offset = 8 if 1 < cluster.now - start_time < 3 else 0
        return tuple(key - offset if key >= offset else key + offset for key in original_workers[0])

    override_workers(monkeypatch, move_workers)
    open_stream(cluster, create_token_ids(280), 1).check_reply()
    used_workers = [plan.workers for plan in list_plans(chains)]
    assert len(set(used_workers)) == 2 and used_workers[-1] == used_workers[0]
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


def test_loss_of_a_replaced_worker_repeats_no_finished_chunk(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS)
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(150), 1)
    cluster.wait_until(lambda: any(report.row_count > 30 for report in reports), 30)
    cluster.run_for(0.1)
    workers = chains[0].request.prefill.workers
    unused = set(cluster.nodes.satellites).difference(workers)
    moved = tuple(min(key for key in unused if key % 16 == worker % 16) for worker in workers)
    override_workers(monkeypatch, lambda *_: moved)
    cluster.run_for(1)
    cluster.inject("kill", [workers[0]])
    neighbor = workers[0] ^ 1
    cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, workers[0], NeighborProbe(0))
    chunks = record_messages(monkeypatch, PrefillChunk)
    stream.check_reply()
    assert any(chain.request.prefill.losses for chain in chains if isinstance(chain.request, HoldRows))
    assert min(chunk.end_position for chunk in chunks) > 30
