"""Sampled and constrained requests, and their equivalents for `orbitmesh reference`."""

from random import Random
from typing import Annotated, Any, Literal

import msgspec

from audit.records import Stream

SAMPLED_SHARE = 0.4
LOGPROB_SHARE = 0.25
SAMPLING_VALUES: dict[str, tuple[float, ...]] = {
    "temperature": (0.7, 1.0, 1.3),
    "top_p": (0.5, 0.9, 1.0),
    "frequency_penalty": (0.0, 0.5),
}
SCHEMA = {
    "type": "object",
    "properties": {
        "is_urgent": {"type": "boolean"},
        "parts": {"type": "array", "items": {"enum": ["pump", "hull"]}, "minItems": 3, "maxItems": 5},
    },
    "required": ["is_urgent", "parts"],
    "additionalProperties": False,
}


class Report(msgspec.Struct, forbid_unknown_fields=True):
    """Validates a reply to SCHEMA."""

    is_urgent: bool
    parts: Annotated[list[Literal["pump", "hull"]], msgspec.Meta(min_length=3, max_length=5)]


def draw_sampling_fields(
    random: Random, is_chat: bool, constrained_share: float, has_all: bool = False
) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    if has_all or random.random() < SAMPLED_SHARE:
        fields = {name: random.choice(values) for name, values in SAMPLING_VALUES.items()}
        fields["seed"] = random.getrandbits(48)
    if has_all or random.random() < LOGPROB_SHARE:
        count = random.randint(0, 3)
        fields |= {"logprobs": True, "top_logprobs": count} if is_chat else {"logprobs": count}
    if has_all or random.random() < constrained_share:
        fields["response_format"] = {
            "type": "json_schema",
            "json_schema": {"name": "report", "schema": SCHEMA},
        }
    return fields


def create_reference_request(stream: Stream, token_count: int) -> dict[str, Any]:
    body = stream.body
    return {
        "prompt_token_ids": stream.prompt_token_ids,
        "max_tokens": token_count,
        "ignore_eos": True,
        **{name: body.get(name) for name in (*SAMPLING_VALUES, "seed")},
        "top_logprobs": body.get("top_logprobs", body.get("logprobs")),
        "json_schema": SCHEMA if "response_format" in body else None,
    }


def list_chunk_logprobs(logprobs: dict[str, Any] | None) -> list[float]:
    """Return the log probability of a chunk's token, then the other values of its alternatives, ascending."""
    if logprobs is None:
        return []
    if "content" in logprobs:
        (entry,) = logprobs["content"]
        return _order_logprobs(entry["logprob"], {item["logprob"] for item in entry["top_logprobs"]})
    return _order_logprobs(logprobs["token_logprobs"][0], set(logprobs["top_logprobs"][0].values()))


def list_reference_logprobs(reply: dict[str, Any]) -> list[list[float]]:
    """Return the expected result of list_chunk_logprobs for each token."""
    return [
        _order_logprobs(logprob, {value for _, value in alternatives})
        for logprob, alternatives in reply.get("logprobs", ())
    ]


def _order_logprobs(logprob: float, alternatives: set[float]) -> list[float]:
    return [logprob, *sorted(alternatives - {logprob})]
