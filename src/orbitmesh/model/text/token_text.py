"""Conversion of token ids to text, through the bytes of each token.

A byte-fallback decoder replaces a whole run of byte tokens once one of them is invalid, which revises
characters that a stream has already sent. A UTF-8 decoder never revises its output.
"""

import codecs
import re
from collections.abc import Collection, Sequence
from functools import lru_cache
from typing import Any

BYTE_TOKEN_PATTERN = re.compile(r"<0x([0-9A-Fa-f]{2})>")
MAX_INCOMPLETE_BYTE_COUNT = 3
CACHED_TOKEN_COUNT = 16_384
_CONTINUATION_BYTES = range(0x80, 0xC0)


class TokenBytes:
    def __init__(self, tokenizer: Any) -> None:
        """tokenizer is a transformers.TokenizersBackend."""
        from transformers.convert_slow_tokenizer import bytes_to_unicode

        self._tokenizer = tokenizer
        self._byte_by_character = {character: byte for byte, character in bytes_to_unicode().items()}  # type: ignore[no-untyped-call]
        self.special_ids = frozenset(
            token_id for token_id, token in tokenizer.added_tokens_decoder.items() if token.special
        )
        self.get_bytes = lru_cache(CACHED_TOKEN_COUNT)(self._compute_bytes)

    def _compute_bytes(self, token_id: int, is_first: bool) -> bytes | None:
        """Return None for an id that only pads the model's vocabulary.

        is_first means that the token starts a text, where SentencePiece drops a leading space.
        """
        token = self._tokenizer.backend_tokenizer.id_to_token(token_id)
        if token is None:
            return None
        prefix = [] if is_first else ["a"]
        text: str = self._tokenizer.convert_tokens_to_string([*prefix, token])[len(prefix) :]
        if "\ufffd" in text:
            # The token holds part of a character, in the notation of byte fallback or of byte-level BPE.
            if match := BYTE_TOKEN_PATTERN.fullmatch(token):
                return bytes.fromhex(match[1])
            if self._byte_by_character.keys() >= set(token):
                return bytes(self._byte_by_character[character] for character in token)
        return text.encode()


class IncrementalDecoder:
    """Produces text one token at a time, in whole characters. Invalid bytes become U+FFFD."""

    def __init__(
        self,
        token_bytes: TokenBytes,
        eos_token_ids: Collection[int],
        skipped_ids: Collection[int],
        context_ids: Sequence[int],
    ) -> None:
        self._token_bytes = token_bytes
        self._eos_token_ids = eos_token_ids
        self._skipped_ids = skipped_ids
        self._utf8_decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._deferred_eos_id: int | None = None
        self._is_first = not context_ids
        self.drops_context_bytes = False
        # A character that starts in the context is emitted by the token that completes it.
        for token_id in context_ids[-MAX_INCOMPLETE_BYTE_COUNT:]:
            self._decode_token(token_id)
        self.drops_context_bytes = True
        """Whether the incomplete character of the context has no text unless the next byte continues it."""

    def add_token(self, token_id: int) -> str:
        """Return the newly complete text. An EOS token's text appears only once another token follows."""
        text = "" if self._deferred_eos_id is None else self._decode_token(self._deferred_eos_id)
        self._deferred_eos_id = token_id if token_id in self._eos_token_ids else None
        return text + self._decode_token(token_id) if self._deferred_eos_id is None else text

    def flush(self) -> str:
        """Return U+FFFD if a character is incomplete."""
        return "" if self.drops_context_bytes else self._utf8_decoder.decode(b"", final=True)

    def _decode_token(self, token_id: int) -> str:
        if token_id in self._skipped_ids:
            return ""
        data = self._token_bytes.get_bytes(token_id, self._is_first)
        if data is None:
            return ""
        if self.drops_context_bytes and data and data[0] not in _CONTINUATION_BYTES:
            self._utf8_decoder.reset()
        self._is_first, self.drops_context_bytes = False, self.drops_context_bytes and not data
        return self._utf8_decoder.decode(data)
