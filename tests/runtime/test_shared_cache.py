import os
from functools import partial

import numpy as np

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.ground_links import Assignment
from orbitmesh.orbit.lasting_delays import SLOT_COUNT, LastingDelays
from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.host.shared_memory import CACHE_SLOT_COUNT, create_shared_cache
from orbitmesh.scenario.loading import load_scenario


def test_result_of_another_process_is_reused_until_another_key_takes_its_slot():
    get_result = create_shared_cache(tuple[int, int], lambda key: (key, os.getpid()))
    child_pid = fork_process(lambda: get_result(-3))
    os.waitpid(child_pid, 0)
    assert get_result(-3) == (-3, child_pid)
    assert get_result(CACHE_SLOT_COUNT - 3) == (CACHE_SLOT_COUNT - 3, os.getpid())
    assert get_result(-3) == (-3, os.getpid())


def test_shared_antenna_assignments_equal_computed_ones():
    scenario, times = load_scenario("lumara"), range(0, 600, 7)
    plan = ContactPlan(scenario)
    plan.add_antenna_cache(partial(create_shared_cache, Assignment))
    os.waitpid(fork_process(lambda: list(map(plan.get_ground_links, times))), 0)
    assert list(map(plan.get_ground_links, times)) == list(map(ContactPlan(scenario).get_ground_links, times))


def test_link_delays_that_a_child_has_computed_are_reused():
    def get_link_delays(time, _duration_s):
        return np.array([time, os.getpid()])

    cache = LastingDelays(2, get_link_delays)
    cache.share_with_children()
    child_pid = fork_process(lambda: cache.get_delays(-3))
    os.waitpid(child_pid, 0)
    assert cache.get_delays(-3).tolist() == [-3, child_pid]
    assert cache.get_delays(SLOT_COUNT - 3).tolist() == [SLOT_COUNT - 3, os.getpid()]
    assert cache.get_delays(-3).tolist() == [-3, os.getpid()]
