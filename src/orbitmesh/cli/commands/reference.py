"""`orbitmesh reference`: single-machine decoding of JSON Lines requests."""

import json
import sys

import msgspec
import typer

from orbitmesh.cli.options import ModelOption
from orbitmesh.errors import UsageError


class RequestLine(msgspec.Struct):
    prompt_token_ids: list[int]
    max_tokens: int
    ignore_eos: bool | None = False


def decode_reference(model: ModelOption = None) -> None:
    """Decode greedily on this machine.

    Reads lines of {"prompt_token_ids", "max_tokens", "ignore_eos"} from standard input until it ends,
    and writes lines of {"token_ids", "state_digests"} in the same order.
    """
    from orbitmesh.model.checkpoint import load_checkpoint
    from orbitmesh.model.reference import decode_requests, validate_request

    checkpoint = load_checkpoint(model)
    requests = []
    for line_number, line in enumerate(sys.stdin.buffer, start=1):
        if line.isspace():
            continue
        try:
            request = msgspec.json.decode(line, type=RequestLine)
            validate_request(checkpoint.config, request.prompt_token_ids, request.max_tokens)
        except (msgspec.DecodeError, UsageError) as error:
            raise UsageError(f"line {line_number} of standard input: {error}") from error
        requests.append((request.prompt_token_ids, request.max_tokens, bool(request.ignore_eos)))
    for reply in decode_requests(checkpoint, requests):
        typer.echo(json.dumps(reply._asdict()))


def register_commands(app: typer.Typer) -> None:
    app.command("reference")(decode_reference)
