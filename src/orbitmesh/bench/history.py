"""The client history: one JSON record per line. Times are emulated seconds since the run began."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import msgspec

from orbitmesh.bench.workload import Workload
from orbitmesh.client.resumption import EndingKind, Outcome
from orbitmesh.errors import UsageError
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.tiers import ServiceTier
from orbitmesh.scenario.settings import Scenario

HISTORY_VERSION = 5
"""Version 4 lacks service tiers, version 3 also fingerprints and rollouts, and version 2 also sampling and
log probabilities. Version 1 also lacks arithmetic_version, and the other fields with a default of None or
empty."""


class Header(msgspec.Struct, tag="header", kw_only=True):
    version: int = HISTORY_VERSION
    driver: Literal["processes", "simulator"]
    placement: str
    model_directory: str
    model_digest: str
    arithmetic_version: int = 1
    orbit_time_s: float
    """The time into the orbit at which the run began."""
    scenario: dict[str, Any]
    workload: dict[str, Any]


class ConnectionRecord(msgspec.Struct, kw_only=True):
    station: int
    opened_s: float
    started_s: float | None = None
    """When the station accepted the connection."""
    ended_s: float = 0.0
    token_count: int = 0
    ending: EndingKind = "open"
    code: str = ""


class RequestRecord(msgspec.Struct, tag="request", kw_only=True):
    """One request over all its connections. The token lists are parallel and in order of arrival."""

    request_id: int
    stream_id: str | None = None
    is_replay: bool = False
    """A second reading, after the run, of the request with the same request_id."""
    prompt_token_ids: tuple[int, ...]
    max_tokens: int | None
    sampling: SamplingOptions = GREEDY
    service_tier: ServiceTier = "default"
    known_token_count: int | None = None
    """After an absence, the leading prompt tokens whose KV rows the previous turn has computed."""
    cached_token_count: int | None = None
    """From the usage, which only a completed stream has."""
    sent_s: float
    ended_s: float = 0.0
    outcome: Outcome = "unfinished"
    connections: list[ConnectionRecord] = []
    arrival_times_s: list[float] = []
    sequence_numbers: list[int] = []
    token_ids: list[int] = []
    epochs: list[int] = []
    state_digests: list[str] = []
    traces: list[msgspec.Raw] = []
    """Empty unless requested. Each stays encoded, as [[layer, block, satellite id, epoch]] or null."""
    logprobs: list[float] = []
    """Empty unless requested, as is prompt_logprobs."""
    prompt_logprobs: list[float] = []
    text: str | None = None
    fingerprints: list[str] = []
    """The distinct values of the tokens' system_fingerprint."""


class FaultRecord(msgspec.Struct, tag="fault", kw_only=True):
    time_s: float
    fault: dict[str, Any]
    """The body of POST /faults."""
    error: str | None = None
    """Why the fault was not injected."""
    exposed_streams: list[str] = []
    """The id prefixes of the streams that were decoding on the fault's nodes, or through its station."""


class RolloutRecord(msgspec.Struct, tag="rollout", kw_only=True):
    time_s: float
    model: str | None
    """None for a cancellation."""
    error: str | None = None
    """Why the cluster refused the request."""


class StatusSample(msgspec.Struct, tag="sample", kw_only=True):
    time_s: float
    epoch: int
    migrated_bytes: float
    host_cpu_s: float | None
    host_cpu_s_by_role: dict[str, float] = {}
    host_steal_s: float | None = None
    memory_pss_bytes: int | None
    deployment: dict[str, Any] | None = None


class Footer(msgspec.Struct, tag="footer", kw_only=True):
    ended_s: float
    lateness_p99_ms: float | None
    client_lateness_p99_ms: float | None
    utilizations: dict[str, float]
    """Each satellite's mean over the samples after the warm-up."""
    plans: list[LanePlan]
    model_sources: dict[str, str] = {}
    """The directory or Hub id of each model of the cluster, by system_fingerprint."""


Record = Header | RequestRecord | FaultRecord | RolloutRecord | StatusSample | Footer


@dataclass(frozen=True)
class History:
    header: Header
    requests: list[RequestRecord]
    replays: list[RequestRecord]
    faults: list[FaultRecord]
    samples: list[StatusSample]
    footer: Footer
    rollouts: list[RolloutRecord] = field(default_factory=list)

    @cached_property
    def scenario(self) -> Scenario:
        return Scenario.model_validate(self.header.scenario)

    @cached_property
    def workload(self) -> Workload:
        return Workload.model_validate(self.header.workload)

    def list_faults(self, start_s: float, end_s: float) -> list[dict[str, Any]]:
        """Return the injected faults that were in effect at some time from start_s to end_s."""
        return [
            record.fault
            for record in self.faults
            if record.error is None
            and start_s - (record.fault.get("duration_s") or math.inf) <= record.time_s <= end_s
        ]


def create_history(records: list[Record]) -> History:
    if not (records and isinstance(records[0], Header) and isinstance(records[-1], Footer)):
        raise ValueError("the header or footer record is missing")
    requests = [record for record in records if isinstance(record, RequestRecord)]
    request_ids = {request.request_id for request in requests if not request.is_replay}
    for request in requests:
        _validate_request(request, request_ids)
    return History(
        header=records[0],
        requests=[request for request in requests if not request.is_replay],
        replays=[request for request in requests if request.is_replay],
        faults=[record for record in records if isinstance(record, FaultRecord)],
        samples=[record for record in records if isinstance(record, StatusSample)],
        footer=records[-1],
        rollouts=[record for record in records if isinstance(record, RolloutRecord)],
    )


def _validate_request(request: RequestRecord, request_ids: set[int]) -> None:
    if request.request_id not in request_ids:
        raise ValueError(f"request {request.request_id} has a replay and no original record")
    if not request.connections:
        raise ValueError(f"request {request.request_id} has no connection")
    token_count = sum(connection.token_count for connection in request.connections)
    for name in ("arrival_times_s", "sequence_numbers", "token_ids", "epochs", "state_digests", "traces"):
        length = len(getattr(request, name))
        if length != token_count and (length or name != "traces"):
            raise ValueError(f"request {request.request_id} has {token_count} tokens and {length} {name}")


def encode_record(record: Record) -> bytes:
    return msgspec.json.encode(record) + b"\n"


def write_history(path: Path, history: History) -> None:
    records: list[Record] = [history.header, *history.samples, *history.faults, *history.rollouts]
    records += [*history.requests, *history.replays, history.footer]
    with path.open("wb") as file:
        file.writelines(map(encode_record, records))


def read_history(path: Path) -> History:
    fix = "give the history.jsonl of a finished run of bench or simulate"
    try:
        with path.open("rb") as file:
            return create_history(list(_decode_records(file)))
    except OSError as error:
        raise UsageError(f"history {path}: {error.strerror}; {fix}") from error
    except (ValueError, msgspec.DecodeError) as error:
        raise UsageError(f"history {path}: {error}; {fix}") from error


def _decode_records(lines: Iterable[bytes]) -> Iterator[Record]:
    decoder: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record)
    for line in lines:
        record = decoder.decode(line)
        if isinstance(record, Header) and not 1 <= record.version <= HISTORY_VERSION:
            raise ValueError(f"version = {record.version}, and this program reads 1 to {HISTORY_VERSION}")
        yield record
