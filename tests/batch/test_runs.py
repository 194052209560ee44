"""Whatever interrupts a batch, each line has one result and is billed once."""

import openai
import pytest

from orbitmesh.api.batch import limits, run
from orbitmesh.api.batch.records import CONTENT_PREFIX, FILE_ID_LENGTH, PAGE_BYTES, PREFIX, BatchRecord
from orbitmesh.protocol.checksums import add_checksum
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.station.admission.preemption import TIER_ERROR
from orbitmesh.station.streams.records import decode_struct
from tests.support.batches import (
    COMPLETIONS_URL,
    create_client,
    encode_lines,
    list_custom_ids,
    read_results,
    submit_batch,
    upload_file,
    wait_for_end,
)
from tests.support.cluster import wait_until
from tests.support.last_hop import start_gateway
from tests.support.stream_api import call_in_loop
from tests.support.stream_cluster import list_token_keys

LINE_COUNT = 40
BODY = {"prompt": [1, 2, 3], "max_tokens": 20}


def start_batch_at_first_station(stations, client):
    """Return once some lines have results, and others are being generated."""
    stations[0].max_running_count, stations[1].unavailable_reason = 4, "the test disabled the station"
    batch = submit_batch(client, encode_lines(LINE_COUNT, BODY))
    wait_until(lambda: client.batches.retrieve(batch.id).request_counts.completed >= 4, interval_s=0.005)
    stations[0].token_time_s = 10**6
    wait_until(lambda: sum(not generation.is_stopped for generation in stations[0].generations) == 4)
    return batch


def count_saved_tokens(stations):
    """The usage counts each token when it is saved."""
    return len(list_token_keys(call_in_loop(stations[0], stations[0].cluster.read_values, "streams/")))


def read_keys(stations, prefix):
    return call_in_loop(stations[0], stations[0].cluster.read_keys, prefix)


def advance_clocks(stations, offset_s):
    for station in stations:
        station.clocks.list_recent_times = lambda _, station=station: [station.wall_time + offset_s]


@pytest.mark.parametrize("is_killed", [False, True])
def test_another_station_finishes_the_batch(stations, clients, is_killed):
    batch = start_batch_at_first_station(stations, clients[0])
    clients[1].files.delete(batch.input_file_id)
    stations[0].is_running, stations[0].unavailable_reason = not is_killed, "the station has no link"
    stations[0].refusal = "no_lane_available"
    if not is_killed:
        stations[0].fail_generations("no_lane_available")
    stations[1].unavailable_reason = None
    batch = wait_for_end(clients[1], batch.id)
    assert (batch.status, batch.error_file_id) == ("completed", None)
    assert list_custom_ids(clients[1], batch) == list(range(LINE_COUNT))
    assert count_saved_tokens(stations) == 20 * LINE_COUNT
    assert batch.usage.output_tokens == 20 * LINE_COUNT
    wait_until(lambda: not read_keys(stations, CONTENT_PREFIX + batch.input_file_id))


def test_lost_late_and_repeated_store_requests_repeat_no_result(stations, client):
    cluster = stations[0].cluster
    behaviors = [(0.02, 0.05), (0.02, None), (None, None), (5.0, None)]
    cluster.draw_store_behavior = lambda: cluster.random.choices(behaviors, (30, 3, 1, 1))[0]
    batch = wait_for_end(client, submit_batch(client, encode_lines(LINE_COUNT, BODY)).id, 120)
    assert (batch.error_file_id, list_custom_ids(client, batch)) == (None, list(range(LINE_COUNT)))
    assert count_saved_tokens(stations) == 20 * LINE_COUNT
    assert (len(client.batches.list().data), len(client.files.list().data)) == (1, 2)


def test_chunks_of_an_interrupted_save_are_not_part_of_the_results(stations, client):
    for station in stations:
        station.unavailable_reason = "the test disabled the station"
    line_count = 2 * run.MAX_PENDING_COUNT + 1
    batch = submit_batch(client, encode_lines(line_count, body="no object"))
    (key,) = read_keys(stations, BatchRecord.key_prefix)
    value = call_in_loop(stations[0], stations[0].cluster.read_values, key)[key]
    file = decode_struct(key, value, BatchRecord).error_file
    writes = {key: add_checksum(key, b"stale") for key in map(file.get_chunk_key, (0, 5, PAGE_BYTES + 1))}
    call_in_loop(stations[0], stations[0].cluster.store.execute, [Transaction(writes=writes)])
    stations[1].unavailable_reason = None
    assert list_custom_ids(client, wait_for_end(client, batch.id)) == list(range(line_count))


def test_preempted_lines_continue_and_appear_once(stations, client):
    stations[1].unavailable_reason = "the test disabled the station"
    stations[0].max_running_count = 4
    batch, generations = submit_batch(client, encode_lines(LINE_COUNT, BODY)), stations[0].generations
    preempted = []

    def preempt_generation():
        for generation in [item for item in generations if not item.is_stopped and item.token_count > 1][:1]:
            generation.fail(TIER_ERROR)
            preempted.append(generation)
        return len(preempted) >= 5

    wait_until(lambda: call_in_loop(stations[0], preempt_generation), interval_s=0.001)
    batch = wait_for_end(client, batch.id)
    assert (batch.error_file_id, list_custom_ids(client, batch)) == (None, list(range(LINE_COUNT)))
    assert count_saved_tokens(stations) == batch.usage.output_tokens == 20 * LINE_COUNT


def test_refusals_are_retried(stations, client):
    for station in stations:
        station.refusal = "overloaded"
    batch = submit_batch(client, encode_lines(3))
    wait_until(lambda: sum(len(station.generations) for station in stations) > 9)
    for station in stations:
        station.refusal = None
    assert wait_for_end(client, batch.id).request_counts.completed == 3


@pytest.mark.parametrize("status", ["cancelled", "expired"])
def test_stopped_batch_keeps_its_results_and_names_the_other_lines(stations, clients, status):
    batch = start_batch_at_first_station(stations, clients[0])
    if status == "cancelled":
        assert clients[1].batches.cancel(batch.id).status == "cancelling"
    else:
        advance_clocks(stations, limits.COMPLETION_WINDOW_S)
    batch = wait_for_end(clients[1], batch.id)
    assert batch.status == status and batch.request_counts.completed >= 4
    assert list_custom_ids(clients[1], batch) == list(range(LINE_COUNT))
    assert {each["error"]["code"] for each in read_results(clients[1], batch.error_file_id)} == {
        f"batch_{status}"
    }
    wait_until(lambda: not any(station.streams.get_status()["connection_count"] for station in stations))
    assert clients[0].batches.cancel(batch.id) == batch


def test_results_that_fill_the_storage_fail_the_batch(stations, client, monkeypatch):
    monkeypatch.setattr(limits, "MAX_STORED_BYTES", 140_000)
    for station in stations:
        station.max_running_count = 2
    batch = wait_for_end(
        client, submit_batch(client, encode_lines(LINE_COUNT, BODY | {"return_trace": True})).id
    )
    assert (batch.status, batch.errors.data[0].code) == ("failed", "storage_limit_exceeded")
    assert 0 < batch.request_counts.completed < LINE_COUNT
    assert list_custom_ids(client, batch) == list(range(LINE_COUNT))


def test_damaged_input_fails_the_batch_and_the_download(stations, client):
    file = upload_file(client, encode_lines(3))
    (key,) = read_keys(stations, CONTENT_PREFIX)
    call_in_loop(stations[0], stations[0].cluster.store.execute, [Transaction(writes={key: b"damage"})])
    batch = client.batches.create(input_file_id=file.id, endpoint=COMPLETIONS_URL, completion_window="24h")
    batch = wait_for_end(client, batch.id)
    assert (batch.status, batch.errors.data[0].code) == ("failed", "file_damaged")
    with pytest.raises(openai.APIStatusError, match="checksum"):
        client.files.content(file.id)


def test_everything_is_deleted_after_its_retention(stations, client):
    expiry = {"anchor": "created_at", "seconds": 7200}
    batch = wait_for_end(client, submit_batch(client, encode_lines(2), output_expires_after=expiry).id)
    assert all(int(key.split("/")[1]) < batch.expires_at for key in read_keys(stations, "retention/"))
    content_prefix = CONTENT_PREFIX + batch.output_file_id[:FILE_ID_LENGTH]
    assert read_keys(stations, content_prefix)
    advance_clocks(stations, 7200)
    wait_until(lambda: not read_keys(stations, content_prefix))
    assert [file.id for file in client.files.list()] == [batch.input_file_id]
    assert client.batches.retrieve(batch.id) == batch
    advance_clocks(stations, limits.MAX_RETENTION_S)
    wait_until(lambda: not read_keys(stations, PREFIX))


def test_only_the_latest_batches_are_retained(client, monkeypatch):
    monkeypatch.setattr(limits, "MAX_RETAINED_BATCH_COUNT", 2)
    batch_ids = [wait_for_end(client, submit_batch(client, encode_lines(1)).id).id for _ in range(3)]
    wait_until(lambda: [batch.id for batch in client.batches.list(limit=1)] == batch_ids[:0:-1])


def test_gateway_relays_files_and_batches(stations):
    urls = [str(station.client.base_url) for station in stations]
    with start_gateway(urls) as url, create_client(url) as client:
        batch = wait_for_end(client, submit_batch(client, encode_lines(3)).id)
        assert list_custom_ids(client, batch) == [0, 1, 2]
        assert client.files.delete(batch.output_file_id).deleted
