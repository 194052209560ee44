"""Where a pass goes when it leaves a stage: to the next stage, to the station, and around again."""

import math
from functools import partial
from typing import Final

import msgspec
import numpy as np

from orbitmesh.model import steps
from orbitmesh.model.sampling import TokenChoice
from orbitmesh.protocol.lane_messages import Handoff, PassHeader
from orbitmesh.protocol.run_messages import PrefillProgress, PromptLogprobs, RunFailed, TokenReport
from orbitmesh.protocol.streams import StreamError, Token
from orbitmesh.satellite.lanes.runner import Services
from orbitmesh.satellite.lanes.state import Run, Visit

PROGRESS_INTERVAL_S: Final = 2.0
MAX_REPEAT_TIME_S: Final = 0.001
"""On a slower link, sending each hidden state twice costs more than the rare retransmission."""
MAX_REPORTING_STAGE_COUNT: Final = 8
"""Only this many evenly spaced stages of a longer lane report the progress of a prefill."""
EARLIER_TOKEN_COUNT: Final = 32
"""More than a run's credit, so a pass has the ids that the station did not know when it opened the run."""


class Forwarder:
    def __init__(self, services: Services) -> None:
        self._environment = services.environment
        self._context = services.context
        self._network = services.network
        self._inventory = services.inventory
        costs = services.context.costs
        self._may_repeat: bool = costs.get_transmission_time(costs.state_bytes) < MAX_REPEAT_TIME_S
        self.head_step = steps.get_step_count(services.context.model.shape.layer_count) - 1

    def forward_pass(self, visit: Visit, is_sharded: bool) -> None:
        run, header = visit.run, visit.header
        if visit.prompt_logprobs:
            self._network.send(
                run.station, PromptLogprobs(run.run_id, header.position, visit.prompt_logprobs)
            )
        if visit.head_result:
            self._emit_token(visit, is_sharded)
        elif visit.step < self.head_step + run.needs_head(header):
            index = visit.plan.stage_indexes[self._environment.node_id]
            next_stage = visit.plan.stages[index + 1]
            handoff = Handoff(header, visit.state.tobytes(), visit.trace)
            self._send_handoff(run, next_stage.members, handoff, is_sharded, not visit.is_on_long_lane())
            if (
                header.is_prefill
                and index % math.ceil(len(visit.plan.stages) / MAX_REPORTING_STAGE_COUNT) == 0
            ):
                self._report_progress(visit, 0)
        else:
            # A pass can overtake one that waits for a lost expert. The last one ends a prefill-only run.
            row_count = header.position + len(header.token_ids)
            if row_count >= run.credit.end_position or visit.is_oldest():
                self._report_progress(visit, row_count)

    def start_next_pass(self, run: Run, is_sharded: bool) -> None:
        """Start the head stage's pending pass if the station's credit covers it."""
        header, credit = run.next_header, run.credit
        if header is None or header.position >= credit.end_position:
            return
        run.next_header = None
        handoff = Handoff(header, b"", [] if run.request.return_trace else None)
        successor = credit.successor
        if successor is not None and successor.position == header.position:
            header.run_id = successor.run_id
            header.epoch, header.plan_digest = successor.epoch, successor.plan_digest
            self._send_handoff(run, successor.first_members, handoff, is_sharded)
            return
        if header.position >= credit.epoch_position:
            header.epoch, header.plan_digest = credit.epoch, credit.plan_digest
        if plan := self._inventory.get_plan(run.request.lane, header.epoch, header.plan_digest):
            self._send_handoff(run, plan.stages[0].members, handoff, is_sharded)

    def _send_handoff(
        self, run: Run, members: tuple[int, ...], handoff: Handoff, is_sharded: bool, may_repeat: bool = True
    ) -> None:
        """After a sharded stage both members have the state, so each serves only its counterpart."""
        is_repeated = may_repeat and self._may_repeat and not handoff.header.is_prefill
        for member in (members[run.member_index % len(members)],) if is_sharded else members:
            self._network.send(member, handoff, is_repeated=is_repeated)

    def _emit_token(self, visit: Visit, is_sharded: bool) -> None:
        sampler, header, result = visit.run.sampler, visit.header, visit.head_result
        assert result is not None
        choice: TokenChoice | StreamError | None = TokenChoice(result.token_id, None)
        if sampler is not None:
            logits, position = (
                np.frombuffer(result.logits, np.float32),
                header.position + len(header.token_ids),
            )
            choice = sampler.choose_token(logits, position, partial(self._send_choice, visit, is_sharded))
        if choice is not None:
            self._send_choice(visit, is_sharded, choice)

    def _send_choice(self, visit: Visit, is_sharded: bool, choice: TokenChoice | StreamError) -> None:
        run, header = visit.run, visit.header
        position = header.position + len(header.token_ids)
        if isinstance(choice, StreamError):
            self._network.send(run.station, RunFailed(run.run_id, position - 1, choice))
            return
        token_id, logprobs = choice
        if run.request.ignore_eos or token_id not in self._context.model.eos_token_ids:
            run.next_header = self._create_decode_header(visit, position, token_id)
            self.start_next_pass(run, is_sharded)
        if not (is_sharded and run.member_index):
            digest = self._context.kernels.get_state_digest(visit.state)
            trace = None if visit.trace is None else tuple(visit.trace)
            token = Token(position, token_id, header.epoch, digest, trace, logprobs=logprobs)
            report = TokenReport(run.run_id, token, header.absent_members, self._environment.lateness_s)
            self._network.send(run.station, report, is_repeated=True)

    @staticmethod
    def _create_decode_header(visit: Visit, position: int, token_id: int) -> PassHeader:
        assert visit.head_result is not None
        sampler = visit.run.sampler
        return msgspec.structs.replace(
            visit.header,
            position=position,
            token_ids=(token_id,),
            turn=visit.head_result.next_turn,
            is_prefill=False,
            absent_members=(),
            earlier_token_ids=()
            if sampler is None
            else sampler.get_recent_ids(position, EARLIER_TOKEN_COUNT),
        )

    def report_slow_pass(self, visit: Visit) -> None:
        """Report the steps of a prefill pass that gets too little board time to leave the stage soon."""
        is_due = self._environment.now - visit.run.report_time >= PROGRESS_INTERVAL_S
        if is_due and visit.step > max(visit.reported_step, visit.run.stage.first_step):
            visit.reported_step = visit.step
            self._send_progress(visit, 0)

    def _report_progress(self, visit: Visit, row_count: int) -> None:
        run, now = visit.run, self._environment.now
        if now - run.report_time >= PROGRESS_INTERVAL_S or row_count >= run.credit.end_position:
            run.report_time = now
            self._send_progress(visit, row_count)

    def _send_progress(self, visit: Visit, row_count: int) -> None:
        run, lateness_s = visit.run, self._environment.lateness_s
        self._network.send(
            run.station, PrefillProgress(run.run_id, row_count, lateness_s, visit.header.position, visit.step)
        )
