"""A small checkpoint whose tokenizer has the structure of Mixtral's: SentencePiece BPE with byte fallback."""

import json
import shutil
import string

from tokenizers import AddedToken, Tokenizer, decoders, models, pre_tokenizers, processors

WORDS = ["red", "green", "blue", "river"]
CHAT_TEMPLATE = (
    "{{ bos_token }}{% for message in messages %}"
    "{{ '<|turn|>' + message.role + (' ' + message.name if message.name else '') + '\n' }}"
    "{{ message.content | trim }}{{ eos_token }}"
    "{% endfor %}{% if add_generation_prompt %}<|turn|>assistant{% endif %}"
)


def create_byte_fallback_model(source_directory, directory, **settings):
    """Copy the model in source_directory with this tokenizer. settings update tokenizer_config.json."""
    shutil.copytree(source_directory, directory)
    merges = [(f"▁{word[:length]}", word[length]) for word in WORDS for length in range(len(word))]
    merges = list(dict.fromkeys(merges))
    byte_tokens = [f"<0x{byte:02X}>" for byte in range(256)]
    tokens = ["<unk>", "<s>", "</s>", *byte_tokens, "▁", *string.ascii_lowercase, *map("".join, merges)]
    vocabulary = {token: token_id for token_id, token in enumerate(tokens)}
    tokenizer = Tokenizer(models.BPE(vocabulary, merges, unk_token="<unk>", byte_fallback=True))
    tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first", split=False)
    tokenizer.decoder = decoders.Sequence(
        [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse(), decoders.Strip(" ", left=1)]
    )
    tokenizer.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 1)])
    tokenizer.add_special_tokens(tokens[:3])
    # The template's marker is an added token without the special flag, as in many fine-tuned models.
    tokenizer.add_tokens([AddedToken("<|turn|>", normalized=False)])
    tokenizer.save(str(directory / "tokenizer.json"))
    defaults = {
        "tokenizer_class": "LlamaTokenizer",
        "bos_token": "<s>",
        "eos_token": "</s>",
        "unk_token": "<unk>",
        "chat_template": CHAT_TEMPLATE,
    }
    (directory / "tokenizer_config.json").write_text(json.dumps(defaults | settings))
    return directory


def get_token_ids(directory, tokens):
    """Return the ids of the space-separated vocabulary entries in tokens."""
    tokenizer = Tokenizer.from_file(str(directory / "tokenizer.json"))
    return [tokenizer.token_to_id(token) for token in tokens.split()]
