"""Derives each token's text and the finish reason from the token ids."""

from collections.abc import Collection

from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.streams import FinishReason, StreamRequest


class ReplyDecoder:
    def __init__(self, request: StreamRequest, tokenizer: Tokenizer, eos_token_ids: Collection[int]) -> None:
        self._decoder = tokenizer.create_decoder(
            request.skip_special_tokens,
            request.prompt_token_ids if request.continues_prompt else (),
            request.kept_token_ids,
        )
        self._stop_strings = [stop for stop in request.stop if stop]
        self._eos_token_ids = () if request.ignore_eos else eos_token_ids
        self._remaining_count = request.max_tokens
        self.held_text = ""

    def add_token(self, token_id: int) -> tuple[str, FinishReason | None]:
        """Return the text that the token releases, and the finish reason if it is the last token.

        Text that could be the start of a stop string is held until a later token decides it.
        """
        self._remaining_count -= 1
        text = self.held_text
        finish_reason: FinishReason | None = None
        if token_id in self._eos_token_ids:
            finish_reason = "stop"
        else:
            text += self._decoder.add_token(token_id)
            if self._remaining_count == 0:
                finish_reason = "length"
        if finish_reason is not None:
            text += self._decoder.flush()
        stop_indices = [text.index(stop) for stop in self._stop_strings if stop in text]
        if stop_indices:
            return text[: min(stop_indices)], "stop"
        held_index = len(text) if finish_reason else self._find_partial_stop(text)
        self.held_text = text[held_index:]
        return text[:held_index], finish_reason

    def _find_partial_stop(self, text: str) -> int:
        """Return the index of the longest suffix of text with which a stop string starts."""
        for index in range(len(text) if self._stop_strings else 0):
            if any(stop.startswith(text[index:]) for stop in self._stop_strings):
                return index
        return len(text)
