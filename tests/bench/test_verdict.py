"""`verify` fails a bad history, and says which promises a history has no evidence for."""

import json
from pathlib import Path

import pytest
from typer.testing import CliRunner

from orbitmesh.bench.checks.verdict import list_failures
from orbitmesh.bench.history import ConnectionRecord, FaultRecord, read_history, write_history
from orbitmesh.bench.reports.report import create_report
from orbitmesh.bench.simulated_run import simulate_workload
from orbitmesh.bench.workload import LogNormal, ScheduledFault, Turns, Workload, load_workload
from orbitmesh.cli.main import create_app
from orbitmesh.errors import UsageError
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.loading import load_scenario
from tests.support.histories import create_request, create_test_history

RELEASED_HISTORY_PATH = Path(__file__).parent / "data" / "history-v1.jsonl"
TIMES_S = [1.0, 2.0, 3.0]
NO_FAILURES = ["links.failure_probability=0"]
WAITING = {"outcome": "unfinished", "ending": "open", "max_tokens": 9, "stream_id": None}


def create_replayed_history(checkpoint, *other_requests, **options):
    """Request 0 is correct, and was read twice."""
    history = create_test_history(
        checkpoint, [create_request(checkpoint, TIMES_S), *other_requests], **options
    )
    history.replays.append(create_request(checkpoint, TIMES_S, is_replay=True))
    return history


def get_statuses(report):
    return {name: promise["status"] for name, promise in report["promises"].items()}


def test_promise_without_evidence_is_not_checked(tiny_model):
    report = create_report(create_replayed_history(tiny_model), tiny_model)
    assert report["passed"]
    assert get_statuses(report) == {
        "reference_output": "holds",
        "saved_in_order": "holds",
        "single_epoch": "not_checked",
        "resume_or_refuse": "holds",
        "bounded_slowdown": "not_checked",
    }


@pytest.mark.parametrize("has_empty_replay", [False, True])
def test_history_without_a_replayed_token_fails(tiny_model, has_empty_replay):
    history = create_test_history(tiny_model, [create_request(tiny_model, TIMES_S)])
    if has_empty_replay:
        history.replays.append(create_request(tiny_model, [], is_replay=True, **WAITING))
    report = create_report(history, tiny_model)
    assert not report["passed"]
    assert get_statuses(report)["saved_in_order"] == "not_checked"


@pytest.mark.parametrize(
    ("ending", "code", "has_passed"),
    [
        ("error", "token_conflict", False),
        ("error", "internal_error", False),
        ("refused", "500", False),
        ("malformed", "DecodeError", False),
        ("rejected", "idempotency_conflict", False),
        ("error", "context_lost", True),
        ("refused", "overloaded", True),
    ],
)
def test_only_a_retryable_refusal_passes(tiny_model, ending, code, has_passed):
    request = create_request(tiny_model, [], 1, outcome="failed", ending=ending, stream_id=None)
    request.connections[0].code = code
    assert create_report(create_replayed_history(tiny_model, request), tiny_model)["passed"] == has_passed


@pytest.mark.parametrize("outcome", ["completed", "unfinished"])
@pytest.mark.parametrize(
    ("modify_text", "status"),
    [
        (lambda text: text, "holds"),
        (lambda text: text[1:], "violated"),
        (lambda text: text[:-1], "violated"),
        (lambda text: text + text, "violated"),
    ],
)
def test_text_must_be_that_of_the_token_ids(tiny_model, outcome, modify_text, status):
    request = create_request(tiny_model, TIMES_S, 1, outcome=outcome, ended_s=4)
    request.text = modify_text(tiny_model.tokenizer.decode_tokens(request.token_ids))
    report = create_report(create_replayed_history(tiny_model, request, duration_s=4), tiny_model)
    assert get_statuses(report)["reference_output"] == status


@pytest.mark.parametrize(("field", "value", "wrong_count"), [("state_digests", "00", 0), ("token_ids", 1, 1)])
def test_only_token_ids_are_compared_across_versions_of_the_arithmetic(tiny_model, field, value, wrong_count):
    history = create_replayed_history(tiny_model)
    history.header.arithmetic_version -= 1
    getattr(history.requests[0], field)[2] = value
    report = create_report(history, tiny_model)
    assert report["wrong_token_count"] == wrong_count
    assert report["promises"]["reference_output"]["detail"] == "3 tokens: ids"


def test_replay_with_other_text_is_a_violation(tiny_model):
    history = create_replayed_history(tiny_model)
    history.requests[0].text = tiny_model.tokenizer.decode_tokens(history.requests[0].token_ids)
    history.replays[0].text = "other"
    assert get_statuses(create_report(history, tiny_model))["saved_in_order"] == "violated"


@pytest.mark.parametrize(
    ("overrides", "header_changes", "key"),
    [
        (["board.gflops=1"], {}, "board.gflops = 1"),
        (["emulation.start_time_s=900"], {}, "emulation.start_time_s = 900"),
        ([], {"placement": "random"}, "placement = 'random'"),
        ([], {"driver": "processes"}, "driver = 'processes'"),
        ([], {"model_digest": "00"}, "model_digest = '00'"),
    ],
)
def test_baseline_may_differ_only_in_its_link_failures(tiny_model, overrides, header_changes, key):
    baseline = create_replayed_history(tiny_model, overrides=NO_FAILURES + overrides)
    for name, value in header_changes.items():
        setattr(baseline.header, name, value)
    with pytest.raises(UsageError, match=f"--baseline has {key}"):
        create_report(create_replayed_history(tiny_model), tiny_model, baseline)


def test_history_without_link_failures_does_not_check_the_slowdown(tiny_model):
    baseline = create_replayed_history(tiny_model, overrides=NO_FAILURES)
    for history, status in ((create_replayed_history(tiny_model), "holds"), (baseline, "not_checked")):
        assert get_statuses(create_report(history, tiny_model, baseline))["bounded_slowdown"] == status


@pytest.mark.parametrize(
    ("times_s", "ended_s", "duration_s", "has_passed", "status"),
    [
        pytest.param([], 16, 16, True, "holds", id="a prefill within its allowance"),
        pytest.param([], 600, 600, False, "not_checked", id="never served"),
        pytest.param([599], 600, 600, False, "not_checked", id="served at the very end"),
        pytest.param([30], 31, 100, True, "not_checked", id="one late prefill"),
    ],
)
def test_silent_wait_fails_the_run_once_it_is_an_outage(
    tiny_model, times_s, ended_s, duration_s, has_passed, status
):
    changes = {"outcome": "completed"} if ended_s < duration_s else WAITING
    request = create_request(tiny_model, times_s, 1, ended_s=ended_s, **changes)
    report = create_report(create_replayed_history(tiny_model, request, duration_s=duration_s), tiny_model)
    assert (report["passed"], get_statuses(report)["resume_or_refuse"]) == (has_passed, status)


def test_request_that_waits_while_others_are_served_is_named_as_unchecked(tiny_model):
    served = create_request(tiny_model, list(range(1, 61)), 1)
    waiting = create_request(tiny_model, [], 2, ended_s=60, **WAITING)
    report = create_report(create_replayed_history(tiny_model, served, waiting), tiny_model)
    assert report["promises"]["resume_or_refuse"]["detail"] == "63 tokens; not 1 overdue prefills at the end"
    assert "1 requests got neither a first token nor an error" in report["failures"][0]


@pytest.mark.parametrize(
    ("last_served_count", "refused_count", "fault_duration_s", "has_passed"),
    [
        pytest.param(1, 2, 5, False, id="collapse"),
        pytest.param(1, 2, None, True, id="lasting fault"),
        pytest.param(1, 0, 5, True, id="falling load"),
        pytest.param(3, 9, 5, True, id="steady overload"),
    ],
)
def test_trickle_of_tokens_after_the_faults_fails_the_run(
    tiny_model, last_served_count, refused_count, fault_duration_s, has_passed
):
    requests = [
        create_request(tiny_model, range(1, 90 if index < last_served_count else 40), 1 + index)
        for index in range(3)
    ]
    refusal = {"outcome": "refused", "ending": "refused", "stream_id": None, "sent_s": 80, "ended_s": 83}
    for index in range(refused_count):
        requests.append(create_request(tiny_model, [], 4 + index, **refusal))
        requests[-1].connections[0].opened_s = 80
    history = create_replayed_history(tiny_model, *requests, duration_s=90)
    history.faults.append(FaultRecord(time_s=40, fault={"action": "cut", "duration_s": fault_duration_s}))
    assert (not list(list_failures(history, {}, []))) == has_passed


def test_stream_that_the_client_abandons_without_a_fault_fails_the_run(tiny_model):
    request = create_request(tiny_model, [1, 2], 1, outcome="failed", ending="error", max_tokens=50)
    request.connections.append(ConnectionRecord(station=1, opened_s=2, ended_s=2, ending="error"))
    (failure,) = create_report(create_replayed_history(tiny_model, request, duration_s=4), tiny_model)[
        "failures"
    ]
    assert "stopped retrying 1 requests" in failure


@pytest.mark.parametrize(
    ("tier", "code", "has_passed"),
    [("flex", "overloaded", True), ("flex", "generation_stalled", False), ("default", "overloaded", False)],
)
def test_only_a_flex_stream_may_never_get_a_seat_again(tiny_model, tier, code, has_passed):
    request = create_request(tiny_model, [1, 2], 1, outcome="failed", ending="error", max_tokens=50)
    request.service_tier = tier
    request.connections.append(ConnectionRecord(station=1, opened_s=2, ended_s=2, ending="error", code=code))
    history = create_replayed_history(tiny_model, request, duration_s=4)
    assert create_report(history, tiny_model)["passed"] == has_passed


@pytest.mark.parametrize(("time_scale", "has_passed"), [(1, False), (3, True)])
def test_stream_that_expired_by_the_wall_clock_needs_no_replay(tiny_model, time_scale, has_passed):
    overrides = ["service.retention_s=100", f"emulation.time_scale={time_scale}"]
    history = create_test_history(tiny_model, [create_request(tiny_model, TIMES_S)], overrides=overrides)
    assert create_report(history, tiny_model)["passed"] == has_passed


def test_expired_streams_are_not_replayed_in_slow_emulated_time(tiny_model):
    scenario = load_scenario("small", ["service.retention_s=90", "emulation.time_scale=3"])
    turns = Turns(prompt_tokens=LogNormal(mean=2), output_tokens=LogNormal(mean=2), pause_s=LogNormal(mean=5))
    workload = Workload(sessions=1, duration_s=70, turns=turns)
    history = simulate_workload(Simulation(scenario, tiny_model), tiny_model, workload)
    sent_times_s = {request.request_id: request.sent_s for request in history.requests}
    assert min(sent_times_s[replay.request_id] for replay in history.replays) > 70 - 90 / 3


@pytest.mark.parametrize(("duration_s", "has_passed"), [(25, True), (None, False)])
def test_run_passes_only_if_the_service_returns(tiny_model, duration_s, has_passed):
    fault = ScheduledFault(at_s=25, action="kill", nodes=("store-0",), duration_s=duration_s)
    turns = Turns(prompt_tokens=LogNormal(mean=2), output_tokens=LogNormal(mean=3), pause_s=LogNormal(mean=2))
    workload = Workload(sessions=1, duration_s=70, turns=turns, faults=(fault,))
    history = simulate_workload(Simulation(load_scenario("small"), tiny_model), tiny_model, workload)
    report = create_report(history, tiny_model)
    (outage,) = report["outages"]
    assert (report["passed"], outage["is_open"]) == (has_passed, not has_passed)
    assert any("until the end" in failure for failure in report["failures"]) != has_passed


def test_short_run_of_chat_has_traces_text_and_replays(tiny_model):
    workload = load_workload("chat").model_copy(
        update={"sessions": 1, "duration_s": 3, "ramp_s": 0, "warmup_s": 0}
        | {"turns": Turns(prompt_tokens=LogNormal(mean=2))}
    )
    history = simulate_workload(Simulation(load_scenario("small"), tiny_model), tiny_model, workload)
    assert [request.outcome for request in history.requests] == ["unfinished"]
    report = create_report(history, tiny_model)
    for name in ("reference_output", "saved_in_order", "single_epoch"):
        promise = report["promises"][name]
        assert (promise["status"], promise["checked_token_count"]) == ("holds", report["token_count"])
    assert "text" in report["promises"]["reference_output"]["detail"]


@pytest.mark.parametrize(("token_offset", "exit_code"), [(0, 0), (1, 1)])
def test_history_of_version_1_is_verified(tiny_model_directory, tmp_path, token_offset, exit_code):
    path = RELEASED_HISTORY_PATH
    if token_offset:
        history, path = read_history(path), tmp_path / "history.jsonl"
        history.requests[0].token_ids[1] += token_offset
        write_history(path, history)
    arguments = ["verify", str(path), "--model", str(tiny_model_directory), "--json"]
    result = CliRunner().invoke(create_app(), arguments, catch_exceptions=False)
    report = json.loads(result.stdout)
    assert (result.exit_code, report["wrong_token_count"]) == (exit_code, token_offset)
    assert get_statuses(report)["single_epoch"] == "holds"
