"""The output of `orbitmesh plan`."""

import json
from pathlib import Path

import pytest
import typer
from typer.testing import CliRunner

from orbitmesh.cli.commands.plan import register_commands
from orbitmesh.errors import UsageError
from orbitmesh.placement.capacity import estimate_session_capacity
from orbitmesh.placement.summary import summarize_plan
from tests.support.planning import create_inputs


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
def test_session_capacity_of_lumara_is_in_the_measured_range(layout: str) -> None:
    inputs = create_inputs("lumara", f"service.layout={layout}")
    arguments = (inputs.contact_plan, inputs.costs)
    summary = summarize_plan(inputs.create_plan(), "mesh", inputs.scenario, *arguments, inputs.activations)
    service, turn = inputs.scenario.service, (70, 215, 25)
    assert 400 <= estimate_session_capacity(summary, service, *arguments, turn) < 475
    strict_service = service.model_copy(update={"on_time_budget_s": 0.4})
    assert estimate_session_capacity(summary, strict_service, *arguments, turn) == 0
