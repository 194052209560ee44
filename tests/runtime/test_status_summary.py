"""The summaries of GET /status and GET /metrics, compared with their full forms in the simulator."""

import pytest

from orbitmesh.emulation.faults import Fault
from orbitmesh.runtime.launcher.admin.cluster_metrics import ClusterCollector
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.loading import load_scenario

HOST_FIELDS = {"hosts": [], "store_error": None}


@pytest.fixture
def simulation(tiny_model):
    simulation = Simulation(load_scenario("small", ["links.failure_probability=0.2"]), tiny_model)
    simulation.run_until(20)
    return simulation


def collect_samples(status, is_summary):
    families = ClusterCollector(status | HOST_FIELDS, is_summary).collect()
    return {(item.name, *item.labels.values()): item.value for family in families for item in family.samples}


def test_summary_omits_only_healthy_satellites_and_links(simulation):
    simulation.inject_fault(Fault(action="kill", nodes=["sat-00-01"]))
    simulation.inject_fault(Fault(action="isolate", nodes=["sat-02-03"]))
    simulation.inject_fault(Fault(action="cut", links=[("sat-04-00", "sat-04-01")]))
    full, summary = simulation.get_status(), simulation.get_status(is_summary=True)
    names = {"sat-00-01", "sat-02-03", "sat-04-00", "sat-04-01"}
    assert summary["nodes"] == [
        node for node in full["nodes"] if node["role"] != "satellite" or node["name"] in names
    ]
    assert summary["down_links"] == [(link["a"], link["b"]) for link in full["links"] if not link["up"]]
    assert ("sat-04-00", "sat-04-01") in summary["down_links"]
    assert summary["fleet"]["link_count"] == len(full["links"])
    assert all(summary[key] == full[key] for key in full.keys() - {"nodes", "links"})
    assert len(summary["utilizations"]) == 48

    samples = collect_samples(full, is_summary=False)
    assert samples["orbitmesh:nodes", "satellite", "running"] == 46
    assert ("orbitmesh:link_sent_frames_total", "sat-05-05") in samples
    assert collect_samples(summary, is_summary=True) == {
        key: value for key, value in samples.items() if not key[-1].startswith("sat-")
    }


def test_links_follow_the_failure_draw_of_each_snapshot(simulation):
    get_id, is_failed = simulation.context.nodes.get_id, simulation._deployment.failure_draw.is_failed
    for time in (21, 29, 31):
        simulation.run_until(time)
        links = simulation.get_status()["links"]
        assert 0 < sum(link["up"] for link in links) < len(links)
        assert all(
            link["up"] != is_failed(get_id(link["a"]), get_id(link["b"]), time, time) for link in links
        )


def test_fleet_counters_continue_through_restarts(simulation):
    status = simulation.get_status()
    counts = {
        node["name"]: node["details"]["sent_frames"]
        for node in status["nodes"]
        if node["role"] == "satellite"
    }
    assert status["fleet"]["sent_frames"] == sum(counts.values()) > 0
    simulation.inject_fault(Fault(action="kill", nodes=list(counts), duration_s=1))
    assert simulation.get_status()["fleet"]["sent_frames"] == sum(counts.values())
    simulation.run_until(25)
    status = simulation.get_status()
    new_count = sum(node["details"]["sent_frames"] for node in status["nodes"] if node["role"] == "satellite")
    assert status["fleet"]["sent_frames"] == sum(counts.values()) + new_count > sum(counts.values())
