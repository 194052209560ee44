"""The fields of request bodies. Unknown fields are ignored."""

import reprlib
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.bodies import decode_object
from orbitmesh.model.sampling_options import MAX_LOGIT_BIAS_COUNT, MAX_TOP_LOGPROB_COUNT
from orbitmesh.protocol.tiers import ServiceTier

PositiveInteger = Annotated[int, Meta(ge=1)]
Probability = Annotated[float, Meta(ge=0, le=1)]
TopLogprobCount = Annotated[int, Meta(ge=0, le=MAX_TOP_LOGPROB_COUNT)]
FunctionName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:/-]{1,128}\Z")]
ReasoningEffort = Literal["none", "minimal", "low", "medium", "high", "xhigh", "max"]
Truncation = Literal["auto", "disabled"]
StopString = Annotated[str, Meta(max_length=limits.MAX_STOP_LENGTH)]

NeutralValues = dict[str, tuple[Any, ...]]
"""Options that are not implemented, and the values besides null that leave the output unchanged."""

PROMPT_NEUTRAL_VALUES: NeutralValues = {
    "chat_template": (),
    "documents": ([],),
    "functions": ([],),
    "prompt_embeds": (),
    "truncate_prompt_tokens": (),
}
TEXT_PROMPT_NEUTRAL_VALUES: NeutralValues = {
    "chat_template_kwargs": ({},),
    "reasoning": ({}, {"effort": "none"}, {"enabled": False}),
    "reasoning_effort": ("none",),
    "tool_choice": ("none", "auto"),
    "tools": ([],),
    "truncation": ("disabled",),
}
"""The options that need a chat template."""
GENERATION_NEUTRAL_VALUES: NeutralValues = PROMPT_NEUTRAL_VALUES | {
    "allowed_token_ids": (),
    "audio": (),
    "bad_words": ([],),
    "best_of": (1,),
    "ec_transfer_params": ({},),
    "function_call": ("none", "auto"),
    "guided_choice": (),
    "guided_grammar": (),
    "guided_json": (),
    "guided_regex": (),
    "include_stop_str_in_output": (False,),
    "kv_transfer_params": ({},),
    "logits_processors": ([],),
    "logprob_token_ids": ([],),
    "min_tokens": (0,),
    "modalities": (["text"],),
    "moderation": (),
    "prompt_logprobs": (),
    "repetition_detection": (),
    "return_prompt_text": (False,),
    "return_tokens_as_token_ids": (False,),
    "return_weight_versions": (False,),
    "stop_token_ids": ([],),
    "stream_interval": (1,),
    "structural_tag": (),
    "structured_outputs": (),
    "suffix": ("",),
    "thinking_token_budget": (),
    "use_beam_search": (False,),
    "verbosity": ("medium",),
    "vllm_xargs": ({},),
    "watermarking": (False,),
    "web_search_options": (),
}
CHAT_NEUTRAL_VALUES: NeutralValues = GENERATION_NEUTRAL_VALUES | {"echo": (False,)}
COMPLETION_NEUTRAL_VALUES: NeutralValues = (
    GENERATION_NEUTRAL_VALUES | TEXT_PROMPT_NEUTRAL_VALUES | {"top_logprobs": (0,)}
)


def reject_unsupported_values(fields: dict[str, Any], neutral_values_by_name: NeutralValues) -> None:
    for name, neutral_values in neutral_values_by_name.items():
        if name in fields and not any(_is_same_value(fields[name], value) for value in neutral_values):
            alternative = (
                f" or send {msgspec.json.encode(neutral_values[0]).decode()}" if neutral_values else ""
            )
            message = f"{name}={reprlib.repr(fields[name])} is not supported; omit it{alternative}."
            raise ApiError("unsupported_value", message, name)


def _is_same_value(first: Any, second: Any) -> bool:
    """Unlike ==, distinguish 0 from false."""
    return bool(first == second) and isinstance(first, bool) == isinstance(second, bool)


class StreamOptions(msgspec.Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None


class ContentPart(msgspec.Struct):
    type: Literal["text"]
    text: str


class Function(msgspec.Struct):
    name: FunctionName
    description: str | None = None
    parameters: dict[str, Any] | None = None
    strict: bool | None = None


class Tool(msgspec.Struct):
    type: Literal["function"]
    function: Function


class FunctionChoice(msgspec.Struct):
    name: FunctionName


class NamedToolChoice(msgspec.Struct):
    type: Literal["function"]
    function: FunctionChoice


class FunctionCall(msgspec.Struct):
    name: str
    arguments: str


class ToolCall(msgspec.Struct):
    function: FunctionCall
    id: str | None = None
    type: Literal["function"] | None = None

    def create_template_input(self) -> dict[str, Any]:
        """Templates expect an object. Other arguments, such as those of a truncated call, stay a string."""
        text = self.function.arguments or "{}"
        try:
            arguments: dict[str, Any] | str = decode_object(text.encode())
        except ApiError:
            arguments = text
        function = {"name": self.function.name, "arguments": arguments}
        return {"id": self.id or "", "type": "function", "function": function}


class JsonSchemaFormat(msgspec.Struct):
    description: str | None = None
    schema: dict[str, Any] | None = None


class ResponseFormat(msgspec.Struct):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: JsonSchemaFormat | None = None


class ChatMessage(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[ContentPart] | None = None
    name: str | None = None
    tool_call_id: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[ToolCall] | None = None
    # Not implemented, so only their empty values are valid.
    refusal: Literal[""] | None = None
    function_call: None = None
    audio: None = None

    def get_text(self) -> str:
        content = self.content or ""
        return content if isinstance(content, str) else "\n".join(part.text for part in content)

    def create_template_input(self) -> dict[str, Any]:
        fields = {
            "role": "system" if self.role == "developer" else self.role,
            "content": self.get_text(),
            "name": self.name,
            "tool_call_id": self.tool_call_id,
            "reasoning_content": self.reasoning_content or self.reasoning,
            "tool_calls": [call.create_template_input() for call in self.tool_calls or ()] or None,
        }
        return {key: value for key, value in fields.items() if value is not None}


Messages = Annotated[list[ChatMessage], Meta(min_length=1, max_length=limits.MAX_MESSAGE_COUNT)]
Tools = Annotated[list[Tool], Meta(max_length=limits.MAX_TOOL_COUNT)]
ToolChoice = Literal["none", "auto", "required"] | NamedToolChoice


class ReasoningOptions(msgspec.Struct, frozen=True):
    effort: ReasoningEffort | None = None
    # These two are OpenRouter's. A response repeats them only if they were sent.
    enabled: bool | msgspec.UnsetType | None = msgspec.UNSET
    exclude: bool | msgspec.UnsetType | None = msgspec.UNSET
    # Not implemented, so only their defaults are valid.
    context: Literal["auto"] | None = None
    mode: Literal["standard"] | None = None


class PromptOptions(msgspec.Struct, kw_only=True):
    add_special_tokens: bool | None = None
    """The default is true for a text prompt, and false for messages, whose template adds them."""
    add_generation_prompt: bool | None = None
    """The default is true, unless continue_final_message is set."""
    continue_final_message: bool = False
    chat_template_kwargs: dict[str, Any] = {}
    reasoning_effort: ReasoningEffort | None = None
    reasoning: ReasoningOptions = ReasoningOptions()
    """The spelling of /v1/responses. Its effort takes precedence over reasoning_effort."""
    truncation: Truncation = "disabled"
    ignore_eos: bool = False


class GenerationBody(PromptOptions, kw_only=True):
    stream: bool = False
    stream_options: StreamOptions = msgspec.field(default_factory=StreamOptions)
    n: PositiveInteger = 1
    max_tokens: Annotated[int, Meta(ge=0)] | None = None
    """0 requires echo."""
    max_completion_tokens: PositiveInteger | None = None
    stop: StopString | Annotated[list[StopString], Meta(max_length=limits.MAX_STOP_COUNT)] = ""
    skip_special_tokens: bool | None = None
    """The default is true, unless ignore_eos is set and no grammar applies."""
    return_token_ids: bool = False
    return_trace: bool = False
    separate_reasoning: bool = True
    include_reasoning: bool = True
    cache_salt: str = ""
    service_tier: ServiceTier | Literal["auto", "scale", "fast"] = "default"
    model: str = ""
    response_format: ResponseFormat | None = None
    temperature: float = 0.0
    seed: int | None = None
    top_k: int = 0
    top_p: Probability = 1.0
    min_p: Probability = 0.0
    presence_penalty: float = 0.0
    frequency_penalty: float = 0.0
    repetition_penalty: float | None = None
    logit_bias: Annotated[dict[str, float], Meta(max_length=MAX_LOGIT_BIAS_COUNT)] = {}
    echo: bool = False

    def get_top_logprob_count(self) -> int | None:
        raise NotImplementedError


class ChatBody(GenerationBody, kw_only=True):
    messages: Messages
    tools: Tools = []
    tool_choice: ToolChoice = "auto"
    parallel_tool_calls: bool = True
    logprobs: bool = False
    top_logprobs: TopLogprobCount = 0

    def get_top_logprob_count(self) -> int | None:
        if self.top_logprobs and not self.logprobs:
            raise ApiError("invalid_value", "top_logprobs requires logprobs: true.", "top_logprobs")
        return self.top_logprobs if self.logprobs else None


class HistoryBody(ChatBody, kw_only=True):
    """A chat before its truncation."""

    messages: Annotated[list[ChatMessage], Meta(min_length=1)]


class CompletionBody(GenerationBody, kw_only=True):
    prompt: str | list[int | str | list[int]]
    logprobs: TopLogprobCount | bool = False

    def get_top_logprob_count(self) -> int | None:
        """true counts as 0, which gives only the chosen tokens' log probabilities."""
        if isinstance(self.logprobs, bool):
            return 0 if self.logprobs else None
        return self.logprobs


class TokenizeBody(PromptOptions, kw_only=True):
    prompt: str | None = None
    messages: Messages | None = None
    tools: Tools = []
    tool_choice: ToolChoice = "auto"
    response_format: ResponseFormat | None = None
    return_token_strs: bool = False


class DetokenizeBody(msgspec.Struct):
    tokens: list[int]
    skip_special_tokens: bool = False
