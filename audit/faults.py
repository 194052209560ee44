"""The fault schedule. Each target is chosen from the admin API's status when its fault is due."""

import asyncio
import time
from collections.abc import Callable
from random import Random
from typing import Any, NamedTuple

from audit.cluster import Cluster
from audit.records import Fault, Record

Targets = dict[str, list[Any]]


def get_satellite_name(satellite: int, satellites_per_plane: int) -> str:
    return "sat-{:02d}-{:02d}".format(*divmod(satellite, satellites_per_plane))


class TargetChooser:
    def __init__(self, status: dict[str, Any], record: Record, random: Random) -> None:
        self._status = status
        self._record = record
        self._random = random

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self._status["nodes"] if node["role"] == role]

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
        links = [[link["a"], link["b"]] for link in self._status["links"]]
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


LOAD_DURATION_S = 178.0
SCHEDULE = [
    # A satellite counts as failed after 45 s, so the first fault causes migrations and new epochs.
    ScheduledFault(20, "wipe", TargetChooser.choose_satellites, 80),
    ScheduledFault(35, "kill", TargetChooser.choose_satellites, 15),
    ScheduledFault(42, "pause", TargetChooser.choose_satellites, 12),
    ScheduledFault(49, "wipe", TargetChooser.choose_satellites, 3),
    ScheduledFault(54, "kill", TargetChooser.choose_store_member, 8),
    ScheduledFault(58, "isolate", TargetChooser.choose_satellites, 15),
    ScheduledFault(67, "kill", TargetChooser.choose_leader, 15),
    ScheduledFault(72, "kill", TargetChooser.choose_pair, 20),
    ScheduledFault(80, "cut", TargetChooser.choose_links, 12),
    ScheduledFault(88, "wipe", TargetChooser.choose_store_member, 5),
    ScheduledFault(96, "cut", TargetChooser.choose_partition, 15),
    ScheduledFault(104, "pause", TargetChooser.choose_leader, 12),
    ScheduledFault(114, "kill", TargetChooser.choose_station, 8),
    ScheduledFault(122, "pause", TargetChooser.choose_pair, 14),
    ScheduledFault(130, "pause", TargetChooser.choose_station, 12),
    ScheduledFault(144, "pause", TargetChooser.choose_store_member, 8),
    ScheduledFault(154, "isolate", TargetChooser.choose_station, 12),
]


async def inject_fault(cluster: Cluster, name: str, body: dict[str, Any]) -> Fault:
    start_s = time.monotonic()
    await cluster.call_admin("/faults", body)
    return Fault(name, start_s, start_s + body["duration_s"], body)


async def pause_store_quorum(cluster: Cluster, record: Record, random: Random) -> None:
    """The launcher is killed during this fault, so a token that was sent before it was saved is lost."""
    chooser = TargetChooser(await cluster.call_admin("/status"), record, random)
    body = {"action": "pause", "duration_s": 30, **chooser.choose_store_quorum()}
    record.faults.append(await inject_fault(cluster, "pause store_quorum", body))
    await asyncio.sleep(2)


async def run_schedule(cluster: Cluster, record: Record, random: Random) -> None:
    for time_s, action, choose_targets, duration_s in SCHEDULE:
        await asyncio.sleep(record.started_s + time_s - time.monotonic())
        chooser = TargetChooser(await cluster.call_admin("/status"), record, random)
        targets = choose_targets(chooser)
        if action == "wipe" and targets["nodes"] == [node["name"] for node in chooser.list_nodes("store")]:
            action = "kill"  # The admin API refuses to wipe the embedded store. audit/disks.py erases it.
        name = f"{action} {choose_targets.__name__.removeprefix('choose_')}"
        body = {"action": action, "duration_s": duration_s, **targets}
        record.faults.append(await inject_fault(cluster, name, body))
        print(f"{time_s:5.0f} s: {name} {targets.get('nodes', '')}", flush=True)
    await asyncio.sleep(record.started_s + LOAD_DURATION_S - time.monotonic())
