"""A station's choice of the cell for a stream (journal/cells.md)."""

import math
from collections.abc import Sequence, Set
from statistics import fmean

import numpy as np

from orbitmesh.orbit.link_graph import search_tree
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.protocol.tiers import PRIORITY_TIER
from orbitmesh.station.admission.preemption import Contender, StreamCounts, VictimSearch
from orbitmesh.station.backend import StationServices
from orbitmesh.station.bands.generation.cell_client import CellClient
from orbitmesh.station.bands.scheduler.cell_map import CellMap
from orbitmesh.station.bands.scheduler.fleet_view import REFRESH_INTERVAL_S

NEAREST_COUNT = 2
"""The less loaded of two random cells would balance as well, over routes of three times the length."""
MAX_LOAD_FACTOR = 1.0
"""A cell with more than this multiple of the mean stream count gets no new sessions. The busiest stations'
cells stay at the limit, and 10% more streams leave a cell a quarter fewer pipelines."""
MAX_CACHED_LOAD_FACTOR = 1.1
"""The same for a prompt whose prefix it caches. The difference keeps a session's turns in one cell."""
LOAD_SLACK = 16
"""Streams beyond those limits, so that they do not apply to an idle fleet."""


class CellChooser:
    def __init__(
        self,
        services: StationServices,
        cell_map: CellMap,
        clients: Sequence[CellClient],
        lost: Set[int],
        stream_counts: Sequence[StreamCounts],
    ) -> None:
        """The caller keeps lost, and each cell's stream_counts, up to date."""
        self._services = services
        self._cell_map = cell_map
        self._clients = clients
        self._lost = lost
        self._stream_counts = stream_counts
        self._delays: list[float] = []
        self._delay_time = -math.inf

    def list_serving_cells(self, model: str) -> list[CellClient]:
        """Return the cells that have an open band of model, or all cells if none has."""
        directory = self._services.directory
        return [
            client
            for client, area in zip(self._clients, self._cell_map.areas, strict=True)
            if any(
                directory.lanes[band].model == model and band not in directory.draining_lanes
                for band in area.bands
            )
        ] or list(self._clients)

    def choose_cell(self, request: StreamRequest, anchor: int, is_resume: bool) -> int:
        """anchor is a satellite with cached rows of the stream, or -1."""
        clients = self._list_reachable_cells(request.model)
        open_clients = [item for item in clients if self._has_room(item, request, is_resume)]
        if anchor >= 0:
            home = self._clients[self._cell_map.get_cell(anchor)]
            # A resume keeps its rows, and perhaps its slot. If the cell has none, it moves from there.
            if is_resume and home in clients:
                return home.cell
            if home in open_clients and self._is_below(home, MAX_CACHED_LOAD_FACTOR):
                return home.cell
        return self._choose_nearby_cell(open_clients or self._list_victim_cells(clients, request))

    def find_other_cell(self, request: StreamRequest, cell: int, is_resume: bool) -> int | None:
        """Return a cell with room for a stream for which cell has no slot, or None."""
        clients = [
            item
            for item in self.list_serving_cells(request.model)
            if item.cell != cell
            and self._has_room(item, request, is_resume)
            and self._get_delay(item) < math.inf
        ]
        return self._choose_nearby_cell(clients) if clients else None

    def find_victim_cell(self, request: StreamRequest, cell: int) -> int | None:
        """Return a cell with the streams that request would preempt first, unless cell has some."""
        clients = self._list_victim_cells(self._list_reachable_cells(request.model), request)
        return None if self._clients[cell] in clients else self._choose_nearby_cell(clients)

    def _list_reachable_cells(self, model: str) -> list[CellClient]:
        """Return the serving cells that the station reaches, or all of them if it reaches none."""
        clients = self.list_serving_cells(model)
        return [item for item in clients if len(clients) == 1 or self._get_delay(item) < math.inf] or clients

    def _list_victim_cells(self, clients: list[CellClient], request: StreamRequest) -> list[CellClient]:
        """Return the clients with a stream of the key and tier that request would preempt first, or all."""
        counts = sum(self._stream_counts, StreamCounts())
        streams = {
            group: Contender(*group, self._services.accounts.get_limits(group[0]).weight)
            for client in clients
            for group in self._stream_counts[client.cell]
        }
        contender = Contender(
            request.scope, request.tier, self._services.accounts.get_limits(request.scope).weight
        )
        for group in VictimSearch(contender, request.tier, streams, counts).candidates[:1]:
            return [client for client in clients if group in self._stream_counts[client.cell]]
        return clients

    def _has_room(self, client: CellClient, request: StreamRequest, is_resume: bool) -> bool:
        """A resume and a priority request precede the prompts of a backlog."""
        goes_first = is_resume or request.tier == PRIORITY_TIER
        has_slot = not client.offer.is_full if goes_first else client.count_offered_slots(request.scope) > 0
        return client.has_scheduler and has_slot

    def _is_below(self, client: CellClient, load_factor: float) -> bool:
        mean_count = fmean(item.stream_count for item in self._clients)
        return client.stream_count <= load_factor * mean_count + LOAD_SLACK

    def _choose_nearby_cell(self, clients: list[CellClient]) -> int:
        clients = [item for item in clients if self._is_below(item, MAX_LOAD_FACTOR)] or clients
        if len(clients) > NEAREST_COUNT:
            clients = sorted(clients, key=self._get_delay)[:NEAREST_COUNT]
        return min(clients, key=lambda item: (item.offer.load, item.stream_count)).cell

    def _get_delay(self, client: CellClient) -> float:
        """Return the mean route delay to the cell's reachable satellites, or inf if it has none."""
        environment, plan = self._services.environment, self._services.context.contact_plan
        if environment.now >= self._delay_time + REFRESH_INTERVAL_S:
            self._delay_time = now = environment.now
            is_down = np.isin(plan.links, list(self._lost)).any(axis=1)
            station = self._services.context.nodes.get_station(environment.node_id)
            links = [item for item in plan.get_station_links(station, now) if item[0] not in self._lost]
            delays = search_tree(
                plan.graph,
                np.where(is_down, np.inf, plan.get_link_delays(now)),
                np.array([satellite for satellite, _ in links], np.int64),
                np.array([delay_s for _, delay_s in links], np.float64),
            )[0]
            reached = (delays[area.is_owned & (delays < np.inf)] for area in self._cell_map.areas)
            self._delays = [float(items.mean()) if len(items) else math.inf for items in reached]
        return self._delays[client.cell]
