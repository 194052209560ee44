"""Decisions about a pass's route, which each member makes alone, as pure functions."""

from collections.abc import Callable, Container, Sequence

from msgspec.structs import replace

from orbitmesh.protocol.decode_messages import Group, GroupHandoff, Route

Precedence = tuple[int, bool, int, int, tuple[Group, ...], int]


def get_precedence(handoff: GroupHandoff, head_step: int) -> Precedence:
    """Of two copies of a run's passes in one ring, a satellite continues the one with the higher value."""
    route = handoff.route
    is_head = handoff.step == head_step
    return handoff.position, is_head, route.version, route.attempt, route.lane.groups, handoff.step


def is_same_plan(route: Route, other: Route) -> bool:
    """Return whether a pass can change between the two routes. A token has one lane and one plan."""
    return (route.plan_digest, route.lane.lane_id) == (other.plan_digest, other.lane.lane_id)


def list_served(member: int, group: Group, receivers: Sequence[int], id_offset: int = 0) -> list[int]:
    """Return the receivers to which member is the nearest of group.

    Ids ascend along a ring, and those of the receivers' ring are higher by id_offset in each column.
    """
    return [other for other in receivers if _find_nearest(group, other - id_offset) == member]


def _find_nearest(group: Group, node: int) -> int:
    """Compiled, this touches far less memory than min with a key."""
    nearest = group[0]
    for member in group:
        if abs(member - node) < abs(nearest - node):
            nearest = member
    return nearest


def replace_group(route: Route, ring: int, group: Group, absent_members: Group, now: float) -> Route:
    groups = (*route.lane.groups[:ring], group, *route.lane.groups[ring + 1 :])
    lane = replace(route.lane, groups=groups)
    return replace(route, attempt=route.attempt + 1, lane=lane, start_time=now, absent_members=absent_members)


def find_fallback(
    route: Route,
    ring: int,
    member: int,
    excluded: Container[int],
    is_link_usable: Callable[[int], bool],
    may_defer: bool,
) -> Group | None:
    """Return the first fallback pair without an excluded satellite that member can start.

    Both ends of a failed link read the same list. With may_defer, a member leaves an earlier pair that it is
    not part of to the other end, so that only one side slides. If its own earlier pair has no link, the other
    end has deferred in vain, so member starts the other end's pair.
    """
    is_deferred_to = False
    for pair in route.lane.fallbacks[ring]:
        if pair == route.lane.groups[ring] or any(other in excluded for other in pair):
            continue
        if member in pair:
            if all(is_link_usable(other) for other in pair if other != member):
                return pair
            is_deferred_to = is_deferred_to or not set(pair).issubset(route.lane.groups[ring])
        elif may_defer:
            return pair if is_deferred_to else None
    return None
