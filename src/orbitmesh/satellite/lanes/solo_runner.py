"""Computes whole steps on one member, and mirrors the KV rows to the other."""

from collections.abc import Callable, Sequence
from functools import partial as bind

from orbitmesh.model import steps
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.protocol.kv_messages import Mirror
from orbitmesh.satellite.lanes.compute import Array
from orbitmesh.satellite.lanes.decode_queue import DecodeQueue
from orbitmesh.satellite.lanes.expert_step import ExpertStep
from orbitmesh.satellite.lanes.runner import Runner, Services
from orbitmesh.satellite.lanes.state import Visit


class SoloRunner(Runner):
    """Consecutive steps form one board operation, which saves the host a wake-up for each."""

    def __init__(
        self, services: Services, finish_visit: Callable[[Visit], None], reject_visit: Callable[[Visit], None]
    ) -> None:
        super().__init__(services, finish_visit, reject_visit)
        self._queue = DecodeQueue(services) if services.context.costs.is_memory_bound else None

    def mirror_rows(self, visit: Visit, layers: Sequence[int], is_stage_finished: bool) -> None:
        """Send the pass's rows of layers in as many frames as they need. The last reports the finish.

        Rows that would delay tokens on a slow link use only its idle time.
        """
        run, header = visit.run, visit.header
        if run.partner is None:
            return
        end_position = header.position + len(header.token_ids)
        costs, count = self._context.costs, len(header.token_ids)
        # Only a present partner's next chunk waits for the rows, which limits how many are in flight.
        is_awaited = header.is_prefill and run.partner not in header.absent_members
        is_bulk = not is_awaited and len(layers) * count >= costs.background_row_count
        batch_size = max((costs.background_row_count if is_bulk else costs.frame_row_count) // count, 1)
        for start in range(0, max(len(layers), 1), batch_size):
            batch = layers[start : start + batch_size]
            rows = {
                layer: run.stream.layers[layer].read_rows(header.position, end_position) for layer in batch
            }
            is_finished = is_stage_finished and not is_bulk and start + batch_size >= len(layers)
            mirror = Mirror(run.run_id, header.position, header.token_ids, rows, is_finished, visit.next_turn)
            self._network.send(run.partner, mirror, is_bulk=is_bulk)
        if is_bulk and is_stage_finished:
            self.mirror_rows(visit, (), is_stage_finished=True)

    def _start_step(self, visit: Visit) -> None:
        duration = 0.0
        layers: list[int] = []
        chosen_experts: list[list[int]] = []
        first_step, stage = visit.step, visit.run.stage
        # The partner's next chunk needs this chunk's rows, so a prefill operation ends after attention.
        while visit.step < visit.end_step and not (layers and visit.header.is_prefill):
            kind = self._computer.step_kinds[visit.step]
            if kind == "embedding":
                duration += self._computer.run_embedding(visit)
            elif kind == "attention":
                if not self._has_earlier_rows(visit):
                    break
                duration += self._run_attention(visit)
                layers.append(steps.get_step_layer(visit.step))
            elif kind == "experts":
                experts_duration = self._run_experts(visit, duration, layers, chosen_experts)
                if experts_duration is None:
                    return
                duration += experts_duration
            else:
                duration += self._run_head(visit)
            visit.step += 1
        if visit.header.is_prefill and visit.run.partner is not None:
            row_count = len(layers) * len(visit.header.token_ids)
            duration = max(duration, self._context.costs.get_mirror_interval(row_count))
        is_whole_stage = first_step == stage.first_step and visit.step == stage.end_step
        if self._queue and is_whole_stage and not visit.header.is_prefill:
            handle_done = bind(self._publish_rows, visit, layers)
            visit.activity = self._queue.add_pass(visit, duration, chosen_experts, handle_done)
        elif duration:
            visit.activity = self._board.submit(duration, visit.priority, self._publish_rows, visit, layers)
        else:
            self._block_visit(visit)

    def _run_attention(self, visit: Visit) -> float:
        duration = self._computer.apply_attention(visit)
        if visit.trace is not None:
            visit.trace += self._create_entries(visit, ["attention"])
        return duration

    def _run_experts(
        self, visit: Visit, earlier_duration: float, layers: list[int], chosen_experts: list[list[int]]
    ) -> float | None:
        """Return the step's cost, or None if it needs remote experts and continues asynchronously."""
        layer = steps.get_step_layer(visit.step)
        normalized, gates, experts, router_duration = self._computer.run_router(visit)
        if not visit.header.is_prefill:
            self._inventory.count_activations(layer, gates)
        chosen_experts.append(experts)
        jobs, remote_experts = self._partition_experts(visit, experts)
        partial, duration = self._computer.run_experts(layer, normalized, gates, jobs)
        if visit.trace is not None:
            visit.trace += self._create_entries(
                visit, (f"expert-{job[0]}" for job in jobs if gates[-1, job[0]])
            )
        if not remote_experts:
            visit.state = visit.state + partial
            return router_duration + duration
        step = ExpertStep(self._board, self._dispatcher, visit, normalized, gates, partial, visit.trace)
        handle_done = bind(self._finish_experts, visit, partial, layers)
        visit.activity = step.start(
            earlier_duration + router_duration, duration, remote_experts, handle_done, self._reject_visit
        )
        return None

    def _finish_experts(self, visit: Visit, partial: Array, layers: list[int]) -> None:
        visit.state = visit.state + partial
        visit.step += 1
        self._publish_rows(visit, layers)

    def _run_head(self, visit: Visit) -> float:
        prompt_duration = self._computer.score_prompt(visit)
        if not visit.header.produces_token:
            return prompt_duration
        visit.head_result, duration = self._computer.run_head(visit, 0, HEAD_SHARD_COUNT)
        if visit.trace is not None:
            visit.trace += self._create_entries(visit, ["head"])
        return prompt_duration + duration

    def _publish_rows(self, visit: Visit, layers: list[int]) -> None:
        header = visit.header
        if layers and header.is_prefill:
            self.mirror_rows(visit, layers, is_stage_finished=False)
        for layer in layers:
            visit.run.stream.layers[layer].mark_present(header.position, len(header.token_ids))
        self.advance_visit(visit)
        if self._queue and header.is_prefill:
            self._queue.start_batch()
