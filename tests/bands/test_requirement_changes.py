"""Stations send the scheduler only changes, and it still learns of every stream."""

from random import Random

import pytest

from orbitmesh.protocol.scheduler_messages import StationRequirements, StreamRequirements
from orbitmesh.station.bands.generation.generation import CONTEXT_REPORT_STEP, BandGeneration
from orbitmesh.station.bands.requirement_changes import RequirementDecoder, RequirementEncoder
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream, record_messages
from tests.support.mesh_cluster import BANDS, start_mesh


@pytest.mark.parametrize("seed", range(20))
def test_decoder_has_all_streams_after_losses_duplicates_reordering_and_restarts(seed):
    random, streams, in_flight = Random(seed), {}, []
    encoder, decoder = RequirementEncoder(random), RequirementDecoder()

    def deliver_message(message):
        if request := decoder.record_message(message):
            in_flight.append(lambda: encoder.record_request(request))

    for _ in range(100):
        key, is_ending = random.randrange(30), random.random() < 0.3
        stream = StreamRequirements(key, random.randrange(3), 9, 0, 0, -1, False, None, None, "")
        if random.random() < 0.02:
            encoder, streams = RequirementEncoder(random), {}
        streams = {
            number: item
            for number, item in (streams | {key: stream}).items()
            if number != key or not is_ending
        }
        message = encoder.create_message([] if is_ending else [stream], [key] if is_ending else [], (), 0.0)
        in_flight += [lambda message=message: deliver_message(message)] * random.choice((0, 1, 1, 1, 2))
        while in_flight and random.random() < 0.7:
            in_flight.pop(random.randrange(len(in_flight)))()
    for _ in range(2):
        while in_flight:
            in_flight.pop()()
        deliver_message(encoder.create_message([], [], (), 0.0))

    assert {item.key: item for item in decoder.take_requirements().streams} == streams
    assert encoder.create_message(streams.values(), [], (), 0.0).streams == []


@pytest.fixture
def cluster(tiny_model):
    return start_mesh(tiny_model, None, *BANDS)


def list_scheduled_lengths(cluster):
    hosts = (cluster.get_node(key) for key in cluster.nodes.stations)
    (scheduler,) = filter(None, (node and node._generator._backend._hosts[0]._scheduler for node in hosts))
    return [
        item.requirements.context_length for items in scheduler._streams.values() for item in items.values()
    ]


def test_decoding_stream_is_rarely_checked_or_reported(cluster, monkeypatch):
    stream = open_stream(cluster, create_token_ids(20), 500)
    stream.wait_for_tokens(40)
    messages, check_times = record_messages(monkeypatch, StationRequirements), []
    check_deadlines = BandGeneration.check_deadlines

    def record_check(generation, may_restart):
        check_times.append(cluster.now)
        check_deadlines(generation, may_restart)

    monkeypatch.setattr(BandGeneration, "check_deadlines", record_check)
    cluster.run_for(3)
    assert len(check_times) < 5
    assert all(message.ended_keys is not None for message in messages)
    lag = 20 + len(stream.tokens) - list_scheduled_lengths(cluster)[0]
    assert lag <= CONTEXT_REPORT_STEP + (len(stream.tokens) - 40) / 3


def test_scheduler_learns_of_an_end_whose_report_was_lost(cluster, monkeypatch):
    stream = open_stream(cluster, create_token_ids(20), 500)
    stream.wait_for_tokens(5)
    filter_messages(
        monkeypatch, lambda _network, _destination, message: not getattr(message, "ended_keys", None)
    )
    stream.disconnect()
    cluster.run_for(0.04)
    assert list_scheduled_lengths(cluster)
    cluster.run_for(1.5)
    assert not list_scheduled_lengths(cluster)


def test_new_scheduler_learns_of_a_stream_that_does_not_change(cluster, monkeypatch):
    monkeypatch.setattr("orbitmesh.station.bands.generation.generation.CONTEXT_REPORT_STEP", 10_000)
    open_stream(cluster, create_token_ids(20), 500).wait_for_tokens(40)
    messages = record_messages(monkeypatch, StationRequirements)
    cluster.inject("kill", cluster.nodes.stations[-1:], None)
    cluster.run_for(4)
    assert any(message.streams and message.ended_keys is None for message in messages)
    assert len(list_scheduled_lengths(cluster)) == 1
