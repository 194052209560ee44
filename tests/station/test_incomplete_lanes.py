"""A station finds the fixed lanes that lack a host of some block, and avoids them until it is back."""

import msgspec
import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.protocol.lane_messages import OpenRun
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import create_lane, start_mesh


def test_stream_leaves_a_lane_that_has_lost_an_expert(tiny_model):
    """Each lane has its experts on three hosts that are no members, so every member keeps accepting runs."""
    hosts = [(2, 3, 10), (18, 19, 26)]
    plan = tuple(
        msgspec.structs.replace(create_lane(lane), expert_hosts=((hosts[lane],) * 8,) * 4) for lane in (0, 1)
    )
    cluster = start_mesh(tiny_model, plan)
    stream = open_stream(cluster, create_token_ids(6), 30)
    stream.wait_for_tokens(5)
    satellites = stream.get_satellites()
    cluster.inject("kill", hosts[min(satellites) // 16])
    stream.check_reply()
    assert satellites.isdisjoint(stream.get_satellites())
    assert stream.get_max_gap() < 4


def test_dead_lanes_are_found_in_parallel_and_avoided_until_they_return(tiny_model, monkeypatch):
    """Lane 7 is the only intact one, and has the highest cost."""
    plan = tuple(
        msgspec.structs.replace(create_lane(lane // 4, first_slot=2 * (lane % 4)), lane=lane)
        for lane in range(8)
    )
    cluster = start_mesh(tiny_model, plan)
    chooser = cluster.get_node(cluster.nodes.stations[0])._generator._backend._chooser
    get_costs = chooser._get_entry_costs
    monkeypatch.setattr(chooser, "_get_entry_costs", lambda demand: get_costs(demand) * ([1] * 7 + [10]))
    dead_satellites = [member for lane in plan[:7] for member in lane.stages[0].members]
    is_dead = True

    def drop_message(_network, destination, _message):
        return not (is_dead and destination in dead_satellites)

    filter_messages(monkeypatch, drop_message)
    open_stream(cluster, create_token_ids(1), 3).check_reply()
    cluster.run_for(20)
    requests = record_messages(monkeypatch, OpenRun)
    open_stream(cluster, create_token_ids(1, seed=1), 3).check_reply()
    assert {request.lane for request in requests} == {7}
    is_dead = False
    cluster.run_for(6)
    open_stream(cluster, create_token_ids(1, seed=2), 3).check_reply()
    assert requests[-1].lane != 7


@pytest.mark.parametrize(("station_index", "prompt_length"), [(0, 4), (2, 30)])
def test_first_prompt_after_a_partition_finds_a_connected_lane(stand_in, station_index, prompt_length):
    """Every member replies to the station, and only the two lanes beyond plane 3 are not divided."""
    cluster = start_mesh(stand_in, None, "ground.antenna_count=12")
    links = [(f"sat-01-{slot:02}", f"sat-02-{slot:02}") for slot in range(8)]
    cluster.inject_fault(Fault(action="cut", links=links))
    open_stream(cluster, create_token_ids(prompt_length), 1, station_index).check_reply()


def test_prefill_continues_after_a_pause_of_its_first_stage(tiny_model, monkeypatch):
    """The pause begins at position 352 of 600, and ends within the progress timeout of 8.5 s."""
    plan = (create_lane(0), create_lane(1))
    cluster = start_mesh(tiny_model, plan, "board.gflops=7.28")
    requests = record_messages(monkeypatch, OpenRun)
    stream = open_stream(cluster, create_token_ids(600), 1)
    cluster.run_for(11)
    cluster.inject("pause", plan[requests[-1].lane].stages[0].members, 6.6)
    stream.wait_for_end()
    assert stream.error is None, stream.error


@pytest.mark.parametrize(("kill_time_s", "max_resume_count"), [(5, 0), (10, 1)])
def test_prefill_is_computed_again_after_the_loss_of_its_first_stage(
    tiny_model, monkeypatch, kill_time_s, max_resume_count
):
    """The positions of 5 s can be computed again within the progress timeout, so no copy may delay them."""
    plan = (create_lane(0), create_lane(1))
    cluster = start_mesh(tiny_model, plan, "board.gflops=1.82")
    requests = record_messages(monkeypatch, OpenRun)
    stream = open_stream(cluster, create_token_ids(100), 1)
    cluster.run_for(kill_time_s)
    cluster.inject("kill", plan[requests[-1].lane].stages[0].members)
    for _ in range(max_resume_count):
        stream.wait_for_end()
        stream = stream.resume(1)
    stream.check_reply()
