"""`orbitmesh simulate`: run a workload in virtual time."""

import typer

from orbitmesh.cli import options, workload_options
from orbitmesh.cli.scenario_choice import choose_scenario


def register_commands(app: typer.Typer) -> None:
    app.command("simulate")(run_simulation)


def run_simulation(
    scenario_name: options.ScenarioArgument = None,
    workload_name: workload_options.WorkloadOption = "chat",
    sessions: workload_options.SessionsOption = None,
    duration_s: workload_options.DurationOption = None,
    seed: workload_options.SeedOption = None,
    topic_drift_s: workload_options.TopicDriftOption = None,
    return_trace: workload_options.ReturnTraceOption = False,
    placements: workload_options.PlacementsOption = None,
    overrides: options.SetOption = None,
    model: options.ModelOption = None,
    output_directory: workload_options.OutputDirectoryOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Run a workload in virtual time, verify every token and write a report. One seed gives one result."""
    from orbitmesh.bench.history import write_history
    from orbitmesh.bench.progress import show_progress
    from orbitmesh.bench.results import Results
    from orbitmesh.bench.simulated_run import simulate_workload
    from orbitmesh.bench.workload import load_workload, override_workload
    from orbitmesh.model.checkpoint import load_checkpoint
    from orbitmesh.runtime.simulator import Simulation
    from orbitmesh.scenario.loading import load_scenario

    placements = workload_options.validate_placements(placements)
    scenario = load_scenario(choose_scenario(scenario_name, model), overrides or ())
    workload = override_workload(
        load_workload(workload_name), sessions, duration_s, seed, topic_drift_s, return_trace
    )
    checkpoint = load_checkpoint(model)
    results = Results(output_directory, len(placements))
    for placement in placements:
        history_path = results.get_history_path(placement)
        simulation = Simulation(scenario, checkpoint, placement, workload.seed)
        with show_progress(workload.duration_s) as report_progress:
            write_history(history_path, simulate_workload(simulation, checkpoint, workload, report_progress))
        results.add_history(history_path)
    results.print_summary(as_json)
    raise typer.Exit(0 if results.has_passed else 1)
