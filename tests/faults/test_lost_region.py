"""The scheduler's knowledge of a lost region, and the workload's selector for one."""

from random import Random

import numpy as np
import pytest

from orbitmesh.bench.fault_targets import list_exposed_streams, resolve_fault
from orbitmesh.bench.workload import ScheduledFault
from orbitmesh.emulation.faults import Fault
from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.protocol.link_messages import NeighborProbe, OutageNotice
from orbitmesh.protocol.scheduler_messages import Placements
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.bands.scheduler.silent_regions import SilentRegions
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import STRIP_SHELL, start_mesh

RINGS = ("service.ring_direction=across_planes", "service.ring_count=2")
SLOT_COUNT = 32


def kill_slots(cluster, slots):
    """Kill the satellites of slots in every plane, and make one live neighbor send to them."""
    slots = [slot % SLOT_COUNT for slot in slots]
    region = {node for node in cluster.nodes.satellites if node % SLOT_COUNT in slots}
    cluster.inject_fault(Fault(action="kill", nodes=list(map(cluster.nodes.get_name, region)), duration_s=14))
    neighbor = (slots[0] - 1) % SLOT_COUNT
    network = cluster.get_node(neighbor).network
    cluster.call_node(neighbor, network.send, slots[0], NeighborProbe(0))
    return region


def get_gateway_slot(cluster, station_index):
    return (
        cluster.get_node(cluster.nodes.stations[station_index]).network.list_usable_neighbors()[0]
        % SLOT_COUNT
    )


def test_interior_with_a_ground_link_is_lost_and_stays_so_when_a_link_into_it_returns(
    tiny_model, monkeypatch
):
    cluster = start_mesh(tiny_model, None, *STRIP_SHELL, *RINGS)
    slots = [(get_gateway_slot(cluster, 0) + offset) % SLOT_COUNT for offset in range(-4, 5)]
    link = [cluster.nodes.get_name(SLOT_COUNT + slot % SLOT_COUNT) for slot in (slots[0] - 1, slots[0])]
    cluster.inject_fault(Fault(action="cut", links=[link], duration_s=7))
    region = kill_slots(cluster, slots)
    cluster.run_until(cluster.now + 5)
    messages, notices = (record_messages(monkeypatch, kind) for kind in (Placements, OutageNotice))
    cluster.run_until(cluster.now + 8)
    assert {notice.satellites for notice in notices} == {frozenset(region)}
    assert {message.lost_satellites for message in messages} == {frozenset(region)}
    cluster.wait_until(lambda: not messages[-1].lost_satellites, 5)


def test_idle_component_between_two_lost_rings_is_never_lost(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *STRIP_SHELL, *RINGS)
    slot, messages = get_gateway_slot(cluster, 0), record_messages(monkeypatch, Placements)
    rings = kill_slots(cluster, [slot - 4]) | kill_slots(cluster, [slot + 4])
    cluster.run_until(cluster.now + 8)
    assert set().union(*(message.lost_satellites for message in messages)) == rings


def test_interior_is_found_and_kept_despite_missing_reports():
    plan = ContactPlan(load_scenario("lumara"))
    rings = [{node for node in range(1056) if node % SLOT_COUNT == slot} for slot in range(4)]
    inner, edge = rings[1] | rings[2], rings[0] | rings[3]
    gap = next(
        key for key in sorted(rings[0]) if len(edge.intersection(plan.get_scheduled_neighbors(key, 0))) == 2
    )
    regions = SilentRegions(plan)

    def find_interior(silent, start_time):
        delays = np.where(np.isin(plan.links, list(silent)).any(axis=1), np.inf, plan.get_link_delays(0))
        reporters = [key + (1 if key in rings[3] else SLOT_COUNT - 1) for key in silent]
        for time in np.arange(start_time, start_time + 4, 0.5):
            interior = regions.find_interior(reporters, frozenset(silent), delays, time)
        return interior

    assert find_interior(edge - {gap}, 0) == inner
    assert find_interior({key for key in edge if key // SLOT_COUNT % 4 == 0} | rings[3], 4) >= inner
    assert find_interior(rings[3], 8) >= inner
    regions.record_report(min(rings[1]))
    assert find_interior(rings[3], 12) >= rings[2]
    for key in rings[2]:
        regions.record_report(key)
    assert not find_interior(rings[3], 16)


def test_region_selector_takes_adjacent_bands_with_a_decoding_stream(tiny_model):
    cluster = start_mesh(tiny_model, None, *STRIP_SHELL, *RINGS)
    stream = open_stream(cluster, create_token_ids(5), 50, station_index=2)
    stream.wait_for_tokens(2)
    arguments = cluster.context.scenario, cluster.get_status(), Random(0), cluster.get_lane_plans()
    fault = resolve_fault(ScheduledFault(at_s=0, action="kill", select="region", count=2), *arguments)
    region = set(map(cluster.nodes.get_id, fault.nodes))
    slots = sorted({node % SLOT_COUNT for node in region})
    assert len(region) == 16 and slots == list(range(slots[0], slots[0] + 4))
    assert stream.get_satellites() <= region
    assert list_exposed_streams(fault, *arguments[:2]) == [stream.stream_id[:8]]
    with pytest.raises(UsageError, match="count = 17, and the cluster has 16 bands"):
        resolve_fault(ScheduledFault(at_s=0, action="kill", select="region", count=17), *arguments)
