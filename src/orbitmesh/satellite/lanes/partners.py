"""Detection of a stage's other member being dead, cut off, or unable to serve a run."""

from collections.abc import Callable
from typing import Final

from orbitmesh.protocol.lane_messages import Presence, Probe
from orbitmesh.satellite.lanes.runner import Services
from orbitmesh.satellite.lanes.state import Role, Run, Visit

DECODE_CHECK_INTERVAL_S: Final = 0.2
NO_RUN_ID: Final = -1
"""The run id of a probe that asks only whether the partner can be reached."""


class PartnerMonitor:
    """Sends no heartbeats: a partner is probed only while a visit is overdue, or when its link fails."""

    def __init__(self, services: Services, runs: dict[int, Run], review_roles: Callable[[Run], None]) -> None:
        self._environment = services.environment
        self._network = services.network
        self._dispatcher = services.dispatcher
        self._runs = runs
        self._review_roles = review_roles
        self._contact_times: dict[int, float] = {}
        self._unresponsive_partners: set[int] = set()
        self._network.subscribe(Probe, self._answer_probe)
        self._network.subscribe(Presence, self._handle_presence)
        self._network.subscribe_link_changes(self._handle_link_change)

    def is_absent(self, run: Run) -> bool:
        return run.is_partner_absent or run.partner in self._unresponsive_partners

    def record_work(self, partner: int, run_id: int) -> Run | None:
        """Note that partner works on a run, and return the run if it is open here."""
        self._record_contact(partner)
        run = self._runs.get(run_id)
        if run is None:
            self._network.send(partner, Presence(run_id, is_present=False))
        else:
            run.is_partner_absent = False
            run.activity_time = self._environment.now
        return run

    def probe_partner(self, visit: Visit) -> None:
        """Ask about the visit, or give up on the partner if it ignored the previous probe."""
        partner = visit.run.partner
        assert partner is not None
        if visit.probe_time is not None and self._contact_times.get(partner, 0.0) < visit.probe_time:
            self._mark_unresponsive(partner)
        else:
            visit.probe_time = self._environment.now
            self._network.send(partner, Probe(visit.run.run_id, visit.header.position))

    def _record_contact(self, partner: int) -> None:
        self._contact_times[partner] = self._environment.now
        self._unresponsive_partners.discard(partner)

    def _answer_probe(self, partner: int, probe: Probe) -> None:
        self._record_contact(partner)
        run = self._runs.get(probe.run_id)
        visit = run.visits.get(probe.position) if run else None
        is_present = visit is not None and visit.role is not Role.STANDBY
        if visit and visit.is_awaiting_share and visit.check_count > 1:
            is_present = False  # Both members wait, so a share was lost with a failed relay.
        self._network.send(partner, Presence(probe.run_id, is_present))

    def _handle_presence(self, partner: int, presence: Presence) -> None:
        self._record_contact(partner)
        if run := self._runs.get(presence.run_id):
            run.is_partner_absent = not presence.is_present
            if run.is_partner_absent:
                self._review_roles(run)

    def _handle_link_change(self, neighbor: int, is_usable: bool) -> None:
        if is_usable:
            self._unresponsive_partners.discard(neighbor)
        elif self._network.is_neighbor_silent(neighbor):
            self._mark_unresponsive(neighbor)
        elif any(run.partner == neighbor for run in self._runs.values()):
            now = self._environment.now
            self._network.send(neighbor, Probe(NO_RUN_ID, 0))
            self._environment.call_at(now + DECODE_CHECK_INTERVAL_S, self._check_contact, neighbor, now)
            self._review_runs(neighbor)

    def _check_contact(self, partner: int, probe_time: float) -> None:
        if self._contact_times.get(partner, 0.0) < probe_time and not self._network.is_link_usable(partner):
            self._mark_unresponsive(partner)

    def _mark_unresponsive(self, partner: int) -> None:
        self._unresponsive_partners.add(partner)
        self._dispatcher.record_failure(partner)
        self._review_runs(partner)

    def _review_runs(self, partner: int) -> None:
        for run in list(self._runs.values()):
            if run.partner == partner:
                self._review_roles(run)
