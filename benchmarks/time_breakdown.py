"""Runs `orbitmesh bench` on bands, and prints where the requests' and the boards' time went.

    python -m benchmarks.time_breakdown OUTPUT_DIRECTORY [--scenario lumara] [--set KEY=VALUE] [BENCH OPTIONS]

It uses only commands, the admin API and the history file, so it also measures earlier commits.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

import numpy as np

COMMAND = (sys.executable, "-m", "orbitmesh")
SAMPLE_INTERVAL_S = 2.0
PHASES = ("queue", "prefill", "copy", "first_pass")
GAP_EVENTS = ("restart", "failover", "move", "epoch", "regroup")


@contextmanager
def start_cluster(arguments, log_path):
    with tempfile.TemporaryDirectory() as state_directory, log_path.open("wb") as log_file:
        command = [*COMMAND, "up", *arguments, "--state-directory", state_directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file) as process:
            try:
                if not any(line.startswith(b"ready") for line in process.stdout):
                    sys.exit(f"the cluster did not start; see {log_path}")
                yield
            finally:
                process.terminate()


def get_json(url):
    with urlopen(url) as response:
        return json.load(response)


def sample_status(admin_url):
    status = get_json(f"{admin_url}/status")
    nodes = {node["name"]: node for node in status["nodes"] if node["role"] == "satellite"}
    counters = Counter()
    for node in nodes.values():
        counters.update({key: value for key, value in node["details"].items() if type(value) is int})
    return {
        "time": status["time"],
        "utilizations": {name: node["utilization"] for name, node in nodes.items()},
        "members": {name for lane in status["band_lanes"] for group in lane for name in group},
        "counters": counters,
    }


def print_table(title, header, rows):
    print(f"\n{title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def print_first_tokens(requests, explanations):
    """A request counts as typical between the 40th and the 60th percentile of the first-token delay."""
    columns = defaultdict(list)
    for request in requests:
        if request["arrival_times_s"] and request["stream_id"] in explanations:
            generation = explanations[request["stream_id"]]["generations"][0]
            delay_s = request["arrival_times_s"][0] - request["sent_s"]
            durations_s = {phase: generation["phase_durations_s"].get(phase, 0.0) for phase in PHASES}
            cached_count = generation["cached_token_count"]
            values = {f"{phase} (s)": value for phase, value in durations_s.items()} | {
                "HTTP and store (s)": delay_s - sum(durations_s.values()),
                "first token (s)": delay_s,
                "new positions": len(request["prompt_token_ids"]) - cached_count,
                "cached positions": cached_count,
            }
            for name, value in values.items():
                columns[name].append(float(value))
    delays_s = np.array(columns["first token (s)"])
    low_s, high_s, tail_s = np.percentile(delays_s, [40, 60, 99])
    masks = [(delays_s >= low_s) & (delays_s <= high_s), delays_s >= tail_s]
    rows = [
        [name, *np.percentile(values, [50, 90, 99, 100]), *(np.array(values)[mask].mean() for mask in masks)]
        for name, values in columns.items()
    ]
    header = ["Phase", "p50", "p90", "p99", "Last", "Typical request", "Slowest 1%"]
    print_table(f"First tokens of {len(delays_s)} requests", header, rows)


def print_gaps(requests, explanations, warmup_s):
    """An event is the cause of the gap in which the station recorded it, and of the next one."""
    gaps_ms = defaultdict(list)
    for request in requests:
        generations = explanations.get(request["stream_id"], {"generations": []})["generations"]
        events = {
            (event["token_count"] + offset, event["kind"])
            for generation in generations
            for event in generation["events"]
            for offset in (0, 1)
        }
        for index, (start_s, end_s) in enumerate(pairwise(request["arrival_times_s"]), 1):
            causes = (kind for kind in GAP_EVENTS if (index, kind) in events)
            if end_s > warmup_s:
                cause = next(causes, "second token" if index == 1 else "none")
                gaps_ms[cause].append(1000 * (end_s - start_s))
    gaps_ms["all"] = [gap_ms for values in gaps_ms.values() for gap_ms in values]
    limits_ms = np.percentile(gaps_ms["all"], [99, 99.9])
    rows = [
        [
            cause,
            len(values),
            *np.percentile(values, [50, 90, 99, 99.9, 100]).round().astype(int),
            *((np.array(values) >= limit_ms).sum() for limit_ms in limits_ms),
        ]
        for cause, values in sorted(gaps_ms.items())
    ]
    header = ["Event", "Gaps", "p50", "p90", "p99", "p99.9", "Last", "In slowest 1%", "In slowest 0.1%"]
    print_table("Gaps between tokens (ms), by the station's event", header, rows)


def print_boards(samples):
    """Utilization is a moving average, so a satellite counts under a role only after two samples in it."""
    utilizations = defaultdict(list)
    for previous, sample in pairwise(samples):
        for name, utilization in sample["utilizations"].items():
            member_count = (name in previous["members"]) + (name in sample["members"])
            utilizations[("spare", "changing", "member")[member_count]].append(utilization)
    rows = [
        [role, len(values) // (len(samples) - 1), np.mean(values), *np.percentile(values, [10, 50, 90])]
        for role, values in sorted(utilizations.items())
    ]
    print_table("Busy share of the boards", ["Role", "Boards", "Mean", "p10", "p50", "p90"], rows)
    first, last = samples[0], samples[-1]
    rows = [
        [name, (last["counters"][name] - first["counters"][name]) / (last["time"] - first["time"])]
        for name in sorted(last["counters"])
        if name.endswith(("_total", "_frames", "_packets", "copied_row_count"))
    ]
    print_table("Counters of all satellites", ["Counter", "Per second"], rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", default="lumara")
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--admin-port", type=int, default=8080, help="Stations use the following ports.")
    options, bench_arguments = parser.parse_known_args()
    directory, admin_url = options.output_directory, f"http://127.0.0.1:{options.admin_port}"
    directory.mkdir(parents=True, exist_ok=True)
    arguments = [options.scenario, f"--admin-port={options.admin_port}", f"--port={options.admin_port + 1}"]
    arguments += [f"--set={override}" for override in options.overrides]
    command = [*COMMAND, "bench", options.scenario, "--url", admin_url, "--output-directory", directory]
    samples, explanations = [], {}
    with start_cluster(arguments, directory / "cluster.log"):
        with subprocess.Popen([*command, *bench_arguments]) as bench:
            while bench.poll() is None:
                samples.append(sample_status(admin_url))
                with suppress(subprocess.TimeoutExpired):
                    bench.wait(SAMPLE_INTERVAL_S)
        header, *records, footer = map(json.loads, (directory / "history.jsonl").read_bytes().splitlines())
        requests = [record for record in records if record["type"] == "request" and not record["is_replay"]]
        for stream_id in filter(None, (request["stream_id"] for request in requests)):
            with suppress(HTTPError):  # A station keeps only its latest timelines.
                explanations[stream_id] = get_json(f"{admin_url}/streams/{stream_id}")
    (directory / "explanations.json").write_text(json.dumps(explanations))
    warmup_s = header["workload"]["warmup_s"]
    print_first_tokens([request for request in requests if request["sent_s"] > warmup_s], explanations)
    print_gaps(requests, explanations, warmup_s)
    start_time = header["orbit_time_s"]
    print_boards([item for item in samples if warmup_s < item["time"] - start_time < footer["ended_s"]])
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
