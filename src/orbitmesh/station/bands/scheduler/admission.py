"""Decides which waiting streams get a lane, and how many new prompts each station may send."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from statistics import median_low

import numpy as np

from orbitmesh.protocol.scheduler_messages import Placement, Placements, StreamRequirements
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.lane_allocator import LaneAllocator
from orbitmesh.station.bands.scheduler.recovery_limit import RecoveryLimit
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream

BOARDS_PER_PROMPT = 10
MIN_PROMPT_LIMIT = 64
"""One prompt per that many boards, or this many prompts, fill the backlog however short they are. Each has a
worker for every layer, and costs host CPU for plans, reports and copies however slowly it advances."""
MAX_BACKLOG_S = 45.0
"""No slot is offered while the idle boards need longer than this for the admitted prompts. The long prompts
of the main job alone can reach 30 s."""
MAX_KEY_BACKLOG_S = MAX_BACKLOG_S / 8
"""A key's backlog beyond this costs only its own prompts their slots."""
SLOWDOWN_LATENESS_S = 0.004
"""Above this average lateness, the backlog counts in proportion to it (journal/bugs/312-surge.md)."""


class SlotAdmission:
    def __init__(self, cell: Cell, allocator: LaneAllocator) -> None:
        self._cell = cell
        self._allocator = allocator
        self._lateness_by_station: dict[int, float] = {}
        self._free_slot_count = 0
        self._load = 0.0
        self._is_full = False
        self._resuming_scopes: set[str] = set()
        """The API keys with a resume that waits for the recovery limit, and precedes their new prompts."""
        self._full_stations: set[int] = set()
        """The stations that reach only a part of the shell, in which one of their streams found no slot."""
        self._backlogged_scopes: tuple[str, ...] | None = ()

    def record_lateness(self, station: int, lateness_s: float) -> None:
        self._lateness_by_station[station] = lateness_s

    def assign_waiting_streams(self, streams: list[ScheduledStream]) -> Iterator[None]:
        """Give lanes to the streams without one, first to the API key with the fewest slots by weight."""
        assigned = [stream.requirements for stream in streams if stream.lane]
        slot_counts = Counter(item.scope for item in assigned)
        limit = RecoveryLimit((item for item in assigned if item.ready_holders is None), len(assigned))
        resuming_scopes, full_stations = set(), set()
        shares: dict[ScheduledStream, float] = {}
        waiting = (stream for stream in streams if stream.lane is None)
        for stream in sorted(waiting, key=lambda item: not item.requirements.is_resume):
            shares[stream] = slot_counts[stream.requirements.scope] / stream.requirements.weight
            slot_counts[stream.requirements.scope] += 1
        for stream in sorted(shares, key=shares.__getitem__):
            if not limit.may_start(stream.requirements):
                resuming_scopes.add(stream.requirements.scope)
                continue
            self._cell.budget.release_earlier_generations(stream.requirements)
            if self._allocator.assign_lane(stream, np.inf):
                limit.record_start(stream.requirements)
            else:
                full_stations.add(stream.station)
            yield
        self._resuming_scopes, self._full_stations = resuming_scopes, full_stations
        view = self._cell.view
        self._is_full = any(
            np.isfinite(view.get_route_delays(station)[view.get_usable()]).all() for station in full_stations
        )

    def update_offer(self, streams: list[ScheduledStream], position_s: float) -> None:
        """streams have lanes. position_s is the time that all prefill boards together need for a position."""
        slowdown = get_host_slowdown([self._lateness_by_station[stream.station] for stream in streams])
        prompt_limit = max(self._cell.view.members.size / BOARDS_PER_PROMPT, MIN_PROMPT_LIMIT) / slowdown
        prompts = [stream.requirements for stream in streams if stream.requirements.prefill_count]
        self._backlogged_scopes = find_backlogged_scopes(prompts, position_s * slowdown, prompt_limit)
        # Every station may take all the slots that it is offered, before the next call sees its prompts.
        share = math.ceil((prompt_limit - len(prompts)) / len(self._cell.context.nodes.stations))
        free_count = 0 if self._is_full else max(self._allocator.count_slots() - len(streams), 1)
        self._free_slot_count = min(free_count, max(share, 1))
        slot_share = 1 - free_count / max(free_count + len(streams), 1)
        backlog_s = position_s * sum(prompt.prefill_count for prompt in prompts)
        self._load = max(slot_share, backlog_s * slowdown / MAX_BACKLOG_S, len(prompts) / prompt_limit)

    def create_message(self, station: int, placements: dict[int, Placement]) -> Placements:
        scopes = self._backlogged_scopes
        slot_count = 0 if scopes is None or station in self._full_stations else self._free_slot_count
        is_full = self._is_full and scopes is not None
        scopes = tuple(sorted(self._resuming_scopes.union(scopes or ())))
        return Placements(placements, slot_count, scopes, self._cell.view.get_lost(), is_full, self._load)


def get_host_slowdown(lateness_by_stream: Sequence[float]) -> float:
    """Return the factor by which the hosts stretch prefill. The median ignores a minority of late hosts."""
    return max(median_low(lateness_by_stream or [0.0]) / SLOWDOWN_LATENESS_S, 1.0)


def find_backlogged_scopes(
    prompts: Iterable[StreamRequirements], position_s: float, prompt_limit: float
) -> tuple[str, ...] | None:
    """Return the scopes whose prompts get no slot, or None if no prompt gets one.

    position_s is the time that the idle boards together need for one position. prompt_limit prompts count as
    at least MAX_BACKLOG_S.
    """
    position_counts: defaultdict[str, list[int]] = defaultdict(list)
    for prompt in prompts:
        position_counts[prompt.scope].append(prompt.prefill_count)
    backlogs = {
        scope: max(position_s * sum(counts), MAX_BACKLOG_S * len(counts) / prompt_limit)
        for scope, counts in position_counts.items()
    }
    if sum(backlogs.values()) <= MAX_BACKLOG_S:
        return ()
    if sum(min(backlog_s, MAX_KEY_BACKLOG_S) for backlog_s in backlogs.values()) > MAX_BACKLOG_S:
        return None
    return tuple(scope for scope, backlog_s in backlogs.items() if backlog_s > MAX_KEY_BACKLOG_S)
