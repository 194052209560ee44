"""A stream's context, to which reported tokens are appended in order."""

from collections.abc import Collection, Sequence

import msgspec

from orbitmesh.protocol.streams import StreamRequest, Token


class TokenSequence:
    """Reports may arrive in any order, so a token is buffered until all earlier ones have arrived."""

    def __init__(self, request: StreamRequest, generated_token_ids: Sequence[int]) -> None:
        self.token_ids = [*request.prompt_token_ids, *generated_token_ids]
        self.saved_length = len(self.token_ids)
        """The length of the prefix of token_ids that the store has."""
        self.cached_count = 0
        """The positions whose rows the first run did not have to compute."""
        self._request = request
        self._buffered_tokens: dict[int, Token] = {}

    def confirm_saved(self, token_count: int) -> None:
        self.saved_length = max(self.saved_length, len(self._request.prompt_token_ids) + token_count)

    def buffer_token(self, token: Token) -> None:
        """Keep a token whose sequence_number is its position in the context."""
        self._buffered_tokens[token.sequence_number] = token

    def append_next_token(self) -> Token | None:
        """Append the next token if it is buffered, and return it with its sequence_number in the reply."""
        token = self._buffered_tokens.pop(len(self.token_ids), None)
        if token is None:
            return None
        sequence_number = len(self.token_ids) - len(self._request.prompt_token_ids)
        self.token_ids.append(token.token_id)
        return msgspec.structs.replace(token, sequence_number=sequence_number, cached_count=self.cached_count)

    def is_last_token(self, token: Token, eos_token_ids: Collection[int]) -> bool:
        is_eos = not self._request.ignore_eos and token.token_id in eos_token_ids
        return is_eos or token.sequence_number + 1 == self._request.max_tokens
