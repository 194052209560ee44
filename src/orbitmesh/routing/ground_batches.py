"""Combines a station's broadcasts, so that its rate of datagrams grows with neither streams nor peers."""

from math import inf

from orbitmesh.protocol.codec import encode_message
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.message import MessageBatch

PEER_INTERVAL_S = 0.002
"""Batches are this far apart for each peer: 22 ms with 12 stations, and 94 ms with 48."""
MAX_BATCH_BYTES = 32_000
"""A batch that reaches this size is sent at once."""


class GroundBatches:
    """The payloads for one destination keep their order. One after a longer idle time is not delayed."""

    def __init__(self, environment: Environment, peer_count: int) -> None:
        self._environment = environment
        self._interval_s = PEER_INTERVAL_S * peer_count
        self._send_time = -inf
        self._has_timer = False
        self._batches: dict[int, tuple[list[bytes], int]] = {}
        """By destination, the waiting payloads and their bytes."""

    def send_payload(self, destination: int, payload: bytes, may_wait: bool) -> None:
        payloads, byte_count = self._batches.pop(destination, ([], 0))
        payloads.append(payload)
        byte_count += len(payload)
        if not may_wait or byte_count >= MAX_BATCH_BYTES:
            self._send_batch(destination, payloads)
            return
        self._batches[destination] = payloads, byte_count
        if not self._has_timer:
            self._has_timer, time = True, max(self._environment.now, self._send_time + self._interval_s)
            self._environment.call_at(time, self._send_batches)

    def _send_batches(self) -> None:
        batches, self._batches = self._batches, {}
        self._has_timer, self._send_time = False, self._environment.now
        for destination, (payloads, _) in batches.items():
            self._send_batch(destination, payloads)

    def _send_batch(self, destination: int, payloads: list[bytes]) -> None:
        payload = payloads[0] if len(payloads) == 1 else encode_message(MessageBatch(payloads))
        self._environment.send_terrestrial(destination, payload)
