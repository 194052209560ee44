"""The text of a reply, from the request's body and the generated token ids."""

import httpx
import pytest
import transformers
from hypothesis import given, settings, strategies

from orbitmesh.station.streams.reply_text import ReplyDecoder
from tests.support.api_requests import CHAT_PATH, MESSAGES
from tests.support.byte_fallback import get_token_ids
from tests.support.fake_station import serve_fake_station

PADDING_ID = 31_999


@pytest.fixture(scope="module")
def station(byte_fallback_model):
    with serve_fake_station(byte_fallback_model) as station:
        yield station


def decode_reply(station, tokens, **fields):
    """Send a request with fields, and return the text of each token if the model generates tokens."""
    checkpoint = station.checkpoint
    token_ids = get_token_ids(checkpoint.directory, tokens) if isinstance(tokens, str) else tokens
    path = CHAT_PATH if "messages" in fields else "/v1/completions"
    body = {"prompt": "red", "max_tokens": len(token_ids), **fields}
    httpx.post(station.url + path, json=body, verify=False).raise_for_status()
    decoder = ReplyDecoder(station.get_last_request(), checkpoint.tokenizer, checkpoint.config.eos_token_ids)
    texts = []
    for token_id in token_ids:
        text, finish_reason = decoder.add_token(token_id)
        texts.append(text)
        if finish_reason:
            break
    return texts


@pytest.mark.parametrize(
    ("tokens", "expected_texts"),
    [
        ("<0xE6> <0xB9> <0x96> <0x80> ▁river", ["", "", "湖", "\ufffd", " river"]),
        ("<0x80> <0xE6> <0xB9> <0x96>", ["\ufffd", "", "", "湖"]),
        ("<0x0A> <0xE6> ▁river", ["\n", "", "\ufffd river"]),
        ("<0xEF> <0xBF> <0xBD> ▁red", ["", "", "\ufffd", " red"]),
        ("a <0xE6> <0xB9>", ["a", "", "\ufffd"]),
    ],
)
def test_invalid_bytes_become_replacement_characters(station, tokens, expected_texts):
    assert decode_reply(station, tokens) == expected_texts


@settings(derandomize=True, deadline=None)
@given(data=strategies.binary())
def test_any_byte_tokens_decode_as_utf8(byte_fallback_model, data):
    token_ids = get_token_ids(
        byte_fallback_model.directory, " ".join(f"<0x{byte:02X}>" for byte in b"a" + data)
    )
    decoder = byte_fallback_model.tokenizer.create_decoder()
    assert "".join(map(decoder.add_token, token_ids)) + decoder.flush() == "a" + data.decode(errors="replace")


def test_completion_keeps_its_first_space(station):
    assert decode_reply(station, "▁green ▁blue") == [" green", " blue"]
    assert decode_reply(station, "▁green ▁blue", stop=" green") == [""]
    assert decode_reply(station, "<s> ▁green") == ["", " green"]


def test_completion_finishes_a_character_that_the_prompt_starts(station):
    prompt = get_token_ids(station.checkpoint.directory, "▁red <0xE6> <0xB9>")
    assert decode_reply(station, "<0x96> ▁river", prompt=prompt) == ["湖", " river"]


def test_chat_reply_has_a_first_space_only_if_it_continues_a_message(station):
    assert decode_reply(station, "▁green ▁blue", messages=MESSAGES) == ["green", " blue"]
    messages = [*MESSAGES, {"role": "assistant", "content": "red"}]
    assert decode_reply(station, "▁green", messages=messages, continue_final_message=True) == [" green"]


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({}, " red green"),
        ({"skip_special_tokens": True}, " red green"),
        ({"skip_special_tokens": False}, " red<s> green"),
        ({"ignore_eos": True}, " red<s> green</s> blue"),
        ({"ignore_eos": True, "skip_special_tokens": True}, " red green blue"),
    ],
)
def test_skip_special_tokens(station, fields, expected_text):
    assert "".join(decode_reply(station, "▁red <s> ▁green </s> ▁blue", **fields)) == expected_text


@pytest.mark.parametrize(
    ("fields", "expected_texts"),
    [
        ({"stop": "<s>"}, [" red", ""]),
        ({"stop": "d<s> g"}, [" re", "", ""]),
        ({"stop": "<s> blue"}, [" red", "", " green", ""]),
        ({"stop": "<s> blue", "skip_special_tokens": False}, [" red", "", "<s> green", ""]),
        ({"stop": "n</s>"}, [" red", "", " gree", ""]),
        ({"stop": "</s>", "ignore_eos": True}, [" red", "<s>", " green", ""]),
        ({"stop": "</s>", "ignore_eos": True, "skip_special_tokens": True}, [" red", "", " green", ""]),
        ({"stop": ["<", "red gr"]}, [" ", "", ""]),
    ],
)
def test_a_stop_string_can_spell_a_special_token(station, fields, expected_texts):
    assert decode_reply(station, "▁red <s> ▁green </s> ▁blue", **fields) == expected_texts


def test_held_text_omits_a_skipped_token_and_survives_a_resume(station):
    decode_reply(station, "a a a", stop="d<s> g")
    decoder = ReplyDecoder(station.get_last_request(), station.tokenizer, ())
    *saved_ids, last_id = get_token_ids(station.checkpoint.directory, "▁red <s> ▁green")
    for token_id in saved_ids:
        decoder.add_token(token_id)
        assert decoder.held_text == "d"
        decoder.held_text = "d"
    assert decoder.add_token(last_id) == ("", "stop")


def test_padding_id_has_no_text_and_can_be_sent_back(station):
    red, green = get_token_ids(station.checkpoint.directory, "▁red ▁green")
    assert decode_reply(station, [PADDING_ID, green], prompt=[red, PADDING_ID]) == ["", " green"]
    response = httpx.post(f"{station.url}/detokenize", json={"tokens": [PADDING_ID, red, PADDING_ID, green]})
    assert response.json() == {"prompt": "red green"}


@pytest.mark.parametrize("model_name", ["tiny_model", "byte_fallback_model"])
@pytest.mark.parametrize("skip_special_tokens", [False, True])
def test_valid_text_decodes_as_in_transformers(request, model_name, skip_special_tokens):
    checkpoint = request.getfixturevalue(model_name)
    expected_tokenizer = transformers.AutoTokenizer.from_pretrained(checkpoint.directory)
    for text in ["red green", "  red\n\n湖 🙂 \ufffd", "<s> red</s> blue", "red , blue . it 's"]:
        token_ids = expected_tokenizer.encode(text)
        expected = expected_tokenizer.decode(token_ids, skip_special_tokens=skip_special_tokens)
        assert checkpoint.tokenizer.decode_tokens(token_ids, skip_special_tokens) == expected
