"""A station's conversation with the scheduler of one cell: its last offer, and the changes to report."""

import math

from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.scheduler_messages import Placements, StationRequirements, StreamRequirements
from orbitmesh.station.admission.congestion_window import CongestionWindow
from orbitmesh.station.bands.requirement_changes import RequirementEncoder
from orbitmesh.station.bands.scheduler.scheduler_host import LEADER_TIMEOUT_S


class CellClient:
    def __init__(self, environment: Environment, cell: int) -> None:
        self._environment = environment
        self.cell = cell
        self.offer = Placements({}, 1, (), frozenset())
        self._offer_time = -math.inf
        self.stream_count = 0
        """Those of the offer, and those that this station has added since."""
        self.encoder = RequirementEncoder(environment.random, cell)
        self.is_report_due = False
        self.suspects: set[int] = set()
        self._streams: dict[int, StreamRequirements] = {}
        self._ended_keys: list[int] = []

    @property
    def has_scheduler(self) -> bool:
        return self._environment.now < self._offer_time + LEADER_TIMEOUT_S

    def record_offer(self, offer: Placements) -> None:
        self.offer, self._offer_time, self.stream_count = offer, self._environment.now, offer.stream_count

    def count_offered_slots(self, scope: str) -> int:
        return 0 if scope in self.offer.backlogged_scopes else self.offer.free_slot_count

    def update_stream(self, stream: StreamRequirements) -> None:
        self._streams[stream.key] = stream
        if stream.key in self._ended_keys:
            self._ended_keys.remove(stream.key)

    def remove_stream(self, key: int) -> None:
        self._streams.pop(key, None)
        self._ended_keys.append(key)

    def create_report(self, window: CongestionWindow) -> StationRequirements:
        """Return the changes since the previous call."""
        suspects, lateness_s = tuple(sorted(self.suspects)), window.average_lateness_s
        message = self.encoder.create_message(self._streams.values(), self._ended_keys, suspects, lateness_s)
        message.is_congested = window.is_recently_congested
        self._streams, self._ended_keys, self.suspects, self.is_report_due = {}, [], set(), False
        return message
