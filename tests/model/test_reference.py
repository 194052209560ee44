"""The reference decoder, and the `reference` and `model create` commands."""

import json
import os
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.reference import ReferenceDecoder, decode_requests
from orbitmesh.model.sampling_options import SamplingOptions
from tests.support.models import create_chat_prompt


def run_command(*arguments, input_text="", **environment):
    command = [Path(sys.executable).with_name("orbitmesh"), *arguments]
    return subprocess.run(
        command, input=input_text, env=os.environ | environment, capture_output=True, text=True
    )


def get_output_fields(reply):
    return {"token_ids": reply.token_ids, "state_digests": reply.state_digests}


def test_eos_is_included_and_ends_the_reply(tiny_model):
    prompt = create_chat_prompt(tiny_model, 0)
    token_ids, digests, *_ = ReferenceDecoder(tiny_model).decode(prompt, 2000, True)
    length = token_ids.index(*tiny_model.config.eos_token_ids) + 1
    assert ReferenceDecoder(tiny_model).decode(prompt, 2000, False)[:2] == (
        token_ids[:length],
        digests[:length],
    )


def test_prefix_reuse_and_parallel_decoding_do_not_change_replies(tiny_model):
    prompt = create_chat_prompt(tiny_model, 0)
    history = prompt + ReferenceDecoder(tiny_model).decode(prompt, 10, True).token_ids
    prompts = [prompt, [*history, 700], prompt, history, [*prompt[:9], 700, *prompt[10:]], prompt[:1]]
    requests = [(prompt, 10, True) for prompt in prompts] + [(prompt, 0, True)]
    expected = [ReferenceDecoder(tiny_model).decode(*request) for request in requests]
    decoder = ReferenceDecoder(tiny_model)
    assert [decoder.decode(*request) for request in requests] == expected
    assert decode_requests(tiny_model, requests * 50) == expected * 50


def test_command_on_a_generic_cpu_gives_the_same_digests(stand_in):
    requests = [(create_chat_prompt(stand_in, topic), 100, topic > 0) for topic in range(3)]
    keys = ("prompt_token_ids", "max_tokens", "ignore_eos")
    lines = "".join(json.dumps(dict(zip(keys, request, strict=True))) + "\n" for request in requests)
    result = run_command(
        "reference", "--model", stand_in.directory, input_text=lines, NUMBA_CPU_NAME="generic"
    )
    assert result.returncode == 0, result.stderr
    expected = list(map(get_output_fields, decode_requests(stand_in, requests)))
    assert [json.loads(line) for line in result.stdout.splitlines()] == expected


def test_command_on_a_generic_cpu_samples_the_same_tokens_and_logprobs(tiny_model):
    prompt = create_chat_prompt(tiny_model, 0)
    fields = {"temperature": 1.3, "top_p": 0.95, "top_k": 5000, "seed": -7, "repetition_penalty": 1.2}
    line = {"prompt_token_ids": prompt, "max_tokens": 100, "ignore_eos": True, **fields}
    line |= {"logit_bias": {"700": 3}, "top_logprobs": 3, "echo": True}
    result = run_command(
        *("reference", "--model", tiny_model.directory),
        input_text=json.dumps(line),
        NUMBA_CPU_NAME="generic",
        NPY_DISABLE_CPU_FEATURES=" ".join(np.show_config("dicts")["SIMD Extensions"].get("found", [])),
    )
    assert result.returncode == 0, result.stderr
    options = SamplingOptions(
        **fields, logit_bias=((700, 3),), top_logprob_count=3, returns_prompt_logprobs=True
    )
    expected = ReferenceDecoder(tiny_model).decode(prompt, 100, True, options)
    assert json.loads(result.stdout) == json.loads(msgspec.json.encode(expected._asdict()))


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [
        ('{"prompt_token_ids": [5]}', "max_tokens"),
        ('{"prompt_token_ids": [32000], "max_tokens": 1}', "32000"),
        ('{"prompt_token_ids": [5], "max_tokens": 40000}', "40000"),
        ('{"prompt_token_ids": [5], "max_tokens": 1, "Ignore_EOS": true}', "Ignore_EOS = True"),
        ('{"prompt_token_ids": [5], "max_tokens": 1, "temperature": 0.7}', "temperature = 0.7 needs a seed"),
        ('{"prompt_token_ids": [5], "max_tokens": 1, "top_p": 1.5}', "top_p"),
        ('{"prompt_token_ids": [5], "max_tokens": 1, "logit_bias": {"32000": 1}}', "logit_bias has 32000"),
        ('{"prompt_token_ids": [5], "max_tokens": 1, "json_schema": {"type": "tree"}}', "schema"),
    ],
)
def test_command_names_a_bad_line(tiny_model_directory, line, expected_text):
    result = run_command("reference", "--model", tiny_model_directory, input_text=f"\n{line}\n")
    assert (result.returncode, result.stdout) == (2, "")
    assert "line 2" in result.stderr and expected_text in result.stderr


def test_command_reads_a_file_saved_on_windows(tiny_model):
    line = '\ufeff{"prompt_token_ids": [5], "max_tokens": 2, "temperature": 0, "seed": 1}\r\n\r\n'
    result = run_command("reference", "--model", tiny_model.directory, input_text=line * 2)
    expected = list(map(get_output_fields, decode_requests(tiny_model, [([5], 2, False)] * 2)))
    assert [json.loads(line) for line in result.stdout.splitlines()] == expected


def test_model_create_writes_the_stand_in_and_overwrites_nothing(stand_in, tmp_path):
    result = run_command("model", "create", tmp_path, "--hot-expert-share", "0.6")
    assert result.returncode == 2 and "--hot-expert-share 0.6" in result.stderr
    assert run_command("model", "create", tmp_path).returncode == 0
    result = run_command("model", "create", tmp_path, "--seed", "1")
    assert result.returncode == 2 and "not empty" in result.stderr
    assert load_checkpoint(tmp_path).digest == stand_in.digest
