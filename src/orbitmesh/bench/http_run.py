"""Runs a workload against a cluster of real processes, and writes the history as it goes."""

import asyncio
import gc
import logging
import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
import numpy as np

from orbitmesh.bench.clients.admin import AdminClient
from orbitmesh.bench.clients.http_transport import HttpTransport
from orbitmesh.bench.clients.sessions import REPLAY_TIMEOUT_S, SessionRunner
from orbitmesh.bench.fault_targets import list_exposed_streams, resolve_fault, validate_fault_targets
from orbitmesh.bench.gaps import compute_percentile
from orbitmesh.bench.history import FaultRecord, Record, RolloutRecord, encode_record
from orbitmesh.bench.progress import ProgressCallback
from orbitmesh.bench.public_prefix import publish_system_prompt
from orbitmesh.bench.recorder import SAMPLE_INTERVAL_S, ClusterRecorder, SampledStatus
from orbitmesh.bench.workload import Workload
from orbitmesh.client.http_stations import create_http_session
from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.hub import resolve_source
from orbitmesh.model.checkpoint.loading import Checkpoint, load_checkpoint
from orbitmesh.placement.plan import LanePlan
from orbitmesh.runtime.host.ports import raise_descriptor_limit
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario

logger = logging.getLogger(__name__)

SAMPLES_PER_MEMORY_SAMPLE = 12
"""Reading the proportional set size walks the page tables of every process."""
TICK_INTERVAL_S = 0.25


@contextmanager
def suspend_full_collections() -> Iterator[None]:
    """A full garbage collection delays timestamps by up to 250 ms; see journal/measurement.md."""
    thresholds = gc.get_threshold()
    gc.set_threshold(thresholds[0], thresholds[1], 2**31 - 1)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


def run_http_workload(
    admin_url: str,
    workload: Workload,
    history_path: Path,
    report_progress: ProgressCallback,
    api_key: str | None = None,
    model: str | None = None,
    api_keys: Sequence[str] = (),
) -> None:
    """Run workload. model replaces the directory that the cluster reports, which may be on another host.

    api_keys replace api_key, and number at least workload.api_key_count.
    """
    raise_descriptor_limit(workload.sessions)

    async def run(add_record: Callable[[Record], Any]) -> None:
        async with create_http_session(api_key) as session:
            admin = AdminClient(session, admin_url)
            scenario = Scenario.model_validate(await admin.request_json("/scenario"))
            validate_fault_targets(workload, scenario)
            checkpoint = load_checkpoint(model or (await admin.request_json("/status"))["model"])
            async with publish_system_prompt(session, admin_url, workload, scenario):
                status = await admin.request_json("/status")
                run = HttpRun(session, admin, status, scenario, checkpoint, workload, add_record, api_keys)
                await run.run_workload(report_progress)

    with history_path.open("wb") as file, suspend_full_collections():
        asyncio.run(run(lambda record: file.write(encode_record(record))))


class HttpRun:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        admin: AdminClient,
        status: dict[str, Any],
        scenario: Scenario,
        checkpoint: Checkpoint,
        workload: Workload,
        add_record: Callable[[Record], None],
        api_keys: Sequence[str],
    ) -> None:
        self._admin = admin
        self._workload = workload
        self._add_record = add_record
        self._orbit_time_s = status["time"]
        self._scenario = scenario
        nodes = NodeDirectory(scenario)
        self._transport = HttpTransport(
            session, status["station_urls"], scenario.emulation.time_scale, nodes, api_keys
        )
        self._runner = SessionRunner(self._transport, workload, scenario, checkpoint.tokenizer, add_record)
        self._recorder = ClusterRecorder(workload, add_record)
        self._recorder.record_header("processes", status, scenario, checkpoint)

    async def run_workload(self, report_progress: ProgressCallback) -> None:
        transport, runner, workload = self._transport, self._runner, self._workload
        runner.start_sessions()
        jobs = (self._sample_status(), self._inject_faults(), self._change_rollouts())
        tasks = list(map(asyncio.create_task, jobs))
        try:
            client_lateness_ms = await self._wait_for_end(report_progress)
        finally:
            runner.stop_clients()
            for task in tasks:
                task.cancel()
        ended_s = transport.get_time()
        since = self._orbit_time_s + workload.warmup_s
        # Without these two responses there is no footer, and the history cannot be verified.
        status = await self._admin.get_with_retries(f"/status?memory=true&lateness_since={since:f}")
        self._recorder.record_sample(ended_s, status)
        runner.start_replays()
        deadline_s = transport.get_time() + REPLAY_TIMEOUT_S
        while runner.has_pending_replays() and transport.get_time() < deadline_s:
            await asyncio.sleep(TICK_INTERVAL_S)
        runner.stop_clients()
        plans = await self._admin.get_with_retries("/plans")
        self._recorder.record_footer(
            ended_s, plans, status["models"], status["lateness_p99_ms"], client_lateness_ms
        )

    async def _wait_for_end(self, report_progress: ProgressCallback) -> float | None:
        """Return the p99 lateness of this process's own timers, which bounds the error of its timestamps."""
        transport, duration_s = self._transport, self._workload.duration_s
        lateness_ms = []
        while (now := transport.get_time()) < duration_s:
            report_progress(now, self._runner.describe_progress())
            deadline_s = min(duration_s, now + TICK_INTERVAL_S)
            await transport.sleep_until(deadline_s)
            lateness_ms.append(1000 * (transport.get_time() - deadline_s))
        return compute_percentile(np.array(lateness_ms), 99)

    async def _sample_status(self) -> None:
        for index in range(math.ceil(self._workload.duration_s / SAMPLE_INTERVAL_S)):
            await self._transport.sleep_until(index * SAMPLE_INTERVAL_S)
            path = "/status" if index % SAMPLES_PER_MEMORY_SAMPLE else "/status?memory=true"
            try:
                status = await self._admin.request_json(path, result_type=SampledStatus)
                self._recorder.record_sample(status["time"] - self._orbit_time_s, status)
            except UsageError as error:
                logger.warning("status sample %d is missing: %s", index, error)

    async def _change_rollouts(self) -> None:
        for scheduled in sorted(self._workload.rollouts, key=lambda rollout: rollout.at_s):
            await self._transport.sleep_until(scheduled.at_s)
            record = RolloutRecord(time_s=self._transport.get_time(), model=scheduled.model)
            try:
                if scheduled.model is None:
                    await self._admin.request_json("/deployments", method="DELETE")
                else:
                    await self._admin.request_json("/deployments", {"model": resolve_source(scheduled.model)})
            except UsageError as error:
                record.error = str(error)
            self._add_record(record)

    async def _inject_faults(self) -> None:
        random = Random(self._workload.seed)
        for time_s, scheduled in self._workload.list_fault_times():
            await self._transport.sleep_until(time_s)
            record = FaultRecord(time_s=time_s, fault={"action": scheduled.action})
            try:
                plans = []
                if scheduled.select == "region":
                    plans = await self._admin.request_json("/plans", result_type=list[LanePlan])
                status = await self._admin.request_json("/status")
                fault = resolve_fault(scheduled, self._scenario, status, random, plans)
                record.exposed_streams = list_exposed_streams(fault, self._scenario, status)
                record.time_s, record.fault = self._transport.get_time(), fault.model_dump(mode="json")
                await self._admin.request_json("/faults", record.fault)
            except UsageError as error:
                record.error = str(error)
            self._add_record(record)
