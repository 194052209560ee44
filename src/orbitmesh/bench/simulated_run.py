"""Runs a workload against a simulation, in virtual time."""

import gc
import math
from collections.abc import Iterator
from contextlib import contextmanager
from random import Random
from typing import cast

import msgspec

from orbitmesh.bench.clients.sessions import REPLAY_TIMEOUT_S, SessionRunner
from orbitmesh.bench.clients.simulated_transport import SimulatedTransport
from orbitmesh.bench.fault_targets import list_exposed_streams, resolve_fault, validate_fault_targets
from orbitmesh.bench.history import FaultRecord, History, Record, RolloutRecord, create_history
from orbitmesh.bench.progress import ProgressCallback
from orbitmesh.bench.public_prefix import add_simulated_prefix
from orbitmesh.bench.recorder import SAMPLE_INTERVAL_S, ClusterRecorder
from orbitmesh.bench.workload import ScheduledFault, ScheduledRollout, Workload
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import Checkpoint, load_checkpoint
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.public_prefixes import PublicPrefix
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.station.node import Station

READY_TIMEOUT_S = 30.0
POLL_INTERVAL_S = 0.1
GC_ALLOCATION_COUNT = 200_000


@contextmanager
def _collect_garbage_rarely() -> Iterator[None]:
    """A collection traverses the timers and packets of all nodes, which reference counting frees anyway."""
    thresholds = gc.get_threshold()
    gc.set_threshold(GC_ALLOCATION_COUNT)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


@_collect_garbage_rarely()
def simulate_workload(
    simulation: Simulation,
    checkpoint: Checkpoint,
    workload: Workload,
    report_progress: ProgressCallback = lambda _time_s, _summary: None,
) -> History:
    """Run workload once the stations can serve. Afterwards no client is connected, and time can go on."""
    scenario = simulation.context.scenario
    validate_fault_targets(workload, scenario)
    _wait_until_ready(simulation)
    if workload.public_system_prompt:
        add_simulated_prefix(simulation, PublicPrefix(workload.create_system_messages()))
    records: list[Record] = []
    transport = SimulatedTransport(simulation)
    recorder = ClusterRecorder(workload, records.append)
    recorder.record_header("simulator", simulation.get_status(), scenario, checkpoint)
    runner = SessionRunner(transport, workload, scenario, checkpoint.tokenizer, records.append)
    runner.start_sessions()
    random = Random(workload.seed)

    def inject_fault(scheduled: ScheduledFault) -> None:
        record = FaultRecord(time_s=transport.get_time(), fault={"action": scheduled.action})
        try:
            status, plans = simulation.get_status(), msgspec.convert(simulation.get_plans(), list[LanePlan])
            fault = resolve_fault(scheduled, scenario, status, random, plans)
            record.exposed_streams = list_exposed_streams(fault, scenario, status)
            record.fault = fault.model_dump(mode="json")
            simulation.inject_fault(fault)
        except UsageError as error:
            record.error = str(error)
        records.append(record)

    def change_rollout(scheduled: ScheduledRollout) -> None:
        record = RolloutRecord(time_s=scheduled.at_s, model=scheduled.model)
        records.append(record)
        try:
            if scheduled.model is None:
                simulation.cancel_rollout()
            else:
                simulation.deploy_model(load_checkpoint(scheduled.model))
        except UsageError as error:
            record.error = str(error)

    for rollout in workload.rollouts:
        if rollout.at_s < workload.duration_s:
            transport.call_at(rollout.at_s, change_rollout, rollout)
    for time_s, scheduled in workload.list_fault_times():
        transport.call_at(time_s, inject_fault, scheduled)
    for second in range(math.ceil(workload.duration_s) + 1):
        time_s = min(float(second), workload.duration_s)
        simulation.run_until(transport.start_time + time_s)
        report_progress(time_s, runner.describe_progress())
        if time_s % SAMPLE_INTERVAL_S == 0 or time_s == workload.duration_s:
            recorder.record_sample(time_s, simulation.get_status())
    runner.stop_clients()
    runner.start_replays()
    while runner.has_pending_replays() and transport.get_time() < workload.duration_s + REPLAY_TIMEOUT_S:
        simulation.run_until(simulation.now + POLL_INTERVAL_S)
    runner.stop_clients()
    recorder.record_footer(workload.duration_s, simulation.get_plans(), simulation.get_status()["models"])
    return create_history(records)


def _wait_until_ready(simulation: Simulation) -> None:
    """Return after READY_TIMEOUT_S at the latest: a station without a satellite in view then refuses."""
    deadline = simulation.now + READY_TIMEOUT_S
    while simulation.now < deadline:
        stations = [
            cast(Station | None, simulation.get_node(node)) for node in simulation.context.nodes.stations
        ]
        if all(station is None or station.can_serve() for station in stations):
            return
        simulation.run_until(simulation.now + POLL_INTERVAL_S)
