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

NeutralValues = dict[str, tuple[Any, ...]]
"""Options that are not implemented, and the values besides null that leave the output unchanged."""

PROMPT_NEUTRAL_VALUES: NeutralValues = {
    "chat_template": (),
    "chat_template_kwargs": ({},),
    "documents": ([],),
    "functions": ([],),
    "prompt_embeds": (),
    "reasoning_effort": ("none",),
    "response_format": ({"type": "text"},),
    "tools": ([],),
    "truncate_prompt_tokens": (),
}
GENERATION_NEUTRAL_VALUES: NeutralValues = PROMPT_NEUTRAL_VALUES | {
    "allowed_token_ids": (),
    "audio": (),
    "bad_words": ([],),
    "best_of": (1,),
    "ec_transfer_params": ({},),
    "echo": (False,),
    "frequency_penalty": (0,),
    "function_call": ("none", "auto"),
    "guided_choice": (),
    "guided_grammar": (),
    "guided_json": (),
    "guided_regex": (),
    "include_stop_str_in_output": (False,),
    "kv_transfer_params": ({},),
    "logit_bias": ({},),
    "logits_processors": ([],),
    "logprob_token_ids": ([],),
    "logprobs": (False,),
    "min_tokens": (0,),
    "modalities": (["text"],),
    "moderation": (),
    "n": (1,),
    "presence_penalty": (0,),
    "prompt_logprobs": (),
    "repetition_detection": (),
    "repetition_penalty": (1,),
    "return_prompt_text": (False,),
    "return_weight_versions": (False,),
    "stop_token_ids": ([],),
    "stream_interval": (1,),
    "structural_tag": (),
    "structured_outputs": (),
    "suffix": ("",),
    "temperature": (0,),
    "thinking_token_budget": (),
    "tool_choice": ("none", "auto"),
    "top_logprobs": (0,),
    "use_beam_search": (False,),
    "verbosity": ("medium",),
    "vllm_xargs": ({},),
    "watermarking": (False,),
    "web_search_options": (),
}


def reject_unsupported_values(fields: dict[str, Any], neutral_values_by_name: NeutralValues) -> None:
    for name, neutral_values in neutral_values_by_name.items():
        if name in fields and not any(_is_same_value(fields[name], value) for value in neutral_values):
            alternative = (
                f" or send {msgspec.json.encode(neutral_values[0]).decode()}" if neutral_values else ""
            )
            message = f"{name}={reprlib.repr(fields[name])} is not supported; omit it{alternative}."
            raise ApiError("unsupported_value", message, name)


def _is_same_value(first: Any, second: Any) -> bool:
    """Unlike ==, distinguish 0 from false: logprobs=0 asks for the chosen token's log probability."""
    return bool(first == second) and isinstance(first, bool) == isinstance(second, bool)


class StreamOptions(msgspec.Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None


class ContentPart(msgspec.Struct):
    type: Literal["text"]
    text: str


class ChatMessage(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[ContentPart] | None = None
    name: str | None = None
    tool_call_id: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    # Not implemented, so only their empty values are valid.
    tool_calls: Annotated[list[Any], Meta(max_length=0)] | None = None
    refusal: Literal[""] | None = None
    function_call: None = None
    audio: None = None

    def create_template_input(self) -> dict[str, str]:
        content = self.content or ""
        fields = {
            "role": "system" if self.role == "developer" else self.role,
            "content": content if isinstance(content, str) else "\n".join(part.text for part in content),
            "name": self.name,
            "tool_call_id": self.tool_call_id,
            "reasoning_content": self.reasoning_content or self.reasoning,
        }
        return {key: value for key, value in fields.items() if value is not None}


Messages = Annotated[list[ChatMessage], Meta(min_length=1, max_length=limits.MAX_MESSAGE_COUNT)]


class PromptOptions(msgspec.Struct, kw_only=True):
    add_special_tokens: bool | None = None
    """The default is true for a text prompt, and false for messages, whose template adds them."""
    add_generation_prompt: bool | None = None
    """The default is true, unless continue_final_message is set."""
    continue_final_message: bool = False


class GenerationBody(PromptOptions, kw_only=True):
    stream: bool = False
    stream_options: StreamOptions = msgspec.field(default_factory=StreamOptions)
    max_tokens: PositiveInteger | None = None
    max_completion_tokens: PositiveInteger | None = None
    stop: StopString | Annotated[list[StopString], Meta(max_length=limits.MAX_STOP_COUNT)] = ""
    ignore_eos: bool = False
    skip_special_tokens: bool | None = None
    """The default is true, unless ignore_eos is set."""
    return_token_ids: bool = False
    return_trace: bool = False
    cache_salt: str = ""
    # Validated only: no value of these changes the result of greedy decoding.
    model: str = ""
    seed: int = 0
    top_k: int = 0
    top_p: Probability = 1.0
    min_p: Probability = 0.0


class ChatBody(GenerationBody, kw_only=True):
    messages: Messages


class CompletionBody(GenerationBody, kw_only=True):
    prompt: str | list[int | str | list[int]]


class TokenizeBody(PromptOptions, kw_only=True):
    prompt: str | None = None
    messages: Messages | None = None
    return_token_strs: bool = False


class DetokenizeBody(msgspec.Struct):
    tokens: list[int]
    skip_special_tokens: bool = False
