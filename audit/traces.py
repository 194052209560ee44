"""Checks a token's trace against the committed plans of GET /plans."""

from collections import Counter, defaultdict
from typing import Any

import msgspec

from audit.faults import get_satellite_name
from audit.records import Record, Token


class TraceEntry(msgspec.Struct):
    layer: int
    block: str
    satellite: str
    epoch: int


class TraceChecker:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._assignments: dict[int, list[set[tuple[int, str, str]]]] = defaultdict(list)
        for plan in record.plans:
            self._assignments[plan["epoch"]].append(self._list_assignments(plan))
        self._expected_blocks = Counter(
            [(record.layer_count, "head")]
            + [(layer, "attention") for layer in range(record.layer_count)]
            + [(layer, "expert") for layer in range(record.layer_count)] * record.top_k
        )

    def find_error(self, token: Token, is_traced: bool) -> str | None:
        if token.epoch not in self._assignments:
            return f"epoch {token.epoch} was never committed"
        if not is_traced:
            return None
        entries = msgspec.json.decode(token.trace, type=list[TraceEntry] | None) or []
        if (epochs := {entry.epoch for entry in entries}) != {token.epoch}:
            return f"epoch {token.epoch}, and trace epochs {sorted(epochs)}"
        blocks = {(entry.layer, entry.block) for entry in entries}
        if Counter((layer, block.split("-")[0]) for layer, block in blocks) != self._expected_blocks:
            return "the trace has missing or extra blocks"
        steps = {(entry.layer, entry.block, entry.satellite) for entry in entries}
        if not any(steps <= assignments for assignments in self._assignments[token.epoch]):
            return f"no plan of epoch {token.epoch} assigns all blocks of the trace to their satellites"
        return None

    def _list_assignments(self, plan: dict[str, Any]) -> set[tuple[int, str, str]]:
        """Step 2 * layer + 1 is a layer's attention, or the head for layer = layer_count."""
        assignments = [
            (step // 2, "head" if step // 2 == self._record.layer_count else "attention", stage["members"])
            for stage in plan["stages"]
            for step in range(stage["first_step"], stage["end_step"])
            if step % 2
        ] + [
            (layer, f"expert-{expert}", hosts)
            for table in (plan["expert_hosts"], plan["backup_hosts"])
            for layer, experts in enumerate(table)
            for expert, hosts in enumerate(experts)
        ]
        if plan["decode_mode"] == "band":
            # The first ring shares the head, and step 2 * layer + 2 has every member compute the experts.
            assignments.append((self._record.layer_count, "head", plan["stages"][0]["members"]))
            assignments += [
                (layer, f"expert-{expert}", stage["members"])
                for stage in plan["stages"]
                for layer, experts in enumerate(plan["expert_hosts"])
                if stage["first_step"] <= 2 * layer + 2 < stage["end_step"]
                for expert in range(len(experts))
            ]
        size = self._record.satellites_per_plane
        return {
            (layer, block, get_satellite_name(host, size))
            for layer, block, hosts in assignments
            for host in hosts
        }
