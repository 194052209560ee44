"""Compares a token's epoch and trace with the committed plans."""

from collections import Counter, defaultdict

import msgspec

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.scenario.costs import ModelShape

Assignment = tuple[int, str, int]
"""A layer, a block name of a trace, and a satellite that may run the block."""


class TraceValidator:
    def __init__(self, plans: list[LanePlan], shape: ModelShape) -> None:
        self._decoder = msgspec.json.Decoder(tuple[TraceEntry, ...] | None)
        self._layer_count = shape.layer_count
        self._plans_by_epoch: dict[int, list[LanePlan]] = defaultdict(list)
        self._assignments: dict[bytes, frozenset[Assignment]] = {}
        for plan in plans:
            self._plans_by_epoch[plan.epoch].append(plan)
        self._expected_counts = Counter({(shape.layer_count, "head"): 1})
        for layer in range(shape.layer_count):
            self._expected_counts.update({(layer, "attention"): 1, (layer, "expert"): shape.top_k})

    def find_error(self, epoch: int, encoded_trace: msgspec.Raw | None) -> str | None:
        """Describe the first inconsistency. encoded_trace is None if the client requested no trace."""
        if epoch not in self._plans_by_epoch:
            return f"epoch {epoch} has no committed plan"
        if encoded_trace is None:
            return None
        trace = self._decoder.decode(encoded_trace) or ()
        if other_epochs := {entry.epoch for entry in trace} - {epoch}:
            return f"its epoch is {epoch}, and its trace has epochs {sorted(other_epochs)}"
        blocks = {(entry.layer, entry.block) for entry in trace}
        counts = Counter((layer, block.partition("-")[0]) for layer, block in blocks)
        if difference := (self._expected_counts - counts) + (counts - self._expected_counts):
            layer, kind = min(difference)
            return f"its trace has {counts[layer, kind]} {kind} blocks in layer {layer}"
        steps = {(entry.layer, entry.block, entry.satellite) for entry in trace}
        if not any(steps <= self._get_assignments(plan) for plan in self._plans_by_epoch[epoch]):
            return f"no plan of epoch {epoch} assigns every block of its trace to the satellite that ran it"
        return None

    def _get_assignments(self, plan: LanePlan) -> frozenset[Assignment]:
        if plan.digest not in self._assignments:
            assignments = {(self._layer_count, "head", member) for member in plan.stages[-1].members}
            if plan.decode_mode == "band":
                assignments.update((self._layer_count, "head", member) for member in plan.stages[0].members)
            for stage in plan.stages:
                for layer in plan.get_attention_layers(stage):
                    assignments.update((layer, "attention", member) for member in stage.members)
            for layer, experts in enumerate(plan.expert_hosts):
                for expert in range(len(experts)):
                    assignments.update(
                        (layer, f"expert-{expert}", host) for host in plan.get_replicas(layer, expert)
                    )
            self._assignments[plan.digest] = frozenset(assignments)
        return self._assignments[plan.digest]
