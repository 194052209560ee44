"""Input files and results of the Batch API, through the openai package."""

import json

import openai

from tests.support.cluster import wait_until

COMPLETIONS_URL = "/v1/completions"


def create_client(url, api_key="unused"):
    options = {"max_retries": 0, "_strict_response_validation": True}
    http_client = openai.DefaultHttpxClient(follow_redirects=False)
    return openai.OpenAI(
        base_url=f"{str(url).rstrip('/')}/v1", api_key=api_key, http_client=http_client, **options
    )


def encode_line(custom_id, body=None, url=COMPLETIONS_URL):
    body = {"prompt": [1, 2, 3], "max_tokens": 4} if body is None else body
    return json.dumps({"custom_id": custom_id, "method": "POST", "url": url, "body": body}).encode()


def encode_lines(line_count, body=None):
    return b"".join(encode_line(str(index), body) + b"\n" for index in range(line_count))


def upload_file(client, content, **options):
    return client.files.create(file=("input.jsonl", content), purpose="batch", **options)


def submit_batch(client, content, url=COMPLETIONS_URL, **options):
    file_id = upload_file(client, content).id
    return client.batches.create(input_file_id=file_id, endpoint=url, completion_window="24h", **options)


def wait_for_end(client, batch_id, timeout_s=60):
    def find_finished_batch():
        batch = client.batches.retrieve(batch_id)
        return batch.status in ("completed", "cancelled", "expired", "failed") and batch

    return wait_until(find_finished_batch, timeout_s)


def read_results(client, file_id):
    return (
        [json.loads(line) for line in client.files.content(file_id).content.splitlines()] if file_id else []
    )


def list_custom_ids(client, batch):
    """Return those of both result files as sorted numbers."""
    results = read_results(client, batch.output_file_id) + read_results(client, batch.error_file_id)
    return sorted(int(result["custom_id"]) for result in results)
