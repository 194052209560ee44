"""What the generations of one station share on bands."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from orbitmesh.station.backend import StationServices
from orbitmesh.station.bands.prefill.running_prefills import RunningPrefills
from orbitmesh.station.bands.restart_limit import RestartLimit
from orbitmesh.station.bands.run_directory import RunDirectory


@dataclass(frozen=True)
class BandServices(StationServices):
    runs: RunDirectory
    prefills: RunningPrefills
    report_change: Callable[[int, Sequence[int]], None]
    """Has the requirements sent to a cell's scheduler soon. Takes the cell, and failed satellites."""
    token_time_s: float
    """The forecast for a typical lane."""
    changed_keys: dict[int, None] = field(default_factory=dict)
    """Of the generations whose requirements may differ from those that were last sent."""
    restarts: RestartLimit = field(default_factory=RestartLimit)
    lost_satellites: set[int] = field(default_factory=set)
    """As the schedulers last reported them."""
    return_times: dict[int, float] = field(default_factory=dict)
    """By satellite, when it last left lost_satellites. It has no earlier rows if it has restarted."""
