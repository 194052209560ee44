"""Conversion of a request's fields to SamplingOptions."""

from typing import Any

from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.bodies import convert_fields
from orbitmesh.api.openai import schemas
from orbitmesh.model.sampling_options import SamplingOptions

RANDOM_SEED = -1
"""As in vLLM and llama.cpp, this value of seed is the same as none."""


def create_sampling_options(body: schemas.GenerationBody, vocabulary_size: int) -> SamplingOptions:
    """SamplingOptions declares the ranges. Its fields have the request's names, which errors report."""
    fields: dict[str, Any] = {
        "temperature": body.temperature,
        "presence_penalty": body.presence_penalty,
        "frequency_penalty": body.frequency_penalty,
        "repetition_penalty": body.repetition_penalty,
        "logit_bias": sorted(_convert_logit_bias(body.logit_bias, vocabulary_size).items()),
        "top_logprob_count": body.get_top_logprob_count(),
    }
    if body.temperature > 0:  # Otherwise these have no effect.
        seed = None if body.seed == RANDOM_SEED else offset_seed(body.seed, 0)
        fields |= {"top_p": body.top_p, "min_p": body.min_p, "seed": seed}
        fields["top_k"] = body.top_k if 0 < body.top_k < vocabulary_size else 0
    return convert_fields(fields, SamplingOptions)


def offset_seed(seed: int | None, offset: int) -> int | None:
    """Return seed + offset as a signed 64-bit integer."""
    return None if seed is None else (seed + offset + 2**63) % 2**64 - 2**63


def _convert_logit_bias(logit_bias: dict[str, float], vocabulary_size: int) -> dict[int, float]:
    for key in logit_bias:
        if not (key.isascii() and key.isdecimal() and len(key) < 10 and int(key) < vocabulary_size):
            message = f"logit_bias has the key {key[:20]!r}; use a token id from 0 to {vocabulary_size - 1}."
            raise ApiError("invalid_value", message, "logit_bias")
    return {int(key): bias for key, bias in logit_bias.items()}
