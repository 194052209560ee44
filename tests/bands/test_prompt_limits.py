"""The scheduler offers no more seats to new prompts than the boards and their hosts can compute."""

import pytest
from msgspec.structs import replace

from orbitmesh.station.bands.scheduler.admission import MIN_PROMPT_LIMIT
from tests.bands.test_seating import SchedulerDriver, create_requirements

WIDE_SHELL = ("constellation.plane_count=33", "constellation.raan_spread_deg=165")


def get_seat_offer(driver, prompt_count, prompt_length):
    prompts = [
        replace(create_requirements(key, context_length=prompt_length), prefill_count=prompt_length - 1)
        for key in range(prompt_count)
    ]
    assert len(driver.place_streams(prompts)) == prompt_count
    return driver.scheduler.create_message(driver.cluster.nodes.stations[0], {})


def test_stations_together_are_offered_the_rest_of_the_prompt_limit(tiny_model):
    driver = SchedulerDriver(tiny_model, *WIDE_SHELL)
    message = get_seat_offer(driver, MIN_PROMPT_LIMIT - 6, 5)
    assert message.free_slot_count * len(driver.cluster.nodes.stations) == 6
    assert not message.backlogged_scopes


def test_many_short_prompts_fill_the_backlog_of_their_key(tiny_model):
    message = get_seat_offer(SchedulerDriver(tiny_model, *WIDE_SHELL), MIN_PROMPT_LIMIT + 1, 5)
    assert (message.backlogged_scopes, message.free_slot_count) == (("key",), 1)


@pytest.mark.parametrize(("prompt_count", "backlogged_scopes"), [(12, ()), (17, ("key",))])
def test_long_prompts_fill_the_backlog_only_at_45_seconds(tiny_model, prompt_count, backlogged_scopes):
    """Each prompt is about 3 s of the idle boards' time."""
    message = get_seat_offer(SchedulerDriver(tiny_model), prompt_count, 1900)
    assert message.backlogged_scopes == backlogged_scopes
