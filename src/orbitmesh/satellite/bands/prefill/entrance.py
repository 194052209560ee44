"""A pipeline's first stop, which admits one chunk per stop time and is the only one that orders prompts."""

from collections.abc import Callable
from typing import Final

from orbitmesh.placement.bands.pipeline_shape import TASKS_PER_LAYER, StopTime
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.satellite.bands.prefill.prefill_run import PrefillRun, Stop
from orbitmesh.satellite.bands.prefill.prompt_order import PromptOrder, WaitingPrompt
from orbitmesh.satellite.board import get_pacing_delay

CHUNK_PAUSE_SHARE: Final = 0.1
"""The share of Environment.pause_s that follows each chunk, so that prompts slow down about as tokens do."""


class EntrancePrompt:
    def __init__(self, run: PrefillRun, stop: Stop, now: float) -> None:
        self.run: Final = run
        self.stop: Final = stop
        self.waiting: Final = WaitingPrompt(run.held.run_id, run.plan.rank, now)
        self.waiting.transit_count = (run.plan.chunk_size - 1) * len(set(run.plan.workers))
        self.stop_time: StopTime | None = None
        self.version = -1
        """That of the plan for which stop_time holds."""


class Entrance:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        prepare_stop: Callable[[PrefillRun, Stop], bool],
        start_operation: Callable[[PrefillRun, Stop], None],
    ) -> None:
        """prepare_stop returns whether the stop's first chunk can start, which start_operation then does."""
        self._environment = environment
        self._costs = context.costs
        self._prepare_stop = prepare_stop
        self._start_operation = start_operation
        self._order = PromptOrder()
        self._prompts: dict[int, EntrancePrompt] = {}
        """By run id."""
        self._admission_time = 0.0
        """The earliest time of the next chunk."""
        self._timer: Cancellable | None = None

    def update_prompt(self, run: PrefillRun, stop: Stop) -> None:
        """Call after any change of stop, which is that of the run's task 0."""
        if stop.chunks and run.held.run_id not in self._prompts:
            self._prompts[run.held.run_id] = EntrancePrompt(run, stop, self._environment.now)
        elif not stop.chunks and stop.operation is None:
            self._prompts.pop(run.held.run_id, None)
        if self._prompts and self._timer is None:
            time = max(self._admission_time, self._environment.now)
            self._timer = self._environment.call_at(time, self._admit_chunk)

    def _admit_chunk(self) -> None:
        self._timer = None
        prompts = self._prompts.values()
        if any(prompt.stop.operation is not None for prompt in prompts):
            return
        ready = [prompt for prompt in prompts if self._prepare_stop(prompt.run, prompt.stop)]
        if not ready:
            return
        for prompt in ready:
            first, last = prompt.stop.chunks[0], prompt.stop.chunks[-1]
            prompt.waiting.next_count = first.end_position - first.position
            prompt.waiting.unstarted_count = last.end_position - first.position
        now = self._environment.now
        candidates = [prompt.waiting for prompt in ready]
        waiting = self._order.admit_chunk(candidates, now)
        chosen = self._prompts[waiting.run_id]
        chunk = chosen.stop.chunks[0]
        # The station sees no progress while the first chunk waits.
        is_first = chunk.position == chosen.run.plan.start_position
        chunk.yield_s = 0.0 if is_first else waiting.get_yield_time(candidates)
        # A finished chunk usually ends at the rows of a lost layer, and does not load the pipeline.
        if chunk.end_position > chosen.run.plan.finished_position:
            interval_s = self._get_stop_time(chosen).get_interval(chunk.position, waiting.next_count)
            interval_s += get_pacing_delay(interval_s, self._environment.lateness_s)
            self._admission_time = now + interval_s + self._get_host_delay()
        self._start_operation(chosen.run, chosen.stop)

    def _get_host_delay(self) -> float:
        """A chunk's stops take turns with the passes' steps, so chunks also wait while those are slow."""
        return CHUNK_PAUSE_SHARE * self._environment.pause_s + self._environment.reply_delay_s

    def _get_stop_time(self, prompt: EntrancePrompt) -> StopTime:
        run = prompt.run
        if prompt.stop_time is None or prompt.version != run.plan.version:
            prompt.stop_time = StopTime(self._costs, run.plan.workers, not run.end_task % TASKS_PER_LAYER)
            prompt.version = run.plan.version
        return prompt.stop_time
