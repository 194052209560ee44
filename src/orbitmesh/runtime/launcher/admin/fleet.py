"""Adds and retires satellites while the cluster serves.

A request only writes the record. Every launcher follows it, so a change continues without its requester.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Mapping

import msgspec
from pydantic import BaseModel, ConfigDict, Field

from orbitmesh.errors import UsageError
from orbitmesh.placement.lanes.repair import get_home_plan
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.drains import DRAINS_KEY, decode_drain_record
from orbitmesh.protocol.fleet import FLEET_KEY, FleetRecord, FleetState, Membership, decode_fleet_record
from orbitmesh.protocol.lane_records import add_checksums, get_copy_key, verify_values
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.launcher.admin.drains import Drains
from orbitmesh.runtime.launcher.admin.retirement_check import check_retirement
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.store.interface import StoreClient, StoreUnavailableError
from orbitmesh.store.retries import retry_store_call

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.5
RELAY_DURATION_S = 2.0
"""A retired satellite relays for this emulated time, in which the FleetNotice takes it out of all routes."""
REVISION_GAP = 1_000_000
"""Skips the revisions that a launcher's copy of the record may have missed, which satellites would ignore."""


class FleetRequest(BaseModel):
    """The body of POST /fleet."""

    model_config = ConfigDict(frozen=True, extra="forbid", strict=True)
    add: tuple[str, ...] = ()
    retire: tuple[str, ...] = ()
    timeout_s: float = Field(default=600.0, ge=0, le=86_400)


def _get_all_satellites(plan: LanePlan) -> set[int]:
    """Include those of its home layout, to which a repaired lane returns."""
    return {*plan.satellite_blocks, *get_home_plan(plan).satellite_blocks}


def _find_join_obstacle(satellite: int, status: NodeStatus, plans: list[LanePlan]) -> str | None:
    if status.state != "running":
        return f"is {status.state}"
    details = status.report.details
    held, incomplete = (set(map(tuple, details.get(key, ()))) for key in ("epochs", "incomplete_epochs"))
    for plan in plans:
        if satellite not in plan.satellite_blocks:
            return f"awaits the migration of lane {plan.lane}; see `orbitmesh status`"
        if (plan.lane, plan.epoch) not in held:
            return "has not received its plan from a station"
        if (plan.lane, plan.epoch) in incomplete:
            return f"lacks {details['missing_block_count']} blocks"
    return None


class FleetChanges:
    """Methods raise UsageError for a bad request, and StoreUnavailableError."""

    def __init__(
        self, cluster: Cluster, drains: Drains, store: StoreClient, local_nodes: frozenset[int]
    ) -> None:
        self._cluster = cluster
        self._drains = drains
        self._store = store
        self._local_nodes = local_nodes
        self._nodes = cluster.deployment.context.nodes
        self._lock = asyncio.Lock()
        """Orders this launcher's reads, so that it never returns to an earlier record."""
        self._stop_times: dict[int, float] = {}
        """By retired satellite that still relays."""

    async def describe_fleet(self) -> dict[str, list[str]]:
        """Return the body of GET /fleet. relay_only has the added satellites on which no plan has blocks."""
        self._check_start()
        state, record = await self.read_state(), self._cluster.fleet_record
        added = self._nodes.find_ids(record.list_names("added"))
        plans = self._cluster.plans.get_current_plans()
        groups = {
            "dead": state.dead - state.retired,
            "joining": state.joining,
            "added": added,
            "relay_only": added.difference(*map(_get_all_satellites, plans)),
            "retiring": state.retiring,
            "retired": state.retired,
        }
        return {key: list(map(self._nodes.get_name, sorted(group))) for key, group in groups.items()}

    async def change_fleet(self, request: FleetRequest) -> None:
        """Raises TimeoutError after request.timeout_s. The change then continues."""
        if bool(request.add) == bool(request.retire):
            raise UsageError(
                "give satellites in either add or retire; to replace some, add the new ones first"
            )
        satellites = frozenset(map(self._get_satellite, request.add or request.retire))
        self._check_start()
        deadline = time.monotonic() + request.timeout_s
        if request.add:
            await self._check_addition(satellites)
        plan_change = self._plan_addition if request.add else self._plan_retirement
        await self._update_record(lambda state: plan_change(state, satellites))
        while obstacles := self._list_obstacles(await self.read_state(), satellites, bool(request.add)):
            if request.add:
                await self._check_addition(satellites)  # A drain may have begun since.
            if time.monotonic() >= deadline:
                raise TimeoutError(
                    f"the change is incomplete after {request.timeout_s:g} s, and continues: {obstacles[0]}"
                )
            await asyncio.sleep(POLL_INTERVAL_S / 2)

    async def read_state(self) -> FleetState:
        """Read the record, and start or stop the local satellites as it says."""
        await self._read_values()
        return self._cluster.fleet_record.get_state(self._nodes)

    async def follow_record(self) -> None:
        """Run until canceled, and end the changes of the local satellites once they are complete."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if self._cluster.has_read_fleet:
                try:
                    await self._update_record(self._find_complete_changes)
                except StoreUnavailableError as error:
                    logger.debug("cannot follow the fleet's record: %s", error)

    def _get_satellite(self, name: str) -> int:
        if (node := self._nodes.get_id(name)) not in self._nodes.satellites:
            raise UsageError(
                f"node {name!r} is a {self._nodes.get_role(node)}; give satellites, or use `orbitmesh drain`"
            )
        return node

    async def _check_addition(self, satellites: frozenset[int]) -> None:
        """Raise UsageError if one of satellites could never serve."""
        if drained := satellites & await self._drains.read_operator_drains():
            names = " ".join(map(self._nodes.get_name, sorted(drained)))
            raise UsageError(
                f"a drained satellite gets no role; run `orbitmesh drain --undo {names}`, and repeat this"
            )
        for plan in () if self._nodes.controllers else self._cluster.plans.get_current_plans():
            if migrating := satellites & (_get_all_satellites(plan) - plan.satellite_blocks.keys()):
                raise UsageError(
                    f"{self._nodes.get_name(min(migrating))} needs a migration of lane {plan.lane}, and "
                    "service.controller_count is 0; restart with a controller"
                )

    def _plan_addition(self, state: FleetState, satellites: frozenset[int]) -> dict[int, Membership]:
        """A repeated request only waits. Adding a retiring satellite cancels its retirement."""
        known = state.dead | self._nodes.find_ids(self._cluster.fleet_record.memberships)
        if running := satellites - known:
            raise UsageError(
                f"{self._nodes.get_name(min(running))} is already in the fleet; "
                "add satellites of dead_satellites, which `orbitmesh fleet list` shows"
            )
        return dict.fromkeys(satellites & (state.dead | state.retiring), "joining")

    def _plan_retirement(self, state: FleetState, satellites: frozenset[int]) -> dict[int, Membership]:
        if dead := satellites & (state.dead - state.retired):
            raise UsageError(
                f"{self._nodes.get_name(min(dead))} is in dead_satellites and has not been added; "
                "retire running satellites"
            )
        return dict.fromkeys(satellites - state.drained, "retiring")

    def _find_complete_changes(self, state: FleetState) -> dict[int, Membership]:
        """Only its own host has a satellite's present status. Any host can end a retirement."""
        get_status = self._cluster.local_host.get_node_status
        obstacles = self._find_join_obstacles(
            {key: get_status(key) for key in state.joining & self._local_nodes}
        )
        changes: dict[int, Membership] = {key: "added" for key, obstacle in obstacles.items() if not obstacle}
        if state.retiring and self._cluster.clock.is_started and not self._list_stream_obstacles(state):
            changes.update(dict.fromkeys(state.retiring, "retired"))
        return changes

    def _list_obstacles(self, state: FleetState, satellites: frozenset[int], is_addition: bool) -> list[str]:
        if (satellites & state.drained) if is_addition else (satellites - state.drained):
            raise UsageError("another request has reversed the change; see `orbitmesh fleet list`")
        statuses = self._cluster.get_node_statuses()
        if is_addition:
            obstacles = self._find_join_obstacles({key: statuses[key] for key in satellites & state.joining})
            return [
                f"{self._nodes.get_name(node)} {obstacle or 'has its blocks, and awaits its host'}"
                for node, obstacle in sorted(obstacles.items())
            ]
        if satellites & state.retiring:
            return self._list_stream_obstacles(state) or ["the record is being written"]
        return [
            f"{self._nodes.get_name(node)} still runs"
            for node in sorted(satellites)
            if statuses[node].state not in ("killed", "unreachable")
        ]

    def _list_stream_obstacles(self, state: FleetState) -> list[str]:
        return self._drains.list_obstacles("fleet_revision", state.revision)

    def _find_join_obstacles(self, statuses: Mapping[int, NodeStatus]) -> dict[int, str | None]:
        """Return, for each satellite of statuses, why it cannot serve yet."""
        plans = self._cluster.plans.get_current_plans()
        lanes = [(plan, _get_all_satellites(plan)) for plan in plans] if statuses else []
        return {
            node: _find_join_obstacle(node, status, [plan for plan, members in lanes if node in members])
            if plans
            else "awaits the plans"
            for node, status in statuses.items()
        }

    def _check_start(self) -> None:
        if not (self._cluster.has_read_fleet and self._cluster.clock.is_started):
            raise UsageError("the cluster is still starting; wait for its 'ready' line")

    async def _execute_transaction(self, transaction: Transaction) -> TransactionResult:
        return (await retry_store_call(lambda: self._store.execute([transaction])))[0]

    async def _read_values(self) -> dict[str, bytes | None]:
        """Apply the stored record, and return its value and that of the drains.

        A damaged record is replaced with its copy in the store, or else with this launcher's.
        """
        async with self._lock:
            while True:
                result = await self._execute_transaction(Transaction(read_prefixes=(FLEET_KEY, DRAINS_KEY)))
                values = {key: result.values.get(key) for key in (FLEET_KEY, DRAINS_KEY)}
                payloads, damaged_keys = verify_values(result.values)
                if FLEET_KEY not in damaged_keys:
                    self._apply_record(decode_fleet_record(payloads.get(FLEET_KEY)))
                    return values
                copy = await self._execute_transaction(Transaction(read_prefixes=(get_copy_key(FLEET_KEY),)))
                if payload := verify_values(result.values | copy.values)[0].get(FLEET_KEY):
                    record = decode_fleet_record(payload)
                else:
                    known = self._cluster.fleet_record
                    record = FleetRecord(known.revision + REVISION_GAP, known.memberships)
                logger.error("replacing the damaged %s with its revision %d", FLEET_KEY, record.revision)
                await self._write_record(record, values)

    def _apply_record(self, record: FleetRecord) -> None:
        cluster, state = self._cluster, record.get_state(self._nodes)
        dead = state.dead
        if not cluster.has_read_fleet:  # They may have retired while this host was down.
            cluster.local_host.wipe_dead_satellites(state.retired & cluster.local_host.faults.dead_satellites)
        cluster.fleet_record, cluster.has_read_fleet = record, True
        now = cluster.clock.get_time()
        stopping = dead - cluster.local_host.faults.dead_satellites if cluster.ready_time is not None else ()
        self._stop_times = {node: self._stop_times.get(node, now + RELAY_DURATION_S) for node in stopping}
        cluster.set_dead_satellites(dead - {node for node, time in self._stop_times.items() if now < time})

    async def _write_record(self, record: FleetRecord, conditions: dict[str, bytes | None]) -> bool:
        writes = add_checksums({FLEET_KEY: msgspec.msgpack.encode(record)})
        return (await self._execute_transaction(Transaction(conditions=conditions, writes=writes))).succeeded

    async def _update_record(self, find_changes: Callable[[FleetState], dict[int, Membership]]) -> None:
        while True:
            conditions, record = await self._read_values(), self._cluster.fleet_record
            state = record.get_state(self._nodes)
            if not (changes := find_changes(state)):
                return
            if leaving := frozenset(node for node, value in changes.items() if value == "retiring"):
                stored = {DRAINS_KEY: value} if (value := conditions[DRAINS_KEY]) else {}
                drains = decode_drain_record(verify_values(stored)[0].get(DRAINS_KEY))
                drained = self._nodes.find_ids(drains.names) | state.drained
                records, failed, lane_conditions = await self._drains.read_lanes()
                context, now = self._cluster.deployment.context, self._cluster.get_time()
                # For 10,000 satellites it takes seconds, in which other hosts would take this one for lost.
                await asyncio.to_thread(
                    check_retirement, records, context, now, state, failed, drained, leaving
                )
                conditions |= lane_conditions
            names = {self._nodes.get_name(node): value for node, value in changes.items()}
            new_record = FleetRecord(record.revision + 1, record.memberships | names)
            if await self._write_record(new_record, conditions):
                for membership in sorted(set(names.values())):
                    changed = sorted(name for name, value in names.items() if value == membership)
                    logger.info("%s: %s", membership, " ".join(changed))
                return
