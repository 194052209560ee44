"""A station's control of a decoding run: its first pass, its route and its credit."""

import math
from collections.abc import Sequence
from itertools import chain

from msgspec.structs import replace

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.decode_messages import (
    ROUTE_LEAD_S,
    Group,
    GroupHandoff,
    Lane,
    ReplicaRoute,
    Route,
    RouteUpdate,
)
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.holder_messages import RELEASE_DELAY_S, TokenLogRequest
from orbitmesh.protocol.timeouts import PREFILL_STALL_S
from orbitmesh.routing.network import Network


class RouteSender:
    def __init__(self, environment: Environment, network: Network) -> None:
        self.route: Route | None = None
        """None while no run decodes."""
        self.end_position = 0
        self._environment = environment
        self._network = network
        self._run_id = 0
        self.trailing_pass: GroupHandoff | None = None
        """The run's first pass, if it was sent before the members had their rows, until the run decodes."""
        self._version = -1
        self._request_time = -math.inf
        self._plan: LanePlan | None = None
        self._epoch_times: dict[tuple[int, int], float] = {}
        """By (band, epoch), the time until which a pass may use that plan."""

    @property
    def groups(self) -> tuple[Group, ...]:
        return self.route.lane.groups if self.route else ()

    def get_epochs_in_use(self) -> set[tuple[int, int]]:
        return {key for key, time in self._epoch_times.items() if time > self._environment.now}

    def start_run(self, run_id: int, token_ids: Sequence[int], end_position: int, return_trace: bool) -> None:
        """Start the pass of the last of token_ids on the present route. It replaces a trailing pass."""
        assert self.route is not None
        if self.trailing_pass:
            self.route, self.trailing_pass = replace(self.route, version=self._take_version()), None
        self._send_first_pass(self._create_first_pass(run_id, token_ids, end_position, return_trace))

    def start_trailing_pass(
        self, run_id: int, token_ids: Sequence[int], end_position: int, return_trace: bool, is_urgent: bool
    ) -> None:
        """Send the first pass on the route that was just set. The run does not count as decoding yet."""
        handoff = self._create_first_pass(run_id, token_ids, end_position, return_trace)
        self.route = None
        self.trailing_pass = replace(handoff, is_entering=False, is_trailing=True, is_urgent=is_urgent)
        self._send_first_pass(self.trailing_pass)

    def confirm_trailing_pass(self, end_position: int) -> bool:
        """Make the trailing pass the run's first, and return True, if it is recent."""
        trailing = self.trailing_pass
        assert trailing is not None
        if self._environment.now > trailing.priority + PREFILL_STALL_S:
            return False
        self.trailing_pass, self.end_position = None, end_position
        self._send_first_pass(trailing)  # It may have been lost.
        if end_position > trailing.end_position:
            self.extend_credit(end_position)
        return True

    def adopt_trailing_route(self) -> None:
        """Call when the trailing pass has made its token."""
        assert self.trailing_pass is not None
        self.route, self.trailing_pass = self.trailing_pass.route, None

    def end_passes(self) -> None:
        """Call when the members have been told to close the run."""
        self.route = self.trailing_pass = None

    def _create_first_pass(
        self, run_id: int, token_ids: Sequence[int], end_position: int, return_trace: bool
    ) -> GroupHandoff:
        assert self.route is not None
        self._run_id, self.end_position = run_id, end_position
        return GroupHandoff(
            run_id,
            self.route,
            end_position,
            len(token_ids) - 1,
            token_ids[-1],
            step=0,
            state=b"",
            priority=self._environment.now,
            trace=[] if return_trace else None,
            is_entering=True,
        )

    def _send_first_pass(self, handoff: GroupHandoff) -> None:
        for member in handoff.route.lane.groups[0]:
            self._network.send(member, handoff, is_repeated=True)

    def set_route(
        self,
        lane: Lane,
        plan: LanePlan,
        holders: tuple[Group, ...],
        end_position: int,
        replica: ReplicaRoute | None = None,
    ) -> None:
        """Make a new version if anything differs, and send it unless it is the run's first."""
        if self._plan and not plan.has_groups(lane.groups):
            plan = self._plan  # A member has left its ring, so the lane stays in the previous epoch.
        self._plan = plan
        if self.trailing_pass:
            self.route = self.trailing_pass.route
        previous, now = self.route, self._environment.now
        fields = (lane, plan.digest, holders, replica)
        if previous and (previous.lane, previous.plan_digest, previous.holders, previous.replica) == fields:
            return
        version = self._take_version()
        self.route = Route(
            version, 0, lane, plan.epoch, plan.digest, holders, now + ROUTE_LEAD_S, (), replica
        )
        self._epoch_times = {
            key: min(time, now + RELEASE_DELAY_S) for key, time in self._epoch_times.items() if time > now
        }
        self._epoch_times[lane.band, plan.epoch] = math.inf
        if previous:
            members = {member for group in (*previous.lane.groups, *lane.groups) for member in group}
            self._send_update(sorted(members), end_position, is_urgent=lane.groups != previous.lane.groups)

    def renew_route(self, min_age_s: float) -> None:
        """Call the passes back from their fallbacks, which the scheduler takes for idle."""
        route, now = self.route, self._environment.now
        if route and now > route.start_time + min_age_s:
            self.route = replace(route, version=self._take_version(), start_time=now + ROUTE_LEAD_S)
            self._send_update([key for group in self.groups for key in group], self.end_position, False)

    def request_tokens(self, position: int, interval_s: float, is_congested: bool) -> None:
        """Have the holders repeat their reports from position on, unless they were asked within interval_s.

        The last ring has none, but the request makes the neighbors of a silent holder report it. With
        is_congested, only the first group is asked, because the requests would delay the reports.
        """
        if self.route and self._environment.now >= self._request_time + interval_s:
            self._request_time = self._environment.now
            for holder in self.groups[0] if is_congested else chain(*self.route.holders):
                self._network.send(holder, TokenLogRequest(self._run_id, self._run_id, position))

    def extend_credit(self, end_position: int) -> None:
        self._send_update(self.groups[0], end_position, is_urgent=True)

    def _take_version(self) -> int:
        self._version += 1
        return self._version

    def _send_update(self, members: Sequence[int], end_position: int, is_urgent: bool) -> None:
        """A bundle takes one long route, but is lost if the satellite that unpacks it has failed."""
        assert self.route is not None
        self.end_position = end_position
        update = RouteUpdate(self._run_id, self.route, end_position)
        if is_urgent:
            for member in members:
                self._network.send(member, update)
        else:
            self._network.send_bundle(dict.fromkeys(members, update))
