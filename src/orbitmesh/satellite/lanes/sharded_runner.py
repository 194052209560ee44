"""Computes one member's share of each step of a decode pass, and joins it with the partner's."""

from collections.abc import Callable
from functools import partial as bind
from typing import Final

from orbitmesh.model import steps
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT, HEAD_SHARD_COUNT
from orbitmesh.protocol.environment import Cancellable
from orbitmesh.protocol.lane_messages import HeadResult, Partial
from orbitmesh.protocol.streams import TraceEntry
from orbitmesh.satellite.lanes.compute import Array, ExpertJob
from orbitmesh.satellite.lanes.expert_step import ExpertStep
from orbitmesh.satellite.lanes.runner import Runner, Services
from orbitmesh.satellite.lanes.sharding import UnitSplit, assign_experts, get_slice_jobs
from orbitmesh.satellite.lanes.state import Visit
from orbitmesh.satellite.message_checks import FLOAT_BYTES, MessageChecks

_create_message: Final = Partial
"""mypyc reads a Final from a C variable, and any other global from the module's dictionary."""


class Exchange:
    """A sharded step in progress. It changes the visit only at the join, so it can be abandoned."""

    def __init__(
        self,
        pending: list["Exchange"],
        visit: Visit,
        share: bytes | HeadResult | None,
        total: Array | None,
        trace: list[TraceEntry] | None,
    ) -> None:
        self.pending = pending
        self.visit = visit
        self.share = share
        """What the partner is sent, if anything."""
        self.total = total
        """The sum of the own and the common units. The head step has none."""
        self.trace = trace
        self.groups: UnitSplit | None = None
        self.has_partner_share = True
        self.common_duration = 0.0
        self.operation: Cancellable | None = None

    def cancel(self) -> None:
        if self.operation:
            self.operation.cancel()
        self.release()

    def release(self) -> None:
        self.operation = None
        if self in self.pending:
            self.pending.remove(self)


def _is_share_lazy(visit: Visit) -> bool:
    """Return whether the acknowledgement may wait for the next pass, since no further share can carry it."""
    return visit.step + 1 == visit.end_step and visit.is_on_long_lane()


class ShardedRunner(Runner):
    def __init__(
        self, services: Services, finish_visit: Callable[[Visit], None], reject_visit: Callable[[Visit], None]
    ) -> None:
        super().__init__(services, finish_visit, reject_visit)
        costs = services.context.costs
        shape = services.context.model.shape
        self._environment = services.environment
        self._kernels = services.context.kernels
        self._checks = MessageChecks(services.context)
        self._vocabulary_size: int = shape.vocabulary_size
        self._has_overlap: bool = services.context.scenario.service.overlap
        self._exchanges: list[Exchange] = []
        """The steps that were submitted to the board and are not yet joined or cancelled."""
        self._extra_bytes: dict[int, int] = {}
        """Partial.get_extra_bytes by group count. That method is interpreted."""
        self._common_callback = self._finish_computing
        self._group_count: int = shape.head_group_count
        self._attention_duration = costs.get_duration(costs.get_attention_work(0, 1))
        self._experts_duration = costs.get_duration(costs.get_expert_work(1)) * shape.top_k

    def join_step(self, visit: Visit) -> None:
        """Complete the current step if the own work is done and the partner's share has arrived."""
        exchange, run, header = visit.activity, visit.run, visit.header
        if not (isinstance(exchange, Exchange) and visit.is_awaiting_share):
            return
        partial = None
        if exchange.has_partner_share:
            partials = run.partials.get(header.position)
            partial = None if partials is None else partials.get(visit.step)
            if partials is None or partial is None:
                if exchange.groups is not None and self._is_partner_ahead(visit):
                    visit.stop_activity()
                    self.advance_visit(visit)
                return
            if visit.share_end_time is not None and visit.share_end_time > self._environment.now:
                visit.share_end_time, visit.is_awaiting_share = None, False
                self._submit_common_units(exchange)
                return
            del partials[visit.step]
            if partial.epoch != header.epoch:
                return
            if not self._is_valid_share(exchange, partial):
                self._network.count_malformed_message()
                return
        visit.is_awaiting_share = False
        exchange.release()
        if visit.trace is not None:
            visit.trace += (exchange.trace or []) + (partial.trace or [] if partial else [])
        if exchange.total is None:
            assert partial is not None and isinstance(exchange.share, HeadResult)
            self._join_head(visit, exchange.share, partial)
        else:
            self._join_sum(visit, exchange.groups, exchange.total, partial)
        visit.step += 1
        self.advance_visit(visit)

    def _is_valid_share(self, exchange: Exchange, partial: Partial) -> bool:
        value, groups = partial.value, exchange.groups
        if isinstance(value, HeadResult):
            own = exchange.share
            logits_bytes = 0 if exchange.visit.run.sampler is None else FLOAT_BYTES * self._vocabulary_size
            return (
                isinstance(own, HeadResult)
                and 0 <= value.token_id < self._vocabulary_size
                and len(own.logits) + len(value.logits) == logits_bytes
            )
        group_count = 0 if groups is None else groups.end_partner - groups.first_partner
        return (
            exchange.total is not None
            and len(value) == self._checks.state_bytes
            and len(partial.rows) == group_count * self._checks.group_bytes
        )

    def _join_sum(
        self, visit: Visit, groups: UnitSplit | None, total: Array, partial: Partial | None
    ) -> None:
        share = b"" if partial is None else partial.value
        assert isinstance(share, bytes)
        self._kernels.add_share(total, visit.state, share)
        if partial is not None and groups is not None:
            layer, position = visit.run.stream.layers[steps.get_step_layer(visit.step)], partial.position
            self._kernels.write_groups(
                layer.rows, position, groups.first_partner, groups.end_partner, partial.rows
            )
            layer.mark_present(position, 1)
        visit.state = total

    def _join_head(self, visit: Visit, own_result: HeadResult, partial: Partial) -> None:
        assert isinstance(partial.value, HeadResult)
        first, second = (partial.value, own_result) if visit.run.member_index else (own_result, partial.value)
        best = second if second.logit > first.logit else first
        visit.head_result = HeadResult(
            best.logit, best.token_id, first.next_turn, first.logits + second.logits
        )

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
        delay = visit.plan.exchange_delay_s if self._has_overlap else 0.0
        return UnitSplit(unit_count, visit.run.member_index, step_duration, delay)

    def _start_attention(self, visit: Visit) -> None:
        if not self._has_earlier_rows(visit):
            self._block_visit(visit)
            return
        if self._is_partner_ahead(visit) or self._needs_detour(visit):
            self._start_whole_attention(visit)
            return
        groups = self._split_step(visit, self._group_count, self._attention_duration)
        total, duration = self._computer.run_attention(visit, groups.first_own, groups.end_own)
        trace = None if visit.trace is None else self._create_entries(visit, ["attention"])
        exchange = Exchange(self._exchanges, visit, total.tobytes(), total, trace)
        exchange.groups = groups
        if groups.first_common < groups.end_common:
            _, exchange.common_duration = self._computer.run_attention(
                visit, groups.first_common, groups.end_common, total
            )
        self._submit_share(exchange, duration)

    def _is_partner_ahead(self, visit: Visit) -> bool:
        """Return whether the partner has sent a share of the next step, so it needs none of this one."""
        partials = visit.run.partials.get(visit.header.position)
        return partials is not None and visit.step + 1 in partials

    def _needs_detour(self, visit: Visit) -> bool:
        """Return whether the pair's link is unusable, and an experts step follows to tell the partner so."""
        partner = visit.run.partner
        assert partner is not None
        return not self._network.is_link_usable(partner) and visit.step + 1 < visit.end_step

    def _start_whole_attention(self, visit: Visit) -> None:
        """Compute all head groups, as the partner does. That is faster than an exchange over a detour."""
        total, duration = self._computer.run_attention(visit, 0, self._group_count)
        visit.activity = self._board.submit(
            duration, visit.priority, self._finish_whole_attention, visit, total
        )

    def _finish_whole_attention(self, visit: Visit, total: Array) -> None:
        visit.state = visit.state + total
        visit.has_skipped_exchange = True
        if visit.trace is not None:
            visit.trace += self._create_entries(visit, ["attention"])
        visit.run.stream.layers[steps.get_step_layer(visit.step)].mark_present(visit.header.position, 1)
        visit.step += 1
        self.advance_visit(visit)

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
            jobs = get_slice_jobs(experts, units.first_own, units.end_own)
            common_jobs = get_slice_jobs(experts, units.first_common, units.end_common)
        else:
            shares = assign_experts(experts, hosts, run.stage.members)
            jobs, remote_experts = self._partition_experts(visit, shares[run.member_index])
            has_partner_share = bool(shares[1 - run.member_index])
        total, duration = self._computer.run_experts(layer, normalized, gates, jobs)
        trace = None
        if visit.trace is not None:
            # With a high top_k, an expert can lie entirely within the common units.
            own_experts = sorted({job[0] for job in jobs + common_jobs})
            trace = self._create_entries(visit, (f"expert-{expert}" for expert in own_experts))
        exchange = Exchange(self._exchanges, visit, total.tobytes() if jobs else None, total, trace)
        exchange.has_partner_share = has_partner_share
        if visit.has_skipped_exchange and exchange.share is None:
            exchange.share = total.tobytes()  # This ends a wait of the partner for an attention share.
        if common_jobs:
            _, exchange.common_duration = self._computer.run_experts(
                layer, normalized, gates, common_jobs, total
            )
        if remote_experts:
            step = ExpertStep(self._board, self._dispatcher, visit, normalized, gates, total, trace)
            handle_done = bind(self._finish_remote_experts, exchange, total)
            exchange.operation = step.start(
                router_duration, duration, remote_experts, handle_done, self._reject_visit
            )
            visit.activity = exchange
        else:
            self._submit_share(exchange, router_duration + duration)

    def _finish_remote_experts(self, exchange: Exchange, total: Array) -> None:
        exchange.share = total.tobytes()
        self._send_share(exchange)

    def _start_head(self, visit: Visit) -> None:
        shards = UnitSplit(HEAD_SHARD_COUNT, visit.run.member_index, 1.0, 0.0)
        result, duration = self._computer.run_head(visit, shards.first_own, shards.end_own)
        trace = None if visit.trace is None else self._create_entries(visit, ["head"])
        self._submit_share(Exchange(self._exchanges, visit, result, None, trace), duration)

    def _submit_share(self, exchange: Exchange, duration: float) -> None:
        """Nothing preempts the oldest pass, so its share's end time is known and needs no event."""
        visit = exchange.visit
        partner = visit.run.partner
        assert partner is not None
        ready_time = None
        if exchange.share is not None and self._is_oldest(visit) and self._network.is_link_usable(partner):
            ready_time = self._board.commit_decode(duration, visit.priority)
        self._exchanges.append(exchange)
        visit.activity = exchange
        if ready_time is None:
            exchange.operation = self._board.submit_decode(
                duration, visit.priority, self._send_share, exchange
            )
        else:
            partial = self._create_partial(exchange)
            extra_bytes = self._get_extra_bytes(exchange, partial)
            self._network.send_at(partner, partial, extra_bytes, ready_time, _is_share_lazy(visit))
            if exchange.common_duration or not exchange.has_partner_share:
                self._submit_common_units(exchange)
            else:
                # The partner's share usually arrives after ready_time, and its arrival is an event anyway.
                visit.share_end_time = ready_time
                self._finish_computing(visit)

    def _get_extra_bytes(self, exchange: Exchange, partial: Partial) -> int:
        if exchange.total is None:
            return partial.get_extra_bytes(self._context.costs)
        groups = exchange.groups
        key = 0 if groups is None else groups.end_own - groups.first_own
        extra_bytes = self._extra_bytes.get(key)
        if extra_bytes is None:
            extra_bytes = self._extra_bytes[key] = partial.get_extra_bytes(self._context.costs)
        return extra_bytes

    def _is_oldest(self, visit: Visit) -> bool:
        return all(exchange.visit.priority > visit.priority for exchange in self._exchanges)

    def _send_share(self, exchange: Exchange) -> None:
        visit = exchange.visit
        exchange.operation = None  # It refers to exchange, and a cycle would wait for the garbage collector.
        if exchange.share is not None:
            assert visit.run.partner is not None
            self._network.send(
                visit.run.partner, self._create_partial(exchange), is_lazy=_is_share_lazy(visit)
            )
        if exchange.common_duration:
            self._submit_common_units(exchange)
        else:
            self._finish_computing(visit)

    def _submit_common_units(self, exchange: Exchange) -> None:
        visit = exchange.visit
        exchange.operation = self._board.submit_decode(
            exchange.common_duration, visit.priority, self._common_callback, visit
        )

    def _create_partial(self, exchange: Exchange) -> Partial:
        visit, groups = exchange.visit, exchange.groups
        run, header = visit.run, visit.header
        assert exchange.share is not None
        rows, group_count = b"", 0
        if groups is not None:
            layer = run.stream.layers[steps.get_step_layer(visit.step)]
            rows = self._kernels.read_groups(layer.rows, header.position, groups.first_own, groups.end_own)
            group_count = groups.end_own - groups.first_own
        return _create_message(
            run.run_id,
            header.position,
            header.epoch,
            visit.step,
            exchange.share,
            rows,
            group_count,
            exchange.trace,
        )

    def _finish_computing(self, visit: Visit) -> None:
        visit.is_awaiting_share = True
        visit.check_count = 0
        self.join_step(visit)
