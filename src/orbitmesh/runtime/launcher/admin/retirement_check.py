"""Refuses a retirement that would end the service, now or later in the orbit."""

from collections.abc import Collection

from orbitmesh.errors import UsageError
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.fleet import FleetState
from orbitmesh.protocol.lane_records import LaneRecord
from orbitmesh.protocol.serving_lanes import list_serving_lanes
from orbitmesh.runtime.launcher.admin.connectivity import find_cut_off_nodes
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
            list_serving_lanes(
                lanes, fleet.drained | more, find_cut_off_nodes(context, now + delay_s, absent | more)
            )
            for more in (frozenset[int](), leaving)
        )
        if before and not after:
            raise UsageError(
                f"the retirement would leave no station a route to a lane, {delay_s:.0f} s from now, "
                "because retired satellites do not relay; retire fewer satellites"
            )
