"""A run's sampler, with the token ids that this satellite holds."""

from collections.abc import Sequence

from orbitmesh.model.arithmetic import Block, FixedArray, FloatArray
from orbitmesh.model.grammar import GrammarError
from orbitmesh.model.kernels import HEAD_SHARD_COUNT
from orbitmesh.model.sampling import Sampler, TokenChoice
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.data_messages import RunSampling
from orbitmesh.protocol.streams import StreamError
from orbitmesh.satellite.kv_cache import StreamRows


class RunSampler:
    def __init__(self, context: NodeContext, sampling: RunSampling, stream: StreamRows) -> None:
        self._context = context
        self._stream = stream
        self._sampler = Sampler(context.model, context.tokenizer, sampling.options, sampling.prompt_length)
        self.scored_count = sampling.prompt_length - 1 if sampling.options.returns_prompt_logprobs else 0
        """The number of leading positions whose passes compute the next prompt token's log probabilities."""

    def has_history(self, position: int) -> bool:
        """Return whether the ids that the choice of the token at position reads are all known."""
        return not self._sampler.needs_history or self._stream.count_known_tokens(position) == position

    def get_recent_ids(self, position: int, count: int) -> tuple[int, ...]:
        """Return up to count ids before position, or none if the sampler reads none."""
        start = max(position - count, 0) if self._sampler.needs_history else position
        return tuple(self._stream.token_ids[start:position].tolist())

    def choose_token(self, logits: FloatArray, position: int) -> TokenChoice | StreamError:
        """Requires has_history(position)."""
        try:
            return self._sampler.choose_token(logits, self._stream.token_ids[:position])
        except GrammarError as error:
            return StreamError("grammar_failed", f"The reply cannot continue: {error}.")

    def score_tokens(self, head: Block, states: FixedArray, token_ids: Sequence[int]) -> list[TokenLogprobs]:
        """states are the final ones of the positions before token_ids. Raises NumericRangeError."""
        logprobs = []
        for row, token_id in enumerate(token_ids):
            logits = self._context.kernels.compute_logits(head, states[: row + 1], 0, HEAD_SHARD_COUNT)
            logprobs.append(self._sampler.compute_logprobs(logits, token_id))
        return logprobs
