"""Bounds the wall time by the clocks of all stations, so that one correct clock keeps retention safe."""

from orbitmesh.protocol.data_messages import ClockReading
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network

READING_INTERVAL_S = 1.0
READING_LIFETIME_S = 60.0


class WallClocks:
    def __init__(self, environment: Environment, network: Network) -> None:
        self._environment = environment
        self._network = network
        self._readings: dict[int, tuple[float, float]] = {}
        """By station, the arrival time and the wall time of its last reading."""
        network.subscribe(ClockReading, self._record_reading)
        environment.call_at(environment.now, self._send_reading)

    def list_wall_times(self) -> list[float]:
        """Return this station's wall time, and the last one of each station that was heard recently."""
        oldest_time = self._environment.now - READING_LIFETIME_S
        others = [wall_time for time, wall_time in self._readings.values() if time > oldest_time]
        return [self._environment.wall_time, *others]

    def _record_reading(self, station: int, reading: ClockReading) -> None:
        self._readings[station] = (self._environment.now, reading.wall_time)

    def _send_reading(self) -> None:
        self._network.send_to_stations(ClockReading(self._environment.wall_time))
        self._environment.call_at(self._environment.now + READING_INTERVAL_S, self._send_reading)
