"""Each checker accepts a correct history and reports a deliberately broken one."""

import msgspec
import pytest

from orbitmesh.bench.checks.checkers import check_history, check_resume_or_refuse, check_slowdown
from orbitmesh.bench.history import ConnectionRecord, FaultRecord
from orbitmesh.errors import UsageError
from tests.support.histories import create_request, create_test_history

TIMES_S = [1.0, 2.0, 3.0, 4.0]
NO_FAILURES = ["links.failure_probability=0"]


def get_violated_promises(checkpoint, request, replay=None):
    history = create_test_history(checkpoint, [request])
    history.replays.extend([replay] if replay else [])
    return {promise for promise, violations in check_history(history, checkpoint).items() if violations}


def create_traced_request(checkpoint, modify_trace):
    layer_count = checkpoint.config.shape.layer_count
    steps = [("attention", 0), ("attention", 8), ("expert-1", 0), ("expert-5", 8)]
    trace = [[layer, block, satellite, 1] for layer in range(layer_count) for block, satellite in steps]
    trace.append([layer_count, "head", 0, 1])
    return create_request(checkpoint, [1.0], traces=[msgspec.Raw(msgspec.json.encode(modify_trace(trace)))])


def test_correct_history_has_no_violation(tiny_model):
    replay = create_request(tiny_model, TIMES_S, is_replay=True)
    assert get_violated_promises(tiny_model, create_request(tiny_model, TIMES_S), replay) == set()
    assert get_violated_promises(tiny_model, create_traced_request(tiny_model, lambda trace: trace)) == set()


@pytest.mark.parametrize(
    ("field", "value", "promise"),
    [
        ("token_ids", 1, "reference_output"),
        ("state_digests", "00", "reference_output"),
        ("sequence_numbers", 1, "saved_in_order"),
        ("sequence_numbers", 3, "saved_in_order"),
        ("epochs", 3, "single_epoch"),
    ],
)
def test_modified_token_violates_exactly_its_promise(tiny_model, field, value, promise):
    request = create_request(tiny_model, TIMES_S)
    getattr(request, field)[2] = value
    assert get_violated_promises(tiny_model, request) == {promise}


@pytest.mark.parametrize(
    "changes",
    [
        {"epochs": [1, 1, 2, 1]},
        {"token_ids": [1, 1, 1, 1]},
        {"outcome": "unfinished", "state_digests": ["00"] * 4},
        {"outcome": "failed", "ending": "rejected"},
    ],
)
def test_replay_that_differs_or_is_rejected_is_a_violation(tiny_model, changes):
    replay = create_request(tiny_model, TIMES_S, is_replay=True, **changes)
    assert get_violated_promises(tiny_model, create_request(tiny_model, TIMES_S), replay) == {
        "saved_in_order"
    }


@pytest.mark.parametrize(("outcome", "expected"), [("completed", {"saved_in_order"}), ("unfinished", set())])
def test_shorter_replay_is_a_violation_only_if_it_completed(tiny_model, outcome, expected):
    replay = create_request(tiny_model, TIMES_S[:2], is_replay=True, outcome=outcome)
    assert get_violated_promises(tiny_model, create_request(tiny_model, TIMES_S), replay) == expected


@pytest.mark.parametrize(
    "modify_trace",
    [
        pytest.param(lambda trace: [[0, "attention", 0, 2], *trace[1:]], id="mixed epochs"),
        pytest.param(lambda trace: [[0, "attention", 2, 1], *trace[1:]], id="satellite of another epoch"),
        pytest.param(lambda trace: [[0, "attention", 1, 1], *trace[1:]], id="satellite of another lane"),
        pytest.param(lambda trace: [*trace, [0, "expert-2", 0, 1]], id="third expert"),
        pytest.param(lambda trace: trace[4:], id="missing layer"),
        pytest.param(lambda trace: None, id="missing trace"),
    ],
)
def test_inconsistent_trace_is_a_violation(tiny_model, modify_trace):
    assert get_violated_promises(tiny_model, create_traced_request(tiny_model, modify_trace)) == {
        "single_epoch"
    }


@pytest.mark.parametrize(
    ("times_s", "changes", "is_violation"),
    [
        ([1, 11.5], {}, True),
        ([1, 10.5], {}, False),
        ([30, 31], {}, False),
        ([1, 2], {"max_tokens": 3}, True),
        ([1, 2], {"outcome": "unfinished", "ending": "truncated"}, True),
        ([1, 2], {"outcome": "unfinished", "ending": "open", "ended_s": 13}, True),
        ([1, 2], {"outcome": "unfinished", "ending": "error", "ended_s": 13}, True),
        ([1, 2], {"outcome": "unfinished", "ending": "error", "ended_s": 11}, False),
    ],
)
def test_stall_or_truncation_without_an_error_is_a_violation(tiny_model, times_s, changes, is_violation):
    violated = get_violated_promises(tiny_model, create_request(tiny_model, times_s, **changes))
    assert violated == ({"resume_or_refuse"} if is_violation else set())


@pytest.mark.parametrize(
    ("resumed_times_s", "expected"),
    [
        ([11.9, 21, 30], set()),
        ([52, 53, 54], {"resume_or_refuse"}),
        ([2.9, 59, 60], {"resume_or_refuse"}),
        ([2.1, 3, 14], {"resume_or_refuse"}),
    ],
)
def test_resume_has_the_limit_from_its_start(tiny_model, resumed_times_s, expected):
    connections = [
        ConnectionRecord(station=0, opened_s=0, started_s=0, ended_s=2, token_count=1, ending="error"),
        ConnectionRecord(
            station=1, opened_s=2, started_s=2.1, ended_s=resumed_times_s[-1], token_count=3, ending="done"
        ),
    ]
    request = create_request(tiny_model, [1, *resumed_times_s], connections=connections)
    assert get_violated_promises(tiny_model, request) == expected


@pytest.mark.parametrize("times_s", [[], [0.1]])
def test_replay_that_hangs_is_a_violation(tiny_model, times_s):
    replay = create_request(
        tiny_model, times_s, is_replay=True, outcome="unfinished", ending="open", ended_s=15
    )
    assert get_violated_promises(tiny_model, create_request(tiny_model, TIMES_S), replay) == {
        "resume_or_refuse"
    }


@pytest.mark.parametrize(
    ("ending", "action", "violation_count"),
    [
        ("silent", "isolate", 1),
        ("broken", "isolate", 1),
        ("silent", "pause", 0),
        ("broken", "kill", 0),
        ("error", "isolate", 0),
    ],
)
def test_limit_spans_the_lost_connections_that_no_fault_explains(tiny_model, ending, action, violation_count):
    connections = [
        ConnectionRecord(station=0, opened_s=time_s, ended_s=time_s + 5, token_count=count, ending=ending)
        for time_s, count in ((0, 2), (5, 0), (10, 0))
    ]
    request = create_request(tiny_model, [1, 2], connections=connections, outcome="failed")
    history = create_test_history(tiny_model, [request])
    history.faults.append(
        FaultRecord(time_s=3, fault={"action": action, "nodes": ["station-00"], "duration_s": 20})
    )
    assert len(list(check_resume_or_refuse(history))) == violation_count


@pytest.mark.parametrize(
    ("action", "node", "time_s", "violation_count"),
    [
        ("pause", "station-00", 10.0, 0),
        ("pause", "station-01", 10.0, 1),
        ("pause", "station-00", 5.0, 1),
        ("pause", "station-00", 11.0, 1),
        ("isolate", "station-00", 10.0, 1),
    ],
)
def test_gap_timeout_is_a_violation_unless_the_station_is_paused(
    tiny_model, action, node, time_s, violation_count
):
    request = create_request(tiny_model, [1], outcome="unfinished", ending="stalled", ended_s=10.8)
    history = create_test_history(tiny_model, [request])
    fault = {"action": action, "nodes": [node], "duration_s": 2}
    history.faults.append(FaultRecord(time_s=time_s, fault=fault))
    assert len(list(check_resume_or_refuse(history))) == violation_count


@pytest.mark.parametrize(("gap_s", "violation_count"), [(1.49, 0), (1.51, 1)])
def test_slowdown_is_relative_to_the_baseline(tiny_model, gap_s, violation_count):
    baseline = create_test_history(tiny_model, [create_request(tiny_model, TIMES_S)], overrides=NO_FAILURES)
    history = create_test_history(tiny_model, [create_request(tiny_model, [1, 2, 2 + gap_s])])
    assert len(check_history(history, tiny_model, baseline)["bounded_slowdown"]) == violation_count


def test_slowdown_counts_the_load_that_was_refused(tiny_model):
    served = [create_request(tiny_model, TIMES_S, index) for index in range(20)]
    baseline = create_test_history(tiny_model, served, overrides=NO_FAILURES)
    refused = [
        create_request(tiny_model, [], index, outcome="refused", ending="refused") for index in range(1, 20)
    ]
    (violation,) = check_slowdown(create_test_history(tiny_model, [served[0], *refused]), baseline)
    assert violation.message.startswith("4 tokens arrived")


def test_incomparable_baseline_or_other_model_is_a_usage_error(tiny_model, stand_in):
    history = create_test_history(tiny_model, [])
    with pytest.raises(UsageError, match=r"failure_probability = 0\.05"):
        list(check_slowdown(history, history))
    with pytest.raises(UsageError, match=r"workload\.duration_s = 30"):
        list(check_slowdown(history, create_test_history(tiny_model, [], 30, overrides=NO_FAILURES)))
    with pytest.raises(UsageError, match="--model"):
        check_history(history, stand_in)
