"""`orbitmesh bench`: run a workload against real processes."""

from contextlib import ExitStack
from typing import Annotated

import typer

from orbitmesh.cli import options, workload_options
from orbitmesh.cli.scenario_choice import choose_scenario
from orbitmesh.errors import UsageError


def register_commands(app: typer.Typer) -> None:
    app.command("bench")(run_benchmark)


def run_benchmark(
    scenario_name: options.ScenarioArgument = None,
    workload_name: workload_options.WorkloadOption = "chat",
    url: Annotated[
        str | None, typer.Option("--url", help="The admin URL of a running cluster to use instead.")
    ] = None,
    sessions: workload_options.SessionsOption = None,
    duration_s: workload_options.DurationOption = None,
    seed: workload_options.SeedOption = None,
    topic_drift_s: workload_options.TopicDriftOption = None,
    return_trace: workload_options.ReturnTraceOption = False,
    placements: workload_options.PlacementsOption = None,
    overrides: options.SetOption = None,
    model: options.ModelOption = None,
    store: Annotated[str | None, typer.Option("--store", help="As for `orbitmesh up`.")] = None,
    api_key: workload_options.ApiKeyOption = None,
    output_directory: workload_options.OutputDirectoryOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Start a cluster, run a workload, verify every token, and write a report and the client history."""
    from orbitmesh.bench.cluster import start_cluster
    from orbitmesh.bench.fault_targets import validate_fault_targets
    from orbitmesh.bench.http_run import run_http_workload
    from orbitmesh.bench.progress import show_progress
    from orbitmesh.bench.results import Results
    from orbitmesh.bench.workload import load_workload, override_workload
    from orbitmesh.runtime.ports import find_free_ports
    from orbitmesh.scenario.loading import load_scenario

    for option, value in {"--set": overrides, "--placement": placements, "--store": store}.items():
        if url and value:
            raise UsageError(
                f"{option} {value} cannot change the cluster at --url; pass it to `orbitmesh up`"
            )
    placements = workload_options.validate_placements(placements)
    scenario_name = choose_scenario(scenario_name, None if url else model)
    scenario = load_scenario(scenario_name, overrides or ())
    workload = override_workload(
        load_workload(workload_name), sessions, duration_s, seed, topic_drift_s, return_trace
    )
    if url is None:
        validate_fault_targets(workload, scenario)
    arguments = [scenario_name, *(f"--set={override}" for override in overrides or ())]
    arguments += [
        f"--{option}={value}" for option, value in {"model": model, "store": store}.items() if value
    ]
    results = Results(output_directory, len(placements))
    for placement in placements:
        history_path = results.get_history_path(placement)
        with ExitStack() as stack:
            admin_url = url
            if admin_url is None:
                admin_port = find_free_ports(len(scenario.ground.stations) + 1)
                log_path = results.directory / f"cluster-{placement}.log"
                cluster = start_cluster(
                    [*arguments, f"--placement={placement}"], admin_port + 1, admin_port, log_path, api_key
                )
                admin_url = stack.enter_context(cluster).admin_url
            report_progress = stack.enter_context(show_progress(workload.duration_s))
            run_http_workload(admin_url, workload, history_path, report_progress, api_key, model)
        results.add_history(history_path)
    results.print_summary(as_json)
    raise typer.Exit(0 if results.has_passed else 1)
