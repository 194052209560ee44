"""The sessions of the workload `chat`, and what they receive in consecutive windows of time."""

from bisect import bisect_right

import numpy as np

from orbitmesh.bench.clients.sessions import SessionRunner
from orbitmesh.bench.workload import load_workload


class LoadMeter:
    def __init__(self, transport, deployment, session_count, ramp_s):
        changes = {"sessions": session_count, "ramp_s": ramp_s, "trace_share": 0}
        workload = load_workload("chat").model_copy(update=changes)
        self._transport = transport
        self._ended_records = []
        self.runner = SessionRunner(
            transport,
            workload,
            deployment.scenario,
            deployment.checkpoint.tokenizer,
            self._ended_records.append,
        )
        self._start_s = transport.get_time()
        self._token_count = 0
        self.runner.start_sessions()

    def measure_window(self):
        """Return the figures since the previous call."""
        runner, end_s = self.runner, self._transport.get_time()
        gaps_s = [np.zeros(1)]
        for record in (*self._ended_records, *(client.record for client in runner.clients.values())):
            times_s = record.arrival_times_s
            gaps_s.append(np.diff(times_s[max(bisect_right(times_s, self._start_s) - 1, 0) :]))
        gaps_ms = 1000 * np.concatenate(gaps_s)
        row = {
            "time s": round(end_s),
            "streams": len(runner.clients),
            "tokens/s": round((runner.token_count - self._token_count) / (end_s - self._start_s)),
            "refused": sum(record.outcome == "refused" for record in self._ended_records),
            "p99 gap ms": round(np.percentile(gaps_ms, 99)),
            "max gap ms": round(gaps_ms.max()),
        }
        self._ended_records.clear()
        self._start_s, self._token_count = end_s, runner.token_count
        return row


def print_row(row, has_header):
    if has_header:
        print("  ".join(row))
    texts = {name: f"{value:.3f}" if isinstance(value, float) else str(value) for name, value in row.items()}
    print("  ".join(text.rjust(len(name)) for name, text in texts.items()), flush=True)
