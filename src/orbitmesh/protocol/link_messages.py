"""Messages that report failed links, and silent or dead satellites."""

import msgspec

from orbitmesh.protocol.message import LazyMessage, Message

LINK_REPORT_INTERVAL_S = 5.0


class Starvation(msgspec.Struct, frozen=True, array_like=True):
    """A host that lacks CPU time. Few of its reports arrive, so each names all its satellites."""

    satellites: tuple[int, ...]
    is_late: bool
    """False while the host only waits for its next trial."""


class LinkReport(LazyMessage):
    """A satellite's scheduled neighbors that it cannot use. A station forwards it to the scheduler."""

    satellite: int
    time: float
    failed_neighbors: tuple[int, ...]
    silent_neighbors: tuple[int, ...]
    starvation: Starvation | None = None
    """That of the satellite's host."""
    lacks_weights: bool = False
    """Whether it is still fetching its blocks, and so rejects every run."""


class LinkReportAcknowledgement(LazyMessage):
    """A station's answer to a LinkReport, without which the satellite sends it to another station."""

    time: float
    """That of the report."""


class LinkNotice(LazyMessage):
    """A satellite's failed links to the other rings of its band, for the adjacent members of its ring."""

    failed_neighbors: tuple[int, ...]


class NeighborProbe(Message):
    """Floods the surroundings of a silent satellite, so that the link layer finds the other silent ones."""

    remaining_hop_count: int


class OutageNotice(LazyMessage):
    """The scheduler's flood of the silent satellites, through which no new route leads."""

    time: float
    satellites: frozenset[int]


class FleetNotice(LazyMessage):
    """The stations' flood of FleetState.dead, which replaces the scenario's dead satellites."""

    revision: int
    dead_satellites: frozenset[int]


LinkMessage = LinkReport | LinkReportAcknowledgement | LinkNotice | NeighborProbe | OutageNotice | FleetNotice
