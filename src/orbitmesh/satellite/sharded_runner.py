"""Computes one member's share of each step of a decode pass, and joins it with the partner's."""

from collections.abc import Callable
from functools import partial as bind

import numpy as np

from orbitmesh.model import steps
from orbitmesh.model.kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT
from orbitmesh.protocol.data_messages import HeadResult, Partial
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.satellite.compute import Array, ExpertJob
from orbitmesh.satellite.expert_step import ExpertStep
from orbitmesh.satellite.runner import Runner, Services
from orbitmesh.satellite.sharding import UnitSplit, assign_experts, get_slice_jobs, split_units
from orbitmesh.satellite.state import Visit


class Exchange:
    """A sharded step in progress. It changes the visit only at the join, so it can be abandoned."""

    def __init__(
        self,
        value: Array | HeadResult,
        trace: list[TraceEntry] | None,
        groups: UnitSplit | None = None,
        has_own_share: bool = True,
        has_partner_share: bool = True,
    ) -> None:
        self.value = value
        self.trace = trace
        self.groups = groups
        self.has_own_share = has_own_share
        self.has_partner_share = has_partner_share
        self.common_value: Array | None = None
        self.common_duration = 0.0
        self.is_computed = False
        self.operation: Cancellable | None = None

    def cancel(self) -> None:
        if self.operation:
            self.operation.cancel()


class ShardedRunner(Runner):
    def __init__(
        self, services: Services, finish_visit: Callable[[Visit], None], reject_visit: Callable[[Visit], None]
    ) -> None:
        super().__init__(services, finish_visit, reject_visit)
        costs = services.context.costs
        self._shape = services.context.model.shape
        self._attention_duration = costs.get_duration(costs.get_attention_work(0, 1))
        self._experts_duration = costs.get_duration(costs.get_expert_work(1)) * self._shape.top_k

    def join_step(self, visit: Visit) -> None:
        """Complete the current step if the own work is done and the partner's share has arrived."""
        exchange, run, header = visit.activity, visit.run, visit.header
        if not (isinstance(exchange, Exchange) and visit.is_awaiting_share):
            return
        partial = None
        if exchange.has_partner_share:
            partial = run.partials.get(header.position, {}).pop(visit.step, None)
            if partial is None or (partial.epoch, partial.use_overlap) != (header.epoch, header.use_overlap):
                return
        visit.is_awaiting_share = False
        if visit.trace is not None:
            visit.trace += (exchange.trace or []) + (partial.trace or [] if partial else [])
        if isinstance(exchange.value, HeadResult):
            assert partial is not None
            self._join_head(visit, exchange.value, partial)
        else:
            self._join_sum(visit, exchange, exchange.value, partial)
        visit.step += 1
        self.advance_visit(visit)

    def _join_sum(self, visit: Visit, exchange: Exchange, value: Array, partial: Partial | None) -> None:
        state = visit.state + value
        if exchange.common_value is not None:
            state += exchange.common_value
        if partial is not None:
            assert isinstance(partial.value, bytes)
            state += np.frombuffer(partial.value, np.int64)
            if exchange.groups:
                groups = exchange.groups.partner
                layer = visit.run.stream.layers[steps.get_step_layer(visit.step)]
                row = np.frombuffer(partial.rows, np.float32).reshape(-1, len(groups))
                layer.rows[partial.position, :, groups.start : groups.stop] = row
                layer.mark_present(partial.position, 1)
        visit.state = state

    def _join_head(self, visit: Visit, own_result: HeadResult, partial: Partial) -> None:
        assert isinstance(partial.value, HeadResult)
        first, second = (partial.value, own_result) if visit.run.member_index else (own_result, partial.value)
        best = second if second.logit > first.logit else first
        visit.head_result = HeadResult(best.logit, best.token_id, first.next_turn, first.use_overlap)

    def _start_step(self, visit: Visit) -> None:
        kind = self._computer.step_kinds[visit.step]
        if kind == "attention":
            self._start_attention(visit)
        elif kind == "experts":
            self._start_experts(visit)
        elif kind == "head":
            self._start_head(visit)
        else:
            duration = self._computer.run_embedding(visit)
            visit.activity = self._board.submit(duration, visit.priority, self._finish_embedding, visit)

    def _finish_embedding(self, visit: Visit) -> None:
        visit.step += 1
        self.advance_visit(visit)

    def _split_step(self, visit: Visit, unit_count: int, step_duration: float) -> UnitSplit:
        delay = visit.plan.exchange_delay_s if visit.header.use_overlap else 0.0
        return split_units(unit_count, visit.run.member_index, step_duration, delay)

    def _start_attention(self, visit: Visit) -> None:
        if not self._has_earlier_rows(visit):
            self._block_visit(visit)
            return
        groups = self._split_step(visit, self._shape.head_group_count, self._attention_duration)
        value, duration = self._computer.run_attention(visit, groups.own)
        trace = None if visit.trace is None else self._create_entries(visit, ["attention"])
        exchange = Exchange(value, trace, groups)
        if groups.common:
            exchange.common_value, exchange.common_duration = self._computer.run_attention(
                visit, groups.common
            )
        self._submit_share(visit, exchange, duration)

    def _start_experts(self, visit: Visit) -> None:
        run, layer = visit.run, steps.get_step_layer(visit.step)
        normalized, gates, experts, router_duration = self._computer.run_router(visit)
        if not run.member_index:
            self._inventory.count_activations(layer, gates)
        hosts = visit.plan.expert_hosts[layer]
        remote_experts: list[int] = []
        common_jobs: list[ExpertJob] = []
        has_partner_share = True
        if all(self._node_id in hosts[expert] and run.partner in hosts[expert] for expert in experts):
            units = self._split_step(visit, len(experts) * EXPERT_SLICE_COUNT, self._experts_duration)
            jobs, common_jobs = get_slice_jobs(experts, units.own), get_slice_jobs(experts, units.common)
        else:
            shares = assign_experts(experts, hosts, run.stage.members)
            jobs, remote_experts = self._partition_experts(visit, shares[run.member_index])
            has_partner_share = bool(shares[1 - run.member_index])
        value, duration = self._computer.run_experts(layer, normalized, gates, jobs)
        trace = (
            None if visit.trace is None else self._create_entries(visit, (f"expert-{job[0]}" for job in jobs))
        )
        exchange = Exchange(
            value, trace, has_own_share=bool(jobs or remote_experts), has_partner_share=has_partner_share
        )
        if common_jobs:
            common_result = self._computer.run_experts(layer, normalized, gates, common_jobs)
            exchange.common_value, exchange.common_duration = common_result
        if remote_experts:
            step = ExpertStep(self._board, self._dispatcher, visit, normalized, gates, value, trace)
            handle_done = bind(self._send_share, visit, exchange)
            exchange.operation = step.start(
                router_duration, duration, remote_experts, handle_done, self._reject_visit
            )
            visit.activity = exchange
        else:
            self._submit_share(visit, exchange, router_duration + duration)

    def _start_head(self, visit: Visit) -> None:
        shards = split_units(HEAD_SHARD_COUNT, visit.run.member_index, 1.0, 0.0).own
        logit, token_id, duration = self._computer.run_head(visit, shards)
        result = HeadResult(logit, token_id, visit.next_turn, visit.run.credit.use_overlap)
        trace = None if visit.trace is None else self._create_entries(visit, ["head"])
        self._submit_share(visit, Exchange(result, trace), duration)

    def _submit_share(self, visit: Visit, exchange: Exchange, duration: float) -> None:
        exchange.operation = self._board.submit(duration, visit.priority, self._send_share, visit, exchange)
        visit.activity = exchange

    def _send_share(self, visit: Visit, exchange: Exchange) -> None:
        run, header = visit.run, visit.header
        if exchange.has_own_share:
            rows, group_count = b"", 0
            if exchange.groups:
                groups = exchange.groups.own
                layer = run.stream.layers[steps.get_step_layer(visit.step)]
                rows, group_count = (
                    layer.rows[header.position, :, groups.start : groups.stop].tobytes(),
                    len(groups),
                )
            value = exchange.value if isinstance(exchange.value, HeadResult) else exchange.value.tobytes()
            assert run.partner is not None
            self._network.send(
                run.partner,
                Partial(
                    run.run_id,
                    header.position,
                    header.epoch,
                    header.use_overlap,
                    visit.step,
                    value,
                    rows,
                    group_count,
                    exchange.trace,
                ),
            )
        if exchange.common_duration:
            exchange.operation = self._board.submit(
                exchange.common_duration, visit.priority, self._finish_computing, visit
            )
        else:
            self._finish_computing(visit)

    def _finish_computing(self, visit: Visit) -> None:
        visit.is_awaiting_share = True
        visit.check_count = 0
        self.join_step(visit)
