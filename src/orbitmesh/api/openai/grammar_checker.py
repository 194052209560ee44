"""Compiles the grammars of new requests, apart from the thread that parses every request."""

from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.fair_sharing import FairWorker
from orbitmesh.model.grammar.grammar import GrammarError
from orbitmesh.model.grammar.grammar_process import check_grammar
from orbitmesh.model.text.tokenizer import Tokenizer

CACHED_GRAMMAR_COUNT = 256


class GrammarChecker:
    def __init__(self, tokenizer: Tokenizer, vocabulary_size: int) -> None:
        self._tokenizer = tokenizer
        self._vocabulary_size = vocabulary_size
        self._worker = FairWorker()
        self._valid_grammars: dict[str, None] = {}
        """Oldest first. Only the worker's thread changes it."""

    async def check_grammars(self, client: str, grammars: dict[str, str], deadline: float) -> None:
        """Raise ApiError unless all grammars, which are keyed by their request parameter, can be enforced."""
        for parameter, grammar in grammars.items():
            if grammar in self._valid_grammars:
                continue
            try:
                await self._worker.run_function(client, self._check_grammar, grammar, deadline=deadline)
            except GrammarError as error:
                raise ApiError("invalid_value", f"In {parameter}, {error}.", parameter) from None
            except OSError as error:
                message = f"This station could not compile {parameter}: {error}. Retry, or use another one."
                raise ApiError("not_ready", message) from None

    def _check_grammar(self, grammar: str) -> None:
        if grammar not in self._valid_grammars:  # An earlier job in the queue may have had the same one.
            check_grammar(self._tokenizer, self._vocabulary_size, grammar)
            self._valid_grammars[grammar] = None
            if len(self._valid_grammars) > CACHED_GRAMMAR_COUNT:
                del self._valid_grammars[next(iter(self._valid_grammars))]
