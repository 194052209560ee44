"""The body of GET /streams/{id}: where one stream's time went, from the timelines of all hosts."""

import re
from typing import Any

from msgspec.structs import asdict

from orbitmesh.api.openai.formatting import ID_PREFIXES
from orbitmesh.errors import UsageError
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.host.shared_timelines import PublishedTimeline
from orbitmesh.scenario.nodes import NodeDirectory

_ID_PATTERN = re.compile(f"(?:{'|'.join(ID_PREFIXES.values())})?([0-9a-f]{{8,32}})")


def parse_id_prefix(text: str) -> str:
    if not (match := _ID_PATTERN.fullmatch(text)):
        raise UsageError(
            f"stream id {text!r:.80} is invalid; give a response's id, or its first 8 hex digits"
        )
    return match[1]


def explain_stream(
    entries: list[PublishedTimeline], nodes: NodeDirectory, statuses: dict[int, NodeStatus], time: float
) -> dict[str, Any]:
    stream_ids = {entry.timeline.stream_id for entry in entries}
    if len(stream_ids) > 1:
        raise UsageError(f"{len(stream_ids)} streams have this id prefix; give the whole id")
    generations = []
    for entry in sorted(entries, key=lambda entry: entry.timeline.events[0].time):
        timeline = entry.timeline
        durations_s = dict(timeline.phase_durations_s)
        state = "ended"
        if timeline.phase is not None:
            state = "running" if statuses[timeline.station].pid == entry.pid else "lost"
            end_time = time if state == "running" else timeline.events[-1].time
            elapsed_s = end_time - timeline.phase_start_time
            durations_s[timeline.phase] = durations_s.get(timeline.phase, 0) + elapsed_s
        generations.append(
            {
                "station": nodes.get_name(nodes.get_station(timeline.station)),
                "state": state,
                "cached_token_count": timeline.cached_token_count,
                "phase_durations_s": durations_s,
                "event_counts": timeline.event_counts,
                "events": list(map(asdict, timeline.events)),
            }
        )
    return {
        "prompt_token_count": entries[0].timeline.prompt_token_count,
        "generations": generations,
    }
