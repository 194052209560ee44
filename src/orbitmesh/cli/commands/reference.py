"""`orbitmesh reference`: single-machine decoding of JSON Lines requests."""

import json
import sys
from typing import Annotated

import typer
from pydantic import BaseModel, ConfigDict, Field, ValidationError

from orbitmesh.cli.options import ModelOption
from orbitmesh.errors import UsageError
from orbitmesh.validation import describe_validation_error

Probability = Annotated[float, Field(ge=0, le=1)]


class RequestLine(BaseModel):
    model_config = ConfigDict(extra="forbid", strict=True)

    prompt_token_ids: list[int]
    max_tokens: int
    ignore_eos: bool | None = False
    # Validated only: no valid value of these changes the result of greedy decoding.
    temperature: Annotated[float, Field(ge=0, le=0)] | None = None
    seed: int | None = None
    top_k: int | None = None
    top_p: Probability | None = None
    min_p: Probability | None = None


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
    """Decode greedily on this machine.

    Reads lines of {"prompt_token_ids", "max_tokens", "ignore_eos"} from standard input until it ends,
    and writes lines of {"token_ids", "state_digests"} in the same order.
    """
    from orbitmesh.model.checkpoint import load_checkpoint
    from orbitmesh.model.reference import decode_requests, validate_request

    checkpoint = load_checkpoint(model)
    requests = []
    for line_number, line in enumerate(sys.stdin.buffer.read().splitlines(), start=1):
        try:
            if request := _parse_line(line):
                validate_request(checkpoint.config, request.prompt_token_ids, request.max_tokens)
                requests.append((request.prompt_token_ids, request.max_tokens, bool(request.ignore_eos)))
        except UsageError as error:
            raise UsageError(f"line {line_number} of standard input: {error}") from error
    for reply in decode_requests(checkpoint, requests):
        typer.echo(json.dumps(reply._asdict()))


def register_commands(app: typer.Typer) -> None:
    app.command("reference")(decode_reference)
