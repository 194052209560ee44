"""Refuses a retirement that would end the service, now or later in the orbit."""

from collections.abc import Collection

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.fleet import FleetState
from orbitmesh.protocol.lane_records import LaneRecord
from orbitmesh.protocol.serving_lanes import list_serving_lanes
from orbitmesh.runtime.launcher.admin.drains import check_drain

SAMPLE_COUNT = 15
"""Of times in the next orbit. An odd count does not repeat the latitudes after half an orbit."""


def check_retirement(
    records: Collection[LaneRecord],
    context: NodeContext,
    now: float,
    fleet: FleetState,
    failed: frozenset[int],
    drained: frozenset[int],
    leaving: frozenset[int],
) -> None:
    """Raise UsageError unless the service continues without leaving.

    Unlike a drained satellite, a retired one does not relay, so it can also cut lanes off from the stations.
    """
    try:
        check_drain(records, context.nodes, failed, drained, drained | leaving, dead=fleet.dead)
    except UsageError as error:
        raise UsageError(f"a retirement begins with a drain, and {error}; retire fewer satellites") from error
    plan, absent = context.contact_plan, fleet.dead | fleet.retiring
    lanes = [LaneRecord(record.plan) for record in records]
    for index in range(SAMPLE_COUNT):
        delay_s = index * plan.period_s / SAMPLE_COUNT
        before, after = (
            list_serving_lanes(lanes, fleet.drained | more, _find_cut_off(plan, now + delay_s, absent | more))
            for more in (frozenset[int](), leaving)
        )
        if before and not after:
            raise UsageError(
                f"the retirement would leave no station a route to a lane, {delay_s:.0f} s from now, "
                "because retired satellites do not relay; retire fewer satellites"
            )


def _find_cut_off(plan: ContactPlan, time: float, absent: frozenset[int]) -> frozenset[int]:
    """Return absent, and the satellites whose every scheduled route to a station leads through those."""
    count = len(plan.graph.offsets) - 1
    links = np.minimum(plan.list_scheduled_links(time), count)  # One node stands for all stations.
    links = links[~np.isin(links, list(absent)).any(axis=1)]
    graph = coo_array((np.ones(len(links)), (links[:, 0], links[:, 1])), shape=(count + 1, count + 1))
    labels = connected_components(graph, directed=False)[1]
    return frozenset(np.flatnonzero(labels != labels[count]).tolist())
