"""The stand-in's tokenizer: whole words where possible, and single bytes as the last resort.

The pre-tokenizer never joins two words, and the model emits only EOS and words with a leading space.
A reply therefore always re-encodes to the same ids.
"""

import itertools
import json
import string
from collections.abc import Iterator
from pathlib import Path

from tokenizers import Regex, Tokenizer, decoders, models, pre_tokenizers

from orbitmesh.model.text.vocabulary import COMMON_WORD_COUNT, load_words

VOCABULARY_SIZE = 32_000
SPECIAL_TOKENS = ["<|system|>", "<s>", "</s>", "<|user|>", "<|assistant|>"]
BOS_TOKEN_ID = SPECIAL_TOKENS.index("<s>")
EOS_TOKEN_ID = SPECIAL_TOKENS.index("</s>")
# The word of rank r, with a leading space, has the id FIRST_WORD_ID + r.
FIRST_WORD_ID = len(SPECIAL_TOKENS) + 256
LOWERCASE_WORD_COUNT = 20_000

PIECE_PATTERN = r"(?:[,.;?]? |-)?\p{L}+(?:['\x{2019}]\p{L}+)?| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s"
SUFFIXES = "'s \u2019s ing ed es ly er ers est ness ment ion ions ation able ity ize ized ful less ive ous"
PUNCTUATION = '\u2014 \u2013 \u2018 \u2019 \u201c \u201d .\u201d ,\u201d ." ," ?" !" ", ". ), ). -- ...'
CHAT_TEMPLATE = (
    "{{ bos_token }}{% for message in messages %}"
    "{{ '<|' + message['role'] + '|>' + message['content'] + eos_token }}"
    "{% endfor %}{% if add_generation_prompt %}<|assistant|>{% endif %}"
)


def _generate_pieces() -> Iterator[str]:
    """Yield the texts of the tokens, the most useful first. The caller drops repetitions and the excess."""
    words = load_words()
    yield from (f" {word}" for word in words[:LOWERCASE_WORD_COUNT])
    yield from [*SUFFIXES.split(), "\n\n", "  ", "    "]
    contractions = [word for word in words if "'" in word]
    numbers = map(str, [*range(100), *range(100, 1001, 100), *range(1950, 2040), "000"])
    for piece in [*string.ascii_letters, *string.punctuation, *PUNCTUATION.split(), *numbers]:
        yield from (piece, f" {piece}")
    for word in [*contractions, *(word.replace("'", "\u2019") for word in contractions)]:
        yield from (f" {word}", f" {word.capitalize()}", f". {word.capitalize()}", word.capitalize())
    for word in words[:COMMON_WORD_COUNT]:
        yield from (f"; {word}", f"? {word.capitalize()}", f", {word.capitalize()}")
    yield from map("".join, itertools.product(string.ascii_lowercase, repeat=2))
    for rank, word in enumerate(words):
        yield f" {word.capitalize()}"
        if rank % 4 == 0:
            common = words[rank // 4]
            yield from (common, common.capitalize(), f", {common}", f". {common.capitalize()}", f"-{common}")


def write_tokenizer(directory: Path) -> None:
    byte_level = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    pieces = (byte_level.pre_tokenize_str(piece)[0][0] for piece in _generate_pieces())
    tokens = dict.fromkeys([*SPECIAL_TOKENS, *sorted(pre_tokenizers.ByteLevel.alphabet()), *pieces])
    # With equal scores, the unigram model finds the split into the fewest tokens.
    tokenizer = Tokenizer(models.Unigram([(token, -1.0) for token in list(tokens)[:VOCABULARY_SIZE]]))
    splitter = pre_tokenizers.Split(Regex(PIECE_PATTERN), "isolated")
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence([splitter, byte_level])
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.add_special_tokens(SPECIAL_TOKENS)
    tokenizer.save(str(directory / "tokenizer.json"), pretty=False)
    settings = {
        "tokenizer_class": "PreTrainedTokenizerFast",
        "bos_token": SPECIAL_TOKENS[BOS_TOKEN_ID],
        "eos_token": SPECIAL_TOKENS[EOS_TOKEN_ID],
        "clean_up_tokenization_spaces": False,
        "chat_template": CHAT_TEMPLATE,
    }
    (directory / "tokenizer_config.json").write_text(json.dumps(settings, indent=2))
