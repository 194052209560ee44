"""Keeps a band's rings beside each other while their planes slide past each other."""

import msgspec
import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.topology import Topology
from orbitmesh.placement.paths import PathFinder
from orbitmesh.placement.plan import LanePlan, Stage

SAMPLE_COUNT = 5
"""Of times in the next orbit. An odd count does not repeat the latitudes after half an orbit."""
MIN_GAIN = 0.1
"""The hysteresis, in delays of an in-plane link."""


def realign_band(
    band: LanePlan, topology: Topology, contact_plan: ContactPlan, time: float
) -> LanePlan | None:
    """Shift each ring by one slot if that shortens its routes from the previous ring during the next orbit.

    All members but one keep their blocks. Returns None if no ring gains.
    """
    times = time + (np.arange(SAMPLE_COUNT) + 0.5) * contact_plan.period_s / SAMPLE_COUNT
    link_delays = np.array([contact_plan.get_link_delays(sample_time) for sample_time in times.tolist()])
    paths, stages = PathFinder(contact_plan), [band.stages[0]]
    for stage in band.stages[1:]:
        options = [stage, _shift_ring(stage, topology, 1), _shift_ring(stage, topology, -1)]
        delays = _get_mean_delays(stages[-1], options, paths, link_delays)
        delays[0] -= MIN_GAIN * topology.in_plane_delay_s
        stages.append(options[delays.argmin()])
    return None if tuple(stages) == band.stages else msgspec.structs.replace(band, stages=tuple(stages))


def _shift_ring(stage: Stage, topology: Topology, offset: int) -> Stage:
    """The member that joins takes the blocks of the one that leaves."""
    quarters = stage.missing_quarters[offset:] + stage.missing_quarters[:offset]
    members = topology.shift_chain(stage.members, offset)
    return msgspec.structs.replace(stage, members=members, missing_quarters=quarters)


def _get_mean_delays(
    previous: Stage, options: list[Stage], paths: PathFinder, link_delays: FloatArray
) -> FloatArray:
    """Return each option's mean route delay from previous, over the columns that all options can reach."""
    pairs = [
        (member, option.members[column])
        for column, member in enumerate(previous.members)
        for option in options
    ]
    delays = paths.get_path_delays(link_delays, np.array(pairs)).reshape(-1, len(options))
    delays = delays[np.isfinite(delays).all(axis=1)]
    mean_delays: FloatArray = delays.sum(axis=0) / max(len(delays), 1)
    return mean_delays
