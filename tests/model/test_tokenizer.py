from random import Random

import pytest
from hypothesis import given, settings, strategies

from orbitmesh.errors import UsageError
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.model.text.vocabulary import TOPIC_COUNT, create_prompt

# Jerome K. Jerome, Three Men in a Boat (1889).
PLAIN_ENGLISH = (
    "It always does seem to me that I am doing more work than I should do. It is not that I object to the "
    "work, mind you; I like work: it fascinates me. I can sit and look at it for hours. I love to keep it "
    "by me: the idea of getting rid of it nearly breaks my heart. You cannot give me too much work; to "
    "accumulate work has almost become a passion with me: my study is so full of it now, that there is "
    "hardly an inch of room for any more. I shall have to throw out a wing soon."
)


def decode_incrementally(tokenizer, token_ids):
    decoder = tokenizer.create_decoder()
    return [*map(decoder.add_token, token_ids), decoder.flush()]


@settings(derandomize=True, deadline=None)
@given(text=strategies.text())
def test_any_text_round_trips(tiny_model, text):
    token_ids = tiny_model.tokenizer.encode_text(text)
    assert tiny_model.tokenizer.decode_tokens(token_ids) == text
    assert "".join(decode_incrementally(tiny_model.tokenizer, token_ids)) == text


@settings(derandomize=True, deadline=None)
@given(token_ids=strategies.lists(strategies.integers(0, 300)))
def test_incremental_text_equals_whole_text_for_any_bytes(tiny_model, token_ids):
    texts = decode_incrementally(tiny_model.tokenizer, token_ids)
    assert "".join(texts) == tiny_model.tokenizer.decode_tokens(token_ids)


def test_character_that_spans_tokens_is_emitted_whole(tiny_model):
    token_ids = tiny_model.tokenizer.encode_text("🙂")
    assert decode_incrementally(tiny_model.tokenizer, token_ids) == ["", "", "", "🙂", ""]
    assert decode_incrementally(tiny_model.tokenizer, token_ids[:2]) == ["", "", "\ufffd"]


def test_eos_has_text_only_inside_a_reply(tiny_model):
    token_ids = tiny_model.tokenizer.encode_text(" one</s> two</s>")
    assert decode_incrementally(tiny_model.tokenizer, token_ids) == [" one", "", "</s> two", "", ""]
    assert tiny_model.tokenizer.decode_tokens(token_ids) == " one</s> two"


def test_plain_english_needs_at_most_1_3_tokens_per_word(tiny_model):
    assert len(tiny_model.tokenizer.encode_text(PLAIN_ENGLISH)) <= 1.3 * len(PLAIN_ENGLISH.split())


@pytest.mark.parametrize("topic", range(TOPIC_COUNT))
def test_prompt_has_the_requested_token_count(tiny_model, topic):
    assert len(tiny_model.tokenizer.encode_text(create_prompt(topic, 2000, Random(topic)))) == 2000


def test_lone_surrogate_is_rejected(tiny_model):
    with pytest.raises(UsageError, match="surrogate at index 1"):
        tiny_model.tokenizer.encode_text("a\ud800")


def test_chat_without_a_template_is_rejected(tiny_model_directory, tmp_path):
    (tmp_path / "tokenizer.json").symlink_to(tiny_model_directory / "tokenizer.json")
    with pytest.raises(UsageError, match="no chat template"):
        Tokenizer(tmp_path, frozenset()).encode_chat([{"role": "user", "content": "Hello"}])


def test_character_that_a_prompt_cuts_is_in_the_reply_only_if_that_completes_it(byte_fallback_model):
    tokenizer = byte_fallback_model.tokenizer
    *prompt_ids, last_id = tokenizer.encode_text("湖", False)
    reply_ids = tokenizer.encode_text("red", False)
    assert tokenizer.decode_tokens([last_id, *reply_ids], context_ids=prompt_ids) == "湖 red"
    assert tokenizer.decode_tokens(reply_ids, context_ids=prompt_ids) == " red"
    assert tokenizer.decode_tokens([], context_ids=prompt_ids) == ""
