"""The mock of the scale benchmarks must keep speaking the satellites' protocol."""

from benchmarks.control_simulation import ControlSimulation, measure_window
from benchmarks.load_meter import LoadMeter
from orbitmesh.bench.clients.simulated_transport import SimulatedTransport
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.scenario.loading import load_scenario


def test_stations_serve_every_session_from_the_mock_without_a_restart():
    scenario = load_scenario("small", ['service.layout="bands"'])
    deployment = create_deployment(scenario, load_checkpoint(None), "mesh")
    simulation = ControlSimulation(deployment, duration_s=40)
    simulation.run_until(simulation.now + 3)
    meter = LoadMeter(SimulatedTransport(simulation), deployment, session_count=4, ramp_s=4)

    assert measure_window(simulation, meter, 20)["refused"] == 0
    row = measure_window(simulation, meter, 10)

    assert row["tokens/s"] >= 2 * row["streams"] > 0
    assert row["max gap ms"] < 1000
    stations = map(simulation.get_node, simulation.context.nodes.stations)
    assert not any(station.get_status().get("restart_total") for station in stations)
