"""Whether a history can be the baseline of another for the 1.5x promise."""

from collections.abc import Iterator
from typing import Any

from orbitmesh.bench.history import History
from orbitmesh.errors import UsageError

IGNORED_KEYS = {"name", "links.failure_probability", "emulation.seed", "workload.name"}
"""emulation.seed draws the link failures, of which the baseline has none."""


def validate_baseline(history: History, baseline: History) -> None:
    """Raise UsageError unless the link failures are the only difference between the two runs."""
    if (probability := baseline.scenario.links.failure_probability) != 0:
        raise UsageError(
            f"--baseline has links.failure_probability = {probability}; "
            "record it with --set links.failure_probability=0"
        )
    baseline_settings = _collect_settings(baseline)
    for key, value in _collect_settings(history).items():
        if key not in IGNORED_KEYS and baseline_settings.get(key) != value:
            raise UsageError(
                f"--baseline has {key} = {baseline_settings.get(key)!r}, and the history has {value!r}; "
                "record both with the same options except links.failure_probability"
            )


def _collect_settings(history: History) -> dict[str, Any]:
    header = history.header
    settings = {"driver": header.driver, "placement": header.placement, "model_digest": header.model_digest}
    workload = {"workload": history.workload.model_dump(mode="json")}
    return dict(_flatten_tables(settings | history.scenario.model_dump(mode="json") | workload))


def _flatten_tables(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _flatten_tables(value, f"{prefix}{key}.")
        else:
            yield prefix + key, value
