"""The phases of a run: load under faults, SIGKILL and restart, replay without satellites, continuation."""

import asyncio
import json
import os
import signal
import time
from collections.abc import AsyncIterator, Coroutine, Iterable
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random
from typing import Any

import aiohttp

from audit.client import Client
from audit.cluster import Cluster, add_reference_output
from audit.disks import DiskSchedule
from audit.faults import inject_fault, pause_store_quorum, run_schedule
from audit.records import Record, Sample, Stream
from audit.sessions import ORDINARY_TOKEN_IDS, Session, create_stream

RAMP_S = 30.0
SAMPLE_INTERVAL_S = 3.0
OUTAGE_S = 30.0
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


class AuditRun:
    def __init__(
        self, session: aiohttp.ClientSession, cluster: Cluster, seed: int, disk_round_count: int
    ) -> None:
        """With disk_round_count above 0, the rounds of audit/disks.py replace the fault schedule."""
        self.record = Record()
        self._client = Client(session, [])
        self._cluster = cluster
        self._seed = seed
        self._random = Random(seed)
        self._disk_schedule = (
            DiskSchedule(cluster, self._client, self.record, seed, disk_round_count)
            if disk_round_count
            else None
        )

    async def run_phases(self, session_count: int, restart_overrides: list[str], model: Path | None) -> None:
        record, cluster = self.record, self._cluster
        try:
            await cluster.start_launcher()
            status, scenario = await cluster.call_admin("/status"), await cluster.call_admin("/scenario")
            config = json.loads(Path(status["model"], "config.json").read_text())
            record.layer_count, record.top_k = config["num_hidden_layers"], config["num_experts_per_tok"]
            record.eos_token_id, record.has_new_deployment = config["eos_token_id"], bool(restart_overrides)
            record.satellites_per_plane = scenario["constellation"]["satellites_per_plane"]
            self._client.station_urls = status["station_urls"]
            if model:
                await cluster.call_admin("/deployments", {"model": str(model)})
            await self._run_load(session_count)
            if self._disk_schedule:
                await self._disk_schedule.damage_stopped_cluster()
            cluster.arguments += [f"--set={value}" for value in restart_overrides]
            await cluster.start_launcher()
            print(f"restarted in {time.monotonic() - record.killed_s:.0f} s", flush=True)
            satellites = [node["name"] for node in status["nodes"] if node["role"] == "satellite"]
            async with run_in_background([self._record_samples()]):
                await self._replay_streams(satellites)
                await self._continue_streams()
                if model:
                    await self._finish_rollout()
            await self._record_sample()
        finally:
            record.surviving_pids += await cluster.stop_launcher(signal.SIGTERM)
        for fingerprint, source in record.model_sources.items():
            await add_reference_output(
                source, [item for item in record.streams if item.fingerprint == fingerprint]
            )

    async def _run_load(self, session_count: int) -> None:
        record = self.record
        record.started_s = time.monotonic()
        control, *sessions = (
            Session(self._client, record.streams, index, self._seed) for index in range(-1, session_count)
        )
        jobs = [session.run_turns(RAMP_S * index / session_count) for index, session in enumerate(sessions)]
        async with run_in_background([control.run_control_turns(), *jobs]):
            async with run_in_background([self._record_samples()]):
                if self._disk_schedule:
                    await self._disk_schedule.run_rounds()
                else:
                    await run_schedule(self._cluster, record, self._random)
                await pause_store_quorum(self._cluster, record, self._random)
            await self._record_sample()
            record.killed_s = time.monotonic()
            record.surviving_pids += await self._cluster.stop_launcher(signal.SIGKILL)

    async def _record_samples(self) -> None:
        while True:
            await self._record_sample()
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def _record_sample(self) -> None:
        time_s, status = time.monotonic(), await self._cluster.call_admin("/status")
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
        samples.append(Sample(time_s, leaders, stopped_nodes, *figures, os.getloadavg()[0], served))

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
        record.streams.append(create_stream("after-rollout", 5, False, prompt=prompt))
        await self._client.read_stream(record.streams[-1], 0, "retired")
        for station, stream in enumerate(record.streams):
            if stream.fingerprint not in ("", record.streams[-1].fingerprint):
                await self._client.send_request(stream, station, "retired")

    async def _replay_streams(self, satellites: list[str]) -> None:
        """Replay with every satellite isolated, because a lost token would otherwise be computed again.

        Each station has a long prefill in progress when the outage begins.
        """
        record, client = self.record, self._client
        streams = [stream for stream in record.streams if stream.count_tokens("read")]
        semaphore = asyncio.Semaphore(REPLAY_CONCURRENCY)

        async def replay_stream(stream: Stream, station: int) -> None:
            count = stream.count_tokens("read")
            is_finished = any(connection.ending == "done" for connection in stream.connections)
            async with semaphore:
                await client.read_stream(
                    stream, station, "replay", 0, lambda item: not is_finished and item.end_index >= count
                )

        prefills = []
        for station in range(len(client.station_urls)):
            prompt = self._random.choices(ORDINARY_TOKEN_IDS, k=PREFILL_TOKEN_COUNT)
            record.streams.append(create_stream(f"prefill-{station}", 100, False, prompt=prompt))
            prefills.append(client.send_request(record.streams[-1], station, "read"))
        async with run_in_background(prefills):
            await asyncio.sleep(2)
            body = {"action": "isolate", "nodes": satellites, "duration_s": OUTAGE_S}
            record.outage = await inject_fault(self._cluster, "isolate all satellites", body)
            async with run_in_background(map(replay_stream, streams, range(len(streams)))):
                await asyncio.sleep(record.outage.end_s - time.monotonic())

    async def _continue_streams(self) -> None:
        """Wait for one newly generated token of each of the shortest unfinished streams."""
        streams = [
            stream
            for stream in self.record.streams
            if stream.count_tokens("replay") and not any(item.finish_reason for item in stream.connections)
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
