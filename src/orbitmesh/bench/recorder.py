"""Turns the admin API's JSON into the header, samples and footer of a history."""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any, Literal, NotRequired, TypedDict

import msgspec

from orbitmesh.bench.history import Footer, Header, Record, StatusSample
from orbitmesh.bench.workload import Workload
from orbitmesh.model.checkpoint.loading import ARITHMETIC_VERSION, Checkpoint
from orbitmesh.placement.plan import LanePlan
from orbitmesh.scenario.settings import Scenario

SAMPLE_INTERVAL_S = 5.0


class SampledNode(TypedDict):
    name: str
    role: str
    utilization: float


class SampledStatus(TypedDict):
    """The fields of GET /status that a run samples. Decoding all of them delays the client's timestamps."""

    time: float
    epoch: int
    migrated_bytes: float
    lateness_p99_ms: float | None
    host_cpu_s: float
    host_cpu_s_by_role: NotRequired[dict[str, float]]
    host_steal_s: NotRequired[float]
    memory_pss_bytes: NotRequired[int]
    deployment: dict[str, Any] | None
    nodes: list[SampledNode]


class ClusterRecorder:
    def __init__(self, workload: Workload, add_record: Callable[[Record], None]) -> None:
        self._workload = workload
        self._add_record = add_record
        self._utilization_sums: Counter[str] = Counter()
        self._sample_count = 0

    def record_header(
        self,
        driver: Literal["processes", "simulator"],
        status: dict[str, Any],
        scenario: Scenario,
        checkpoint: Checkpoint,
    ) -> None:
        self._add_record(
            Header(
                driver=driver,
                placement=status["placement"],
                model_directory=str(checkpoint.directory.resolve()),
                model_digest=checkpoint.identity.weights_digest,
                arithmetic_version=ARITHMETIC_VERSION,
                orbit_time_s=status["time"],
                scenario=scenario.model_dump(mode="json"),
                workload=self._workload.model_dump(mode="json"),
            )
        )

    def record_sample(self, time_s: float, status: Mapping[str, Any]) -> None:
        self._add_record(
            StatusSample(
                time_s=time_s,
                epoch=status["epoch"],
                migrated_bytes=status["migrated_bytes"],
                host_cpu_s=status.get("host_cpu_s"),
                host_cpu_s_by_role=status.get("host_cpu_s_by_role", {}),
                host_steal_s=status.get("host_steal_s"),
                memory_pss_bytes=status.get("memory_pss_bytes"),
                deployment=status.get("deployment"),
            )
        )
        if time_s > self._workload.warmup_s:
            self._sample_count += 1
            self._utilization_sums.update(
                {node["name"]: node["utilization"] for node in status["nodes"] if node["role"] == "satellite"}
            )

    def record_footer(
        self,
        ended_s: float,
        plans: list[dict[str, Any]],
        models: list[dict[str, Any]],
        lateness_p99_ms: float | None = None,
        client_lateness_p99_ms: float | None = None,
    ) -> None:
        sums = self._utilization_sums
        self._add_record(
            Footer(
                ended_s=ended_s,
                lateness_p99_ms=lateness_p99_ms,
                client_lateness_p99_ms=client_lateness_p99_ms,
                utilizations={name: round(total / self._sample_count, 4) for name, total in sums.items()},
                plans=msgspec.convert(plans, list[LanePlan]),
                model_sources={model["system_fingerprint"]: model["source"] for model in models},
            )
        )
