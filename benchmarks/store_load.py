"""Loads a three-member etcd with the stream code of 48 station processes, and prints latency and memory.

    python -m benchmarks.store_load [--token-rate 6000] [--duration-s 7200] [--retention-s 3600] [--preload]

The stations create, save, settle and sweep streams of the lengths of `chat`, at Zipf rates. Their generators
are timers. Like those of `lumara-10x`, they have the commit policy of stations with workers, broadcast their
claims and pace their garbage collections.

A latency is the time from a token's generation until it is sent, less the emulated round trip.
`heap MB` is the largest anonymous memory of a member; the file of `data MB` is mapped in addition.
The exit status is 1 if a stream fails, the usage is not exact, or the p99 latency exceeds MAX_LATENCY_MS.
"""

import argparse
import asyncio
import logging
import math
import multiprocessing
import socket
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, suppress
from datetime import date
from functools import partial
from pathlib import Path
from random import Random

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.load_meter import print_row
from orbitmesh.protocol.codec import decode_message, encode_message
from orbitmesh.protocol.message import MessageBatch
from orbitmesh.protocol.streams import StreamRequest, Token, TraceEntry
from orbitmesh.protocol.transactions import STORE_TIMEOUT_S, Transaction
from orbitmesh.routing.ground_batches import GroundBatches
from orbitmesh.runtime.host.collection_pacer import pace_collections
from orbitmesh.runtime.host.heap import freeze_heap
from orbitmesh.runtime.launcher.admin.usage_report import create_usage_report
from orbitmesh.station.streams.entries import StreamEntries
from orbitmesh.station.streams.records import SavedToken, StreamRecord, encode_struct, get_idempotency_key
from orbitmesh.station.streams.usage_records import PendingUsage, TokenUsage
from orbitmesh.store.client import create_store_client
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.store.retries import retry_store_call
from orbitmesh.store.witness import Witness
from tests.support.store_processes import EtcdCluster
from tests.support.stream_cluster import FakeStation, StreamCluster

MAX_LATENCY_MS = 50
ONE_WAY_DELAY_S = 0.025
GAP_S = 0.54
RAMP_S = 10
MEAN_REPLY_LENGTH = 215
MAX_DATAGRAM_BYTES = 65_000
TRACE_SHARE = 0.01
TRACE = tuple(
    TraceEntry(layer, block, 0, 1) for layer in range(32) for block in ("attention", *["expert-0"] * 2)
)


def draw_request(random):
    length = random.lognormvariate(math.log(MEAN_REPLY_LENGTH) - 0.9**2 / 2, 0.9)
    return StreamRequest(
        prompt_token_ids=tuple(random.choices(range(32_000), k=250)),
        max_tokens=min(1800, math.ceil(length)),
        return_trace=random.random() < TRACE_SHARE,
        idempotency_key=random.randbytes(16).hex(),
    )


def draw_token(random, request, number):
    trace = TRACE if request.return_trace else None
    return Token(number, random.randrange(97, 123), 1, random.randbytes(16).hex(), trace)


class RealTimeCluster(StreamCluster):
    now = property(lambda _: time.time() - 1.8e9, lambda *_: None)

    def call_later(self, delay_s, callback, *arguments):
        asyncio.get_running_loop().call_later(delay_s, callback, *arguments)


class Session:
    """The client and the generator of one stream after another."""

    progress_count = 0

    def __init__(self, station):
        self._station = station
        self._timer = None
        self._generation_times = []

    def start_stream(self):
        if not self._station.is_stopping:
            request = draw_request(self._station.random)
            self._station.sessions[request.idempotency_key] = self
            self._generation_times = []
            self._station.streams.create_stream(request, self)

    def start_generation(self, request, listener):
        loop = asyncio.get_running_loop()

        def generate_token():
            if (number := len(self._generation_times)) < request.max_tokens and not self._station.is_stopping:
                self._timer = loop.call_later(
                    GAP_S * self._station.random.uniform(0.98, 1.02), generate_token
                )
                self._generation_times.append(time.monotonic())
                listener.handle_generated(draw_token(self._station.random, request, number))

        loop.call_soon(listener.handle_admitted)
        self._timer = loop.call_later(GAP_S, generate_token)
        return self

    def stop(self):
        self._timer.cancel()

    def handle_token(self, token, *_):
        latency_s = time.monotonic() - self._generation_times[token.sequence_number] - 2 * ONE_WAY_DELAY_S
        self._station.latencies_ms.append(1000 * latency_s)

    def handle_finish(self, *_):
        asyncio.get_running_loop().call_soon(self.start_stream)

    def handle_error(self, _):
        self._station.counts["errors"] += 1
        asyncio.get_running_loop().call_later(GAP_S, self.start_stream)

    def ignore_event(self, *_):
        pass

    confirm_saved = handle_start = handle_replay_end = ignore_event


class LoadStation(FakeStation):
    def __init__(self, options, node_id, store, inboxes):
        """inboxes has a pair of a receiving and a sending socket for each station."""
        self._store, self._tasks, self._inboxes = store, set(), inboxes
        self._batches = GroundBatches(self, len(inboxes) - 1)
        self.sessions, self.latencies_ms, self.counts, self.is_stopping = {}, [], Counter(), False
        cluster = RealTimeCluster(1000 * options.seed + node_id, options.retention_s)
        cluster.workers = (len(inboxes),)
        super().__init__(cluster, node_id)
        asyncio.get_running_loop().add_reader(inboxes[node_id][0], self._receive_datagram)

    def send_to_stations(self, message):
        payload = encode_message(message)
        for node_id in range(len(self._inboxes)):
            if node_id != self.node_id:
                self._batches.send_payload(node_id, payload, may_wait=True)

    def send_terrestrial(self, node_id, payload):
        with suppress(BlockingIOError):
            self._inboxes[node_id][1].send(self.node_id.to_bytes(2) + payload)

    def _receive_datagram(self):
        data = self._inboxes[self.node_id][0].recv(MAX_DATAGRAM_BYTES)
        batch = decode_message(data[2:])
        for message in map(decode_message, batch.payloads) if isinstance(batch, MessageBatch) else [batch]:
            self._message_handlers[type(message)](int.from_bytes(data[:2]), message)

    def start_generation(self, stream_id, request, generated_token_ids, listener):
        return self.sessions.pop(request.idempotency_key).start_generation(request, listener)

    def request_store(self, transactions, callback):
        self.counts.update(requests=1, transactions=len(transactions))
        self._tasks.add(task := asyncio.create_task(self._execute_request(transactions, callback)))
        task.add_done_callback(self._tasks.discard)

    async def _execute_request(self, transactions, callback):
        await asyncio.sleep(ONE_WAY_DELAY_S)
        try:
            async with asyncio.timeout(STORE_TIMEOUT_S):
                results = await self._store.execute(transactions)
        except (StoreUnavailableError, TimeoutError):
            results = None
        await asyncio.sleep(ONE_WAY_DELAY_S)
        callback(results)


def encode_finished_stream(random, active_until):
    """Return the entries that a station leaves of a finished and settled stream."""
    request, entries = draw_request(random), StreamEntries(random.randbytes(16).hex())
    record = StreamRecord(model_digest="model", tokenizer_digest="tokenizer", request=request)
    tokens = [
        SavedToken(draw_token(random, request, number), "a", None, "", 2)
        for number in range(request.max_tokens)
    ]
    tokens[-1] = replace(tokens[-1], finish_reason="length")
    usage = PendingUsage("default", active_until, TokenUsage())
    writes = entries.build_create(record, {}, active_until).writes
    writes |= entries.build_claim(get_idempotency_key(request), {}, b"", active_until).writes
    writes |= entries.build_append([], entries.encode_tokens(tokens), True, usage, None).writes
    del writes[entries.claim_key], writes[entries.pending_usage_key]
    return writes | {entries.counted_usage_key: encode_struct(entries.counted_usage_key, usage.usage)}


async def preload_streams(options, node_id, etcd):
    """Write a station's share of one retention period, which expires at the rate of new streams."""
    random, store, writes = Random(-node_id - 1), create_store_client(etcd.url, None, etcd.tls), []
    for _ in range(int(options.token_rate * options.retention_s / MEAN_REPLY_LENGTH / options.stations)):
        active_until = int(time.time() - random.uniform(0, options.retention_s))
        writes += encode_finished_stream(random, active_until).items()
        while len(writes) >= 100:
            await retry_store_call(partial(store.execute, [Transaction(writes=dict(writes[:100]))]))
            del writes[:100]
    await store.execute([Transaction(writes=dict(writes))])
    await store.close()


async def run_station(options, node_id, etcd, pipe, inboxes):
    """Answer each message of pipe with the figures since the last one. True ends the generation."""
    witness = Witness(path=etcd.directory / f"witness-{node_id}")
    station = LoadStation(options, node_id, create_store_client(etcd.url, None, etcd.tls, witness), inboxes)
    share = 1 / (node_id + 1) / sum(1 / (rank + 1) for rank in range(options.stations))
    for _ in range(round(options.token_rate * share * GAP_S)):
        station.call_at(station.random.uniform(0, RAMP_S), Session(station).start_stream)

    def send_figures():
        station.is_stopping = pipe.recv()
        pipe.send((np.array(station.latencies_ms), station.counts))
        station.latencies_ms, station.counts = [], Counter()

    asyncio.get_running_loop().add_reader(pipe, send_figures)
    await pace_collections()


def start_process(function, *arguments):
    context = multiprocessing.get_context("fork")
    process = context.Process(target=lambda: asyncio.run(function(*arguments)), daemon=True)
    process.start()
    return process


def collect_figures(pipes, is_stopping=False):
    for pipe in pipes:
        pipe.send(is_stopping)
    latencies, counts = zip(*(pipe.recv() for pipe in pipes), strict=True)
    return np.concatenate(latencies), sum(counts, Counter())


async def read_usage(etcd):
    store = create_store_client(etcd.url, None, etcd.tls)
    try:
        report = await retry_store_call(partial(create_usage_report, store, date.min, date.max))
    finally:
        await store.close()
    return sum(key["completion_tokens"] for key in report["keys"])


def measure_load(options, etcd, pipes, station_pids):
    """Print a row for each window after the ramp, and return whether the run has failed."""
    members = [psutil.Process(process.pid) for process in etcd.processes.values()]
    groups = members, list(map(psutil.Process, station_pids))

    def read_times():
        return np.array([time.monotonic(), *(sum(sum(p.cpu_times()[:2]) for p in each) for each in groups)])

    time.sleep(RAMP_S + 2)
    ramp_latencies, totals = collect_figures(pipes)
    times_s, all_latencies = read_times(), []
    for end_s in range(options.window_s, options.duration_s + 1, options.window_s):
        time.sleep(options.window_s)
        latencies, counts = collect_figures(pipes, is_stopping=end_s + options.window_s > options.duration_s)
        previous_times_s, times_s = times_s, read_times()
        duration_s, etcd_cpu_s, station_cpu_s = (times_s - previous_times_s).tolist()
        all_latencies.append(latencies)
        totals += counts
        status = asyncio.run(etcd.call_member(etcd.members[0], "Maintenance/Status", {}))
        percentiles = np.percentile(
            latencies if len(latencies) else [math.inf], [50, 99, 100], method="higher"
        )
        row = {
            "time s": end_s,
            "tokens/s": round(len(latencies) / duration_s),
            "requests/s": round(counts["requests"] / duration_s),
            "transactions/token": counts["transactions"] / max(1, len(latencies)),
            **dict(zip(("p50 ms", "p99 ms", "max ms"), map("{:.0f}".format, percentiles), strict=True)),
            "errors": counts["errors"],
            "etcd cores": etcd_cpu_s / duration_s,
            "station cores": station_cpu_s / duration_s,
            "heap MB": max((info := each.memory_info()).rss - info.shared for each in members) // 10**6,
            "data MB": status.dbSizeInUse // 10**6,
        }
        print_row(row, has_header=end_s == options.window_s)
    time.sleep(3)
    sent_count = sum(map(len, [ramp_latencies, *all_latencies, collect_figures(pipes, True)[0]]))
    p99_ms = np.percentile(np.concatenate(all_latencies), 99)
    print(f"p99 {p99_ms:.1f} ms, {totals['errors']} errors, {sent_count} tokens sent", flush=True)
    print(f"{(billed_count := asyncio.run(read_usage(etcd)))} tokens billed")
    return p99_ms > MAX_LATENCY_MS or totals["errors"] > 0 or billed_count != sent_count


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--stations", type=int, default=48)
    parser.add_argument("--token-rate", type=float, default=6000)
    parser.add_argument("--duration-s", type=int, default=7200)
    parser.add_argument("--window-s", type=int, default=60)
    parser.add_argument("--retention-s", type=float, default=3600)
    parser.add_argument("--preload", action="store_true", help="start with the streams of one --retention-s")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--store-directory", help="the parent of etcd's temporary directory")
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    with (
        tempfile.TemporaryDirectory(dir=options.store_directory) as directory,
        closing(EtcdCluster(Path(directory))) as etcd,
    ):
        asyncio.run(etcd.start_all_members())
        node_ids, start_time = range(options.stations), time.monotonic()
        for process in [
            start_process(preload_streams, options, n, etcd) for n in node_ids if options.preload
        ]:
            process.join()
            if process.exitcode:
                sys.exit("--preload failed")
        print(f"the store is ready after {time.monotonic() - start_time:.0f} s", flush=True)
        pipes, pids = [], []
        inboxes = [socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK) for _ in node_ids]
        freeze_heap()
        for node_id in node_ids:
            pipe, child_pipe = multiprocessing.Pipe()
            pids.append(start_process(run_station, options, node_id, etcd, child_pipe, inboxes).pid)
            child_pipe.close()
            pipes.append(pipe)
        sys.exit(int(measure_load(options, etcd, pipes, pids)))


if __name__ == "__main__":
    main()
