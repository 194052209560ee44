"""Takes satellites and stations out of service, and waits until no stream depends on them."""

import asyncio
import logging
import time
from collections.abc import Callable, Collection

import msgspec
from pydantic import BaseModel, ConfigDict, Field

from orbitmesh.errors import UsageError
from orbitmesh.protocol.drains import DRAINS_KEY, DrainRecord, decode_drain_record
from orbitmesh.protocol.fleet import FLEET_KEY, decode_fleet_record
from orbitmesh.protocol.lane_records import LaneRecord, add_checksums, get_copy_key, verify_values
from orbitmesh.protocol.serving_lanes import list_serving_lanes
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import Layout, find_host
from orbitmesh.runtime.launcher.admin.connectivity import find_cut_off_nodes
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.store.interface import StoreClient, StoreUnavailableError
from orbitmesh.store.retries import retry_store_call

logger = logging.getLogger(__name__)

OPERATOR = "operator"
POLL_INTERVAL_S = 0.25
SHUTDOWN_TIMEOUT_S = 45.0
"""Longer than a station's grace period, and shorter than the 90 s after which systemd kills a service."""

Owners = dict[str, frozenset[str]]


class DrainRequest(BaseModel):
    """The body of POST and DELETE /drains."""

    model_config = ConfigDict(frozen=True, extra="forbid", strict=True)
    nodes: tuple[str, ...] = ()
    host: str | None = None
    timeout_s: float = Field(default=600.0, ge=0, le=86_400)


def check_drain(
    records: Collection[LaneRecord],
    nodes: NodeDirectory,
    failed: frozenset[int],
    before: frozenset[int],
    after: frozenset[int],
    is_shutdown: bool = False,
    dead: frozenset[int] = frozenset(),
    cut_off: frozenset[int] = frozenset(),
) -> None:
    """Raise UsageError unless a station and a lane serve once the drained nodes change from before to after.

    Where the failed nodes have stopped the service already, it must return when all but the dead recover.
    Each served model must keep a lane too, unless is_shutdown is set: those nodes stop even after a refusal.
    cut_off has the satellites that only the drained stations reach.
    """
    is_station_outage = (before | failed).issuperset(nodes.stations)
    if (after if is_station_outage else after | failed).issuperset(nodes.stations):
        raise UsageError("the drain would leave no station in service")
    is_lane_outage = not list_serving_lanes(records, before, failed)
    if not list_serving_lanes(records, after, dead if is_lane_outage else failed | cut_off):
        raise UsageError(
            "the drain would leave no lane in service; "
            "any other lane is drained, has lost satellites or links, or is closed for a rollout or a repair"
        )
    # An emptying lane still serves its model if no other lane does.
    reopened = [LaneRecord(record.plan) if record.phase == "emptying" else record for record in records]
    models_before, models_after = (
        {plan.model for plan in list_serving_lanes(reopened, drained, failed)} for drained in (before, after)
    )
    if models_before - models_after and not is_shutdown:
        raise UsageError(
            "the drain would close the last lane of one of the rollout's models, whose streams could not "
            "resume; repeat it when the next lane has switched"
        )


def _get_owner(host: Host) -> str:
    return f"host {host.name}"


class Drains:
    """Methods raise UsageError for a bad request, and StoreUnavailableError."""

    def __init__(self, cluster: Cluster, layout: Layout, store: StoreClient) -> None:
        self._cluster = cluster
        self._layout = layout
        self._store = store
        self._nodes = cluster.deployment.context.nodes
        self._host_owner = _get_owner(layout.local_host)

    async def read_operator_drains(self) -> frozenset[int]:
        """Return the nodes that stay drained until `orbitmesh drain --undo`."""
        return self._nodes.find_ids((await self._read_record())[1].names_by_owner.get(OPERATOR, ()))

    async def list_names(self) -> list[str]:
        return sorted((await self._read_record())[1].names)

    async def drain_nodes(self, request: DrainRequest, owner: str = OPERATOR) -> None:
        """Raises TimeoutError after request.timeout_s. The nodes then stay out of service."""
        if not (names := self._resolve_names(request)):
            raise UsageError("the drain has no satellite or station; give nodes or a host")
        deadline = time.monotonic() + request.timeout_s
        await self._update_record(lambda owners: owners | {owner: names.union(owners.get(owner, ()))})
        while names <= (record := (await self._read_record())[1]).names:
            if not (obstacles := self.list_obstacles("drain_revision", record.revision)):
                return
            if time.monotonic() >= deadline:
                raise TimeoutError(
                    f"the drain is incomplete after {request.timeout_s:g} s, and continues: {obstacles[0]}"
                )
            await asyncio.sleep(POLL_INTERVAL_S)
        raise UsageError("another request has returned the nodes to service")

    async def restore_nodes(self, request: DrainRequest) -> None:
        """A request without nodes and host restores all."""
        if not request.nodes and request.host is None:
            await self._update_record(lambda _: {})
            return
        names = self._resolve_names(request, (await self._read_record())[1].names)
        await self._update_record(lambda owners: {key: value - names for key, value in owners.items()})

    async def drain_local_host(self) -> None:
        """Prepare this host's shutdown, which proceeds whatever the outcome."""
        # The request's timeout names the obstacle, but is checked only between calls to the store.
        request = DrainRequest(host=self._layout.local_host.name, timeout_s=0.98 * SHUTDOWN_TIMEOUT_S)
        logger.info("draining for up to %g s; a second signal stops at once", SHUTDOWN_TIMEOUT_S)
        try:
            async with asyncio.timeout(SHUTDOWN_TIMEOUT_S):
                await self.drain_nodes(request, self._host_owner)
        except (UsageError, TimeoutError, StoreUnavailableError) as error:
            logger.warning("stopping without a complete drain: %s", str(error) or "the store is too slow")

    async def restore_local_host(self) -> frozenset[int]:
        """End the drain of this host's last shutdown, and return the nodes that stay drained.

        The drains of hosts that have left the cluster file end too.
        """
        kept = {OPERATOR, *map(_get_owner, self._layout.hosts)} - {self._host_owner}
        while True:
            try:
                await self._update_record(
                    lambda owners: {key: names for key, names in owners.items() if key in kept}
                )
                if names := (await self._read_record())[1].names:
                    logger.info("drained until `orbitmesh drain --undo`: %s", " ".join(sorted(names)))
                return self._nodes.find_ids(names)
            except StoreUnavailableError:
                await asyncio.sleep(POLL_INTERVAL_S)

    def _resolve_names(self, request: DrainRequest, saved_names: Collection[str] = ()) -> frozenset[str]:
        """saved_names are valid even if this scenario lacks them."""
        drainable = frozenset([*self._nodes.satellites, *self._nodes.stations])
        nodes = {self._nodes.get_id(name) for name in request.nodes if name not in saved_names}
        if others := nodes - drainable:
            name = self._nodes.get_name(min(others))
            raise UsageError(f"node {name!r} carries no streams; give satellites or stations")
        if request.host is not None:
            host = find_host(self._layout.hosts, request.host)
            nodes.update(node for node in drainable if self._layout.node_hosts.get(node) == host)
        return frozenset(map(self._nodes.get_name, nodes)).union(request.nodes)

    async def read_lanes(self) -> tuple[Collection[LaneRecord], frozenset[int], dict[str, bytes | None]]:
        """Return the records, the nodes that cannot serve, and the condition that no lane has changed."""
        keys = self._cluster.plans.keys
        result = await self._execute_transaction(Transaction(read_prefixes=(keys.prefix,)))
        records = keys.decode_records(verify_values(result.values)[0])
        failed = self._find_unreachable_nodes().union(
            node
            for node, status in self._cluster.get_node_statuses().items()
            if any(
                lane in records and epoch <= records[lane].plan.epoch  # A later epoch is only being prepared.
                for lane, epoch in status.report.details.get("incomplete_epochs", ())
            )
        )
        return records.values(), failed, {keys.revisions_key: result.values.get(keys.revisions_key)}

    def list_obstacles(self, revision_field: str, revision: int) -> list[str]:
        """Return why streams may depend on the nodes that a record drains.

        revision_field names that record in a station's status. One that is killed or lost has no streams.
        """
        statuses, obstacles = self._cluster.get_node_statuses(), []
        for station in self._nodes.stations:
            name, details = self._nodes.get_name(station), statuses[station].report.details
            if statuses[station].state in ("killed", "unreachable"):
                continue
            if details.get(revision_field) != revision:
                obstacles.append(f"{name} has not read it from the store")
            elif count := details["draining_stream_count"]:
                obstacles.append(f"{count} streams of {name} depend on drained nodes")
        return obstacles

    def _find_unreachable_nodes(self, drained: frozenset[int] = frozenset()) -> frozenset[int]:
        """Return the nodes that are down, or have no route to or from a station outside drained."""
        cluster = self._cluster
        faults = cluster.local_host.faults.records.values()
        absent = {node for node, status in cluster.get_node_statuses().items() if status.state != "running"}
        absent.update(*(fault.nodes for fault in faults if fault.cuts_nodes or fault.action == "isolate"))
        absent.update(drained.intersection(self._nodes.stations))  # A drained satellite still relays.
        lost_links = [link for fault in faults for link in fault.links]
        return find_cut_off_nodes(cluster.deployment.context, cluster.get_time(), absent, lost_links)

    async def _check_remaining_service(
        self, before: frozenset[int], after: frozenset[int], is_shutdown: bool
    ) -> dict[str, bytes | None]:
        """Take the drained nodes, and return the condition that neither a lane nor the fleet has changed."""
        values = (await self._execute_transaction(Transaction(read_prefixes=(FLEET_KEY,)))).values
        fleet = decode_fleet_record(verify_values(values)[0].get(FLEET_KEY)).get_state(self._nodes)
        records, failed, conditions = await self.read_lanes()
        before, after = before | fleet.drained, after | fleet.drained
        cut_off = self._find_unreachable_nodes(after)
        check_drain(records, self._nodes, failed, before, after, is_shutdown, fleet.dead, cut_off)
        return conditions | {FLEET_KEY: values.get(FLEET_KEY)}

    async def _execute_transaction(self, transaction: Transaction) -> TransactionResult:
        """Outlast the election that follows the stop of a host. Every write is conditional on the record."""
        return (await retry_store_call(lambda: self._store.execute([transaction])))[0]

    async def _read_record(self) -> tuple[bytes | None, DrainRecord]:
        """Return the stored value and its record, which is empty if the value and its copy are damaged."""
        prefixes = (DRAINS_KEY, get_copy_key(DRAINS_KEY))
        result = await self._execute_transaction(Transaction(read_prefixes=prefixes))
        payloads, _ = verify_values(result.values)
        return result.values.get(DRAINS_KEY), decode_drain_record(payloads.get(DRAINS_KEY))

    async def _update_record(self, change_owners: Callable[[Owners], Owners]) -> None:
        while True:
            value, record = await self._read_record()
            owners = {owner: names for owner, names in change_owners(record.names_by_owner).items() if names}
            if owners == record.names_by_owner:
                return
            new_record = DrainRecord(record.revision + 1, owners)
            conditions = {DRAINS_KEY: value}
            if not new_record.names <= record.names:
                is_shutdown = owners.get(self._host_owner) != record.names_by_owner.get(self._host_owner)
                before, after = map(self._nodes.find_ids, (record.names, new_record.names))
                conditions |= await self._check_remaining_service(before, after, is_shutdown)
            writes = add_checksums({DRAINS_KEY: msgspec.msgpack.encode(new_record)})
            result = await self._execute_transaction(Transaction(conditions=conditions, writes=writes))
            if result.succeeded:
                return
