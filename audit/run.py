"""The phases of a run: load under faults, SIGKILL and restart, replay without satellites, continuation."""

import asyncio
import json
import math
import os
import signal
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random
from typing import Any

import aiohttp

from audit.client import ACCOUNTS, Client
from audit.cluster import Cluster
from audit.disks import DiskSchedule
from audit.faults import pause_store_quorum, run_schedule
from audit.profiles import Profile
from audit.records import Fault, Record, Sample, Stream
from audit.reference import add_reference_outputs
from audit.sessions import ORDINARY_TOKEN_IDS, Session, create_stream

SAMPLE_INTERVAL_S = 3.0
MIN_OUTAGE_S = 30.0
MAX_OUTAGE_S = 120.0
ADMISSION_TIMEOUT_S = 10.0
CLOSE_TIMEOUT_S = 60.0
PROGRESS_INTERVAL_S = 30.0
DELAY_PROBE_INTERVAL_S = 0.1
REFERENCE_BATCH_SIZE = 600
REPLAY_CONCURRENCY = 48
PREFILL_TOKEN_COUNT = 1500
CONTINUED_STREAM_COUNT = 40
CONTINUATION_TIMEOUT_S = 60.0
ROLLOUT_TIMEOUT_S = 5730.0
"""One orbit of `lumara`."""

Job = Coroutine[Any, Any, Any]


@asynccontextmanager
async def run_in_background(jobs: Iterable[Job]) -> AsyncIterator[list[asyncio.Task[Any]]]:
    """Cancel the jobs on exit. An exception in a job propagates."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(job) for job in jobs]
        yield tasks
        for task in tasks:
            task.cancel()


async def run_concurrently(
    process_stream: Callable[[Stream, int], Job], streams: list[Stream], timeout_s: float
) -> None:
    """Call process_stream(stream, station) for REPLAY_CONCURRENCY streams at a time, until timeout_s."""
    remaining = enumerate(streams)

    async def process_streams() -> None:
        for station, stream in remaining:
            await process_stream(stream, station)

    async with run_in_background(process_streams() for _ in range(REPLAY_CONCURRENCY)) as tasks:
        _, pending = await asyncio.wait(tasks, timeout=timeout_s)
    if pending:
        raise TimeoutError(f"{len(pending)} streams were in progress after timeout_s={timeout_s}")


class AuditRun:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        cluster: Cluster,
        profile: Profile,
        seed: int,
        disk_round_count: int,
    ) -> None:
        """With disk_round_count above 0, the rounds of audit/disks.py replace the fault schedule."""
        self.record = Record(ramp_s=profile.ramp_s)
        self._client = Client(session, [])
        self._cluster = cluster
        self._profile = profile
        self._seed = seed
        self._random = Random(seed)
        self._created_s = time.monotonic()
        self._disk_schedule = (
            DiskSchedule(cluster, self._client, self.record, seed, disk_round_count)
            if disk_round_count
            else None
        )

    async def run_phases(self, session_count: int, restart_overrides: list[str], model: Path | None) -> None:
        record, cluster = self.record, self._cluster
        try:
            await cluster.start_launchers()
            self._print_phase("started")
            status, scenario = await cluster.call_admin("/status"), await cluster.call_admin("/scenario")
            config = json.loads(Path(status["model"], "config.json").read_text())
            record.layer_count, record.top_k = config["num_hidden_layers"], config["num_experts_per_tok"]
            record.eos_token_id, record.has_new_deployment = config["eos_token_id"], bool(restart_overrides)
            record.satellites_per_plane = scenario["constellation"]["satellites_per_plane"]
            self._client.station_urls = status["station_urls"]
            if len(cluster.hosts) > 1:
                cluster.arguments.append(f"--store-id={status['store_id']}")
            if model:
                await cluster.call_admin("/deployments", {"model": str(model)})
            await self._record_sample()
            await self._run_load(session_count)
            self._print_phase("killed")
            cluster.arguments += [f"--set={value}" for value in restart_overrides]
            satellites = [node["name"] for node in status["nodes"] if node["role"] == "satellite"]
            with record.record_errors("the phases after the restart"):
                await self._run_restarted_cluster(satellites, has_rollout=bool(model))
        finally:
            # SIGTERM would first drain a host of several.
            stop_signal = signal.SIGINT if len(cluster.hosts) > 1 else signal.SIGTERM
            record.surviving_pids += await cluster.stop_launchers(stop_signal)
            self._print_phase("stopped")

    def _print_phase(self, name: str) -> None:
        print(f"{name} {time.monotonic() - self._created_s:.0f} s after the command", flush=True)

    async def _run_restarted_cluster(self, satellites: list[str], has_rollout: bool) -> None:
        if self._disk_schedule:
            await self._disk_schedule.damage_stopped_cluster()
        await self._cluster.start_launchers()
        self._print_phase("restarted")
        async with run_in_background(
            [
                self._record_samples(),
                self._measure_client_delay(),
                self._run_step("the reference", self._decode_finished_streams()),
            ]
        ):
            await self._replay_streams(satellites)
            self._print_phase("replayed")
            await self._continue_streams()
            self._print_phase("continued")
            await (self._finish_rollout() if has_rollout else self._record_usage())
        await self._record_sample()

    async def _decode_finished_streams(self) -> None:
        """Use the cores that the cluster leaves idle. A cancellation discards only the current batch."""
        streams = [stream for stream in self.record.streams if stream.is_finished]
        for start in range(0, len(streams), REFERENCE_BATCH_SIZE):
            batch = streams[start : start + REFERENCE_BATCH_SIZE]
            await add_reference_outputs(self.record.model_sources, batch, is_background=True)

    async def _run_load(self, session_count: int) -> None:
        record, profile = self.record, self._profile
        record.started_s = time.monotonic()
        end_s = record.started_s + profile.duration_s
        control, *sessions = (
            Session(self._client, record.streams, index, self._seed, profile.load)
            for index in range(-1, session_count)
        )
        last_turn_s = end_s if profile.finish_timeout_s else math.inf
        jobs = [control.run_control_turns()] + [
            session.run_turns(profile.ramp_s * index / session_count, last_turn_s)
            for index, session in enumerate(sessions)
        ]
        monitors = [self._record_samples(), self._print_progress(), self._measure_client_delay()]
        async with run_in_background(self._run_step("a session", job) for job in jobs) as tasks:
            async with run_in_background(monitors):
                if self._disk_schedule:
                    await self._disk_schedule.run_rounds()
                else:
                    await self._run_faults(end_s)
                if profile.finish_timeout_s:
                    await asyncio.wait(tasks, timeout=profile.finish_timeout_s)
                    record.finish_deadline_s = time.monotonic()
                await self._run_step("a sample", self._record_sample())
            await self._run_step(
                "pause store_quorum", pause_store_quorum(self._cluster, record, self._random)
            )
            record.killed_s = time.monotonic()
            record.surviving_pids += await self._cluster.stop_launchers(signal.SIGKILL)
        record.stopped_s = time.monotonic()

    async def _run_faults(self, end_s: float) -> None:
        """Return at the time end_s, also if the restart of a host has delayed the schedule."""
        with self.record.record_errors("the fault schedule, at the end of the load"):
            async with asyncio.timeout(end_s - time.monotonic()):
                await run_schedule(self._cluster, self.record, self._random, self._profile.schedule)
        await asyncio.sleep(end_s - time.monotonic())

    async def _run_step(self, name: str, job: Job) -> None:
        with self.record.record_errors(name):
            await job

    async def _measure_client_delay(self) -> None:
        while True:
            due_s = time.monotonic() + DELAY_PROBE_INTERVAL_S
            await asyncio.sleep(DELAY_PROBE_INTERVAL_S)
            self.record.max_client_delay_s = max(self.record.max_client_delay_s, time.monotonic() - due_s)

    async def _print_progress(self) -> None:
        record, token_count = self.record, 0
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL_S)
            previous_count, token_count = token_count, sum(item.count_tokens() for item in record.streams)
            rate, sample = (token_count - previous_count) / PROGRESS_INTERVAL_S, record.samples[-1]
            print(
                f"{time.monotonic() - record.started_s:5.0f} s: {rate:.0f} tokens/s, "
                f"{sample.host_cpu_cores or 0:.1f} cores, p99 lateness {sample.lateness_p99_ms or 0:.0f} ms",
                flush=True,
            )

    async def _record_samples(self) -> None:
        while True:
            await self._run_step("a sample", self._record_sample())
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def _record_sample(self) -> None:
        time_s, status = time.monotonic(), await self._cluster.call_admin("/status?summary=true")
        leaders = [n["name"] for n in status["nodes"] if n.get("leader") and n["state"] == "running"]
        stopped_nodes = [node["name"] for node in status["nodes"] if node["state"] != "running"]
        stopped_nodes = [name for name in stopped_nodes if name not in status["dead_satellites"]]
        figures = (status["epoch"], status["migrated_bytes"], status["lateness_p99_ms"])
        samples = self.record.samples
        if not samples or samples[-1].epoch != status["epoch"] or len(samples) % 5 == 0:
            known = {(plan["lane"], plan["epoch"]) for plan in self.record.plans}
            plans = await self._cluster.call_admin("/plans")
            self.record.plans += [plan for plan in plans if (plan["lane"], plan["epoch"]) not in known]
        self.record.model_sources |= {item["system_fingerprint"]: item["source"] for item in status["models"]}
        served = [item["system_fingerprint"] for item in status["models"] if item["lane_count"]]
        load = (os.getloadavg()[0], served, status["host_cpu_cores"])
        samples.append(Sample(time_s, leaders, stopped_nodes, *figures, *load))

    async def _finish_rollout(self) -> None:
        """Wait for the end, start a stream, and read the earlier model's streams again."""
        record, deadline_s = self.record, time.monotonic() + ROLLOUT_TIMEOUT_S
        while (progress := await self._cluster.call_admin("/deployments"))["is_changing_lanes"]:
            if time.monotonic() > deadline_s:
                break
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        record.rollout_state = progress["state"]
        await asyncio.sleep(SAMPLE_INTERVAL_S)
        prompt = self._random.choices(ORDINARY_TOKEN_IDS, k=20)
        record.streams.append(create_stream("after-rollout", 5, False, ACCOUNTS[0], prompt=prompt))
        await self._client.read_stream(record.streams[-1], 0, "retired")
        for station, stream in enumerate(record.streams):
            if stream.fingerprint not in ("", record.streams[-1].fingerprint):
                await self._client.send_request(stream, station, "retired")

    async def _replay_streams(self, satellites: list[str]) -> None:
        """Replay with every satellite isolated, because a lost token would otherwise be computed again.

        Each station has a long prefill in progress when the outage begins.
        """
        record, client, cluster = self.record, self._client, self._cluster
        streams = [stream for stream in record.streams if stream.count_tokens("read")]

        async def replay_stream(stream: Stream, station: int) -> None:
            count, is_finished = stream.count_tokens("read"), stream.is_finished
            await client.read_stream(
                stream, station, "replay", 0, lambda item: not is_finished and item.end_index >= count
            )

        prefills = []
        for station in range(len(client.station_urls)):
            prompt = self._random.choices(ORDINARY_TOKEN_IDS, k=PREFILL_TOKEN_COUNT)
            prefills.append(create_stream(f"prefill-{station}", 100, False, ACCOUNTS[0], prompt=prompt))
        record.streams += prefills
        async with run_in_background(
            client.send_request(s, index, "read") for index, s in enumerate(prefills)
        ):
            deadline_s = time.monotonic() + ADMISSION_TIMEOUT_S
            await asyncio.sleep(2)
            while not any(stream.stream_id for stream in prefills) and time.monotonic() < deadline_s:
                await asyncio.sleep(0.2)
            body = {"action": "isolate", "nodes": satellites, "duration_s": 2 * MAX_OUTAGE_S}
            # A fault reaches the other hosts only with their next poll, so each host gets its own.
            await asyncio.gather(*(cluster.call_admin("/faults", body, host=host) for host in cluster.hosts))
            record.outage = Fault("isolate all satellites", time.monotonic(), 0.0, body)
            await self._run_step("the replay", run_concurrently(replay_stream, streams, MAX_OUTAGE_S))
            await asyncio.sleep(record.outage.start_s + MIN_OUTAGE_S - time.monotonic())
        record.outage.end_s = time.monotonic()
        await cluster.call_admin("/faults", method="DELETE")

    async def _record_usage(self) -> None:
        """Delete each unfinished stream and read its remaining tokens, so that all saved ones are known."""

        async def close_stream(stream: Stream, station: int) -> None:
            while (await self._client.send_request(stream, station, "close")).status not in (200, 404):
                station += 1
                await asyncio.sleep(1)
            await self._client.read_stream(stream, station, "final", stream.count_tokens())

        streams = [stream for stream in self.record.streams if stream.stream_id and not stream.is_finished]
        await run_concurrently(close_stream, streams, CLOSE_TIMEOUT_S)
        self.record.usage = (await self._cluster.call_admin("/usage"))["keys"]

    async def _continue_streams(self) -> None:
        """Wait for one newly generated token of each of the shortest unfinished streams."""
        streams = [
            stream
            for stream in self.record.streams
            if stream.count_tokens("replay")
            and not any(item.finish_reason for item in stream.connections)
            and stream.service_tier != "flex"  # It waits while the other streams use half of the capacity.
        ]
        streams.sort(key=lambda stream: len(stream.prompt_token_ids) + stream.count_tokens("read"))

        async def continue_stream(stream: Stream, station: int) -> None:
            count = stream.count_tokens("read")
            await self._client.read_stream(
                stream, station, "continue", count, lambda item: bool(stream.list_new_tokens(item))
            )

        async with run_in_background(map(continue_stream, streams, range(CONTINUED_STREAM_COUNT))) as tasks:
            if tasks:
                await asyncio.wait(tasks, timeout=CONTINUATION_TIMEOUT_S)
