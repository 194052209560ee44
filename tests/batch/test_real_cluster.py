"""A batch on real processes."""

import shutil

import httpx

from orbitmesh.model.reference import ReferenceDecoder
from tests.support.backups import run_command
from tests.support.batches import (
    create_client,
    encode_line,
    list_custom_ids,
    read_results,
    submit_batch,
    wait_for_end,
)
from tests.support.cluster import start_cluster, wait_until

LINE_COUNT = 12
ARGUMENTS = ("--set", "service.layout=bands", "--set", "service.retention_s=1")


def create_body(index):
    """Later lines take longer, so some are running at each fault."""
    return {"prompt": [10 + index], "max_tokens": 1 + 8 * index, "ignore_eos": True, "return_token_ids": True}


def test_batch_outlasts_its_station_and_a_restart_and_is_billed_once(
    tmp_path, tiny_model_directory, tiny_model
):
    content = b"\n".join(encode_line(str(index), create_body(index)) for index in range(LINE_COUNT))
    with start_cluster(tmp_path, tiny_model_directory, *ARGUMENTS) as cluster:
        first, second, _ = map(create_client, cluster.station_urls)
        batch_id = submit_batch(first, content).id
        wait_until(lambda: second.batches.retrieve(batch_id).request_counts.completed)
        cluster.kill_nodes(["station-00"])
        completed_count = second.batches.retrieve(batch_id).request_counts.completed
        wait_until(lambda: second.batches.retrieve(batch_id).request_counts.completed > completed_count)
        assert second.batches.retrieve(batch_id).status == "in_progress"
    with start_cluster(tmp_path, tiny_model_directory, *ARGUMENTS) as cluster:
        client = create_client(cluster.station_urls[0])
        batch = wait_for_end(client, batch_id, 120)
        assert (batch.error_file_id, list_custom_ids(client, batch)) == (None, list(range(LINE_COUNT)))
        results = read_results(client, batch.output_file_id)
        (usage,) = httpx.get(f"{cluster.admin_url}/usage", timeout=60).json()["keys"]
    token_count = sum(create_body(index)["max_tokens"] for index in range(LINE_COUNT))
    assert (usage["requests"], usage["completion_tokens"]) == (LINE_COUNT, token_count)
    for result in results:
        body = create_body(int(result["custom_id"]))
        expected = ReferenceDecoder(tiny_model).decode(body["prompt"], body["max_tokens"], True)
        assert result["response"]["body"]["choices"][0]["token_ids"] == expected.token_ids


def test_restored_backup_has_the_files_and_continues_the_batch(tmp_path, tiny_model_directory):
    content = encode_line("0", create_body(0)) + b"\n" + encode_line("1", create_body(3))
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        client = create_client(cluster.station_urls[0])
        batch = submit_batch(client, content)
        wait_until(lambda: client.batches.retrieve(batch.id).request_counts.completed)
        run_command("backup", tmp_path / "backup", cluster.state_directory)
    shutil.rmtree(cluster.state_directory)
    run_command("restore", tmp_path / "backup", cluster.state_directory)
    with start_cluster(tmp_path, tiny_model_directory) as cluster:
        client = create_client(cluster.station_urls[0])
        assert client.files.content(batch.input_file_id).content == content
        batch = wait_for_end(client, batch.id, 120)
        assert (batch.error_file_id, list_custom_ids(client, batch)) == (None, [0, 1])
