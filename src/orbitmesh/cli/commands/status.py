"""`orbitmesh status`: show a running cluster."""

import json
from collections import Counter, defaultdict
from statistics import median
from typing import Any

import typer

from orbitmesh.cli.admin_requests import request_admin_api
from orbitmesh.cli.options import DEFAULT_ADMIN_URL, AdminUrlOption, JsonOption

LISTED_NAME_COUNT = 5


def register_commands(app: typer.Typer) -> None:
    app.command("status")(show_status)


def show_status(admin_url: AdminUrlOption = DEFAULT_ADMIN_URL, as_json: JsonOption = False) -> None:
    """Show the health, streams, latency, nodes, links, epoch, migrations and faults of a running cluster."""
    status = request_admin_api(admin_url, "/status?service=true")
    if as_json:
        print(json.dumps(status))
        return
    for label, text in describe_service(status) + create_summary(status):
        print(f"{label:<11} {text}")


def describe_service(status: dict[str, Any]) -> list[tuple[str, str]]:
    service, traffic = status["service"], status["traffic"]
    station_count = sum(node["role"] == "station" for node in status["nodes"])
    streams = f"{traffic['running_count']} running, {traffic['waiting_count']} waiting"
    return [
        (
            "health",
            f"{service['level']}, {service['serving_station_count']} of {station_count} stations can serve",
        ),
        *(("cause", cause) for cause in service["causes"]),
        ("streams", f"{streams}, {traffic['tokens_per_s'] or 0:.0f} tokens/s"),
        ("latency", f"{describe_latency(traffic)} in the last second"),
        ("", f"{describe_latency(status['itl_since_start'])} since the stations started"),
    ]


def describe_latency(percentiles: dict[str, Any]) -> str:
    if percentiles["p50_s"] is None:
        return "no samples"
    return f"ITL p50 {percentiles['p50_s'] * 1000:.0f} ms, p99 {percentiles['p99_s'] * 1000:.0f} ms"


def create_summary(status: dict[str, Any]) -> list[tuple[str, str]]:
    nodes, links = status["nodes"], status["links"]
    satellites = sorted(
        (node for node in nodes if node["role"] == "satellite"), key=lambda node: -node["utilization"]
    )
    rows = [
        ("scenario", f"{status['scenario']}, placement {status['placement']}, time {status['time']:.1f} s"),
        ("layout", describe_layout(status)),
        ("nodes", ", ".join(f"{count} {role}" for role, count in Counter(n["role"] for n in nodes).items())),
        ("links", f"{sum(link['up'] for link in links)} up of {len(links)} scheduled"),
        ("leader", next((node["name"] for node in nodes if node.get("leader")), "none")),
        ("epoch", f"{status['epoch']}, {status['migrated_bytes'] / 1e6:.0f} MB migrated"),
        (
            "boards",
            f"median utilization {median(node['utilization'] for node in satellites):.0%}, "
            f"busiest {satellites[0]['name']} at {satellites[0]['utilization']:.0%}",
        ),
        ("host", f"{status['host_cpu_cores']:.1f} cores, p99 lateness {status['lateness_p99_ms']:.2f} ms"),
        ("stations", join_names(status["station_urls"])),
    ]
    if status["deployment"]:
        rows.append(("rollout", describe_deployment(status["deployment"])))
    if drained_count := max(len(node["details"].get("drained_nodes", ())) for node in nodes):
        rows.append(("drained", f"{drained_count} nodes, which GET /drains lists"))
    if status.get("api_keys_error"):
        rows.append(("API keys", status["api_keys_error"]))
    rows += [(node["name"], reason) for node in nodes if (reason := node["details"].get("waiting_reason"))]
    names_by_state = defaultdict(list)
    for node in nodes:
        if node["state"] != "running":
            names_by_state["dead" if node["name"] in status["dead_satellites"] else node["state"]].append(
                node["name"]
            )
        elif "phase" in node:
            names_by_state[node["phase"]].append(node["name"])
    rows += [(state, join_names(names)) for state, names in names_by_state.items()]
    rows += [
        ("migration", ", ".join(f"{key} {value}" for key, value in migration.items()))
        for migration in status["migrations"]
    ]
    for fault in status["faults"]:
        end = "with no end" if fault["end_time"] is None else f"until {fault['end_time']:.1f} s"
        rows.append(("fault", f"{describe_fault(fault)} {end}"))
    return rows


def describe_deployment(progress: dict[str, Any]) -> str:
    text = (
        f"{progress['state']}: {progress['model']} is on {progress['switched_lane_count']} of "
        f"{progress['lane_count']} lanes"
    )
    if progress["is_changing_lanes"] and progress["state"] != "running":
        text += f", returning to {progress['previous_model']}"
    return "; ".join(filter(None, (text, progress["waiting_reason"], progress["error"])))


def describe_fault(fault: dict[str, Any]) -> str:
    targets = fault["nodes"] + [":".join(link) for link in fault["links"]]
    return f"{fault['action']} {join_names(targets)}"


def describe_layout(status: dict[str, Any]) -> str:
    if status["layout"] != "bands":
        return "fixed lanes"
    groups = [group for lane in status["band_lanes"] for group in lane]
    pipelines = status["prefill_pipelines"]
    return (
        f"bands, with {len(status['band_lanes'])} lanes decoding on {len(set().union(*groups))} satellites, "
        f"{sum(len(group) == 3 for group in groups)} of {len(groups)} groups with a third member, "
        f"{len(pipelines)} prefill pipelines on {len(set().union(*pipelines))} satellites"
    )


def join_names(names: list[str]) -> str:
    omitted_count = len(names) - LISTED_NAME_COUNT
    return ", ".join(names[:LISTED_NAME_COUNT]) + (f" and {omitted_count} more" if omitted_count > 0 else "")
