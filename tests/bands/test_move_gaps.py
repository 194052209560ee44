"""A stream that moves to an occupied lane costs one of the two streams at most a stage's time."""

from random import Random
from statistics import median

import numpy as np

from orbitmesh.station.bands.scheduler.band_lanes import BandLanes
from orbitmesh.station.bands.scheduler.lane_search import ANY_BASE_INDEX
from orbitmesh.station.bands.scheduler.stream_mover import StreamMover
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import PAIR_PRICE, SLICED_BANDS, start_mesh

MOVE_COUNT = 8


def test_move_into_an_occupied_lane_lengthens_no_gap_by_a_whole_token(tiny_model, monkeypatch):
    find_slot, move_streams, state = BandLanes.find_slot, StreamMover.move_streams, {}

    def find_chosen_slot(band, stream, column_costs, may_detour):
        """Offer only a free slot if state["joins"], and otherwise only new lanes."""
        lanes = [index for index, lane in enumerate(band.lanes) if stream not in lane.streams]
        if state["joins"]:
            return (0.0, lanes[0], ANY_BASE_INDEX) if lanes else (np.inf, 0, ANY_BASE_INDEX)
        return (
            (np.inf, 0, ANY_BASE_INDEX) if band.lanes else find_slot(band, stream, column_costs, may_detour)
        )

    def move_last_stream(mover, streams, stale_bands, now):
        if state.pop("moves", False):
            assert mover._allocator.assign_lane(streams[-1], np.inf)
        return move_streams(mover, streams, stale_bands, now)

    monkeypatch.setattr(BandLanes, "find_slot", find_chosen_slot)
    monkeypatch.setattr(StreamMover, "move_streams", move_last_stream)
    monkeypatch.setattr(StreamMover, "review_band", lambda *_: iter(()))
    overrides = (*SLICED_BANDS, "board.gflops=2", f"service.spare_price={PAIR_PRICE}")
    cluster, random, ratios = start_mesh(tiny_model, None, *overrides), Random(0), []
    for seed in range(MOVE_COUNT):
        state["joins"], streams = False, []
        for _ in range(2):
            streams.append(open_stream(cluster, create_token_ids(3, 2 * seed + len(streams)), 24))
            streams[-1].wait_for_tokens(1)
            cluster.run_for(random.uniform(0, 0.3))
        state.update(joins=True, moves=True)
        for stream in streams:
            stream.check_reply()
        gaps_s = [gap for stream in streams for gap in np.diff(stream.times)]
        ratios.append(max(gaps_s) / median(gaps_s))
    assert cluster.sum_statuses("stream_migration_total", cluster.nodes.stations) == MOVE_COUNT
    assert max(ratios) < 1.75, ratios  # With only four layers, the head lengthens each stage.
