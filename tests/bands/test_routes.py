from itertools import combinations

import pytest
from msgspec.structs import replace

from orbitmesh.protocol.decode_messages import GroupHandoff, Lane, Route
from orbitmesh.satellite.bands.decode.routes import find_fallback, get_precedence, list_served, replace_group

HEAD_STEP = 9
LANE = Lane(1, 0, ((20, 30), (21, 31)), (((20, 30), (10, 20), (30, 40)), ()), (0, 0))
ROUTE = Route(3, 0, LANE, 1, b"", ((10, 20, 30, 40), (21, 31)), 0.0)
HANDOFF = GroupHandoff(1, ROUTE, 100, 50, 7, 1, b"", 0.0, None)


def test_precedence_is_position_then_head_then_version_then_attempt_then_step():
    ascending = [
        HANDOFF,
        replace(HANDOFF, step=3),
        replace(HANDOFF, route=replace_group(ROUTE, 0, (10, 20), (), 0.0), step=3),
        replace(HANDOFF, route=replace_group(ROUTE, 0, (30, 40), (), 0.0)),
        replace(HANDOFF, route=replace(ROUTE, version=4)),
        replace(HANDOFF, step=HEAD_STEP),
        replace(HANDOFF, route=replace(ROUTE, version=0), position=51, step=0),
    ]
    for lower, higher in combinations(ascending, 2):
        assert get_precedence(lower, HEAD_STEP) < get_precedence(higher, HEAD_STEP)


@pytest.mark.parametrize("group", [(20, 30), (20, 30, 40)])
@pytest.mark.parametrize("receivers", [(21, 31), (1, 11), (10, 25, 50, 60)])
def test_each_receiver_is_served_by_exactly_one_nearest_member(group, receivers):
    pairs = [(receiver, member) for member in group for receiver in list_served(member, group, receivers)]
    assert sorted(receiver for receiver, _ in pairs) == list(receivers)
    assert all(
        abs(receiver - member) <= abs(receiver - other) for receiver, member in pairs for other in group
    )


def test_replacing_a_group_counts_an_attempt_and_keeps_the_other_ring():
    route = replace_group(ROUTE, 1, (31, 41), (21,), 0.0)
    assert route == replace(
        ROUTE, attempt=1, absent_members=(21,), lane=replace(LANE, groups=((20, 30), (31, 41)))
    )


@pytest.mark.parametrize(
    ("member", "excluded", "usable_neighbors", "may_defer", "expected"),
    [
        pytest.param(20, (), {10}, True, (10, 20), id="the first fallback's member slides"),
        pytest.param(30, (), {40}, True, None, id="the other end defers to it"),
        pytest.param(30, (), {40}, False, (30, 40), id="the other end slides after a timeout"),
        pytest.param(30, (20,), {40}, True, (30, 40), id="a pair with an excluded satellite is skipped"),
        pytest.param(
            20, (), set(), True, (30, 40), id="a member without its link starts the other end's pair"
        ),
        pytest.param(20, (), set(), False, None, id="a pair needs its link"),
        pytest.param(20, (10,), {10, 30}, False, None, id="the present group is no fallback"),
    ],
)
def test_fallback(member, excluded, usable_neighbors, may_defer, expected):
    assert find_fallback(ROUTE, 0, member, excluded, usable_neighbors.__contains__, may_defer) == expected
