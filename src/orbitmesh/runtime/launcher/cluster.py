"""The launcher's view of the whole cluster: its time, its faults and its status."""

import contextlib
import hashlib
import json
import math
import secrets
from typing import Any

import numpy as np
from msgspec.structs import replace

from orbitmesh.emulation.faults import Fault, FaultSelection, create_fault_record, split_fault_records
from orbitmesh.errors import UsageError
from orbitmesh.protocol.fleet import FleetRecord
from orbitmesh.protocol.version import PROTOCOL_VERSION
from orbitmesh.runtime.common.plan_history import PlanHistory
from orbitmesh.runtime.common.status import NodeStatus, StatusBuilder
from orbitmesh.runtime.host.api_keys import HostKeys
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import Layout
from orbitmesh.runtime.host.lateness import LatenessHistory, get_percentile_ms
from orbitmesh.runtime.launcher.cpu_meter import CpuUsage, summarize_usages
from orbitmesh.runtime.launcher.local_host import HostReport, LocalHost
from orbitmesh.runtime.launcher.node_programs import NodePrograms
from orbitmesh.runtime.launcher.peers import LOCAL_VERSION, PeerExchange, PeerState, StateRequest


class Cluster:
    def __init__(self, programs: NodePrograms, layout: Layout, local_host: LocalHost, keys: HostKeys) -> None:
        self.keys = keys
        self.create_store_client = programs.store.create_client
        self.deployment = programs.deployment
        self.local_host = local_host
        self.clock = programs.shared.clock
        self.plans = PlanHistory(self.deployment)
        self.exchange = PeerExchange(
            layout,
            self._get_peer_state,
            lambda: programs.store.get_claim().needs_logs,
            self._handle_peer_state,
            self._refuse_host,
            programs.timelines,
        )
        self.peer_states: dict[str, PeerState] = {}
        self.is_prepared = False
        self.fleet_record = FleetRecord()
        """From the store, or until its first read from the running hosts."""
        self.has_read_fleet = False
        self.store_error: str | None = None
        """Why the launcher's last request to the store failed."""
        self.ready_time: float | None = None
        self._programs = programs
        self._layout = layout
        self._launch_id = secrets.token_hex(8)
        self._peer_reports: dict[str, HostReport] = {}
        self._cpu_usages: dict[str, CpuUsage] = {}
        self._lateness = LatenessHistory()
        self._status_builder = StatusBuilder(self.deployment, local_host.faults, self.plans)
        configuration = (
            PROTOCOL_VERSION,  # Releases without a version compare only this digest.
            self.deployment.get_digest(),
            self.deployment.checkpoint.config.name,
            self.deployment.checkpoint.identity.tokenizer_digest,
            json.dumps(self.deployment.checkpoint.tokenizer.get_settings(), sort_keys=True),
            self.deployment.scenario.model_dump_json(),
            programs.ports.store_url,
            layout.hosts,
        )
        self._configuration_digest = hashlib.sha256(repr(configuration).encode()).hexdigest()

    def get_time(self) -> float:
        return max(self.clock.get_time(), self.deployment.scenario.emulation.start_time_s)

    def sample_counters(self) -> None:
        self.local_host.sample_counters()
        self._lateness.update_host(self._launch_id, self._programs.shared.get_lateness_histogram())
        self._lateness.add_sample(self.get_time())

    def get_node_statuses(self) -> dict[int, NodeStatus]:
        return self._merge_statuses(self._get_host_reports())

    def get_station_urls(self) -> dict[int, str]:
        """By station, in order. It omits those of a host that has not answered in this launch."""
        urls = {
            node: url for report in self._peer_reports.values() for node, url in report.station_urls.items()
        }
        return dict(sorted({**urls, **self.local_host.get_station_urls()}.items()))

    def get_status(self, lateness_since: float | None = None, is_summary: bool = False) -> dict[str, Any]:
        """Return the body of GET /status. Lateness covers the time since the cluster was ready by default."""
        reports = self._get_host_reports()
        self._cpu_usages[self._launch_id] = reports[self._layout.local_host.name].cpu_usage
        histogram = self._lateness.get_histogram(
            self.ready_time if lateness_since is None else lateness_since
        )
        return {
            **self._status_builder.create_status(self.get_time(), self._merge_statuses(reports), is_summary),
            "lateness_p99_ms": get_percentile_ms(histogram, 0.99),
            "lateness_p50_ms": get_percentile_ms(histogram, 0.5),
            "event_count": int(histogram.sum()),
            "store_id": self._programs.store.get_store_id() or None,
            "store_error": self.store_error,
            "api_keys_error": self.keys.error or self._find_key_mismatch(),
            "model_errors": [report.model_error for report in reports.values() if report.model_error],
            "starved_hosts": sorted(name for name, report in reports.items() if report.is_starved),
            "station_urls": list(self.get_station_urls().values()),
            "host_cpu_cores": sum(report.cpu_usage.recent_cores for report in reports.values()),
            **summarize_usages(list(self._cpu_usages.values())),
            "protocol_version": PROTOCOL_VERSION,
            "hosts": [
                {"name": host.name, "reachable": host.name in reports, "release": self._get_release(host)}
                for host in self._layout.hosts
            ],
        }

    def set_dead_satellites(self, satellites: frozenset[int]) -> None:
        for node in (satellites - self.local_host.faults.dead_satellites) & self._layout.local_nodes:
            self._status_builder.record_counters(node, self.local_host.get_node_status(node))
        self.local_host.set_dead_satellites(satellites)

    def inject_fault(self, fault: Fault) -> dict[str, Any]:
        """Apply fault here. The other hosts receive it with their next poll."""
        if not self.is_prepared or not self.clock.is_started:
            raise UsageError("the cluster is still starting; wait for its 'ready' line")
        context = self.deployment.context
        is_store_replicated = bool(self._programs.ports.etcd_members)
        record = create_fault_record(
            fault, secrets.token_hex(6), self.get_time(), context, is_store_replicated
        )
        for node in record.nodes:
            if node not in self._layout.node_hosts:
                name = context.nodes.get_name(node)
                raise UsageError(f"node {name!r} has no process with this --store; see `orbitmesh status`")
            if node in self._layout.local_nodes:
                self._status_builder.record_counters(node, self.local_host.get_node_status(node))
        self.local_host.add_fault(record)
        return self._status_builder.describe_fault(record)

    def clear_faults(self, selection: FaultSelection) -> list[dict[str, Any]]:
        """End the selected faults and return them. A fault's other targets continue under its id."""
        records = self.local_host.faults.records.values()
        parts = split_fault_records(records, selection, self.deployment.context.nodes)
        for _, remaining in parts:
            self.local_host.intersect_fault(remaining)
        describe_fault = self._status_builder.describe_fault
        return [describe_fault(replace(selected, end_time=self.get_time())) for selected, _ in parts]

    def _get_release(self, host: Host) -> str | None:
        version = LOCAL_VERSION if host == self._layout.local_host else self.peer_states.get(host.name)
        return version.release if version else None

    def _find_key_mismatch(self) -> str | None:
        names = [name for name, state in self.peer_states.items() if state.api_key_digest != self.keys.digest]
        return f"hosts {names} have other API keys; give every host the same --api-keys" if names else None

    def _get_host_reports(self) -> dict[str, HostReport]:
        reports = {
            host.name: self._peer_reports[host.name]
            for host in self.exchange.peers
            if host.name in self._peer_reports and self.exchange.is_reachable(host)
        }
        return {**reports, self._layout.local_host.name: self.local_host.get_report()}

    def _merge_statuses(self, reports: dict[str, HostReport]) -> dict[int, NodeStatus]:
        return {
            node: reports[host.name].statuses[node] if host.name in reports else NodeStatus("unreachable")
            for node, host in self._layout.node_hosts.items()
        }

    def _get_peer_state(self, request: StateRequest) -> PeerState:
        cleared_ids = self.local_host.cleared_fault_ids
        return PeerState(
            protocol_version=LOCAL_VERSION.protocol_version,
            release=LOCAL_VERSION.release,
            launch_id=self._launch_id,
            configuration_digest=self._configuration_digest,
            api_key_digest=self.keys.digest,
            is_prepared=self.is_prepared,
            faults=[item for key, item in self.local_host.recent_faults.items() if key not in cleared_ids],
            cleared_fault_ids=list(cleared_ids),
            report=self.local_host.get_report() if request.needs_report else None,
            store_claim=self._programs.store.get_claim(includes_logs=request.needs_logs),
            time=self.clock.get_time(),
            fleet_record=self.fleet_record if request.needs_report else FleetRecord(),
        )

    def _refuse_host(self, host: Host, reason: str) -> None:
        """A running cluster outlasts a wrongly started host, which reports the error itself.

        A joining host has the cluster's time while it still waits for the logs that may conflict.
        """
        if not (self.clock.is_started and self._programs.store.get_store_id()):
            raise UsageError(f"host {host.name!r} {reason}")

    def _handle_peer_state(self, host: Host, state: PeerState) -> None:
        if state.configuration_digest != self._configuration_digest:
            self._refuse_host(
                host,
                "runs another scenario, model, tokenizer, chat template, placement, store or cluster file; "
                "start every host with the same options, and with the same name for the model's directory",
            )
            return
        # Hosts that have joined reload their files at different times, which must not separate them.
        has_joined = (
            host.name in self.peer_states and self.peer_states[host.name].launch_id == state.launch_id
        )
        are_both_running = self.clock.is_started and math.isfinite(state.time)
        if state.api_key_digest != self.keys.digest and not (has_joined or are_both_running):
            self._refuse_host(
                host, "has other API keys; set the same ORBITMESH_API_KEY and --api-keys on every host"
            )
            return
        if conflict := self._programs.store.record_peer_claim(host, state.store_claim):
            self._refuse_host(host, conflict)
            return
        # The peer's reading is already in the past, so following it never overtakes the fastest clock.
        self.local_host.advance_time(state.time)
        self.peer_states[host.name] = state
        if not self.has_read_fleet and state.fleet_record.revision > self.fleet_record.revision:
            # A joining host starts its nodes before it can read the store.
            self.fleet_record = state.fleet_record
            self.set_dead_satellites(self.fleet_record.get_state(self.deployment.context.nodes).dead)
        if state.report:
            self._peer_reports[host.name] = state.report
            self._cpu_usages[state.launch_id] = state.report.cpu_usage
            self._lateness.update_host(state.launch_id, np.array(state.report.lateness_counts))
        if self.local_host.has_started_nodes:
            for record in state.faults:
                with contextlib.suppress(UsageError):  # At the limit of active faults; retried at each poll.
                    self.local_host.add_fault(record)
        for fault_id in state.cleared_fault_ids:
            self.local_host.clear_fault(fault_id)
