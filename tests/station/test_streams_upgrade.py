"""Streams that earlier releases saved replay with the same chunks, and continue."""

import base64
import itertools
from contextlib import closing

import httpx
import pytest
import tokenizers

from orbitmesh.model.checkpoint.identity import ModelIdentity
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.protocol.streams import Token, TraceEntry
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.streams.format_1_text import Format1Decoder
from orbitmesh.store.embedded.sqlite import SqliteStore
from tests.support.api_requests import parse_events
from tests.support.cluster import start_cluster
from tests.support.released_streams import CONTROL_ENTRIES, ENTRIES, MODEL_DIRECTORY, STREAMS
from tests.support.stream_cluster import FakeStation, StreamCluster, create_request

FORMAT_2_ENTRIES = {
    f"streams/{'0' * 32}/status": b"cancelled",
    f"streams/{'0' * 32}/request": base64.b64decode(
        "wRu+kJyFrmZvcm1hdF92ZXJzaW9uAqxtb2RlbF9kaWdlc3SlbW9kZWywdG9rZW5pemVyX2RpZ2VzdKl0b2tlbml6ZXKncmVx"
        "dWVzdIuwcHJvbXB0X3Rva2VuX2lkc5MBAgOqbWF4X3Rva2VucwqqaWdub3JlX2Vvc8Kkc3RvcJGiYmOscmV0dXJuX3RyYWNl"
        "wqVzY29wZaCnb3B0aW9uc8QAr2lkZW1wb3RlbmN5X2tlecCrYm9keV9kaWdlc3Sgs3NraXBfc3BlY2lhbF90b2tlbnPCsGNv"
        "bnRpbnVlc19wcm9tcHTCsWhhc19mb3JtYXRfMV90ZXh0wg=="
    ),
    f"streams/{'0' * 32}/tokens/00000000": base64.b64decode("wZUS/muVlQBhA6JkMJGUAaRoZWFkBwOhYcChYgE="),
}


@pytest.fixture(scope="module")
def model():
    return load_checkpoint(MODEL_DIRECTORY)


@pytest.fixture
def cluster():
    cluster = StreamCluster(retention_s=1e10)
    cluster.store.execute([Transaction(writes=ENTRIES)])
    return cluster


def create_station(cluster, model):
    return FakeStation(cluster, identity=model.identity, tokenizer=model.tokenizer, eos_token_id=2)


def get_stream_id(name):
    return STREAMS[name]["id"].partition("-")[2]


def get_texts(chunks):
    return [chunk["choices"][0]["text"] for chunk in chunks]


@pytest.mark.parametrize("interruption_s", [0.06, 0.11, 0.16, 0.21])
def test_interrupted_and_racing_migrations_give_the_same_text(cluster, model, interruption_s):
    stream_id = get_stream_id("long")
    killed_station = create_station(cluster, model)
    killed_station.resume_stream(stream_id)
    cluster.run_for(interruption_s)
    killed_station.is_running = False
    clients = []
    for station in [create_station(cluster, model) for _ in range(3)]:
        clients += [station.resume_stream(stream_id) for _ in range(2)]
        cluster.run_for(0.04)
    cluster.run_for(1)
    for client in clients:
        assert (client.texts, client.ending) == (get_texts(STREAMS["long"]["chunks"]), ("length", 140))


def test_migration_does_not_end_a_stream_at_the_tokenizers_own_eos_token(cluster, model):
    chunks = STREAMS["eos"]["chunks"]
    own_eos_id = chunks[0]["choices"][0]["token_ids"][0]
    station = FakeStation(
        cluster, identity=model.identity, tokenizer=model.tokenizer, eos_token_id=2, own_eos_ids=[own_eos_id]
    )
    client = station.resume_stream(get_stream_id("eos"))
    cluster.run_for(1)
    assert (client.texts, client.ending) == (get_texts(chunks), ("stop", 3))


def test_stream_of_another_model_is_refused_and_not_rewritten(cluster):
    client = FakeStation(cluster, identity=ModelIdentity("other", "other")).resume_stream(
        get_stream_id("eos")
    )
    cluster.run_for(1)
    assert client.ending == "model_changed"
    assert cluster.read_values("").items() >= ENTRIES.items()


def test_old_streams_expire_whether_or_not_they_were_migrated(cluster, model):
    create_station(cluster, model).resume_stream(get_stream_id("eos"))
    cluster.run_for(1)
    cluster.retention_s = 1
    create_station(cluster, model)
    cluster.run_for(30)
    assert cluster.read_stream_keys() == []


def test_invalid_byte_that_crashed_the_old_decoder_becomes_a_replacement_character(model):
    tokenizer = tokenizers.Tokenizer.from_str(model.identity.tokenizer_definition)
    pieces = ["▁red", "<0xE6>", "<0xB9>", "<0x96>", "<0x80>", "▁river", "▁lake"]
    decoder = Format1Decoder(create_request(), tokenizer, ())
    texts = [decoder.add_token(tokenizer.token_to_id(piece))[0] for piece in pieces]
    assert texts == ["red", "", "", "湖", "", "\ufffd river", " lake"]


def test_stream_of_format_2_replays():
    """The entries are literal, so a change to a struct that they hold fails this test."""
    cluster = StreamCluster()
    cluster.store.execute([Transaction(writes=FORMAT_2_ENTRIES)])
    client = FakeStation(cluster).resume_stream("0" * 32)
    cluster.run_for(1)
    assert client.request == create_request(stop=("bc",))
    assert client.tokens == [
        Token(0, 97, 3, "d0", (TraceEntry(1, "head", 7, 3),), satellite_names=((7, "sat-00-07"),))
    ]
    assert (client.texts, client.held_text, client.ending) == (["a"], "b", ("cancelled", 1))


@pytest.mark.parametrize("names", [[f"sat-01-{slot:02}" for slot in range(10)], ["sat-00-00"]])
def test_trace_of_an_earlier_release_keeps_the_names_of_the_first_start(names):
    cluster = StreamCluster()
    cluster.store.execute([Transaction(writes=FORMAT_2_ENTRIES)])
    FakeStation(cluster)
    cluster.run_for(1)
    cluster.satellite_names = names
    client = FakeStation(cluster).resume_stream("0" * 32)
    cluster.run_for(1)
    assert (client.tokens[0].satellite_names, client.ending) == (((7, "sat-00-07"),), ("cancelled", 1))


def test_stream_that_continues_in_another_constellation_names_the_satellites_of_each_token():
    cluster = StreamCluster()
    first = (station := FakeStation(cluster)).create_stream(create_request(4, return_trace=True))
    cluster.run_for(0.5)
    station.is_running, cluster.satellite_names = False, [f"sat-{plane:02}-00" for plane in range(8)]
    second = FakeStation(cluster).resume_stream(first.stream_id)
    cluster.run_for(3)
    assert [dict(token.satellite_names)[7] for token in second.tokens] == 2 * ["sat-00-07"] + 2 * [
        "sat-07-00"
    ]


def test_cluster_replays_and_continues_the_old_streams(model, tmp_path):
    path = tmp_path / "state/store-0/store.sqlite"
    with closing(SqliteStore(path)) as store:
        store.execute([Transaction(writes=ENTRIES | CONTROL_ENTRIES)])
    (tmp_path / "state/lock").touch()
    with start_cluster(tmp_path, MODEL_DIRECTORY, "--set", "service.retention_s=1e10") as cluster:
        check_old_streams(model, STREAMS, cluster.station_urls)


def check_old_streams(model, streams, station_urls):
    for (name, stream), url in zip(streams.items(), itertools.cycle(station_urls)):
        expected_chunks, body = stream["chunks"], stream["body"]
        resume = httpx.get(f"{url}{stream['path']}/{stream['id']}?stream=true", timeout=60)
        repetition = httpx.post(
            url + stream["path"], json=body, headers={"Idempotency-Key": name}, timeout=60
        )
        *chunks, done = parse_events(resume.text)
        assert (done, parse_events(repetition.text)) == ("[DONE]", [*chunks, done])
        if name == "cancelled":
            assert get_texts(chunks)[-1] == " moon moon"
            chunks[-1]["choices"][0]["text"] = ""  # Release 0.1.0 dropped the held text.
            # Release 0.1.0 named the cancellation in finish_reason; the changelog has the upgrade step.
            choice = chunks[-1]["choices"][0]
            assert choice["finish_reason"] == "length"
            choice["finish_reason"] = choice.pop("stop_reason")
        for chunk, expected_chunk in zip(chunks, expected_chunks, strict=name != "suspended"):
            chunk.get("usage", {}).pop("prompt_tokens_details", None)
            assert chunk.items() >= expected_chunk.items()
        if name == "suspended":
            token_ids = [chunk["choices"][0]["token_ids"][0] for chunk in chunks]
            saved_count = sum("/tokens/" in key for key in ENTRIES if get_stream_id(name) in key)
            context_ids = body["prompt"] + token_ids[:saved_count]
            expected = ReferenceDecoder(model).decode(context_ids, body["max_tokens"] - saved_count, True)
            assert token_ids[saved_count:] == expected.token_ids
            tokenizer = tokenizers.Tokenizer.from_str(model.identity.tokenizer_definition)
            assert "".join(get_texts(chunks[:20])) == tokenizer.decode(token_ids[:20], False)
