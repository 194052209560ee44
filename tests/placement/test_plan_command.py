"""The output of `orbitmesh plan`."""

import json
from pathlib import Path

import pytest
import typer
from typer.testing import CliRunner

from orbitmesh.cli.commands.plan import register_commands
from orbitmesh.errors import UsageError


def run_command(model_directory: Path, *arguments: str) -> str:
    app = typer.Typer()
    register_commands(app)
    return (
        CliRunner()
        .invoke(app, ["strip", f"--model={model_directory}", *arguments], catch_exceptions=False)
        .stdout
    )


def test_text_lists_the_requested_lane(tiny_model_directory: Path) -> None:
    output = run_command(tiny_model_directory, "--lane=1", "--set=service.layout=lanes")
    for expected in ("Roofline:", "Lane 1:", "Experts of lane 1", "sat-01-", "Next polar drains"):
        assert expected in output


def test_json_has_drains_for_the_lanes_without_pair_links(tiny_model_directory: Path) -> None:
    report = json.loads(run_command(tiny_model_directory, "--json", "--set=service.stage_count=2"))
    draining = {drain["lane"] for drain in report["drains"] if drain["start_s"] == 0}
    polar = {lane["plan"]["lane"] for lane in report["lanes"] if lane["estimate"]["solo_stage_count"]}
    assert polar and polar <= draining and len(draining) < len(report["lanes"]) / 2
    assert report["roofline_token_time_s"] < report["median_token_time_s"] < report["board_time_s"]


def test_token_time_percentiles_rise_with_link_failures(tiny_model_directory: Path) -> None:
    forecasts = [
        json.loads(
            run_command(tiny_model_directory, "--json", f"--set=links.failure_probability={probability}")
        )["with_failures"]
        for probability in (0, 0.05, 0.5)
    ]
    for key in ("p50_token_time_s", "p99_token_time_s", "cut_share"):
        assert forecasts[0][key] <= forecasts[1][key] < forecasts[2][key], key
    assert forecasts[0]["cut_share"] == 0
    assert forecasts[0]["p99_token_time_s"] < forecasts[1]["p99_token_time_s"]
    assert f"p99 {forecasts[1]['p99_token_time_s'] * 1e3:.0f} ms" in run_command(tiny_model_directory)


def test_unknown_lane_is_a_usage_error(tiny_model_directory: Path) -> None:
    with pytest.raises(UsageError, match="--lane 999 does not exist"):
        run_command(tiny_model_directory, "--lane=999")


def test_bands_are_explained_with_their_rings_and_times(tiny_model_directory: Path) -> None:
    arguments = ("--set=service.ring_count=3", "--set=board.weight_memory_mb=600", "--band=1")
    report = json.loads(run_command(tiny_model_directory, "--json", *arguments))
    assert (report["layout"], len(report["lanes"])) == ("bands", 10)
    assert report["max_weight_mb"] == max(report["lanes"][0]["weight_mb"].values()) <= 600
    failures, (pair, triple, *_) = report["with_failures"], report["group_forecasts"]
    assert triple["token_time_s"] < pair["token_time_s"] < failures["p99_token_time_s"]
    assert failures["p50_token_time_s"] == pytest.approx(pair["token_time_s"], rel=0.05)
    output = run_command(tiny_model_directory, *arguments)
    for expected in (
        "bands, because the scenario sets service.ring_count = 3",
        "sat-00-03 to sat-03-03",
        "embedding, head",
        f"about {report['session_capacity']} sessions",
        "10 of 3 rings across planes",
        "along_planes",
        f"p99 {failures['p99_token_time_s'] * 1e3:.0f} ms",
    ):
        assert expected in output


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_suggested_shell_serves_the_sessions(tiny_model_directory: Path, layout: str) -> None:
    arguments = (f"--set=service.layout={layout}", "--sessions=600")
    report = json.loads(run_command(tiny_model_directory, "--json", *arguments))
    fleet = report["sessions"]["required_fleet"]
    assert not report["sessions"]["is_served"] and report["session_capacity"] < 600
    assert report["session_capacity"] == report["capacity_by_limit"][report["capacity_limit"]]
    output = run_command(tiny_model_directory, *arguments)
    assert f"600, not served on time\nSatellites: about {fleet['satellite_count']} would" in output
    suggested_options = output.splitlines()[-1].split()
    larger = json.loads(run_command(tiny_model_directory, "--json", *arguments, *suggested_options))
    assert larger["sessions"]["is_served"] and larger["satellite_count"] == fleet["satellite_count"]
    assert larger["session_capacity"] == fleet["session_capacity"] < 1.3 * 600


def test_roofline_omits_dead_satellites(tiny_model_directory: Path) -> None:
    report = json.loads(
        run_command(tiny_model_directory, "--json", "--set=constellation.dead_satellites=0.25")
    )
    assert report["roofline_tokens_per_s"] == pytest.approx(96 / report["board_time_s"])


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_token_time_beyond_the_promise_is_a_warning(tiny_model_directory: Path, layout: str) -> None:
    arguments = (f"--set=service.layout={layout}", "--set=service.on_time_budget_s=60", "--sessions=1")
    assert "Warning:" not in run_command(tiny_model_directory, *arguments, "--set=board.gflops=0.5")
    output = run_command(tiny_model_directory, *arguments, "--set=board.gflops=0.05")
    assert "the 10 s promise cannot cover" in output and "1, not served" in output


def test_settings_without_effect_are_listed_for_bands_only(tiny_model_directory: Path) -> None:
    output = run_command(tiny_model_directory, "--set=service.layout=bands")
    for key in ("frequency_placement", "replacement"):
        assert f"No effect:  service.{key}, because" in output
    assert "No effect" not in run_command(tiny_model_directory, "--set=service.layout=lanes")
