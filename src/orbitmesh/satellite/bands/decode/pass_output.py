"""What leaves a group: the state, the new KV rows, the head's candidate, the token and the next pass."""

from collections.abc import Callable
from functools import partial
from math import inf, nextafter
from typing import Final

from msgspec.structs import replace

from orbitmesh.model import steps
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.model.sampling import TokenChoice
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.placement.bands.group_model import FIRST_RING_SHARD_COUNT
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.decode_messages import (
    ROUTE_LEAD_S,
    GroupHandoff,
    HeadCandidate,
    HeadLogits,
    Route,
    RouteUpdate,
)
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.link_messages import LinkNotice
from orbitmesh.protocol.message import Message
from orbitmesh.protocol.run_messages import RunFailed, TokenReport
from orbitmesh.protocol.streams import StreamError, Token, TraceEntry
from orbitmesh.protocol.timeouts import PAUSE_SPREAD
from orbitmesh.routing.network import Network
from orbitmesh.satellite.bands.decode.group_pass import GroupPass
from orbitmesh.satellite.bands.decode.routes import is_same_plan, list_served
from orbitmesh.satellite.bands.decode.sampled_head import SampledHead
from orbitmesh.satellite.bands.held_runs import HeldRun, HeldRuns
from orbitmesh.satellite.bands.replica_writes import ReplicaWrites
from orbitmesh.satellite.bands.token_log import TokenLog
from orbitmesh.satellite.run_sampler import RunSampler


class DecodeRun:
    """What a holder knows about a run's passes. It has at most one of them at a time."""

    def __init__(self, held: HeldRun, sampled_head: SampledHead | None) -> None:
        self.held: Final = held
        self.sampled_head: Final = sampled_head
        self.handoff: GroupHandoff | None = None
        """The one with the highest precedence so far, which may have ended or be for another group."""
        self.current: GroupPass | None = None
        self.plan: LanePlan | None = None
        self.priority = 0.0
        self.latest_route: Route | None = None
        """The station's latest route, until a pass has it."""
        self.end_position = 0
        self.candidate: HeadCandidate | None = None
        self.candidate_receivers: list[int] = []
        """The members that joined during the head, to which the last ring sends no candidate."""
        self.unsent_report: TokenReport | None = None
        """The last token, which the group's first member reports unless it has missed it."""
        self.next_handoff: GroupHandoff | None = None
        """The pass that starts as soon as end_position and pause_end_time allow."""
        self.pause_end_time = -inf
        """-inf unless the host was short of CPU time at the last token."""

    def apply_update(self, update: RouteUpdate, now: float) -> None:
        self.held.activity_time = now
        self.end_position = max(self.end_position, update.end_position)
        routes = (self.latest_route, self.handoff.route if self.handoff else None)
        if all(route is None or route.version < update.route.version for route in routes):
            # The station's clock may be ahead of this one.
            start_time = min(update.route.start_time, now + ROUTE_LEAD_S)
            self.latest_route = replace(update.route, start_time=start_time)

    def set_handoff(self, handoff: GroupHandoff, now: float) -> None:
        if self.latest_route and self.latest_route.version <= handoff.route.version:
            self.latest_route = None
        self.handoff, self.next_handoff, self.held.activity_time = handoff, None, now
        self.end_position = max(self.end_position, handoff.end_position)

    def get_start_time(self, handoff: GroupHandoff) -> float:
        """Return the end of the pause before handoff. Members that a route replaces are soon released."""
        latest = self.latest_route
        if latest is None or (
            is_same_plan(latest, handoff.route) and latest.lane.groups[0] == handoff.route.lane.groups[0]
        ):
            return self.pause_end_time
        return min(self.pause_end_time, latest.start_time)

    def get_route(self, route: Route, now: float, is_between_tokens: bool = False) -> Route:
        """Return the route on which a pass that has route continues."""
        latest = self.latest_route
        if latest is None or now < latest.start_time:
            return route
        return latest if is_between_tokens or is_same_plan(latest, route) else route


class PassOutput:
    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, held: HeldRuns
    ) -> None:
        self._environment = environment
        self._node_id: int = environment.node_id
        self._context = context
        self._network = network
        self._held = held
        self.replica_writes: Final = ReplicaWrites(environment, context, network, held)
        self._token_log: Final = TokenLog(environment, network, held)
        self._handoff_priority = -inf
        """Of the last handoff. Two passes that leave at one instant keep their order in the next ring."""
        self._layer_count: int = context.model.shape.layer_count
        self.head_step: int = steps.get_step_count(self._layer_count) - 1
        self.embedding_s: float = context.costs.get_duration(context.costs.get_embedding_work(1))
        self._failed_neighbors: dict[int, tuple[int, ...]] = {}
        """By neighbor, from its last LinkNotice."""
        network.subscribe(LinkNotice, self._handle_link_notice)

    def _handle_link_notice(self, neighbor: int, notice: LinkNotice) -> None:
        self._failed_neighbors[neighbor] = notice.failed_neighbors

    def create_run(self, held: HeldRun) -> DecodeRun:
        if held.request.sampling is None:
            return DecodeRun(held, None)
        sampler = RunSampler(self._environment, self._context, held.request.sampling, held.stream)
        return DecodeRun(
            held, SampledHead(self._context, held.catalog.get_block("head"), self._node_id, sampler)
        )

    def embed_token(self, held: HeldRun, token_id: int) -> bytes:
        return self._context.kernels.embed_tokens(held.catalog.get_block("embedding"), [token_id]).tobytes()

    def publish_rows(self, run: DecodeRun) -> None:
        """Mark the rows of the attention steps joined since the last call, and mirror them outward."""
        current = run.current
        assert current is not None
        layers = steps.get_attention_layers(current.mirrored_step, current.step, self._layer_count)
        current.mirrored_step = current.step
        if not layers:
            return
        for layer in layers:
            run.held.stream.layers[layer].mark_present(current.position, 1)
        route = run.latest_route or current.handoff.route
        mirrors = [holder for holder in route.holders[current.ring] if holder not in current.group]
        receivers = list_served(self._node_id, current.group, mirrors)
        if receivers:
            for mirror in self._held.create_mirrors(
                run.held, current.position, layers, current.run_id, False
            ):
                for receiver in receivers:
                    self._network.send(receiver, mirror)
        if route.replica is not None and self._node_id == current.group[-1]:
            pair = route.replica.groups[current.ring]
            self.replica_writes.send_rows(run.held, current.position, layers, route.replica.run_id, pair)

    def send_state(self, run: DecodeRun, current: GroupPass, route: Route) -> None:
        """Hand the pass to the next ring. After the last layer, that is the first ring's part of the head."""
        is_trailing = current.handoff.is_trailing and current.step < self.head_step
        self._handoff_priority = max(self._environment.now, nextafter(self._handoff_priority, inf))
        handoff = GroupHandoff(
            current.run_id,
            route,
            run.end_position,
            current.position,
            current.handoff.token_id,
            current.step,
            current.memory.get_state(),
            inf if is_trailing and run.priority == inf else self._handoff_priority,
            current.trace,
            is_trailing=is_trailing,
            is_urgent=current.handoff.is_urgent,
        )
        self._send_to_next_ring(run, current, route, handoff)
        if run.sampled_head is not None and not current.ring:
            run.sampled_head.sampler.prefetch_mask(current.position + 1)  # This member may be new to the run.

    def start_sampled_head(self, run: DecodeRun, current: GroupPass, free_time: float) -> float:
        """Take the place of the head's step and its join, and return the end of the board's work."""
        assert run.sampled_head is not None
        messages, duration_s = run.sampled_head.compute_own_logits(current)
        now, route = self._environment.now, current.handoff.route
        if current.ring:
            route = run.get_route(route, now)
            self.send_state(run, current, route)
        current.step += 1
        end_time = max(free_time, now) + duration_s
        self._environment.call_at(end_time, self._send_logits, run, route, messages)
        return end_time

    def _send_logits(self, run: DecodeRun, route: Route, messages: list[HeadLogits]) -> None:
        """Another member may have sent the state on a later route."""
        receivers = {*route.lane.groups[0], *run.get_route(route, self._environment.now).lane.groups[0]}
        # The longer way is the critical path, so its copy leaves first.
        for receiver in sorted(receivers - {self._node_id}, key=self._network.get_route_delay, reverse=True):
            for message in messages:
                self._network.send(receiver, message)

    def send_candidate(self, run: DecodeRun, current: GroupPass) -> None:
        if run.sampled_head is not None:
            return
        token_id, logit = current.memory.get_candidate()
        trace = [entry for entry in current.trace or () if entry.block == "head"]
        candidate = HeadCandidate(current.run_id, current.position, current.epoch, logit, token_id, trace)
        self._send_to_next_ring(
            run, current, run.get_route(current.handoff.route, self._environment.now), candidate
        )

    def forward_candidate(self, run: DecodeRun) -> None:
        candidate = run.candidate
        if candidate is not None and run.handoff is not None and candidate.position == run.handoff.position:
            while run.candidate_receivers:
                self._network.send(run.candidate_receivers.pop(), candidate, is_repeated=True)

    def forward_to_members(self, sender: int, route: Route, message: Message) -> None:
        """Forward a message of the previous ring to each adjacent member without a link to that ring.

        Its own copy takes a detour of at least three hops, and this one arrives after two.
        """
        groups = route.lane.groups
        for ring, group in enumerate(groups):
            if self._node_id in group and sender in groups[ring - 1] and sender not in group:
                for member in group:
                    if member + sender - self._node_id in self._failed_neighbors.get(member, ()):
                        self._network.send(member, message, is_repeated=True)

    def compute_candidate(self, run: DecodeRun, current: GroupPass) -> float:
        """Compute the overdue part of the head here, and return its board time."""
        if run.sampled_head is not None:
            return run.sampled_head.compute_missing_logits(current)
        context = self._context
        logit, token_id = context.kernels.run_head(
            run.held.catalog.get_block("head"),
            current.memory.get_state_array(),
            FIRST_RING_SHARD_COUNT,
            HEAD_SHARD_COUNT,
        )
        trace = [TraceEntry(self._layer_count, "head", self._node_id, current.epoch)]
        run.candidate = HeadCandidate(current.run_id, current.position, current.epoch, logit, token_id, trace)
        return context.costs.get_duration(
            context.costs.get_head_work(1 - FIRST_RING_SHARD_COUNT / HEAD_SHARD_COUNT)
        )

    def emit_token(
        self, run: DecodeRun, current: GroupPass, continue_run: Callable[[DecodeRun], None]
    ) -> bool:
        """Choose the token, report it and prepare the next pass. Return False if the candidate is missing.

        If a grammar's mask is late, the pass frees the board, and continue_run is called after the choice.
        """
        if run.sampled_head is not None:
            return self._emit_sampled_token(run, current, run.sampled_head, continue_run)
        candidate = run.candidate
        if candidate is None or (candidate.position, candidate.epoch) != (current.position, current.epoch):
            return False
        token_id, logit = current.memory.get_candidate()
        if candidate.logit > logit:
            token_id = candidate.token_id
        self._report_token(run, current, token_id, None, candidate.trace)
        return True

    def _emit_sampled_token(
        self, run: DecodeRun, current: GroupPass, head: SampledHead, continue_run: Callable[[DecodeRun], None]
    ) -> bool:
        if not head.has_all_logits(current):
            return False
        entries = head.list_trace_entries(current)
        choice = head.choose_token(
            current, partial(self._report_late_choice, run, current, entries, continue_run)
        )
        if choice is not None:
            self._report_choice(run, current, entries, choice)
        return True

    def _report_late_choice(
        self,
        run: DecodeRun,
        current: GroupPass,
        entries: list[TraceEntry],
        continue_run: Callable[[DecodeRun], None],
        choice: TokenChoice | StreamError,
    ) -> None:
        if run.handoff is not None and run.handoff.position == current.position:
            self._report_choice(run, current, entries, choice)
            continue_run(run)

    def _report_choice(
        self, run: DecodeRun, current: GroupPass, entries: list[TraceEntry], choice: TokenChoice | StreamError
    ) -> None:
        if isinstance(choice, StreamError):
            self._network.send(run.held.station, RunFailed(current.run_id, current.position, choice))
            return
        self._report_token(run, current, choice.token_id, choice.logprobs, entries)
        if all(entry.satellite != current.group[0] for entry in entries):
            self.send_report(run)  # The first member has missed the head.

    def _report_token(
        self,
        run: DecodeRun,
        current: GroupPass,
        token_id: int,
        logprobs: TokenLogprobs | None,
        head_entries: list[TraceEntry],
    ) -> None:
        position, request = current.position + 1, run.held.request
        digest = self._context.kernels.get_state_digest(current.memory.get_state_array())
        trace = None if current.trace is None else (*current.trace, *head_entries)
        token = Token(position, token_id, current.epoch, digest, trace, logprobs=logprobs)
        environment, absent_members = self._environment, current.handoff.route.absent_members
        pause_s = environment.pause_s
        if pause_s:
            pause_s *= 1 + PAUSE_SPREAD * (int(digest[:2], 16) / 128 - 1)  # Equal on all members.
        run.pause_end_time = environment.now + pause_s if pause_s else -inf
        run.unsent_report = TokenReport(
            current.run_id, token, absent_members, environment.lateness_s, pause_s
        )
        if self._node_id == current.group[0]:
            self.send_report(run)
        if request.ignore_eos or token_id not in self._context.model.eos_token_ids:
            trace_entries: list[TraceEntry] | None = [] if request.return_trace else None
            run.next_handoff = GroupHandoff(
                current.run_id,
                current.handoff.route,
                0,
                position,
                token_id,
                0,
                b"",
                self._environment.now if current.handoff.is_urgent else run.priority,
                trace_entries,
            )

    def send_report(self, run: DecodeRun) -> None:
        if run.unsent_report is not None:
            self._network.send(run.held.station, run.unsent_report, is_repeated=True)
            self._token_log.record_token(run.held.run_id, run.unsent_report.token)
        run.unsent_report = None

    def take_next_pass(self, run: DecodeRun) -> GroupHandoff | None:
        """Return the next pass if the station permits it, and announce it if its lane or epoch is new.

        The other members may have ended the token before the new route started.
        """
        handoff = run.next_handoff
        if handoff is None or handoff.position >= run.end_position:
            return None
        old_route, previous = handoff.route, handoff.route.lane
        route = run.get_route(handoff.route, self._environment.now, is_between_tokens=True)
        # In a new lane, the order of arrival delays one stream by at most a stage. Waiting for the lane's
        # free phase would cost up to a whole token.
        keeps_turn = route.lane.lane_id == previous.lane_id and run.pause_end_time == -inf
        priority = handoff.priority if keeps_turn else self._environment.now
        handoff = replace(handoff, route=route, end_position=run.end_position, priority=priority)
        if route is not old_route and (route.lane, route.epoch) != (previous, old_route.epoch):
            self.send_report(run)  # The announcement may reach the first member before it has the token.
            for member in sorted({*previous.groups[0], *route.lane.groups[0]} - {self._node_id}):
                self._network.send(member, handoff, is_repeated=True)
        return handoff

    def _send_to_next_ring(self, run: DecodeRun, current: GroupPass, route: Route, message: Message) -> None:
        """The members divide the receivers, unless the lane is new: the others may not have switched yet."""
        assert run.plan is not None
        stages, ring = run.plan.stages, (current.ring + 1) % len(route.lane.groups)
        receivers = route.lane.groups[ring]
        id_offset = receivers[0] - stages[current.ring].members[stages[ring].members.index(receivers[0])]
        is_new = route is not current.handoff.route and route.lane != current.handoff.route.lane
        for receiver in (
            receivers if is_new else list_served(self._node_id, current.group, receivers, id_offset)
        ):
            self._network.send(receiver, message, is_repeated=True)
