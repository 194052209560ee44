"""`orbitmesh demo`: start a cluster, show that it works, and keep serving."""

import os
import sys
from typing import Annotated

import typer

from orbitmesh.cli import options, workload_options
from orbitmesh.cli.scenario_choice import choose_scenario


def register_commands(app: typer.Typer) -> None:
    app.command("demo")(run_demo)


def run_demo(
    scenario_name: options.ScenarioArgument = None,
    port: Annotated[int, typer.Option("--port", help="Station i listens on this port plus i.")] = 8000,
    admin_port: Annotated[int, typer.Option("--admin-port", help="For the dashboard and admin API.")] = 8080,
    sessions: workload_options.SessionsOption = None,
    duration_s: workload_options.DurationOption = None,
    model: options.ModelOption = None,
    api_key: workload_options.ApiKeyOption = None,
    output_directory: workload_options.OutputDirectoryOption = None,
) -> None:
    """Start a cluster, stream and verify as many chat sessions as the host can carry, and keep serving."""
    from orbitmesh.bench.cluster import start_cluster
    from orbitmesh.bench.demo import choose_time_scale, create_demo_workload
    from orbitmesh.bench.http_run import run_http_workload
    from orbitmesh.bench.progress import show_progress
    from orbitmesh.bench.reports.results import Results
    from orbitmesh.bench.workload import override_workload
    from orbitmesh.scenario.loading import load_scenario

    core_count = len(os.sched_getaffinity(0))
    time_scale = choose_time_scale(core_count)
    workload = override_workload(create_demo_workload(core_count), sessions, duration_s)
    scenario_name = choose_scenario(scenario_name, model)
    scenario = load_scenario(scenario_name)
    results = Results(output_directory)
    print(
        f"Starting {scenario.name}: {scenario.constellation.satellite_count:,} satellite processes "
        f"on {core_count} cores, with time_scale {time_scale}",
        flush=True,
    )
    arguments = [scenario_name, f"--set=emulation.time_scale={time_scale}"]
    arguments += [f"--model={model}"] if model else []
    with start_cluster(arguments, port, admin_port, results.directory / "cluster.log", api_key) as cluster:
        print(f"Streaming {workload.sessions} chat sessions; watch them at {cluster.admin_url}/", flush=True)
        history_path = results.get_history_path("mesh")
        with show_progress(workload.duration_s) as report_progress:
            run_http_workload(cluster.admin_url, workload, history_path, report_progress, api_key)
        results.add_history(history_path)
        results.print_summary()
        if not results.has_passed:
            raise typer.Exit(1)
        print(
            f"Dashboard: {cluster.admin_url}/\n"
            f"OpenAI-compatible API: http://127.0.0.1:{port}/v1 "
            f"(ports {port} to {port + len(scenario.ground.stations) - 1}, one per station)\n"
            f"Terminal client: {sys.executable} -m orbitmesh chat --admin-url {cluster.admin_url}\n"
            "Serving until Ctrl-C",
            flush=True,
        )
        raise typer.Exit(cluster.process.wait())
