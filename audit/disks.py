"""A fault schedule in which nodes of every role return with old, empty or wiped disks, in varying order."""

import asyncio
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Any

from audit.client import Client
from audit.cluster import Cluster, is_process_alive
from audit.faults import TargetChooser, inject_fault
from audit.orders import MEMBER_ROLES, NODE_ROLES, list_round_plans
from audit.records import DAMAGED_STATES, DiskRound, DiskState, Record, RoundPlan

WARM_UP_S = 45.0
MEMBER_LAG_S = 2.0
FIRST_RETURN_S = 3.0
RETURN_INTERVAL_S = 1.5
STALE_SERVICE_S = 7.0
STALE_START_TIMEOUT_S = 30.0
RECOVERY_TIMEOUT_S = 60.0
SERVICE_S = 4.0
COPY_THREAD_COUNT = 4
"""Starting a thread per disk blocks the event loop, whose clients then take a station for silent."""


class DiskSchedule:
    def __init__(self, cluster: Cluster, client: Client, record: Record, seed: int, round_count: int) -> None:
        """Consecutive seeds with one round_count run consecutive parts of list_round_plans."""
        self._cluster = cluster
        self._client = client
        self._record = record
        self._random = Random(seed)
        self._round_indexes = range(seed * round_count, (seed + 1) * round_count)
        self._copy_directory = cluster.state_directory.with_name("disk-copies")

    async def run_rounds(self) -> None:
        await asyncio.sleep(WARM_UP_S / 2)
        names = [node["name"] for node in (await self._cluster.call_admin("/status"))["nodes"]]
        stores = [name for name in names if name.startswith("store")]
        end_s = await self._kill_nodes(dict.fromkeys(stores, FIRST_RETURN_S))
        await self._set_disks(dict.fromkeys(stores, "current"))
        if time.monotonic() > end_s:
            raise RuntimeError(f"copying the store disks took longer than FIRST_RETURN_S={FIRST_RETURN_S}")
        await self._set_disks({name: "current" for name in names if name not in stores})
        await asyncio.sleep(WARM_UP_S / 2)
        plans = list_round_plans(len(stores))
        for index in self._round_indexes:
            await self._run_round(plans[index % len(plans)])
            if self._record.disk_rounds[-1].recovered_s is None:
                return
            await asyncio.sleep(SERVICE_S)

    async def damage_stopped_cluster(self) -> None:
        """Start with every store disk old, then with the last round's other disks and one member damaged."""
        names = self._record.disk_rounds[-1].disks
        stores = [name for name in names if name.startswith("store")]
        await self._set_disks(dict.fromkeys(stores, "old"))
        try:
            async with asyncio.timeout(STALE_START_TIMEOUT_S):
                await self._cluster.start_launchers()
            self._record.has_started_stale = True
        except (RuntimeError, TimeoutError):
            pass
        self._record.surviving_pids += await self._cluster.stop_launchers(signal.SIGTERM)
        await self._set_disks(dict.fromkeys(stores, "old"))
        damaged_names = [name for name in names if name not in stores] + stores[1:2]
        await self._set_disks({name: self._random.choice(DAMAGED_STATES) for name in damaged_names})

    async def _run_round(self, plan: RoundPlan) -> None:
        random, record = self._random, self._record
        chooser = TargetChooser(await self._cluster.call_admin("/status"), record, random)
        stores = [chooser.list_nodes("store")[index]["name"] for index in plan.member_indexes]
        targets = (chooser.choose_pair(), chooser.choose_station(), chooser.choose_leader())
        groups = [*(target["nodes"] for target in targets), *([name] for name in stores)]
        role_nodes = dict(zip(NODE_ROLES + MEMBER_ROLES, groups, strict=False))
        node_roles = {name: role for role in plan.roles for name in role_nodes[role]}
        delays_s = {
            name: FIRST_RETURN_S + plan.roles.index(role) * RETURN_INTERVAL_S
            for name, role in node_roles.items()
        }
        disks = {name: random.choice(DAMAGED_STATES) for name in node_roles}
        if not plan.is_store_stale:
            disks[stores[0]] = "current"
            # The lagging member's own disk lacks only the writes of the last MEMBER_LAG_S.
            disks |= {name: "current" for name in stores[2:] if random.random() < 0.25}
        disk_round = DiskRound(time.monotonic(), plan, node_roles, disks)
        record.disk_rounds.append(disk_round)
        if len(stores) > 1:
            # Without this member the quorum is the other two, so stores[0] has every confirmed write.
            await self._kill_nodes({stores[-1]: MEMBER_LAG_S + FIRST_RETURN_S})
            await asyncio.sleep(MEMBER_LAG_S)
        end_s = await self._kill_nodes(delays_s)
        disk_round.stopped_s = time.monotonic()
        await self._set_disks(disks)
        if time.monotonic() > end_s - max(delays_s.values()) + FIRST_RETURN_S:
            raise RuntimeError(f"replacing the disks took longer than FIRST_RETURN_S={FIRST_RETURN_S}")
        await asyncio.sleep(end_s - time.monotonic())
        if plan.is_store_stale:
            await self._probe_stale_store(disk_round)
            end_s = await self._kill_nodes({name: delays_s[name] for name in stores})
            disk_round.restored_s = time.monotonic()
            await self._set_disks(dict.fromkeys(stores[:2], "old"))  # The copies are the current disks now.
        disk_round.returned_s = end_s
        await asyncio.sleep(end_s - time.monotonic())
        await self._wait_for_recovery(disk_round)
        recovery = disk_round.recovered_s and f"{disk_round.recovered_s - end_s:.1f} s"
        print(f"{disk_round.start_s - record.started_s:5.0f} s: {disks}; recovery: {recovery}", flush=True)

    async def _probe_stale_store(self, disk_round: DiskRound) -> None:
        await asyncio.sleep(STALE_SERVICE_S)
        disk_round.stale_health_statuses = await self._client.list_health_statuses()
        finished = [s for s in self._record.streams if any(item.ending == "done" for item in s.connections)]
        if finished:
            await self._client.send_request(finished[-1], 0, "read", 1)

    async def _wait_for_recovery(self, disk_round: DiskRound) -> None:
        while time.monotonic() < disk_round.returned_s + RECOVERY_TIMEOUT_S:
            nodes: list[dict[str, Any]] = (await self._cluster.call_admin("/status"))["nodes"]
            has_new_token = any(
                token.time_s > disk_round.returned_s
                for stream, connection in self._record.iterate_connections()
                for token in stream.list_new_tokens(connection)[-1:]
            )
            is_healthy = set(await self._client.list_health_statuses()) == {200}
            are_running = all(node["state"] == "running" for node in nodes)
            if has_new_token and is_healthy and are_running and any(node.get("leader") for node in nodes):
                disk_round.recovered_s = time.monotonic()
                return
            await asyncio.sleep(0.5)

    async def _kill_nodes(self, durations_s: dict[str, float]) -> float:
        """Wait until the processes have exited, and return when the last fault ends."""
        nodes = (await self._cluster.call_admin("/status"))["nodes"]
        pids = [node["pid"] for node in nodes if node["name"] in durations_s and node["pid"]]
        faults = [
            await inject_fault(
                self._cluster, "kill", {"action": "kill", "nodes": [name], "duration_s": time_s}
            )
            for name, time_s in durations_s.items()
        ]
        self._record.faults += faults
        async with asyncio.timeout(FIRST_RETURN_S):
            while any(map(is_process_alive, pids)):
                await asyncio.sleep(0.02)
        return max(fault.end_s for fault in faults)

    async def _set_disks(self, disks: dict[str, DiskState]) -> None:
        directories = (self._cluster.state_directory, self._copy_directory)
        paths = [[directory / name for name in disks] for directory in directories]

        def replace_disks() -> None:
            with ThreadPoolExecutor(COPY_THREAD_COUNT) as executor:
                list(executor.map(replace_disk, *paths, disks.values()))

        await asyncio.to_thread(replace_disks)


def copy_existing_file(source: str, target: str) -> None:
    """A running node can rename or delete source after its directory was listed."""
    with suppress(FileNotFoundError):
        shutil.copy2(source, target)


def replace_disk(directory: Path, copy_directory: Path, state: DiskState) -> None:
    """Put directory into state, where "old" is copy_directory. Its present content becomes the next copy."""
    previous_directory = copy_directory.with_suffix(".previous")
    if copy_directory.exists():
        copy_directory.rename(previous_directory)
    directory.mkdir(exist_ok=True)
    if state == "current":
        shutil.copytree(directory, copy_directory, copy_function=copy_existing_file)
    else:
        directory.rename(copy_directory)
    if state == "old":
        previous_directory.rename(directory)
    elif state == "empty":
        shutil.copytree(copy_directory, directory, copy_function=lambda _source, _target: None)
    shutil.rmtree(previous_directory, ignore_errors=True)
