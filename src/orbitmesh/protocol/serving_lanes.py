"""The one rule by which repairs, drains and rollouts decide whether a lane may close."""

from collections.abc import Iterable, Set

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.lane_records import CLOSED_PHASES, ROLLOUT_PHASES, LaneRecord


def list_serving_lanes(records: Iterable[LaneRecord], drained: Set[int], failed: Set[int]) -> list[LanePlan]:
    """Return the lanes that can serve a new stream. To judge a change, omit or drain what it would close.

    failed has the satellites that are silent or lack blocks. A prepared plan must not close the lane either.
    """
    open_records = [
        record
        for record in records
        if record.phase not in (*CLOSED_PHASES, *ROLLOUT_PHASES)
        and all(
            plan.can_serve_without(drained)
            for plan in (record.live_plans if record.phase == "preparing" else [record.plan])
        )
    ]
    plans = [record.plan for record in open_records]
    hosts_by_model: dict[str, set[int]] = {}
    for plan in plans:
        hosts_by_model.setdefault(plan.model, set()).update(plan.satellite_blocks.keys() - failed - drained)
    return [plan for plan in plans if _has_all_blocks(plan, hosts_by_model[plan.model])]


def _has_all_blocks(plan: LanePlan, hosts: set[int]) -> bool:
    """A fixed lane needs one member of each stage, and one replica of each expert, among hosts."""
    if plan.can_serve_without(plan.satellite_blocks.keys() - hosts):
        return True
    return (
        plan.decode_mode != "band"
        and not any(hosts.isdisjoint(stage.members) for stage in plan.stages)
        and not any(
            hosts.isdisjoint(plan.get_replicas(layer, expert))
            for layer, experts in enumerate(plan.expert_hosts)
            for expert in range(len(experts))
        )
    )
