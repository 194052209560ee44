"""Whether some lane can produce a token for this station now, and what is missing otherwise."""

import math
from collections.abc import Callable, Iterator, Mapping
from itertools import pairwise

from orbitmesh.model import steps
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.control_messages import ReadinessQuery, ReadinessReply
from orbitmesh.protocol.environment import ROUTE_HOP_COUNT, Environment
from orbitmesh.protocol.run_messages import TokenReport
from orbitmesh.routing.network import Network
from orbitmesh.routing.station_networks import MainProcessNetwork, WorkerNetwork
from orbitmesh.station.plan_directory import PlanDirectory

ROUND_INTERVAL_S = 1.0
"""Replies may take longer, because they count for REPLY_LIFETIME_S."""
REPLY_LIFETIME_S = 3.0
MIN_RENEWAL_S = 2.0
MAX_REQUESTS_PER_S = 16
"""An idle station renews its evidence less often on a lane with many satellites."""
RENEWAL_TIMEOUT_S = 4.0
SEARCH_LANE_COUNT = 4
NO_PLAN_REASON = "the station has not read a plan from the store"

HostGroups = dict[tuple[int, ...], str]


def create_health_check(
    environment: Environment, context: NodeContext, network: Network, directory: PlanDirectory
) -> Callable[[], str | None]:
    """Return a function like LaneHealth.find_unavailable_reason. A worker has its main process's result."""
    if isinstance(network, WorkerNetwork):
        return lambda: network.find_unavailable_reason() if directory.lanes else NO_PLAN_REASON
    find_reason = LaneHealth(environment, context, network, directory).find_unavailable_reason
    if isinstance(network, MainProcessNetwork):
        network.find_unavailable_reason = find_reason
    return find_reason


class LaneHealth:
    """The evidence is a token, or a reply from a ready host of every block of one lane.

    Those replies must have the same relay, which shows that the hosts have routes to each other.
    A station that receives tokens sends no requests. An idle one asks one lane, and the others if that fails.
    In a band it asks only the pairs that completed the previous evidence.
    """

    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, directory: PlanDirectory
    ) -> None:
        self._environment = environment
        self._nodes = context.nodes
        self._network = network
        self._directory = directory
        self._renewal_time = -math.inf
        self._lane_index = environment.node_id
        self._failed_round_count = 0
        self._renewal_queries: dict[bytes, dict[int, list[int]]] = {}
        """By plan digest, for the lane of the latest evidence only: its relay, and the hosts to ask again."""
        self._asked_plans: dict[bytes, LanePlan] = {}
        self._host_groups: dict[bytes, HostGroups] = {}
        self._replies: dict[tuple[bytes, int | None, int], tuple[float, bool]] = {}
        """By plan digest, relay and satellite, the time of the reply and whether the satellite was ready.

        The relay None has each satellite's latest reply through any relay.
        """
        network.subscribe(TokenReport, self._record_token)
        network.subscribe(ReadinessReply, self._record_reply)
        environment.call_at(environment.now + ROUND_INTERVAL_S, self._run_round)

    def find_unavailable_reason(self) -> str | None:
        if not self._directory.lanes:
            return NO_PLAN_REASON
        if not self._network.has_usable_link:
            return "the station has no link to a satellite"
        if self._environment.now < self._renewal_time + RENEWAL_TIMEOUT_S:
            return None
        for plan in self._asked_plans.values():
            for block_id, hosts in self._iterate_missing_blocks(plan, None):
                states = ", ".join(self._describe_host(plan, host) for host in hosts)
                return f"no lane is complete; lane {plan.lane} lacks {block_id}: {states}"
            if not self._is_complete(plan, None):
                return f"no lane is complete; band {plan.lane} has no two adjacent columns that are ready"
            if not any(self._is_complete(plan, relay) for relay in get_relayed_hosts(plan)):
                return f"no lane is complete; the hosts of lane {plan.lane} have no routes to each other"
        return "no lane is open and has replied"

    def _record_token(self, _satellite: int, report: TokenReport) -> None:
        self._renewal_time = self._environment.now + MIN_RENEWAL_S + report.pause_s

    def _record_reply(self, satellite: int, reply: ReadinessReply) -> None:
        now, plan = self._environment.now, self._asked_plans.get(reply.plan_digest)
        for relay in (reply.relay, None):
            self._replies[reply.plan_digest, relay, satellite] = (now, reply.is_ready)
        if plan and now >= self._renewal_time and self._is_complete(plan, reply.relay):
            is_band = plan.decode_mode == "band"
            hosts = self._find_ready_columns(plan, reply.relay) if is_band else list(plan.satellite_blocks)
            self._renewal_queries = {plan.digest: {reply.relay: hosts}}
            self._renewal_time = now + max(MIN_RENEWAL_S, len(hosts) / MAX_REQUESTS_PER_S)
            self._lane_index = plan.lane

    def _run_round(self) -> None:
        now, lanes = self._environment.now, self._directory.lanes
        interval_s = ROUND_INTERVAL_S + ROUTE_HOP_COUNT * self._environment.reply_delay_s
        self._environment.call_at(now + interval_s, self._run_round)
        if now < self._renewal_time or not lanes or not self._network.has_usable_link:
            self._failed_round_count = 0
            self._replies.clear()
            return
        self._replies = {key: item for key, item in self._replies.items() if now - item[0] < REPLY_LIFETIME_S}
        self._asked_plans = {
            key: plan
            for key, plan in self._asked_plans.items()
            if lanes[plan.lane] is plan and plan.lane not in self._directory.draining_lanes
        }
        self._host_groups = {key: self._host_groups[key] for key in self._asked_plans}
        first_index = self._lane_index + max(self._failed_round_count - 1, 0) * SEARCH_LANE_COUNT
        plans = [lanes[(first_index + offset) % len(lanes)] for offset in range(len(lanes))]
        plans = [plan for plan in plans if plan.lane not in self._directory.draining_lanes]
        for plan in plans[: SEARCH_LANE_COUNT if self._failed_round_count else 1]:
            if plan.digest not in self._asked_plans:
                self._asked_plans[plan.digest], self._host_groups[plan.digest] = plan, get_host_groups(plan)
            queries = None if self._failed_round_count else self._renewal_queries.get(plan.digest)
            send_queries(self._network, plan, queries or get_relayed_hosts(plan))
        self._failed_round_count += 1

    def _is_ready(self, plan: LanePlan, relay: int | None, host: int) -> bool:
        reply = self._replies.get((plan.digest, relay, host))
        return reply is not None and reply[1] and not self._is_drained(plan, host)

    def _is_drained(self, plan: LanePlan, host: int) -> bool:
        """A drained satellite still computes as another lane's backup host."""
        return host in self._directory.drained_nodes and host in plan.stage_indexes

    def _is_complete(self, plan: LanePlan, relay: int | None) -> bool:
        if plan.decode_mode == "band":
            return bool(self._find_ready_columns(plan, relay))
        return not any(self._iterate_missing_blocks(plan, relay))

    def _find_ready_columns(self, plan: LanePlan, relay: int | None) -> list[int]:
        """Return the members of two adjacent columns that are all ready, or []."""
        for members in _iterate_column_pairs(plan):
            if all(self._is_ready(plan, relay, member) for member in members):
                return members
        return []

    def _iterate_missing_blocks(
        self, plan: LanePlan, relay: int | None
    ) -> Iterator[tuple[str, tuple[int, ...]]]:
        for hosts, block_id in self._host_groups[plan.digest].items():
            ready_flags = (self._is_ready(plan, relay, host) for host in hosts)
            if not any(map(all, pairwise(ready_flags)) if plan.decode_mode == "band" else ready_flags):
                yield block_id, hosts

    def _describe_host(self, plan: LanePlan, host: int) -> str:
        state = "does not reply through the first stage"
        if self._is_drained(plan, host):
            state = "is drained"
        elif self._is_ready(plan, None, host):
            state = "is ready"
        elif (plan.digest, None, host) in self._replies:
            state = "lacks blocks or the plan"
        return f"{self._nodes.get_name(host)} {state}"


def _iterate_column_pairs(plan: LanePlan) -> Iterator[list[int]]:
    """Yield the members of each two adjacent columns of a band, starting with one of the first ring."""
    for first, second in pairwise(zip(*(stage.members for stage in plan.stages), strict=True)):
        yield [*first, *second]


def get_relayed_hosts(plan: LanePlan) -> dict[int, list[int]]:
    """Return, by each member of the first stage that is a relay, the hosts that its passes can use."""
    if plan.decode_mode == "band":
        return {members[0]: members for members in _iterate_column_pairs(plan)}
    return {member: sorted(plan.named_satellites) for member in plan.stages[0].members}


def send_queries(network: Network, plan: LanePlan, relayed_hosts: Mapping[int, list[int]]) -> None:
    for relay, hosts in relayed_hosts.items():
        network.send(relay, ReadinessQuery(plan.lane, plan.epoch, plan.digest, hosts))


def get_host_groups(plan: LanePlan) -> HostGroups:
    """Return each group of satellites of which a pass needs one, with a block that only they may compute."""
    layer_count = len(plan.expert_hosts)
    groups = {stage.members: steps.get_step_block_id(stage.first_step, layer_count) for stage in plan.stages}
    for layer, experts in enumerate(plan.expert_hosts):
        for expert in range(len(experts)):
            groups.setdefault(plan.get_replicas(layer, expert), steps.get_expert_block_id(layer, expert))
    return groups
