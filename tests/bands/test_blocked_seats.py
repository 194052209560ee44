"""A stream that has its rows does not wait for a seat that a failed link blocks."""

import itertools
from random import Random

from orbitmesh.protocol.band_messages import LinkReport, StationRequirements, StreamRequirements
from orbitmesh.station.bands.scheduler import BandScheduler
from tests.support.mesh_cluster import BANDS, start_mesh


def test_stream_with_rows_leaves_a_lane_without_a_link(tiny_model):
    cluster = start_mesh(tiny_model, None, *BANDS)
    scheduler = BandScheduler(
        cluster.context, dict(enumerate(cluster.get_current_plan())), (), Random(0), 0.0
    )
    station = cluster.nodes.stations[0]
    stream = StreamRequirements(1, 20, 64, 0, 0, -1, False, None, None, "")
    scheduler.record_requirements(station, StationRequirements([stream], ()), 0.0)
    scheduler.schedule(0.0)
    band = scheduler.get_placements(station)[1].lane.band
    ring = scheduler.view.members[band, 0].tolist()
    for satellite, neighbor in itertools.pairwise(ring):
        scheduler.record_links(LinkReport(satellite, 0.1, (neighbor,), ()), 0.1)
    scheduler.schedule(0.1)
    scheduler.schedule(0.2)
    assert scheduler.get_placements(station)[1].lane.band != band
