"""`orbitmesh compare`, and arrivals from a trace."""

import csv
import json
import subprocess

import pytest
from scipy.stats import ttest_rel

from orbitmesh.bench import arrivals
from orbitmesh.bench.arrivals import read_arrivals
from orbitmesh.bench.history import read_history
from orbitmesh.bench.reports.comparison_report import print_table, summarize_figure
from orbitmesh.errors import UsageError
from tests.bench.test_commands import COMMAND, invoke_command

HEADER = "time_s,prompt_tokens,output_tokens\n"
AZURE_TRACE = (
    "\ufeffTIMESTAMP,ContextTokens,GeneratedTokens\r\n"
    "2023-11-16 18:15:46.6805900,20,8\r\n"
    "2023-11-16 18:15:48.1805900,3000,1000\r\n"
    "2023-11-16 18:15:46.7805900,12,5\r\n\r\n"
)


def test_variants_replay_a_trace_on_the_same_seeds(tmp_path, tiny_model_directory, capsys):
    (tmp_path / "trace.csv").write_text(AZURE_TRACE, newline="")
    options = [
        "--trace",
        tmp_path / "trace.csv",
        "--duration=6",
        "--set=service.context_limit=40",
        "--seeds=2",
    ]
    options += ["--vary=board.gflops=5,50", "--vary=board.weight_memory_mb=1,2000", "--csv", "--jobs=1"]
    options += ["--model", tiny_model_directory, "--output-directory", tmp_path]
    result = subprocess.run([*COMMAND, "compare", "small", *options], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    impossible, slow, _, fast = csv.DictReader(result.stdout.splitlines())
    assert "weight_memory_mb" in impossible["error"] and slow["itl_p50_ms_difference"] == ""
    assert float(fast["itl_p50_ms_max"]) < float(slow["itl_p50_ms_min"])
    assert float(fast["itl_p50_ms_difference"]) < 0
    print_table(json.loads((tmp_path / "comparison.json").read_text())["variants"], "")
    assert capsys.readouterr().out.count("cannot run") == 2

    directory = tmp_path / "variant-3" / "seed-1"
    requests = sorted(read_history(directory / "history.jsonl").requests, key=lambda item: item.sent_s)
    sizes = [(round(item.sent_s, 3), len(item.prompt_token_ids), len(item.token_ids)) for item in requests]
    assert sizes == [(0, 20, 8), (0.1, 12, 5), (1.5, 30, 10)]
    report = json.loads((directory / "report.json").read_text())
    assert (report["arrival_count"], report["shortened_arrival_count"]) == (3, 1)


def test_margin_is_that_of_a_paired_t_test():
    values, baseline_values = [110, 205, 312, None], [100, 200, 300, 400]
    summary = summarize_figure(values, baseline_values)
    interval = summary["difference"] - summary["margin"], summary["difference"] + summary["margin"]
    assert interval == pytest.approx(ttest_rel(values[:3], baseline_values[:3]).confidence_interval())
    assert summarize_figure([1], [2])["margin"] is None


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "add the column time_s"),
        (HEADER, "there is no request"),
        (HEADER + "0,1,1\n1,2\n", "row 3 is '1,2'"),
        (HEADER + "nan,1,1\n", "row 2"),
        (HEADER + "0,-1,1\n", "row 2"),
    ],
)
def test_bad_trace_is_a_usage_error(tmp_path, text, message):
    (tmp_path / "trace.csv").write_text(text)
    with pytest.raises(UsageError, match=message):
        invoke_command("simulate", "small", "--trace", tmp_path / "trace.csv")


def test_long_trace_is_read_only_up_to_the_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(arrivals, "MAX_ARRIVAL_COUNT", 2)
    path = tmp_path / "trace.csv"
    path.write_text(HEADER + "5,1,1\n6,1,1\n7,1,1\nnever read\n")
    assert read_arrivals(path, 1.5) == [(0, 1, 1), (1, 1, 1)]
    with pytest.raises(UsageError, match="give a --duration below 2"):
        read_arrivals(path, None)


def test_repeated_variation_key_is_refused(tmp_path):
    options = ["--vary=board.gflops=5,50", "--vary=board.gflops =7", "--model", tmp_path / "missing"]
    result = subprocess.run([*COMMAND, "compare", "small", *options], capture_output=True, text=True)
    assert result.returncode != 0 and "--vary board.gflops is repeated" in result.stderr
