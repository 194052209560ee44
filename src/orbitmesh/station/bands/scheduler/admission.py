"""Decides which waiting streams get a lane, and how many new prompts each station may send."""

import math
from collections.abc import Hashable, Iterable, Iterator, Sequence
from statistics import median_low

import numpy as np

from orbitmesh.protocol.scheduler_messages import Placement, Placements, StreamRequirements
from orbitmesh.protocol.tiers import DEFAULT_TIER
from orbitmesh.station.admission.preemption import StreamCounts
from orbitmesh.station.admission.refusal_history import FirstTimeTable
from orbitmesh.station.bands.prefill.scheduler import PrefillScheduler
from orbitmesh.station.bands.scheduler.backlog import MAX_DELAY_S, Backlog
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.lane_allocator import LaneAllocator
from orbitmesh.station.bands.scheduler.recovery_limit import RecoveryLimit
from orbitmesh.station.bands.scheduler.scheduled_stream import ScheduledStream
from orbitmesh.station.bands.scheduler.slot_preemption import SlotPreemption

SLOWDOWN_LATENESS_S = 0.004
"""Above this average lateness, all prefill is predicted to slow in proportion to it."""
EMPTY_BACKLOG = Backlog((), 1.0, 0.0)
"""That of a region without a pipeline. Its first prompt gets one."""


class SlotAdmission:
    def __init__(self, cell: Cell, allocator: LaneAllocator, prefill: PrefillScheduler) -> None:
        self._cell = cell
        self._allocator = allocator
        self._prefill = prefill
        self._preemption = SlotPreemption(cell, allocator)
        self.foreign_counts = StreamCounts()
        """The streams of the other cells."""
        self._lateness_by_station: dict[int, float] = {}
        self._free_slot_count = 0
        self._load = 0.0
        self._is_full = False
        self._resuming_scopes: set[str] = set()
        """The API keys with a resume that waits, and precedes their new prompts."""
        self._resume_times = FirstTimeTable()
        """By stream digest, since when a stream has waited for a slot, also in its refused generations."""
        self._full_stations: set[int] = set()
        """The stations that reach only a part of the shell, in which one of their streams found no slot."""
        self._backlogged_scopes: tuple[str, ...] | None = ()
        self._waiting: list[ScheduledStream] = []
        """The streams without a lane, in the order of their arrival."""
        self._backlogs: dict[Hashable, Backlog] = {}
        """By region, those of the last offer, with the prompts that have got a lane since."""
        self._slowdown = 1.0

    def record_lateness(self, station: int, lateness_s: float) -> None:
        self._lateness_by_station[station] = lateness_s

    def assign_waiting_streams(self, streams: list[ScheduledStream], now: float) -> Iterator[None]:
        """Give lanes to the streams without one: by tier, then to the key with the fewest slots by weight.

        Offers only limit the streams that wait here. This admits each prompt, and so cannot overshoot.
        """
        assigned = [stream.requirements for stream in streams if stream.lane]
        counts = count_streams(streams) + self.foreign_counts
        copying = (item for item in assigned if item.ready_holders is None and not item.prefill_count)
        limit = RecoveryLimit(copying, len(assigned))
        resumes: list[StreamRequirements] = []
        full_stations, slot_counts = set(), counts.copy()
        shares: dict[ScheduledStream, float] = {}
        ranks = {stream: rank for rank, stream in enumerate(self._waiting)}
        waiting = (stream for stream in streams if stream.lane is None)
        self._waiting = sorted(waiting, key=lambda item: ranks.get(item, len(ranks)))
        for stream in sorted(self._waiting, key=lambda item: self._get_rank(item.requirements, now)):
            item = stream.requirements
            shares[stream] = slot_counts[item.scope, item.tier] / item.weight
            slot_counts[item.scope, item.tier] += 1
        for stream in sorted(shares, key=lambda item: (item.requirements.tier, shares[item])):
            item = stream.requirements
            if not (item.prefill_count or limit.may_start(item)):
                resumes.append(item)
                continue
            if not (item.is_resume or self._may_start_prompt(stream, resumes, now)):
                stream.is_stranded = not self._cell.view.is_whole_shell
                continue
            self._cell.budget.release_earlier_generations(item)
            if self._take_lane(stream, streams, counts, now):
                stream.admission_time = now
                self._resume_times.remove_key(item.stream_digest)
                counts[item.scope, item.tier] += 1
                if item.prefill_count:
                    self._add_prompt(stream, now)
                else:
                    limit.record_start(item)
            else:
                full_stations.add(stream.station)
                if item.is_resume and self._reaches_cell(stream.station):
                    resumes.append(item)
            yield
        self._resuming_scopes, self._full_stations = {item.scope for item in resumes}, full_stations
        self._is_full = any(map(self._reaches_cell, full_stations))

    def update_offer(self, streams: list[ScheduledStream], backlogs: dict[Hashable, Backlog]) -> None:
        """streams have lanes, and backlogs have their prompts. Any region with room makes an offer."""
        self._slowdown = get_host_slowdown([self._lateness_by_station[item.station] for item in streams])
        self._backlogs = backlogs
        if not self._cell.view.is_whole_shell:
            # Stations choose a cell by its offer, and a request has time to try only two.
            self._is_full = self._is_full or not self._allocator.has_free_slot()
        predictions = [
            (item.predict_loads(self._slowdown), item) for item in backlogs.values() or [EMPTY_BACKLOG]
        ]
        (loads, new_scope_load), backlog = min(predictions, key=lambda item: item[0].get_highest())
        scopes = tuple(scope for scope, load in loads.items() if load > 1)
        self._backlogged_scopes = None if new_scope_load > 1 else scopes
        open_load = max([new_scope_load, *(load for load in loads.values() if load <= 1)])
        # Each station reports less often the more cells there are, and mostly to the nearest ones.
        station_count = len(self._cell.context.nodes.stations) * self._cell.shell_share
        share = math.ceil((1 - open_load) * backlog.prompt_limit / station_count)
        free_count = 0 if self._is_full else max(self._allocator.count_slots() - len(streams), 1)
        self._free_slot_count = min(free_count, max(share, 1))
        slot_share = 1 - free_count / max(free_count + len(streams), 1)
        self._load = max(slot_share, *(item.get_highest() for item, _ in predictions))

    def create_message(self, station: int, placements: dict[int, Placement]) -> Placements:
        scopes = self._backlogged_scopes
        slot_count = 0 if scopes is None or station in self._full_stations else self._free_slot_count
        scopes = tuple(sorted(self._resuming_scopes.union(scopes or ())))
        return Placements(
            placements, slot_count, scopes, self._cell.view.get_lost(), self._is_full, self._load
        )

    def _take_lane(
        self, stream: ScheduledStream, streams: list[ScheduledStream], counts: StreamCounts, now: float
    ) -> bool:
        if not self._allocator.require_lane(stream):
            return self._preemption.take_lane(stream, streams, counts, now)
        if stream.requirements.needs_headroom:
            self._preemption.end_flex_stream(stream, streams, counts)
        return True

    def _get_rank(self, item: StreamRequirements, now: float) -> tuple[int, bool, bool, float]:
        """Return its order among its scope's streams that wait for a slot."""
        time = self._resume_times.record_key(item.stream_digest, now) if item.is_resume else now
        return *item.get_admission_rank(), time

    def _reaches_cell(self, station: int) -> bool:
        view = self._cell.view
        return bool(np.isfinite(view.get_route_delays(station)[view.get_usable()]).all())

    def _may_start_prompt(
        self, stream: ScheduledStream, resumes: list[StreamRequirements], now: float
    ) -> bool:
        """resumes are of its tier or a higher one, and have got no slot in this pass."""
        item = stream.requirements
        if any((resume.scope, resume.model) == (item.scope, item.model) for resume in resumes):
            return False
        return not item.prefill_count or self._has_prompt_room(stream, now)

    def _has_prompt_room(self, stream: ScheduledStream, now: float) -> bool:
        """A priority prompt may use the default tier's room, or else its own."""
        item, backlog = (
            stream.requirements,
            self._backlogs.get(self._prefill.find_region(stream), EMPTY_BACKLOG),
        )
        if all(
            backlog.predict_loads(self._slowdown, tier, item.weight).get_load(item.scope) > 1
            for tier in {max(item.tier, DEFAULT_TIER), item.tier}
        ):
            return False
        delays = backlog.predict_delays(self._prefill.describe_work(stream, now), self._slowdown)
        return min(delays, default=0.0) <= MAX_DELAY_S

    def _add_prompt(self, stream: ScheduledStream, now: float) -> None:
        region, work = self._prefill.find_region(stream), self._prefill.describe_work(stream, now)
        self._backlogs[region] = self._backlogs.get(region, EMPTY_BACKLOG).add_prompt(work)


def count_streams(streams: Iterable[ScheduledStream]) -> StreamCounts:
    """Only those with a slot count."""
    return StreamCounts((item.requirements.scope, item.requirements.tier) for item in streams if item.lane)


def get_host_slowdown(lateness_by_stream: Sequence[float]) -> float:
    """Return the factor by which the hosts stretch prefill. The median ignores a minority of late hosts."""
    return max(median_low(lateness_by_stream or [0.0]) / SLOWDOWN_LATENESS_S, 1.0)
