"""The scheduler's side of prefill: which streams get workers, and which workers."""

import math
from collections.abc import Iterator

from orbitmesh.placement.step_times import get_chunk_time
from orbitmesh.protocol.scheduler_messages import Placement
from orbitmesh.station.bands.prefill.queue import PrefillQueue
from orbitmesh.station.bands.prefill.worker_choice import WorkerChooser
from orbitmesh.station.bands.scheduler.cell import Cell
from orbitmesh.station.bands.scheduler.recovery_limit import RecoveryLimit
from orbitmesh.station.bands.scheduler.scheduled_stream import PrefillAssignment, ScheduledStream

WORKER_REVIEW_INTERVAL_S = 0.5
"""The workers of running prompts are reconsidered this often."""


class PrefillScheduler:
    """Writes ScheduledStream.prefill, and reserves the workers' KV memory in the cell's budget."""

    def __init__(self, cell: Cell) -> None:
        self._cell = cell
        self._chooser = WorkerChooser(
            cell.context, cell.view, cell.plans[0], cell.list_closed_bands, cell.budget
        )
        self._review_time = -math.inf
        self._position_s = get_chunk_time(cell.context.costs, 1)

    def adopt_stream(self, stream: ScheduledStream, placement: Placement) -> bool:
        """Continue with an earlier scheduler's workers. Return False if one is outside the cell."""
        if not self._cell.has_satellites(placement.workers):
            return False
        stream.prefill = PrefillAssignment(
            placement.workers, placement.job_number, placement.prefill_deadline
        )
        return True

    def get_position_time(self) -> float:
        """Return the time that all idle boards together need for one position."""
        return self._position_s / max(self._chooser.idle_board_count, 1.0)

    def schedule(self, streams: list[ScheduledStream], now: float) -> Iterator[None]:
        """streams are all those with a lane. Yields after each search."""
        for stream in streams:
            requirements = stream.requirements
            # A job stays open while the lane copies its rows, and may still lose a worker.
            has_job = requirements.prefill_count or requirements.finished_counts
            if stream.prefill.workers and not (
                has_job and requirements.job_number == stream.prefill.job_number
            ):
                stream.prefill.workers = ()
                stream.update_placement(self._cell.view)
        jobs = _list_jobs(streams)
        is_review = now >= self._review_time + WORKER_REVIEW_INTERVAL_S
        if is_review:
            self._review_time = now
        elif all(stream.prefill.workers for stream in jobs):
            return
        self._reset_reservation_table(streams, now)
        queue = PrefillQueue(
            ((stream.requirements, stream.prefill.deadline) for stream in jobs if stream.prefill.workers),
            self._cell.context.scenario.service.context_limit,
        )
        for stream in jobs:
            if not stream.prefill.workers:
                stream.prefill.job_number, stream.prefill.start_time = stream.requirements.job_number, now
                stream.prefill.deadline = queue.add_job(stream.requirements, now)
        for stream in sorted(jobs, key=lambda item: item.prefill.deadline - item.prefill.start_time):
            assert stream.placement is not None
            # The workers must reach the members. A partition can separate a mirror from them.
            origin = stream.placement.lane.groups[0][0]
            stream.prefill.workers, remaining_s = self._chooser.place_job(
                stream.requirements, origin, stream.prefill.workers, is_review
            )
            self._cell.budget.add_workers(stream.requirements, stream.prefill.workers)
            stream.prefill.end_time = now + remaining_s
            stream.update_placement(self._cell.view)
            yield

    def _reset_reservation_table(self, streams: list[ScheduledStream], now: float) -> None:
        """A stream needs its lane's boards from the end of its prefill.

        A resume needs them only once it decodes. Resumes arrive together, and their slots would crowd their
        workers onto the few boards outside all lanes.
        """
        satellites: list[int] = []
        start_times: list[float] = []
        for stream in streams:
            if stream.requirements.is_resume and stream.requirements.prefill_count:
                continue
            start_s = stream.prefill.end_time - now if stream.requirements.prefill_count else 0.0
            for group in stream.placement.lane.groups if stream.placement else ():
                satellites += group
                start_times += [start_s] * len(group)
        self._chooser.reset_reservation_table(satellites, start_times)


def _list_jobs(streams: list[ScheduledStream]) -> list[ScheduledStream]:
    """Return the streams that have or get workers. A partition makes many lose their rows at once."""
    jobs = {stream for stream in streams if stream.prefill.workers}
    limit = RecoveryLimit((stream.requirements for stream in jobs), len(streams))
    waiting = (
        stream for stream in streams if stream.requirements.prefill_count and not stream.prefill.workers
    )
    for stream in sorted(waiting, key=lambda item: item.requirements.prefill_count):
        if limit.may_start(stream.requirements):
            jobs.add(stream)
            limit.record_start(stream.requirements)
    return [stream for stream in streams if stream in jobs]
