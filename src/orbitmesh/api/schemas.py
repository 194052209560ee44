"""The fields of request bodies. Unknown fields are ignored."""

import reprlib
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError

PositiveInteger = Annotated[int, Meta(ge=1)]
Probability = Annotated[float, Meta(ge=0, le=1)]
StopString = Annotated[str, Meta(max_length=limits.MAX_STOP_LENGTH)]

NEUTRAL_VALUES: dict[str, tuple[Any, ...]] = {
    "allowed_token_ids": (),
    "add_generation_prompt": (True,),
    "audio": (),
    "bad_words": ([],),
    "best_of": (1,),
    "chat_template": (),
    "chat_template_kwargs": ({},),
    "continue_final_message": (False,),
    "echo": (False,),
    "frequency_penalty": (0,),
    "function_call": ("none", "auto"),
    "functions": ([],),
    "guided_choice": (),
    "guided_grammar": (),
    "guided_json": (),
    "guided_regex": (),
    "include_stop_str_in_output": (False,),
    "logit_bias": ({},),
    "logprobs": (False,),
    "min_tokens": (0,),
    "modalities": (["text"],),
    "n": (1,),
    "presence_penalty": (0,),
    "prompt_logprobs": (),
    "repetition_penalty": (1,),
    "response_format": ({"type": "text"},),
    "skip_special_tokens": (True,),
    "stop_token_ids": ([],),
    "structured_outputs": (),
    "suffix": ("",),
    "temperature": (0,),
    "tool_choice": ("none", "auto"),
    "tools": ([],),
    "top_logprobs": (0,),
    "truncate_prompt_tokens": (),
    "use_beam_search": (False,),
    "web_search_options": (),
}
"""Options that are not implemented, and the values besides null that leave the output unchanged."""


def reject_unsupported_values(fields: dict[str, Any]) -> None:
    for name, neutral_values in NEUTRAL_VALUES.items():
        if name in fields and fields[name] not in neutral_values:
            alternative = (
                f" or send {msgspec.json.encode(neutral_values[0]).decode()}" if neutral_values else ""
            )
            message = f"{name}={reprlib.repr(fields[name])} is not supported; omit it{alternative}."
            raise ApiError("unsupported_value", message, name)


class StreamOptions(msgspec.Struct):
    include_usage: bool | None = None


class GenerationBody(msgspec.Struct, kw_only=True):
    stream: bool = False
    stream_options: StreamOptions = msgspec.field(default_factory=StreamOptions)
    max_tokens: PositiveInteger | None = None
    max_completion_tokens: PositiveInteger | None = None
    stop: StopString | Annotated[list[StopString], Meta(max_length=limits.MAX_STOP_COUNT)] = ""
    ignore_eos: bool = False
    return_token_ids: bool = False
    return_trace: bool = False
    # Validated only: no value of these changes the result of greedy decoding.
    model: str = ""
    seed: int = 0
    top_k: int = 0
    top_p: Probability = 1.0
    min_p: Probability = 0.0


class ContentPart(msgspec.Struct):
    type: Literal["text"]
    text: str


class ChatMessage(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[ContentPart] | None = None
    tool_calls: Annotated[list[Any], Meta(max_length=0)] | None = None

    def join_content(self) -> str:
        if isinstance(self.content, list):
            return "\n".join(part.text for part in self.content)
        return self.content or ""


Messages = Annotated[list[ChatMessage], Meta(min_length=1, max_length=limits.MAX_MESSAGE_COUNT)]


class ChatBody(GenerationBody, kw_only=True):
    messages: Messages


class CompletionBody(GenerationBody, kw_only=True):
    prompt: str | list[int | str | list[int]]


class TokenizeBody(msgspec.Struct):
    prompt: str | None = None
    messages: Messages | None = None


class DetokenizeBody(msgspec.Struct):
    tokens: list[int]
