"""`orbitmesh up`: prepares one host, starts its nodes and serves the admin API until a signal."""

import asyncio
import logging
import os
import signal
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from orbitmesh import IS_COMPILED
from orbitmesh.controller.bootstrap import create_first_plan_transaction
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.orbit.ground_links import Assignment
from orbitmesh.protocol.lane_records import LAST_EPOCH_KEY
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.common.status import NodeStatus
from orbitmesh.runtime.drivers.satellite_driver import compile_wait_loop
from orbitmesh.runtime.host.api_keys import HostKeys
from orbitmesh.runtime.host.disk_errors import DiskErrors, Result, convert_full_disk_error
from orbitmesh.runtime.host.heap import freeze_heap
from orbitmesh.runtime.host.host_assignment import Layout, create_layout
from orbitmesh.runtime.host.logs import configure_logging
from orbitmesh.runtime.host.model_files import ModelFiles
from orbitmesh.runtime.host.options import LaunchOptions
from orbitmesh.runtime.host.ports import HostPorts
from orbitmesh.runtime.host.shared_memory import SharedMemory, create_shared_cache
from orbitmesh.runtime.host.shared_timelines import SharedTimelines
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.runtime.host.station_processes import StationProcesses
from orbitmesh.runtime.launcher.admin.drains import Drains
from orbitmesh.runtime.launcher.admin.fleet import FleetChanges
from orbitmesh.runtime.launcher.admin.server import serve_admin_api
from orbitmesh.runtime.launcher.capacity import check_disk, check_memory
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.runtime.launcher.host_rollouts import HostRollouts
from orbitmesh.runtime.launcher.local_host import LocalHost
from orbitmesh.runtime.launcher.node_programs import START_POLL_INTERVAL_S, NodePrograms
from orbitmesh.runtime.launcher.store.deployment_change import transfer_operator_records
from orbitmesh.runtime.launcher.store.host_store import REPLACEMENT_ADVICE, HostStore, prepare_store_files
from orbitmesh.scenario.nodes import STORE_COUNT
from orbitmesh.scenario.settings import Scenario
from orbitmesh.store.interface import (
    StoreClient,
    StoreFullError,
    StoreRefusedError,
    StoreUnavailableError,
)
from orbitmesh.store.retries import retry_store_call

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.1
SAMPLE_INTERVAL_S = 1.0
WAIT_WARNING_INTERVAL_S = 15.0
INCOMPLETE_PRELOAD = "incomplete"
"""A Manifest.preloaded_digest that matches no deployment."""
SKIPPED_PRELOAD = "skipped"
"""That of a host that joined running hosts, whose satellites may still lack most of their blocks."""
DEPARTURE_TIMEOUT_S = 5.0
"""Covers the election that follows the stop of a leading etcd member."""
CLEANUP_TIMEOUT_S = 5.0
"""How long a stopping launcher waits for its tasks and threads. A model's download cannot be canceled."""


def run_launcher(scenario: Scenario, options: LaunchOptions) -> None:
    configure_logging("launcher", options.log_level)
    os.umask(0o077)
    state = StateDirectory(options.state_directory)
    store = state.choose_store(options.store, is_single_host=options.cluster_file is None)
    deployment = create_deployment(scenario, load_checkpoint(options.model), options.placement)
    model_files = ModelFiles(deployment.context.catalog, state.get_model_directory())
    deployment = replace(deployment, context=replace(deployment.context, models=model_files))
    if has_foreign_rollout := state.manifest.rollout_deployment not in ("", deployment.get_id()):
        state.manifest.preloaded_digest = INCOMPLETE_PRELOAD
    nodes = deployment.context.nodes
    layout = create_layout(deployment.scenario, deployment.initial_plan, options, store)
    host_indexes = tuple(layout.hosts.index(layout.node_hosts[key]) for key in nodes.satellites)
    station_hosts = {key: layout.hosts.index(layout.node_hosts[key]) for key in nodes.stations}
    context = replace(deployment.context, host_indexes=host_indexes, station_host_indexes=station_hosts)
    deployment = replace(deployment, context=context)
    with convert_full_disk_error(options.state_directory):
        prepare_store_files(layout, options, state)
        ports = HostPorts(nodes, layout, options, state)
        host_store = HostStore(nodes, layout, ports, state, options)
        model_files.switch_store(state.manifest.store_id, host_store.get_claim().store_id)
    check_memory(deployment, layout.local_nodes)
    if state.manifest.preloaded_digest != layout.get_preload_digest(deployment.get_digest()):
        check_disk(deployment, options.state_directory)
    shared = SharedMemory(scenario, nodes.stores.stop)
    deployment.context.contact_plan.add_antenna_cache(partial(create_shared_cache, Assignment))
    deployment.context.contact_plan.lasting_delays.share_with_children()
    keys = HostKeys(options, layout.cluster_key, shared.accounts)
    disk_errors = DiskErrors(options.state_directory)
    timelines = SharedTimelines(sorted(layout.local_nodes.intersection([*nodes.stations, *nodes.workers])))
    stations = StationProcesses(nodes, layout.local_nodes)
    programs = NodePrograms(
        deployment,
        options,
        ports,
        state,
        shared,
        host_store,
        disk_errors,
        timelines,
        stations,
        has_foreign_rollout,
    )
    if not IS_COMPILED:
        logger.warning("running from source, which uses more CPU; install with a C compiler to avoid that")
    compile_wait_loop(deployment)
    freeze_heap()
    local_host = LocalHost(programs)
    try:
        model_files.load_saved_models()
        asyncio.run(Launcher(programs, layout, local_host, keys).run_until_signal())
    finally:
        signal.alarm(0)
        local_host.stop_nodes()


def schedule_forced_exit(local_host: LocalHost) -> None:
    """Stop the nodes and exit after CLEANUP_TIMEOUT_S. The state directory tolerates an exit at any point."""

    def force_exit(*_: object) -> None:
        logger.warning("exiting with tasks that still run %g s after their cancellation", CLEANUP_TIMEOUT_S)
        local_host.stop_nodes()
        os._exit(0)

    signal.signal(signal.SIGALRM, force_exit)
    signal.setitimer(signal.ITIMER_REAL, CLEANUP_TIMEOUT_S)


async def wait_until(
    get_result: Callable[[], Result | None], description: str, get_reason: Callable[[], str] = str
) -> Result:
    """Return the first true result."""
    warning_time = time.monotonic() + WAIT_WARNING_INTERVAL_S
    while not (result := get_result()):
        if time.monotonic() > warning_time:
            logger.warning("still waiting for %s%s", description, get_reason())
            warning_time += WAIT_WARNING_INTERVAL_S
        await asyncio.sleep(POLL_INTERVAL_S)
    return result


class Launcher:
    def __init__(self, programs: NodePrograms, layout: Layout, local_host: LocalHost, keys: HostKeys) -> None:
        self._programs = programs
        self._layout = layout
        self._local_host = local_host
        self._cluster = Cluster(programs, layout, local_host, keys)
        self._is_store_initialized = False
        self._is_store_bootstrapped = False
        self._is_store_usable = False
        self._drained_nodes: frozenset[int] = frozenset()
        """As of the start, which does not wait for them."""

    async def run_until_signal(self) -> None:
        signals: asyncio.Queue[int] = asyncio.Queue()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, signals.put_nowait, signal_number)
        store = self._programs.store.create_client()
        drains = Drains(self._cluster, self._layout, store)
        fleet = FleetChanges(self._cluster, drains, store, self._layout.local_nodes)
        rollouts = HostRollouts(self._cluster, self._programs.state, store, self._layout)
        ports = self._programs.ports
        api_key = self._cluster.keys.dashboard_key
        delay_refusal = self._cluster.exchange.delay_refusal
        coroutines = [
            self._local_host.send_commands(),
            self._local_host.watch_supervisor(),
            self._cluster.exchange.exchange_states(
                self._programs.store.create_report_route, rollouts.exchange.create_route
            ),
            serve_admin_api(
                self._cluster, drains, fleet, rollouts, socket.create_server(ports.admin_address), api_key
            ),
            delay_refusal(self._start_cluster(drains, rollouts)),
            self._follow_store(store, fleet),
            fleet.follow_record(),
            rollouts.follow_record(),
            self._cluster.keys.watch_file(),
            self._sample_counters(),
            self._programs.store.maintain_store(),
            delay_refusal(
                self._programs.disk_errors.watch_errors(lambda: self._cluster.ready_time is not None)
            ),
        ]
        usage_errors: list[Exception] = []
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(coroutine) for coroutine in coroutines]
                await self._wait_for_shutdown(signals, drains, store)
                logger.info("stopping")
                schedule_forced_exit(self._local_host)
                for task in tasks:
                    task.cancel()
        except* UsageError as errors:
            # Before Python 3.11.4, an exception that is raised here is wrapped in a new group.
            usage_errors += errors.exceptions
        if usage_errors:
            error = usage_errors[0]
            while isinstance(error, ExceptionGroup):  # A task may have a task group of its own.
                error = error.exceptions[0]
            raise error from None

    async def _wait_for_shutdown(
        self, signals: asyncio.Queue[int], drains: Drains, store: StoreClient
    ) -> None:
        """SIGTERM first drains a host whose cluster continues, until any further signal."""
        exchange, signal_number = self._cluster.exchange, await signals.get()

        def has_peers() -> bool:
            return any(map(exchange.is_reachable, exchange.peers))

        async def wait_for_loss_of_peers() -> None:
            """A host counts as reachable for some seconds after its stop."""
            while has_peers():
                await asyncio.sleep(POLL_INTERVAL_S)
            logger.warning("stopping without a complete drain: no other host is reachable")

        if signal_number == signal.SIGTERM and self._cluster.ready_time is not None and has_peers():
            coroutines = (self._leave_cluster(drains, store), signals.get(), wait_for_loss_of_peers())
            tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()

    async def _leave_cluster(self, drains: Drains, store: StoreClient) -> None:
        """Drain this host, and then witness a write that its etcd member has missed.

        Its disk then proves that the others went on, and starts no older history beside empty directories.
        """
        deployment, pids = self._cluster.deployment, self._programs.shared.pids
        await drains.drain_local_host()
        members = self._layout.local_nodes.intersection(self._programs.ports.etcd_members)
        statuses = self._cluster.get_node_statuses()
        others = [
            node for node in self._programs.ports.etcd_members.keys() - members if statuses[node].is_ready
        ]
        if not members or 2 * len(others) < STORE_COUNT:
            return
        self._local_host.stop_stores()
        with suppress(TimeoutError, StoreUnavailableError):  # The others may be stopping too.
            async with asyncio.timeout(DEPARTURE_TIMEOUT_S):
                await wait_until(lambda: not any(pids[node] for node in members), "the members to stop")
                await retry_store_call(partial(store.execute, deployment.create_bootstrap_transactions()))

    async def _wait_for_prepared_hosts(self) -> None:
        cluster = self._cluster

        def list_awaited_hosts() -> list[str]:
            states, names = cluster.peer_states, [host.name for host in cluster.exchange.peers]
            return [name for name in names if not (name in states and states[name].is_prepared)]

        await wait_until(
            lambda: cluster.clock.is_started or not list_awaited_hosts(),
            "the nodes of the hosts",
            lambda: f" {list_awaited_hosts()}; {REPLACEMENT_ADVICE}",
        )

    async def _wait_for_store(self) -> None:
        await wait_until(
            lambda: self._is_store_usable,
            f"the store at {self._programs.ports.store_url}",
            lambda: f": {self._cluster.store_error or 'no reply'}",
        )

    async def _start_cluster(self, drains: Drains, rollouts: HostRollouts) -> None:
        cluster, state, store = self._cluster, self._programs.state, self._programs.store
        clock = cluster.clock
        chosen = await wait_until(store.choose_store, "the hosts", store.describe_missing_hosts)
        with convert_full_disk_error(state.path):
            await store.open_store(chosen)
        is_rejoining = clock.is_started
        digest = self._layout.get_preload_digest(cluster.deployment.get_digest())
        should_wipe = state.manifest.store_id not in ("", store.get_store_id())  # It had other plans.
        should_wipe |= not is_rejoining and state.manifest.preloaded_digest == SKIPPED_PRELOAD
        if should_wipe or state.manifest.preloaded_digest not in ("", digest):
            state.manifest.preloaded_digest = INCOMPLETE_PRELOAD
            self._save_manifest()
        if should_preload := not is_rejoining and state.manifest.preloaded_digest != digest:
            # The store names the lanes' models. A start that fails there must also keep the earlier weights.
            self._local_host.start_stores()
            await self._wait_for_store()
            await rollouts.prepare_preload()
        if should_wipe:
            for satellite in self._layout.local_nodes.intersection(
                cluster.deployment.context.nodes.satellites
            ):
                await asyncio.to_thread(self._programs.wipe_disk, satellite)
        self._local_host.start_nodes(should_preload)
        await wait_until(self._local_host.have_nodes_prepared, "the node processes")
        await self._wait_for_store()
        is_preloaded = should_preload or state.manifest.preloaded_digest == digest
        state.manifest.preloaded_digest = digest if is_preloaded else SKIPPED_PRELOAD
        state.manifest.store = self._layout.store
        if state.manifest.rollout_deployment != cluster.plans.keys.deployment:
            state.manifest.rollout_deployment = ""
        with convert_full_disk_error(state.path):
            store.save_store_id()
        cluster.is_prepared = True
        await self._wait_for_prepared_hosts()
        with convert_full_disk_error(state.path):
            store.complete_start()
        start_delay_s = 2 * START_POLL_INTERVAL_S / clock.time_scale
        self._local_host.advance_time(cluster.deployment.scenario.emulation.start_time_s - start_delay_s)
        self._drained_nodes = await drains.restore_local_host()
        await wait_until(self._are_nodes_ready, "the stations to be able to serve", self._get_unready_reason)
        cluster.ready_time, self._programs.shared.is_ready[0] = cluster.get_time(), True
        cluster.sample_counters()
        if is_rejoining or (not should_preload and rollouts.has_missed_rollout()):
            await self._wait_for_blocks()
        address, port = self._programs.ports.admin_address
        stations, uncovered = cluster.deployment.context.nodes.stations, self._find_uncovered_stations()
        for station in sorted(uncovered):
            logger.warning(
                "%s (%s) has no satellite in view, so other stations generate its streams",
                self._programs.get_name(station),
                cluster.deployment.scenario.ground.stations[stations.index(station)].name,
            )
        api_description = "no API until a host with a station returns"
        if urls := cluster.get_station_urls():
            api_description = f"API at {urls[min(urls, key=uncovered.__contains__)]}/v1"
        node_count = len(self._layout.node_hosts) - len(cluster.deployment.context.nodes.subprocesses)
        print(
            f"ready: {node_count} nodes, {api_description}, dashboard at http://{address}:{port}/",
            flush=True,
        )

    async def _wait_for_blocks(self) -> None:
        """The host already relays and serves, but its satellites cannot yet replace those of another host.

        Each satellite must be complete only once, because later plans assign further blocks.
        """
        nodes = self._cluster.deployment.context.nodes
        awaited = set(self._layout.local_nodes.intersection(nodes.satellites))

        def have_satellites_fetched() -> bool:
            models: dict[int, set[str]] = {}
            for record in self._cluster.plans.records.values():
                for satellite in awaited.intersection(record.plan.satellite_blocks):
                    models.setdefault(satellite, set()).update(plan.model for plan in record.live_plans)
            awaited.intersection_update([node for node in models if self._is_fetching(node, models[node])])
            return not awaited

        await wait_until(
            have_satellites_fetched,
            "the satellites to fetch their blocks",
            lambda: f": {len(awaited)} remain, such as {nodes.get_name(min(awaited))}",
        )

    def _is_fetching(self, satellite: int, models: set[str]) -> bool:
        """A satellite without a plan of models lacks no block yet.

        It cannot fetch if a fault stops it, or if this host has failed to load one of models.
        """
        library = self._cluster.deployment.context.models
        if self._local_host.model_error and not all(map(library.has_model, models)):
            return False
        faults, details = self._local_host.faults, self._local_host.get_node_status(satellite).report.details
        link_faults = faults.get_link_faults(satellite)
        if (
            faults.get_node_state(satellite) != "running"
            or link_faults.is_isolated
            or link_faults.are_all_links_cut
        ):
            return False
        return (
            not details.get("epochs") or bool(details["incomplete_epochs"]) or details["model"] not in models
        )

    def _save_manifest(self) -> None:
        with convert_full_disk_error(self._programs.options.state_directory):
            self._programs.state.save_manifest()

    def _are_nodes_ready(self) -> bool:
        return self._cluster.plans.get_latest_epoch() > 0 and not self._find_awaited_nodes()

    def _find_uncovered_stations(self) -> set[int]:
        """A satellite of an unreachable host covers no station."""
        context, layout = self._cluster.deployment.context, self._layout
        hosts = {layout.local_host, *filter(self._cluster.exchange.is_reachable, layout.hosts)}
        links = context.contact_plan.get_ground_links(self._cluster.get_time())
        covered = (station for station, satellite, _ in links if layout.node_hosts[satellite] in hosts)
        return set(context.nodes.stations).difference(covered)

    def _find_awaited_nodes(self) -> dict[int, NodeStatus]:
        """Omit nodes under a fault or on a lost host, and stations without coverage unless all lack it."""
        uncovered = self._find_uncovered_stations()
        if uncovered.issuperset(self._cluster.deployment.context.nodes.stations):
            uncovered.clear()
        omitted = uncovered.union(self._drained_nodes, self._cluster.deployment.context.nodes.workers)
        return {
            node: status
            for node, status in self._cluster.get_node_statuses().items()
            if status.state == "starting"
            or (status.state in ("running", "unresponsive") and not status.is_ready and node not in omitted)
        }

    def _get_unready_reason(self) -> str:
        for node, status in self._find_awaited_nodes().items():
            details = status.report.details
            if reason := details.get("unavailable_reason") or details.get("waiting_reason"):
                return f": at {self._cluster.deployment.context.nodes.get_name(node)}, {reason}"
        return ""

    async def _follow_store(self, store: StoreClient, fleet: FleetChanges) -> None:
        """Bootstrap the store, then record the plans that controllers commit to it."""
        await wait_until(lambda: self._local_host.has_started_nodes, "the start of the nodes")
        plans = self._cluster.plans
        try:
            while True:
                try:
                    if not self._is_store_bootstrapped:
                        await self._bootstrap_store(store, fleet)
                    if plans.is_stale((await store.execute([plans.create_revision_transaction()]))[0]):
                        plans.add_plans((await store.execute([plans.create_read_transaction()]))[0])
                    self._cluster.store_error = None
                except StoreUnavailableError as error:
                    self._report_store_error(error)
                await asyncio.sleep(
                    POLL_INTERVAL_S if self._cluster.ready_time is None else SAMPLE_INTERVAL_S
                )
        finally:
            await store.close()

    async def _bootstrap_store(self, store: StoreClient, fleet: FleetChanges) -> None:
        if not self._is_store_initialized:
            await self._programs.store.ensure_initialized(store, self._cluster.deployment)
            self._is_store_initialized = True
        await fleet.read_state()
        await transfer_operator_records(store, self._cluster.deployment, self._programs.state.path)
        await store.execute(self._cluster.deployment.create_bootstrap_transactions())
        if not (deployment := self._cluster.deployment).context.nodes.controllers:
            (counter,) = await store.execute([Transaction(read_prefixes=(LAST_EPOCH_KEY,))])
            keys = self._cluster.plans.keys
            await store.execute(
                [create_first_plan_transaction(deployment.initial_plan, keys, counter.values)]
            )
        self._is_store_bootstrapped = self._is_store_usable = True

    def _report_store_error(self, error: StoreUnavailableError) -> None:
        if isinstance(error, StoreFullError) and self._is_store_initialized:
            self._is_store_usable = True  # Only running stations can delete the streams that fill it.
        if isinstance(error, StoreRefusedError) and not isinstance(error, StoreFullError):
            if not self._is_store_usable:
                raise UsageError(f"--store is {self._layout.store}: {error}") from error
            if str(error) != self._cluster.store_error:
                logger.error("%s", error)
        self._cluster.store_error = str(error)

    async def _sample_counters(self) -> None:
        while True:
            self._cluster.sample_counters()
            await asyncio.sleep(SAMPLE_INTERVAL_S)
