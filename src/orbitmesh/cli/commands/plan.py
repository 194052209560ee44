"""`orbitmesh plan`: explain a placement without starting a cluster."""

from itertools import groupby
from math import isfinite
from typing import TYPE_CHECKING, Annotated

import typer

from orbitmesh.cli import options
from orbitmesh.cli.scenario_choice import choose_scenario
from orbitmesh.cli.tables import print_table
from orbitmesh.errors import UsageError

if TYPE_CHECKING:
    from orbitmesh.placement.failure_forecast import FailureForecast
    from orbitmesh.placement.summary import PlanSummary
    from orbitmesh.scenario.costs import CostModel
    from orbitmesh.scenario.nodes import NodeDirectory
    from orbitmesh.scenario.settings import Ephemeris

_LISTED_DRAIN_COUNT = 12
_MAX_SESSION_COUNT = 10**9


def register_commands(app: typer.Typer) -> None:
    app.command("plan")(explain_plan)


def explain_plan(
    scenario_name: options.ScenarioArgument = None,
    placement: options.PlacementOption = "mesh",
    model: options.ModelOption = None,
    overrides: options.SetOption = None,
    lane: Annotated[
        int | None,
        typer.Option(
            "--lane", "--band", help="The lane or band to list. Default: 0, or none with --sessions."
        ),
    ] = None,
    session_count: Annotated[
        int | None,
        typer.Option(
            "--sessions",
            min=1,
            max=_MAX_SESSION_COUNT,
            help="Say whether this many chat sessions are served on time, and how many satellites they need.",
        ),
    ] = None,
    as_json: options.JsonOption = False,
) -> None:
    """Show a placement's layout and its reason, memory, token times, capacity and polar drains."""
    import msgspec

    from orbitmesh.cli.capacity_report import create_capacity_report, describe_capacity
    from orbitmesh.model.profile import profile_model
    from orbitmesh.placement.plan_forecast import PlanForecast
    from orbitmesh.placement.summary import summarize_plan
    from orbitmesh.scenario.loading import load_scenario

    scenario = load_scenario(choose_scenario(scenario_name, model), overrides or ())
    shape, activations = profile_model(model)
    forecast = PlanForecast(placement, scenario, shape, activations)
    costs, routing = forecast.costs, "measured" if activations.any() else "uniform"
    if lane and not 0 <= lane < len(forecast.plan):
        raise UsageError(f"--lane {lane} does not exist; use a value from 0 to {len(forecast.plan) - 1}")
    summary, capacity = summarize_plan(forecast), create_capacity_report(forecast, session_count)
    ephemeris = scenario.constellation.ephemeris
    if as_json:
        report = {"scenario": scenario.name, "placement": placement, "routing": routing}
        charges = {"dimension_source": costs.dimension_source, "charged_shape": costs.charged_shape}
        fleet = {"ephemeris": ephemeris.model_dump(mode="json")} if ephemeris else {}
        typer.echo(msgspec.json.encode(report | fleet | charges | vars(capacity) | vars(summary)))
        return
    typer.echo(f"{scenario.name}, placement {placement}, at {summary.time_s:g} s. All times are calculated.")
    _print_model(costs, scenario.cost_model.weight_bytes, routing)
    _print_overview(summary)
    typer.echo(describe_capacity(capacity, forecast))
    if session_count and lane is None:
        return
    (_print_band if forecast.has_bands else _print_lane)(summary, lane or 0, forecast.nodes)
    _print_drains(summary)
    if ephemeris:
        _print_fleet(ephemeris)


def _print_fleet(ephemeris: "Ephemeris") -> None:
    sizes = [len(plane) for plane in ephemeris.planes]
    typer.echo(f"\nEphemeris: {sum(sizes)} satellites in {len(sizes)} planes of {', '.join(map(str, sizes))}")
    if ephemeris.excluded:
        print_table(
            f"Satellites left out: {len(ephemeris.excluded)}",
            ["Catalog number", "Name", "Reason"],
            [[item.catalog_number, ascii(item.name)[1:-1], item.reason] for item in ephemeris.excluded],
        )


def _print_model(costs: "CostModel", weight_bytes: int, routing: str) -> None:
    shape = costs.charged_shape
    shared = (
        f", and a shared one as large as {shape.shared_expert_count}" if shape.shared_expert_count else ""
    )
    owner = "model's own" if costs.dimension_source == "checkpoint" else "scenario's"
    evidence = "on sample text" if routing == "measured" else "by assumption, since no weights were read"
    typer.echo(
        f"Model:      {shape.layer_count} layers, top-{shape.routed_top_k} of {shape.routed_expert_count} "
        f"experts{shared}\n"
        f"Charged:    the {owner} dimensions, {shape.count_weights() * weight_bytes / 1e9:.3g} GB: "
        f"hidden size {shape.hidden_size}, expert size {shape.expert_size}, "
        f"vocabulary {shape.vocabulary_size}\n"
        f"Routing:    {routing} {evidence}"
    )


def _print_overview(summary: "PlanSummary") -> None:
    plan = summary.lanes[0].plan
    if summary.layout == "bands":
        direction = summary.band_shapes[0].direction.replace("_", " ")
        shape = f"Bands:      {len(summary.lanes)} of {len(plan.stages)} rings {direction}"
        execution = "2 or 3 adjacent satellites per ring decode together, and idle satellites prefill"
    else:
        shape = f"Lanes:      {len(summary.lanes)} of {len(plan.stages)} stages"
        execution = f"{plan.decode_mode} decoding, prefill chunk size {plan.prefill_chunk_size}"
    dead = f", without {len(summary.dead_satellites)} dead ones" if summary.dead_satellites else ""
    ineffective = "".join(
        f"No effect:  {key}, because {reason}\n" for key, reason in summary.ineffective_settings.items()
    )
    typer.echo(
        f"Layout:     {summary.layout}, because {summary.layout_reason}\n"
        f"{shape}, on {summary.used_satellite_count} of {summary.satellite_count} satellites{dead}\n"
        f"Execution:  {execution}\n{ineffective}"
        f"Weights:    up to {summary.max_weight_mb:.0f} of {summary.weight_capacity_mb:g} MB per satellite\n"
        f"Token time: {_describe_failures(summary.with_failures)}\n"
        f"            {summary.median_token_time_s * 1e3:.0f} ms on the median lane with no link down\n"
        f"Roofline:   {summary.board_time_s * 1e3:.0f} ms of board time per token, so at most "
        f"{summary.roofline_tokens_per_s:.0f} tokens/s, or {summary.roofline_token_time_s * 1e3:.0f} ms "
        f"per token for {summary.design_stream_count} streams"
    )


def _describe_failures(forecast: "FailureForecast") -> str:
    condition = f"with {forecast.failure_probability * 100:g}% of links down"
    if forecast.p50_token_time_s is None or forecast.p99_token_time_s is None:
        return f"unknown {condition}, because every draw cuts a satellite of the lane off"
    p50_ms, p99_ms = forecast.p50_token_time_s * 1e3, forecast.p99_token_time_s * 1e3
    text = f"p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms for one stream {condition}"
    if forecast.cut_share:
        text += f",\n            without the {forecast.cut_share:.2%} of draws that cut a satellite off"
    return text


def _print_band(summary: "PlanSummary", band: int, nodes: "NodeDirectory") -> None:
    from orbitmesh.placement.plan import NO_QUARTER

    shape_rows: list[list[object]] = [
        [
            shape.direction,
            shape.ring_count,
            shape.band_count,
            "whole" if shape.has_whole_experts else "3 of 4 quarters",
            f"{max(shape.spare_count, 0):.1f}",
            f"{shape.p99_token_time_s * 1e3:.0f}" if shape.p99_token_time_s else "-",
            "" if shape.is_suitable else shape.assessment,
        ]
        for shape in summary.band_shapes
    ]
    columns = ["Direction", "Rings", "Bands", "Experts", "Spares", "p99 (ms)", "Objection"]
    print_table("Shapes that fit, the chosen one first", columns, shape_rows)
    details = summary.lanes[band]
    ring_rows: list[list[object]] = []
    for ring, stage in enumerate(details.plan.stages):
        layers = details.plan.get_attention_layers(stage)
        others = {0: "embedding, head", len(details.plan.stages) - 1: "head"}.get(ring, "-")
        experts = "whole" if stage.missing_quarters[0] == NO_QUARTER else "3 of 4 quarters"
        members = f"{nodes.get_name(stage.members[0])} to {nodes.get_name(stage.members[-1])}"
        weight_mb = max(details.weight_mb[member] for member in stage.members)
        ring_rows.append([ring, f"{layers[0]} to {layers[-1]}", experts, others, members, f"{weight_mb:.0f}"])
    token_time_s = details.estimate.token_time_s
    speed = (
        f"{token_time_s * 1e3:.0f} ms per token on its median pair"
        if isfinite(token_time_s)
        else "no pair has its link now"
    )
    print_table(
        f"Band {band}: {speed}", ["Ring", "Layers", "Experts", "Other blocks", "Members", "MB"], ring_rows
    )
    time_rows: list[list[object]] = [
        [length, *(f"{item.token_time_s * 1e3:.0f}" for item in items)]
        for length, items in groupby(summary.group_forecasts, lambda item: item.context_length)
    ]
    print_table(
        "Token time on the median link", ["Context length", "Pairs (ms)", "Groups of 3 (ms)"], time_rows
    )


def _print_lane(summary: "PlanSummary", lane: int, nodes: "NodeDirectory") -> None:
    from orbitmesh.model.steps import get_step_block_id

    details = summary.lanes[lane]
    plan, estimate = details.plan, details.estimate

    def join_names(satellites: tuple[int, ...]) -> str:
        return " ".join(map(nodes.get_name, satellites)) or "-"

    stage_rows = []
    for index, stage in enumerate(plan.stages):
        first_block, last_block = (
            get_step_block_id(step, len(plan.expert_hosts)).replace("router", "experts")
            for step in (stage.first_step, stage.end_step - 1)
        )
        weight_mb = max(details.weight_mb[member] for member in stage.members)
        stage_rows.append(
            [index // 2, index, first_block, last_block, join_names(stage.members), f"{weight_mb:.0f}"]
        )
    print_table(
        f"Lane {lane}: {estimate.token_time_s * 1e3:.0f} ms per token, "
        f"bottleneck {estimate.bottleneck_s * 1e3:.0f} ms, "
        f"{estimate.solo_stage_count} stages without their pair link",
        ["Ring", "Stage", "First step", "Last step", "Members", "MB"],
        stage_rows,
    )
    expert_rows = []
    for layer, layer_hosts in enumerate(plan.expert_hosts):
        groups: dict[tuple[tuple[int, ...], tuple[int, ...]], list[int]] = {}
        for expert, hosts in enumerate(layer_hosts):
            groups.setdefault((hosts, plan.backup_hosts[layer][expert]), []).append(expert)
        for (hosts, backups), experts in groups.items():
            share = sum(summary.activation_shares[layer][expert] for expert in experts)
            listed = "all" if len(groups) == 1 else " ".join(map(str, experts))
            expert_rows.append([layer, listed, f"{share:.0%}", join_names(hosts), join_names(backups)])
    print_table(f"Experts of lane {lane}", ["Layer", "Experts", "Load", "Hosts", "Backup hosts"], expert_rows)


def _print_drains(summary: "PlanSummary") -> None:
    active_lanes = [str(drain.lane) for drain in summary.drains if drain.start_s == summary.time_s]
    coming = [drain for drain in summary.drains if drain.start_s > summary.time_s][:_LISTED_DRAIN_COUNT]
    typer.echo(f"\n{summary.layout.capitalize()} in a polar drain now: {' '.join(active_lanes) or 'none'}")
    if coming:
        rows: list[list[object]] = [[drain.lane, f"{drain.start_s:g}"] for drain in coming]
        print_table("Next polar drains", [summary.layout[:-1].capitalize(), "Start (s)"], rows)
