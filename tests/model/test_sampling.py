"""The sampler, against the probabilities and the logits processors of transformers."""

import json
import math

import numpy as np
import pytest
import torch
import transformers
from msgspec.structs import replace
from scipy.stats import chisquare

from orbitmesh.model.grammar.grammar import create_json_grammar
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.model.kernels.sampling_kernels import compute_log_sum
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.model.sampling import Sampler
from orbitmesh.model.sampling_options import SamplingOptions
from tests.support.models import ForwardPass, create_chat_prompt

DRAW_COUNT = 20_000
MIN_P_VALUE = 0.001
WARPERS = {
    "temperature": transformers.TemperatureLogitsWarper,
    "top_k": transformers.TopKLogitsWarper,
    "top_p": transformers.TopPLogitsWarper,
    "min_p": transformers.MinPLogitsWarper,
}
"""In the order in which `generate` applies them."""


@pytest.fixture(scope="module")
def torch_model(tiny_model):
    torch.set_num_threads(1)
    return transformers.AutoModelForCausalLM.from_pretrained(tiny_model.directory, dtype=torch.float32)


def compute_torch_logits(torch_model, token_ids):
    with torch.no_grad():
        return torch_model(torch.tensor([token_ids])).logits[0]


def create_sampler(checkpoint, prompt_length=0, **options):
    return Sampler(checkpoint.config, checkpoint.tokenizer, SamplingOptions(**options), prompt_length)


def compute_p_value(token_ids, probabilities):
    """Tokens are pooled in order of probability, until each bin expects about 40 draws."""
    order = np.argsort(-probabilities)
    expected = probabilities[order] / probabilities.sum() * len(token_ids)
    bins = np.minimum((np.cumsum(expected) - expected) // 40, len(token_ids) // 40 - 2).astype(int)
    observed = np.bincount(bins, np.bincount(token_ids, minlength=len(order))[order])
    expected = np.bincount(bins, expected)
    assert np.count_nonzero(expected) >= 5
    return chisquare(observed[expected > 0], expected[expected > 0]).pvalue


@pytest.mark.parametrize(
    ("key", "options"),
    [
        ("position", {"temperature": 1.0}),
        ("seed", {"temperature": 1.0}),
        ("position", {"temperature": 0.7, "top_p": 0.9}),
        ("seed", {"temperature": 0.5, "top_k": 40}),
        ("position", {"temperature": 1.5, "min_p": 0.3}),
        ("seed", {"temperature": 0.8, "top_k": 200, "top_p": 0.6, "min_p": 0.01}),
    ],
    ids=str,
)
def test_frequencies_fit_the_probabilities_of_transformers(tiny_model, torch_model, options, key):
    prompt = create_chat_prompt(tiny_model, 1)
    scores = compute_torch_logits(torch_model, prompt)[-1:].double()
    # Half of the stand-in's logits are 0, and the top_p of transformers ranks a tie in no stated order.
    scores -= torch.arange(scores.shape[1]) * 2.0**-40
    for name, warper in WARPERS.items():
        scores = warper(options[name])(None, scores) if name in options else scores
    probabilities = scores[0].softmax(0).numpy()
    forward_pass = ForwardPass(tiny_model, len(prompt))
    state = forward_pass.run_tokens(prompt)
    logits = forward_pass.kernels.compute_logits(tiny_model.get_block("head"), state, 0, HEAD_SHARD_COUNT)

    def draw_token(seed, position):
        return (
            create_sampler(tiny_model, seed=seed, **options).choose_token(logits, np.empty(position)).token_id
        )

    token_ids = [
        draw_token(index, 9) if key == "seed" else draw_token(9, index) for index in range(DRAW_COUNT)
    ]
    assert probabilities[token_ids].min() > 0
    assert compute_p_value(token_ids, probabilities) > MIN_P_VALUE
    assert compute_p_value(token_ids, probabilities**1.5) < MIN_P_VALUE


def test_logprobs_agree_with_transformers(tiny_model, torch_model):
    prompt = create_chat_prompt(tiny_model, 2)
    options = SamplingOptions(
        temperature=1.5,
        top_k=100,
        seed=3,
        presence_penalty=1,
        top_logprob_count=20,
        returns_prompt_logprobs=True,
    )
    reply = ReferenceDecoder(tiny_model).decode(prompt, 40, True, options)
    token_ids = prompt + reply.token_ids
    expected_rows = compute_torch_logits(torch_model, token_ids[:-1]).log_softmax(1).numpy()
    entries = reply.prompt_logprobs + reply.logprobs
    for token_id, entry, expected in zip(token_ids[1:], entries, expected_rows, strict=True):
        top_ids, top_logprobs = zip(*entry.top_logprobs, strict=True)
        assert entry.logprob == pytest.approx(expected[token_id], abs=1e-3)
        assert top_logprobs == pytest.approx(expected[list(top_ids)], abs=1e-3)
        assert top_logprobs == pytest.approx(np.sort(expected)[:-21:-1], abs=1e-3)


def test_repetition_penalty_and_logit_bias_give_the_reply_of_transformers(tiny_model, torch_model):
    prompt, decoder = create_chat_prompt(tiny_model, 0), ReferenceDecoder(tiny_model)
    greedy_ids = decoder.decode(prompt, 60, True).token_ids
    biases = ((greedy_ids[0], -100.0), (greedy_ids[1], 2.0), (700, 4.0))
    reply = decoder.decode(prompt, 60, False, SamplingOptions(repetition_penalty=1.5, logit_bias=biases))
    expected = torch_model.generate(
        torch.tensor([prompt]),
        do_sample=False,
        max_new_tokens=60,
        repetition_penalty=1.5,
        sequence_bias=[[[token_id], bias] for token_id, bias in biases],
    )
    assert reply.token_ids == expected[0, len(prompt) :].tolist()
    assert reply.token_ids != decoder.decode(prompt, 60, False, SamplingOptions(logit_bias=biases)).token_ids


@pytest.mark.parametrize(
    ("penalties", "expected_id"),
    [
        ({"frequency_penalty": 0.2}, 0),
        ({"frequency_penalty": 0.6}, 1),
        ({"frequency_penalty": 1.1}, 2),
        ({"presence_penalty": 1.9}, 0),
        ({"presence_penalty": 1.9, "frequency_penalty": 0.1}, 2),
    ],
)
def test_presence_and_frequency_count_only_the_reply(tiny_model, penalties, expected_id):
    logits, prompt_ids, reply_ids = np.array([3, 2, 1], np.float32), [2, 2], [0, 0, 0, 1]
    sampler = create_sampler(tiny_model, len(prompt_ids), **penalties)
    assert sampler.choose_token(logits, np.array(prompt_ids + reply_ids)).token_id == expected_id


@pytest.mark.parametrize(
    "options",
    [
        {"top_logprob_count": 0},
        {"temperature": 2, "top_k": 1},
        {"temperature": 2, "top_p": 0},
        {"temperature": 2, "min_p": 1},
        {"temperature": 5e-324},
    ],
    ids=str,
)
def test_limits_of_the_options_decode_greedily(tiny_model, options):
    prompt, decoder = create_chat_prompt(tiny_model, 0), ReferenceDecoder(tiny_model)
    reply = decoder.decode(prompt, 40, True, SamplingOptions(seed=1, **options))
    assert reply[:2] == decoder.decode(prompt, 40, True)[:2]


def test_log_sum_has_the_precision_of_float32():
    for scores in (
        np.zeros(150_000),
        np.array([0.0]),
        np.linspace(-30, 0, 32_003),
        np.array([0, -0.5, -1e30]),
    ):
        assert compute_log_sum(scores, 0.0) == pytest.approx(math.log(math.fsum(np.exp(scores))), abs=3e-7)


def test_a_seed_gives_the_same_tokens_in_every_release(tiny_model):
    """A saved stream continues under a later release, and two stations may then compute one token."""
    logits, sampler = (
        np.arange(1000, dtype=np.float32) / 100,
        create_sampler(tiny_model, temperature=1, seed=-1),
    )
    assert [sampler.choose_token(logits, np.empty(position)).token_id for position in range(6)] == [
        844,
        862,
        982,
        983,
        943,
        966,
    ]


def test_constrained_reply_matches_its_schema_and_ends(tiny_model):
    schema = {"type": "array", "items": {"enum": ["north", 17]}, "minItems": 2, "maxItems": 5}
    options = SamplingOptions(temperature=1, grammar=create_json_grammar(schema))
    prompt, decoder, values = create_chat_prompt(tiny_model, 0), ReferenceDecoder(tiny_model), set()
    for seed in range(10):
        reply = decoder.decode(prompt, 500, False, replace(options, seed=seed))
        assert reply.token_ids[-1] in tiny_model.config.eos_token_ids
        value = json.loads(tiny_model.tokenizer.decode_tokens(reply.token_ids[:-1]))
        assert 2 <= len(value) <= 5 and set(value) <= {"north", 17}
        values.add(tuple(value))
    assert len(values) > 2
