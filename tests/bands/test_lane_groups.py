"""The groups and fallbacks that the scheduler gives adjacent lanes, and their revision after a failure."""

import pytest

from orbitmesh.protocol.decode_messages import Lane
from orbitmesh.protocol.link_messages import LinkReport
from orbitmesh.protocol.scheduler_messages import Placement, StreamRequirements
from orbitmesh.station.bands.scheduler.band_lanes import BandLanes
from orbitmesh.station.bands.scheduler.stream_mover import StreamMover
from tests.bands.test_seating import SchedulerDriver
from tests.support.mesh_cluster import PAIR_PRICE


class BandDriver(SchedulerDriver):
    """One open band, with a stream on a pair in each of base_indexes. Those in waiting_keys do not decode."""

    def __init__(self, checkpoint, base_indexes, waiting_keys=()):
        super().__init__(checkpoint, f"service.spare_price={PAIR_PRICE}", closed_bands=range(1, 8))
        self.rings = self.scheduler.view.members[0].tolist()
        self.scheduler._allocator._pricings["board_price"] = PAIR_PRICE
        self._streams = [
            self._create_stream(key, index, key in waiting_keys) for key, index in enumerate(base_indexes)
        ]

    def _create_stream(self, key, base_index, is_waiting):
        groups = tuple(tuple(ring[base_index : base_index + 2]) for ring in self.rings)
        holders = tuple(tuple(ring[max(base_index - 1, 0) : base_index + 3]) for ring in self.rings)
        placement = Placement(Lane(key, 0, groups, ((), ()), (0, 0)), holders, (), 0, True)
        ready_holders = None if is_waiting else holders[0] + holders[1]
        return StreamRequirements(key, 20, 60, 0, 0, -1, False, ready_holders, placement, "key")

    def fail_links(self, *link_indexes):
        """Fail those links of the first ring, and return the streams' placements."""
        for index in link_indexes:
            satellite, neighbor = self.rings[0][index : index + 2]
            now = self.cluster.now
            self.scheduler.record_links(LinkReport(satellite, now, (neighbor,), ()), now)
        placements = self.place_streams(self._streams)
        return [placements[stream.key] for stream in self._streams]


@pytest.fixture
def fixed_base_indexes(monkeypatch):
    monkeypatch.setattr(BandLanes, "update_base_indexes", lambda _: None)
    monkeypatch.setattr(StreamMover, "_try_move", lambda *_: False)


@pytest.mark.usefixtures("fixed_base_indexes")
def test_decoding_lane_slides_onto_a_waiting_lane_instead_of_taking_a_detour(tiny_model):
    driver = BandDriver(tiny_model, [0, 2], waiting_keys={1})
    decoding, waiting = driver.fail_links(0, 3)
    assert decoding.lane.groups[0] == tuple(driver.rings[0][1:3])
    assert not decoding.has_detour and (waiting.has_detour or not waiting.is_vacant)


@pytest.mark.usefixtures("fixed_base_indexes")
@pytest.mark.parametrize("is_waiting", [False, True])
def test_lane_at_the_end_of_the_ring_blocks_a_fallback_only_if_it_decodes(tiny_model, is_waiting):
    driver = BandDriver(tiny_model, [0, 2], waiting_keys={0} if is_waiting else ())
    _, placement = driver.fail_links()
    assert (tuple(driver.rings[0][1:3]) in placement.lane.fallbacks[0]) == is_waiting


@pytest.mark.usefixtures("fixed_base_indexes")
def test_lane_on_a_detour_has_no_fallback_that_displaces_another(tiny_model):
    driver = BandDriver(tiny_model, [0, 2])
    placement = next(item for item in driver.fail_links(0, 3) if item.has_detour)
    assert placement.lane.fallbacks[0] == (placement.lane.groups[0],)


def test_lane_leaves_a_column_between_itself_and_the_end_of_the_ring(tiny_model):
    driver = BandDriver(tiny_model, [0])
    (placement,) = driver.fail_links()
    assert placement.lane.groups[0] == tuple(driver.rings[0][1:3])


@pytest.mark.usefixtures("fixed_base_indexes")
def test_failure_in_a_group_revises_every_lane_of_the_band(tiny_model):
    """A pass of the unchanged lane may have slid, and only a new route ends that."""
    driver = BandDriver(tiny_model, [1, 4])
    _, first = driver.fail_links()
    _, second = driver.fail_links(6)
    _, third = driver.fail_links(1)
    assert first.lane.groups == third.lane.groups
    assert first.lane.revision == second.lane.revision < third.lane.revision
