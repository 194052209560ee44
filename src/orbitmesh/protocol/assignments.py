"""What a lane's plan asks of each satellite."""

from collections import defaultdict
from functools import lru_cache

from orbitmesh.placement.plan import LanePlan


@lru_cache(maxsize=1024)
def get_assigned_blocks(plan: LanePlan) -> dict[int, frozenset[str]]:
    """Return the block ids that plan keeps in memory, by satellite. The caller must not modify the result."""
    blocks = defaultdict(set)
    for satellite, block_id in plan.iterate_assignments():
        blocks[satellite].add(block_id)
    return {satellite: frozenset(block_ids) for satellite, block_ids in blocks.items()}


def get_named_satellites(plan: LanePlan) -> set[int]:
    """Return the members, expert hosts and backup hosts of plan."""
    layers = plan.expert_hosts + plan.backup_hosts
    return {host for experts in layers for hosts in experts for host in hosts}.union(plan.stage_indexes)
