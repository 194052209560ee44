"""Whether the cluster serves, and if not, why."""

from collections import defaultdict
from collections.abc import Mapping
from typing import Any, Literal, cast

import msgspec

MAX_LISTED_NAME_COUNT = 3


class ServiceState(msgspec.Struct):
    level: Literal["serving", "degraded", "down"]
    serving_station_count: int
    causes: list[str]
    """A cause precedes its consequences: hosts, then the store, the stations and the controller."""


def get_service_state(status: dict[str, Any], labels: Mapping[str, str], scraped_count: int) -> ServiceState:
    """labels maps node names to display names. scraped_count stations have answered GET /metrics.

    Failed satellites and links are normal, and count only when a station reports that it cannot serve.
    """
    causes = [
        f"host {host['name']}: unreachable" for host in status.get("hosts", []) if not host["reachable"]
    ]
    causes += [f"host {name}: starved of CPU time" for name in status.get("starved_hosts", [])]
    causes += status.get("model_errors", [])
    causes += _group_problems(_find_problems(status, "store"), labels)
    if store_error := status.get("store_error"):
        causes.append(store_error)
    stations = [entry for entry in status["nodes"] if entry["role"] == "station"]
    problems = _find_problems(status, "station")
    serving_count = len(stations) - len(problems)
    for entry in stations:
        if entry["details"].get("is_host_congested"):
            problems.setdefault(entry["name"], "new streams are refused, because the hosts are short of CPU")
    causes += _group_problems(problems, labels)
    if scraped_count < serving_count:
        causes.append(f"only {scraped_count} of {len(stations)} stations answer HTTP requests in time")
    if not any(entry.get("leader") for entry in status["nodes"]):
        causes.append("no controller is the leader, so plans cannot change")
    causes += [
        f"cell {index} has no scheduler, so it starts no streams"
        for index, cell in enumerate(status["cells"])
        if not cell["schedulers"]
    ]
    return ServiceState(
        "down" if not serving_count else "degraded" if causes else "serving", serving_count, causes
    )


def get_node_problem(entry: dict[str, Any]) -> str | None:
    """Return why the node of this status entry does not serve. Only a live process has current details."""
    details = entry["details"]
    if entry["state"] == "running":
        return cast(str | None, details.get("unavailable_reason"))
    reason = details.get("waiting_reason") if entry["state"] == "starting" else None
    return str(reason or entry["state"])


def _find_problems(status: dict[str, Any], role: str) -> dict[str, str]:
    entries = (entry for entry in status["nodes"] if entry["role"] == role)
    return {entry["name"]: problem for entry in entries if (problem := get_node_problem(entry))}


def _group_problems(problems: dict[str, str], labels: Mapping[str, str]) -> list[str]:
    groups = defaultdict(list)
    for name, problem in problems.items():
        groups[problem].append(labels[name])
    return [
        f"{', '.join(names) if len(names) <= MAX_LISTED_NAME_COUNT else f'{len(names)} stations'}: {problem}"
        for problem, names in groups.items()
    ]
