"""The decode passes on this satellite: its parts, and the messages that start and change a pass.

Every way of computing a pass gives the same bits, so the members need no agreement. Where their views of a
pass differ, a timeout makes them exchange it, and the copy with the higher precedence continues.
"""

from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from orbitmesh.errors import NumericRangeError
from orbitmesh.model import steps
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.decode_messages import (
    GroupHandoff,
    HeadCandidate,
    HeadLogits,
    PassDeclined,
    RoutedShare,
    RouteUpdate,
    ShareRequest,
)
from orbitmesh.protocol.environment import Environment
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.decode.group_pass import GroupPass
from orbitmesh.satellite.bands.decode.group_repair import GroupRepair
from orbitmesh.satellite.bands.decode.pass_memory import (
    PassMemory,
    StepKernels,
    get_share_authors,
    get_share_key,
)
from orbitmesh.satellite.bands.decode.pass_output import DecodeRun, PassOutput
from orbitmesh.satellite.bands.decode.pass_queue import PassQueue
from orbitmesh.satellite.bands.decode.pass_runner import PassRunner
from orbitmesh.satellite.bands.decode.routes import get_precedence
from orbitmesh.satellite.bands.decode.share_exchange import ShareExchange
from orbitmesh.satellite.bands.held_runs import HeldRun, HeldRuns
from orbitmesh.satellite.weights.inventory import Inventory

MAX_MISSING_ROW_COUNT: Final = 4
"""A member that lacks more rows declines the pass. It fetches fewer while the others wait."""


class Decoder:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        inventory: Inventory,
        held: HeldRuns,
        kernels: StepKernels,
        has_urgent_operation: Callable[[], bool],
    ) -> None:
        assert context.group_model is not None
        self._environment = environment
        self._node_id: int = environment.node_id
        self._model = context.group_model
        self._network = network
        self._inventory = inventory
        self._held = held
        self._kernels = kernels
        self._exchange = ShareExchange(environment, network)
        self._output = PassOutput(environment, context, network, held)
        self._head_step: int = self._output.head_step
        self._runs: dict[int, DecodeRun] = {}
        token_time_s = self._model.get_typical_token_time()
        self._queue = PassQueue(environment, network, self._output, token_time_s, self._advance_passes)
        self._repair = GroupRepair(environment, network, self._queue, self._output, self._accept_handoff)
        self.runner = PassRunner(
            environment,
            network,
            inventory,
            self._queue,
            self._output,
            self._repair,
            kernels.timeout_s,
            self._start_next_pass,
            has_urgent_operation,
        )
        held.close_handlers.append(self._close_run)
        network.subscribe(GroupHandoff, self._handle_handoff)
        network.subscribe(RouteUpdate, self._handle_update)
        network.subscribe(HeadCandidate, self._handle_candidate)
        network.subscribe(HeadLogits, self._handle_logits)
        network.subscribe(ShareRequest, self._handle_request)
        network.subscribe(RoutedShare, self._handle_routed_share)
        network.subscribe(PassDeclined, self._handle_decline)
        network.subscribe_link_changes(self._handle_link_change)

    @property
    def pass_count(self) -> int:
        return len(self._queue.list_runs())

    def get_status(self) -> dict[str, int]:
        return {
            "sharded_pass_total": self.runner.pass_total,
            "repair_total": self._repair.repair_total,
            "replica_write_total": self._output.replica_writes.sent_total,
            "dropped_replica_write_total": self._output.replica_writes.dropped_total,
        }

    def handle_burst(self, burst: bytes) -> None:
        if len(burst) != self._kernels.burst_bytes:
            self._network.count_malformed_message()
            return
        key, now = get_share_key(burst), self._environment.now
        run = self._runs.get(key[0])
        if run in self._queue.ready[1:]:
            self._advance_passes()  # A step that ends now precedes adopt_order, as it does with a loan.
        if run is None or run.current is None:
            self._exchange.keep_early_share((burst, now))
            if run is not None and run.pause_end_time > now:
                self._continue_run(run)
            return
        is_taken = run.current.receive_share(burst, now)
        if is_taken:
            self._queue.resume_run(run)
        is_from_lower = key[1] == run.current.position and run.current.memory.neighbors[
            0
        ] in get_share_authors(burst)
        if (is_from_lower and self._queue.adopt_order(run)) or is_taken:
            self._advance_passes()

    def _handle_routed_share(self, _sender: int, message: RoutedShare) -> None:
        self.handle_burst(message.payload)

    def _get_run(self, run_id: int) -> DecodeRun | None:
        if run_id not in self._runs and (held := self._held.runs.get(run_id)):
            self._runs[run_id] = self._output.create_run(held)
        return self._runs.get(run_id)

    def _close_run(self, held: HeldRun) -> None:
        if run := self._runs.pop(held.run_id, None):
            self._queue.drop_pass(run)
            if run.sampled_head is not None:
                run.sampled_head.sampler.close()
            self._advance_passes()

    def _handle_update(self, _station: int, update: RouteUpdate) -> None:
        if run := self._get_run(update.run_id):
            run.apply_update(update, self._environment.now)
            self._start_next_pass(run)
            if run.current is not None and not self._repair.is_connected(run.current):
                self._repair.follow_station(run, run.current)
            self._repair.resolve_contention()
            self._advance_passes()

    def _handle_candidate(self, sender: int, candidate: HeadCandidate) -> None:
        run = self._get_run(candidate.run_id)
        if run and (run.candidate is None or run.candidate.position <= candidate.position):
            run.candidate = candidate
            if run.handoff:
                self._output.forward_to_members(sender, run.handoff.route, candidate)
            if run.candidate_receivers:
                self._output.forward_candidate(run)
            if run.current and run.current.step > self._head_step:
                self._advance_passes()

    def _handle_logits(self, sender: int, logits: HeadLogits) -> None:
        run = self._get_run(logits.run_id)
        if run is None or run.sampled_head is None:
            return
        if not run.sampled_head.record_logits(sender, logits):
            self._network.count_malformed_message()
        elif (
            run.current
            and run.current.step > self._head_step
            and run.sampled_head.has_all_logits(run.current)
        ):
            self._advance_passes()

    def _handle_handoff(self, sender: int, handoff: GroupHandoff) -> None:
        self._output.forward_to_members(sender, handoff.route, handoff)
        self._accept_handoff(handoff)
        self._advance_passes()

    def _handle_request(self, sender: int, request: ShareRequest) -> None:
        handoff = request.handoff
        self._accept_handoff(handoff)
        run = self._runs.get(handoff.run_id)
        if run and run.handoff:
            is_stale = get_precedence(handoff, self._head_step) < get_precedence(run.handoff, self._head_step)
            has_share = self._exchange.resend_shares(sender, handoff.run_id, handoff.position, request.step)
            if is_stale:
                if not has_share or run.handoff.position == handoff.position:
                    self._output.send_report(run)
                    self._network.send(sender, run.handoff)
            elif run.current:
                # Members that rank two passes differently would wait for each other.
                self._queue.enqueue_run(run, min(run.priority, handoff.priority))
                if request.step < run.current.step - 1:  # The sender has started again.
                    self._skip_finished_layers(run, replace(handoff, step=request.step))
            elif not has_share:
                self._network.send(sender, PassDeclined(handoff.run_id, handoff.position))
        self._advance_passes()

    def _handle_decline(self, sender: int, decline: PassDeclined) -> None:
        run = self._runs.get(decline.run_id)
        if run and run.current and run.current.position == decline.position and sender in run.current.group:
            self._repair.repair_group(run, may_defer=False, declining=(sender,))
            self._advance_passes()

    def _handle_link_change(self, neighbor: int, is_usable: bool) -> None:
        for run in [] if is_usable else self._queue.list_runs():
            if run.current and neighbor in run.current.list_adjacent_members():
                is_repaired = self.runner.finish_head_alone(run) or self._repair.repair_group(
                    run, may_defer=True
                )
                if not is_repaired and run.current.memory.is_step_started:
                    self._repair.request_shares(run)
                self._advance_passes()

    def _accept_handoff(self, handoff: GroupHandoff) -> None:
        """Make handoff the run's pass, unless the run has one with the same or a higher precedence."""
        run, route = self._get_run(handoff.run_id), handoff.route
        if run is not None and not self._held.checks.is_valid_group_handoff(handoff, run.held.stream):
            self._network.count_malformed_message()
            return
        if run is not None and run.handoff is not None:
            if get_precedence(handoff, self._head_step) <= get_precedence(run.handoff, self._head_step):
                return
            if self._skip_finished_layers(run, handoff):
                return
            self._queue.drop_pass(run)
        ring = next((index for index, group in enumerate(route.lane.groups) if self._node_id in group), None)
        if run is not None:
            run.set_handoff(handoff, self._environment.now)
        if ring is None:
            return
        plan = self._inventory.get_plan(route.lane.band, route.epoch, route.plan_digest)
        if (
            run is None
            or plan is None
            or not self._inventory.is_ready(plan)
            or not self._begin_pass(run, plan, ring)
        ):
            for member in route.lane.groups[ring]:
                if member != self._node_id:
                    self._network.send(member, PassDeclined(handoff.run_id, handoff.position))

    def _skip_finished_layers(self, run: DecodeRun, handoff: GroupHandoff) -> bool:
        """If the run's pass is beyond handoff, continue it on that route from its layer, and return True.

        Members keep only their last shares, so one that returned to an earlier layer would wait for ever.
        """
        current = run.current
        if current is None or not current.has_passed(handoff):
            return False
        if current.step < min(current.end_step, self._head_step):
            self._repair.regroup_pass(run, handoff.route)
        return True

    def _begin_pass(self, run: DecodeRun, plan: LanePlan, ring: int) -> bool:
        """Queue the run's handoff, and return False if this satellite cannot compute it."""
        handoff, held, now = run.handoff, run.held, self._environment.now
        assert handoff is not None
        stage, group, position = plan.stages[ring], handoff.route.lane.groups[ring], handoff.position
        is_head = handoff.step == self._head_step
        end_step = self._head_step + 1 if is_head else stage.end_step
        is_in_ring = ring == 0 if is_head else stage.first_step <= handoff.step < stage.end_step
        if not (
            is_in_ring
            and plan.is_group(ring, group)
            and self._held.record_tokens(held, position, [handoff.token_id])
        ):
            return False
        layers = steps.get_attention_layers(handoff.step, end_step, self._head_step // 2)
        if any(layer not in held.stream.layers for layer in layers):
            return False
        missing_count = position - held.get_row_count(layers)
        if missing_count > 0 and not handoff.is_trailing:
            others = [other for other in (*group, *handoff.route.holders[ring]) if other != self._node_id]
            self._held.fetch_rows(held, position, held.request.layers, list(dict.fromkeys(others)))
            if missing_count > MAX_MISSING_ROW_COUNT:
                return False
        try:
            state = handoff.state or self._output.embed_token(held, handoff.token_id)
        except NumericRangeError as error:
            self._queue.fail_run(run, error)
            return True
        quarters = [stage.missing_quarters[stage.members.index(member)] for member in group]
        schedule = self._model.get_schedule(
            quarters, group.index(self._node_id), handoff.route.lane.delay_indexes[ring], position
        )
        memory = PassMemory(self._kernels, (handoff.run_id, position, plan.epoch), self._node_id, state)
        memory.set_input_time(now if handoff.state else now + self._output.embedding_s)
        run.current = GroupPass(
            handoff,
            ring,
            end_step,
            self._node_id,
            schedule,
            held.stream,
            memory,
            self._exchange,
            self._head_step,
        )
        run.plan, run.current.has_earlier_rows = plan, missing_count <= 0
        self._queue.add_pass(run, run.current)
        if not self._repair.is_connected(run.current):
            self._repair.repair_group(run, may_defer=True)
        self._repair.resolve_contention()
        return True

    def _start_next_pass(self, run: DecodeRun) -> None:
        """The members' pauses may differ, so the first share of the next pass ends this one's."""
        if (pending := run.next_handoff) is None:
            return
        start_time = run.get_start_time(pending)
        if start_time > self._environment.now and not self._exchange.has_early_share(
            pending.run_id, pending.position
        ):
            self._environment.call_at(start_time, self._end_pause, run, pending)
        elif handoff := self._output.take_next_pass(run):
            self._accept_handoff(handoff)

    def _end_pause(self, run: DecodeRun, pending: GroupHandoff) -> None:
        if run.next_handoff is pending and self._runs.get(pending.run_id) is run:
            run.pause_end_time = min(run.pause_end_time, self._environment.now)
            self._continue_run(run)

    def _continue_run(self, run: DecodeRun) -> None:
        self._start_next_pass(run)
        self._advance_passes()

    def _advance_passes(self) -> None:
        self.runner.advance_passes()
