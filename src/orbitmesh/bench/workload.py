"""The workload file format, and the bundled workloads."""

import math
from pathlib import Path
from random import Random
from typing import Any, Literal, Self

import msgspec
import numpy as np
from pydantic import BaseModel, ConfigDict, Field, ValidationError, model_validator

from orbitmesh.bench.arrivals import Arrival, read_arrivals
from orbitmesh.errors import UsageError
from orbitmesh.model.grammar.grammar import create_json_grammar
from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.model.text.vocabulary import create_prompt
from orbitmesh.protocol.tiers import ServiceTier
from orbitmesh.runtime.host.api_keys import MAX_KEY_COUNT
from orbitmesh.validation import describe_validation_error, read_toml_file

BUNDLED_DIRECTORY = Path(__file__).parent / "workloads"
TRACE_TAIL_S = 60.0
"""By default, a run continues for this long after a trace's last arrival."""


class Section(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid", allow_inf_nan=False)


class LogNormal(Section):
    """A distribution with this arithmetic mean. sigma is that of the logarithm; 0 gives a constant."""

    mean: float = Field(gt=0)
    sigma: float = Field(default=0, ge=0, le=5)

    def draw_value(self, random: Random) -> float:
        return random.lognormvariate(math.log(self.mean) - self.sigma**2 / 2, self.sigma)


class Absences(Section):
    """This share of the pauses within conversations lasts duration_s, and ends at the next station."""

    share: float = Field(gt=0, le=1)
    duration_s: float = Field(gt=0)


class Turns(Section):
    prompt_tokens: LogNormal = LogNormal(mean=70, sigma=1.2)
    output_tokens: LogNormal = LogNormal(mean=215, sigma=0.9)
    pause_s: LogNormal = LogNormal(mean=25, sigma=0.5)
    mean_per_conversation: float = Field(default=2, ge=1)
    absences: Absences | None = None
    prompts: tuple[str, ...] = ()
    """If not empty, each turn sends one of these texts instead of a generated prompt."""


class Sampling(Section):
    """The options of a share of the requests. Each request gets its own seed."""

    share: float = Field(default=1, gt=0, le=1)
    temperature: float = 0
    top_p: float = 1
    top_k: int = 0
    min_p: float = 0
    presence_penalty: float = 0
    frequency_penalty: float = 0
    repetition_penalty: float | None = None
    top_logprobs: int | None = None
    echo: bool = False
    """Also ask for the prompt's log probabilities. Only the simulator can, because chat has no echo."""
    json_schema: dict[str, Any] | None = None

    @model_validator(mode="after")
    def check_options(self) -> Self:
        if self.echo and self.top_logprobs is None:
            raise ValueError("echo = true needs top_logprobs")
        try:
            self.create_options(0)
        except (msgspec.ValidationError, UsageError) as error:
            raise ValueError(str(error)) from error
        return self

    def create_options(self, seed: int) -> SamplingOptions:
        values = self.model_dump(exclude={"share", "top_logprobs", "echo", "json_schema"})
        values |= {"seed": seed, "top_logprob_count": self.top_logprobs, "returns_prompt_logprobs": self.echo}
        grammar = "" if self.json_schema is None else create_json_grammar(self.json_schema)
        return msgspec.convert(values | {"grammar": grammar}, SamplingOptions)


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


class TierSessions(Section):
    """Additional sessions of one service tier, which start over the workload's ramp_s."""

    service_tier: ServiceTier
    sessions: int = Field(ge=1, le=100_000)
    turns: Turns | None = None
    """The default is the workload's."""


class ScheduledFault(Section):
    at_s: float = Field(ge=0)
    action: Literal["kill", "pause", "wipe", "isolate", "cut"]
    duration_s: float | None = Field(default=None, gt=0)
    interval_s: float | None = Field(default=None, ge=1)
    """If set, the fault is repeated at this interval, and its selector is resolved each time."""
    nodes: tuple[str, ...] = ()
    select: Literal["busiest", "random", "leader", "members", "holders", "plane", "region"] | None = None
    role: Literal["satellite", "station", "controller", "store"] = "satellite"
    count: int = Field(default=1, ge=1)
    links: tuple[tuple[str, str], ...] = ()
    between_planes: tuple[int, int] | None = None
    link_share: float | None = Field(default=None, gt=0, le=1)

    @model_validator(mode="after")
    def check_target(self) -> Self:
        node_keys, link_keys = ("nodes", "select"), ("links", "between_planes", "link_share")
        allowed_keys = link_keys + node_keys if self.action == "cut" else node_keys
        given_keys = [key for key in node_keys + link_keys if getattr(self, key)]
        if len(given_keys) != 1 or given_keys[0] not in allowed_keys:
            raise ValueError(f"action = {self.action!r} needs exactly one of {', '.join(allowed_keys)}")
        if self.action == "cut" and self.role not in ("satellite", "station"):
            raise ValueError("action = 'cut' needs role = 'satellite' or 'station'")
        if self.select == "leader" and self.role != "controller":
            raise ValueError("select = 'leader' needs role = 'controller'")
        if self.select in ("members", "holders", "plane", "region") and self.role != "satellite":
            raise ValueError(f"select = {self.select!r} needs role = 'satellite'")
        return self


class ScheduledRollout(Section):
    at_s: float = Field(ge=0)
    model: str | None = None
    """A directory or a Hub id. Without one, the running rollout is cancelled."""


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
    system_prompt_tokens: int = Field(default=0, ge=0, le=1_000_000)
    """The length of a system message that starts every conversation of all sessions."""
    public_system_prompt: bool = False
    """That message is added as a public prefix before the run."""
    api_key_count: int = Field(default=1, ge=1, le=MAX_KEY_COUNT)
    """The sessions use this many API keys in turn."""
    turns: Turns = Turns()
    sampling: tuple[Sampling, ...] = ()
    """The other requests are greedy."""
    arrivals: tuple[Arrival, ...] = ()
    """If not empty, these requests are sent once each, instead of those of the sessions and surges."""
    surges: tuple[Surge, ...] = ()
    tiers: tuple[TierSessions, ...] = ()
    faults: tuple[ScheduledFault, ...] = ()
    rollouts: tuple[ScheduledRollout, ...] = ()

    @model_validator(mode="after")
    def check_warmup(self) -> Self:
        if self.warmup_s >= self.duration_s:
            raise ValueError(f"warmup_s = {self.warmup_s} must be less than duration_s = {self.duration_s}")
        return self

    @model_validator(mode="after")
    def check_system_prompt(self) -> Self:
        if self.public_system_prompt and not self.system_prompt_tokens:
            raise ValueError("public_system_prompt = true needs system_prompt_tokens")
        return self

    @model_validator(mode="after")
    def check_sampling_shares(self) -> Self:
        if (total := round(sum(section.share for section in self.sampling), 9)) > 1:
            raise ValueError(f"the shares of the sampling sections add up to {total}; the limit is 1")
        return self

    def create_system_messages(self) -> list[dict[str, str]]:
        if not self.system_prompt_tokens:
            return []
        text = create_prompt(0, self.system_prompt_tokens, Random(f"{self.seed}/system"))
        return [{"role": "system", "content": text}]

    def list_fault_times(self) -> list[tuple[float, ScheduledFault]]:
        """Return each occurrence of a fault before duration_s, in order of time."""
        occurrences = [
            (time_s, fault)
            for fault in self.faults
            for time_s in np.arange(fault.at_s, self.duration_s, fault.interval_s or self.duration_s).tolist()
        ]
        return sorted(occurrences, key=lambda occurrence: occurrence[0])

    def draw_sampling(self, random: Random) -> Sampling | None:
        shares = [section.share for section in self.sampling]
        return random.choices([*self.sampling, None], [*shares, max(1 - sum(shares), 0)])[0]


def load_workload(name_or_path: str) -> Workload:
    bundled_paths = {path.stem: path for path in sorted(BUNDLED_DIRECTORY.glob("*.toml"))}
    path = bundled_paths.get(name_or_path, Path(name_or_path))
    fix = f"give a TOML file or one of {', '.join(bundled_paths)}"
    values = {"name": path.stem} | read_toml_file(path, f"--workload {name_or_path}", fix)
    return _validate_workload(values, name_or_path)


def apply_trace(workload: Workload, path: Path, duration_s: float | None) -> Workload:
    arrivals = read_arrivals(path, duration_s)
    values = {"name": path.name, "arrivals": arrivals, "warmup_s": 0, "context_limit": None}
    duration_s = arrivals[-1].time_s + TRACE_TAIL_S if duration_s is None else duration_s
    return _validate_workload(workload.model_dump() | values | {"duration_s": duration_s}, path.name)


def override_workload(
    workload: Workload,
    sessions: int | None = None,
    duration_s: float | None = None,
    seed: int | None = None,
    topic_drift_s: float | None = None,
    return_trace: bool = False,
    temperature: float | None = None,
    top_p: float | None = None,
    deployed_model: str | None = None,
) -> Workload:
    """Replace the keys whose argument is given. duration_s also limits ramp_s and warmup_s to half of it."""
    values = workload.model_dump()
    overrides = {"sessions": sessions, "duration_s": duration_s, "seed": seed, "topic_drift_s": topic_drift_s}
    overrides["trace_share"] = 1 if return_trace else None
    values |= {key: value for key, value in overrides.items() if value is not None}
    sampling = {"temperature": temperature, "top_p": top_p}
    if section := {key: value for key, value in sampling.items() if value is not None}:
        values["sampling"] = [section]
    if duration_s is not None:
        values |= {key: min(values[key], duration_s / 2) for key in ("ramp_s", "warmup_s")}
    if deployed_model is not None:
        values["rollouts"] = [{"at_s": values["warmup_s"], "model": deployed_model}]
    return _validate_workload(values, workload.name)


def _validate_workload(values: dict[str, Any], source: str) -> Workload:
    try:
        return Workload.model_validate(values)
    except ValidationError as error:
        raise UsageError(f"workload {source}: {describe_validation_error(error, Workload)}") from error
