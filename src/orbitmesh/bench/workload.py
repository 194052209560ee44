"""The workload file format, and the bundled workloads."""

import math
from pathlib import Path
from random import Random
from typing import Any, Literal, Self

from pydantic import BaseModel, ConfigDict, Field, ValidationError, model_validator

from orbitmesh.errors import UsageError
from orbitmesh.validation import describe_validation_error, read_toml_file

BUNDLED_DIRECTORY = Path(__file__).parent / "workloads"


class Section(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid", allow_inf_nan=False)


class LogNormal(Section):
    """A distribution with this arithmetic mean. sigma is that of the logarithm; 0 gives a constant."""

    mean: float = Field(gt=0)
    sigma: float = Field(default=0, ge=0, le=5)

    def draw_value(self, random: Random) -> float:
        return random.lognormvariate(math.log(self.mean) - self.sigma**2 / 2, self.sigma)


class Turns(Section):
    prompt_tokens: LogNormal = LogNormal(mean=70, sigma=1.2)
    output_tokens: LogNormal = LogNormal(mean=215, sigma=0.9)
    pause_s: LogNormal = LogNormal(mean=25, sigma=0.5)
    mean_per_conversation: float = Field(default=2, ge=1)
    prompts: tuple[str, ...] = ()
    """If not empty, each turn sends one of these texts instead of a generated prompt."""


class Surge(Section):
    """Additional sessions that raise the total to multiplier times the workload's sessions."""

    multiplier: float = Field(gt=1, le=100)
    start_s: float = Field(ge=0)
    ramp_s: float = Field(default=0, ge=0)
    end_s: float = Field(gt=0)

    @model_validator(mode="after")
    def check_interval(self) -> Self:
        if self.end_s <= self.start_s:
            raise ValueError(f"end_s = {self.end_s} must be greater than start_s = {self.start_s}")
        return self


class ScheduledFault(Section):
    at_s: float = Field(ge=0)
    action: Literal["kill", "pause", "wipe", "isolate", "cut"]
    duration_s: float | None = Field(default=None, gt=0)
    nodes: tuple[str, ...] = ()
    select: Literal["busiest", "random", "leader"] | None = None
    role: Literal["satellite", "station", "controller", "store"] = "satellite"
    count: int = Field(default=1, ge=1)
    links: tuple[tuple[str, str], ...] = ()
    between_planes: tuple[int, int] | None = None
    link_share: float | None = Field(default=None, gt=0, le=1)

    @model_validator(mode="after")
    def check_target(self) -> Self:
        node_keys, link_keys = ("nodes", "select"), ("links", "between_planes", "link_share")
        allowed_keys = link_keys if self.action == "cut" else node_keys
        given_keys = [key for key in node_keys + link_keys if getattr(self, key)]
        if len(given_keys) != 1 or given_keys[0] not in allowed_keys:
            raise ValueError(f"action = {self.action!r} needs exactly one of {', '.join(allowed_keys)}")
        if self.select == "leader" and self.role != "controller":
            raise ValueError("select = 'leader' needs role = 'controller'")
        return self


class Workload(Section):
    name: str = "custom"
    sessions: int = Field(ge=1, le=100_000)
    duration_s: float = Field(gt=0)
    ramp_s: float = Field(default=0, ge=0)
    warmup_s: float = Field(default=0, ge=0)
    seed: int = 0
    station_exponent: float = Field(default=1, ge=0, le=50)
    topic_exponent: float = Field(default=1, ge=0, le=50)
    topic_drift_s: float | None = Field(default=None, gt=0)
    """The interval after which the least frequent topic becomes the most frequent one."""
    trace_share: float = Field(default=0, ge=0, le=1)
    context_limit: int | None = Field(default=None, ge=2)
    """A turn's prompt and reply fit this, and also service.context_limit."""
    turns: Turns = Turns()
    surges: tuple[Surge, ...] = ()
    faults: tuple[ScheduledFault, ...] = ()

    @model_validator(mode="after")
    def check_warmup(self) -> Self:
        if self.warmup_s >= self.duration_s:
            raise ValueError(f"warmup_s = {self.warmup_s} must be less than duration_s = {self.duration_s}")
        return self


def load_workload(name_or_path: str) -> Workload:
    bundled_paths = {path.stem: path for path in sorted(BUNDLED_DIRECTORY.glob("*.toml"))}
    path = bundled_paths.get(name_or_path, Path(name_or_path))
    fix = f"give a TOML file or one of {', '.join(bundled_paths)}"
    values = {"name": path.stem} | read_toml_file(path, f"--workload {name_or_path}", fix)
    return _validate_workload(values, name_or_path)


def override_workload(
    workload: Workload,
    sessions: int | None = None,
    duration_s: float | None = None,
    seed: int | None = None,
    topic_drift_s: float | None = None,
    return_trace: bool = False,
) -> Workload:
    """Replace the keys whose argument is given. duration_s also limits ramp_s and warmup_s to half of it."""
    values = workload.model_dump()
    overrides = {"sessions": sessions, "duration_s": duration_s, "seed": seed, "topic_drift_s": topic_drift_s}
    overrides["trace_share"] = 1 if return_trace else None
    values |= {key: value for key, value in overrides.items() if value is not None}
    if duration_s is not None:
        values |= {key: min(values[key], duration_s / 2) for key in ("ramp_s", "warmup_s")}
    return _validate_workload(values, workload.name)


def _validate_workload(values: dict[str, Any], source: str) -> Workload:
    try:
        return Workload.model_validate(values)
    except ValidationError as error:
        raise UsageError(f"workload {source}: {describe_validation_error(error, Workload)}") from error
