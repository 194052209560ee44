from math import inf
from random import Random

import pytest

from orbitmesh.emulation.clock import NodeClock, TimerQueue
from orbitmesh.runtime.simulator.calendar_queue import CalendarQueue


def list_fired_timers(timers, seed):
    """Add, cancel and pop at random. Many timers have equal times, and some are in the current bucket."""
    random, clock, added, fired = Random(seed), NodeClock(timers, 5.0), [], []
    for number in range(3000):
        delay_s = random.choice([0, 1e-4, 1e-3, 0.5, inf]) * random.randint(1, 3)
        added.append(clock.add_timer(round(clock.time + delay_s, 4), print, (number,)))
        if random.random() < 0.3:
            random.choice(added[-20:]).cancel()
        end_time = clock.time + random.choice([0, 0, 1e-4, 0.01])
        while random.random() < 0.8 and (timer := timers.pop_due_timer(end_time)):
            clock.advance_time(timer.time)
            fired.append((timer.time, timer.arguments))
    return fired


@pytest.mark.parametrize("seed", range(5))
def test_order_equals_that_of_one_heap(seed):
    expected = list_fired_timers(TimerQueue(), seed)
    assert len(expected) > 1000 and list_fired_timers(CalendarQueue(), seed) == expected
