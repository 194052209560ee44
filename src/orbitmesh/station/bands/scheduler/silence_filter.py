"""Withholds a silence from the scheduler until it has outlasted the fleet's recent false silences.

On a saturated host, live satellites look silent for a moment. Replacing their workers and moving their
streams would keep the host saturated (journal/overload.md). Without false silences nothing is withheld.
"""

import math
from collections.abc import Callable

from msgspec.structs import replace

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.link_messages import LinkReport
from orbitmesh.routing.channel_state import EXCESS_DELAY_DECAY_S, MAX_FALSE_SILENCE_S
from orbitmesh.station.bands.scheduler.fleet_view import REPORT_LIFETIME_S

DELAY_FACTOR = 2.0
"""A silence is withheld for this multiple of the longest recent false one, as the link layer does."""


class SilenceFilter:
    def __init__(self, environment: Environment, record_report: Callable[[LinkReport], None]) -> None:
        self._environment = environment
        self._record_report = record_report
        self._reports: dict[int, tuple[float, LinkReport]] = {}
        """By reporter, when its latest report arrived, and that report."""
        self._silences: dict[tuple[int, int], tuple[float, float]] = {}
        """By (reporter, silent neighbor), when the silence was first reported, and when it is released."""
        self._false_silence_s = 0.0
        self._false_silence_time = -math.inf

    def filter_report(self, report: LinkReport) -> None:
        now, reporter = self._environment.now, report.satellite
        previous_time, previous = self._reports.get(reporter, (now, report))
        if report.time < previous.time and now < previous_time + REPORT_LIFETIME_S:
            return
        self._reports[reporter] = (now, report)
        false_silence_s = self._false_silence_s * math.exp(
            (self._false_silence_time - now) / EXCESS_DELAY_DECAY_S
        )
        for neighbor in set(previous.silent_neighbors).difference(report.silent_neighbors):
            duration_s = now - self._silences.pop((reporter, neighbor))[0]
            if duration_s < MAX_FALSE_SILENCE_S:
                false_silence_s = max(false_silence_s, duration_s)
        self._false_silence_s, self._false_silence_time = false_silence_s, now
        release_time = now + min(DELAY_FACTOR * false_silence_s, MAX_FALSE_SILENCE_S)
        for neighbor in report.silent_neighbors:
            self._silences.setdefault((reporter, neighbor), (now, release_time))
        self._release_report(report, now)

    def _release_report(self, report: LinkReport, now: float) -> None:
        if self._reports[report.satellite][1] is not report:
            return
        withheld = {
            neighbor: time
            for neighbor in report.silent_neighbors
            if (time := self._silences[report.satellite, neighbor][1]) > now
        }
        if withheld:
            next_time = min(withheld.values())
            self._environment.call_at(next_time, self._release_report, report, next_time)
        failed, silent = (
            tuple(key for key in neighbors if key not in withheld)
            for neighbors in (report.failed_neighbors, report.silent_neighbors)
        )
        self._record_report(replace(report, failed_neighbors=failed, silent_neighbors=silent))
