"""The contact plan as a list of intervals."""

import heapq
from dataclasses import dataclass
from statistics import fmean

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

DELAY_SAMPLE_COUNT = 16


@dataclass(frozen=True, order=True)
class Contact:
    """An interval in which the link between nodes a < b is scheduled in both directions."""

    start_s: float
    a: int
    b: int
    end_s: float
    rate_mbit_s: float
    mean_delay_s: float


def list_contacts(scenario: Scenario, start_s: float, end_s: float) -> list[Contact]:
    """Return every contact, clipped to [start_s, end_s], in order of start time."""
    plan, nodes = ContactPlan(scenario), NodeDirectory(scenario)
    contacts = []
    start_times: list[dict[int, float]] = [{} for _ in nodes.satellites]
    # All satellites advance together, because the plan caches only recent antenna assignments.
    events = [(start_s, satellite) for satellite in nodes.satellites]
    while events:
        t, a = heapq.heappop(events)
        neighbors = set()
        if t < end_s:
            neighbors = {b for b in plan.get_scheduled_neighbors(a, t) if b > a}
            heapq.heappush(events, (min(plan.get_next_change(a, t), end_s), a))
        for b in start_times[a].keys() - neighbors:
            start_time = start_times[a].pop(b)
            rate_mbit_s = (scenario.ground if b in nodes.stations else scenario.links).rate_mbit_s
            contacts.append(
                Contact(start_time, a, b, t, rate_mbit_s, _get_mean_delay(plan, a, b, start_time, t))
            )
        for b in neighbors:
            start_times[a].setdefault(b, t)
    return sorted(contacts)


def _get_mean_delay(plan: ContactPlan, a: int, b: int, start_s: float, end_s: float) -> float:
    step_s = (end_s - start_s) / DELAY_SAMPLE_COUNT
    return fmean(
        plan.get_delay(a, b, start_s + (index + 0.5) * step_s) for index in range(DELAY_SAMPLE_COUNT)
    )
