"""`orbitmesh reference`: single-machine decoding of JSON Lines requests."""

import json
import sys
from typing import TYPE_CHECKING, Any

import msgspec
import typer
from pydantic import BaseModel, ConfigDict, ValidationError

from orbitmesh.cli.options import ModelOption
from orbitmesh.errors import UsageError
from orbitmesh.model.text.call_formats import Reasoning
from orbitmesh.validation import describe_validation_error

if TYPE_CHECKING:
    from orbitmesh.model.sampling_options import SamplingOptions
    from orbitmesh.model.text.tokenizer import Tokenizer


class RequestLine(BaseModel):
    """null is the same as an absent key. SamplingOptions checks the ranges."""

    model_config = ConfigDict(extra="forbid", strict=True)

    prompt_token_ids: list[int]
    max_tokens: int
    ignore_eos: bool | None = False
    temperature: float | None = None
    seed: int | None = None
    top_k: int | None = None
    top_p: float | None = None
    min_p: float | None = None
    presence_penalty: float | None = None
    frequency_penalty: float | None = None
    repetition_penalty: float | None = None
    logit_bias: dict[int, float] | None = None
    top_logprobs: int | None = None
    echo: bool | None = False
    json_schema: dict[str, Any] | None = None
    reasoning: Reasoning | None = None
    """Whether a block of reasoning can precede the JSON of json_schema."""

    def create_options(self, tokenizer: "Tokenizer") -> "SamplingOptions":
        from orbitmesh.model.grammar.grammar import create_json_grammar, create_start_rules
        from orbitmesh.model.sampling_options import SamplingOptions

        values = self.model_dump(include=set(SamplingOptions.__struct_fields__), exclude_none=True)
        values |= {
            "seed": None if self.seed is None else (self.seed + 2**63) % 2**64 - 2**63,
            "top_k": min(max(self.top_k or 0, 0), 2**31 - 1),
            "logit_bias": list((self.logit_bias or {}).items()),
            "top_logprob_count": (self.top_logprobs or 0) if self.echo else self.top_logprobs,
            "returns_prompt_logprobs": bool(self.echo),
        }
        if self.json_schema is not None:
            start_rules = create_start_rules(tokenizer, self.reasoning or "none")
            values["grammar"] = create_json_grammar(self.json_schema, start_rules)
        try:
            return msgspec.convert(values, SamplingOptions)
        except msgspec.ValidationError as error:
            raise UsageError(str(error).replace("top_logprob_count", "top_logprobs")) from None


def _parse_line(line: bytes) -> RequestLine | None:
    """Return None for a blank line."""
    try:
        text = line.decode("utf-8-sig").strip()
        return RequestLine.model_validate_json(text) if text else None
    except UnicodeDecodeError:
        raise UsageError("the encoding is not UTF-8; save the file as UTF-8") from None
    except ValidationError as error:
        raise UsageError(describe_validation_error(error, RequestLine)) from None


def decode_reference(model: ModelOption = None) -> None:
    """Decode on this machine.

    Reads lines of {"prompt_token_ids", "max_tokens", "ignore_eos"} from standard input until it ends,
    and writes lines of {"token_ids", "state_digests"} in the same order. A line may also have the API's
    sampling fields, "top_logprobs", "echo", "json_schema" and "reasoning".
    """
    from orbitmesh.model.checkpoint.loading import load_checkpoint
    from orbitmesh.model.grammar.grammar_process import check_grammar
    from orbitmesh.model.reference import decode_requests, validate_request

    checkpoint = load_checkpoint(model)
    requests = []
    for line_number, line in enumerate(sys.stdin.buffer.read().splitlines(), start=1):
        try:
            if request := _parse_line(line):
                prompt, options = request.prompt_token_ids, request.create_options(checkpoint.tokenizer)
                validate_request(checkpoint.config, prompt, request.max_tokens, options)
                if options.grammar:
                    check_grammar(
                        checkpoint.tokenizer, checkpoint.config.shape.vocabulary_size, options.grammar
                    )
                requests.append((prompt, request.max_tokens, bool(request.ignore_eos), options))
        except UsageError as error:
            raise UsageError(f"line {line_number} of standard input: {error}") from error
    for reply in decode_requests(checkpoint, requests):
        fields = {key: value for key, value in reply._asdict().items() if value is not None}
        typer.echo(json.dumps(msgspec.to_builtins(fields)))


def register_commands(app: typer.Typer) -> None:
    app.command("reference")(decode_reference)
