"""The load that all stations have put on each lane."""

from collections.abc import Callable, Collection, Container, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.lane_messages import LaneLoads, Load, RunOwner
from orbitmesh.protocol.tiers import DEFAULT_TIER, FLEX_TIER, PRIORITY_TIER
from orbitmesh.routing.network import Network

STREAMS, PREFILL_ONLY_STREAMS, PREFILL_POSITIONS, RESERVED_ROWS = range(4)
POSITION_COLUMN_BY_TIER = {FLEX_TIER: PREFILL_POSITIONS, DEFAULT_TIER: 4, PRIORITY_TIER: 5}
"""The column with the prefill positions of that tier and the higher ones."""
FLEX_STREAMS = 6
"""They also count in STREAMS."""
COLUMN_COUNT = 7
Run = tuple[Load, RunOwner]

BROADCAST_DELAY_S = 0.02
HEARTBEAT_INTERVAL_S = 1.0
PEER_TIMEOUT_S = 5.0
MAX_LOAD = 1 << 48
"""Keeps the sum of all stations' loads within int64."""


class LoadTable:
    """Each station broadcasts its own loads on change, so there is no central allocator.

    One message has both a new run and its victims, so no station sees their capacity as free.
    """

    def __init__(
        self,
        environment: Environment,
        network: Network,
        lane_count: int,
        end_streams: Callable[[Mapping[int, int]], None],
    ) -> None:
        """end_streams ends this station's generations among LaneLoads.preemptor_tiers."""
        self._environment = environment
        self._network = network
        self._end_streams = end_streams
        self.own: NDArray[np.int64] = np.zeros((lane_count, COLUMN_COUNT), np.int64)
        self.total = self.own.copy()
        self._own_runs: dict[int, Run] = {}
        """By run id."""
        self._peer_runs: dict[int, tuple[float, list[Run]]] = {}
        """By station, the time of its latest LaneLoads, and those of its runs that are not among _victims."""
        self._victims: dict[int, tuple[float, int]] = {}
        """By RunOwner.key, when this station has preempted the stream, and for which tier."""
        self._is_broadcast_pending = False
        network.subscribe(LaneLoads, self._handle_loads)
        self._send_heartbeat()

    def set_load(self, run_id: int, load: Load, owner: RunOwner) -> None:
        if self._own_runs.get(run_id) != (load, owner):
            self.remove_load(run_id)
            self._own_runs[run_id] = (load, owner)
            self._change_load(load, 1)

    def remove_load(self, run_id: int) -> None:
        if run_id in self._own_runs:
            self._change_load(self._own_runs.pop(run_id)[0], -1)

    def list_runs(self) -> list[Run]:
        return [*self._own_runs.values(), *chain(*(runs for _, runs in self._peer_runs.values()))]

    def has_prefill(self, scope: str) -> bool:
        return any(load[1 + PREFILL_POSITIONS] and owner.scope == scope for load, owner in self.list_runs())

    @contextmanager
    def exclude_streams(self, keys: Container[int]) -> Iterator[None]:
        """Omit the streams' runs from total within the context."""
        runs = [run for run in self.list_runs() if run[1].key in keys]
        self._add_runs(runs, -1)
        yield
        self._add_runs(runs, 1)

    def preempt_streams(self, keys: Collection[int], tier: int) -> None:
        """Count the streams as ended, and have their stations end them. Call before set_load for tier."""
        self._victims |= dict.fromkeys(keys, (self._environment.now, tier))
        for station, (time, runs) in list(self._peer_runs.items()):
            self._replace_peer(station, time, runs)
        self._end_streams(dict.fromkeys(keys, tier))

    def _add_runs(self, runs: Sequence[Run], sign: int) -> None:
        loads = np.array([load for load, _ in runs], np.int64).reshape(-1, 1 + COLUMN_COUNT)
        np.add.at(self.total, loads[:, 0], sign * loads[:, 1:])

    def _change_load(self, load: Load, sign: int) -> None:
        change = sign * np.array(load[1:])
        self.own[load[0]] += change
        self.total[load[0]] += change
        if not self._is_broadcast_pending:
            self._is_broadcast_pending = True
            self._environment.call_at(self._environment.now + BROADCAST_DELAY_S, self._broadcast_loads)

    def _broadcast_loads(self) -> None:
        self._is_broadcast_pending = False
        tiers = {key: tier for key, (_, tier) in self._victims.items()}
        self._network.send_to_stations(LaneLoads(list(self._own_runs.values()), tiers))

    def _handle_loads(self, station: int, message: LaneLoads) -> None:
        loads = [load for load, _ in message.runs]
        if not all(load[0] < len(self.own) and 0 <= min(load) <= max(load) < MAX_LOAD for load in loads):
            self._network.count_malformed_message()
            return
        self._replace_peer(station, self._environment.now, message.runs)
        if message.preemptor_tiers:
            self._end_streams(message.preemptor_tiers)

    def _replace_peer(self, station: int, time: float, runs: list[Run]) -> None:
        self._remove_peer(station)
        self._peer_runs[station] = time, [run for run in runs if run[1].key not in self._victims]
        self._add_runs(self._peer_runs[station][1], 1)

    def _remove_peer(self, station: int) -> None:
        if station in self._peer_runs:
            self._add_runs(self._peer_runs.pop(station)[1], -1)

    def _send_heartbeat(self) -> None:
        now = self._environment.now
        for station, (time, _) in list(self._peer_runs.items()):
            if now - time > PEER_TIMEOUT_S:
                self._remove_peer(station)
        self._victims = {key: item for key, item in self._victims.items() if now - item[0] <= PEER_TIMEOUT_S}
        self._broadcast_loads()
        self._environment.call_at(now + HEARTBEAT_INTERVAL_S, self._send_heartbeat)
