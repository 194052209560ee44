"""Complete satellites and stations: streams stay exact while their lanes change epoch."""

from itertools import pairwise
from random import Random

import msgspec
import pytest

from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.model.text.vocabulary import create_prompt
from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.streams import StreamRequest, TraceEntry
from orbitmesh.runtime.common.deployment import Deployment
from tests.support.control_cluster import SPARE, ControlCluster, create_lane_plan, replace_satellite

OVERRIDES = ["cost_model.hidden_size=1024", "board.gflops=1"]
TOKEN_COUNT = 200


class RecordedStream:
    def __init__(self, cluster: ControlCluster, checkpoint, station_index: int) -> None:
        self._cluster = cluster
        self.tokens, self.times, self.errors = [], [], []
        self.is_finished = False
        prompt = tuple(checkpoint.tokenizer.encode_text(create_prompt(0, 8, Random(station_index))))
        self._expected = ReferenceDecoder(checkpoint).decode(prompt, TOKEN_COUNT, True)
        request = StreamRequest(
            prompt_token_ids=prompt, max_tokens=TOKEN_COUNT, ignore_eos=True, return_trace=True
        )
        station = cluster.nodes.stations[station_index]
        cluster.call_node(station, cluster.get_node(station).streams.create_stream, request, self)

    def handle_start(self, stream_id, request) -> None:
        pass

    def handle_token(self, token, text, finish_reason) -> None:
        self.tokens.append(token)
        self.times.append(self._cluster.now)

    def call_when_drained(self, callback) -> None:
        callback()

    def handle_replay_end(self) -> None:
        pass

    def handle_finish(self, finish_reason, token_count, held_text, cached_count) -> None:
        self.is_finished = True

    def handle_error(self, error) -> None:
        self.errors.append(error)

    def check_tokens(self) -> None:
        """Wait for the end, then check each token against the reference and its epoch's plan."""
        self._cluster.wait_until(lambda: self.is_finished or self.errors, 120)
        assert not self.errors
        assert [token.token_id for token in self.tokens] == list(self._expected[0])
        assert [token.state_digest for token in self.tokens] == list(self._expected[1])
        assert max(later - earlier for earlier, later in pairwise(self.times)) < 10
        plans = [msgspec.convert(plan, LanePlan) for plan in self._cluster.get_plans()]
        for token in self.tokens:
            assert {entry.epoch for entry in token.trace} == {token.epoch}
            assert any(
                all(entry.satellite in get_hosts(plan, entry) for entry in token.trace)
                for plan in plans
                if plan.epoch == token.epoch
            )


def get_hosts(plan: LanePlan, entry: TraceEntry) -> tuple[int, ...]:
    """Return the satellites that plan allows to run the entry's block."""
    if entry.block.startswith("expert-"):
        expert = int(entry.block.removeprefix("expert-"))
        return plan.expert_hosts[entry.layer][expert] + plan.backup_hosts[entry.layer][expert]
    return next(stage.members for stage in plan.stages if 2 * entry.layer + 1 < stage.end_step)


def start_streams(checkpoint, overrides) -> tuple[ControlCluster, list[RecordedStream]]:
    cluster = ControlCluster(checkpoint, overrides, deployment_type=Deployment)
    cluster.run_for(1)
    streams = [RecordedStream(cluster, checkpoint, index) for index in (0, 1)]
    cluster.wait_until(lambda: all(stream.tokens for stream in streams), 10)
    return cluster, streams


def move_first_expert(plan: LanePlan, host: int) -> LanePlan:
    expert_hosts = tuple(((host,), *experts[1:]) for experts in plan.expert_hosts)
    return msgspec.structs.replace(plan, expert_hosts=expert_hosts)


@pytest.mark.parametrize("change", ["expert", "member"])
@pytest.mark.parametrize("crash", [None, "preparing", "retiring"])
def test_streams_follow_a_new_epoch(tiny_model, change, crash):
    cluster, streams = start_streams(tiny_model, OVERRIDES)
    for lane, plan in enumerate(cluster.initial_plan):
        spare, member = SPARE + 2 * lane, plan.stages[0].members[1]
        cluster.propose_lane(
            move_first_expert(plan, spare) if change == "expert" else replace_satellite(plan, member, spare)
        )
    if crash:
        cluster.wait_for_phase(crash, 20)
        cluster.inject("kill", [*cluster.get_leaders(), 17, 19], 3)
    for stream in streams:
        stream.check_tokens()
        assert stream.tokens[0].epoch == 1 < stream.tokens[-1].epoch
    cluster.wait_for_phase("serving", 10)


def test_streams_leave_lanes_that_are_replaced(tiny_model):
    cluster, streams = start_streams(tiny_model, [*OVERRIDES, "board.weight_memory_mb=120"])
    for lane, plan in enumerate(cluster.initial_plan):
        cluster.propose_lane(create_lane_plan(lane, [stage.members for stage in reversed(plan.stages)]))
    for stream in streams:
        stream.check_tokens()
        assert stream.tokens[-1].epoch > 1
    cluster.wait_until(lambda: all(cluster.get_record(lane).plan.epoch > 1 for lane in range(2)), 30)


def test_tokens_flow_with_no_controller(tiny_model):
    cluster, streams = start_streams(tiny_model, OVERRIDES)
    cluster.inject("kill", cluster.nodes.controllers)
    cluster.inject("wipe", [16, 18], 1)
    for stream in streams:
        stream.check_tokens()
    assert all(map(cluster.is_lane_ready, cluster.initial_plan))
