"""Misbehavior of links and clocks that the simulator adds to the physics, for fault tests."""

from dataclasses import dataclass
from random import Random


@dataclass(frozen=True, kw_only=True)
class Impairments:
    """Each probability applies to every frame and terrestrial payload that the physics delivers."""

    duplication_probability: float = 0.0
    reordering_probability: float = 0.0
    truncation_probability: float = 0.0
    max_extra_delay_s: float = 0.05
    """A duplicate or a reordered payload arrives up to this much later."""
    max_clock_skew_s: float = 0.0
    """Each node's clock is ahead of true time by a constant of up to this much."""

    def impair_payload(self, time: float, payload: bytes, random: Random) -> list[tuple[float, bytes]]:
        """Return (arrival time, payload) for each copy that arrives."""
        copies = []
        if random.random() < self.duplication_probability:
            copies.append((time + random.uniform(0, self.max_extra_delay_s), payload))
        if random.random() < self.reordering_probability:
            time += random.uniform(0, self.max_extra_delay_s)
        if payload and random.random() < self.truncation_probability:
            payload = payload[: random.randrange(len(payload))]
        return [(time, payload), *copies]
