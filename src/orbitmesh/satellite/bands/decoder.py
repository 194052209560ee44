"""The decode passes on this satellite: which one has the board, and what happens when a share is overdue.

Every way of computing a pass gives the same bits, so the members need no agreement. Where their views of a
pass differ, a timeout makes them exchange it, and the copy with the higher precedence continues.
"""

from collections.abc import Callable
from math import inf
from typing import Final

from msgspec.structs import replace

from orbitmesh.errors import NumericRangeError
from orbitmesh.model import steps
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.band_messages import (
    Group,
    GroupHandoff,
    HeadCandidate,
    PassDeclined,
    Route,
    RoutedShare,
    RouteUpdate,
    ShareRequest,
)
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.data_messages import RunFailed
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.streams import StreamError, TraceEntry
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.group_pass import GroupPass, ShareExchange
from orbitmesh.satellite.bands.held_runs import HeldRun, HeldRuns
from orbitmesh.satellite.bands.pass_loan import PassLoan
from orbitmesh.satellite.bands.pass_memory import PassMemory, StepKernels
from orbitmesh.satellite.bands.pass_output import DecodeRun, PassOutput
from orbitmesh.satellite.bands.routes import find_fallback, get_precedence, is_same_plan, replace_group
from orbitmesh.satellite.inventory import Inventory

SHARE_TIMEOUT_HOP_COUNT: Final = 10
"""A share is requested this many link delays after the end of the own work, which allows for a detour."""
MAX_TIMEOUT_COUNT: Final = 6
"""Each timeout is twice the previous one. After the last, the pass is left to the station's recovery."""
MAX_MISSING_ROW_COUNT: Final = 4
"""A member that lacks more rows declines the pass. It fetches fewer while the others wait."""
ACTIVATION_SAMPLE_INTERVAL: Final = 16
"""One position in this many counts its experts. No plan of a band depends on them, so they are only shown."""
PHASE_TIMEOUT_FACTOR: Final = 1.5
"""After this many token times without a stage's end, the lane's other streams count as gone."""


class Decoder:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        network: Network,
        inventory: Inventory,
        held: HeldRuns,
        kernels: StepKernels,
    ) -> None:
        assert context.group_model is not None
        self.pass_total = 0
        self.repair_total = 0
        self._environment = environment
        self._node_id: int = environment.node_id
        self._context = context
        self._model = context.group_model
        self._network = network
        self._inventory = inventory
        self._held = held
        self._kernels = kernels
        self._exchange = ShareExchange(environment, network, self._kernels)
        self._output = PassOutput(environment, context, network, held)
        self._head_step: int = self._output.head_step
        self._share_timeout_s: float = SHARE_TIMEOUT_HOP_COUNT * self._model.get_hop_time()
        self._phase_timeout_s: float = PHASE_TIMEOUT_FACTOR * self._model.get_typical_token_time()
        self._runs: dict[int, DecodeRun] = {}
        self._queue: list[DecodeRun] = []
        """The runs that have a pass here, by priority. Only the first starts steps."""
        self._entering: list[DecodeRun] = []
        self._stage_end = (-inf, 0)
        """The time and the run id of the last stage that ended here."""
        self._free_time = inf
        """The end of the board's committed work, or inf while decoding does not hold the board."""
        self._served_pass: GroupPass | None = None
        self._timer: Cancellable | None = None
        self._timer_time = inf
        self._loan: PassLoan | None = None
        self._timeout_count = 0
        self._call_at = environment.call_at
        self._charge_board = environment.charge_board
        self._timeout_callback: Callable[[], None] = self._handle_timeout
        self._advance_callback: Callable[[], None] = self._advance_passes
        held.close_handlers.append(self._close_run)
        network.subscribe(GroupHandoff, self._handle_handoff)
        network.subscribe(RouteUpdate, self._handle_update)
        network.subscribe(HeadCandidate, self._handle_candidate)
        network.subscribe(ShareRequest, self._handle_request)
        network.subscribe(RoutedShare, self._handle_routed_share)
        network.subscribe(PassDeclined, self._handle_decline)
        network.subscribe_link_changes(self._handle_link_change)

    @property
    def pass_count(self) -> int:
        return len(self._queue) + len(self._entering)

    def handle_burst(self, burst: bytes) -> None:
        run_id = self._exchange.receive_burst(burst)
        run = None if run_id is None else self._runs.get(run_id)
        if run is not None and run.current is not None:
            run.current.relay_shares()
            if self._queue and run is self._queue[0] and run.current.has_all_shares():
                self._advance_passes(is_last_share=True)

    def lend_pass(self) -> tuple[int, int, int] | None:
        """Lend the first pass if nothing but its shares decides its next steps (protocol/step_loan.py)."""
        run = self._queue[0] if self._queue else None
        current = run.current if run else None
        if run is None or current is None or current.trace is not None or self._timeout_count:
            return None
        route = run.latest_route
        if self._is_sampled(current) or (route and route.lane.groups[current.ring] != current.group):
            return None
        stop_step = min(current.end_step, self._head_step) - 1
        if (
            not (current.has_earlier_rows and current.is_step_started and current.step < stop_step)
            or current.has_any_share()
        ):
            return None
        for member in current.list_adjacent_members():
            if not self._network.is_link_usable(member):
                return None
        if run.plan is None or not self._inventory.is_ready(run.plan):
            return None
        if self._loan is None:
            self._loan = PassLoan(
                self._node_id, self._context, self._kernels, self._exchange, self._share_timeout_s
            )
        deadline = self._timer_time
        self._set_timer(inf, self._advance_callback)
        return self._loan.lend_pass(current, stop_step, deadline)

    def return_pass(self) -> None:
        current = self._queue[0].current
        assert current is not None and self._loan is not None
        deadline = self._loan.return_pass()
        self._free_time = max(self._free_time, current.step_end_time)
        self._charge_board(self._free_time)
        if current.is_step_started and not current.has_all_shares():
            self._set_timer(deadline, self._timeout_callback)
        else:
            self._advance_passes()

    def _handle_routed_share(self, _sender: int, message: RoutedShare) -> None:
        self.handle_burst(message.payload)

    def _get_run(self, run_id: int) -> DecodeRun | None:
        if run_id not in self._runs and (held := self._held.runs.get(run_id)):
            self._runs[run_id] = DecodeRun(held)
        return self._runs.get(run_id)

    def _close_run(self, held: HeldRun) -> None:
        if run := self._runs.pop(held.run_id, None):
            self._drop_pass(run)
            self._advance_passes()

    def _handle_update(self, _station: int, update: RouteUpdate) -> None:
        if run := self._get_run(update.run_id):
            run.apply_update(update, self._environment.now)
            self._start_next_pass(run)
            if run.current is not None and not self._is_connected(run.current):
                self._follow_station(run, run.current)
            self._advance_passes()

    def _handle_candidate(self, _sender: int, candidate: HeadCandidate) -> None:
        run = self._get_run(candidate.run_id)
        if run and (run.candidate is None or run.candidate.position <= candidate.position):
            run.candidate = candidate
            if run.candidate_receivers:
                self._output.forward_candidate(run)
            if run.current and run.current.step > self._head_step:
                self._advance_passes()

    def _handle_handoff(self, _sender: int, handoff: GroupHandoff) -> None:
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
                    self._network.send(sender, run.handoff)
            elif run.current:
                # Members that rank two passes differently would wait for each other.
                self._enqueue_run(run, min(run.priority, handoff.priority))
            elif not has_share:
                self._network.send(sender, PassDeclined(handoff.run_id, handoff.position))
        self._advance_passes()

    def _handle_decline(self, sender: int, decline: PassDeclined) -> None:
        run = self._runs.get(decline.run_id)
        if run and run.current and run.current.position == decline.position and sender in run.current.group:
            self._repair_group(run, may_defer=False, declining=(sender,))
            self._advance_passes()

    def _handle_link_change(self, neighbor: int, is_usable: bool) -> None:
        for run in [] if is_usable else self._queue + self._entering:
            if run.current and neighbor in run.current.list_adjacent_members():
                if not self._repair_group(run, may_defer=True) and run.current.is_step_started:
                    self._request_shares(run)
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
            self._drop_pass(run)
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
        if missing_count > 0:
            others = [other for other in (*group, *handoff.route.holders[ring]) if other != self._node_id]
            self._held.fetch_rows(held, position, held.request.layers, list(dict.fromkeys(others)))
        if missing_count > MAX_MISSING_ROW_COUNT:
            return False
        try:
            state = handoff.state or self._output.embed_token(handoff.token_id)
        except NumericRangeError as error:
            self._fail_run(run, error)
            return True
        quarters = [stage.missing_quarters[stage.members.index(member)] for member in group]
        schedule = self._model.get_schedule(
            quarters, group.index(self._node_id), handoff.route.lane.delay_index, position
        )
        memory = PassMemory(
            self._kernels, handoff.run_id, position, handoff.route.epoch, self._node_id, state
        )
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
        end_time, last_run_id = self._stage_end
        if handoff.is_entering and (
            self._queue or (last_run_id != held.run_id and now < end_time + self._phase_timeout_s)
        ):
            self._entering.append(run)
            self._call_at(now + self._phase_timeout_s, self._end_phase_wait, run, run.current)
        else:
            self._enqueue_run(run, handoff.priority)
        if not self._is_connected(run.current):
            self._repair_group(run, may_defer=True)
        self._yield_to_pairs()
        return True

    def _enqueue_run(self, run: DecodeRun, priority: float) -> None:
        if run in self._entering:
            self._entering.remove(run)
        if run not in self._queue:
            self._queue.append(run)
        run.priority = priority
        self._queue.sort(key=lambda other: (other.priority, other.held.run_id))

    def _end_phase_wait(self, run: DecodeRun, group_pass: GroupPass) -> None:
        if run.current is group_pass and run in self._entering:
            self._enqueue_run(run, self._environment.now)
            self._advance_passes()

    def _yield_to_pairs(self) -> None:
        """As a third member, leave the group if another lane's pair needs this board."""
        passes = [run.current for run in self._queue if run.current]
        pair_lanes = {item.handoff.route.lane.lane_id for item in passes if len(item.group) == 2}
        for run in self._queue.copy() if pair_lanes else []:
            current = run.current
            is_third = current is not None and len(current.group) == 3 and current.group[1] != self._node_id
            if current and is_third and current.handoff.route.lane.lane_id not in pair_lanes:
                route, pair = current.handoff.route, tuple(m for m in current.group if m != self._node_id)
                self.repair_total += 1
                self._regroup_pass(run, replace_group(route, current.ring, pair, route.absent_members))

    def _repair_group(self, run: DecodeRun, may_defer: bool, declining: Group = ()) -> bool:
        """Continue the pass on a fallback pair if this member is the one to start it."""
        current = run.current
        assert current is not None
        route, members = current.handoff.route, current.list_adjacent_members()
        absent = {*route.absent_members, *declining, *filter(self._network.is_neighbor_silent, members)}
        may_defer = may_defer and absent.isdisjoint(members)
        pair = find_fallback(
            route, current.ring, self._node_id, absent, self._network.is_link_usable, may_defer
        )
        if pair is None:
            return not may_defer and self._follow_station(run, current)
        self.repair_total += 1
        self._regroup_pass(run, replace_group(route, current.ring, pair, tuple(sorted(absent))))
        return True

    def _follow_station(self, run: DecodeRun, current: GroupPass) -> bool:
        """Move a blocked pass to the station's latest route at once, if that has another group."""
        route = run.latest_route
        if route is None or route.lane.groups[current.ring] == current.group:
            return False
        if is_same_plan(route, current.handoff.route):
            self._regroup_pass(run, route)
            return True
        trace: list[TraceEntry] | None = None if current.trace is None else []
        handoff = replace(current.handoff, route=route, step=0, state=b"", trace=trace)
        self._drop_pass(run)
        for member in route.lane.groups[0]:
            self._network.send(member, handoff, is_repeated=True)
        return True

    def _is_connected(self, current: GroupPass) -> bool:
        return all(map(self._network.is_link_usable, current.list_adjacent_members()))

    def _regroup_pass(self, run: DecodeRun, route: Route) -> None:
        """Continue the pass from the start of its layer on route's group, and tell the members that leave."""
        current = run.current
        assert current is not None
        if current.step > self._head_step or (current.ring and current.step == self._head_step):
            # The state has left this ring, and the first ring can compute the whole head.
            if current.ring:
                self._drop_pass(run)
            return
        self._output.send_report(run)
        step, state, trace = current.get_restart_point()
        handoff = replace(
            current.handoff,
            route=route,
            step=step,
            state=state,
            trace=trace,
            priority=run.priority,
            is_entering=run in self._entering,
        )
        for member in sorted({*current.group, *route.lane.groups[current.ring]} - {self._node_id}):
            self._network.send(member, handoff, is_repeated=True)
        if step == self._head_step:
            run.candidate_receivers = [other for other in route.lane.groups[0] if other not in current.group]
            self._output.forward_candidate(run)
        self._accept_handoff(handoff)

    def _drop_pass(self, run: DecodeRun) -> None:
        if run.current is not None:
            self._output.publish_rows(run)
        run.current = None
        for runs in (self._queue, self._entering):
            if run in runs:
                runs.remove(run)

    def _fail_run(self, run: DecodeRun, error: NumericRangeError) -> None:
        assert run.handoff is not None
        failure = RunFailed(
            run.held.run_id, run.handoff.position, StreamError("numeric_overflow", str(error))
        )
        self._network.send(run.held.station, failure)
        self._drop_pass(run)

    def _advance_passes(self, is_last_share: bool = False) -> None:
        """Do everything that is possible now for the first pass, then set the timer or release the board.

        Only the arrival of a step's last share starts work in the past, and only since the pass is the first.
        """
        self._set_timer(inf, self._advance_callback)
        while self._queue:
            if self._free_time == inf:
                self._free_time = self._environment.hold_board()
            run, now = self._queue[0], self._environment.now
            current = run.current
            assert current is not None
            if current is not self._served_pass:
                self._served_pass, self._free_time = current, max(self._free_time, now)
            if current.is_step_started and not current.has_all_shares():
                self._set_timeout()
                return
            if now < self._free_time:
                self._set_timer(self._free_time, self._advance_callback)
                return
            if not is_last_share:
                self._free_time = now
            try:
                if not self._advance_pass(run, current):
                    self._set_timeout()
                    return
            except NumericRangeError as error:
                self._fail_run(run, error)
            self._timeout_count = 0
        if self._free_time < inf:
            self._environment.release_board()
            if self._loan:
                self._loan.release_pass()
            self._free_time, self._timeout_count, self._served_pass = inf, 0, None

    def _set_timeout(self) -> None:
        timeout_s = self._share_timeout_s * (1 << self._timeout_count)
        self._set_timer(max(self._free_time, self._environment.now) + timeout_s, self._timeout_callback)

    def _set_timer(self, time: float, callback: Callable[[], None]) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_time = self._call_at(time, callback) if time < inf else None, time

    def _advance_pass(self, run: DecodeRun, current: GroupPass) -> bool:
        """Join the pass's step and take its next action. Return False if that has to wait."""
        if current.is_step_started:
            current.join_step()
            if current.step % 2 and self._is_sampled(current):
                self._inventory.count_activations(current.step // 2 - 1, current.memory.copy_gates())
        if current.step == current.end_step:
            return self._finish_pass(run, current)
        if current.step % 2 and not self._begin_layer(run, current):
            return run.current is not current
        current.start_step(self._free_time)
        self._free_time = current.step_end_time
        self._charge_board(self._free_time)
        current.relay_shares()
        if current.ring and current.step == self._head_step:
            self._output.send_state(run, current, run.get_route(current.handoff.route, self._environment.now))
            self._end_stage(run)
        return True

    def _is_sampled(self, current: GroupPass) -> bool:
        """Return whether this member counts the pass's experts, which a step loan does not do."""
        return current.position % ACTIVATION_SAMPLE_INTERVAL == 0 and self._node_id == current.group[0]

    def _begin_layer(self, run: DecodeRun, current: GroupPass) -> bool:
        """Return False if the pass has left this group or waits for rows."""
        assert run.plan is not None
        if not self._inventory.is_ready(run.plan):
            self._drop_pass(run)
            return False
        if current.step == self._head_step:
            return True
        if run.latest_route is not None:
            route = run.get_route(current.handoff.route, self._environment.now)
            if route.lane.groups[current.ring] != current.group:
                self._regroup_pass(run, route)
                return False
        rows = run.held.stream.layers[current.step // 2]
        if rows.row_count < current.position:
            rows.wait_for_rows(current.position, self._handle_rows)
        return rows.row_count >= current.position

    def _handle_rows(self) -> None:
        self._call_at(self._environment.now, self._advance_callback)

    def _finish_pass(self, run: DecodeRun, current: GroupPass) -> bool:
        route = run.get_route(current.handoff.route, self._environment.now)
        if current.step <= self._head_step:
            self._output.send_state(run, current, route)
            self._end_stage(run)
        elif current.ring:
            self._output.send_candidate(run, current)
        elif not self._output.emit_token(run, current):
            return False
        self.pass_total += current.handoff.step < self._head_step
        self._drop_pass(run)
        self._start_next_pass(run)
        return True

    def _end_stage(self, run: DecodeRun) -> None:
        now = self._environment.now
        self._output.publish_rows(run)
        self._stage_end = (now, run.held.run_id)
        if self._entering:
            self._enqueue_run(self._entering[0], max(now, run.priority + 1e-6))

    def _start_next_pass(self, run: DecodeRun) -> None:
        if handoff := self._output.take_next_pass(run):
            self._accept_handoff(handoff)

    def _request_shares(self, run: DecodeRun) -> None:
        current = run.current
        assert current is not None
        self._output.send_report(run)
        request = ShareRequest(replace(current.handoff, priority=run.priority), current.step)
        for member in current.list_adjacent_members():
            self._network.send(member, request)

    def _handle_timeout(self) -> None:
        run, self._timer = self._queue[0], None
        current = run.current
        assert current is not None
        self._timeout_count += 1
        if current.step > self._head_step:
            self._compute_missing_candidate(run, current)
        elif self._timeout_count > MAX_TIMEOUT_COUNT:
            self._drop_pass(run)
            self._timeout_count = 0
        elif self._is_connected(current) or not self._repair_group(run, may_defer=self._timeout_count == 1):
            self._request_shares(run)
        self._advance_passes()

    def _compute_missing_candidate(self, run: DecodeRun, current: GroupPass) -> None:
        try:
            self._free_time = self._environment.now + self._output.compute_candidate(run, current)
            self._charge_board(self._free_time)
        except NumericRangeError as error:
            self._fail_run(run, error)
