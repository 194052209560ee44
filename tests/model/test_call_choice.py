"""With a reply schema, a model calls a function exactly if it would without a grammar."""

from contextlib import closing

import numpy as np
import pytest

from orbitmesh.api.openai.call_parser import CallParser, ReplyPart
from orbitmesh.api.openai.reasoning_parser import ReasoningParser
from orbitmesh.model.grammar.grammar import GrammarMatcher, create_call_grammar
from orbitmesh.model.grammar.grammar_pool import GrammarPool
from orbitmesh.model.sampling import Sampler
from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.model.text.call_formats import CALL_FORMATS

CALL = '{"name": "f", "arguments": {}}'
FUNCTIONS = {"f": ({"type": "object", "additionalProperties": False}, True)}
REPLY_SCHEMA = {"const": {"a": 1}}


def create_grammar(checkpoint, format_name, reasoning="none", allows_text=True):
    return create_call_grammar(
        checkpoint.tokenizer, CALL_FORMATS[format_name], FUNCTIONS, True, allows_text, REPLY_SCHEMA, reasoning
    )


def create_sampler(checkpoint, create_mask_source=GrammarMatcher, **options):
    return Sampler(checkpoint.config, checkpoint.tokenizer, SamplingOptions(**options), 0, create_mask_source)


def generate_parts(checkpoint, format_name, script, reasoning="none", allows_text=True, **arguments):
    """The model writes script by characters. Its second choice continues a call, and its third is EOS."""
    tokenizer, vocabulary_size = checkpoint.tokenizer, checkpoint.config.shape.vocabulary_size
    id_by_bytes = {tokenizer.get_token_bytes(token_id): token_id for token_id in range(vocabulary_size)}
    calls, eos_id = CALL_FORMATS[format_name].render_calls([CALL]), min(tokenizer.eos_token_ids)
    grammar = create_grammar(checkpoint, format_name, reasoning, allows_text)
    text, token_ids = "", []
    with closing(create_sampler(checkpoint, grammar=grammar, **arguments)) as sampler:
        while eos_id not in token_ids:
            assert len(token_ids) < 200, text
            logits = np.zeros(vocabulary_size, np.float32)
            logits[eos_id] = 1
            logits[id_by_bytes[b" "]] = 0.5
            index = max(index for index in range(len(calls)) if text.endswith(calls[:index]))
            logits[id_by_bytes[calls[index].encode()]] = 2
            if script.startswith(text):
                logits[id_by_bytes[script[len(text)].encode()] if text != script else eos_id] = 3
            token_ids.append(sampler.choose_token(logits, np.array(token_ids, np.int64)).token_id)
            text = tokenizer.decode_tokens(token_ids, skip_special_tokens=True)
    answer = ReasoningParser(reasoning).add_token(text, is_last=True)
    parts = CallParser(format_name).add_text(answer, is_last=True)
    return [part.name or "".join(part.text.split()) for part in parts]


@pytest.mark.parametrize("format_name", CALL_FORMATS)
@pytest.mark.parametrize("prefix", ["", "\n", "<think>a</think>\n\n", "\n<think>a</think>"])
def test_reply_is_a_call_only_if_the_unmasked_model_writes_one(tiny_model, format_name, prefix):
    call_format, reasoning = CALL_FORMATS[format_name], "optional" if "<" in prefix else "none"
    for script in ("Hello", call_format.start_markers[-1][:1] + "b", call_format.start_markers[0][:-1] + "s"):
        assert generate_parts(tiny_model, format_name, prefix + script, reasoning) == ['{"a":1}']
    script = prefix + call_format.render_calls([CALL, CALL])
    assert generate_parts(tiny_model, format_name, script, reasoning) == ["f", "f"]


@pytest.mark.parametrize("format_name", CALL_FORMATS)
@pytest.mark.parametrize("allows_text", [False, True])
def test_prose_after_a_call_does_not_become_a_second_call(tiny_model, format_name, allows_text):
    script = CALL_FORMATS[format_name].render_calls([CALL]) + "\nDone."
    assert generate_parts(tiny_model, format_name, script, allows_text=allows_text) == ["f"]


def test_child_process_returns_the_fallback_mask(tiny_model):
    parts = generate_parts(tiny_model, "granite", "Hi", create_mask_source=GrammarPool().create_mask_source)
    assert parts == ['{"a":1}']


@pytest.mark.parametrize("options", [{}, {"top_k": 2}, {"top_p": 0.7}])
def test_seed_draws_a_call_exactly_if_it_does_without_a_grammar(tiny_model, options):
    token_ids = [tiny_model.tokenizer.encode_text(text, False)[-1] for text in "H<{"]
    logits = np.full(tiny_model.config.shape.vocabulary_size, -1000, np.float32)
    logits[token_ids] = np.log([0.6, 0.3, 0.1]) * tiny_model.config.logit_divisor
    free_ids, constrained_ids = (
        [
            create_sampler(tiny_model, temperature=1, seed=seed, grammar=grammar, **options)
            .choose_token(logits, np.zeros(0, np.int64))
            .token_id
            for seed in range(30)
        ]
        for grammar in ("", create_grammar(tiny_model, "granite"))
    )
    assert set(token_ids[:2]) <= set(free_ids)
    assert constrained_ids == [token_ids[1 if token_id == token_ids[1] else 2] for token_id in free_ids]


@pytest.mark.parametrize("text", ["[1]", '["a:"]', " [ ]", "[", "[TOOL"])
def test_parser_keeps_content_that_starts_as_a_marker_does(text):
    assert CallParser("mistral").add_text(text, is_last=True) == [ReplyPart(text)]
