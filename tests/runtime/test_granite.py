"""The published Granite checkpoint on real processes. Set ORBITMESH_TEST_GRANITE=1 to run it."""

import json
import os
import subprocess
import sys
from typing import NamedTuple

import httpx
import pytest

from tests.support.cluster import RunningCluster

MODEL_ID = "ibm-granite/granite-3.1-1b-a400m-instruct"
MAX_TOKENS = 60
KILL_TOKEN_INDEX = 10
MEMORY_LIMIT_BYTES = 12 * 10**9
DISK_LIMIT_BYTES = 6 * 10**9

pytestmark = pytest.mark.skipif("ORBITMESH_TEST_GRANITE" not in os.environ, reason="downloads 2.7 GB")


class Reply(NamedTuple):
    text: str
    prompt_token_ids: list[int]
    token_ids: list[int]
    state_digests: list[str]


def stream_reply(cluster, prompt, killed_layer=None):
    """Return the reply. After KILL_TOKEN_INDEX, kill the satellite that ran killed_layer's attention."""
    body = {"messages": [{"role": "user", "content": prompt}], "max_tokens": MAX_TOKENS, "stream": True}
    body |= {"return_token_ids": True, "return_trace": True}
    url, chunks, killed_satellite = f"{cluster.station_urls[0]}/v1/chat/completions", [], None
    with httpx.stream("POST", url, json=body, timeout=60) as response:
        assert response.status_code == 200, response.read()
        for line in response.iter_lines():
            if not line.startswith("data: {"):
                continue
            chunks.append(chunk := json.loads(line.removeprefix("data: ")))
            assert chunk.get("sequence_number") == len(chunks) - 1, chunk
            if killed_layer is not None and chunk["sequence_number"] == KILL_TOKEN_INDEX:
                killed_satellite = next(
                    entry["satellite"]
                    for entry in chunk["trace"]
                    if (entry["layer"], entry["block"]) == (killed_layer, "attention")
                )
                cluster.inject_fault("kill", nodes=[killed_satellite])
    choices = [chunk["choices"][0] for chunk in chunks]
    assert choices[-1]["finish_reason"] in ("stop", "length")
    if killed_layer is not None:
        assert killed_satellite and len(chunks) > 2 * KILL_TOKEN_INDEX
        assert cluster.get_node(killed_satellite)["state"] == "killed"
    return Reply(
        "".join(choice["delta"].get("content") or "" for choice in choices),
        chunks[0]["prompt_token_ids"],
        [token_id for choice in choices for token_id in choice["token_ids"]],
        [chunk["state_digest"] for chunk in chunks],
    )


def decode_with_reference(replies):
    requests = [
        json.dumps(
            {"prompt_token_ids": reply.prompt_token_ids, "max_tokens": MAX_TOKENS, "ignore_eos": False}
        )
        for reply in replies
    ]
    command = [sys.executable, "-m", "orbitmesh", "reference", "--model", MODEL_ID]
    output = subprocess.check_output(command, input="\n".join(requests), text=True)
    return [json.loads(line) for line in output.splitlines()]


def assert_equal_to_transformers(replies):
    import torch
    import transformers

    torch.set_num_threads(1)
    tokenizer = transformers.AutoTokenizer.from_pretrained(MODEL_ID)
    model = transformers.AutoModelForCausalLM.from_pretrained(MODEL_ID, dtype=torch.float32)
    for reply in replies:
        prompt = torch.tensor([reply.prompt_token_ids])
        output = model.generate(
            prompt, attention_mask=torch.ones_like(prompt), do_sample=False, max_new_tokens=MAX_TOKENS
        )
        assert reply.token_ids == output[0, prompt.shape[1] :].tolist()
        assert reply.text == tokenizer.decode(reply.token_ids, skip_special_tokens=True)


@pytest.mark.timeout(1800)
def test_chat_equals_the_reference_and_transformers_across_satellite_kills(tmp_path):
    with RunningCluster(tmp_path, MODEL_ID, scenario="granite") as cluster:
        cluster.wait_until_ready()
        replies = [
            stream_reply(cluster, "What is the capital of France? Answer in one sentence."),
            stream_reply(cluster, "Explain why satellites stay in orbit.", killed_layer=10),
            stream_reply(cluster, "用中文解释卫星为什么不会掉下来。🙂", killed_layer=23),
        ]
        status = httpx.get(f"{cluster.admin_url}/status?memory=true", timeout=60).json()
        assert status["memory_pss_bytes"] < MEMORY_LIMIT_BYTES
    file_sizes = {path.stat().st_ino: path.stat().st_size for path in cluster.state_directory.rglob("*")}
    assert sum(file_sizes.values()) < DISK_LIMIT_BYTES
    assert "Paris" in replies[0].text and "卫星" in replies[2].text
    assert decode_with_reference(replies) == [
        {"token_ids": reply.token_ids, "state_digests": reply.state_digests} for reply in replies
    ]
    assert_equal_to_transformers(replies)
