"""The arguments that `bench`, `simulate` and `compare` have in common."""

import inspect
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, get_args

from orbitmesh.cli import options, workload_options
from orbitmesh.errors import UsageError

if TYPE_CHECKING:
    from orbitmesh.bench.workload import Workload


@dataclass(frozen=True)
class RunOptions:
    scenario_name: options.ScenarioArgument = None
    workload_name: workload_options.WorkloadOption = "chat"
    trace_path: workload_options.TraceOption = None
    sessions: workload_options.SessionsOption = None
    duration_s: workload_options.DurationOption = None
    seed: workload_options.SeedOption = None
    topic_drift_s: workload_options.TopicDriftOption = None
    return_trace: workload_options.ReturnTraceOption = False
    temperature: workload_options.TemperatureOption = None
    top_p: workload_options.TopPOption = None
    placements: workload_options.PlacementsOption = None
    overrides: options.SetOption = None
    model: options.ModelOption = None
    deployed_model: workload_options.DeployOption = None
    output_directory: workload_options.OutputDirectoryOption = None
    as_json: options.JsonOption = False

    def list_placements(self) -> list[str]:
        """Return the distinct placements in order. Typer cannot validate a repeated Literal."""
        names = get_args(get_args(options.PlacementOption)[0])
        for placement in self.placements or ():
            if placement not in names:
                raise UsageError(f"--placement {placement}: use one of {', '.join(names)}")
        return list(dict.fromkeys(self.placements or ["mesh"]))

    def load_workload(self) -> "Workload":
        from orbitmesh.bench.workload import apply_trace, load_workload, override_workload

        workload = load_workload(self.workload_name)
        if self.trace_path is not None:
            if self.sessions is not None:
                raise UsageError(f"--sessions {self.sessions} has no effect with --trace; omit one of them")
            workload = apply_trace(workload, self.trace_path, self.duration_s)
        overrides = (self.sessions, self.duration_s, self.seed, self.topic_drift_s, self.return_trace)
        return override_workload(workload, *overrides, self.temperature, self.top_p, self.deployed_model)


def expand_run_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the first parameter of command, a RunOptions, by its fields. Typer has no option groups."""
    shared_parameters = inspect.signature(RunOptions).parameters
    own_parameters = list(inspect.signature(command).parameters.values())[1:]

    def run_command(**arguments: Any) -> None:
        command(RunOptions(**{name: arguments.pop(name) for name in shared_parameters}), **arguments)

    run_command.__doc__ = command.__doc__
    run_command.__signature__ = inspect.Signature(  # type: ignore[attr-defined]
        [*shared_parameters.values(), *own_parameters]
    )
    return run_command
