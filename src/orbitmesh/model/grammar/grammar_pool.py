"""Lets a grammar's process outlive its run, so that a replay can take longer than a run may wait."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.grammar.grammar import has_prefix
from orbitmesh.model.grammar.grammar_process import GrammarProcess
from orbitmesh.model.text.tokenizer import Tokenizer

MAX_KEPT_PROCESS_COUNT = 4

GrammarArguments = tuple[Tokenizer, int, str]


class GrammarPool:
    """Keeps the processes whose replay of a reply's earlier tokens a run's end would have discarded."""

    def __init__(self) -> None:
        self._processes: dict[GrammarProcess, GrammarArguments] = {}
        """Oldest first."""

    def create_mask_source(self, tokenizer: Tokenizer, vocabulary_size: int, grammar: str) -> "PooledMasks":
        return PooledMasks(self, (tokenizer, vocabulary_size, grammar))

    def take_process(self, arguments: GrammarArguments, token_ids: Sequence[int]) -> GrammarProcess | None:
        """Return a process that has replayed, or is replaying, a prefix of token_ids."""
        for process, kept_arguments in self._processes.items():
            if (
                kept_arguments == arguments
                and has_prefix(token_ids, process.replayed_ids)
                and process.is_alive
            ):
                del self._processes[process]
                return process
        return None

    def keep_process(self, process: GrammarProcess, arguments: GrammarArguments) -> None:
        self._processes[process] = arguments
        if len(self._processes) > MAX_KEPT_PROCESS_COUNT:
            oldest = next(iter(self._processes))
            del self._processes[oldest]
            oldest.close()


class PooledMasks:
    """A MaskSource that chooses its process at the first mask."""

    def __init__(self, pool: GrammarPool, arguments: GrammarArguments) -> None:
        self._pool = pool
        self._arguments = arguments
        self._process: GrammarProcess | None = None
        self._is_reused = False

    def prepare_mask(self, token_ids: Sequence[int]) -> bool:
        return self._get_process(token_ids).prepare_mask(token_ids)

    def compute_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_]:
        return self._get_process(token_ids).compute_mask(token_ids)

    def compute_fallback_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_] | None:
        return self._get_process(token_ids).compute_fallback_mask(token_ids)

    def close(self) -> None:
        """A reused process is kept even after its replay, because the run may have waited for another's."""
        process, self._process = self._process, None
        if process is None:
            return
        if process.replayed_ids and (self._is_reused or process.has_slow_replay):
            self._pool.keep_process(process, self._arguments)
        else:
            process.close()

    def _get_process(self, token_ids: Sequence[int]) -> GrammarProcess:
        if self._process and self._process.has_expired:  # The run has had its tokens on other satellites.
            self._process.close()
            self._process = None
        if self._process is None:
            process = self._pool.take_process(self._arguments, token_ids)
            self._process, self._is_reused = process or GrammarProcess(*self._arguments), process is not None
        return self._process
