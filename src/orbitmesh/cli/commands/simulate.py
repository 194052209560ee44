"""`orbitmesh simulate`: run a workload in virtual time."""

import typer

from orbitmesh.cli.run_options import RunOptions, expand_run_options
from orbitmesh.cli.scenario_choice import choose_scenario


def register_commands(app: typer.Typer) -> None:
    app.command("simulate")(expand_run_options(run_simulation))


def run_simulation(options: RunOptions) -> None:
    """Run a workload in virtual time, verify every token and write a report. One seed gives one result."""
    from orbitmesh.bench.history import write_history
    from orbitmesh.bench.progress import show_progress
    from orbitmesh.bench.reports.results import Results
    from orbitmesh.bench.simulated_run import simulate_workload
    from orbitmesh.model.checkpoint.loading import load_checkpoint
    from orbitmesh.runtime.simulator.simulation import Simulation
    from orbitmesh.scenario.loading import load_scenario

    placements = options.list_placements()
    scenario = load_scenario(choose_scenario(options.scenario_name, options.model), options.overrides or ())
    workload = options.load_workload()
    checkpoint = load_checkpoint(options.model)
    results = Results(options.output_directory, len(placements))
    for placement in placements:
        history_path = results.get_history_path(placement)
        simulation = Simulation(scenario, checkpoint, placement, workload.seed)
        with show_progress(workload.duration_s) as report_progress:
            write_history(history_path, simulate_workload(simulation, checkpoint, workload, report_progress))
        results.add_history(history_path)
    results.print_summary(options.as_json)
    raise typer.Exit(0 if results.has_passed else 1)
