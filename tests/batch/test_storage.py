"""Files take a bounded share of the store's space and time, also under concurrency and in a full store."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import openai
import pytest

from orbitmesh.api import limits as api_limits
from orbitmesh.api.batch import content, files, limits, runner
from orbitmesh.api.batch.record_store import RecordStore
from orbitmesh.api.batch.records import (
    CONTENT_PREFIX,
    LEDGER_KEY,
    PAGE_BYTES,
    PIECE_BYTES,
    PREFIX,
    BatchRecord,
    FileRecord,
)
from orbitmesh.api.batch.request_window import WINDOW_BYTES
from orbitmesh.protocol.transactions import StoreSpace, Transaction, TransactionResult
from orbitmesh.runtime.drivers.ground_driver import GroundDriver
from orbitmesh.station.streams.records import decode_struct
from tests.batch.test_files import configure_keys
from tests.batch.test_runs import (
    BODY,
    LINE_COUNT,
    advance_clocks,
    count_saved_tokens,
    read_keys,
    start_batch_at_first_station,
)
from tests.support.batches import (
    COMPLETIONS_URL,
    encode_line,
    encode_lines,
    list_custom_ids,
    read_results,
    submit_batch,
    upload_file,
    wait_for_end,
)
from tests.support.cluster import wait_until
from tests.support.stream_api import call_in_loop

QUOTA_BYTES = 4 * 2**20


def execute(stations, **fields):
    return call_in_loop(stations[0], stations[0].cluster.store.execute, [Transaction(**fields)])[0]


def set_quota(stations):
    connection = stations[0].cluster.store._connection
    call_in_loop(stations[0], connection.execute, f"PRAGMA max_page_count = {QUOTA_BYTES // 4096}")


def intercept_requests(stations, get_behavior):
    """get_behavior takes a request's transactions, and returns its delays, or None for the ordinary ones."""
    cluster = stations[0].cluster
    cluster.draw_store_behavior = lambda: get_behavior(cluster.requests[-1]) or (0.025, 0.05)


def writes_content(transactions):
    return any(key.startswith(CONTENT_PREFIX) for each in transactions for key in each.writes)


def set_store_full(stations, is_full):
    intercept_requests(stations, lambda each: is_full and any(item.writes for item in each) and (None, None))
    for station in stations:
        station.store_refusal = "the store is full" if is_full else None


def count_successes(call, clients):
    def try_call(client):
        try:
            return bool(call(client))
        except (openai.BadRequestError, openai.RateLimitError):
            return False

    with ThreadPoolExecutor(len(clients)) as executor:
        return sum(executor.map(try_call, clients))


def test_files_get_a_quarter_of_the_real_quota(stations, client):
    set_quota(stations)
    upload_file(client, b"a" * (QUOTA_BYTES // 8))
    with pytest.raises(openai.BadRequestError, match=f"share of the cluster's {QUOTA_BYTES // 4}"):
        upload_file(client, b"a")


def test_uploads_are_refused_and_lines_wait_while_half_of_the_store_is_used(stations, client):
    set_quota(stations)
    for station in stations:
        station.unavailable_reason = "the test disabled the station"
    batch = submit_batch(client, encode_lines(2))
    execute(stations, writes={"other": bytes(QUOTA_BYTES // 2)})
    with pytest.raises(openai.RateLimitError, match="keeps the rest for streams"):
        upload_file(client, b"a")
    stations[0].unavailable_reason = None
    requests, first_index = stations[0].cluster.requests, len(stations[0].cluster.requests)
    wait_until(lambda: sum(each[0].bulk_bytes is not None for each in requests[first_index:]) > 4)
    assert not stations[0].generations
    assert client.batches.retrieve(batch.id).request_counts.completed == 0
    execute(stations, delete_prefixes=("other",))
    assert wait_for_end(client, batch.id).request_counts.completed == 2


def count_pinned_streams(stations, batch):
    return len(read_keys(stations, f"retention/{batch.expires_at:012d}/"))


@pytest.mark.parametrize("is_taken_over", [False, True])
def test_started_lines_release_their_streams_while_half_of_the_store_is_used(stations, client, is_taken_over):
    set_quota(stations)
    stations[0].token_time_s, stations[1].unavailable_reason = 10**6, "the test disabled the station"
    batch, cluster = submit_batch(client, encode_lines(3)), stations[0].cluster
    wait_until(lambda: count_pinned_streams(stations, batch) == 3)
    (key,) = read_keys(stations, BatchRecord.key_prefix)

    def read_pending_numbers():
        value = call_in_loop(stations[0], cluster.read_values, key)[key]
        return decode_struct(key, value, BatchRecord).pending_line_numbers

    wait_until(lambda: read_pending_numbers() == (1, 2, 3))
    execute(stations, writes={"other": bytes(QUOTA_BYTES // 2)})
    if is_taken_over:
        stations[0].unavailable_reason, stations[1].unavailable_reason = "the station has no link", None
        stations[0].refusal = "no_lane_available"
    stations[0].token_time_s = 0.2
    call_in_loop(stations[0], stations[0].fail_generations, "no_lane_available")
    assert wait_for_end(client, batch.id, 20).request_counts.completed == 3
    wait_until(lambda: not count_pinned_streams(stations, batch))


def test_cancellation_releases_the_streams_of_only_its_batch(stations, client, monkeypatch):
    wall_time = stations[0].wall_time
    monkeypatch.setattr(RecordStore, "get_time", lambda _: wall_time)
    for station in stations:
        station.token_time_s = 10**6
    cancelled, running = (submit_batch(client, encode_lines(count, BODY | {"n": 2})) for count in (3, 1))
    assert cancelled.expires_at == running.expires_at
    wait_until(lambda: count_pinned_streams(stations, running) == 8)
    client.batches.cancel(cancelled.id)
    wait_for_end(client, cancelled.id)
    wait_until(lambda: count_pinned_streams(stations, running) <= 2)
    end_time = stations[0].cluster.now + 10
    wait_until(lambda: stations[0].cluster.now > end_time)
    assert count_pinned_streams(stations, running) == 2


@pytest.mark.parametrize(("used_bytes", "expected"), [(100, "the store is full"), (0, None)])
def test_write_without_space_does_not_clear_the_refusal_of_a_full_store(used_bytes, expected):
    driver = Mock()
    driver.environment.store_refusal = "the store is full"
    result = TransactionResult(not used_bytes, {}, StoreSpace(100, used_bytes))
    driver._store.execute = AsyncMock(return_value=[result])
    asyncio.run(GroundDriver._request_store(driver, [Transaction(writes={"a": b""}, bulk_bytes=1)], Mock()))
    assert driver.environment.store_refusal == expected


def test_batch_reserves_the_errors_of_its_lines(client, monkeypatch):
    monkeypatch.setattr(limits, "MAX_STORED_BYTES", 100 * limits.RESERVED_BYTES_PER_LINE)
    with pytest.raises(openai.BadRequestError, match="exceed its share"):
        submit_batch(client, b"{}\n" * 51)


@pytest.mark.parametrize(("limit_name", "value"), [("MAX_STORED_BYTES", 800), ("MAX_FILE_COUNT", 8)])
def test_concurrent_uploads_stay_within_the_share(stations, clients, monkeypatch, limit_name, value):
    monkeypatch.setattr(limits, limit_name, value)
    assert count_successes(lambda client: upload_file(client, b"a" * 100), clients * 8) in (3, 4)
    execute(stations, writes={LEDGER_KEY: b"damage"})
    count_successes(lambda client: upload_file(client, b"a" * 100), clients[:1])
    assert count_successes(lambda client: upload_file(client, b"a" * 100), clients) == 0
    assert len(clients[0].files.list().data) == 4


def test_concurrent_batches_stay_within_the_share(stations, clients, monkeypatch):
    monkeypatch.setattr(limits, "MAX_UNFINISHED_BATCH_COUNT", 8)
    (first, other), (second, _) = (configure_keys(stations, client) for client in clients)
    for station in stations:
        station.unavailable_reason = "the test disabled the station"
    file_ids = [upload_file(first, encode_lines(1)).id for _ in range(12)]

    def create_batch(client):
        return client.batches.create(
            input_file_id=file_ids.pop(), endpoint=COMPLETIONS_URL, completion_window="24h"
        )

    assert count_successes(create_batch, [first, second] * 6) in (3, 4)
    assert submit_batch(other, encode_lines(1)).status == "in_progress"


def test_upload_that_reaches_the_share_survives_a_lost_reply(stations, client, monkeypatch):
    monkeypatch.setattr(limits, "MAX_FILE_COUNT", 2)
    behaviors = [(0.025, None)]
    intercept_requests(stations, lambda each: LEDGER_KEY in each[0].writes and behaviors and behaviors.pop())
    assert upload_file(client, b"a").bytes == 1
    assert not behaviors


def test_concurrent_downloads_have_a_bounded_window(stations, client):
    data, cluster = b"a" * (8 * PAGE_BYTES), stations[0].cluster
    file_id, send_times = upload_file(client, data).id, []

    def delay_page(transactions):
        if any(prefix.startswith(CONTENT_PREFIX + file_id) for prefix in transactions[0].read_prefixes):
            send_times.append(cluster.now)
            return 0.025, 1.0
        return None

    intercept_requests(stations, delay_page)
    assert count_successes(lambda each: each.files.content(file_id).content == data, [client] * 6) == 6
    counts = [sum(start <= time < start + 0.9 for time in send_times) for start in send_times]
    assert 1 < max(counts) <= WINDOW_BYTES // PAGE_BYTES


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_content_is_deleted_in_pieces_without_a_write(stations, client, monkeypatch, is_interrupted):
    cluster, deleted_sizes = stations[0].cluster, []
    kept_id = upload_file(client, b"a").id
    file_id = upload_file(client, b"a" * (2 * PIECE_BYTES + 1)).id

    def record_deletion(transactions):
        for prefix in (prefix for each in transactions for prefix in each.delete_prefixes):
            deleted_sizes.append(sum(map(len, cluster.read_values(prefix).values())))
        return any(each.writes for each in transactions) and (None, None)

    intercept_requests(stations, record_deletion)
    if is_interrupted:
        monkeypatch.setattr(files.FileStore, "_start_deletion", lambda _, deletion: deletion.close())
    else:
        monkeypatch.setattr(content.ContentStore, "delete_orphaned_content", AsyncMock())
    client.files.delete(file_id)
    wait_until(lambda: not read_keys(stations, CONTENT_PREFIX + file_id))
    assert PIECE_BYTES < max(deleted_sizes) < 1.01 * PIECE_BYTES
    assert client.files.content(kept_id).content == b"a"


def test_failed_upload_frees_its_share_at_once(stations, client, monkeypatch):
    monkeypatch.setattr(files, "UPLOAD_TIMEOUT_S", 10**6)
    set_quota(stations)

    def fill_store(transactions):
        if writes_content(transactions):
            stations[0].cluster.store.execute([Transaction(writes={"other": bytes(QUOTA_BYTES // 2)})])

    intercept_requests(stations, fill_store)
    with pytest.raises(openai.RateLimitError):
        upload_file(client, b"a")
    wait_until(lambda: not read_keys(stations, PREFIX))


def test_upload_of_a_lost_station_frees_its_share_after_the_timeout(stations, clients, monkeypatch):
    monkeypatch.setattr(limits, "MAX_FILE_COUNT", 2)
    intercept_requests(
        stations, lambda each: writes_content(each) and setattr(stations[0], "is_running", False)
    )
    with pytest.raises(openai.APITimeoutError):
        upload_file(clients[0].with_options(timeout=0.2), b"a")
    wait_until(lambda: not stations[0].is_running)
    advance_clocks(stations, files.UPLOAD_TIMEOUT_S)
    assert upload_file(clients[1], b"b").bytes == 1
    assert len(read_keys(stations, FileRecord.key_prefix)) == 1


def test_slow_upload_renews_its_record(stations, client, monkeypatch):
    monkeypatch.setattr(files, "SEGMENT_BYTES", 1)
    monkeypatch.setattr(files, "UPLOAD_TIMEOUT_S", 20)
    intercept_requests(stations, lambda each: writes_content(each) and (0.025, 2.0))
    assert client.files.content(upload_file(client, b"a" * 15).id).content == b"a" * 15


def test_save_may_take_longer_than_the_lease_timeout(stations, client, monkeypatch):
    write_content = content.ContentStore.write_content
    file_id = upload_file(client, encode_lines(1)).id

    async def write_slowly(self, file, offset, data):
        if data:
            await asyncio.sleep(1.5 * runner.LEASE_TIMEOUT_S)
        return await write_content(self, file, offset, data)

    monkeypatch.setattr(content.ContentStore, "write_content", write_slowly)
    batch = client.batches.create(input_file_id=file_id, endpoint=COMPLETIONS_URL, completion_window="24h")
    assert wait_for_end(client, batch.id, 30).request_counts.completed == 1


def test_result_beyond_the_share_is_saved(client, monkeypatch):
    monkeypatch.setattr(limits, "MAX_STORED_BYTES", 6000)
    batch = wait_for_end(client, submit_batch(client, encode_lines(1, BODY | {"n": 8})).id)
    assert batch.status == "completed" and client.files.retrieve(batch.output_file_id).bytes > 3000


def test_result_beyond_the_buffers_is_an_error_of_its_line(tiny_model, request, monkeypatch):
    monkeypatch.setattr(api_limits, "MAX_BUFFERED_BYTES", 10_000)
    client = request.getfixturevalue("client")
    batch = wait_for_end(client, submit_batch(client, encode_lines(1, BODY | {"n": 16})).id)
    (result,) = read_results(client, batch.error_file_id)
    assert result["error"]["code"] == "body_too_large" and "lower n" in result["error"]["message"]


@pytest.mark.parametrize("deleted_purpose", [None, "batch", "batch_output"])
def test_batch_is_cancelled_and_deleted_in_a_full_store(stations, client, deleted_purpose):
    batch = start_batch_at_first_station(stations, client)
    set_store_full(stations, True)
    assert client.batches.cancel(batch.id).status == "cancelling"
    assert [each.status for each in client.batches.list()] == ["cancelling"]
    file_ids = {file.purpose: file.id for file in client.files.list()}
    assert len(read_results(client, file_ids["batch_output"])) >= 4
    if deleted_purpose:
        client.files.delete(file_ids.pop(deleted_purpose))
        assert {key.split("/")[3] for key in read_keys(stations, CONTENT_PREFIX)} == {*file_ids.values()}
    set_store_full(stations, False)
    batch = wait_for_end(client, batch.id)
    assert batch.status == "cancelled"
    assert Counter(file.purpose for file in client.files.list()) == Counter(
        [*file_ids, *["batch_output"] * (deleted_purpose is None)]
    )
    if deleted_purpose is None:
        assert list_custom_ids(client, batch) == list(range(LINE_COUNT))


@pytest.mark.parametrize("is_output_deleted", [False, True])
def test_full_store_keeps_the_deleted_input_of_a_cancelled_batch(
    stations, client, monkeypatch, is_output_deleted
):
    batch = start_batch_at_first_station(stations, client)
    client.files.delete(batch.input_file_id)
    set_store_full(stations, True)
    client.batches.cancel(batch.id)
    if is_output_deleted:
        client.files.delete(client.files.list().data[0].id)
        wait_until(lambda: not read_keys(stations, CONTENT_PREFIX))
        return
    monkeypatch.setattr(runner, "release_abandoned_streams", release := AsyncMock())
    wait_until(lambda: release.await_count > 2 * len(stations))  # Each sweep calls it after the deletions.
    set_store_full(stations, False)
    assert list_custom_ids(client, wait_for_end(client, batch.id)) == list(range(LINE_COUNT))
    wait_until(lambda: not read_keys(stations, CONTENT_PREFIX + batch.input_file_id))


def test_batch_of_a_removed_key_starts_no_line_until_the_key_returns(stations, client):
    client, _ = configure_keys(stations, client)
    batch, cluster = start_batch_at_first_station(stations, client), stations[0].cluster
    accounts = stations[0].accounts.accounts
    for station in stations:
        station.accounts.accounts = dict(list(accounts.items())[1:])

    def is_idle_for_a_while():
        count, end_time = len(stations[0].generations), cluster.now + 10
        wait_until(lambda: cluster.now > end_time)
        return len(stations[0].generations) == count

    wait_until(is_idle_for_a_while, 20)
    assert all(generation.is_stopped for generation in stations[0].generations)
    for station in stations:
        station.accounts.accounts, station.token_time_s = accounts, 0.2
    assert list_custom_ids(client, wait_for_end(client, batch.id)) == list(range(LINE_COUNT))
    assert count_saved_tokens(stations) == 20 * LINE_COUNT


def test_streams_are_released_after_a_lost_reply_to_the_last_save(stations, client):
    behaviors = [(0.025, None)]

    def drop_reply(transactions):
        return (
            any("/leases/" in each for each in transactions[0].delete_prefixes)
            and behaviors
            and behaviors.pop()
        )

    intercept_requests(stations, drop_reply)
    batch = wait_for_end(client, submit_batch(client, encode_line("0")).id)
    wait_until(
        lambda: all(int(key.split("/")[1]) < batch.expires_at for key in read_keys(stations, "retention/"))
    )
    assert not behaviors


@pytest.mark.parametrize("iteration_count", range(4))
def test_runner_keeps_a_cancellation_that_follows_its_event(iteration_count):
    async def cancel_after_event():
        is_due = asyncio.Event()
        task = asyncio.create_task(runner.wait_until_due(is_due, 60))
        await asyncio.sleep(0.001)
        is_due.set()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        was_pending = task.cancel()
        await asyncio.wait([task])
        assert task.cancelled() == was_pending

    asyncio.run(cancel_after_event())
