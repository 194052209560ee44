"""`orbitmesh bench`: run a workload against real processes."""

from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from orbitmesh.cli.run_options import RunOptions, expand_run_options
from orbitmesh.cli.scenario_choice import choose_scenario
from orbitmesh.cli.workload_options import ApiKeyOption
from orbitmesh.errors import UsageError


def register_commands(app: typer.Typer) -> None:
    app.command("bench")(expand_run_options(run_benchmark))


def run_benchmark(
    options: RunOptions,
    url: Annotated[
        str | None, typer.Option("--url", help="The admin URL of a running cluster to use instead.")
    ] = None,
    store: Annotated[str | None, typer.Option("--store", help="As for `orbitmesh up`.")] = None,
    api_key: ApiKeyOption = None,
    keys_path: Annotated[
        Path | None,
        typer.Option("--api-keys", metavar="FILE", help="The sessions' keys, as for `orbitmesh up`."),
    ] = None,
) -> None:
    """Start a cluster, run a workload, verify every token, and write a report and the client history."""
    from orbitmesh.bench.cluster import start_cluster
    from orbitmesh.bench.fault_targets import validate_fault_targets
    from orbitmesh.bench.http_run import run_http_workload
    from orbitmesh.bench.progress import show_progress
    from orbitmesh.bench.reports.results import Results
    from orbitmesh.bench.session_keys import create_key_file, load_session_keys
    from orbitmesh.runtime.host.ports import find_free_ports
    from orbitmesh.scenario.loading import load_scenario

    overrides, model = options.overrides or (), options.model
    for option, value in {"--set": overrides, "--placement": options.placements, "--store": store}.items():
        if url and value:
            raise UsageError(
                f"{option} {value} cannot change the cluster at --url; pass it to `orbitmesh up`"
            )
    placements = options.list_placements()
    scenario_name = choose_scenario(options.scenario_name, None if url else model)
    scenario = load_scenario(scenario_name, overrides)
    workload = options.load_workload()
    if any(section.echo for section in workload.sampling):
        raise UsageError(f"workload {workload.name}: echo = true works only with `orbitmesh simulate`")
    if url is None:
        validate_fault_targets(workload, scenario)
    arguments = [scenario_name, *(f"--set={override}" for override in overrides)]
    arguments.append(f"--set=emulation.seed={scenario.emulation.seed + workload.seed}")
    arguments += [
        f"--{option}={value}" for option, value in {"model": model, "store": store}.items() if value
    ]
    results = Results(options.output_directory, len(placements))
    for placement in placements:
        history_path = results.get_history_path(placement)
        with ExitStack() as stack:
            admin_url, path = url, keys_path
            if url is None and path is None and workload.api_key_count > 1:
                path = stack.enter_context(create_key_file(workload.api_key_count))
            api_keys = load_session_keys(path, workload)
            if admin_url is None:
                admin_port = find_free_ports(len(scenario.ground.stations) + 1)
                log_path = results.directory / f"cluster-{placement}.log"
                key_arguments = [f"--api-keys={path}"] if path else []
                cluster = start_cluster(
                    [*arguments, *key_arguments, f"--placement={placement}"],
                    admin_port + 1,
                    admin_port,
                    log_path,
                    api_key,
                )
                admin_url = stack.enter_context(cluster).admin_url
            report_progress = stack.enter_context(show_progress(workload.duration_s))
            run_http_workload(admin_url, workload, history_path, report_progress, api_key, model, api_keys)
        results.add_history(history_path)
    results.print_summary(options.as_json)
    raise typer.Exit(0 if results.has_passed else 1)
