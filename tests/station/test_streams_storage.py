"""Streams whose saved entries are damaged, lost, refused or still in use."""

import logging

import msgspec
import pytest

from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.streams import entries
from tests.support.stream_cluster import REPLY, ByteTokenizer, FakeStation, StreamCluster, create_request

KEYED_REQUEST = create_request(max_tokens=3, idempotency_key="key", body_digest="body")
OTHER_BODY_REQUEST = msgspec.structs.replace(KEYED_REQUEST, body_digest="other")


@pytest.fixture
def cluster():
    return StreamCluster(retention_s=100)


@pytest.fixture
def station(cluster):
    return FakeStation(cluster)


@pytest.fixture
def no_packs(monkeypatch):
    """Every token keeps its key, as with traces and in earlier releases."""
    monkeypatch.setattr(entries, "MAX_PACK_BYTES", 0)


def flip_bit(value, index):
    return (int.from_bytes(value) ^ (1 << index)).to_bytes(len(value))


@pytest.mark.parametrize(
    "entry", ["/request", "/status", "/tokens/00000001", "/packs/", "idempotency/", "/copy"]
)
def test_every_flipped_bit_is_detected(entry, caplog, request):
    if "tokens" in entry:
        request.getfixturevalue("no_packs")
    cluster = StreamCluster()
    station = FakeStation(cluster)
    caplog.set_level(logging.CRITICAL)
    station.create_stream(KEYED_REQUEST)
    cluster.run_for(2)
    entries = cluster.read_values("").items()
    is_copy = entry == "/copy"
    ((key, value),) = [item for item in entries if entry in item[0] and item[0].endswith("/copy") == is_copy]
    if is_copy:  # The copy is read only if the original entry is absent.
        cluster.store.execute([Transaction(delete_prefixes=(key.removesuffix("/copy"),))])
    for index in range(8 * len(value)):
        cluster.store.execute([Transaction(writes={key: flip_bit(value, index)})])
        client = station.create_stream(KEYED_REQUEST)
        cluster.run_for(0.17)
        assert (client.tokens, client.ending) == ([], "stream_damaged")


@pytest.mark.parametrize("damage", ["version", "gap", "moved"])
@pytest.mark.parametrize("is_packed", [False, True])
def test_unreadable_stream_is_refused(cluster, station, damage, is_packed, request):
    if not is_packed:
        request.getfixturevalue("no_packs")
    first, other = (station.create_stream(create_request()) for _ in range(2))
    cluster.run_for(5)
    prefix = f"streams/{first.stream_id}/"
    key, source_key = prefix + "tokens/00000003", prefix + "tokens/00000004"
    if is_packed:
        key, source_key = prefix + "packs/00000", f"streams/{other.stream_id}/packs/00000"
    transactions = {
        "version": Transaction(writes={prefix + "request": msgspec.msgpack.encode({"format_version": 3})}),
        "gap": Transaction(delete_prefixes=(key,)),
        "moved": Transaction(writes={key: cluster.read_values(source_key)[source_key]}),
    }
    cluster.store.execute([transactions[damage]])
    second = station.resume_stream(first.stream_id)
    cluster.run_for(1)
    assert (second.tokens, second.ending) == ([], "stream_damaged")


@pytest.mark.parametrize("entry", ["tokens/00000001", "packs/00000"])
def test_damaged_token_before_starting_after_is_not_given_to_the_generator(cluster, station, entry, request):
    if "tokens" in entry:
        request.getfixturevalue("no_packs")
    first = station.create_stream(create_request())
    cluster.run_for(1.5)
    first.disconnect()
    if "packs" in entry:
        cluster.run_for(1)
    key = f"streams/{first.stream_id}/{entry}"
    value = cluster.read_values(key)[key].replace(b"\x01h", b"\x01i")
    cluster.store.execute([Transaction(writes={key: value})])
    second = station.resume_stream(first.stream_id, starting_after=5)
    cluster.run_for(5)
    assert (second.ending, len(station.generations)) == ("stream_damaged", 1)


@pytest.mark.parametrize("damage", ["lease", "retention_value", "retention_key"])
def test_damaged_retention_entries_delete_nothing_early_and_stop_no_sweep(cluster, station, damage):
    station.prefill_s = 200
    client = station.create_stream(create_request(max_tokens=1))
    cluster.run_for(201)
    (retention_key,) = cluster.read_keys("retention/")
    writes = {
        "lease": {f"streams/{client.stream_id}/active": b"\x00"},
        "retention_value": {retention_key: b"streams/"},
        "retention_key": {"retention/0000x": b"streams/"},
    }
    cluster.store.execute([Transaction(writes=writes[damage])])
    cluster.run_for(90)
    later = station.create_stream(create_request(max_tokens=1))
    assert cluster.read_token_keys(client.stream_id)
    cluster.run_for(210)
    assert later.ending == ("length", 1)
    assert all(later.stream_id in key for key in cluster.read_stream_keys())


@pytest.mark.parametrize("lost_count", [1, 3])
def test_token_is_not_saved_after_the_store_has_lost_its_predecessor(cluster, station, lost_count):
    client = station.create_stream(create_request(max_tokens=50))
    cluster.run_for(1.1)
    keys = cluster.read_token_keys(client.stream_id)
    cluster.store.execute([Transaction(delete_prefixes=tuple(keys[-lost_count:]))])
    cluster.run_for(20)
    assert (len(client.tokens), client.ending) == (len(keys), "stream_damaged")
    assert cluster.read_token_keys(client.stream_id) == keys[:-lost_count]


@pytest.mark.parametrize("time_scale", [0.1, 1, 6, 100])
@pytest.mark.parametrize("prefill_s", [0.2, 100])
def test_retention_never_deletes_a_running_stream(time_scale, prefill_s):
    cluster = StreamCluster(retention_s=1, time_scale=time_scale)
    station = FakeStation(cluster)
    station.prefill_s, station.token_time_s = prefill_s, 2
    client = station.create_stream(create_request(max_tokens=200))
    cluster.run_for(900)
    assert client.ending == ("length", 200)
    assert cluster.read_stream_keys() == []


@pytest.mark.parametrize("is_remote", [False, True])
def test_delete_releases_the_text_held_for_a_stop_string(cluster, station, is_remote):
    first = station.create_stream(create_request(max_tokens=50, stop=("quick!",)))
    cluster.run_for(1.5)
    (FakeStation(cluster) if is_remote else station).streams.delete_stream(
        first.stream_id, "", lambda _: None
    )
    cluster.run_for(3)
    second = station.resume_stream(first.stream_id, starting_after=6)
    cluster.run_for(1)
    assert first.ending == second.ending == ("cancelled", 7)
    assert ("".join(first.texts), first.held_text, second.held_text) == ("The ", "qui", "qui")


@pytest.mark.parametrize("late_delay_s", [None, 0.025, 5, 12])
@pytest.mark.parametrize("outage_start_s", [0, 0.04])
def test_request_refused_during_a_store_outage_leaves_its_idempotency_key_free(
    cluster, station, outage_start_s, late_delay_s
):
    """The outage hits the save of the request, or the claim of its key. Either may apply late."""
    cluster.draw_store_behavior = lambda: (
        (late_delay_s, None) if outage_start_s <= cluster.now < 20 else (0.025, 0.05)
    )
    refused = station.create_stream(KEYED_REQUEST)
    cluster.run_for(24)
    retry = FakeStation(cluster).create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(20)
    repetition = station.create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(1)
    assert (refused.stream_id, refused.ending) == (None, "store_unavailable")
    assert retry.ending == ("length", 3)
    assert repetition.stream_id == retry.stream_id


def lose_reply_to_claim(cluster, station):
    """The claim applies, but the store answers none of station's requests until 20 s."""
    request_store = station.request_store

    def lose_replies(transactions, callback):
        if not 0.04 <= cluster.now < 20:
            request_store(transactions, callback)
            return
        if cluster.now < 1:
            cluster.store.execute(transactions)
        station.call_at(station.now + 1, callback, None)

    station.request_store = lose_replies


def test_refused_repeat_does_not_prevent_the_release_of_a_refused_key(cluster, station):
    lose_reply_to_claim(cluster, station)
    refused, other_station = station.create_stream(KEYED_REQUEST), FakeStation(cluster)
    cluster.run_for(12)
    other_station.refusal = "overloaded"
    repeat = other_station.create_stream(KEYED_REQUEST)
    cluster.run_for(12)
    other_station.refusal = None
    late = other_station.create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(6)
    assert (refused.ending, repeat.ending, late.ending) == ("store_unavailable", "overloaded", ("length", 3))


@pytest.mark.parametrize("is_one_admitted", [False, True])
@pytest.mark.parametrize("repeat_time_s", [12, 19, 20.2, 20.4, 20.6])
def test_key_is_released_only_if_all_overlapping_repeats_are_refused(
    cluster, station, repeat_time_s, is_one_admitted
):
    """The owner reaches the store again between 20 and 21 s, and an admission takes 2 s."""
    lose_reply_to_claim(cluster, station)
    station.create_stream(KEYED_REQUEST)
    cluster.run_for(repeat_time_s)
    others = [FakeStation(cluster, node_id) for node_id in (2, 3, 4)]
    cluster.message_delay_s = None
    for other in others:
        other.refusal = "overloaded"
    if is_one_admitted:
        others[1].refusal, others[1].admission_delay_s, others[1].prefill_s = None, 2, 30
    repeats = [other.create_stream(KEYED_REQUEST) for other in others]
    cluster.run_for(12)
    late = station.create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(40)
    endings = [each.ending for each in (*repeats, late)]
    if is_one_admitted:
        assert endings == ["overloaded", ("length", 3), "overloaded", "idempotency_conflict"]
    else:
        assert endings == ["overloaded", "overloaded", "overloaded", ("length", 3)]
    cluster.run_for(200)
    assert cluster.read_stream_keys() == []


def test_refused_repeat_does_not_release_the_key_of_an_accepted_request(cluster, station):
    station.prefill_s = 1000
    accepted = station.create_stream(KEYED_REQUEST)
    cluster.run_for(1)
    station.is_running, other_station = False, FakeStation(cluster, 2)
    other_station.refusal = "overloaded"
    refused = other_station.create_stream(KEYED_REQUEST)
    cluster.run_for(12)
    other_station.refusal = None
    repeat = other_station.create_stream(KEYED_REQUEST)
    cluster.run_for(12)
    assert (refused.ending, repeat.ending) == ("overloaded", ("length", 3))
    assert repeat.stream_id == accepted.stream_id


@pytest.mark.parametrize("delay_s", [0, 1, 2.4, 2.8, 2.9, 3, 3.1, 3.4, 6])
@pytest.mark.parametrize("admission_delay_s", [0, 2, 5])
@pytest.mark.parametrize("is_repeat_first", [False, True])
def test_only_one_body_gets_the_key_of_a_refused_request(
    cluster, station, delay_s, admission_delay_s, is_repeat_first
):
    """Every write also arrives a second time, 7 s late."""
    lose_reply_to_claim(cluster, station)
    station.create_stream(KEYED_REQUEST)
    cluster.run_for(9)
    station.is_running, execute = False, cluster.store.execute

    def execute_twice(transactions):
        cluster.call_later(7, execute, transactions)
        return execute(transactions)

    cluster.store.execute = execute_twice
    requests, clients = [OTHER_BODY_REQUEST, KEYED_REQUEST][:: -1 if is_repeat_first else 1], []
    for node_id, request in enumerate(requests, 2):
        other = FakeStation(cluster, node_id)
        other.prefill_s, other.admission_delay_s = 30, admission_delay_s * (node_id == 2)
        clients.append(other.create_stream(request))
        cluster.run_for(delay_s)
    cluster.run_for(50)
    assert {client.ending for client in clients} == {("length", 3), "idempotency_conflict"}


def test_repeat_continues_the_stream_whose_confirmation_was_lost(cluster, station):
    request = msgspec.structs.replace(KEYED_REQUEST, sampling=SamplingOptions(temperature=1.0))
    cluster.draw_store_behavior = lambda: (None, None) if 0.09 < cluster.now < 1 else (0.025, 0.05)
    first = station.create_stream(request)
    cluster.run_for(0.15)
    station.is_running, cluster.message_delay_s = False, None
    cluster.run_for(1)
    assert cluster.read_keys(f"streams/{first.stream_id}/claim")
    repeat = FakeStation(cluster, 2).create_stream(request)
    cluster.run_for(3)
    assert (repeat.stream_id, repeat.request, repeat.ending) == (
        first.stream_id,
        first.request,
        ("length", 3),
    )


def test_another_body_is_refused_at_once_after_the_confirmation(cluster, station):
    station.prefill_s = 1000
    station.create_stream(KEYED_REQUEST)
    cluster.run_for(0.2)
    station.is_running = False
    other = FakeStation(cluster, 2).create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(0.2)
    assert other.ending == "idempotency_conflict"


@pytest.mark.parametrize("resumed_index", [0, 1, 2])
def test_all_choices_expire_with_the_one_that_generated_last(cluster, station, resumed_index):
    station.prefill_s = 1000
    clients = [station.create_stream(KEYED_REQUEST)]
    cluster.run_for(1)
    request = create_request(max_tokens=3, first_choice_id=clients[0].stream_id)
    clients += [station.create_stream(request) for _ in range(2)]
    cluster.run_for(1)
    for client in clients:
        client.disconnect()
    cluster.run_for(90)
    station.prefill_s = 60
    resumed = station.resume_stream(clients[resumed_index].stream_id)
    cluster.run_for(60 + cluster.retention_s)
    assert resumed.ending == ("length", 3) and cluster.read_keys("idempotency/")
    assert all(cluster.read_keys(f"streams/{client.stream_id}/request") for client in clients)
    cluster.run_for(38)
    assert cluster.read_stream_keys() == []


@pytest.mark.parametrize("retry_time_s", [12, 19.5])
def test_another_body_takes_a_refused_key_while_its_station_is_cut_off(cluster, station, retry_time_s):
    lose_reply_to_claim(cluster, station)
    refused, other_station = station.create_stream(KEYED_REQUEST), FakeStation(cluster)
    cluster.run_for(retry_time_s)
    early = other_station.create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(12)
    late = other_station.create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(6)
    assert (refused.ending, late.ending) == ("store_unavailable", ("length", 3))
    assert (early.stream_id, early.ending) == (late.stream_id, late.ending)


def test_idempotency_key_is_free_if_the_station_dies_after_the_refusal(cluster, station):
    healthy_behavior, cluster.draw_store_behavior = cluster.draw_store_behavior, lambda: (9, None)
    refused = station.create_stream(KEYED_REQUEST)
    cluster.run_for(8.5)
    station.is_running, cluster.draw_store_behavior = False, healthy_behavior
    cluster.run_for(1)
    retry = FakeStation(cluster).create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(2)
    assert (refused.ending, retry.ending) == ("store_unavailable", ("length", 3))


def test_saved_text_stands_when_the_decoder_changes(cluster, station):
    class UppercaseTokenizer(ByteTokenizer):
        def create_decoder(self, *arguments):
            decoder = super().create_decoder(*arguments)
            add_token = decoder.add_token
            decoder.add_token = lambda token_id: add_token(token_id).upper()
            return decoder

    first = station.create_stream(create_request(max_tokens=12, stop=("HE", "quit")))
    cluster.run_for(1.3)
    first.disconnect()
    second = FakeStation(cluster, tokenizer=UppercaseTokenizer()).resume_stream(first.stream_id)
    cluster.run_for(5)
    assert ("".join(second.texts), second.ending) == ("The quICK BR", ("length", 12))


def test_state_digests_are_compared_only_within_one_arithmetic_version(cluster, station, monkeypatch):
    station.token_time_s = 0.001
    first = station.create_stream(create_request())
    cluster.run_for(0.1)
    upgraded_station = FakeStation(cluster, node_id=2)
    upgraded_station.digest_suffix, upgraded_station.prefill_s = "-new", 0.5
    second = upgraded_station.resume_stream(first.stream_id)
    cluster.run_for(0.1035)
    first.disconnect()
    cluster.run_for(0.2)
    monkeypatch.setattr("orbitmesh.station.streams.active_stream.ARITHMETIC_VERSION", 1000)
    cluster.run_for(5)
    assert second.ending == ("length", 10)
    assert (second.tokens[0].state_digest, second.tokens[-1].state_digest) == ("digest-0", "digest-9-new")


@pytest.mark.parametrize("source", ["decoder", "listener", "generator"])
def test_exception_ends_only_its_own_stream(cluster, source, caplog):
    prompt = "private text"

    def raise_error(*_):
        raise ValueError(prompt)

    class FailingTokenizer(ByteTokenizer):
        is_failing = False

        def create_decoder(self, *arguments):
            decoder = super().create_decoder(*arguments)
            if self.is_failing:
                decoder.add_token = raise_error
            return decoder

    tokenizer = FailingTokenizer()
    station = FakeStation(cluster, tokenizer=tokenizer)
    bystander = station.create_stream(create_request(max_tokens=20))
    suspended = station.create_stream(create_request())
    cluster.run_for(0.5)
    suspended.disconnect()
    tokenizer.is_failing = source == "decoder"
    if source == "generator":
        station.start_generation = raise_error
    clients = [station.create_stream(create_request()), station.resume_stream(suspended.stream_id)]
    if source == "listener":
        for client in clients:
            client.handle_token = raise_error
    cluster.run_for(5)
    assert [client.ending for client in clients] == ["internal_error"] * 2
    assert "".join(bystander.texts) == REPLY[:20]
    assert all(generation.is_stopped for generation in station.generations)
    assert "ValueError" in caplog.text and prompt not in caplog.text


def test_idempotency_key_is_free_if_the_station_dies_after_an_unconfirmed_claim(cluster, station):
    healthy_behavior = cluster.draw_store_behavior
    behaviors = {0: (0.025, 0.05), 1: (0.025, None)}
    cluster.draw_store_behavior = lambda: behaviors.get(int(cluster.now / 0.04), (None, None))
    refused = station.create_stream(KEYED_REQUEST)
    cluster.run_for(9)
    station.is_running, cluster.draw_store_behavior = False, healthy_behavior
    retry = FakeStation(cluster).create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(60)
    assert (refused.ending, retry.ending) == ("store_unavailable", ("length", 3))


def test_resume_confirms_the_claim_of_a_station_that_died_after_sending_the_id(cluster, station):
    behaviors, healthy_behavior = {0: (0.025, 0.05), 1: (0.025, 0.05)}, cluster.draw_store_behavior
    cluster.draw_store_behavior = lambda: behaviors.get(int(cluster.now / 0.04), (None, None))
    client = station.create_stream(KEYED_REQUEST)
    cluster.run_for(0.15)
    station.is_running, cluster.draw_store_behavior = False, healthy_behavior
    assert cluster.read_keys(f"streams/{client.stream_id}/claim")
    other_station = FakeStation(cluster)
    other_station.prefill_s = 8
    resumed = other_station.resume_stream(client.stream_id)
    conflicting = other_station.create_stream(OTHER_BODY_REQUEST)
    cluster.run_for(7)
    assert (resumed.tokens, conflicting.ending) == ([], "idempotency_conflict")


def test_idempotency_key_whose_entry_has_a_damaged_name_keeps_its_stream(cluster, station):
    first = station.create_stream(KEYED_REQUEST)
    cluster.run_for(10)
    entries = cluster.read_values("idempotency/")
    key = min(entries)
    entries[key[:-1] + "x"] = entries.pop(key)
    cluster.store.execute([Transaction(delete_prefixes=(key,)), Transaction(writes=entries)])
    conflicting, repeat = map(station.create_stream, (OTHER_BODY_REQUEST, KEYED_REQUEST))
    cluster.run_for(10)
    assert (conflicting.ending, repeat.stream_id) == ("idempotency_conflict", first.stream_id)


def test_refused_and_accepted_claims_leave_equal_entries_if_the_station_dies():
    """So a later station that frees the first key must free the second too."""
    results = []
    for claim_reply_delay_s, lifetime_s in [(None, 9), (0.05, 0.15)]:
        cluster = StreamCluster()
        station = FakeStation(cluster)
        behaviors = {0: (0.025, 0.05), 1: (0.025, claim_reply_delay_s)}
        cluster.draw_store_behavior = lambda cluster=cluster, behaviors=behaviors: behaviors.get(
            int(cluster.now / 0.04), (None, None)
        )
        client = station.create_stream(KEYED_REQUEST)
        cluster.run_for(lifetime_s)
        results.append((client.stream_id is not None, client.ending, cluster.read_values("")))
    (*refused, refused_entries), (*accepted, accepted_entries) = results
    assert (refused, accepted) == ([False, "store_unavailable"], [True, None])
    assert refused_entries == accepted_entries and any(
        key.startswith("idempotency/") for key in refused_entries
    )
