"""A model can end a string with a token whose later characters the grammar forbids."""

import numpy as np
import pytest

from orbitmesh.model.grammar.grammar import create_json_grammar
from orbitmesh.model.grammar.token_healing import HEALING_PREFIX, index_tokens
from tests.model.test_call_choice import create_sampler


@pytest.mark.parametrize(
    ("unmasked_text", "min_length", "is_saved_earlier", "expected_text"),
    [(b'",', 0, False, b'"'), (b'",', 0, True, b"x"), (b'",', 5, False, b"x"), (b'".', 0, False, b"x")],
    ids=["healed", "saved without healing", "string is too short", "quote within text"],
)
def test_forbidden_end_of_a_string_is_shortened(
    tiny_model, unmasked_text, min_length, is_saved_earlier, expected_text
):
    tokenizer, vocabulary_size = tiny_model.tokenizer, tiny_model.config.shape.vocabulary_size
    id_by_bytes = index_tokens(tokenizer, vocabulary_size)
    grammar = create_json_grammar({"type": "string", "minLength": min_length})
    grammar = grammar.removeprefix(HEALING_PREFIX) if is_saved_earlier else grammar
    logits = np.zeros(vocabulary_size, np.float32)
    logits[[id_by_bytes[unmasked_text], id_by_bytes[b"x"]]] = 2, 1
    token_ids = np.array([id_by_bytes[b'"'], id_by_bytes[b"a"]])
    choice = create_sampler(tiny_model, grammar=grammar).choose_token(logits, token_ids)
    assert tokenizer.get_token_bytes(choice.token_id) == expected_text
