"""Link failures cut off a prefill worker for one snapshot, as they often do near a pole."""

from orbitmesh.protocol.band_messages import HoldRows, NeighborProbe, WorkerChain
from orbitmesh.protocol.data_messages import PrefillProgress
from orbitmesh.station.bands.worker_choice import WorkerChooser
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh

SNAPSHOT_S = 10


def isolate_worker(cluster, worker):
    """A neighbor's probe finds the silence at once, as both ends of a failed link do."""
    cluster.inject("isolate", [worker], SNAPSHOT_S)
    neighbor = worker ^ 1
    cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, worker, NeighborProbe(0))


def list_plans(chains):
    return [chain.request.prefill for chain in chains if isinstance(chain.request, HoldRows)]


def find_unused_satellite(cluster, worker, used):
    """Return a satellite of worker's ring that is not in used."""
    return max(key for key in cluster.nodes.satellites if key % 2 == worker % 2 and key not in used)


def test_worker_that_is_lost_at_the_end_of_a_prefill_costs_only_its_layer(stand_in, monkeypatch):
    """The lane has not copied the rows yet. A second prefill would take over 8.5 s."""
    cluster = start_mesh(stand_in, None, *BANDS, "board.gflops=3.5")
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(121), 1)
    cluster.wait_until(lambda: any(report.row_count == 120 for report in reports), 60)
    isolate_worker(cluster, list_plans(chains)[-1].workers[0][2 * 5])
    stream.check_reply()
    assert any(5 in plan.lost_layers for plan in list_plans(chains))
    assert len({chain.request.run_id for chain in chains}) == 1


def test_lost_layer_that_an_earlier_worker_finished_needs_no_restart(stand_in, monkeypatch):
    """Layer 0 does not report, so its worker is replaced after it has finished."""
    cluster = start_mesh(stand_in, None, *BANDS)
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(25), 1)
    cluster.wait_until(lambda: any(report.position == 24 for report in reports), 30)
    (workers,) = list_plans(chains)[-1].workers
    replacement = find_unused_satellite(cluster, workers[0], workers)

    def place_job(chooser, *_):
        is_lost = replacement in chooser._view.get_lost()
        return (workers if is_lost else (replacement, *workers[1:]),), 1.0

    monkeypatch.setattr(WorkerChooser, "place_job", place_job)
    cluster.wait_until(lambda: list_plans(chains)[-1].workers[0][0] == replacement, 2)
    isolate_worker(cluster, replacement)
    stream.check_reply()
    assert any(0 in plan.lost_layers for plan in list_plans(chains))
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


def test_lost_layer_precedes_other_prompts_on_its_new_worker(tiny_model, monkeypatch):
    """With a third of that board, its 100 finished positions would take over 8.5 s."""
    cluster = start_mesh(tiny_model, None, *BANDS)
    reports, place_job, pipelines = record_messages(monkeypatch, PrefillProgress), WorkerChooser.place_job, []

    def share_worker(chooser, requirements, origin, workers, may_switch):
        """Layer 2 of the later prompts has one worker, which also replaces that of the first prompt."""
        if not workers:
            workers = place_job(chooser, requirements, origin, workers, may_switch)[0]
            pipelines.extend(workers)
        shared = find_unused_satellite(cluster, pipelines[0][4], pipelines[0])
        if requirements.context_length == 128 and pipelines[0][4] not in chooser._view.get_lost():
            return workers, 1.0
        return tuple((*pipeline[:4], shared, shared, *pipeline[6:]) for pipeline in workers), 1.0

    monkeypatch.setattr(WorkerChooser, "place_job", share_worker)
    stream = open_stream(cluster, create_token_ids(128), 1)
    cluster.run_for(2)
    others = [open_stream(cluster, create_token_ids(150, seed), 1) for seed in (1, 2, 3)]
    cluster.wait_until(lambda: any(report.row_count > 100 for report in reports), 30)
    isolate_worker(cluster, pipelines[0][4])
    for item in (stream, *others):
        item.check_reply()
