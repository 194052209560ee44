"""The streams of all stations, and what each fault did to those that it hit."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from orbitmesh.placement.plan import LanePlan
from orbitmesh.scenario.nodes import NodeDirectory

MAX_SAMPLE_INTERVAL_S = 10.0
"""An older sample does not say which streams a fault hit."""
OBSERVATION_S = 20.0
"""Twice the promised recovery time. What happens to a stream later is not attributed to the fault."""
MAX_FAULT_COUNT = 16


class StreamStatus(msgspec.Struct):
    id: str
    station: int
    state: str
    token_count: int
    longest_gap_s: float
    satellites: list[int]
    replica: list[list[int]] = []
    """The groups of its last complete replica, by ring."""

    @property
    def has_ended(self) -> bool:
        return self.state in ("finished", "stopped")


class FaultEffect(msgspec.Struct):
    fault: dict[str, Any]
    sample_time: float
    """The time of the first sample that had the fault."""
    streams: list[tuple[StreamStatus, StreamStatus | None]] | None
    """Each stream before the fault and since then. None if no sample preceded the fault."""


def collect_streams(
    status: dict[str, Any], plans: Sequence[LanePlan], nodes: NodeDirectory
) -> dict[str, StreamStatus]:
    """Return the streams by id. A resumed stream has several entries, of which the newest is used."""
    fixed_lanes = {str(plan.lane): [stage.members for stage in plan.stages] for plan in plans}
    streams = []
    for entry in status["nodes"]:
        if entry["role"] != "station" or entry["state"] != "running":
            continue
        station, details = nodes.get_id(entry["name"]), entry["details"]
        for item in details.get("streams", []):
            lanes = details["lane_groups"] if status["layout"] == "bands" else fixed_lanes
            satellites = [member for group in lanes.get(str(item["lane"]), []) for member in group]
            streams.append(
                msgspec.convert(item | {"station": station, "satellites": satellites}, StreamStatus)
            )
    streams.sort(key=lambda stream: (stream.state != "stopped", stream.token_count))
    return {stream.id: stream for stream in streams}


class FaultTracker:
    def __init__(self, nodes: NodeDirectory) -> None:
        self._nodes = nodes
        self._effects: dict[str, FaultEffect] = {}
        self._previous_time = float("-inf")
        self._previous_streams: Mapping[str, StreamStatus] = {}

    def add_sample(self, status: dict[str, Any], streams: Mapping[str, StreamStatus]) -> list[FaultEffect]:
        """Return the latest faults, including ended ones, with the newest active one first."""
        time = status["time"]
        active_faults = {fault["id"]: fault for fault in status["faults"]}
        is_recent = time - self._previous_time <= MAX_SAMPLE_INTERVAL_S
        for fault in status["ended_faults"] + status["faults"][-MAX_FAULT_COUNT:]:
            if fault["id"] not in self._effects:
                is_observed = is_recent and time - fault["start_time"] <= MAX_SAMPLE_INTERVAL_S
                self._effects[fault["id"]] = FaultEffect(
                    fault, time, self._find_streams(fault) if is_observed else None
                )
        # What happens to a stream after another fault has hit it is attributed to that fault only.
        last_hit_times = {
            before.id: effect.sample_time
            for effect in sorted(self._effects.values(), key=lambda effect: effect.sample_time)
            for before, _ in effect.streams or ()
        }
        for effect in self._effects.values():
            effect.fault = effect.fault | {"is_active": effect.fault["id"] in active_faults}
            if effect.streams and self._previous_time <= effect.fault["start_time"] + OBSERVATION_S:
                pairs = [
                    (before, streams.get(before.id, _keep_if_ended(after)))
                    if effect.sample_time == last_hit_times[before.id]
                    else (before, after)
                    for before, after in effect.streams
                ]
                effect.streams = pairs if is_recent else None
        self._previous_time, self._previous_streams = time, streams
        effects = sorted(
            self._effects.values(),
            key=lambda effect: (not effect.fault["is_active"], -effect.fault["start_time"]),
        )
        self._effects = {effect.fault["id"]: effect for effect in effects[:MAX_FAULT_COUNT]}
        return list(self._effects.values())

    def _find_streams(self, fault: dict[str, Any]) -> list[tuple[StreamStatus, StreamStatus | None]]:
        """Return the previous sample's streams that used a node of the fault, or both ends of a link."""
        targets = [
            set(map(self._nodes.get_id, names))
            for names in [*fault["links"], *([name] for name in fault["nodes"])]
        ]
        return [
            (stream, None)
            for stream in self._previous_streams.values()
            if not stream.has_ended
            and any(map({stream.station, *stream.satellites, *self._nodes.stores}.issuperset, targets))
        ]


def _keep_if_ended(stream: StreamStatus | None) -> StreamStatus | None:
    """A station lists only its latest ended streams."""
    return stream if stream and stream.has_ended else None
