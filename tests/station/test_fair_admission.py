"""One key's streams do not lock another key out of a simulated cluster."""

from collections import Counter
from copy import deepcopy

import pytest

from orbitmesh.protocol.accounts import Account
from orbitmesh.protocol.lane_messages import LaneLoads, OpenRun
from orbitmesh.protocol.run_messages import CloseRun
from orbitmesh.protocol.streams import StreamRequest
from orbitmesh.station.admission.preemption import SHARE_ERROR
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import create_lane, start_mesh


@pytest.mark.parametrize("layout", ["lanes", "bands"])
@pytest.mark.parametrize("station_index", [0, 1])
def test_second_key_is_served_while_the_first_fills_the_mesh(tiny_model, station_index, layout):
    cluster = start_mesh(tiny_model, None, "board.gflops=2", f"service.layout={layout}")
    long_streams, short_streams = [], []
    for second in range(10):
        for index in range(30):
            prompt = create_token_ids(2, 30 * second + index)
            long_streams.append(open_stream(cluster, prompt, 500, index % 2 * 2, "first"))
        if second >= 4:
            short_streams.append(open_stream(cluster, create_token_ids(3), 12, station_index, "second"))
        cluster.run_for(1)
    for stream in short_streams:
        stream.check_reply()
    assert {stream.error.code for stream in long_streams if stream.error} == {"overloaded"}
    assert sum(stream.end_time is None for stream in long_streams) > len(short_streams)


def open_decoding_streams(cluster, count, scope):
    streams = [open_stream(cluster, create_token_ids(2, seed), 500, 0, scope) for seed in range(count)]
    for stream in streams:
        stream.wait_for_tokens(1)
    return streams


def start_slow_mesh(checkpoint, layout="bands", *overrides):
    return start_mesh(checkpoint, None, "board.gflops=2", f"service.layout={layout}", *overrides)


def test_scheduler_failover_preempts_no_stream(tiny_model):
    cluster = start_slow_mesh(tiny_model)
    streams = open_decoding_streams(cluster, 4, "first")
    cluster.inject("kill", cluster.nodes.stations[-1:])
    open_stream(cluster, create_token_ids(2), 2, 1, "second").check_reply()
    assert [stream.error for stream in streams] == [None] * 4


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_key_that_waits_for_its_own_prompts_preempts_no_stream(tiny_model, layout):
    cluster = start_slow_mesh(tiny_model, layout)
    streams = open_decoding_streams(cluster, 8, "chat")
    for seed in range(4):
        open_stream(cluster, create_token_ids(2000, seed), 1, 0, "bulk")
    cluster.run_for(1.5)
    refused = open_stream(cluster, create_token_ids(2000, 4), 1, 0, "bulk")
    cluster.run_for(3.5)
    assert refused.error.code == "overloaded"
    assert [stream.error for stream in streams] == [None] * 8


def test_key_that_prefills_at_another_station_preempts_no_stream(tiny_model):
    cluster = start_slow_mesh(tiny_model, "lanes")
    streams = open_decoding_streams(cluster, 8, "chat")
    for seed in range(4):
        open_stream(cluster, create_token_ids(2000, seed), 1, 0, "bulk")
    cluster.run_for(1.5)
    open_stream(cluster, create_token_ids(2000, 4), 1, 1, "bulk")
    cluster.run_for(3.5)
    assert [stream.error for stream in streams] == [None] * 8


def test_key_that_waits_for_prefill_time_preempts_only_the_key_that_prefills(tiny_model):
    cluster = start_slow_mesh(tiny_model, "lanes")
    streams = open_decoding_streams(cluster, 8, "chat")
    prompts = [open_stream(cluster, create_token_ids(2000, seed), 1, 0, "bulk") for seed in range(4)]
    cluster.run_for(1.5)
    open_stream(cluster, create_token_ids(2000, 4), 1, 1, "third")
    cluster.run_for(3.5)
    assert [stream.error for stream in streams] == [None] * 8
    assert prompts[-1].error == SHARE_ERROR


class RetryingResume:
    """A generation with one earlier token, which asks for admission again after each refusal."""

    def __init__(self, cluster, station, scope):
        self.is_admitted = False
        self.scope = scope
        self._environment = cluster._environments[station]
        self._generator = cluster.get_node(station)._generator
        cluster.call_node(station, self.handle_failed, None)

    def handle_admitted(self):
        self.is_admitted = True

    def handle_generated(self, token):
        self._generation.confirm_saved(token.sequence_number + 1)

    def handle_failed(self, error):
        self.is_admitted, stream_id = False, f"{self._environment.random.getrandbits(128):032x}"
        request = StreamRequest(prompt_token_ids=(300,), max_tokens=500, ignore_eos=True, scope=self.scope)
        self._generation = self._generator.start_generation(stream_id, request, [301], self)


def test_resumes_on_full_bands_get_only_their_keys_shares(tiny_model):
    cluster = start_slow_mesh(tiny_model)
    stations = cluster.nodes.stations
    for station in stations:
        cluster.get_node(station).accounts.accounts = {
            scope: Account(scope, weight) for scope, weight in (("first", 1), ("second", 3), ("light", 1))
        }
    resumes = []
    for scope in ("first", "second"):
        for index in range(30):
            resumes.append(RetryingResume(cluster, stations[index % 3], scope))
            cluster.run_for(0.1)
    for station_index in range(3):
        open_stream(cluster, create_token_ids(1), 1, station_index, "light").check_reply()
    seat_counts = Counter(resume.scope for resume in resumes if resume.is_admitted)
    assert 0 < 2 * seat_counts["first"] <= seat_counts["second"] < 30


def test_request_that_loses_a_race_for_kv_memory_returns_to_the_fair_queue(tiny_model):
    cluster = start_mesh(tiny_model, (create_lane(),), "board.kv_memory_mb=40", "service.context_limit=600")
    running = open_decoding_streams(cluster, 1, "first")
    racing = [open_stream(cluster, create_token_ids(2, 9), 500, index, "first") for index in (1, 1, 2)]
    cluster.run_for(0.015)
    light = open_stream(cluster, create_token_ids(2), 500, 0, "light")
    cluster.run_for(5)
    assert light.tokens and light.error is None
    codes = [stream.error.code for stream in running + racing if stream.error]
    assert codes == ["overloaded"] * 3


def test_stations_whose_runs_each_pin_half_of_a_lane_do_not_retry_in_step(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(),), "board.kv_memory_mb=20", "service.context_limit=600")
    stations = cluster.nodes.stations[:2]

    def delay_far_stage(network, destination, message):
        """Station i reaches stage i first, and learns of the other's load only after its next tick."""
        is_far = isinstance(message, OpenRun) and stations.index(network._node_id) != destination % 8
        if is_delayed := is_far or isinstance(message, LaneLoads | CloseRun):
            arguments = (network._node_id, send, network, destination, deepcopy(message))
            cluster.call_at(cluster.now + 0.1, cluster.call_node, *arguments)
        return not is_delayed

    send = filter_messages(monkeypatch, delay_far_stage)
    streams = [open_stream(cluster, create_token_ids(2), 500, index) for index in range(2)]
    cluster.run_for(10)
    outcomes = {(bool(stream.tokens), stream.error and stream.error.code) for stream in streams}
    assert outcomes == {(False, "overloaded"), (True, None)}


def test_request_whose_runs_are_always_rejected_is_refused_as_overloaded(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, (create_lane(),), "board.kv_memory_mb=20", "service.context_limit=600")
    filter_messages(monkeypatch, lambda _network, _destination, message: not isinstance(message, LaneLoads))
    open_decoding_streams(cluster, 1, "")
    stream = open_stream(cluster, create_token_ids(2), 500, 1)
    stream.wait_for_end(5)
    assert stream.error.code == "overloaded"


def test_admitted_stream_without_a_token_resumes_beyond_tokens_per_day(tiny_model):
    cluster = start_slow_mesh(tiny_model, "lanes")
    stream = open_stream(cluster, create_token_ids(30), 2, 0, "ship")
    cluster.wait_until(lambda: stream.stream_id, 5)
    cluster.inject("kill", [stream.station])
    assert not stream.tokens
    cluster.get_node(cluster.nodes.stations[1]).accounts.accounts = {
        "ship": Account("ship", tokens_per_day=0)
    }
    stream.resume(1).check_reply()
