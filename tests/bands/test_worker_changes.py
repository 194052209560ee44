"""How a running prompt's workers change."""

from collections import Counter
from random import Random

from orbitmesh.protocol.holder_messages import HoldRows, WorkerChain
from orbitmesh.protocol.link_messages import NeighborProbe
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.protocol.scheduler_messages import StationRequirements, StreamRequirements
from orbitmesh.station.bands.prefill.worker_choice import WorkerChooser
from orbitmesh.station.bands.scheduler.fleet_view import REPORT_LIFETIME_S
from orbitmesh.station.bands.scheduler.scheduler import BandScheduler
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh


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
        """Return the workers of all prompts, as one set per pipeline index."""
        scheduler.view.refresh_links(now)
        list(scheduler.schedule(now))
        placements = scheduler.get_placements(station).values()
        pipelines_by_index = zip(*(placement.workers for placement in placements), strict=True)
        return [set().union(*pipelines) for pipelines in pipelines_by_index]

    assert set().union(*collect_workers(0.0)) == kept
    assert min(map(len, collect_workers(REPORT_LIFETIME_S))) > len(kept)


def test_workers_stop_a_prompt_that_their_station_has_forgotten(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    stream, satellites = open_stream(cluster, create_token_ids(600), 1), cluster.nodes.satellites
    cluster.wait_until(lambda: cluster.sum_statuses("prefill_pass_total", satellites) > 20, 5)
    cluster.inject("kill", [stream.station], 0.1)
    cluster.run_for(2.5)
    assert not cluster.sum_statuses("pass_count", satellites)


def test_worker_that_returns_to_a_layer_copies_the_newer_rows(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS)
    start_time, original_workers, place_job = cluster.now, [], WorkerChooser.place_job

    def move_workers(chooser, requirements, origin, workers, may_switch):
        """Move each worker to an adjacent plane from 1 s to 3 s."""
        if not workers:
            return place_job(chooser, requirements, origin, workers, may_switch)
        original_workers.append(workers)
        offset = 8 if 1 < cluster.now - start_time < 3 else 0
        return tuple(
            tuple(worker - offset if worker >= offset else worker + offset for worker in pipeline)
            for pipeline in original_workers[0]
        ), 1.0

    monkeypatch.setattr(WorkerChooser, "place_job", move_workers)
    open_stream(cluster, create_token_ids(280), 1).check_reply()
    assert len(set(original_workers)) == 2 and original_workers[-1] == original_workers[0]
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


def test_loss_of_a_replaced_worker_repeats_no_finished_chunk(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS)
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(150), 1)
    cluster.wait_until(lambda: any(report.row_count > 30 for report in reports), 30)
    cluster.run_for(0.1)
    (workers,) = chains[0].request.prefill.workers
    unused = set(cluster.nodes.satellites).difference(workers)
    moved = tuple(min(key for key in unused if key % 16 == worker % 16) for worker in workers)
    monkeypatch.setattr(WorkerChooser, "place_job", lambda *_: ((moved,), 1.0))
    cluster.run_for(1)
    cluster.inject("kill", [workers[0]])
    neighbor = workers[0] ^ 1
    cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, workers[0], NeighborProbe(0))
    chunks = record_messages(monkeypatch, PrefillChunk)
    stream.check_reply()
    assert any(chain.request.prefill.losses for chain in chains if isinstance(chain.request, HoldRows))
    assert min(chunk.end_position for chunk in chunks) > 30


class DisplacedPrompt:
    """A long prompt that is placed after shorter ones, which differ in each review."""

    def __init__(self, checkpoint):
        cluster = start_mesh(checkpoint, None, *BANDS)
        plans = dict(enumerate(cluster.get_current_plan()))
        self.scheduler = BandScheduler(cluster.context, plans, (), Random(0), 0.0)
        self.layer_count = cluster.context.model.shape.layer_count
        self.satellites, self.random, self.workers = list(cluster.nodes.satellites), Random(0), ()
        self.review_workers(0)

    def review_workers(self, finished_count, full_satellites=()):
        """Return the (pipeline, index) of each worker that the review has replaced."""
        chooser, previous = self.scheduler._prefill._chooser, self.workers
        chooser.reset_reservation_table(2 * list(full_satellites), 2 * len(full_satellites) * [0.0])
        for key in range(1, 4):
            short = StreamRequirements(key, 501, 512, 500, 0, -1, False, None, None, "")
            chooser.place_job(short, self.random.choice(self.satellites), (), True)
        counts = (finished_count,) * self.layer_count
        long = StreamRequirements(0, 601, 640, 600 - finished_count, 0, -1, False, None, None, "", counts)
        self.workers = chooser.place_job(long, 0, previous, True)[0]
        return [
            (pipeline, index)
            for pipeline, workers in enumerate(previous)
            for index, worker in enumerate(workers)
            if worker != self.workers[pipeline][index]
        ]


def test_worker_is_replaced_by_choice_once_per_doubling_of_its_rows(tiny_model):
    prompt = DisplacedPrompt(tiny_model)
    for first_count in (250, 500):
        counts = range(first_count, first_count + 90)
        replaced = Counter(stop for count in counts for stop in prompt.review_workers(count))
        assert max(replaced.values()) == 1


def test_worker_that_cannot_continue_is_replaced_without_progress(tiny_model):
    prompt = DisplacedPrompt(tiny_model)
    for _ in range(3):
        assert (0, 0) in prompt.review_workers(100, [prompt.workers[0][0]])
    prompt.scheduler.view.record_suspects([prompt.workers[0][0]], 0.0)
    assert (0, 0) in prompt.review_workers(100)
