"""The load that all stations have put on each lane."""

import numpy as np
from numpy.typing import NDArray

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.lane_messages import LaneLoads
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, PRIORITY_TIER
from orbitmesh.routing.network import Network

STREAMS, PREFILL_ONLY_STREAMS, PREFILL_POSITIONS, RESERVED_ROWS = range(4)
POSITION_COLUMN_BY_TIER = {FLEX_TIER: PREFILL_POSITIONS, DEFAULT_TIER: 4, PRIORITY_TIER: 5}
"""The column with the prefill positions of that tier and the higher ones."""
FLEX_STREAMS = 6
"""They also count in STREAMS."""
COLUMN_COUNT = 7
Load = tuple[int, int, int, int, int, int, int, int]
"""(lane, streams, streams that will decode on another lane, prefill positions, reserved rows, prefill
positions without the flex tier, those of the priority tier, streams of the flex tier)."""

BROADCAST_DELAY_S = 0.02
HEARTBEAT_INTERVAL_S = 1.0
PEER_TIMEOUT_S = 5.0
MAX_LOAD = 1 << 48
"""Keeps the sum of all stations' loads within int64."""


class LoadTable:
    """Each station broadcasts its own loads on change, so there is no central allocator."""

    def __init__(self, environment: Environment, network: Network, lane_count: int) -> None:
        self._environment = environment
        self._network = network
        self.own: NDArray[np.int64] = np.zeros((lane_count, COLUMN_COUNT), np.int64)
        self.total = self.own.copy()
        self._run_loads: dict[int, tuple[Load, str]] = {}
        """By run id, its load and its scope."""
        self._peer_loads: dict[int, tuple[float, NDArray[np.int64], tuple[str, ...]]] = {}
        """By station, the time of its latest LaneLoads, the loads and the prefill scopes."""
        self._is_broadcast_pending = False
        network.subscribe(LaneLoads, self._handle_loads)
        self._send_heartbeat()

    def set_load(self, run_id: int, load: Load, scope: str = "") -> None:
        if self._run_loads.get(run_id) != (load, scope):
            self.remove_load(run_id)
            self._run_loads[run_id] = (load, scope)
            self._change_load(load, 1)

    def remove_load(self, run_id: int) -> None:
        if run_id in self._run_loads:
            self._change_load(self._run_loads.pop(run_id)[0], -1)

    def get_prefill_scopes(self) -> frozenset[str]:
        """Return the scopes to which the prefill positions of all stations belong."""
        peer_scopes = (scopes for _, _, scopes in self._peer_loads.values())
        return frozenset(self._list_own_prefill_scopes()).union(*peer_scopes)

    def _list_own_prefill_scopes(self) -> tuple[str, ...]:
        scopes = {scope for load, scope in self._run_loads.values() if load[1 + PREFILL_POSITIONS]}
        return tuple(sorted(scopes))

    def _change_load(self, load: Load, sign: int) -> None:
        change = sign * np.array(load[1:])
        self.own[load[0]] += change
        self.total[load[0]] += change
        if not self._is_broadcast_pending:
            self._is_broadcast_pending = True
            self._environment.call_at(self._environment.now + BROADCAST_DELAY_S, self._broadcast_loads)

    def _broadcast_loads(self) -> None:
        self._is_broadcast_pending = False
        lanes = np.flatnonzero(self.own.any(axis=1))
        message = LaneLoads(
            np.column_stack((lanes, self.own[lanes])).tolist(), self._list_own_prefill_scopes()
        )
        self._network.send_to_stations(message)

    def _handle_loads(self, station: int, message: LaneLoads) -> None:
        if not all(
            0 <= load[0] < len(self.own) and 0 <= min(load) <= max(load) < MAX_LOAD for load in message.loads
        ):
            self._network.count_malformed_message()
            return
        self._remove_peer(station)
        loads = np.array(message.loads, np.int64).reshape(-1, 1 + COLUMN_COUNT)
        self.total[loads[:, 0]] += loads[:, 1:]
        self._peer_loads[station] = (self._environment.now, loads, message.prefill_scopes)

    def _remove_peer(self, station: int) -> None:
        if station in self._peer_loads:
            _, loads, _ = self._peer_loads.pop(station)
            self.total[loads[:, 0]] -= loads[:, 1:]

    def _send_heartbeat(self) -> None:
        now = self._environment.now
        for station, (time, _, _) in list(self._peer_loads.items()):
            if now - time > PEER_TIMEOUT_S:
                self._remove_peer(station)
        self._broadcast_loads()
        self._environment.call_at(now + HEARTBEAT_INTERVAL_S, self._send_heartbeat)
