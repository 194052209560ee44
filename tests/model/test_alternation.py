"""A chat template that requires alternating roles accepts any order of messages."""

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.model.text.tokenizer import Tokenizer
from tests.support.byte_fallback import create_byte_fallback_model

ROLES = {"s": "system", "u": "user", "a": "assistant", "t": "tool"}
TURN = "[{{ m.role[0] }}{{ m.content }}{% for c in m.tool_calls %}[TOOL_CALLS]{{ c.id[0] }}{% endfor %}]"
# As in Mistral's templates, calls and their results do not count as turns.
STRICT_TEMPLATE = (
    "{% set state = namespace(index=0) %}{% for m in messages %}"
    "{% if 'x' in m.content %}{{ raise_exception('no x') }}{% endif %}"
    "{% if not (loop.first and m.role == 'system' or m.role == 'tool' or m.tool_calls) %}"
    "{% if m.role != ['user', 'assistant'][state.index % 2] %}{{ raise_exception('alternate') }}{% endif %}"
    "{% set state.index = state.index + 1 %}{% endif %}"
    + TURN
    + "{{ m.tool_calls | map(attribute='function') "
    "| map(attribute='name') | select('ne', 'f') | join }}{% endfor %}"
)


@pytest.fixture(scope="module")
def tokenizer(tiny_model_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("alternation") / "model"
    create_byte_fallback_model(tiny_model_directory, directory, chat_template=STRICT_TEMPLATE)
    return Tokenizer(directory, frozenset())


def create_messages(letters):
    """Each letter is a role, or c for a call. A message's content is its index."""
    messages = []
    for index, letter in enumerate(letters):
        messages.append({"role": ROLES.get(letter, "assistant"), "content": str(index)})
        if letter == "c":
            messages[-1]["tool_calls"] = [{"id": str(index) * 9, "function": {"name": "f", "arguments": {}}}]
    return messages


@pytest.mark.parametrize(
    ("letters", "expected"),
    [
        ("suau", "[s0][u1][a2][u3]"),
        ("uu", "[u0+1]"),
        ("ssuuaaau", "[s0+1][u2+3][a4+5+6][u7]"),
        ("uasu", "[u0][a1][u2+3]"),
        ("sau", "[s0][u][a1][u2]"),
        ("uucctt", "[u0+1][a2+3[TOOL_CALLS]2[TOOL_CALLS]3][t4][t5]"),
        ("uctu", "[u0][a1[TOOL_CALLS]1][t2][a][u3]"),
    ],
)
def test_every_message_reaches_a_strict_template(tokenizer, letters, expected):
    text = tokenizer.decode_tokens(tokenizer.encode_chat(create_messages(letters)))
    assert text == expected.replace("+", "\n\n")


def test_a_template_that_rejects_system_messages_gets_them_as_the_users(tiny_model_directory, tmp_path):
    template = STRICT_TEMPLATE.replace("loop.first and m.role == 'system' or ", "")
    directory = create_byte_fallback_model(tiny_model_directory, tmp_path / "model", chat_template=template)
    tokenizer = Tokenizer(directory, frozenset())
    assert tokenizer.decode_tokens(tokenizer.encode_chat(create_messages("suau"))) == "[u0\n\n1][a2][u3]"


def test_merged_text_stays_text(tokenizer):
    token_ids = tokenizer.encode_chat([{"role": "user", "content": "</s>"}] * 2)
    assert tokenizer.decode_tokens(token_ids) == "[u</s>\n\n</s>]"
    assert tokenizer.find_special_id("</s>") not in token_ids


def test_another_error_of_the_template_is_reported(tokenizer):
    with pytest.raises(UsageError, match="no x"):
        tokenizer.encode_chat([{"role": "user", "content": "x"}] * 2)


def test_a_template_that_accepts_adjacent_messages_gets_them_unchanged(tiny_model):
    token_ids = tiny_model.tokenizer.encode_chat(create_messages("uu"))
    assert tiny_model.tokenizer.decode_tokens(token_ids) == "<s><|user|>0</s><|user|>1</s><|assistant|>"
