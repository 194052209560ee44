"""Chooses each decoding stream's replica: a pair in each ring of a band that does not fail with its lane."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain
from random import Random

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import search_tree
from orbitmesh.protocol.decode_messages import Lane
from orbitmesh.protocol.scheduler_messages import ReplicaState
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.fleet_view import PLANNING_HORIZON_S
from orbitmesh.station.bands.scheduler.row_budget import count_member_layers
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream
from orbitmesh.station.bands.scheduler.stream_mover import get_move_limit

REVIEW_INTERVAL_S = 0.25
RETRY_INTERVAL_S = 5.0
"""A stream waits this long after a failed replica, or a search without a result."""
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
        self._hosts = np.array(context.host_indexes or [0] * cell.view.satellite_count)[members]
        """[band, ring, column]"""
        offsets = abs(np.arange(len(members))[:, None] - np.arange(len(members)))
        self._is_same_region = np.minimum(offsets, len(members) - offsets) < MIN_BAND_DISTANCE
        """[band, band]"""
        self._window_width = 2 + context.scenario.service.mirror_count

    def update_replicas(self, streams: list[ScheduledStream], now: float) -> Iterator[None]:
        """Drop the unusable replicas, and start as many copies as the moves leave room for."""
        if not self._is_enabled or now < self._review_time + REVIEW_INTERVAL_S:
            return
        self._review_time = now
        occupancy, is_usable = self._count_occupancy(streams), self._view.get_usable()
        quota, candidates = 2 * get_move_limit(len(streams)), []
        for stream in streams:
            assert stream.lane is not None
            if stream.replica and not self._is_usable(stream, stream.replica, occupancy):
                if stream.get_replica_state() is ReplicaState.FAILED:
                    stream.replica_retry_time = now + RETRY_INTERVAL_S
                self._set_replica(stream, None, occupancy)
            if stream.requirements.ready_holders is None or stream.lane.message is None:
                continue
            if (
                stream.next_lane
                or stream.lane.is_failover
                or stream.get_replica_state() is ReplicaState.COPYING
            ):
                quota -= 1
            elif (
                now >= stream.replica_retry_time
                and (stream.replica is None or self._should_replace(stream, stream.replica))
                and all(is_usable[key] for key in chain(*stream.lane.message.groups))
            ):
                candidates.append(stream)
        yield
        candidates.sort(key=lambda item: (item.replica is not None, item.requirements.context_length))
        for stream in candidates[: max(quota, 0)]:
            if replica := self._find_replica(stream, occupancy):
                self._set_replica(stream, replica, occupancy)
            else:
                stream.replica_retry_time = now + RETRY_INTERVAL_S
            yield

    def _count_occupancy(self, streams: list[ScheduledStream]) -> _Occupancy:
        free_positions = self._cell.budget.count_free_positions()[self._view.members].min(axis=1)
        shape = free_positions.shape
        occupancy = _Occupancy(free_positions, np.zeros(shape), np.zeros((shape[0], *shape)))
        for stream in streams:
            assert stream.lane is not None
            occupancy.stream_counts[stream.lane.band, slice(*stream.lane.spans[0])] += 1
            self._record_replica(stream, 1, occupancy)
        return occupancy

    def _record_replica(self, stream: ScheduledStream, count: int, occupancy: _Occupancy) -> None:
        if stream.replica and stream.lane:
            band, column = stream.replica.band, self._get_column(stream.replica)
            occupancy.free_positions[band, column : column + 2] -= count * stream.requirements.reserved_count
            occupancy.replica_counts[stream.lane.band, band, column : column + 2] += count

    def _set_replica(self, stream: ScheduledStream, replica: Lane | None, occupancy: _Occupancy) -> None:
        self._record_replica(stream, -1, occupancy)
        stream.replica = replica
        self._record_replica(stream, 1, occupancy)
        stream.update_placement(self._view)

    def _get_column(self, replica: Lane) -> int:
        return self._view.coordinates[replica.groups[0][0]][2]

    def _is_usable(self, stream: ScheduledStream, replica: Lane, occupancy: _Occupancy) -> bool:
        column, is_usable = self._get_column(replica), self._view.get_usable()
        return (
            stream.get_replica_state() is not ReplicaState.FAILED
            and self._cell.can_serve(replica.band, stream.requirements.model)
            and all(is_usable[key] for key in chain(*replica.groups))
            and min(occupancy.free_positions[replica.band, column : column + 2].tolist()) >= 0
        )

    def _should_replace(self, stream: ScheduledStream, replica: Lane) -> bool:
        """Return whether the replica has reached a pole, or the lane has moved into its failure domain."""
        assert stream.lane is not None
        band, column = replica.band, self._get_column(replica)
        return bool(
            self._view.link_ends_s[band, column] <= 0
            or (
                (stream.lane.band, stream.lane.lane_id) != stream.replica_origin
                and self._count_shared_domains(stream)[band, column] > 0
            )
        )

    def _count_shared_domains(self, stream: ScheduledStream) -> FloatArray:
        """Return [band, first column]: 1 for a host of the stream's lane, plus 1 for its region."""
        lane = stream.lane
        assert lane is not None
        has_host = np.isin(self._hosts, self._hosts[lane.band, :, lane.base_index : lane.base_index + 2])
        is_shared = np.asarray(has_host.any(axis=1)) & (not has_host.all())
        counts: FloatArray = (is_shared[:, :-1] | is_shared[:, 1:]) + 1.0 * self._is_same_region[
            lane.band, :, None
        ]
        return counts

    def _find_replica(self, stream: ScheduledStream, occupancy: _Occupancy) -> Lane | None:
        lane, view, context = stream.lane, self._view, self._cell.context
        assert lane is not None and lane.message is not None and context.group_model is not None
        link_costs = np.where(view.get_link_delays() < np.inf, 1.0, np.inf)
        origin = np.array(lane.message.groups[0][:1])
        hop_counts = search_tree(context.contact_plan.graph, link_costs, origin, np.zeros(1))[0]
        is_possible = view.get_usable() & (view.get_route_delays(stream.station) < np.inf)
        hop_counts = np.where(is_possible, hop_counts, np.inf)[view.members].mean(axis=1)
        hop_counts[occupancy.free_positions < stream.requirements.reserved_count] = np.inf
        # The lanes that would fail together with this one.
        is_related = (
            self._count_shared_domains(stream)[:, min(lane.base_index, view.members.shape[2] - 2)] > 0
        )
        stream_counts = occupancy.stream_counts + occupancy.replica_counts[is_related].sum(axis=0)
        column_costs = hop_counts / 2 + SHARED_BOARD_COST * stream_counts
        costs = column_costs[:, :-1] + column_costs[:, 1:]
        shares_columns = abs(np.arange(costs.shape[1]) - lane.base_index) < self._window_width
        costs += SHARED_DOMAIN_COST * (self._count_shared_domains(stream) + shares_columns)
        remaining_s = stream.describe_load(self._token_time_s)[1]
        costs += POLE_COST * np.clip(1 - view.link_ends_s / remaining_s, 0, 1)
        costs[view.link_ends_s <= PLANNING_HORIZON_S] = np.inf
        costs[[lane.band, *self._cell.list_closed_bands(stream.requirements.model)]] = np.inf
        band, column = map(int, np.unravel_index(costs.argmin(), costs.shape))
        if costs[band, column] == np.inf:
            return None
        stream.replica_origin = (lane.band, lane.lane_id)
        groups = tuple(map(tuple, view.members[band, :, column : column + 2].tolist()))
        delay_index = context.group_model.get_delay_index(view.get_scheduled_delays(band)[:, column].max())
        return Lane(self._random.getrandbits(31), band, groups, ((),) * len(groups), delay_index, -1)
