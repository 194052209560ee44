"""The files and batches that 7519c25f stored open whole."""

import base64
import hashlib
import json
import lzma
from pathlib import Path

from orbitmesh.api.batch.records import CONTENT_PREFIX
from orbitmesh.protocol.transactions import Transaction
from tests.batch.test_runs import count_saved_tokens, read_keys
from tests.support.batches import list_custom_ids, upload_file, wait_for_end
from tests.support.cluster import wait_until
from tests.support.stream_api import call_in_loop

DATA_PATH = Path(__file__).parents[1] / "data" / "release-7519c25f-batches" / "batches.json.xz"


def test_files_and_batches_of_7519c25f_open_and_continue(stations, client):
    data, cluster = json.loads(lzma.decompress(DATA_PATH.read_bytes())), stations[0].cluster
    for station in stations:
        station.unavailable_reason = "the test disabled the station"
    entries = {key: base64.b64decode(value) for key, value in data["entries"].items()}
    call_in_loop(stations[0], cluster.run_for, data["time_s"])
    call_in_loop(stations[0], cluster.store.execute, [Transaction(writes=entries)])

    files = stations[0].client.get("/v1/files").json()["data"]
    assert sorted(files, key=str) == sorted(data["files"], key=str)
    assert [file["created_at"] for file in files] == sorted(
        (file["created_at"] for file in files), reverse=True
    )
    assert [file.id for file in client.files.list(limit=1)] == [file["id"] for file in files]
    assert stations[0].client.get("/v1/batches").json()["data"] == data["batches"]
    contents = {file_id: client.files.content(file_id).content for file_id in data["digests"]}
    assert {key: hashlib.sha256(value).hexdigest() for key, value in contents.items()} == data["digests"]
    large_id = files[-1]["id"]
    assert upload_file(client, contents[large_id], extra_headers={"Idempotency-Key": "large"}).id == large_id

    stations[1].unavailable_reason = None
    batch = wait_for_end(client, data["batches"][0]["id"])
    assert (batch.error_file_id, list_custom_ids(client, batch)) == (None, list(range(40)))
    assert count_saved_tokens(stations) == 20 * (40 + 3)
    for file in client.files.list(limit=1):
        client.files.delete(file.id)
    wait_until(lambda: not read_keys(stations, CONTENT_PREFIX))
