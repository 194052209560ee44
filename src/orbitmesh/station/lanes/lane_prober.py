"""Finds the fixed lanes in which the first stage reaches no ready host of some block, until they recover."""

from dataclasses import dataclass

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.control_messages import ReadinessReply
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.timeouts import MEMBER_TIMEOUT_S, RESEND_INTERVAL_S
from orbitmesh.routing.network import Network
from orbitmesh.station.admission.congestion_window import CongestionWindow
from orbitmesh.station.lane_health import get_host_groups, send_queries
from orbitmesh.station.plan_directory import PlanDirectory

RECHECK_INTERVAL_S = 5.0
"""The time between the requests to the missing hosts of an incomplete lane."""


@dataclass
class LaneProbe:
    plan: LanePlan
    start_time: float
    missing_groups: dict[int, list[tuple[int, ...]]]
    """By relay, the groups of hosts of which a pass needs one, and none has replied that it is ready."""

    @property
    def is_complete(self) -> bool:
        return not all(self.missing_groups.values())


class LaneProber:
    """A lane has at most one probe, which lasts for MEMBER_TIMEOUT_S, and then until the lane is complete."""

    def __init__(
        self, environment: Environment, network: Network, directory: PlanDirectory, window: CongestionWindow
    ) -> None:
        self._environment = environment
        self._network = network
        self._directory = directory
        self._window = window
        self._probes: dict[int, LaneProbe] = {}
        self.incomplete_lanes: set[int] = set()
        network.subscribe(ReadinessReply, self._record_reply)

    def probe_lane(self, lane: int) -> None:
        """Do nothing while the hosts are congested: late replies prove no failure, and requests add load."""
        if lane in self._probes or self._window.is_congested:
            return
        now, plan = self._environment.now, self._directory.lanes[lane]
        relays = plan.stages[0].members
        self._probes[lane] = LaneProbe(plan, now, {key: list(get_host_groups(plan)) for key in relays})
        send_queries(self._network, plan, {key: list(plan.satellite_blocks) for key in relays})
        self._environment.call_at(now + RESEND_INTERVAL_S, self._check_probe, lane)

    def _check_probe(self, lane: int) -> None:
        now, probe = self._environment.now, self._probes[lane]
        is_overdue = now - probe.start_time > MEMBER_TIMEOUT_S + self._window.host_delay_s
        if self._directory.lanes[lane].epoch != probe.plan.epoch or (is_overdue and probe.is_complete):
            del self._probes[lane]
            self.incomplete_lanes.discard(lane)
            if not probe.is_complete:
                self.probe_lane(lane)
            return
        if is_overdue:
            self.incomplete_lanes.add(lane)
        if not probe.is_complete:
            hosts = {relay: sorted(set().union(*groups)) for relay, groups in probe.missing_groups.items()}
            send_queries(self._network, probe.plan, hosts)
        interval_s = RECHECK_INTERVAL_S if is_overdue else RESEND_INTERVAL_S
        self._environment.call_at(now + interval_s, self._check_probe, lane)

    def _record_reply(self, host: int, reply: ReadinessReply) -> None:
        for lane, probe in self._probes.items():
            groups = probe.missing_groups.get(reply.relay)
            if groups and reply.is_ready and probe.plan.digest == reply.plan_digest:
                probe.missing_groups[reply.relay] = [hosts for hosts in groups if host not in hosts]
                if probe.is_complete:
                    self.incomplete_lanes.discard(lane)
