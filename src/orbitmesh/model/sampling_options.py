"""How a request chooses its tokens, and the log probabilities that it can ask for."""

from typing import Annotated

import msgspec
from msgspec import Meta

MAX_TOP_LOGPROB_COUNT = 20
MAX_LOGIT_BIAS_COUNT = 1024
MAX_PROMPT_LOGPROB_COUNT = 32768
"""Bounds the prompt's length times (top_logprob_count + 1), because one stored value holds them all."""

Penalty = Annotated[float, Meta(ge=-2, le=2)]
LogitBias = tuple[Annotated[int, Meta(ge=0)], Annotated[float, Meta(ge=-100, le=100)]]


class SamplingOptions(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The defaults decode greedily. msgspec.convert and decoding check the ranges."""

    temperature: Annotated[float, Meta(ge=0, le=2)] = 0.0
    """0 takes the largest logit after the penalties, logit_bias and the grammar."""
    top_p: Annotated[float, Meta(ge=0, le=1)] = 1.0
    top_k: Annotated[int, Meta(ge=0, le=2**31 - 1)] = 0
    """0 keeps all tokens."""
    min_p: Annotated[float, Meta(ge=0, le=1)] = 0.0
    seed: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] | None = None
    """If None and temperature is above 0, the station draws one before it saves the request."""
    presence_penalty: Penalty = 0.0
    frequency_penalty: Penalty = 0.0
    """This and presence_penalty count the reply's tokens, as in OpenAI's API."""
    repetition_penalty: Annotated[float, Meta(ge=0.01, le=100)] | None = None
    """Counts the prompt's tokens too, as in transformers. None takes the model's own, which is usually 1."""
    logit_bias: Annotated[tuple[LogitBias, ...], Meta(max_length=MAX_LOGIT_BIAS_COUNT)] = ()
    """(token_id, bias) pairs. Each token_id must be in the vocabulary."""
    top_logprob_count: Annotated[int, Meta(ge=0, le=MAX_TOP_LOGPROB_COUNT)] | None = None
    """None for no log probabilities, and 0 for only those of the reply's tokens."""
    returns_prompt_logprobs: bool = False
    """Requires top_logprob_count."""
    grammar: str = ""
    """An llguidance grammar that the reply must match, or empty."""


GREEDY = SamplingOptions()


class TokenLogprobs(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Natural logarithms of the model's own probabilities, before any sampling option. All are finite."""

    logprob: float
    top_logprobs: tuple[tuple[int, float], ...] = ()
    """(token_id, logprob) of the top_logprob_count most probable tokens, in descending order."""
