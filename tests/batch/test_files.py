"""Uploads, lists, ownership and limits."""

import random
import time

import httpx
import openai
import pytest

from orbitmesh.api import limits as api_limits
from orbitmesh.api.batch import limits
from orbitmesh.api.batch.records import PAGE_BYTES, PREFIX
from orbitmesh.api.http.authentication import compute_scope
from orbitmesh.protocol.accounts import Account
from tests.batch.test_runs import read_keys
from tests.support.batches import COMPLETIONS_URL, encode_lines, submit_batch, upload_file, wait_for_end


def configure_keys(stations, client):
    for station in stations:
        station.accounts.accounts = {compute_scope(key.encode()): Account(key) for key in "ab"}
    return [client.with_options(api_key=key) for key in "ab"]


def test_file_is_read_at_another_station_and_deleted_whole(stations, clients):
    content = b"{" + random.Random(0).randbytes(3 * PAGE_BYTES)
    file = upload_file(clients[0], content, expires_after={"anchor": "created_at", "seconds": 4000})
    assert (file.bytes, file.filename, file.expires_at) == (
        len(content),
        "input.jsonl",
        file.created_at + 4000,
    )
    assert clients[1].files.retrieve(file.id) == file
    assert clients[1].files.content(file.id).content == content
    assert clients[1].files.delete(file.id).deleted
    assert read_keys(stations, PREFIX) == []
    for call in (clients[0].files.retrieve, clients[0].files.content, clients[0].files.delete):
        with pytest.raises(openai.NotFoundError):
            call(file.id)


def test_upload_may_outlast_the_request_timeout_while_it_progresses(stations, monkeypatch):
    monkeypatch.setattr(api_limits, "REQUEST_TIMEOUT_S", 2.0)
    form = httpx.Request("POST", "/", files={"file": b"a" * 10 * PAGE_BYTES}, data={"purpose": "batch"})
    body = form.read()

    def send_slowly():
        for start in range(0, len(body), PAGE_BYTES):
            yield body[start : start + PAGE_BYTES]
            time.sleep(0.3)

    response = stations[0].client.post("/v1/files", content=send_slowly(), headers=form.headers)
    assert response.json()["bytes"] == 10 * PAGE_BYTES


def test_pages_of_a_list_continue_after_a_deleted_file(client):
    file_ids = [upload_file(client, b"{}").id for _ in range(5)]
    assert [file.id for file in client.files.list(limit=2, order="asc")] == file_ids
    assert client.files.list(purpose="batch_output").data == []
    assert [client.files.delete(file.id).id for file in client.files.list(limit=2)] == file_ids[::-1]


def test_files_and_batches_do_not_exist_for_another_key(stations, client):
    owner, other = configure_keys(stations, client)
    batch = wait_for_end(owner, submit_batch(owner, encode_lines(1)).id)
    assert other.files.list().data == other.batches.list().data == []
    for call in (
        lambda: other.files.content(batch.output_file_id),
        lambda: other.files.delete(batch.input_file_id),
        lambda: other.batches.retrieve(batch.id),
        lambda: other.batches.cancel(batch.id),
        lambda: other.batches.create(
            input_file_id=batch.input_file_id, endpoint=COMPLETIONS_URL, completion_window="24h"
        ),
    ):
        with pytest.raises(openai.NotFoundError):
            call()
    for call in (client.files.list, client.batches.list, lambda: upload_file(client, b"{}")):
        with pytest.raises(openai.AuthenticationError):
            call()


def test_upload_after_a_deletion_creates_a_file_while_a_batch_reads_the_deleted_one(stations, client):
    options = {"extra_headers": {"Idempotency-Key": "key"}}
    for station in stations:
        station.unavailable_reason = "the test disabled the station"
    deleted_id = upload_file(client, encode_lines(1), **options).id
    batch = client.batches.create(input_file_id=deleted_id, endpoint=COMPLETIONS_URL, completion_window="24h")
    client.files.delete(deleted_id)
    file_id = upload_file(client, encode_lines(1), **options).id
    assert client.files.content(file_id).content == encode_lines(1)
    stations[0].unavailable_reason = None
    assert wait_for_end(client, batch.id).request_counts.completed == 1
    assert upload_file(client, encode_lines(1), **options).id == file_id


def test_repeated_posts_with_an_idempotency_key_create_one_object(clients):
    options = {"extra_headers": {"Idempotency-Key": "key"}}
    (file_id,) = {upload_file(client, encode_lines(1), **options).id for client in clients}
    fields = {"input_file_id": file_id, "completion_window": "24h", **options}
    assert len({client.batches.create(endpoint=COMPLETIONS_URL, **fields).id for client in clients}) == 1
    with pytest.raises(openai.UnprocessableEntityError):
        upload_file(clients[0], encode_lines(2), **options)
    with pytest.raises(openai.UnprocessableEntityError):
        clients[0].batches.create(endpoint="/v1/responses", **fields)


@pytest.mark.parametrize(
    ("content", "fields", "status", "message"),
    [
        (b"\r\n \r\n", {}, 400, "empty"),
        ("{}".encode("utf-16"), {}, 400, "UTF-16"),
        (b"{}\n" * (limits.MAX_LINE_COUNT + 1), {}, 400, "more than 50000 lines"),
        (b"{}" * 100_001, {}, 413, "exceeds the limit"),
        (b"{}", {"purpose": "vision"}, 400, "purpose"),
        (b"{}", {"expires_after[seconds]": "5"}, 400, "expires_after.seconds"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_upload_is_refused_and_saves_nothing(stations, monkeypatch, content, fields, status, message):
    monkeypatch.setattr(limits, "MAX_FILE_BYTES", 200_000)
    response = stations[0].client.post(
        "/v1/files", files={"file": content}, data={"purpose": "batch"} | fields
    )
    assert response.status_code == status and message in response.json()["error"]["message"]
    assert read_keys(stations, PREFIX) == []


@pytest.mark.parametrize(
    "content_type", ["application/json", "multipart/form-data", "multipart/form-data; boundary=a"]
)
def test_body_that_is_no_form_is_refused(stations, content_type):
    response = stations[0].client.post("/v1/files", content=b"{}", headers={"Content-Type": content_type})
    assert (response.status_code, response.json()["error"]["code"]) == (400, "invalid_value")


@pytest.mark.parametrize(
    ("name", "value"), [("endpoint", "/v1/embeddings"), ("completion_window", "1h"), ("metadata", {"a": 1})]
)
def test_bad_batch_is_refused(stations, client, name, value):
    body = {"input_file_id": upload_file(client, b"{}").id, "endpoint": COMPLETIONS_URL, name: value}
    response = stations[0].client.post("/v1/batches", json=body)
    assert (response.status_code, response.json()["error"]["param"]) == (400, name)


@pytest.mark.parametrize(("limit_name", "value"), [("MAX_STORED_BYTES", 400), ("MAX_FILE_COUNT", 4)])
def test_one_key_cannot_fill_the_storage(stations, client, monkeypatch, limit_name, value):
    monkeypatch.setattr(limits, limit_name, value)
    first, second = configure_keys(stations, client)
    files = [upload_file(first, b"a" * 100) for _ in range(2)]
    with pytest.raises(openai.BadRequestError, match="exceed its share"):
        upload_file(first, b"a" * 100)
    first.files.delete(files[0].id)
    assert [upload_file(each, b"a" * 100).bytes for each in (first, second)] == [100, 100]


def test_one_key_cannot_take_all_unfinished_batches(stations, client, monkeypatch):
    monkeypatch.setattr(limits, "MAX_UNFINISHED_BATCH_COUNT", 4)
    first, second = configure_keys(stations, client)
    for station in stations:
        station.unavailable_reason = "the test disabled the station"
    for _ in range(2):
        submit_batch(first, encode_lines(1))
    with pytest.raises(openai.RateLimitError):
        submit_batch(first, encode_lines(1))
    assert submit_batch(second, encode_lines(1)).status == "in_progress"


@pytest.mark.parametrize(
    ("fields", "retention_s"),
    [
        ({"expires_after.anchor": "created_at", "expires_after.seconds": "4000"}, 4000),
        ({"expires_after": '{"anchor": "created_at", "seconds": 4000}'}, 4000),
        ({"expires_after": "null"}, limits.MAX_RETENTION_S),
        ({"expires_after": "4000"}, None),
        ({"expires_after": "[object Object]"}, None),
        ({"expires_after[days]": "1"}, None),
        ({"expiresAfter": "4000"}, None),
        ({"expires_after[seconds]": "4000", "expires_after.seconds": "5000"}, None),
    ],
)
def test_requested_retention_is_applied_or_refused(stations, fields, retention_s):
    response = stations[0].client.post("/v1/files", files={"file": b"{}"}, data={"purpose": "batch"} | fields)
    if retention_s is None:
        assert (response.status_code, response.json()["error"]["param"]) == (400, "expires_after")
    else:
        assert response.json()["expires_at"] - response.json()["created_at"] == retention_s


def test_results_are_listed_by_the_time_of_their_publication(stations, client):
    for station in stations:
        station.unavailable_reason = "the test disabled the station"
    batch = submit_batch(client, encode_lines(1))
    upload_id = upload_file(client, b"{}").id
    stations[0].unavailable_reason = None
    file_ids = [wait_for_end(client, batch.id).output_file_id, upload_id, batch.input_file_id]
    assert [file.id for file in client.files.list(order="asc", after=upload_id)] == file_ids[:1]
    assert [client.files.delete(file.id).id for file in client.files.list(limit=1)] == file_ids
