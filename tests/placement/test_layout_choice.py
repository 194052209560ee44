"""The planner's choice between bands and fixed lanes, and the shapes of bands."""

from dataclasses import replace

import numpy as np
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.placement.bands.forecast import BandForecaster
from orbitmesh.placement.layout_choice import choose_layout
from orbitmesh.placement.plan import NO_QUARTER
from orbitmesh.scenario.loading import list_bundled_scenarios
from tests.support.planning import GRANITE_SHAPE, MIXTRAL_SHAPE, TINY_SHAPE, create_inputs

ACROSS_PLANES = "service.ring_direction=across_planes"
EXPECTED_CHOICES = {
    "granite": (0, "a sliding pair needs 2"),
    "lumara": (16, "a pair takes"),
    "lumara-10x": (50, "a pair takes"),
    "lumara-4x": (32, "a pair takes"),
    "lumara-fast": (0, "memory bandwidth"),
    "lumara-small-memory": (0, "does not fit"),
    "small": (0, "a sliding pair needs 2"),
    "strip": (0, "lanes pair over shorter links"),
}
"""By scenario, the number of bands and a part of the reason."""


def choose_bands(name, *overrides, shape=MIXTRAL_SHAPE):
    inputs = create_inputs(name, *overrides, shape=shape)
    return choose_layout(inputs.scenario, inputs.contact_plan, inputs.costs)


@pytest.mark.parametrize("name", list_bundled_scenarios())
def test_choice_for_each_bundled_scenario(name):
    bands, reason, _ = choose_bands(name, shape=GRANITE_SHAPE if name == "granite" else MIXTRAL_SHAPE)
    band_count, expected_reason = EXPECTED_CHOICES[name]
    assert len(bands or ()) == band_count
    assert expected_reason in reason


@pytest.mark.parametrize(
    ("override", "expected_reason"),
    [
        ("links.rate_mbit_s=5.0", "links are too slow"),
        ("links.rate_mbit_s=30.0", "KV rows take"),
        ("service.layout=lanes", "service.layout = 'lanes'"),
        ("service.stage_count=8", "service.stage_count = 8"),
        ("service.decode_mode=sharded", "service.decode_mode = 'sharded'"),
        ("service.prefill_chunk_size=4", "service.prefill_chunk_size = 4"),
    ],
)
def test_lumara_gets_lanes_with_slow_links_or_a_key_of_lanes(override, expected_reason):
    bands, reason, _ = choose_bands("lumara", override)
    assert bands is None and expected_reason in reason


@pytest.mark.parametrize(
    ("overrides", "band_count", "ring_count", "has_whole_experts"),
    [
        (["service.layout=bands"], 4, 2, False),
        (["service.ring_count=3"], 2, 3, True),
        (["service.ring_count=4"], 2, 4, True),
        (["service.layout=bands", "board.weight_memory_mb=4000"], 4, 2, True),
        (["service.layout=bands", "board.weight_memory_mb=2300"], 2, 3, False),
        (["service.layout=bands", "board.kv_memory_mb=800"], 2, 3, True),
        (["service.layout=bands", "constellation.satellites_per_plane=9"], 4, 2, False),
    ],
)
def test_bands_have_the_fewest_rings_that_fit(overrides, band_count, ring_count, has_whole_experts):
    inputs = create_inputs("small", *overrides)
    plan = inputs.create_plan()
    inputs.check_plan(plan)
    assert (len(plan), len(plan[0].stages)) == (band_count, ring_count)
    assert (plan[0].stages[0].missing_quarters[0] == NO_QUARTER) == has_whole_experts


@pytest.mark.parametrize(
    ("overrides", "expected_direction"),
    [
        (["constellation.plane_count=12", "constellation.raan_spread_deg=60.0"], "across_planes"),
        (["constellation.plane_count=12", "constellation.raan_spread_deg=360.0"], "along_planes"),
    ],
)
def test_rings_follow_the_shorter_links(overrides, expected_direction):
    shapes = choose_bands(
        "lumara", "constellation.inclination_deg=53.0", *overrides, "constellation.phasing=1"
    ).shapes
    assert {shape.direction for shape in shapes} == {"across_planes", "along_planes"}
    assert (shapes[0].direction, shapes[0].ring_count) == (expected_direction, 2)
    assert shapes[0].p99_token_time_s == min(shape.p99_token_time_s for shape in shapes if shape.is_suitable)


def test_one_band_along_the_planes_is_rejected_because_it_has_no_replica():
    bands, reason, _ = choose_bands(
        "strip", "constellation.plane_count=2", "constellation.raan_spread_deg=11.0"
    )
    assert bands is None and "loss of one plane" in reason


@pytest.mark.parametrize(
    ("overrides", "shape", "message"),
    [
        (["service.layout=bands", "constellation.plane_count=1"], MIXTRAL_SHAPE, "plane_count of at least 2"),
        (["service.layout=bands", "board.weight_memory_mb=900"], MIXTRAL_SHAPE, "does not fit.*2 to 4 rings"),
        (["service.layout=bands"], replace(TINY_SHAPE, head_group_count=1), "the model has 1"),
        (["service.ring_count=3"], replace(TINY_SHAPE, layer_count=2), "3 rings need as many layers"),
        (
            ["service.ring_count=2", "board.weight_memory_mb=2300"],
            MIXTRAL_SHAPE,
            "ring_count = 2 is impossible",
        ),
        (["service.layout=bands", "service.stage_count=4"], MIXTRAL_SHAPE, "stage_count = 4 selects lanes"),
        (["service.layout=lanes", "service.ring_count=3"], MIXTRAL_SHAPE, "ring_count = 3 selects bands"),
    ],
)
def test_impossible_bands_name_the_cause(overrides, shape, message):
    with pytest.raises(UsageError, match=message):
        create_inputs("small", *overrides, shape=shape).create_plan()


def test_forecast_slides_past_a_failed_link_only_with_mirrors():
    token_times = {}
    for mirror_count in (0, 1):
        inputs = create_inputs(
            "strip", ACROSS_PLANES, "service.ring_count=2", f"service.mirror_count={mirror_count}"
        )
        plan, contact_plan = inputs.create_plan(), inputs.contact_plan
        forecaster = BandForecaster(plan, inputs.scenario, contact_plan, inputs.costs)
        is_down = np.zeros((2, 1, len(contact_plan.links)), bool)
        is_down[1, 0, contact_plan.get_link_index(*plan[0].stages[0].members[:2])] = True
        token_times[mirror_count] = [forecaster.sample_token_times(plan[0], 0.0, rows)[0] for rows in is_down]
    intact_s, slid_s = token_times[1]
    assert token_times[0][0] == intact_s < slid_s < 1.02 * intact_s
    assert token_times[0][1] > 1.3 * intact_s
