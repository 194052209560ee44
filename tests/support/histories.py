"""Builds client histories that satisfy every promise, for tests that then break one."""

from collections.abc import Sequence
from typing import Any

from orbitmesh.bench.history import ConnectionRecord, Footer, Header, History, RequestRecord
from orbitmesh.bench.workload import Workload
from orbitmesh.model.checkpoint.loading import ARITHMETIC_VERSION, Checkpoint
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.model.steps import get_step_count
from orbitmesh.placement.plan import LanePlan, Stage
from orbitmesh.scenario.loading import load_scenario

PROMPT_TOKEN_IDS = (5, 6, 7, 8)


def create_request(
    checkpoint: Checkpoint, arrival_times_s: Sequence[float], request_id: int = 0, **changes: Any
) -> RequestRecord:
    """Return a completed request with the reference's tokens, sent at time 0 over one connection."""
    count = len(arrival_times_s)
    token_ids, digests, *_ = ReferenceDecoder(checkpoint).decode(PROMPT_TOKEN_IDS, count, True)
    ended_s = changes.pop("ended_s", arrival_times_s[-1] if arrival_times_s else 0.0)
    connection = ConnectionRecord(
        station=changes.pop("station", 0),
        opened_s=0.0,
        started_s=0.0,
        ended_s=ended_s,
        token_count=count,
        ending=changes.pop("ending", "done"),
    )
    fields = {
        "request_id": request_id,
        "stream_id": f"stream-{request_id}",
        "prompt_token_ids": PROMPT_TOKEN_IDS,
        "max_tokens": count,
        "sent_s": 0.0,
        "ended_s": ended_s,
        "outcome": "completed",
        "connections": [connection],
        "arrival_times_s": list(arrival_times_s),
        "sequence_numbers": list(range(count)),
        "token_ids": token_ids,
        "epochs": [1] * count,
        "state_digests": digests,
    }
    return RequestRecord(**(fields | changes))


def create_lane_plan(checkpoint: Checkpoint, lane: int, epoch: int, members: tuple[int, int]) -> LanePlan:
    shape = checkpoint.config.shape
    return LanePlan(
        lane=lane,
        epoch=epoch,
        stages=(Stage(0, get_step_count(shape.layer_count), members),),
        expert_hosts=((members,) * shape.expert_count,) * shape.layer_count,
        backup_hosts=(((),) * shape.expert_count,) * shape.layer_count,
        decode_mode="sharded",
        prefill_chunk_size=4,
        exchange_delay_s=0.002,
    )


def create_test_history(
    checkpoint: Checkpoint,
    requests: list[RequestRecord],
    duration_s: float = 60.0,
    warmup_s: float = 0.0,
    overrides: Sequence[str] = (),
) -> History:
    """Lane 0 is on satellites 0 and 8 in epoch 1, and on 2 and 10 in epoch 2. Lane 1 is on 1 and 9."""
    header = Header(
        driver="simulator",
        placement="mesh",
        model_directory=str(checkpoint.directory),
        model_digest=checkpoint.identity.weights_digest,
        arithmetic_version=ARITHMETIC_VERSION,
        orbit_time_s=0.0,
        scenario=load_scenario("lumara", overrides).model_dump(mode="json"),
        workload=Workload(sessions=1, duration_s=duration_s, warmup_s=warmup_s).model_dump(mode="json"),
    )
    plans = [
        create_lane_plan(checkpoint, *plan) for plan in ((0, 1, (0, 8)), (1, 1, (1, 9)), (0, 2, (2, 10)))
    ]
    footer = Footer(
        ended_s=duration_s, lateness_p99_ms=None, client_lateness_p99_ms=None, utilizations={}, plans=plans
    )
    return History(header, requests, [], [], [], footer)
