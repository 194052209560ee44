"""Refuses a deployment whose weights would exhaust the host's memory or disk."""

import shutil
from collections.abc import Collection
from pathlib import Path

import psutil

from orbitmesh.errors import UsageError
from orbitmesh.runtime.common.deployment import Deployment


def check_memory(deployment: Deployment, local_nodes: Collection[int]) -> None:
    """All satellites start at once, and each holds a private copy of the block that it is verifying."""
    buffer_sizes: dict[int, int] = {}
    for lane in deployment.initial_plan:
        for satellite, block_ids in lane.satellite_blocks.items():
            if satellite in local_nodes and satellite not in deployment.context.nodes.dead_satellites:
                block_sizes = map(deployment.checkpoint.catalog.get_size, block_ids)
                buffer_sizes[satellite] = max([buffer_sizes.get(satellite, 0), *block_sizes])
    required_bytes, available_bytes = sum(buffer_sizes.values()), psutil.virtual_memory().available
    if required_bytes > available_bytes:
        raise UsageError(
            f"scenario {deployment.scenario.name} needs {required_bytes / 1e9:.1f} GB of memory to start "
            f"with this model, and {available_bytes / 1e9:.1f} GB is available; use fewer satellites"
        )


def check_disk(deployment: Deployment, state_directory: Path) -> None:
    """The state directory needs at least one copy of the weights."""
    required_bytes = deployment.checkpoint.catalog.weights.nbytes
    free_bytes = shutil.disk_usage(state_directory).free
    if required_bytes > free_bytes:
        raise UsageError(
            f"--state-directory is {state_directory}: it has {free_bytes / 1e9:.1f} GB free, and the "
            f"weights need {required_bytes / 1e9:.1f} GB; free some space or use another directory"
        )
