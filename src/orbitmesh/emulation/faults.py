"""Injected faults, and the state of each node that follows from them."""

import math
from collections import deque
from collections.abc import Iterable
from typing import Literal, Self

import msgspec
from pydantic import BaseModel, ConfigDict, Field, model_validator

from orbitmesh.errors import UsageError
from orbitmesh.protocol.context import NodeContext
from orbitmesh.scenario.nodes import NodeDirectory

FaultAction = Literal["kill", "pause", "wipe", "isolate", "cut", "drop"]
NodeState = Literal["running", "paused", "killed"]

KILL_ACTIONS = ("kill", "wipe")
MAX_ACTIVE_FAULT_COUNT = 4096
MAX_ENDED_FAULT_COUNT = 16


class Fault(BaseModel):
    """The body of POST /faults.

    `cut` takes links down, or every present and later link of nodes, and both ends detect it. `drop` loses
    the frames from the first node of each pair to the second, and neither end detects it.
    """

    model_config = ConfigDict(frozen=True, extra="forbid")

    action: FaultAction
    nodes: tuple[str, ...] = ()
    links: tuple[tuple[str, str], ...] = ()
    duration_s: float | None = Field(default=None, ge=0, allow_inf_nan=False)

    @model_validator(mode="after")
    def check_targets(self) -> Self:
        if self.action == "cut":
            if bool(self.nodes) == bool(self.links):
                raise ValueError("action=cut requires either a non-empty 'links' or a non-empty 'nodes'")
            return self
        expected, unexpected = ("links", "nodes") if self.action == "drop" else ("nodes", "links")
        if not getattr(self, expected) or getattr(self, unexpected):
            raise ValueError(f"action={self.action} requires a non-empty '{expected}' and no '{unexpected}'")
        return self


class FaultSelection(BaseModel):
    """The body of DELETE /faults. Without nodes and links, it selects every fault."""

    model_config = ConfigDict(frozen=True, extra="forbid")

    nodes: tuple[str, ...] | None = None
    links: tuple[tuple[str, str], ...] | None = None


class FaultRecord(msgspec.Struct, frozen=True):
    """A validated fault with node ids and emulated times."""

    fault_id: str
    action: FaultAction
    nodes: frozenset[int]
    """The nodes that the fault affects, which for a link fault are the ends of its links."""
    links: frozenset[tuple[int, int]]
    start_time: float
    end_time: float

    @property
    def cuts_nodes(self) -> bool:
        return self.action == "cut" and not self.links


class LinkFaults(msgspec.Struct, frozen=True):
    """The faults on one node's traffic."""

    cut_neighbors: frozenset[int] = frozenset()
    dropped_sources: frozenset[int] = frozenset()
    is_isolated: bool = False
    are_all_links_cut: bool = False

    def is_cut(self, neighbor: int) -> bool:
        return self.are_all_links_cut or neighbor in self.cut_neighbors


def create_fault_record(
    fault: Fault, fault_id: str, time: float, context: NodeContext, is_store_replicated: bool = False
) -> FaultRecord:
    """Resolve the names in fault. Raises UsageError if the fault cannot apply to this cluster."""
    directory = context.nodes
    nodes = {directory.get_id(name) for name in fault.nodes}
    if fault.action == "wipe" and not is_store_replicated and nodes.intersection(directory.stores):
        raise UsageError(
            f"nodes={list(fault.nodes)}: the embedded store has no replica and cannot be wiped; "
            "use action=kill, or start the cluster with --store etcd"
        )
    if fault.action == "cut" and max(nodes, default=0) >= directory.stations.stop:
        raise UsageError(
            f"nodes={list(fault.nodes)}: only satellites and stations have links to cut; "
            "use action=isolate for a controller or a store"
        )
    links = frozenset((directory.get_id(a), directory.get_id(b)) for a, b in fault.links)
    for link in links:
        if not can_link(context, *link):
            raise UsageError(
                f"links={[directory.get_name(node) for node in link]}: no link ever joins these nodes; "
                "name two neighboring satellites, or a station and a satellite"
            )
        nodes.update(link)
    end_time = math.inf if fault.duration_s is None else time + fault.duration_s
    return FaultRecord(fault_id, fault.action, frozenset(nodes), links, time, end_time)


def split_fault_records(
    records: Iterable[FaultRecord], selection: FaultSelection, directory: NodeDirectory
) -> list[tuple[FaultRecord, FaultRecord]]:
    """Return the selected and the remaining part, which may have no nodes, of each record that matches."""
    selects_all = selection.nodes is None and selection.links is None
    nodes = set(map(directory.get_id, selection.nodes or ()))
    links = {(directory.get_id(a), directory.get_id(b)) for a, b in selection.links or ()}
    links |= {(b, a) for a, b in links}

    def filter_targets(record: FaultRecord, is_selected: bool) -> FaultRecord:
        kept_links = frozenset(
            link
            for link in record.links
            if (selects_all or link in links or not nodes.isdisjoint(link)) == is_selected
        )
        if record.links:
            kept_nodes = frozenset(node for link in kept_links for node in link)
        else:
            kept_nodes = frozenset(n for n in record.nodes if (selects_all or n in nodes) == is_selected)
        return msgspec.structs.replace(record, nodes=kept_nodes, links=kept_links)

    parts = [(filter_targets(record, True), filter_targets(record, False)) for record in records]
    return [(selected, remaining) for selected, remaining in parts if selected.nodes]


def can_link(context: NodeContext, a: int, b: int) -> bool:
    """Return whether the contact plan can ever schedule a link between a and b."""
    satellite, other = sorted((a, b))
    return satellite in context.nodes.satellites and (
        other in context.nodes.stations or other in context.contact_plan.get_neighbors(satellite)
    )


def list_affected_nodes(record: FaultRecord, context: NodeContext) -> list[int]:
    """Return the nodes whose state or LinkFaults depend on record."""
    nodes = set(record.nodes)
    for node in record.nodes if record.cuts_nodes else ():
        if node in context.nodes.stations:
            nodes.update(context.nodes.satellites)
        else:
            nodes.update(context.nodes.stations, context.contact_plan.get_neighbors(node))
    return sorted(nodes.union(*map(context.nodes.list_subprocesses, record.nodes)))


class ActiveFaults:
    """The faults in effect. They may overlap: a node recovers when the last one on it has ended.

    A fault on a station applies to its subprocesses too.
    """

    def __init__(self, nodes: NodeDirectory) -> None:
        self.dead_satellites = nodes.dead_satellites
        self._get_station = nodes.get_station
        self.records: dict[str, FaultRecord] = {}
        self.ended_records: deque[FaultRecord] = deque(maxlen=MAX_ENDED_FAULT_COUNT)

    def add_record(self, record: FaultRecord) -> None:
        if len(self.records) >= MAX_ACTIVE_FAULT_COUNT:
            raise UsageError(f"faults: {MAX_ACTIVE_FAULT_COUNT} are already active; clear some first")
        self.records[record.fault_id] = record

    def remove_record(self, record: FaultRecord) -> None:
        self.ended_records.append(self.records.pop(record.fault_id))

    def get_node_state(self, node: int) -> NodeState:
        targets = {node, self._get_station(node)}
        actions = {record.action for record in self.records.values() if targets & record.nodes}
        if node in self.dead_satellites or actions.intersection(KILL_ACTIONS):
            return "killed"
        return "paused" if "pause" in actions else "running"

    def get_link_faults(self, node: int) -> LinkFaults:
        cut_neighbors: set[int] = set()
        dropped_sources: set[int] = set()
        is_isolated = are_all_links_cut = False
        for record in self.records.values():
            if record.nodes.isdisjoint((node, self._get_station(node))):
                cut_neighbors.update(record.nodes if record.cuts_nodes else ())
                continue
            are_all_links_cut |= record.cuts_nodes
            is_isolated |= record.action == "isolate"
            if record.action == "cut":
                cut_neighbors.update(a if b == node else b for a, b in record.links if node in (a, b))
            elif record.action == "drop":
                dropped_sources.update(a for a, b in record.links if b == node)
        return LinkFaults(
            frozenset(cut_neighbors), frozenset(dropped_sources), is_isolated, are_all_links_cut
        )

    def get_cut_nodes(self) -> set[int]:
        return {node for record in self.records.values() if record.cuts_nodes for node in record.nodes}

    def get_cut_links(self) -> set[frozenset[int]]:
        return {
            frozenset(link)
            for record in self.records.values()
            if record.action == "cut"
            for link in record.links
        }
