"""The orders in which the nodes of a disk round return, and which of them are distinct.

Store members communicate only with each other. The other nodes see the store as one service, which returns
at one moment. So two orders are equivalent if the members return in the same order, and the other nodes in
the same order relative to each other and to that moment. Of the 720 orders with etcd, 144 are distinct. If no
member has a current disk, their roles are equal, and 24 remain. The embedded store has 24 either way.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import cycle, permutations
from random import Random

from audit.records import DAMAGED_STATES, DiskRound, RoundPlan

NODE_ROLES = ("pair", "station", "controller")
MEMBER_ROLES = ("current", "damaged", "lagging")
"""current: has every confirmed write, and keeps its disk unless the store is stale. damaged: has them too,
and loses its disk. lagging: stops before the others. The embedded store has only the first role."""

Case = tuple[object, ...]


def list_member_roles(plan: RoundPlan) -> list[str]:
    return [role for role in plan.roles if role in MEMBER_ROLES]


def get_order_case(plan: RoundPlan) -> Case:
    """Return a value that is equal for equivalent orders."""
    members = list_member_roles(plan)
    quorum_index = len(members) // 2
    if not plan.is_store_stale:  # A stale store must refuse from the moment at which it has a quorum.
        quorum_index = max(quorum_index, members.index("current"))
    view = [role for role in plan.roles if role in NODE_ROLES or role == members[quorum_index]]
    view[view.index(members[quorum_index])] = "store"
    return ("stale", *view) if plan.is_store_stale else (*view, "with members", *members)


def get_member_case(plan: RoundPlan) -> Case:
    """The members' indexes decide which one has priority, so each order of roles needs every assignment."""
    roles = tuple(list_member_roles(plan))
    return ("stale", *roles) if plan.is_store_stale else (*roles, "with indexes", *plan.member_indexes)


def list_round_plans(member_count: int) -> list[RoundPlan]:
    """Return every order, with and without a current store disk. The distinct ones come first."""
    orders = permutations(NODE_ROLES + MEMBER_ROLES[:member_count])
    plans = [RoundPlan(roles, is_store_stale) for roles in orders for is_store_stale in (False, True)]
    Random(0).shuffle(plans)
    counts: Counter[Case] = Counter()
    repetitions = []
    for case in map(get_order_case, plans):
        repetitions.append(counts[case])
        counts[case] += 1
    plans = [plans[index] for index in sorted(range(len(plans)), key=repetitions.__getitem__)]
    assignments = defaultdict(lambda: cycle(permutations(range(member_count))))
    for plan in plans:
        plan.member_indexes = next(assignments[plan.is_store_stale, *list_member_roles(plan)])
    return plans


def list_missing_cases(disk_rounds: Iterable[DiskRound], member_count: int) -> list[Case]:
    """Return the distinct orders, and the disk states of each role, that no recovered round had."""
    plans = list_round_plans(member_count)
    cases = {get_case(plan) for plan in plans for get_case in (get_order_case, get_member_case)}
    cases |= {(role, state) for role in plans[0].roles for state in DAMAGED_STATES}
    for disk_round in disk_rounds:
        if disk_round.recovered_s is not None:
            cases -= {get_order_case(disk_round.plan), get_member_case(disk_round.plan)}
            cases -= {(disk_round.node_roles[name], state) for name, state in disk_round.disks.items()}
    return sorted(cases, key=str)
