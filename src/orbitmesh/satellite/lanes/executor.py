"""The life cycle of each pass in this satellite's stage.

Each member can compute the whole stage, and every way of computing it gives the same bits. The members
therefore need no agreement on who works: a wrong guess costs duplicate work or a timeout.
"""

from typing import Final

import numpy as np

from orbitmesh.placement.plan import LanePlan
from orbitmesh.placement.step_times import StepTimes
from orbitmesh.protocol.kv_messages import Mirror
from orbitmesh.protocol.lane_messages import Handoff, Partial, PassHeader, Presence
from orbitmesh.protocol.run_messages import RunFailed, RunRejected
from orbitmesh.protocol.streams import StreamError
from orbitmesh.protocol.tiers import FLEX_TIER, PRIORITY_TIER, is_prefill_urgent
from orbitmesh.satellite.board import PREFILL_PRIORITY
from orbitmesh.satellite.kv.kv_cache import KvCache
from orbitmesh.satellite.lanes.chunking import choose_prompt_chunk_size
from orbitmesh.satellite.lanes.forwarding import Forwarder
from orbitmesh.satellite.lanes.partners import DECODE_CHECK_INTERVAL_S, PartnerMonitor
from orbitmesh.satellite.lanes.runner import Services
from orbitmesh.satellite.lanes.sharded_runner import ShardedRunner
from orbitmesh.satellite.lanes.solo_runner import SoloRunner
from orbitmesh.satellite.lanes.state import Role, Run, Visit
from orbitmesh.satellite.lanes.turns import TurnChooser
from orbitmesh.satellite.message_checks import MessageChecks

FEED_WINDOW_SIZE: Final = 6
"""The number of a prompt's chunks that the first stage holds at once."""
POSITION_COST_BY_TIER: Final = {PRIORITY_TIER: 1 / 64, FLEX_TIER: 32.0}
"""In fair queueing, relative to the default tier. Under a strict order, a lower tier's prompts time out."""
PREFILL_CHECK_INTERVAL_S: Final = 1.0
MAX_STANDBY_LAG: Final = 4
"""A standby member that lacks more rows has missed mirrors, and could not take the run over."""


class Executor:
    def __init__(self, services: Services, runs: dict[int, Run], cache: KvCache) -> None:
        self._cache = cache
        self._environment = services.environment
        self._network = services.network
        self._inventory = services.inventory
        self._board = services.board
        self._can_shard = services.context.model.shape.head_group_count > 1
        self._context = services.context
        self._checks = MessageChecks(services.context)
        self._runs = runs
        self._turn = 0
        self._turns = TurnChooser(runs, StepTimes(services.context.costs).pass_s)
        self._is_feeding = False
        self.forwarder = Forwarder(services)
        self._solo = SoloRunner(services, self._finish_visit, self._reject_visit)
        self._sharded = ShardedRunner(services, self._finish_visit, self._reject_visit)
        self._partners = PartnerMonitor(services, runs, self._review_roles)
        self.pass_counts = {"sharded": 0, "solo": 0, "prefill": 0}
        self._network.subscribe(Handoff, self._handle_handoff)
        self._network.subscribe(Partial, self._handle_partial)
        self._network.subscribe(Mirror, self._handle_mirror)

    def feed_prompt(self, run: Run) -> None:
        """Admit the next chunks of the run's known tokens to the first stage."""
        request = run.start_request
        if self._is_feeding or request is None:
            return
        credit = request.credit
        plan = self._inventory.get_plan(request.lane, credit.epoch, credit.plan_digest)
        end_position = min(len(request.token_ids), credit.end_position)
        start_position = request.start_position or 0
        self._is_feeding = True
        while plan and run.feed_position < end_position and len(run.visits) < FEED_WINDOW_SIZE:
            position = run.feed_position
            chunk_size = 1
            if not request.is_urgent:
                chunk_size = choose_prompt_chunk_size(
                    self._context, plan, start_position, end_position - start_position
                )
            run.feed_position = min(position + chunk_size, end_position)
            produces_token = run.feed_position == len(request.token_ids)
            is_priority = is_prefill_urgent(request.tier, end_position - position)
            header = PassHeader(
                run.run_id,
                credit.epoch,
                credit.plan_digest,
                position,
                request.token_ids[position : run.feed_position],
                turn=position // chunk_size,
                is_prefill=request.start_position != len(request.token_ids) - 1,
                produces_token=produces_token,
                is_urgent=request.is_urgent or is_priority,
            )
            self._admit_pass(
                run, Handoff(header, b"", [] if request.return_trace and produces_token else None)
            )
        self._is_feeding = False

    def drop_visits(self, run: Run) -> None:
        for visit in list(run.visits.values()):
            self._end_visit(visit)

    def _handle_handoff(self, _sender: int, handoff: Handoff) -> None:
        run = self._runs.get(handoff.header.run_id)
        if run is None:
            return
        if self._checks.is_valid_handoff(handoff, run.stream, run.stage.first_step == 0):
            self._admit_pass(run, handoff)
        else:
            self._network.count_malformed_message()

    def record_tokens(self, run: Run, position: int, token_ids: tuple[int, ...]) -> bool:
        """Record the ids, or fail the run and return False if they conflict or their rows do not fit."""
        error = self._cache.record_tokens(run.stream, position, token_ids)
        if error is not None:
            self._network.send(run.station, RunFailed(run.run_id, position, error))
        return error is None

    def _admit_pass(self, run: Run, handoff: Handoff) -> None:
        header, now = handoff.header, self._environment.now
        if run.is_finished[header.position] or header.position in run.visits:
            return
        run.activity_time = now
        first_position = header.position - len(header.earlier_token_ids)
        if not self.record_tokens(run, first_position, header.earlier_token_ids + header.token_ids):
            return
        plan = self._inventory.get_plan(run.request.lane, header.epoch, header.plan_digest)
        if plan is None or run.stage not in plan.stages or not self._inventory.is_ready(plan):
            self._reject_pass(run, header)
            return
        if header.produces_token and self._lacks_history(run, header.position):
            self._withdraw(run)  # The partner then reports this member, and the station sends all ids.
            return
        priority = now
        if header.is_prefill and not header.is_urgent:
            cost = len(header.token_ids) * POSITION_COST_BY_TIER.get(run.request.tier, 1.0)
            run.fair_queue_tag = self._board.get_next_tag(run.fair_queue_tag, cost)
            priority = PREFILL_PRIORITY + run.fair_queue_tag
        self._turn += header.produces_token
        stage = run.stage
        visit = Visit(
            run,
            header,
            plan,
            Role.STANDBY,
            priority,
            stage.first_step,
            stage.end_step if run.needs_head(header) else min(stage.end_step, self.forwarder.head_step),
            np.frombuffer(handoff.state, np.int64).reshape(len(header.token_ids), -1),
            handoff.trace,
            self._turn,
        )
        if (
            plan.decode_mode == "alternate"
            and header.produces_token
            and visit.end_step > self.forwarder.head_step
        ):
            run.turn = visit.next_turn = self._turns.choose_turn(visit, now)
        run.visits[header.position] = visit
        self._arm_check(visit)
        self._assign_role(visit)
        if visit.is_blocked and run.is_missing_rows:
            self._withdraw(run)
        elif not (header.is_prefill or run.row_copy) and self._needs_repair(visit):
            self._report_absence(run)

    def _lacks_history(self, run: Run, position: int) -> bool:
        is_head_stage = run.stage.end_step > self.forwarder.head_step
        return is_head_stage and run.sampler is not None and not run.sampler.has_history(position)

    def _needs_repair(self, visit: Visit) -> bool:
        if visit.role is Role.STANDBY:
            return visit.header.position - visit.run.get_row_count() > MAX_STANDBY_LAG
        # This member was probably cut off, and its partner would wait until the next check.
        return visit.is_blocked and self._is_split_stage(visit)

    def _is_sharded_stage(self, run: Run, plan: LanePlan) -> bool:
        if run.stage.first_step == self.forwarder.head_step:
            return plan.decode_mode != "alternate"
        return plan.decode_mode == "sharded" and self._can_shard

    def _is_split_stage(self, visit: Visit) -> bool:
        return visit.plan.stage_indexes[self._environment.node_id] in visit.plan.split_stage_indexes

    def _choose_role(self, visit: Visit) -> Role:
        run, header = visit.run, visit.header
        if run.partner is None:
            return Role.SOLO
        if self._partners.is_absent(run):
            if run.partner not in header.absent_members:
                header.absent_members += (run.partner,)
            return Role.SOLO
        primary_index = header.turn % 2
        if not header.is_prefill:
            # A member that needs its partner's experts would use the detour in both directions if solo.
            if self._is_sharded_stage(run, visit.plan) and (
                self._network.is_link_usable(run.partner) or self._is_split_stage(visit)
            ):
                return Role.SHARDED
            if visit.plan.decode_mode == "primary":
                primary_index = 0
        return Role.SOLO if run.member_index == primary_index else Role.STANDBY

    def _assign_role(self, visit: Visit) -> None:
        role = self._choose_role(visit)
        if role is Role.STANDBY and visit.header.position in visit.run.partials:
            role = Role.SHARDED
        self._start_role(visit, role)

    def _start_role(self, visit: Visit, role: Role) -> None:
        visit.stop_activity()
        visit.role = role
        if role is not Role.STANDBY:
            (self._solo if role is Role.SOLO else self._sharded).advance_visit(visit)

    def _review_roles(self, run: Run) -> None:
        """Take over the visits that would now be solo. A sharded one repeats only its current step."""
        for visit in list(run.visits.values()):
            if visit.role in (Role.SHARDED, Role.STANDBY) and self._choose_role(visit) is Role.SOLO:
                self._start_role(visit, Role.SOLO)

    def _handle_partial(self, partner: int, partial: Partial) -> None:
        run, position = self._partners.record_work(partner, partial.run_id), partial.position
        if run is not None and not 0 <= position < len(run.is_finished):
            self._network.count_malformed_message()
            return
        if run is None or run.is_finished[position]:
            return
        run.partials.setdefault(position, {})[partial.step] = partial
        visit = run.visits.get(position)
        if visit and visit.role is Role.STANDBY:
            self._start_role(visit, Role.SHARDED)
        elif visit:
            self._sharded.join_step(visit)

    def _handle_mirror(self, partner: int, mirror: Mirror) -> None:
        run = self._partners.record_work(partner, mirror.run_id)
        if run is None:
            return
        if not self._checks.is_valid_mirror(mirror, run.stream):
            self._network.count_malformed_message()
            return
        if not self.record_tokens(run, mirror.position, mirror.token_ids):
            return
        if mirror.is_stage_finished:
            run.is_finished[mirror.position] = True
            run.partials.pop(mirror.position, None)
            if visit := run.visits.get(mirror.position):
                self._adopt_turn(visit, mirror.next_turn)
                self._end_visit(visit)
        for layer, data in mirror.rows.items():
            run.stream.layers[layer].write_rows(mirror.position, data)

    def _adopt_turn(self, visit: Visit, next_turn: int) -> None:
        """Record the partner's choice of a run's turn, or align the second member's pass counter."""
        if visit.run.turn is not None:
            visit.run.turn = next_turn
        elif visit.run.member_index and visit.header.produces_token and (next_turn - visit.next_turn) % 2:
            self._turn += 1
            for run in self._runs.values():
                for other_visit in run.visits.values():
                    other_visit.next_turn += 1

    def _arm_check(self, visit: Visit) -> None:
        interval = PREFILL_CHECK_INTERVAL_S if visit.header.is_prefill else DECODE_CHECK_INTERVAL_S
        # On a slow link, the partner's reply waits behind the KV rows of a pass.
        interval = max(interval, self._context.costs.get_mirror_interval(len(visit.run.layers)))
        visit.check_timer = self._environment.call_at(
            self._environment.now + interval, self._check_visit, visit
        )

    def _check_visit(self, visit: Visit) -> None:
        """Find out why the run's oldest visit is still here: missing rows, or an absent partner."""
        run = visit.run
        self._arm_check(visit)
        if not visit.is_oldest():
            return
        if visit.header.is_prefill:
            self.forwarder.report_slow_pass(visit)
        if visit.share_end_time is None or visit.share_end_time <= self._environment.now:
            visit.check_count += 1
        if visit.is_blocked and run.row_copy:
            # The partner may be copying too, so the visit stays: whoever has the rows first computes it.
            self._report_absence(run)
        elif visit.is_blocked:
            if visit.check_count > visit.header.is_prefill:
                run.is_missing_rows = True
                self._withdraw(run)
        elif visit.role is not Role.SOLO:
            self._partners.probe_partner(visit)

    def _finish_visit(self, visit: Visit) -> None:
        run, header = visit.run, visit.header
        is_sharded = visit.role is Role.SHARDED
        self.pass_counts["prefill" if header.is_prefill else "sharded" if is_sharded else "solo"] += 1
        if not header.is_prefill and visit.plan.decode_mode == "alternate":
            header.stage_time_s += self._environment.now - visit.priority
        self.forwarder.forward_pass(visit, is_sharded)
        if not is_sharded:
            self._solo.mirror_rows(visit, () if header.is_prefill else run.layers, is_stage_finished=True)
        elif visit.head_result:
            self._adopt_turn(visit, visit.head_result.next_turn)
        run.is_finished[header.position] = True
        run.is_missing_rows = False
        self._end_visit(visit)

    def _reject_visit(self, visit: Visit) -> None:
        if visit.overflow_message:
            error = StreamError("numeric_overflow", visit.overflow_message)
            self._network.send(visit.run.station, RunFailed(visit.run.run_id, visit.header.position, error))
        self._end_visit(visit)
        self._reject_pass(visit.run, visit.header)

    def _reject_pass(self, run: Run, header: PassHeader) -> None:
        self._network.send(run.station, RunRejected(run.run_id, header.epoch))
        self._withdraw(run)

    def _withdraw(self, run: Run) -> None:
        """Leave the run's passes to the partner."""
        self.drop_visits(run)
        self._report_absence(run)

    def _report_absence(self, run: Run) -> None:
        if run.partner is not None:
            self._network.send(run.partner, Presence(run.run_id, is_present=False))

    def _end_visit(self, visit: Visit) -> None:
        if visit.role is Role.ENDED:
            return
        run = visit.run
        visit.stop_activity()
        visit.role = Role.ENDED
        if visit.check_timer:
            visit.check_timer.cancel()
            visit.check_timer = None
        del run.visits[visit.header.position]
        run.partials.pop(visit.header.position, None)
        self.feed_prompt(run)
