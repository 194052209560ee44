"""A worker's reports to the station of a prompt."""

import math
from typing import Final

from orbitmesh.model import steps
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.run_messages import PrefillProgress
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.prefill.prefill_run import PrefillRun

REPORT_INTERVAL_S: Final = 1.0
REPORTING_LAYER_COUNT: Final = 8
"""The owners of this many evenly spaced layers, and of the first, keep reporting their progress."""


class ProgressReporter:
    def __init__(self, environment: Environment, network: Network, layer_count: int) -> None:
        self._environment = environment
        self._network = network
        self._last_layer = layer_count - 1
        self._spacing = -(-layer_count // REPORTING_LAYER_COUNT)

    def is_reporting(self, layer: int) -> bool:
        return not layer or not (self._last_layer - layer) % self._spacing

    def get_report_time(self, run: PrefillRun, layer: int) -> float:
        """Return when the layer's next report is due."""
        return run.report_times.get(layer, -math.inf) + REPORT_INTERVAL_S

    def record_chunk(self, run: PrefillRun, layer: int, end_position: int, start_time: float) -> None:
        """Some layers, and slow ones, report their first chunk, their last, and one in each interval.

        A stop loan leaves these chunks to the interpreter, by the same rule (stop_queue.py).
        """
        now = self._environment.now
        run.record_finished_position(layer, end_position)
        if not (
            self.is_reporting(layer) or layer in run.plan.lost_layers or now > start_time + REPORT_INTERVAL_S
        ):
            return
        if now >= self.get_report_time(run, layer) or end_position == len(run.held.request.token_ids):
            run.report_times[layer] = now
            self._send_progress(run, layer, end_position)

    def repeat_reports(self, run: PrefillRun) -> None:
        """Call after each new plan, because the station may lack the reports that end the job."""
        for layer, position in run.finished_positions.items():
            is_finished = position == len(run.held.request.token_ids)
            if is_finished and (layer == self._last_layer or layer in run.plan.lost_layers):
                self._send_progress(run, layer, position)

    def _send_progress(self, run: PrefillRun, layer: int, position: int) -> None:
        row_count = position if layer == self._last_layer else 0
        step, lateness_s = steps.get_attention_step(layer), self._environment.lateness_s
        report = PrefillProgress(run.held.run_id, row_count, lateness_s, position, step)
        self._network.send(run.held.station, report)
