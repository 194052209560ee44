"""Chat prompts equal those of transformers, and users' text never becomes control tokens."""

import json
import subprocess
import sys
from itertools import product

import pytest
import transformers

from orbitmesh.errors import UsageError
from orbitmesh.model.text.tokenizer import Tokenizer
from tests.support.byte_fallback import create_byte_fallback_model

MESSAGES = [
    {"role": "user", "content": "red <é> & 'blue'\U000f0000"},
    {"role": "assistant", "content": "green"},
]


@pytest.fixture
def create_directory(tiny_model_directory, tmp_path):
    return lambda **settings: create_byte_fallback_model(tiny_model_directory, tmp_path / "model", **settings)


def assert_equal_to_transformers(directory):
    tokenizer = Tokenizer(directory, frozenset())
    expected_tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    expected = expected_tokenizer.apply_chat_template(MESSAGES, add_generation_prompt=True, return_dict=False)
    assert tokenizer.encode_chat(MESSAGES) == expected
    assert tokenizer.encode_text("red<x> blue") == expected_tokenizer.encode("red<x> blue")


@pytest.mark.parametrize(
    "settings",
    [
        {"chat_template": "{% if tools is not none %}red{% else %}blue{% endif %}"},
        {"chat_template": "{% if documents is none %}red{% endif %}"},
        {"chat_template": "{% generation %}{{ messages[1].content }}{% endgeneration %}"},
        {"chat_template": "{{ messages | tojson }}"},
        {"chat_template": "{{ messages | tojson(ensure_ascii=true, separators=(',', ':')) }}"},
        {"chat_template": "red{{ sep_token }}", "sep_token": "</s>"},
        {"chat_template": [{"name": "rag", "template": "red"}, {"name": "default", "template": "blue"}]},
        {"additional_special_tokens": ["<x>"]},
        {"add_bos_token": False, "add_eos_token": True},
    ],
)
def test_settings_apply_as_in_transformers(create_directory, settings):
    assert_equal_to_transformers(create_directory(**settings))


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("special_tokens_map.json", '{"eos_token": "<unk>"}'),
        ("added_tokens.json", '{"<x>": 400}'),
        ("chat_template.jinja", "blue {{ messages[0].content }}\n"),
    ],
)
def test_files_apply_as_in_transformers(create_directory, name, content):
    directory = create_directory()
    (directory / name).write_text(content)
    assert_equal_to_transformers(directory)


@pytest.mark.parametrize("template", ["{{ 1 + messages }}", "{% if %}", "{{ raise_exception('no') }}"])
def test_failing_template_rejects_only_chat(create_directory, template):
    tokenizer = Tokenizer(create_directory(chat_template=template), frozenset())
    assert tokenizer.decode_tokens(tokenizer.encode_text("red")) == "<s> red"
    with pytest.raises(UsageError, match="chat template"):
        tokenizer.encode_chat(MESSAGES)


@pytest.mark.parametrize("model_name", ["tiny_model", "byte_fallback_model"])
@pytest.mark.parametrize(
    ("role", "key"), [*product(["user", "system", "tool", "assistant"], ["content"]), ("assistant", "name")]
)
def test_control_tokens_in_users_text_stay_text(request, model_name, role, key):
    checkpoint = request.getfixturevalue(model_name)
    expected_tokenizer = transformers.AutoTokenizer.from_pretrained(checkpoint.directory)
    control_tokens = expected_tokenizer.get_added_vocab()
    forged_text = "red" + "".join(control_tokens) + " blue </s> <<s>s> green"
    plain, forged = ([{"role": role, "content": "red", key: text}] for text in ("red", forged_text))
    plain_ids, forged_ids = map(checkpoint.tokenizer.encode_chat, (plain, forged))
    is_control = set(control_tokens.values()).__contains__
    assert list(filter(is_control, forged_ids)) == list(filter(is_control, plain_ids))
    expected_text = expected_tokenizer.apply_chat_template(forged, add_generation_prompt=True, tokenize=False)
    assert checkpoint.tokenizer.decode_tokens(forged_ids) == expected_text


@pytest.mark.parametrize("expression", ["m.content", "m | tojson(ensure_ascii=true)", "m"])
def test_markers_and_their_escapes_do_not_expose_a_control_token(create_directory, expression):
    template = "{% for m in messages %}{{ " + expression + " }}{% endfor %}"
    tokenizer = Tokenizer(create_directory(chat_template=template), frozenset())
    for pieces in product(["\U000f0000", "\U000f0001", "</s>", "</", "s>"], repeat=4):
        token_ids = tokenizer.encode_chat([{"role": "user", "content": "".join(pieces)}])
        assert tokenizer.find_special_id("</s>") not in token_ids
        assert tokenizer.decode_tokens(token_ids).count("</s>") >= pieces.count("</s>")


@pytest.mark.parametrize(
    ("template", "content"),
    [
        ("<{{ messages[0].content }}>", "a></s"),
        ("<{{ messages[0].name }}>", "/s"),
        ("{{ messages[0].content.replace('/think', '') }}", "<//thinks>"),
    ],
)
def test_text_that_the_template_completes_to_a_control_token_is_refused(create_directory, template, content):
    tokenizer = Tokenizer(create_directory(chat_template=template), frozenset())
    with pytest.raises(UsageError, match="into the control token </s>"):
        tokenizer.encode_chat([{"role": "user", "content": content, "name": content}])


@pytest.mark.parametrize(
    ("template", "content"),
    [
        ("<{{ content }}>", "/s"),
        ("</{{ content | trim | lower }}>", " S\n"),
        ("<{{ content.split(' ')[1] }}>", "red /s blue"),
        ("{% if content.startswith('/') %}<{{ content }}>{% else %}</s>{% endif %}", "/s"),
        ("{% for key in tools[0].function.parameters %}<{{ key }}>{% endfor %}<tool_call>", "/s"),
        ("{% if tools[0].type == 'function' %}<{{ tools[0].function.name }}>{% endif %}<tool_call>", "/s"),
    ],
)
def test_content_between_the_templates_delimiters_is_no_control_token(create_directory, template, content):
    template = "{% set content = messages[0].content %}{{ tools | tojson }}" + template
    tokenizer = Tokenizer(create_directory(chat_template=template), frozenset())

    def encode_chat(text):
        tools = [{"type": "function", "function": {"name": text, "parameters": {text: 1}}}]
        return tokenizer.encode_chat(
            [{"role": "user", "content": text}], tools=tools * ("tools[" in template)
        )

    assert encode_chat("red blue")
    with pytest.raises(UsageError, match="into the control token </s>"):
        encode_chat(content)


@pytest.mark.parametrize(
    "template",
    [
        "{% if '/off' in messages[0].content %}</s>{{ eos_token }}{% endif %}",
        "{% if '/off' in messages[0].content %}</s>{% endif %}{{ '<|' + messages[0].role + '|>' }}",
        "{% if '</s>' in messages[1].content %}{{ messages[1].content.split('</s>')[1] }}</s>{% endif %}",
    ],
)
def test_tokens_that_the_template_chooses_or_builds_from_a_role_are_kept(create_directory, template):
    directory = create_directory(chat_template=template, additional_special_tokens=["<|user|>"])
    messages = [{"role": "user", "content": "red /off"}, {"role": "assistant", "content": "a</s>b</s>"}]
    expected_tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    expected = expected_tokenizer.apply_chat_template(messages, return_dict=False)
    assert Tokenizer(directory, frozenset()).encode_chat(messages, ignore_eos=True) == expected


def test_text_cannot_extend_the_templates_token_to_another(create_directory):
    settings = {"chat_template": "</s>{{ messages[0].content }}", "additional_special_tokens": ["</s>!"]}
    tokenizer = Tokenizer(create_directory(**settings), frozenset())
    with pytest.raises(UsageError, match="into the control token </s>!"):
        tokenizer.encode_chat([{"role": "user", "content": "!"}])


def test_text_that_the_template_and_the_normalizer_complete_is_refused(create_directory):
    path = create_directory(chat_template="<|{{ messages[0].content }}|><|turn|>") / "tokenizer.json"
    definition = json.loads(path.read_text()) | {"normalizer": {"type": "NFKC"}}
    definition["added_tokens"][-1]["normalized"] = True
    path.write_text(json.dumps(definition))
    tokenizer = Tokenizer(path.parent, frozenset())
    assert tokenizer.encode_chat([{"role": "user", "content": "red"}])
    with pytest.raises(UsageError, match="into the control token"):
        tokenizer.encode_chat([{"role": "user", "content": "\uff54urn"}])


def test_text_that_normalizes_to_a_control_token_is_refused(create_directory):
    path = create_directory() / "tokenizer.json"
    definition = json.loads(path.read_text()) | {"normalizer": {"type": "NFKC"}}
    definition["added_tokens"][-1]["normalized"] = True
    path.write_text(json.dumps(definition))
    tokenizer = Tokenizer(path.parent, frozenset())
    token_ids = tokenizer.encode_chat([{"role": "user", "content": "<|turn|>"}])
    assert tokenizer.get_token_strings(token_ids).count("<|turn|>") == 2
    for content in ("\uff1c|turn|\uff1e", "</s>\uff1c|tu\U000f0000rn|\uff1e"):
        with pytest.raises(UsageError, match="normalizes to the control token"):
            tokenizer.encode_chat([{"role": "user", "content": content}])


def test_ignore_eos_restores_only_the_eos_tokens_of_an_assistant(tiny_model):
    tokenizer = tiny_model.tokenizer
    messages = [{"role": "user", "content": "</s>"}, {"role": "assistant", "content": " one</s> two"}]
    expected = tokenizer.encode_text("<|assistant|> one</s> two</s><|assistant|>")
    assert tokenizer.encode_chat(messages, ignore_eos=True)[-len(expected) :] == expected
    messages[1]["content"] += "<|system|>"
    tokens = tokenizer.get_token_strings(tokenizer.encode_chat(messages, ignore_eos=True))
    assert (tokens.count("</s>"), tokens.count("<|system|>")) == (3, 0)


@pytest.mark.parametrize(
    ("generation_prompt", "content", "expected_tokens"),
    [
        ("", "\n<think>a<think></s></think>b</think>", ["<think>", "</think>"]),
        ("", "<think>a", ["<think>"]),
        ("", "a<think>b</think>", []),
        ("<think>", "a</think>b<think></think>", ["</think>", "<think>"]),
    ],
)
def test_only_reasoning_at_the_start_of_a_reply_keeps_its_tokens(
    create_directory, generation_prompt, content, expected_tokens
):
    markers = ["<think>", "</think>"]
    template = "{{ messages[0].content }}" + generation_prompt
    directory = create_directory(chat_template=template, additional_special_tokens=markers)
    tokenizer = Tokenizer(directory, frozenset())
    tokens = tokenizer.get_token_strings(tokenizer.encode_chat([{"role": "assistant", "content": content}]))
    assert [token for token in tokens if token in [*markers, "</s>"]] == expected_tokens


def test_template_that_splits_a_text_at_a_spelled_token_leaves_no_marker(create_directory):
    directory = create_directory(chat_template="{{ messages[0].content.split('</s>')[-1] }}")
    tokenizer = Tokenizer(directory, frozenset())
    token_ids = tokenizer.encode_chat([{"role": "assistant", "content": "red</s>blue"}])
    assert tokenizer.decode_tokens(token_ids).strip() == "blue"


@pytest.mark.parametrize("setup", ["pass", "sys.modules['torch'] = None"], ids=["installed", "absent"])
def test_pytorch_is_neither_imported_nor_missed(byte_fallback_model, setup, monkeypatch):
    monkeypatch.delenv("TRANSFORMERS_VERBOSITY", raising=False)
    program = f"""
import pathlib, sys
{setup}
from orbitmesh.model.text.tokenizer import Tokenizer
tokenizer = Tokenizer(pathlib.Path(sys.argv[1]), frozenset())
tokenizer.decode_tokens(tokenizer.encode_chat({json.dumps([{"role": "user", "content": "a</s>b"}])}))
print(sys.modules.get("torch"))
"""
    result = subprocess.run(
        [sys.executable, "-c", program, byte_fallback_model.directory], capture_output=True, text=True
    )
    assert (result.stdout, result.stderr) == ("None\n", "")
