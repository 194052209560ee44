"""Link failures that used to end a stream on bands with generation_stalled (journal/bugs/303-lost-work.md).

Each test also has a case without the trigger.
"""

import pytest

from orbitmesh.protocol.holder_messages import WorkerChain
from orbitmesh.protocol.kv_messages import RowsReply
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.protocol.scheduler_messages import StationRequirements
from orbitmesh.satellite.kv.row_transfer import RowTransfers
from orbitmesh.station.bands.scheduler import scheduler_host
from orbitmesh.station.bands.scheduler.band_lanes import BandLanes
from orbitmesh.station.bands.scheduler.scheduler_host import REVIEW_INTERVAL_S
from orbitmesh.station.bands.scheduler.stream_mover import StreamMover
from tests.bands.test_blocked_seats import cut_links
from tests.faults.test_lost_workers import SNAPSHOT_S, isolate_worker
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, PAIR_PRICE, start_mesh
from tests.support.pipelines import get_owner, list_plans


def partition_satellites(cluster, satellites):
    get_neighbors = cluster.context.contact_plan.get_neighbors
    links = [(a, b) for a in sorted(satellites) for b in get_neighbors(a) if b not in satellites]
    cut_links(cluster, links, SNAPSHOT_S)


def start_prefill(checkpoint, monkeypatch, token_count):
    """Return the cluster, the stream and its WorkerChain messages, once 90 positions are finished."""
    cluster = start_mesh(checkpoint, None, *BANDS, "board.gflops=1.8")
    reports, chains = record_messages(monkeypatch, PrefillProgress), record_messages(monkeypatch, WorkerChain)
    stream = open_stream(cluster, create_token_ids(token_count), 1)
    cluster.wait_until(lambda: any(report.row_count > 90 for report in reports), 30)
    return cluster, stream, chains


@pytest.mark.parametrize("interval_s", [3, 0])
def test_workers_of_one_layer_are_lost_consecutively(tiny_model, monkeypatch, interval_s):
    """The second is the first one's replacement, which has the rows again within 3 s."""
    cluster, stream, chains = start_prefill(tiny_model, monkeypatch, 161)
    isolate_worker(cluster, get_owner(chains, 2))
    cluster.wait_until(lambda: list_plans(chains)[-1].losses, 3)
    cluster.run_for(interval_s)
    isolate_worker(cluster, get_owner(chains, 2))
    stream.check_reply()


@pytest.mark.parametrize("has_ground_link", [False, True])
def test_worker_and_its_ring_neighbor_are_partitioned(tiny_model, monkeypatch, has_ground_link):
    cluster, stream, chains = start_prefill(tiny_model, monkeypatch, 121)
    contact_plan, workers = cluster.context.contact_plan, list_plans(chains)[-1].workers
    gateways = {satellite for _, satellite, _ in contact_plan.get_ground_links(cluster.now)}
    others = set(cluster.nodes.satellites).difference(workers)
    pairs = ({worker, other} for worker in workers for other in (worker + 8, worker - 8) if other in others)
    pair = next(pair for pair in pairs if bool(pair & gateways) == has_ground_link)
    partition_satellites(cluster, pair)
    stream.check_reply()
    assert list_plans(chains)[-1].losses


@pytest.mark.parametrize("review_interval_s", [0.2, REVIEW_INTERVAL_S])
def test_partitioned_members_are_replaced_as_workers(tiny_model, monkeypatch, review_interval_s):
    """They are not silent, and the wait for their band's review counts toward the progress timeout."""
    cluster, _, chains = start_prefill(tiny_model, monkeypatch, 121)
    monkeypatch.setattr(scheduler_host, "REVIEW_INTERVAL_S", review_interval_s)
    partition_satellites(cluster, set(list_plans(chains)[-1].workers[: 4 * 2]))
    cluster.run_for(2)
    assert list_plans(chains)[-1].losses


@pytest.mark.parametrize("shift_count", [1, 2])
def test_lane_shifts_during_a_long_copy(tiny_model, monkeypatch, shift_count):
    """A copy to slow_holders takes over 14 s. The second one joins the placement at the first shift."""
    cluster = start_mesh(tiny_model, None, *BANDS, f"service.spare_price={PAIR_PRICE}")
    messages = record_messages(monkeypatch, StationRequirements)
    monkeypatch.setattr(RowTransfers, "get_window_size", lambda *_: 1)
    monkeypatch.setattr(StreamMover, "_try_move", lambda *_: False)

    def get_requirements():
        return next((item for message in reversed(messages) for item in message.streams), None)

    def delay_rows(network, destination, message):
        is_delayed = isinstance(message, RowsReply) and destination in slow_holders
        if is_delayed:
            cluster.call_at(
                cluster.now + 0.9, cluster.call_node, network._node_id, send, network, destination, message
            )
        return not is_delayed

    def is_lane_at_base_index():
        return get_requirements().placement.lane.groups[0][0] == rings[0][base_index]

    def update_base_indexes(band):
        for lane in band.lanes:
            lane.base_index, lane.spans = base_index, [(base_index, base_index + 2)] * len(lane.spans)

    base_index = 2  # The links that follow it last for the whole test.
    monkeypatch.setattr(BandLanes, "update_base_indexes", update_base_indexes)
    stream = open_stream(cluster, create_token_ids(361), 1)
    cluster.wait_until(lambda: get_requirements() and get_requirements().placement, 5)
    lane = get_requirements().placement.lane
    rings = [stage.members for stage in cluster.get_current_plan()[lane.band].stages]
    slow_holders = [rings[1][base_index + 1], rings[0][base_index + 3]]
    send = filter_messages(monkeypatch, delay_rows)
    cluster.wait_until(lambda: not get_requirements().prefill_count, 30)
    cluster.run_for(1)
    for _ in range(shift_count):
        assert not stream.tokens
        base_index += 1
        cluster.wait_until(is_lane_at_base_index, 10)
    del slow_holders[0]
    stream.check_reply()
