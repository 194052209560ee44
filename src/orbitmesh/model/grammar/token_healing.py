"""Lets a model end a string although the grammar forbids the token with which it would do so.

One token can hold the closing quote and a brace, which a missing required key forbids. The quote alone is
then too improbable to be selected, and the model would continue the string with text that it never meant.
"""

import re
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.text.tokenizer import Tokenizer

HEALING_PREFIX = "// heal tokens\n"
"""Starts each new grammar. A stream that was saved without it continues without healing."""
_STRING_END = re.compile(rb'"\s*[,\]}]')
"""Before any other character, a quote more probably lacks its backslash."""


def find_allowed_prefix(tokenizer: Tokenizer, token_id: int, mask: NDArray[np.bool_]) -> int | None:
    """If mask forbids token_id and that ends a string, return its longest allowed prefix but whitespace."""
    data = tokenizer.get_token_bytes(token_id)
    if mask[token_id] or not _STRING_END.search(data):
        return None
    id_by_bytes = index_tokens(tokenizer, len(mask))
    prefixes = (data[:length] for length in range(len(data) - 1, 0, -1))
    prefix_ids = (id_by_bytes.get(prefix) for prefix in prefixes if not prefix.isspace())
    return next((prefix_id for prefix_id in prefix_ids if prefix_id is not None and mask[prefix_id]), None)


@lru_cache(maxsize=4)
def index_tokens(tokenizer: Tokenizer, vocabulary_size: int) -> dict[bytes, int]:
    """Of tokens with equal bytes the last is kept, because byte fallback tokens precede the ordinary ones."""
    return {tokenizer.get_token_bytes(token_id): token_id for token_id in range(vocabulary_size)}
