"""Link failures cut off a prefill worker for one snapshot, as they often do near a pole."""

import pytest

from orbitmesh.protocol.holder_messages import RowsHeld, WorkerChain
from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.protocol.link_messages import LinkReport, NeighborProbe
from orbitmesh.protocol.prefill_messages import PrefillChunk, list_owners
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.satellite.kv.kv_cache import KvCache
from orbitmesh.station.bands.prefill import job as prefill_job
from tests.support.mesh_client import (
    create_token_ids,
    delay_messages,
    filter_messages,
    open_stream,
    record_messages,
)
from tests.support.mesh_cluster import BANDS, start_mesh
from tests.support.pipelines import (
    count_jobs,
    get_owner,
    ignore_lane_rows,
    list_plans,
    move_layer,
    override_workers,
)

SNAPSHOT_S = 10
RECOVERY_TIMEOUT_S = 13


def isolate_worker(cluster, worker):
    """A neighbor's probe finds the silence at once, as both ends of a failed link do."""
    cluster.inject("isolate", [worker], SNAPSHOT_S)
    neighbor = worker ^ 1
    cluster.call_node(neighbor, cluster.get_node(neighbor).network.send, worker, NeighborProbe(0))


def report_worker_as_cut_off(cluster, worker):
    """At a snapshot, the scheduler briefly has some reports of the old failures and some of the new ones."""
    neighbors = tuple(cluster.context.contact_plan.get_neighbors(worker))
    report = LinkReport(worker, cluster.now, neighbors, ())
    cluster.call_node(worker, cluster.get_node(worker).network.send, cluster.nodes.stations[-1], report)


def find_unused_satellite(cluster, worker, used):
    """Return a satellite of worker's ring that is not in used."""
    return max(key for key in cluster.nodes.satellites if key % 2 == worker % 2 and key not in used)


def withhold_rows(monkeypatch, chains, layers):
    """Drop the rows that the first owners of layers send, so that the lane lacks them when those fail."""

    def should_send(network, _destination, message):
        if not isinstance(message, RowsReply):
            return True
        plans = list_plans(chains)
        owners = [plans[0].list_holders(layer)[0] for layer in layers]
        return network._environment.node_id not in owners or any(plan.lost_layers for plan in plans)

    filter_messages(monkeypatch, should_send)


def test_worker_that_is_lost_at_the_end_of_a_prefill_costs_only_its_layer(stand_in, monkeypatch):
    """The lane has not copied the rows yet. A second prefill would take over 8.5 s."""
    cluster = start_mesh(stand_in, None, *BANDS, "board.gflops=3.5")
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    withhold_rows(monkeypatch, chains, [5])
    stream = open_stream(cluster, create_token_ids(121), 1)
    cluster.wait_until(lambda: any(report.row_count == 120 for report in reports), 60)
    isolate_worker(cluster, get_owner(chains, 5))
    stream.check_reply()
    assert any(5 in plan.lost_layers for plan in list_plans(chains))
    assert len({chain.request.run_id for chain in chains}) == 1


def test_lost_layer_that_an_earlier_worker_finished_needs_no_restart(stand_in, monkeypatch):
    """The owner of layer 0 is replaced after it has finished."""
    cluster = start_mesh(stand_in, None, *BANDS)
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(25), 1)
    cluster.wait_until(lambda: any(report.position == 24 for report in reports), 30)
    workers = list_plans(chains)[-1].workers
    replacement = find_unused_satellite(cluster, workers[1], workers)

    def choose_workers(prefill, _placement):
        is_lost = replacement in prefill._services.lost_satellites
        return workers if is_lost else move_layer(workers, 0, replacement)

    override_workers(monkeypatch, choose_workers)
    cluster.wait_until(lambda: get_owner(chains, 0) == replacement, 2)
    isolate_worker(cluster, replacement)
    stream.check_reply()
    assert any(0 in plan.lost_layers for plan in list_plans(chains))
    assert not cluster.sum_statuses("restart_total", cluster.nodes.stations)


@pytest.mark.parametrize("copies_lane_rows", [False, True])
def test_lost_layer_precedes_other_prompts_on_its_new_worker(tiny_model, monkeypatch, copies_lane_rows):
    """With a third of that board, its 100 finished positions would take over 8.5 s."""
    if not copies_lane_rows:
        ignore_lane_rows(monkeypatch)
    cluster = start_mesh(tiny_model, None, *BANDS)
    reports, pipelines = record_messages(monkeypatch, PrefillProgress), []

    def share_worker(prefill, placement):
        """Layer 2 of the later prompts has one worker, which also replaces that of the first prompt."""
        pipelines.append(placement.workers)
        owner = list_owners(pipelines[0])[2]
        if len(prefill._owner.token_ids) == 128 and owner not in prefill._services.lost_satellites:
            return pipelines[0]
        return move_layer(placement.workers, 2, find_unused_satellite(cluster, owner, pipelines[0]))

    override_workers(monkeypatch, share_worker)
    stream = open_stream(cluster, create_token_ids(128), 1)
    cluster.run_for(2)
    others = [open_stream(cluster, create_token_ids(150, seed), 1) for seed in (1, 2, 3)]
    cluster.wait_until(lambda: any(report.row_count > 100 for report in reports), 30)
    isolate_worker(cluster, list_owners(pipelines[0])[2])
    for item in (stream, *others):
        item.check_reply()


def test_last_report_of_a_dropped_worker_does_not_end_its_layers_rebuild(tiny_model, monkeypatch):
    """The worker is alive, and its last report arrives after its replacement has started."""
    cluster = start_mesh(tiny_model, None, *BANDS)
    chunks, chains = record_messages(monkeypatch, PrefillChunk), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(101), 1)
    cluster.wait_until(lambda: any(chunk.end_position == 100 and chunk.task > 4 + 2 for chunk in chunks), 30)
    delay_messages(monkeypatch, cluster, PrefillProgress, 0.6)
    report_worker_as_cut_off(cluster, get_owner(chains, 2))
    stream.check_reply()
    assert any(2 in plan.lost_layers for plan in list_plans(chains))
    assert count_jobs(chains) == 1


def test_only_a_holders_last_report_ends_a_layers_rebuild(tiny_model, monkeypatch):
    cluster, jobs = start_mesh(tiny_model, None, *BANDS), []
    renew_leases = prefill_job.PrefillJob.renew_leases

    def record_job(job, now):
        jobs.append(job)
        renew_leases(job, now)

    monkeypatch.setattr(prefill_job.PrefillJob, "renew_leases", record_job)
    chains = record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(101), 1)
    cluster.wait_until(lambda: jobs and chains, 5)
    job, dropped_owner = jobs[0], get_owner(chains, 2)
    workers = list_plans(chains)[-1].workers
    successor = find_unused_satellite(cluster, dropped_owner, workers)
    new_workers = tuple(successor if worker == dropped_owner else worker for worker in workers)
    cluster.call_node(stream.station, job.replace_workers, new_workers, {dropped_owner})
    job.record_progress(dropped_owner, 2, 100)
    assert job.list_finished_counts()[2] == 0
    job.record_progress(successor, 2, 100)
    assert job.list_finished_counts()[2] == 100


@pytest.mark.parametrize("copy_s", [0, 0.5])
@pytest.mark.parametrize("copies_lane_rows", [False, True])
def test_lost_earlier_worker_costs_only_the_rows_that_were_not_copied(
    tiny_model, monkeypatch, copy_s, copies_lane_rows
):
    """The owner also makes the layer's rows, so no other worker can send them again."""
    if not copies_lane_rows:
        ignore_lane_rows(monkeypatch)
    cluster, moves = start_mesh(tiny_model, None, *BANDS), []
    override_workers(
        monkeypatch,
        lambda _, item: moves[0] if moves else move_layer(item.workers, 2, list_owners(item.workers)[2]),
    )
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(141), 1)
    cluster.wait_until(lambda: any(report.row_count > 60 for report in reports), 30)
    plan = list_plans(chains)[-1]
    owner = get_owner(chains, 2)
    successor = find_unused_satellite(cluster, owner, plan.workers)
    new_workers = move_layer(plan.workers, 2, successor)
    moves.append(new_workers)
    cluster.wait_until(lambda: list_plans(chains)[-1].workers == new_workers, 2)
    cluster.run_for(copy_s)
    isolate_worker(cluster, owner)
    stream.check_reply()
    assert list_plans(chains)[-1].losses and count_jobs(chains) == 1
    position_count = plan.chunk_size * cluster.get_node(successor).get_status()["prefill_pass_total"]
    assert (position_count < 140) == (copy_s > 0)


def test_recomputation_of_a_cached_prefix_is_progress(stand_in, monkeypatch):
    """The last layer cannot copy the prefix. The second job's first chunk needs 11 s to reach that layer."""
    cluster, token_ids = start_mesh(stand_in, None, *BANDS), create_token_ids(20)
    open_stream(cluster, token_ids[:17], 1).check_reply()
    monkeypatch.setattr(prefill_job, "choose_chunk_size", lambda *_: 12)
    monkeypatch.setattr(KvCache, "share_rows", lambda *_: None)  # That layer's owner has the prefix's page.
    chains = record_messages(monkeypatch, WorkerChain)
    filter_messages(
        monkeypatch,
        lambda _network, destination, message: (
            not (
                isinstance(message, RowsReply)
                and count_jobs(chains) == 1
                and destination == get_owner(chains, -1)
            )
        ),
    )
    open_stream(cluster, token_ids, 1).check_reply()
    assert list_plans(chains)[0].start_position > list_plans(chains)[-1].start_position == 0


@pytest.mark.parametrize(("token_count", "position"), [(41, 0), (41, 21), (41, 39), (201, 100)])
def test_lost_chunk_is_sent_again(tiny_model, monkeypatch, token_count, position):
    """It is the first that is sent after the attention of layer 1."""
    cluster, chains, attempts = start_mesh(tiny_model, None, *BANDS), [], []

    def should_send(_network, _destination, message):
        if isinstance(message, WorkerChain):
            chains.append(message)
        if isinstance(message, PrefillChunk) and message.position == position and message.task == 7:
            attempts.append(message)
            return len(attempts) > 1
        return True

    filter_messages(monkeypatch, should_send)
    open_stream(cluster, create_token_ids(token_count), 1).check_reply()
    assert len(attempts) == 2 and count_jobs(chains) == 1


@pytest.mark.parametrize("copies_lane_rows", [False, True])
def test_lost_layer_computes_only_the_rows_of_finished_positions(tiny_model, monkeypatch, copies_lane_rows):
    """The whole layer would take over 9 s for them."""
    if not copies_lane_rows:
        ignore_lane_rows(monkeypatch)
    cluster = start_mesh(tiny_model, None, *BANDS, "board.gflops=1.8")
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(121), 1)
    cluster.wait_until(lambda: any(report.row_count > 90 for report in reports), 30)
    isolate_worker(cluster, get_owner(chains, 2))
    stream.check_reply()
    assert count_jobs(chains) == 1


@pytest.mark.parametrize("copies_lane_rows", [False, True])
def test_layer_after_a_rebuilt_one_can_be_lost_too(tiny_model, monkeypatch, copies_lane_rows):
    """Its input is the part of the first rebuild that was deferred."""
    if not copies_lane_rows:
        ignore_lane_rows(monkeypatch)
    cluster = start_mesh(tiny_model, None, *BANDS)
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(301), 1)
    cluster.wait_until(lambda: any(report.row_count > 30 for report in reports), 30)
    for layer in (2, 3):
        isolate_worker(cluster, get_owner(chains, layer))
        cluster.run_for(2)
        assert layer in list_plans(chains)[-1].lost_layers
    stream.check_reply()
    assert count_jobs(chains) == 1


def test_lost_worker_that_was_the_lanes_only_complete_holder_costs_only_its_layer(tiny_model, monkeypatch):
    cluster, members = start_mesh(tiny_model, None, *BANDS), []

    def place_on_member(prefill, placement):
        """Layer 0 is on a member of the lane."""
        members.append(placement.lane.groups[0][0])
        is_lost = members[0] in prefill._services.lost_satellites
        return placement.workers if is_lost else move_layer(placement.workers, 0, members[0])

    override_workers(monkeypatch, place_on_member)
    replies, chains = record_messages(monkeypatch, RowsHeld), record_messages(monkeypatch, WorkerChain)
    filter_messages(
        monkeypatch,
        lambda network, _, message: not (isinstance(message, RowsReply) and network._node_id == members[0]),
    )
    stream = open_stream(cluster, create_token_ids(41), 1)
    cluster.wait_until(lambda: any(reply.row_count == 40 for reply in replies), 30)
    cluster.run_for(0.3)
    isolate_worker(cluster, members[0])
    stream.check_reply()
    assert count_jobs(chains) == 1


def drop_chunks(checkpoint, monkeypatch, token_count, layer):
    """Drop the chunks to a worker of layer for 1 s. Return (cluster, stream, chains, worker)."""
    cluster = start_mesh(checkpoint, None, *BANDS, "board.gflops=3.5")
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(token_count), 1)
    cluster.wait_until(lambda: any(report.row_count > 30 for report in reports), 30)
    workers, end_time = list_plans(chains)[-1].workers, cluster.now + 1
    worker = get_owner(chains, layer)
    override_workers(monkeypatch, lambda *_: workers)
    filter_messages(
        monkeypatch,
        lambda _network, destination, message: (
            not (isinstance(message, PrefillChunk) and destination == worker and cluster.now < end_time)
        ),
    )
    cluster.run_until(end_time)
    return cluster, stream, chains, worker


@pytest.mark.parametrize(("token_count", "layer"), [(121, 0), (121, 2), (121, 3), (201, 2)])
def test_worker_that_restarts_undetected_costs_only_its_layer(tiny_model, monkeypatch, token_count, layer):
    """The dropped chunks represent its queue."""
    cluster, stream, chains, worker = drop_chunks(tiny_model, monkeypatch, token_count, layer)
    cluster.inject("kill", [worker], 0.2)
    stream.wait_for_end(RECOVERY_TIMEOUT_S)
    stream.check_reply()
    assert count_jobs(chains) == 1


def test_consecutive_lost_chunks_are_sent_again_together(tiny_model, monkeypatch):
    _, stream, _, _ = drop_chunks(tiny_model, monkeypatch, 201, 2)
    stream.wait_for_end(RECOVERY_TIMEOUT_S)
    stream.check_reply()


def test_late_reports_cause_no_duplicate_chunk(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS, "board.gflops=3.5")
    chunks, chains = record_messages(monkeypatch, PrefillChunk), record_messages(monkeypatch, WorkerChain)
    delay_messages(monkeypatch, cluster, PrefillProgress, 3)
    open_stream(cluster, create_token_ids(201), 1).check_reply()
    assert any(plan.awaited_position >= 0 for plan in list_plans(chains))
    assert len(chunks) == len({(chunk.position, chunk.task) for chunk in chunks})


@pytest.mark.parametrize("layers", [(2,), (5, 9)])
def test_finished_worker_that_restarts_undetected_costs_only_its_layer(stand_in, monkeypatch, layers):
    """The later layers keep reporting, and the prefill ends before the first lease renewal."""
    cluster = start_mesh(stand_in, None, *BANDS, "board.gflops=7.28")
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    withhold_rows(monkeypatch, chains, layers)
    stream = open_stream(cluster, create_token_ids(151), 1)
    cluster.wait_until(lambda: any(item.position == 150 and item.step > 2 * 10 for item in reports), 30)
    cluster.inject("kill", [get_owner(chains, layer) for layer in layers], 0.2)
    stream.check_reply()
    assert count_jobs(chains) == 1
    assert any(set(layers) == set(plan.lost_layers) for plan in list_plans(chains))
