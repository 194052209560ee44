"""Derives each token's text and the finish reason from the token ids."""

from collections.abc import Collection

from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.streams import FinishReason, StreamRequest


class ReplyDecoder:
    def __init__(self, request: StreamRequest, tokenizer: Tokenizer, eos_token_ids: Collection[int]) -> None:
        is_skipping = request.skip_special_tokens
        self._decoder = tokenizer.create_decoder(
            is_skipping,
            request.prompt_token_ids if request.continues_prompt else (),
            request.kept_token_ids if is_skipping else request.stop_special_ids,
        )
        self._stop_strings = [stop for stop in request.stop if stop]
        self._eos_token_ids = () if request.ignore_eos else eos_token_ids
        self._hidden_spellings = {
            token_id: tokenizer.get_token_bytes(token_id).decode()
            for token_id in request.stop_special_ids
            if token_id in self._eos_token_ids or (is_skipping and token_id not in request.kept_token_ids)
        }
        """The special tokens that have no text in the reply, but can be part of a stop string's match."""
        self._remaining_count = request.max_tokens
        self._matched_text = ""
        """The held text as stop strings see it, with hidden spellings."""
        self._held_characters: list[str] = []
        """For each character of _matched_text, that character, or "" if it is hidden."""

    @property
    def held_text(self) -> str:
        return "".join(self._held_characters)

    @held_text.setter
    def held_text(self, text: str) -> None:
        if text != self.held_text:
            self._matched_text, self._held_characters = text, list(text)

    def add_token(self, token_id: int) -> tuple[str, FinishReason | None]:
        """Return the text that the token releases, and the finish reason if it is the last token.

        Text that could be the start of a stop string is held until a later token decides it.
        """
        self._remaining_count -= 1
        new_text = ""
        finish_reason: FinishReason | None = None
        if token_id in self._eos_token_ids:
            finish_reason = "stop"
        else:
            new_text = self._decoder.add_token(token_id)
            if self._remaining_count == 0:
                finish_reason = "length"
        if finish_reason is not None:
            new_text += self._decoder.flush()
        hidden_spelling = self._hidden_spellings.get(token_id, "")
        text = self._matched_text + new_text + hidden_spelling
        characters = [*self._held_characters, *new_text, *[""] * len(hidden_spelling)]
        stop_indices = [text.index(stop) for stop in self._stop_strings if stop in text]
        if stop_indices:
            return "".join(characters[: min(stop_indices)]), "stop"
        held_index = len(text) if finish_reason else self._find_partial_stop(text)
        self._matched_text, self._held_characters = text[held_index:], characters[held_index:]
        return "".join(characters[:held_index]), finish_reason

    def _find_partial_stop(self, text: str) -> int:
        """Return the index of the longest suffix of text with which a stop string starts."""
        for index in range(len(text) if self._stop_strings else 0):
            if any(stop.startswith(text[index:]) for stop in self._stop_strings):
                return index
        return len(text)
