"""What the generations of one station share on bands."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from orbitmesh.station.backend import StationServices
from orbitmesh.station.bands.run_directory import RunDirectory


@dataclass(frozen=True)
class BandServices(StationServices):
    runs: RunDirectory
    report_change: Callable[[Sequence[int]], None]
    """Has the requirements sent to the scheduler soon. Takes satellites that have failed."""
    lost_satellites: set[int] = field(default_factory=set)
    """As the scheduler last reported them."""
