"""What a member does when its group has lost a link, a member or a board: it requests shares, or slides."""

from collections.abc import Callable

from msgspec.structs import replace

from orbitmesh.protocol.decode_messages import Group, GroupHandoff, Route, ShareRequest
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.decode.group_pass import GroupPass
from orbitmesh.satellite.bands.decode.pass_output import DecodeRun, PassOutput
from orbitmesh.satellite.bands.decode.pass_queue import PassQueue
from orbitmesh.satellite.bands.decode.routes import find_fallback, is_same_plan, replace_group


class GroupRepair:
    def __init__(
        self,
        environment: Environment,
        network: Network,
        queue: PassQueue,
        output: PassOutput,
        accept_handoff: Callable[[GroupHandoff], None],
    ) -> None:
        self.repair_total = 0
        self._environment = environment
        self._node_id: int = environment.node_id
        self._network = network
        self._queue = queue
        self._output = output
        self._head_step: int = output.head_step
        self._accept_handoff = accept_handoff

    def is_connected(self, current: GroupPass) -> bool:
        return all(map(self._network.is_link_usable, current.list_adjacent_members()))

    def request_shares(self, run: DecodeRun) -> None:
        current = run.current
        assert current is not None
        self._output.send_report(run)
        request = ShareRequest(replace(current.handoff, priority=run.priority), current.step)
        for member in current.list_adjacent_members():
            self._network.send(member, request)

    def repair_group(self, run: DecodeRun, may_defer: bool, declining: Group = ()) -> bool:
        """Continue the pass on a fallback pair if this member is the one to start it."""
        current = run.current
        assert current is not None
        if self._get_next_route(run) and self.follow_station(run, current):
            return True
        route, members = current.handoff.route, current.list_adjacent_members()
        absent = {*route.absent_members, *declining, *filter(self._network.is_neighbor_silent, members)}
        may_defer = may_defer and absent.isdisjoint(members)
        pair = find_fallback(
            route, current.ring, self._node_id, absent, self._network.is_link_usable, may_defer
        )
        if pair is None:
            return not may_defer and self.follow_station(run, current, is_blocked=True)
        if self._node_id not in pair:
            # This member's own pairs have no link, so the pass must not return to them.
            absent.add(self._node_id)
        self._slide_pass(run, current, pair, absent)
        return True

    def follow_station(self, run: DecodeRun, current: GroupPass, is_blocked: bool = False) -> bool:
        """Move the pass to the station's latest route at once, if that has another group.

        In another lane or epoch it starts again, which is slower than finishing over a detour. That needs
        is_blocked.
        """
        route = run.latest_route
        if route is None or route.lane.groups[current.ring] == current.group:
            return False
        if is_same_plan(route, current.handoff.route):
            self.regroup_pass(run, route)
            return True
        if not is_blocked:
            return False
        self._output.send_report(run)
        trace: list[TraceEntry] | None = None if current.trace is None else []
        handoff = replace(current.handoff, route=route, step=0, state=b"", trace=trace)
        self._queue.drop_pass(run)
        for member in route.lane.groups[0]:
            self._network.send(member, handoff, is_repeated=True)
        return True

    def resolve_contention(self) -> None:
        """If several lanes need this board, move the passes of all but one to groups without it."""
        runs = [run for run in self._queue.ready if run.current]
        if len(runs) < 2:
            return
        owner = self._get_route(max(runs, key=self._get_claim)).lane.lane_id
        for run in runs:
            current = run.current
            if current is None or current.handoff.route.lane.lane_id == owner:
                continue
            if self._is_leaving(run):
                self.follow_station(run, current)
                continue
            route = current.handoff.route
            absent = {*route.absent_members, self._node_id}
            if pair := next(filter(absent.isdisjoint, route.lane.fallbacks[current.ring]), None):
                self._slide_pass(run, current, pair, absent)

    def _get_route(self, run: DecodeRun) -> Route:
        assert run.current is not None
        return run.current.handoff.route

    def _get_claim(self, run: DecodeRun) -> tuple[bool, int, bool, bool, float]:
        """A later revision accounts for more failures. Within one, a third member is spared first, and a pass
        that has slid here has no way back."""
        assert run.current is not None
        group, route = run.current.group, run.current.handoff.route
        is_needed = len(group) == 2 or group[1] == self._node_id
        revision = (self._get_next_route(run) or route).lane.revision
        return not self._is_leaving(run), revision, is_needed, route.attempt > 0, route.start_time

    def _is_leaving(self, run: DecodeRun) -> bool:
        """Return whether the station's latest route takes the pass to a group without this satellite."""
        route = self._get_next_route(run)
        return route is not None and not any(self._node_id in group for group in route.lane.groups)

    def _get_next_route(self, run: DecodeRun) -> Route | None:
        """Return the station's latest route if the pass can continue on it."""
        route = run.latest_route
        return route if route and is_same_plan(route, self._get_route(run)) else None

    def _slide_pass(self, run: DecodeRun, current: GroupPass, pair: Group, absent: set[int]) -> None:
        self.repair_total += 1
        route, now = current.handoff.route, self._environment.now
        self.regroup_pass(run, replace_group(route, current.ring, pair, tuple(sorted(absent)), now))

    def regroup_pass(self, run: DecodeRun, route: Route) -> None:
        """Continue the pass from the start of its layer on route's group, and tell the members that leave."""
        current = run.current
        assert current is not None
        is_head_fixed = current.ring > 0 or run.sampled_head is not None
        if current.step > self._head_step or (is_head_fixed and current.step == self._head_step):
            # The state has left this ring, or logits are on their way. The first ring has the whole head.
            if current.ring:
                self._queue.drop_pass(run)
            return
        self._output.send_report(run)
        step, state, trace = current.get_restart_point()
        handoff = replace(
            current.handoff,
            route=route,
            step=step,
            state=state,
            trace=trace,
            priority=run.priority,
            is_entering=run in self._queue.entering,
        )
        for member in sorted({*current.group, *route.lane.groups[current.ring]} - {self._node_id}):
            self._network.send(member, handoff, is_repeated=True)
        if step == self._head_step:
            run.candidate_receivers = [other for other in route.lane.groups[0] if other not in current.group]
            self._output.forward_candidate(run)
        self._accept_handoff(handoff)
