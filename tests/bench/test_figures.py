import json

import pytest

from orbitmesh.bench.history import FaultRecord, StatusSample, read_history, write_history
from orbitmesh.bench.reports.figures import compute_figures
from orbitmesh.bench.reports.report_html import collect_chart_data
from orbitmesh.bench.reports.results import Results
from orbitmesh.errors import UsageError
from tests.support.histories import create_request, create_test_history

UNFINISHED = {"outcome": "unfinished", "ending": "open", "max_tokens": 100}


def test_open_gap_counts_and_warmup_does_not(tiny_model):
    requests = [
        create_request(tiny_model, [1, 9, 11, 12]),
        create_request(tiny_model, [14, 15], 1, ended_s=20, station=2, **UNFINISHED),
    ]
    figures = compute_figures(create_test_history(tiny_model, requests, duration_s=20, warmup_s=10), set())
    assert figures["minutes"] == [{"start_s": 10, "gap_count": 4, "itl_p50_ms": 1000, "itl_p99_ms": 5000}]
    assert figures["longest_stall_ms"] == figures["itl_ms"]["p99"] == 5000
    assert figures["output_tokens_per_s"] == 0.4
    assert figures["worst_station"]["name"] == "station-02"
    assert figures["on_time_share"] is None


@pytest.mark.parametrize(
    ("times_s", "changes", "expected_share"),
    [
        ([4.0, 4.7], {}, 1),
        ([4.1, 4.7], {}, 0),
        ([1.0, 4.9], {}, 0),
        ([1.0], {"ended_s": 4.7, **UNFINISHED}, 1),
        ([1.0], {"ended_s": 4.9, **UNFINISHED}, 0),
        ([], {"ended_s": 0.1, "outcome": "refused", "ending": "refused"}, 0),
    ],
)
def test_on_time_share_follows_the_deadlines(tiny_model, times_s, changes, expected_share):
    """The allowance for 4 prompt tokens is 4 s, and the budget is 0.8 s."""
    history = create_test_history(tiny_model, [create_request(tiny_model, times_s, **changes)])
    assert compute_figures(history, set())["on_time_share"] == expected_share
    assert compute_figures(history, {0})["on_time_share"] == 0


def test_each_tier_has_its_own_figures(tiny_model):
    requests = [create_request(tiny_model, [1, 2]), create_request(tiny_model, [4, 7, 10], 1)]
    requests[1].service_tier = "flex"
    tiers = compute_figures(create_test_history(tiny_model, requests), set())["tiers"]
    figures = {
        name: (tier["time_to_first_token_ms"]["p50"], tier["itl_ms"]["p99"]) for name, tier in tiers.items()
    }
    assert figures == {"default": (1000, 1000), "flex": (4000, 3000)}


def test_worst_minute_and_resume_gaps_locate_a_fault(tiny_model):
    requests = [
        create_request(tiny_model, list(range(1, 120))),
        create_request(tiny_model, [68, 69, 72, 73], 1),
        create_request(tiny_model, [68, 69], 2, ended_s=120, **UNFINISHED),
    ]
    history = create_test_history(tiny_model, requests, duration_s=120)
    history.faults.append(FaultRecord(time_s=69.5, fault={"action": "kill", "nodes": ["sat-00-00"]}))
    figures = compute_figures(history, set())
    (fault,) = figures["faults"]
    assert figures["worst_minute"]["start_s"] == 60
    assert (fault["stream_count"], fault["affected_count"], fault["resumed_count"]) == (3, 2, 1)
    assert (fault["resume_gap_ms"]["p50"], fault["resume_gap_ms"]["max"]) == (3000, 51000)


def test_recovery_figures_cover_the_exposed_streams_and_the_worst_window(tiny_model):
    requests = [
        create_request(tiny_model, list(range(1, 120))),
        create_request(tiny_model, [*range(1, 61), *range(85, 120)], 1),
        create_request(tiny_model, [59, 60, 65], 2),
        create_request(tiny_model, [59, 60], 3, ended_s=62, **UNFINISHED),
    ]
    for request in requests:
        request.stream_id = f"chatcmpl-{request.request_id}abc"
    history = create_test_history(tiny_model, requests, duration_s=120)
    body = {"action": "kill", "nodes": ["sat-00-00"]}
    history.faults.append(FaultRecord(time_s=60, fault=body, exposed_streams=["1a", "2a", "3a"]))
    (fault,) = compute_figures(history, set())["faults"]
    assert (fault["exposed_count"], fault["recovered_shares"]) == (3, {"10_s": 1 / 3, "30_s": 2 / 3})
    assert (fault["lowest_output_tokens_per_s"], fault["lowest_output_share"]) == (1.05, 0.508)


def test_worst_window_of_a_fault_ends_at_the_next_fault(tiny_model):
    requests = [
        create_request(tiny_model, list(range(1, 120))),
        create_request(tiny_model, list(range(1, 91)), 1),
    ]
    history = create_test_history(tiny_model, requests, duration_s=120)
    body = {"action": "kill", "nodes": ["sat-00-00"]}
    history.faults.extend(FaultRecord(time_s=time_s, fault=body) for time_s in (60, 85, 90))
    faults = compute_figures(history, set())["faults"]
    assert [fault["lowest_output_tokens_per_s"] for fault in faults] == [2, 0.95, 0.95]


def test_host_figures_use_wall_time_and_flag_lateness(tiny_model):
    history = create_test_history(tiny_model, [], overrides=["emulation.time_scale=2"])
    history.header.driver, history.footer.lateness_p99_ms = "processes", 5.1
    history.samples.extend(
        StatusSample(
            time_s=time_s, epoch=1, migrated_bytes=50 + time_s, host_cpu_s=cpu_s, memory_pss_bytes=None
        )
        for time_s, cpu_s in ((0, 100), (10, 160))
    )
    figures = compute_figures(history, set())
    assert (figures["host_cpu_cores"], figures["is_host_limited"], figures["migrated_bytes"]) == (3, True, 10)


def test_cpu_per_token_and_steal_cover_the_sampled_time_after_the_warmup(tiny_model):
    history = create_test_history(
        tiny_model, [create_request(tiny_model, [9, 11, 12, 13, 20, 21])], warmup_s=10
    )
    history.header.driver = "processes"
    history.samples.extend(
        StatusSample(
            time_s=time_s,
            epoch=1,
            migrated_bytes=0,
            host_cpu_s=satellite_s + 1,
            host_cpu_s_by_role={"satellite": satellite_s, "store": 1},
            host_steal_s=steal_s,
            memory_pss_bytes=None,
        )
        for time_s, satellite_s, steal_s in ((0, 0, 0), (10, 5, 30), (20, 5.2, 45))
    )
    figures = compute_figures(history, set())
    assert (figures["cpu_ms_per_token"], figures["steal_cores"]) == (50, 1.5)
    assert figures["cpu_ms_per_token_by_role"] == {"satellite": 50, "store": 0}


def test_throughput_chart_counts_first_tokens_and_no_open_gaps(tiny_model):
    requests = [create_request(tiny_model, [1], index, ended_s=10, **UNFINISHED) for index in range(5)]
    history = create_test_history(tiny_model, requests, duration_s=10)
    assert collect_chart_data(history).throughput == [(2.5, 1), (7.5, 0)]


def test_results_compare_placements_in_a_self_contained_page(tiny_model, tmp_path):
    results = Results(tmp_path, run_count=2)
    for placement, requests in (("mesh", [create_request(tiny_model, [1, 2, 3])]), ("random", [])):
        history = create_test_history(tiny_model, requests)
        history.header.placement = placement
        history.faults.append(FaultRecord(time_s=2, fault={"action": "kill", "nodes": ["<script>"]}))
        history.replays.extend(create_request(tiny_model, [1, 2, 3], is_replay=True) for _ in requests)
        write_history(results.get_history_path(placement), history)
        assert read_history(results.get_history_path(placement)) == history
        results.add_history(results.get_history_path(placement))
        assert results.has_passed == bool(requests)
    reports = json.loads((tmp_path / "report.json").read_text())
    assert [report["itl_ms"]["p99"] for report in reports] == [1000, None]
    page = (tmp_path / "report.html").read_text()
    assert "<th>mesh</th><th>random</th>" in page and "<polyline" in page and 'class="fault"' in page
    assert 'passed">mesh: PASSED.' in page and 'failed">random: FAILED. No token arrived.' in page
    assert '<h2 class="verdict failed">FAILED: 1 of 2 runs passed, and 0 of 3 tokens are wrong' in page
    assert "<script" not in page and "http" not in page


@pytest.mark.parametrize(
    ("modify_text", "message"),
    [
        (lambda text: text.replace('"version":5', '"version":6'), "version = 6"),
        (lambda text: text.splitlines()[0], "footer record is missing"),
        (lambda text: text[:-20], "truncated"),
        (lambda text: text.replace('"epochs":[1,1]', '"epochs":[1]'), "2 tokens and 1 epochs"),
        (lambda text: text.replace('"is_replay":false', '"is_replay":true'), "no original record"),
    ],
)
def test_damaged_history_is_a_usage_error(tiny_model, tmp_path, modify_text, message):
    path = tmp_path / "history.jsonl"
    write_history(path, create_test_history(tiny_model, [create_request(tiny_model, [1, 2])]))
    path.write_text(modify_text(path.read_text()))
    with pytest.raises(UsageError, match=message):
        read_history(path)


def test_returning_turn_is_a_hit_if_it_recomputes_less_than_a_block(tiny_model):
    counts = [(100, 85), (100, 84), (100, None), (None, 100)]
    requests = [
        create_request(tiny_model, [1], index, known_token_count=known, cached_token_count=cached)
        for index, (known, cached) in enumerate(counts)
    ]
    figures = compute_figures(create_test_history(tiny_model, requests), set())
    assert (figures["returning_hit_count"], figures["returning_turn_count"]) == (1, 2)
