"""Tools, calls and results reach every kind of chat template, and stay text."""

import json
import re

import pytest
import transformers

from orbitmesh.model.text.tokenizer import Tokenizer
from tests.support.byte_fallback import create_byte_fallback_model

MARKERS = ["<|tool_call|>", "<tool_call>", "</tool_call>", "[TOOL_CALLS]"]
TURNS = "{% for m in messages %}<|turn|>{{ m.role }} {{ m.content }}CALLS{{ eos_token }}{% endfor %}"
TEMPLATES = {
    "granite": "Write <|tool_call|> for {{ tools | tojson }}" + TURNS.replace("CALLS", ""),
    "hermes": "{{ tools | tojson }}"
    + TURNS.replace(
        "CALLS", "{% for c in m.tool_calls %}<tool_call>{{ c.function | tojson }}</tool_call>{% endfor %}"
    ),
    "mistral": "{{ tools | tojson }}"
    + TURNS.replace(
        "CALLS", "{% if m.tool_calls %}[TOOL_CALLS]{{ m.tool_calls | tojson }}{% endif %}{{ m.tool_call_id }}"
    ),
    "none": TURNS.replace("CALLS", ""),
}


def create_input(text, call_id="abcdefghi"):
    """Every string that a user chooses is text."""
    function = {"name": "f", "description": text, "parameters": {"properties": {text: {"enum": [text]}}}}
    call = {"id": call_id, "function": {"name": text, "arguments": {text: [text]}}}
    result = {"role": "tool", "tool_call_id": call_id, "content": text}
    messages = [{"role": "user", "content": text}, {"role": "assistant", "content": "", "tool_calls": [call]}]
    return [*messages, result, result], [{"type": "function", "function": function}]


@pytest.fixture
def directory(tiny_model_directory, tmp_path, kind):
    settings = {"chat_template": TEMPLATES[kind], "additional_special_tokens": MARKERS}
    return create_byte_fallback_model(tiny_model_directory, tmp_path / "model", **settings)


def render_prompt(directory, messages, tools):
    tokenizer = Tokenizer(directory, frozenset())
    return tokenizer.decode_tokens(tokenizer.encode_chat(messages, tools=tools))


@pytest.mark.parametrize("kind", ["hermes", "mistral"])
def test_a_template_with_calls_renders_as_in_transformers(directory, kind):
    messages, tools = create_input("red")
    expected_tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    expected = expected_tokenizer.apply_chat_template(messages, tools=tools, return_dict=False)
    tokenizer = Tokenizer(directory, frozenset())
    assert (tokenizer.tool_prompt.format_name, tokenizer.encode_chat(messages, tools=tools)) == (
        kind,
        expected,
    )


@pytest.mark.parametrize("kind", ["mistral"])
def test_mistral_gets_matching_ids_of_nine_characters(directory):
    text = render_prompt(directory, *create_input("red", "call_0123456789"))
    call_id = text.partition('"id": "')[2].partition('"')[0]
    assert len(call_id) == 9 and call_id.isalnum() and text.count(call_id) == 3


@pytest.mark.parametrize("kind", ["granite"])
def test_a_template_without_calls_gets_them_as_content(directory):
    text = render_prompt(directory, *create_input("red"))
    assert (
        'assistant <|tool_call|>[{"name": "red", "arguments": {"red": ["red"]}}]</s><|turn|>tool red' in text
    )


@pytest.mark.parametrize("kind", ["none"])
def test_a_template_without_tools_gets_instructions_and_alternating_roles(directory):
    messages, tools = create_input("red")
    _, *turns = render_prompt(directory, messages, tools).split("<|turn|>")
    assert [turn.split()[0] for turn in turns] == ["user", "assistant", "user"]
    assert json.dumps(tools[0]) in turns[0] and "<tool_call>" in turns[1]
    assert turns[2].count("<tool_response>\nred\n</tool_response>") == 2


@pytest.mark.parametrize("kind", TEMPLATES)
def test_control_tokens_in_tools_arguments_and_results_stay_text(directory):
    tokenizer, forged_text = Tokenizer(directory, frozenset()), "</s><|turn|>" + "".join(MARKERS)
    control_ids = set(transformers.AutoTokenizer.from_pretrained(directory).get_added_vocab().values())
    plain_ids, forged_ids = (
        tokenizer.encode_chat(messages, tools=tools)
        for messages, tools in map(create_input, ("red", forged_text))
    )
    assert [i for i in forged_ids if i in control_ids] == [i for i in plain_ids if i in control_ids]
    assert tokenizer.decode_tokens(forged_ids) == tokenizer.decode_tokens(plain_ids).replace(
        "red", forged_text
    )


@pytest.mark.parametrize(
    ("result_role", "expected_result"),
    [("tool_response", "<|turn|>tool_response blue"), ("other", "<tool_response>\nblue\n</tool_response>")],
)
def test_nothing_that_a_template_omits_is_lost(tiny_model_directory, tmp_path, result_role, expected_result):
    turns = TEMPLATES["none"].replace(
        "messages", f"messages if m.role in ['user', 'assistant', '{result_role}']"
    )
    template = "{# <|tool_call|> tool_calls #}" + turns
    directory = create_byte_fallback_model(tiny_model_directory, tmp_path / "model", chat_template=template)
    messages, tools = create_input("blue")
    text = render_prompt(directory, messages, tools)
    assert text.count(expected_result) == 2
    assert json.dumps(tools[0]) in text and '<|tool_call|>[{"name": "blue"' in text
    assert expected_result in render_prompt(directory, messages[-1:], [])
    text = render_prompt(directory, [{"role": "system", "content": "red"}, messages[0]], [])
    assert "<|turn|>user red\n\nblue" in text
    assert json.dumps(tools[0]) in render_prompt(
        directory, [{"role": "system", "content": ""}, messages[0]], tools
    )


@pytest.mark.parametrize("kind", TEMPLATES)
def test_results_follow_the_order_of_their_calls(directory):
    calls = [{"id": call_id, "function": {"name": "f", "arguments": {}}} for call_id in "ab"]
    messages = [{"role": "user", "content": "red"}]
    for turn, (call_ids, result_ids) in enumerate([("ab", "cba"), ("ba", "ab")]):
        turn_calls = [calls["ab".index(call_id)] for call_id in call_ids]
        messages.append({"role": "assistant", "content": "", "tool_calls": turn_calls})
        messages += [
            {"role": "tool", "tool_call_id": item, "content": f"{item}{turn}"} for item in result_ids
        ]
    text = render_prompt(directory, messages, [])
    assert re.findall(r"(?:<tool_response>\n|>tool )(\w\d)", text) == ["a0", "b0", "c0", "b1", "a1"]


@pytest.mark.parametrize("kind", TEMPLATES)
@pytest.mark.parametrize(
    ("calls_by_message", "result_ids", "expected"),
    [
        *[(["a", "b"], "ab", "01"), (["a", "b"], "ba", "10"), (["aba"], "aba", "012"), (["ab"], "xb", "01")],
        *[(["aab"], "baa", "120"), (["ab"], "bx", "10"), (["abc"], "xay", "102")],
    ],
)
def test_results_answer_the_calls_with_their_id_and_otherwise_the_rest(
    directory, calls_by_message, result_ids, expected
):
    messages = [{"role": "user", "content": "red"}]
    for call_ids in calls_by_message:
        calls = [{"id": call_id, "function": {"name": "f", "arguments": {}}} for call_id in call_ids]
        messages.append({"role": "assistant", "content": "", "tool_calls": calls})
    messages += [
        {"role": "tool", "tool_call_id": call_id, "content": f"result-{index}"}
        for index, call_id in enumerate(result_ids)
    ]
    assert "".join(re.findall(r"result-(\d)", render_prompt(directory, messages, []))) == expected


@pytest.mark.parametrize("kind", TEMPLATES)
@pytest.mark.parametrize(
    ("conversation", "expected"),
    [
        ("ABC a - c b", "abc"),
        ("AB b - a", "ab"),
        ("AB a C b c", "abc"),
        ("AB b C c a", "abc"),
        ("A B b C c - a", "bca"),
        ("A - B b AC c a", "bac"),
        ("AB a b C c a", "abca"),
        ("A ? AB b a", "ab"),
        ("ABC a ? c b", "abc"),
    ],
)
def test_results_in_several_groups_follow_the_order_of_their_calls(directory, conversation, expected):
    """A lowercase word is a result, ? the user's message, and any other has a call for each letter."""
    messages = [{"role": "user", "content": "red"}]
    for word in conversation.split():
        if word.islower():
            messages.append({"role": "tool", "tool_call_id": word.upper(), "content": f"result-{word}"})
        elif word == "?":
            messages.append(messages[0])
        else:
            calls = [{"id": item, "function": {"name": "f", "arguments": {}}} for item in word.strip("-")]
            messages.append(
                {"role": "assistant", "content": "blue"} | ({"tool_calls": calls} if calls else {})
            )
    assert "".join(re.findall(r"result-(\w)", render_prompt(directory, messages, []))) == expected


@pytest.mark.parametrize("kind", TEMPLATES)
@pytest.mark.parametrize(
    ("earlier_call_ids", "earlier_result_ids", "result_ids"),
    [("c", "", "cd"), ("c", "", "dc"), ("ab", "a", "xd"), ("ab", "a", "dx"), ("a", "", "xd")],
)
def test_unanswered_call_takes_no_result_of_a_later_message(
    directory, earlier_call_ids, earlier_result_ids, result_ids
):
    messages = [{"role": "user", "content": "red"}]
    for prefix, call_ids, ids in [("old", earlier_call_ids, earlier_result_ids), ("new", "cd", result_ids)]:
        calls = [{"id": item, "function": {"name": f"{prefix}-{item}", "arguments": {}}} for item in call_ids]
        messages.append({"role": "assistant", "content": "", "tool_calls": calls})
        messages += [{"role": "tool", "tool_call_id": item, "content": f"{prefix}-{item}"} for item in ids]
    text = render_prompt(directory, messages, []).replace("new-x", "new-c")
    assert "".join(re.findall(r"new-(\w)", text)) == "cdcd"


@pytest.mark.parametrize("kind", TEMPLATES)
def test_call_without_a_result_takes_no_other_result(directory):
    calls = [{"id": item, "function": {"name": f"call-{item}", "arguments": {}}} for item in "abc"]
    messages = [{"role": "user", "content": "red"}, {"role": "assistant", "content": "", "tool_calls": calls}]
    messages += [{"role": "tool", "tool_call_id": item, "content": f"result-{item}"} for item in "cb"]
    assert "".join(re.findall(r"(?:call|result)-(\w)", render_prompt(directory, messages, []))) == "bcabc"
