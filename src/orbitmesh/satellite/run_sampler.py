"""A run's sampler, with the token ids that this satellite holds."""

from collections.abc import Callable, Sequence
from contextlib import suppress

from orbitmesh.model.grammar.grammar import GrammarError
from orbitmesh.model.kernels.arithmetic import Block, FixedArray, FloatArray
from orbitmesh.model.kernels.model_kernels import HEAD_SHARD_COUNT
from orbitmesh.model.sampling import Sampler, TokenChoice
from orbitmesh.model.sampling_options import TokenLogprobs
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Cancellable, Environment
from orbitmesh.protocol.run_messages import RunSampling
from orbitmesh.protocol.streams import StreamError
from orbitmesh.satellite.kv.kv_cache import StreamRows

MASK_POLL_INTERVAL_S = 0.002

ChoiceCallback = Callable[[TokenChoice | StreamError], None]


class RunSampler:
    def __init__(
        self, environment: Environment, context: NodeContext, sampling: RunSampling, stream: StreamRows
    ) -> None:
        self._environment = environment
        self._context = context
        self._stream = stream
        self._sampler = Sampler(
            context.model,
            context.tokenizer,
            sampling.options,
            sampling.prompt_length,
            environment.create_mask_source,
        )
        self._poll_timer: Cancellable | None = None
        self.scored_count = sampling.prompt_length - 1 if sampling.options.returns_prompt_logprobs else 0
        """The number of leading positions whose passes compute the next prompt token's log probabilities."""

    def has_history(self, position: int) -> bool:
        """Return whether the ids that the choice of the token at position reads are all known."""
        return not self._sampler.needs_history or self._stream.count_known_tokens(position) == position

    def get_recent_ids(self, position: int, count: int) -> tuple[int, ...]:
        """Return up to count ids before position, or none if the sampler reads none."""
        start = max(position - count, 0) if self._sampler.needs_history else position
        return tuple(self._stream.token_ids[start:position].tolist())

    def prefetch_mask(self, position: int, *new_ids: int) -> None:
        """Start to compute the mask that follows new_ids, which start at position."""
        if self._sampler.options.grammar and self.has_history(position):
            self._cancel_poll()
            with suppress(GrammarError, OSError):  # choose_token reports an error that persists.
                self._prepare_mask(position, *new_ids)

    def choose_token(
        self, logits: FloatArray, position: int, handle_late_choice: ChoiceCallback
    ) -> TokenChoice | StreamError | None:
        """Requires has_history(position). Never waits for the grammar's mask.

        If that is late, return None. handle_late_choice then gets the result, unless close or a request for
        another mask comes first.
        """
        self._cancel_poll()
        try:
            if self._sampler.options.grammar and not self._prepare_mask(position):
                poll_time = self._environment.now + MASK_POLL_INTERVAL_S
                self._poll_timer = self._environment.call_at(
                    poll_time, self._poll_mask, logits, position, handle_late_choice
                )
                return None
            choice = self._sampler.choose_token(logits, self._stream.token_ids[:position])
        except GrammarError as error:
            return StreamError("grammar_failed", f"The reply cannot continue: {error}.")
        except OSError as error:
            return StreamError(
                "generation_stalled", f"The grammar's mask is missing: {error}. Resume the stream."
            )
        self.prefetch_mask(position, choice.token_id)
        return choice

    def close(self) -> None:
        self._cancel_poll()
        self._sampler.close()

    def score_tokens(self, head: Block, states: FixedArray, token_ids: Sequence[int]) -> list[TokenLogprobs]:
        """states are the final ones of the positions before token_ids. Raises NumericRangeError."""
        logprobs = []
        for row, token_id in enumerate(token_ids):
            logits = self._context.kernels.compute_logits(head, states[: row + 1], 0, HEAD_SHARD_COUNT)
            logprobs.append(self._sampler.compute_logprobs(logits, token_id))
        return logprobs

    def _prepare_mask(self, position: int, *new_ids: int) -> bool:
        reply_ids = self._stream.read_tokens(self._sampler.prompt_length, position)
        return self._sampler.prepare_mask([*reply_ids, *new_ids])

    def _poll_mask(self, logits: FloatArray, position: int, handle_choice: ChoiceCallback) -> None:
        if (choice := self.choose_token(logits, position, handle_choice)) is not None:
            handle_choice(choice)

    def _cancel_poll(self) -> None:
        if self._poll_timer is not None:
            self._poll_timer.cancel()
            self._poll_timer = None
