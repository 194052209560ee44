"""A stream that has its rows does not wait for a seat that a failed link blocks."""

import itertools
from random import Random

from orbitmesh.protocol.band_messages import LinkReport, StationRequirements, StreamRequirements
from orbitmesh.station.bands.scheduler import BandScheduler
from tests.support.mesh_cluster import BANDS, start_mesh


def count_moved_streams(checkpoint, stream_count):
    """Seat the streams in band 0, then open the other bands and fail every link of its first ring."""
    cluster = start_mesh(checkpoint, None, *BANDS)
    plans, station = dict(enumerate(cluster.get_current_plan())), cluster.nodes.stations[0]
    closed_bands = set(plans) - {0}
    scheduler = BandScheduler(cluster.context, plans, closed_bands, Random(0), 0.0)
    streams = [
        StreamRequirements(key, 20, 64, 0, 0, -1, False, None, None, "") for key in range(stream_count)
    ]
    scheduler.record_requirements(station, StationRequirements(streams, ()), 0.0)
    list(scheduler.schedule(0.0))
    assert len(scheduler.get_placements(station)) == stream_count
    closed_bands.clear()
    for satellite, neighbor in itertools.pairwise(scheduler.view.members[0, 0].tolist()):
        scheduler.record_links(LinkReport(satellite, 0.1, (neighbor,), ()), 0.1)
    for now in (0.1, 0.2, 0.3, 0.4):
        list(scheduler.schedule(now))
    return sum(placement.lane.band != 0 for placement in scheduler.get_placements(station).values())


def test_stream_with_rows_leaves_a_lane_without_a_link(tiny_model):
    assert count_moved_streams(tiny_model, 1) == 1


def test_further_streams_wait_until_the_moved_ones_decode(tiny_model):
    assert count_moved_streams(tiny_model, 7) == 4
