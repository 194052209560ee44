"""Stop strings, EOS, length and characters that span tokens."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from orbitmesh.station.streams.reply_text import ReplyDecoder
from tests.support.stream_cluster import (
    EOS_TOKEN_ID,
    ByteTokenizer,
    FakeStation,
    StreamCluster,
    create_request,
)


@pytest.mark.parametrize(
    ("token_ids", "fields", "expected_texts", "expected_reason"),
    [
        (b"abcabd!!", {"stop": ("abd",)}, ["", "", "abc", "", "", ""], "stop"),
        (b"xab!", {"stop": ("b", "ab")}, ["x", "", ""], "stop"),
        (b"xab", {"stop": ("abc", "")}, ["x", "", "ab"], "length"),
        (b"xab", {"stop": ("ab",)}, ["x", "", ""], "stop"),
        ([97, EOS_TOKEN_ID, 98], {"stop": ("ab",)}, ["", "a"], "stop"),
        ([97, EOS_TOKEN_ID, 98], {"ignore_eos": True}, ["a", "", "b"], "length"),
        ("€é".encode(), {}, ["", "", "€", "", "é"], "length"),
        ("€".encode()[:2], {}, ["", "\ufffd"], "length"),
    ],
)
@pytest.mark.parametrize("token_time_s", [0.001, 0.2])
def test_text_and_finish_reason_are_identical_on_replay(
    token_ids, fields, expected_texts, expected_reason, token_time_s
):
    cluster = StreamCluster()
    cluster.reply_token_ids = list(token_ids)
    station = FakeStation(cluster)
    station.token_time_s = token_time_s
    live = station.create_stream(create_request(max_tokens=len(token_ids), **fields))
    cluster.run_for(5)
    replay = FakeStation(cluster).resume_stream(live.stream_id, starting_after=0)
    cluster.run_for(1)
    assert (live.texts, replay.texts) == (expected_texts, expected_texts[1:])
    assert live.ending == replay.ending == (expected_reason, len(expected_texts))
    assert live.finish_reasons[-1] == replay.finish_reasons[-1] == expected_reason
    assert station.generations[0].is_stopped


@settings(derandomize=True, deadline=None, database=None)
@given(st.text("abé", min_size=1), st.lists(st.text("abé", min_size=1, max_size=4), max_size=4))
def test_text_ends_before_the_first_completed_stop_string(text, stop_strings):
    token_ids = text.encode()
    decoder = ReplyDecoder(create_request(len(token_ids), stop=tuple(stop_strings)), ByteTokenizer(), ())
    released_text = ""
    for token_id in token_ids:
        token_text, finish_reason = decoder.add_token(token_id)
        released_text += token_text
        if finish_reason:
            break
    matches = [(text.index(stop) + len(stop), text.index(stop)) for stop in stop_strings if stop in text]
    assert (released_text, finish_reason) == (
        (text[: min(matches)[1]], "stop") if matches else (text, "length")
    )
