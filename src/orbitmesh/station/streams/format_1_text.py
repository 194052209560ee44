"""The rules by which format 1 derived text from token ids. Clients hold that text, so they never change."""

from collections.abc import Collection

import tokenizers
from tokenizers.decoders import DecodeStream

from orbitmesh.protocol.streams import FinishReason, StreamRequest


class Format1Decoder:
    def __init__(
        self, request: StreamRequest, tokenizer: tokenizers.Tokenizer, eos_token_ids: Collection[int]
    ) -> None:
        self.held_text = ""
        self._request = request
        self._tokenizer = tokenizer
        self._eos_token_ids = eos_token_ids
        self._stream = DecodeStream(skip_special_tokens=False)
        self._token_count = 0
        self._incomplete_ids: list[int] = []
        self._deferred_eos_ids: list[int] = []

    def add_token(self, token_id: int) -> tuple[str, FinishReason | None]:
        self._token_count += 1
        text, is_eos = self.held_text, token_id in self._eos_token_ids
        finish_reason: FinishReason | None = None
        if is_eos and not self._request.ignore_eos:
            finish_reason = "stop"
        else:
            token_ids = self._deferred_eos_ids if is_eos else [*self._deferred_eos_ids, token_id]
            self._deferred_eos_ids = [token_id] if is_eos else []
            text += "".join(map(self._decode_token, token_ids))
            finish_reason = "length" if self._token_count == self._request.max_tokens else None
        if finish_reason:
            text += self._decode_incomplete_ids()
        stops = [stop for stop in self._request.stop if stop]
        if matches := [text.index(stop) for stop in stops if stop in text]:
            return text[: min(matches)], "stop"
        starts = (index for index in range(len(text)) if any(stop.startswith(text[index:]) for stop in stops))
        end = len(text) if finish_reason else next(starts, len(text))
        self.held_text = text[end:]
        return text[:end], finish_reason

    def _decode_token(self, token_id: int) -> str:
        self._incomplete_ids.append(token_id)
        try:
            text: str | None = self._stream.step(self._tokenizer, token_id)
        except Exception:
            # DecodeStream raises a plain Exception when an invalid byte revises text that it has returned.
            # Format 1 saved such a token, and never sent it.
            self._stream = DecodeStream(skip_special_tokens=False)
            self._stream.step(self._tokenizer, token_id)
            return self._decode_incomplete_ids()
        if text is not None:
            self._incomplete_ids = []
        return text or ""

    def _decode_incomplete_ids(self) -> str:
        token_ids, self._incomplete_ids = self._incomplete_ids, []
        return str(self._tokenizer.decode(token_ids, skip_special_tokens=False))
