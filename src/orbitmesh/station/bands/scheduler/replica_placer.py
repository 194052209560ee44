"""Chooses each decoding stream's replica: a pair in each ring of a band that does not fail with its lane."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from random import Random

import numpy as np
from numpy.typing import ArrayLike

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import search_tree
from orbitmesh.protocol.decode_messages import Lane
from orbitmesh.protocol.scheduler_messages import ReplicaState
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.fleet_view import PLANNING_HORIZON_S
from orbitmesh.station.bands.scheduler.row_budget import count_member_layers
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledLane, ScheduledStream
from orbitmesh.station.bands.scheduler.stream_mover import get_move_limit

REVIEW_INTERVAL_S = 0.25
RETRY_INTERVAL_S = 5.0
"""A stream waits this long after a failed replica, or a search without a result."""
COPY_LIMIT_FACTOR = 2
"""A replica starts only while the moves and the first copies of replicas are below this many move limits."""
REVISION = -1
"""See Lane.revision. A stream on its replica shares its boards, and displaces no other lane."""
MIN_BAND_DISTANCE = 2
"""So that the loss of two adjacent bands leaves a stream its lane or its replica."""
MAX_WRITE_LINK_SHARE = 0.05
"""No stream has a replica if its writes would take a greater share of a link's time."""

# Costs, in hops between the lane and the replica.
SHARED_DOMAIN_COST = 1000.0
"""For each failure domain that the two share: the host, the region of adjacent bands, and the columns."""
SHARED_BOARD_COST = 3.0
"""For each column, and each stream that would decode on it after a failover."""
POLE_COST = 8.0
"""For a pair whose link ends now, falling to 0 for one that lasts as long as the stream."""
CACHED_ROWS_GAIN = 12.0
"""For the pairs that were the previous turn's replica. Copying a history costs more than a reply's writes."""


@dataclass
class _Occupancy:
    """What the streams have taken, by [band, column]. Replicas do not count against members' memory."""

    free_positions: FloatArray
    stream_counts: FloatArray
    replica_counts: FloatArray
    """By the band of the replica's lane first."""


class ReplicaPlacer:
    """Only it writes ScheduledStream.replica."""

    def __init__(self, cell: Cell, random: Random) -> None:
        context, members = cell.context, cell.view.members
        assert context.group_model is not None
        self._cell, self._view = cell, cell.view
        self._random = random
        self._token_time_s = context.group_model.get_typical_token_time()
        write_bytes = count_member_layers(cell.plans[0]) * context.costs.kv_row_bytes
        link_share = context.costs.get_transmission_time(write_bytes) / self._token_time_s
        self._is_enabled = context.scenario.service.kv_replica and link_share <= MAX_WRITE_LINK_SHARE
        self._review_time = -math.inf
        self._wait_times: dict[ScheduledStream, float] = {}
        """When each stream that waits for a replica began to. The oldest goes first, so that none starves."""
        self._hosts = np.array(context.host_indexes or [0] * cell.view.satellite_count)[members]
        """[band, ring, column]"""
        offsets = abs(np.arange(len(members))[:, None] - np.arange(len(members)))
        self._is_same_region = np.minimum(offsets, cell.shell_band_count - offsets) < MIN_BAND_DISTANCE
        """[band, band]"""
        self._window_width = 2 + context.scenario.service.mirror_count

    def update_replicas(self, streams: list[ScheduledStream], now: float) -> Iterator[None]:
        """Drop the unusable replicas, and start as many copies as the moves leave room for."""
        if not self._is_enabled or now < self._review_time + REVIEW_INTERVAL_S:
            return
        self._review_time = now
        occupancy = self._count_occupancy(streams)
        self._drop_unusable_replicas(streams, occupancy, now)
        yield
        quota, candidates, is_usable = (
            COPY_LIMIT_FACTOR * get_move_limit(len(streams)),
            [],
            self._view.get_usable(),
        )
        for stream in streams:
            lane, state = stream.lane, stream.get_replica_state()
            if lane is None or lane.message is None or stream.requirements.ready_holders is None:
                continue
            if stream.next_lane or state is ReplicaState.COPYING:
                quota -= 1
            elif (
                not lane.is_failover
                and now >= stream.replica_retry_time
                and (stream.replica is None or self._should_replace(stream, lane, stream.replica))
                and all(is_usable[key] for key in chain(*lane.message.groups))
            ):
                candidates.append((stream, lane))
        self._wait_times = {stream: self._wait_times.get(stream, now) for stream, _ in candidates}
        candidates.sort(key=lambda item: (item[0].replica is not None, self._wait_times[item[0]]))
        for stream, lane in candidates[: max(quota, 0)]:
            if replica := self._find_replica(stream, lane, occupancy):
                self._set_replica(stream, replica, occupancy)
                stream.replica_origin = lane
            else:
                stream.replica_retry_time = now + RETRY_INTERVAL_S
            yield

    def _count_occupancy(self, streams: list[ScheduledStream]) -> _Occupancy:
        free_positions = self._cell.budget.count_free_positions()[self._view.members].min(axis=1)
        shape = free_positions.shape
        occupancy = _Occupancy(free_positions, np.zeros(shape), np.zeros((shape[0], *shape)))
        lanes = [(stream.lane.band, stream.lane.base_index) for stream in streams if stream.lane]
        _add_to_pairs(occupancy.stream_counts, lanes, 1)
        self._record_replicas(streams, 1, occupancy)
        return occupancy

    def _record_replicas(self, streams: list[ScheduledStream], sign: int, occupancy: _Occupancy) -> None:
        indexes, position_counts = [], []
        for stream in streams:
            if stream.replica and stream.lane:
                indexes.append((stream.lane.band, *self._get_index(stream.replica)))
                item = stream.requirements
                position_counts.append(-sign * (item.reserved_count - item.spread_count))
        _add_to_pairs(occupancy.replica_counts, indexes, sign)
        _add_to_pairs(occupancy.free_positions, [index[1:] for index in indexes], position_counts)

    def _set_replica(self, stream: ScheduledStream, replica: Lane | None, occupancy: _Occupancy) -> None:
        self._record_replicas([stream], -1, occupancy)
        stream.replica = replica
        self._record_replicas([stream], 1, occupancy)
        stream.update_placement(self._view)

    def _get_index(self, replica: Lane) -> tuple[int, int]:
        """Return its band and its first column in the cell."""
        return self._view.coordinates[replica.groups[0][0]][::2]

    def _drop_unusable_replicas(
        self, streams: list[ScheduledStream], occupancy: _Occupancy, now: float
    ) -> None:
        is_usable = self._view.get_usable()[self._view.members].all(axis=1).tolist()
        for stream in streams:
            if (replica := stream.replica) is None:
                continue
            band, column = self._get_index(replica)
            if has_failed := stream.get_replica_state() is ReplicaState.FAILED:
                stream.replica_retry_time = now + RETRY_INTERVAL_S
            if (
                has_failed
                or not self._cell.can_serve(band, stream.requirements.model)
                or not all(is_usable[band][column : column + 2])
                or min(occupancy.free_positions[band, column : column + 2].tolist()) < 0
            ):
                self._set_replica(stream, None, occupancy)

    def _should_replace(self, stream: ScheduledStream, lane: ScheduledLane, replica: Lane) -> bool:
        """Return whether the replica has reached a pole, or the lane has moved into its failure domain."""
        index = self._get_index(replica)
        if stream.replica_origin is not lane and not self._count_shared_domains(lane)[index]:
            stream.replica_origin = lane
        return stream.replica_origin is not lane or self._view.link_ends_s.item(index) <= 0

    def _count_shared_domains(self, lane: ScheduledLane) -> FloatArray:
        """Return [band, first column]: 1 for a host of lane, plus 1 for its region."""
        has_host = np.isin(self._hosts, self._hosts[lane.band, :, lane.base_index : lane.base_index + 2])
        is_shared = np.asarray(has_host.any(axis=1)) & (not has_host.all())
        is_same_region = self._is_same_region[lane.band, :, None]
        return np.asarray((is_shared[:, :-1] | is_shared[:, 1:]) + 1.0 * is_same_region)

    def _price_pairs(self, stream: ScheduledStream, lane: ScheduledLane, occupancy: _Occupancy) -> FloatArray:
        """Return [band, first column]."""
        view, requirements = self._view, stream.requirements
        link_costs = np.where(view.get_link_delays() < np.inf, 1.0, np.inf)
        origin = view.members[lane.band, :1, lane.base_index]
        hop_counts = search_tree(self._cell.context.contact_plan.graph, link_costs, origin, np.zeros(1))[0]
        is_possible = view.get_usable() & (view.get_route_delays(stream.station) < np.inf)
        hop_counts = np.where(is_possible, hop_counts, np.inf)[view.members].mean(axis=1)
        hop_counts[occupancy.free_positions < requirements.reserved_count - requirements.spread_count] = (
            np.inf
        )
        domain_counts = self._count_shared_domains(lane)
        # The replicas of the lanes that would fail together with this one.
        replica_counts = occupancy.replica_counts[domain_counts[:, lane.base_index] > 0].sum(axis=0)
        column_costs = hop_counts / 2 + SHARED_BOARD_COST * (occupancy.stream_counts + replica_counts)
        costs: FloatArray = column_costs[:, :-1] + column_costs[:, 1:]
        shares_columns = abs(np.arange(costs.shape[1]) - lane.base_index) < self._window_width
        costs += SHARED_DOMAIN_COST * (domain_counts + shares_columns)
        costs += POLE_COST * np.clip(1 - view.link_ends_s / stream.describe_load(self._token_time_s)[1], 0, 1)
        if (anchor := view.coordinates.get(requirements.replica_anchor)) and anchor[2] < costs.shape[1]:
            costs[anchor[0], anchor[2]] -= CACHED_ROWS_GAIN
        costs[view.link_ends_s <= PLANNING_HORIZON_S] = np.inf
        costs[[lane.band, *self._cell.list_closed_bands(requirements.model)]] = np.inf
        return costs

    def _find_replica(
        self, stream: ScheduledStream, lane: ScheduledLane, occupancy: _Occupancy
    ) -> Lane | None:
        costs, model = self._price_pairs(stream, lane, occupancy), self._cell.context.group_model
        band, column = map(int, np.unravel_index(costs.argmin(), costs.shape))
        if costs[band, column] == np.inf or model is None:
            return None
        groups = tuple(map(tuple, self._view.members[band, :, column : column + 2].tolist()))
        delay_indexes = tuple(
            map(model.get_delay_index, self._view.get_scheduled_delays(band)[:, column].tolist())
        )
        lane_id = self._random.getrandbits(31)
        return Lane(lane_id, self._view.bands[band], groups, ((),) * len(groups), delay_indexes, REVISION)


def _add_to_pairs(counts: FloatArray, indexes: Sequence[tuple[int, ...]], values: ArrayLike) -> None:
    """Add each of values at its index, and at the next column."""
    if indexes:
        *bands, columns = np.array(indexes).T
        for offset in (0, 1):
            np.add.at(counts, (*bands, columns + offset), values)
