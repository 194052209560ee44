"""Messages between a station and the satellites of a run, in every layout.

A run is one attempt of one station to keep a stream's KV rows on some satellites, and to compute with them.
"""

import msgspec

from orbitmesh.model.sampling_options import SamplingOptions, TokenLogprobs
from orbitmesh.protocol.message import LazyMessage, Message
from orbitmesh.protocol.streams import StreamError, Token

RUN_AHEAD_TOKEN_COUNT = 24
"""A run's credit ends this many positions after the last saved token."""


class RunSampling(msgspec.Struct, frozen=True, array_like=True):
    """How a run chooses its tokens, if the highest logit is not enough."""

    options: SamplingOptions
    """returns_prompt_logprobs is set only while the station lacks some of them."""
    prompt_length: int


class RunRejected(Message):
    """A member lacks the plan, the blocks or the KV memory, or no replica of an expert responds."""

    run_id: int
    epoch: int
    is_memory_full: bool = False
    """On bands, whether KV memory is all that the sender lacks."""


class RunFailed(Message):
    """The pass at position cannot be computed on any lane."""

    run_id: int
    position: int
    error: StreamError


class CloseRun(LazyMessage):
    run_id: int
    is_handover: bool = False
    """Whether another run is taking the KV rows over, so that they need not stay cached."""
    request_number: int = 1 << 31
    """A later request opens the run again."""


class PrefillProgress(LazyMessage):
    run_id: int
    row_count: int
    """The number of positions that have finished every layer, or 0 if the sender cannot know."""
    lateness_s: float
    position: int = 0
    step: int = 0
    """The pass that starts at position has reached step."""


class PromptLogprobs(LazyMessage):
    """The log probabilities of the prompt's tokens that follow position."""

    run_id: int
    position: int
    logprobs: list[TokenLogprobs]


class TokenReport(LazyMessage):
    run_id: int
    token: Token
    """Its sequence_number is the position in the context."""
    absent_members: tuple[int, ...]
    lateness_s: float
    """The sender's Environment.lateness_s."""
    pause_s: float = 0.0
    """On bands, the time after which the next pass starts, because the sender's host is short of CPU time."""


class PassPreempted(Message):
    """On bands, an urgent prompt has the sender's board, so the run's next token is late by up to delay_s."""

    run_id: int
    delay_s: float


RunMessage = (
    RunRejected | RunFailed | CloseRun | PrefillProgress | PromptLogprobs | TokenReport | PassPreempted
)
