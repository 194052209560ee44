"""Adds a workload's public prefix to a cluster or to a simulation, and waits until it is cached."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import aiohttp

from orbitmesh.bench.clients.admin import AdminClient
from orbitmesh.bench.workload import Workload
from orbitmesh.errors import UsageError
from orbitmesh.protocol.public_prefixes import PublicPrefix
from orbitmesh.runtime.common.public_prefixes import READ_PREFIXES, create_addition, merge_states
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.scenario.settings import Scenario
from orbitmesh.station.node import Station

CACHE_TIMEOUT_S = 600.0
POLL_INTERVAL_S = 0.5


@asynccontextmanager
async def publish_system_prompt(
    session: aiohttp.ClientSession, admin_url: str, workload: Workload, scenario: Scenario
) -> AsyncIterator[None]:
    """The prefix is removed afterwards, because the cluster may be one that stays in service."""
    if not workload.public_system_prompt:
        yield
        return
    timeout_s = CACHE_TIMEOUT_S * scenario.emulation.time_scale
    admin = AdminClient(session, admin_url, timeout_s)
    body = {"messages": workload.create_system_messages(), "timeout_s": timeout_s}
    prefix = await admin.request_json("/prefixes", body)
    try:
        yield
    finally:
        await admin.request_json(f"/prefixes/{prefix['id']}", method="DELETE")


def add_simulated_prefix(simulation: Simulation, prefix: PublicPrefix) -> None:
    """Like POST /prefixes. Raises UsageError."""
    (result,) = simulation.store.execute([READ_PREFIXES])
    simulation.store.execute([create_addition(result.values, prefix, simulation.context)])
    deadline = simulation.now + CACHE_TIMEOUT_S
    while True:
        nodes = map(simulation.get_node, simulation.context.nodes.stations)
        stations = [node for node in nodes if isinstance(node, Station) and node.can_serve()]
        state, error = merge_states(
            prefix.compute_id(), [node.public_prefixes.get_states() for node in stations]
        )
        if state == "cached":
            return
        if simulation.now > deadline:
            raise UsageError(f"the public prefix is not cached after {CACHE_TIMEOUT_S:g} s: {error or state}")
        simulation.run_until(simulation.now + POLL_INTERVAL_S)
