"""Log probabilities in the shapes of OpenAI's API."""

from functools import lru_cache
from typing import Any

from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.streams import StreamRequest, Token


@lru_cache(maxsize=65536)
def _describe_token(tokenizer: Tokenizer, token_id: int) -> tuple[str, tuple[int, ...]]:
    """Return a token's name and bytes. A token that is not whole characters is named as OpenAI does."""
    data = tokenizer.get_token_bytes(token_id)
    try:
        return data.decode(), tuple(data)
    except UnicodeDecodeError:
        return "bytes:" + "".join(f"\\x{byte:02x}" for byte in data), tuple(data)


def format_chat_logprobs(tokenizer: Tokenizer, token: Token) -> dict[str, Any]:
    def format_entry(token_id: int, logprob: float) -> dict[str, Any]:
        name, data = _describe_token(tokenizer, token_id)
        return {"token": name, "logprob": logprob, "bytes": data}

    assert token.logprobs is not None
    alternatives = [format_entry(*pair) for pair in token.logprobs.top_logprobs]
    return format_entry(token.token_id, token.logprobs.logprob) | {"top_logprobs": alternatives}


class CompletionLogprobs:
    """The columns of a text completion's logprobs. It must get every token, because it counts offsets."""

    def __init__(self, tokenizer: Tokenizer, request: StreamRequest, version: int) -> None:
        """version is that of ResponseOptions. Before 6, a reply could start with U+FFFD for its prompt."""
        self._tokenizer = tokenizer
        self._prompt_token_ids = request.prompt_token_ids
        self._decoder = tokenizer.create_decoder(request.skip_special_tokens, request.prompt_token_ids)
        self._decoder.drops_context_bytes = version >= 6
        self._offset = 0
        self._rows: list[tuple[int, TokenLogprobs | None, int]] = []

    def add_prompt(self, first_token: Token, prompt_text: str) -> None:
        """The prompt's first token has no log probability."""
        assert first_token.prompt_logprobs is not None
        tokenizer, token_ids = self._tokenizer, self._prompt_token_ids
        texts = tokenizer.decode_prompt(token_ids)
        if token_ids[-1] in tokenizer.eos_token_ids and prompt_text == tokenizer.decode_tokens(token_ids):
            # An earlier release saved this echo, decoded like a reply.
            texts = list(map(tokenizer.create_decoder().add_token, token_ids))
        lengths = list(map(len, texts))
        # An added BOS token has text that prompt_text lacks.
        offset = min(0, len(prompt_text) - sum(lengths))
        all_logprobs = (None, *first_token.prompt_logprobs)
        for token_id, logprobs, length in zip(self._prompt_token_ids, all_logprobs, lengths, strict=True):
            self._rows.append((token_id, logprobs, max(0, offset)))
            offset += length
        self._offset = len(prompt_text)

    def add_token(self, token: Token) -> None:
        self._rows.append((token.token_id, token.logprobs, self._offset))
        self._offset += len(self._decoder.add_token(token.token_id))

    def take_columns(self) -> dict[str, Any]:
        """Return the tokens that were added since the last call."""
        rows, self._rows = self._rows, []
        return {
            "tokens": [_describe_token(self._tokenizer, token_id)[0] for token_id, _, _ in rows],
            "token_logprobs": [logprobs and logprobs.logprob for _, logprobs, _ in rows],
            "top_logprobs": [
                logprobs and self._format_alternatives(token_id, logprobs) for token_id, logprobs, _ in rows
            ],
            "text_offset": [offset for _, _, offset in rows],
        }

    def _format_alternatives(self, token_id: int, logprobs: TokenLogprobs) -> dict[str, float]:
        """The chosen token is always included. Of two tokens with one name, the more probable is kept."""
        alternatives: dict[str, float] = {}
        for alternative_id, logprob in (*logprobs.top_logprobs, (token_id, logprobs.logprob)):
            alternatives.setdefault(_describe_token(self._tokenizer, alternative_id)[0], logprob)
        return alternatives
