"""Bounds the wall time from both sides, so that neither a wrong clock nor a clock step shortens retention.

The bounds cover the clocks of all stations, and each offset that the latest of them has had from this
station's monotonic clock during the last retention period. So a step takes effect only after every stream
that was saved before it has had its period.
The host's uptime measures a station's downtime. Across a reboot nothing does, and it counts as a step.
"""

import logging

import msgspec

from orbitmesh.protocol.checksums import DamagedValueError, add_checksum, verify_checksum
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.stream_messages import ClockReading
from orbitmesh.routing.network import Network
from orbitmesh.scenario.settings import Scenario

READING_INTERVAL_S = 1.0
READING_LIFETIME_S = 60.0
OFFSET_MARGIN_S = 10.0
"""An offset outlasts the retention period by the interval at which a stream in use renews its lease."""
SAVE_INTERVAL_S = 60.0
MAX_OFFSET_COUNT = 64
HISTORY_FILE_NAME = "clock-history-v1"
UNSAVED_INTERVAL_S = SAVE_INTERVAL_S + 30.0
"""A station's leases end at most this long after its last saved history, with a margin for a late process."""

AgedTimes = list[tuple[float, float]]
"""Wall times, each with its age in seconds."""


class ClockHistory(msgspec.Struct, frozen=True):
    offset_times: AgedTimes
    """For each offset, the wall time that it gives, and the time since it was last seen."""
    downtime_starts: AgedTimes = []
    """For each downtime, the wall time of its start, and the time since its end."""
    latest_time: float = 0.0
    """The latest of the stations' clocks."""
    boot_id: str = ""
    uptime_s: float = 0.0


_UNKNOWN_HISTORY = ClockHistory([(0.0, 0.0)])
"""Without a record, the clock may just have stepped from any earlier time."""

_logger = logging.getLogger(__name__)


class WallClocks:
    def __init__(
        self, environment: Environment, network: Network, scenario: Scenario, is_worker: bool = False
    ) -> None:
        """A worker's clock is that of its main process, which sends the readings and saves the history."""
        self._is_worker = is_worker
        self._environment = environment
        self._network = network
        self._time_scale = scenario.emulation.time_scale
        self._retention_s = scenario.service.retention_s
        self._offset_lifetime_s = self._retention_s + OFFSET_MARGIN_S * self._time_scale
        self._readings: dict[int, tuple[float, float]] = {}
        """By station, the arrival time and the wall time of its last reading."""
        history, now_s = self._add_downtime(self._read_history()), self._get_monotonic_time()
        self._offsets = {round(time - now_s): now_s - age_s for time, age_s in history.offset_times}
        """By offset in whole seconds, the monotonic time at which it was last seen."""
        self._downtimes = {time: now_s - age_s for time, age_s in history.downtime_starts}
        """By the wall time of its start, the monotonic time of a downtime's end."""
        network.subscribe(ClockReading, self._record_reading)
        environment.call_at(environment.now, self._send_reading)
        if not is_worker:
            environment.call_at(environment.now, self._save_history)

    def list_wall_times(self) -> list[float]:
        """Return the last reading of each station that was heard recently, and the time by each offset.

        Other stations' leases from a downtime have unknown offsets, so a further time keeps them unexpired.
        """
        readings, now_s = self._list_readings(), self._get_monotonic_time()
        self._record_offset(round(max(readings) - now_s), now_s)
        oldest_s = now_s - self._offset_lifetime_s
        self._downtimes = {start: end_s for start, end_s in self._downtimes.items() if end_s > oldest_s}
        return [
            *readings,
            *(now_s + offset_s for offset_s in self._offsets),
            *(min(start + self._retention_s, *readings) for start in self._downtimes),
        ]

    def list_recent_times(self, max_age_s: float) -> list[float]:
        """Return the readings, and the time by each offset that was seen in the last max_age_s.

        This is for an absolute deadline, which neither a downtime nor service.retention_s may postpone.
        """
        now_s = self._get_monotonic_time()
        recent_offsets = (offset_s for offset_s, time in self._offsets.items() if time > now_s - max_age_s)
        return [*self._list_readings(), *(now_s + offset_s for offset_s in recent_offsets)]

    def _list_readings(self) -> list[float]:
        oldest_time = self._environment.now - READING_LIFETIME_S
        readings = [wall_time for time, wall_time in self._readings.values() if time > oldest_time]
        return [*readings, self._environment.wall_time]

    def _get_monotonic_time(self) -> float:
        """Return the node's clock in wall-clock seconds."""
        return self._environment.now * self._time_scale

    def _record_offset(self, offset_s: int, now_s: float) -> None:
        self._offsets[offset_s] = now_s
        oldest_s = now_s - self._offset_lifetime_s
        self._offsets = offsets = {each: time for each, time in self._offsets.items() if time > oldest_s}
        if len(offsets) > MAX_OFFSET_COUNT:  # Of the three oldest, the outer two then cover the middle one.
            low, middle, high = sorted(sorted(offsets, key=offsets.__getitem__)[:3])
            offsets[low] = offsets[high] = max(offsets[low], offsets.pop(middle), offsets[high])

    def _record_reading(self, station: int, reading: ClockReading) -> None:
        self._readings[station] = (self._environment.now, reading.wall_time)

    def _send_reading(self) -> None:
        self.list_wall_times()  # Records the offset, with which other stations may be starting leases.
        if not self._is_worker:
            self._network.send_to_stations(ClockReading(self._environment.wall_time))
        self._environment.call_at(self._environment.now + READING_INTERVAL_S, self._send_reading)

    def _read_history(self) -> ClockHistory:
        if (data := self._environment.disk.read_file(HISTORY_FILE_NAME)) is not None:
            try:
                return msgspec.msgpack.decode(verify_checksum(HISTORY_FILE_NAME, data), type=ClockHistory)
            except (DamagedValueError, msgspec.DecodeError) as error:
                _logger.error("this station deletes no stream for service.retention_s: %s", error)
        return _UNKNOWN_HISTORY

    def _add_downtime(self, history: ClockHistory) -> ClockHistory:
        """Advance history to the present, if the host has not rebooted since it was saved."""
        boot_id, uptime_s = self._environment.get_uptime()
        if not boot_id or boot_id != history.boot_id or uptime_s < history.uptime_s:
            return history
        elapsed_s, unsaved_s = uptime_s - history.uptime_s, UNSAVED_INTERVAL_S * max(1.0, self._time_scale)
        downtime_s = max(0.0, elapsed_s - unsaved_s)
        new_starts = [(history.latest_time + unsaved_s, 0.0)] if downtime_s else []
        offset_times = [(time + elapsed_s, age_s + elapsed_s) for time, age_s in history.offset_times]
        offset_times.append((history.latest_time + elapsed_s, downtime_s))  # It was in use until the stop.
        starts = [(time, age_s + elapsed_s) for time, age_s in history.downtime_starts]
        return ClockHistory(offset_times, starts + new_starts)

    def _save_history(self) -> None:
        now_s = self._get_monotonic_time()
        history = ClockHistory(
            [(now_s + offset_s, now_s - time) for offset_s, time in self._offsets.items()],
            [(start, now_s - end_s) for start, end_s in self._downtimes.items()],
            max(self._list_readings()),
            *self._environment.get_uptime(),
        )
        data = add_checksum(HISTORY_FILE_NAME, msgspec.msgpack.encode(history))
        self._environment.disk.write_file(HISTORY_FILE_NAME, data)
        self._environment.call_at(self._environment.now + SAVE_INTERVAL_S, self._save_history)
