"""The fault schedule. Each target is chosen from the admin API's status when its fault is due."""

import asyncio
import signal
import time
from collections.abc import Callable
from random import Random
from typing import Any, NamedTuple

from audit.cluster import KILL_TIMEOUT_S, Cluster, send_signal, wait_for_exit
from audit.records import Fault, Record

TARGET_TIMEOUT_S = 10.0

Targets = dict[str, list[Any]]


def get_satellite_name(satellite: int, satellites_per_plane: int) -> str:
    return "sat-{:02d}-{:02d}".format(*divmod(satellite, satellites_per_plane))


class TargetChooser:
    def __init__(self, status: dict[str, Any], record: Record, random: Random) -> None:
        self.status = status
        self._record = record
        self._random = random

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.status["nodes"] if node["role"] == role]

    def list_busiest_satellites(self) -> list[str]:
        nodes = [node for node in self.list_nodes("satellite") if node["state"] == "running"]
        return [node["name"] for node in sorted(nodes, key=lambda node: -node["utilization"])]

    def choose_satellites(self) -> Targets:
        names = self.list_busiest_satellites()
        return {"nodes": names[: max(1, len(names) // 200)]}

    def choose_pair(self) -> Targets:
        """Return the busiest member of a stage, with the busier of its neighbors in that stage."""
        size = self._record.satellites_per_plane
        pairs = [
            [get_satellite_name(member, size) for member in stage["members"][index : index + 2]]
            for plan in reversed(self._record.plans)
            for stage in plan["stages"]
            for index in range(max(len(stage["members"]) - 1, 1))
        ]
        ranks = {name: rank for rank, name in enumerate(self.list_busiest_satellites())}
        return {"nodes": min(pairs, key=lambda pair: sorted(ranks.get(name, len(ranks)) for name in pair))}

    def choose_links(self) -> Targets:
        links = [[link["a"], link["b"]] for link in self.status["links"]]
        return {"links": self._random.sample(links, len(links) * 15 // 100)}

    def choose_partition(self) -> Targets:
        """Return every link between the two planes of the busiest pair."""
        plane = min(int(name.split("-")[1]) for name in self.choose_pair()["nodes"])
        size = self._record.satellites_per_plane
        satellites = range(plane * size, (plane + 1) * size)
        return {"links": [[get_satellite_name(end, size) for end in (a, a + size)] for a in satellites]}

    def choose_station(self) -> Targets:
        node = max(self.list_nodes("station"), key=lambda node: node["details"].get("stream_count", 0))
        return {"nodes": [node["name"]]}

    def choose_scheduler(self) -> Targets:
        """Return the station that runs the first cell's scheduler."""
        return {"nodes": [self.status["cells"][0]["schedulers"][0]]}

    def choose_band(self) -> Targets:
        """Return all satellites of the band with the highest total utilization."""
        size = self._record.satellites_per_plane
        utilizations = {node["name"]: node["utilization"] for node in self.list_nodes("satellite")}
        bands = [
            [get_satellite_name(member, size) for stage in plan["stages"] for member in stage["members"]]
            for plan in self._record.plans
        ]
        return {"nodes": max(bands, key=lambda names: sum(utilizations.get(name, 0) for name in names))}

    def choose_host(self) -> Targets:
        """Return hosts 0, 1 and so on in turn. The first three have an etcd member."""
        return {"hosts": [sum(fault.name.endswith(" host") for fault in self._record.faults)]}

    def choose_leader(self) -> Targets:
        return {"nodes": [max(self.list_nodes("controller"), key=lambda node: node["leader"])["name"]]}

    def choose_store_member(self) -> Targets:
        """Return the members in turn, so that one fault hits etcd's leader."""
        index = sum(fault.name.endswith("store_member") for fault in self._record.faults)
        members = self.list_nodes("store")
        return {"nodes": [members[index % len(members)]["name"]]}

    def choose_store_quorum(self) -> Targets:
        return {"nodes": [node["name"] for node in self.list_nodes("store")[:2]]}


class ScheduledFault(NamedTuple):
    time_s: float
    action: str
    choose_targets: Callable[[TargetChooser], Targets]
    duration_s: float


async def inject_fault(cluster: Cluster, name: str, body: dict[str, Any]) -> Fault:
    start_s = time.monotonic()
    await cluster.call_admin("/faults", body)
    return Fault(name, start_s, time.monotonic() + body["duration_s"], body)


async def pause_store_quorum(cluster: Cluster, record: Record, random: Random) -> None:
    """The launcher is killed during this fault, so a token that was sent before it was saved is lost."""
    chooser = TargetChooser(await cluster.call_admin("/status"), record, random)
    body = {"action": "pause", "duration_s": 30, **chooser.choose_store_quorum()}
    record.faults.append(await inject_fault(cluster, "pause store_quorum", body))
    await asyncio.sleep(2)


async def run_schedule(
    cluster: Cluster, record: Record, random: Random, schedule: list[ScheduledFault]
) -> None:
    """A fault that cannot be injected is an error of the run, and the later ones still follow."""
    for time_s, action, choose_targets, duration_s in schedule:
        await asyncio.sleep(record.started_s + time_s - time.monotonic())
        target_name = choose_targets.__name__.removeprefix("choose_")
        with record.record_errors(f"{action} {target_name} at {time_s:.0f} s"):
            chooser, targets = await _wait_for_targets(cluster, record, random, choose_targets)
            if action == "wipe" and targets["nodes"] == [n["name"] for n in chooser.list_nodes("store")]:
                action = "kill"  # The admin API refuses to wipe the embedded store. audit/disks.py erases it.
            name, body = f"{action} {target_name}", {"action": action, "duration_s": duration_s, **targets}
            kind, values = next(iter(targets.items()))
            description = values if len(values) <= 5 else f"{len(values)} {kind}"
            print(f"{time.monotonic() - record.started_s:5.0f} s: {name} {description}", flush=True)
            if "hosts" in targets:
                await _run_host_fault(cluster, record, Fault(name, 0.0, 0.0, body), chooser.status)
            else:
                record.faults.append(await inject_fault(cluster, name, body))


async def _wait_for_targets(
    cluster: Cluster, record: Record, random: Random, choose_targets: Callable[[TargetChooser], Targets]
) -> tuple[TargetChooser, Targets]:
    """Retry while the status has no target, as during the failover of a scheduler."""
    deadline_s = time.monotonic() + TARGET_TIMEOUT_S
    while True:
        chooser = TargetChooser(await cluster.call_admin("/status"), record, random)
        try:
            return chooser, choose_targets(chooser)
        except LookupError:
            if time.monotonic() >= deadline_s:
                raise
        await asyncio.sleep(1)


async def _run_host_fault(cluster: Cluster, record: Record, fault: Fault, status: dict[str, Any]) -> None:
    """Pause or kill all processes of a host. A kill ends when its launcher is ready again."""
    host = cluster.hosts[fault.body["hosts"][0]]
    processes = host.list_processes()
    pids = {process.pid for process in processes}
    fault.body["nodes"] = [node["name"] for node in status["nodes"] if node["pid"] in pids]
    fault.start_s, host.is_available = time.monotonic(), False
    record.faults.append(fault)
    is_pause = fault.body["action"] == "pause"
    try:
        send_signal(processes, signal.SIGSTOP if is_pause else signal.SIGKILL)
        await asyncio.sleep(fault.body["duration_s"])
        if not is_pause:
            await wait_for_exit(processes, KILL_TIMEOUT_S)
            await cluster.start_host(host)
            print(f"{time.monotonic() - record.started_s:5.0f} s: {host.name} is ready", flush=True)
    finally:
        if is_pause:
            send_signal(processes, signal.SIGCONT)
            host.is_available = True
        fault.end_s = time.monotonic()
