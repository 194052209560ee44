"""The audit's list of disk rounds covers every distinct order of return."""

import pytest

from audit.orders import get_order_case, list_missing_cases, list_round_plans
from audit.records import DAMAGED_STATES, DiskRound, RoundPlan


def create_rounds(plans):
    return [
        DiskRound(
            *(0.0, plan, {role: role for role in plan.roles}),
            disks=dict.fromkeys(plan.roles, DAMAGED_STATES[index % 3]),
            recovered_s=1.0,
        )
        for index, plan in enumerate(plans)
    ]


@pytest.mark.parametrize(("member_count", "order_count", "distinct_count"), [(3, 720, 168), (1, 24, 48)])
def test_first_rounds_cover_every_distinct_order(member_count, order_count, distinct_count):
    plans = list_round_plans(member_count)
    assert len({(plan.roles, plan.is_store_stale) for plan in plans}) == 2 * order_count
    disk_rounds = create_rounds(plans[:distinct_count])
    assert list_missing_cases(disk_rounds, member_count) == []
    disk_rounds[-1].recovered_s = None
    assert get_order_case(disk_rounds[-1].plan) in list_missing_cases(disk_rounds, member_count)


@pytest.mark.parametrize(
    ("roles", "is_equivalent"),
    [
        ("station damaged lagging pair current controller", True),
        ("damaged lagging station pair current controller", True),
        ("lagging station damaged pair current controller", False),
        ("damaged station lagging current pair controller", False),
        ("damaged pair lagging station current controller", False),
    ],
)
def test_orders_differ_by_the_members_order_and_by_what_the_other_nodes_observe(roles, is_equivalent):
    first, second = (
        get_order_case(RoundPlan(tuple(order.split()), False))
        for order in ("damaged station lagging pair current controller", roles)
    )
    assert (first == second) == is_equivalent
