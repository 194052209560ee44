"""Chooses a token from its logits. The reference and both executors use this, and so agree in every bit.

NumPy only selects values here and applies IEEE 754 arithmetic to each, which no CPU does differently.
"""

from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.config import ModelConfig
from orbitmesh.model.grammar.grammar import (
    GrammarError,
    GrammarMatcher,
    MaskSource,
    MaskSourceFactory,
    load_vocabulary,
)
from orbitmesh.model.grammar.token_healing import HEALING_PREFIX, find_allowed_prefix, index_tokens
from orbitmesh.model.kernels.arithmetic import FloatArray
from orbitmesh.model.kernels.sampling_kernels import (
    Scores,
    compute_log_sum,
    draw_token,
    find_lowest_top_score,
    find_top_ids,
)
from orbitmesh.model.sampling_options import SamplingOptions, TokenLogprobs
from orbitmesh.model.text.tokenizer import Tokenizer


class TokenChoice(NamedTuple):
    token_id: int
    logprobs: TokenLogprobs | None


def needs_history(options: SamplingOptions) -> bool:
    """Return whether the choice of a token reads the earlier token ids."""
    is_penalized = options.presence_penalty or options.frequency_penalty
    return bool(is_penalized or options.grammar or options.repetition_penalty not in (None, 1))


def needs_logits(options: SamplingOptions) -> bool:
    """Return False if the highest logit's token id is all that the request needs from the head."""
    has_logprobs = options.top_logprob_count is not None
    return bool(options.temperature or options.logit_bias or has_logprobs or needs_history(options))


def prepare_sampling(config: ModelConfig, tokenizer: Tokenizer) -> None:
    """Compile the kernels and index the vocabulary, so that forked processes share both."""
    options = SamplingOptions(temperature=1.0, top_k=1, seed=0, top_logprob_count=0)
    Sampler(config, tokenizer, options, 1).choose_token(np.zeros(2, np.float32), np.zeros(1, np.int64))
    index_tokens(tokenizer, config.shape.vocabulary_size)
    with suppress(GrammarError):  # A station refuses every grammar for such a model.
        load_vocabulary(tokenizer, config.shape.vocabulary_size)


class Sampler:
    """Its results depend only on its arguments, so a new one can continue a stream at any position."""

    def __init__(
        self,
        config: ModelConfig,
        tokenizer: Tokenizer,
        options: SamplingOptions,
        prompt_length: int,
        create_mask_source: MaskSourceFactory = GrammarMatcher,
    ) -> None:
        self.options = options
        self.prompt_length = prompt_length
        self.needs_history = needs_history(options)
        self._config = config
        self._tokenizer = tokenizer
        self._biases = dict(options.logit_bias)
        self._create_mask_source = create_mask_source
        self._mask_source: MaskSource | None = None

    def prepare_mask(self, reply_ids: list[int]) -> bool:
        """Return whether choose_token need not wait for the grammar. Raises as choose_token does."""
        return self._get_mask_source().prepare_mask(reply_ids)

    def close(self) -> None:
        if self._mask_source is not None:
            self._mask_source.close()
            self._mask_source = None

    def choose_token(self, logits: FloatArray, token_ids: NDArray[Any]) -> TokenChoice:
        """Choose the token that follows token_ids, which start with the prompt. Raises GrammarError.

        logits are those of Kernels.compute_logits. Without needs_history, only len(token_ids) is read.
        """
        options, scores = self.options, self._scale_logits(logits)
        if self._biases:
            scores[list(self._biases)] += list(self._biases.values())
        if self.needs_history:
            self._apply_penalties(scores, token_ids)
        if options.grammar:
            token_id = self._select_allowed_token(scores, token_ids)
        else:
            token_id = self._select_token(scores, len(token_ids))
        has_logprobs = options.top_logprob_count is not None
        return TokenChoice(token_id, self.compute_logprobs(logits, token_id) if has_logprobs else None)

    def _select_allowed_token(self, scores: Scores, token_ids: NDArray[Any]) -> int:
        source, reply_ids = self._get_mask_source(), token_ids[self.prompt_length :].tolist()
        mask = source.compute_mask(reply_ids)
        unmasked_id = self._select_token(scores.copy(), len(token_ids))
        if (fallback_mask := source.compute_fallback_mask(reply_ids)) is not None:
            if mask[unmasked_id]:
                return unmasked_id
            # The draw can reuse its noise: the Gumbel-max order of the others is independent of the winner.
            mask = fallback_mask
        elif (
            self.options.grammar.startswith(HEALING_PREFIX)
            and (prefix_id := find_allowed_prefix(self._tokenizer, unmasked_id, mask)) is not None
        ):
            return prefix_id
        scores[~mask] = -np.inf
        return self._select_token(scores, len(token_ids))

    def _select_token(self, scores: Scores, position: int) -> int:
        """Overwrites scores."""
        options, token_id = self.options, int(scores.argmax())
        if options.temperature:
            assert options.seed is not None
            if 0 < options.top_k < len(scores):
                scores[scores < find_lowest_top_score(scores, options.top_k)] = -np.inf
            temperature, top_p, min_p = map(float, (options.temperature, options.top_p, options.min_p))
            maximum = float(scores[token_id])
            token_id = draw_token(scores, maximum, temperature, top_p, min_p, options.seed, position)
        return token_id

    def compute_logprobs(self, logits: FloatArray, token_id: int) -> TokenLogprobs:
        scores, count = self._scale_logits(logits), min(self.options.top_logprob_count or 0, len(logits))
        maximum = float(scores.max())
        log_sum = compute_log_sum(scores, maximum)
        top_ids = find_top_ids(scores, count).tolist()
        logprob, *top_logprobs = (scores[[token_id, *top_ids]] - maximum - log_sum).tolist()
        return TokenLogprobs(logprob, tuple(zip(top_ids, top_logprobs, strict=True)))

    def _get_mask_source(self) -> MaskSource:
        if self._mask_source is None:
            vocabulary_size = self._config.shape.vocabulary_size
            self._mask_source = self._create_mask_source(
                self._tokenizer, vocabulary_size, self.options.grammar
            )
        return self._mask_source

    def _scale_logits(self, logits: FloatArray) -> Scores:
        return np.divide(logits, self._config.logit_divisor, dtype=np.float64)

    def _apply_penalties(self, scores: Scores, token_ids: NDArray[Any]) -> None:
        options, reply_ids = self.options, token_ids[self.prompt_length :]
        penalty, seen_scores = options.repetition_penalty or 1.0, scores[token_ids]
        scores[token_ids] = np.where(seen_scores < 0, seen_scores * penalty, seen_scores / penalty)
        unique_ids, counts = np.unique(reply_ids, return_counts=True)
        scores[unique_ids] -= counts * options.frequency_penalty + options.presence_penalty
