"""Translation of a /v1/responses body to the fields of a chat completion."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from orbitmesh.api import limits
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.bodies import convert_fields
from orbitmesh.api.openai import schemas

PARAMETER_BY_CHAT_PARAMETER = {
    "messages": "input",
    "response_format": "text",
    "max_tokens": "max_output_tokens",
}
NEUTRAL_VALUES: schemas.NeutralValues = {
    "context_management": ([],),
    "conversation": (),
    "echo": (False,),
    "logprobs": (False,),
    "messages": (),
    "n": (1,),
    "prompt": (),
    "response_format": (),
    "return_trace": (False,),
}
_LOGPROBS_INCLUDE = "message.output_text.logprobs"

Metadata = dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]]


class ContentPart(msgspec.Struct):
    type: Literal["input_text", "output_text", "reasoning_text", "summary_text"]
    text: str


class InputItem(msgspec.Struct):
    """A message may omit its type, so the kinds cannot be a tagged union."""

    type: (
        Literal["message", "function_call", "function_call_output", "reasoning", "item_reference"] | None
    ) = None
    id: str | None = None
    role: Literal["system", "developer", "user", "assistant"] | None = None
    content: str | list[ContentPart] | None = None
    call_id: str | None = None
    name: str | None = None
    arguments: str | None = None
    output: str | list[ContentPart] | None = None
    summary: list[ContentPart] | None = None

    def __post_init__(self) -> None:
        self.type = self.type or ("item_reference" if self.id and not self.role else "message")

    def get_required(self, name: str) -> Any:
        value = getattr(self, name)
        if value is None:
            raise ApiError("invalid_value", f"A {self.type} item of input has no {name}; add it.", "input")
        return "\n".join(part.text for part in value) if isinstance(value, list) else value


class Tool(schemas.Function, kw_only=True):
    type: Literal["function"]


class NamedToolChoice(msgspec.Struct):
    type: Literal["function"]
    name: str


class TextFormat(msgspec.Struct, omit_defaults=True):
    type: Literal["text", "json_object", "json_schema"]
    name: str | None = None
    description: str | None = None
    schema: dict[str, Any] | None = None
    strict: bool | None = None


class TextOptions(msgspec.Struct):
    format: TextFormat | None = None
    verbosity: Literal["medium"] | None = None


class ResponsesBody(msgspec.Struct, kw_only=True):
    input: str | list[InputItem]
    instructions: str | None = None
    background: bool = False
    previous_response_id: str | None = None
    max_output_tokens: schemas.PositiveInteger | None = None
    tools: Annotated[list[Tool], Meta(max_length=limits.MAX_TOOL_COUNT)] = []
    tool_choice: Literal["none", "auto", "required"] | NamedToolChoice = "auto"
    parallel_tool_calls: bool = True
    text: TextOptions = msgspec.field(default_factory=TextOptions)
    reasoning: schemas.ReasoningOptions = schemas.ReasoningOptions()
    truncation: schemas.Truncation = "disabled"
    include: list[str] = []
    metadata: Annotated[Metadata, Meta(max_length=16)] = {}
    temperature: float = 0.0
    top_p: float = 1.0
    top_logprobs: int = 0


class ResponsesRequest:
    def __init__(self, fields: dict[str, Any]) -> None:
        schemas.reject_unsupported_values(fields, NEUTRAL_VALUES)
        self.fields = fields
        self.body = convert_fields(fields, ResponsesBody)

    def create_conversation(self, earlier_messages: list[Any]) -> list[dict[str, Any]]:
        """Return the chat messages without the instructions, which a later response does not inherit."""
        items = self.body.input
        return append_items(
            earlier_messages, [InputItem(role="user", content=items)] if isinstance(items, str) else items
        )

    def create_chat_fields(self, conversation: list[dict[str, Any]]) -> dict[str, Any]:
        """Extensions such as seed and stop keep their names."""
        body, text_format = self.body, self.body.text.format
        instructions = [{"role": "system", "content": body.instructions}] if body.instructions else []
        chat_fields = self.fields | {
            "messages": instructions + conversation,
            "tools": [{"type": "function", "function": _convert_function(tool)} for tool in body.tools],
            "logprobs": _LOGPROBS_INCLUDE in body.include or body.top_logprobs > 0,
        }
        if body.max_output_tokens:
            chat_fields["max_completion_tokens"] = body.max_output_tokens
        if isinstance(body.tool_choice, NamedToolChoice):
            chat_fields["tool_choice"] = {"type": "function", "function": {"name": body.tool_choice.name}}
        if text_format:
            json_schema = {"schema": text_format.schema, "description": text_format.description}
            chat_fields["response_format"] = {"type": text_format.type, "json_schema": json_schema}
        return chat_fields

    def encode_repeated_fields(self) -> dict[str, msgspec.Raw]:
        body = self.body
        names = "instructions previous_response_id max_output_tokens tools tool_choice parallel_tool_calls "
        names += "background metadata temperature top_p top_logprobs truncation reasoning"
        fields = {name: getattr(body, name) for name in names.split()}
        text_format = body.text.format or TextFormat("text")
        if text_format.type == "json_schema":
            text_format = msgspec.structs.replace(text_format, name=text_format.name or "response")
        fields["text"] = {"format": text_format}
        return {name: msgspec.Raw(msgspec.json.encode(value)) for name, value in fields.items()}


def append_items(earlier_messages: list[Any], items: list[InputItem]) -> list[dict[str, Any]]:
    """Return the chat messages. Reasoning, the text after it and the calls after either form one message."""
    messages = list(earlier_messages)
    for item in items:
        get = item.get_required
        if item.type == "message":
            message = {"role": get("role"), "content": get("content")}
            follows_reasoning = bool(messages) and messages[-1].keys() == {"role", "reasoning_content"}
            messages.append(
                messages.pop() | message if follows_reasoning and item.role == "assistant" else message
            )
        elif item.type == "reasoning":
            if item.content or item.summary:  # Another provider's item can have only encrypted_content.
                reasoning = get("content" if item.content else "summary")
                messages.append({"role": "assistant", "reasoning_content": reasoning})
        elif item.type == "function_call_output":
            messages.append({"role": "tool", "tool_call_id": get("call_id"), "content": get("output")})
        else:
            if not messages or messages[-1]["role"] != "assistant":
                messages.append({"role": "assistant"})
            call = {"id": get("call_id"), "function": {"name": get("name"), "arguments": get("arguments")}}
            messages[-1].setdefault("tool_calls", []).append(call)
    return messages


def _convert_function(tool: Tool) -> dict[str, Any]:
    fields = {name: getattr(tool, name) for name in schemas.Function.__struct_fields__}
    return {name: value for name, value in fields.items() if value is not None}
