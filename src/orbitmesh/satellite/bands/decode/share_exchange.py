"""A satellite's shares outside the pass function: those that it sends itself, and those that arrive early."""

from collections import deque
from typing import Final

from orbitmesh.placement.bands.step_timing import COPY_COUNT
from orbitmesh.protocol.decode_messages import RoutedShare
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.decode.pass_memory import (
    HEADER_BYTES,
    TIMES_BYTES,
    Arrival,
    PassMemory,
    Share,
    ShareKey,
    get_share_key,
)

MAX_EARLY_SHARE_COUNT: Final = 32
RECENT_PASS_COUNT: Final = 8
"""The passes whose last shares can be sent again."""


class ShareExchange:
    def __init__(self, environment: Environment, network: Network) -> None:
        self._early_shares: dict[ShareKey, Arrival] = {}
        self._recent_passes: deque[PassMemory] = deque(maxlen=RECENT_PASS_COUNT)
        self._environment = environment
        self._reserve_burst = environment.reserve_burst
        self._network = network

    def add_pass(self, memory: PassMemory) -> None:
        self._recent_passes.append(memory)

    def send_shares(self, memory: PassMemory) -> None:
        """Send the new shares as bursts, or as messages where the link is unusable."""
        if not memory.has_unsent_shares:
            return
        environment, network, (lower, upper) = self._environment, self._network, memory.neighbors
        lower, upper = (
            lower if network.is_link_usable(lower) else -1,
            upper if network.is_link_usable(upper) else -1,
        )
        memory.count_sent_shares(environment.send_loan_shares(memory.address, lower, upper, environment.now))
        for share in memory.take_unsent_shares():
            receiver, payload, ready_times, byte_counts = share
            if self._network.is_link_usable(receiver):
                self._reserve_burst(receiver, payload, HEADER_BYTES, ready_times, byte_counts, COPY_COUNT)
            else:
                self._route_share(share)

    def resend_shares(self, receiver: int, run_id: int, position: int, step: int) -> bool:
        """Send that step's shares again, as messages. Return whether there was one."""
        has_share = False
        for memory in self._recent_passes:
            if memory.key[0] == run_id and memory.key[1] == position:
                for share in memory.list_recent_shares():
                    if share[0] == receiver and get_share_key(share[1])[3] == step:
                        self._route_share(share)
                        has_share = True
        return has_share

    def keep_early_share(self, arrival: Arrival) -> None:
        self._early_shares.setdefault(get_share_key(arrival[0]), arrival)
        if len(self._early_shares) > MAX_EARLY_SHARE_COUNT:
            del self._early_shares[next(iter(self._early_shares))]

    def take_early_share(self, key: ShareKey) -> Arrival | None:
        return self._early_shares.pop(key, None)

    def has_early_share(self, run_id: int, position: int) -> bool:
        return any(key[0] == run_id and key[1] == position for key in self._early_shares)

    def list_early_steps(self, memory: PassMemory) -> list[int]:
        """Return the steps for which that pass has an early share."""
        run_id, position, epoch = memory.key
        return [
            key[3]
            for key in self._early_shares
            if key[0] == run_id and key[1] == position and key[2] == epoch
        ]

    def _route_share(self, share: Share) -> None:
        receiver, payload, ready_times, byte_counts = share
        byte_count = HEADER_BYTES + round(sum(count for count in byte_counts if count > 0))
        message = RoutedShare(payload + bytes(TIMES_BYTES), byte_count)
        self._environment.call_at(ready_times[-1], self._network.send, receiver, message)
