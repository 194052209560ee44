"""The lines of input and result files. This touches no station state, and can run in a worker thread."""

import codecs
import io
import json
import re
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec

from orbitmesh.api.batch import limits
from orbitmesh.api.batch.records import TokenCounts
from orbitmesh.api.errors import ApiError
from orbitmesh.api.limits import MAX_BODY_BYTES
from orbitmesh.api.openai.formatting import Endpoint

ENDPOINT_BY_URL: dict[str, Endpoint] = {
    "/v1/chat/completions": "chat",
    "/v1/completions": "completions",
    "/v1/responses": "responses",
}
_IGNORED_FIELDS = ("stream", "stream_options", "background")
"""They describe a connection, and cannot change a reply."""
_LEADING_CUSTOM_ID = re.compile(rb'\s*\{\s*"custom_id"\s*:\s*"(?:[^"\\]|\\.)*+"')
_UNICODE_LINE_BREAKS = "\x85\u2028\u2029"
"""JSON allows them in a string, but str.splitlines, which clients use, splits at them."""


class LineSplitter:
    """Splits at LF, CRLF and CR, and drops blank lines. Concatenated files have a BOM on a later line."""

    def __init__(self) -> None:
        self._decoder = io.IncrementalNewlineDecoder(
            codecs.getincrementaldecoder("utf-8")("surrogateescape"), translate=True
        )
        self._partial_line = ""
        self._next_number = 1

    def split_lines(self, data: bytes, is_last: bool) -> list[tuple[int, bytes]]:
        """Return the lines that data completes, each with its number. One that is too long may be cut."""
        lines = (self._partial_line + self._decoder.decode(data, is_last)).split("\n")
        if not is_last:
            self._partial_line = lines.pop()[: MAX_BODY_BYTES + 1]
        first_number, self._next_number = self._next_number, self._next_number + len(lines)
        return [
            (number, line.removeprefix("\ufeff").encode(errors="surrogateescape"))
            for number, line in enumerate(lines, first_number)
            if line.removeprefix("\ufeff").strip() or len(line) > MAX_BODY_BYTES
        ]


class InputLine(NamedTuple):
    number: int
    custom_id: str | None
    body: bytes | ApiError


class _Envelope(msgspec.Struct):
    custom_id: Any = None
    method: Any = None
    url: Any = None
    body: msgspec.Raw = msgspec.Raw(b"null")


class InputParser:
    """Parses one input file from its start."""

    def __init__(self, url: str) -> None:
        self._url = url
        self._splitter = LineSplitter()
        self._line_numbers: dict[str, int] = {}
        """By custom_id."""

    def parse_lines(self, data: bytes, is_last: bool) -> list[InputLine]:
        return [self._parse_line(*line) for line in self._splitter.split_lines(data, is_last)]

    def _parse_line(self, number: int, text: bytes) -> InputLine:
        custom_id = None
        try:
            envelope = _decode_envelope(text)
            custom_id = _validate_custom_id(envelope.custom_id)
            if (first_number := self._line_numbers.setdefault(custom_id, number)) != number:
                message = f"custom_id repeats that of line {first_number}; give each line its own."
                raise ApiError("invalid_value", message, "custom_id")
            return InputLine(number, custom_id, self._get_body(envelope))
        except ApiError as error:
            return InputLine(number, custom_id or _recover_custom_id(text), error.with_traceback(None))

    def _get_body(self, envelope: _Envelope) -> bytes:
        for name, value, expected in (("method", envelope.method, "POST"), ("url", envelope.url, self._url)):
            if value not in (None, expected):
                message = f"{name} is {value!r:.100}, and this batch needs {expected!r}."
                raise ApiError("invalid_value", message, name)
        try:
            fields = msgspec.json.decode(envelope.body, type=dict[str, msgspec.Raw])
        except msgspec.DecodeError:
            message = "body is missing or not an object; put the request's fields in it."
            raise ApiError("invalid_value", message, "body") from None
        return msgspec.json.encode(
            {name: value for name, value in fields.items() if name not in _IGNORED_FIELDS}
        )


def _decode_envelope(text: bytes) -> _Envelope:
    if len(text) > MAX_BODY_BYTES:
        raise ApiError("body_too_large", f"The line exceeds the limit of {MAX_BODY_BYTES} bytes.")
    try:
        return msgspec.json.decode(text.decode(), type=_Envelope)
    except UnicodeDecodeError as error:
        raise ApiError(
            "invalid_json", f"Byte {error.start + 1} is not UTF-8; save the file as UTF-8."
        ) from None
    except (msgspec.DecodeError, RecursionError) as error:
        message = f"The line is not a JSON object ({error}); put one request on each line."
        raise ApiError("invalid_json", message) from None


def _validate_custom_id(custom_id: Any) -> str:
    if not (isinstance(custom_id, str) and 0 < len(custom_id) <= limits.MAX_NAME_LENGTH):
        message = (
            f"custom_id is {custom_id!r:.100}; use a string of 1 to {limits.MAX_NAME_LENGTH} characters."
        )
        raise ApiError("invalid_value", message, "custom_id")
    return custom_id


def _recover_custom_id(text: bytes) -> str | None:
    """Read a line that is cut after a leading custom_id, or that has Python's NaN or a lone surrogate."""
    match = _LEADING_CUSTOM_ID.match(text)
    with suppress(ApiError, ValueError, RecursionError):
        if isinstance(fields := json.loads(match[0] + b"}" if match else text), dict):
            custom_id = _validate_custom_id(fields.get("custom_id"))
            custom_id.encode()  # Raises for a lone surrogate.
            return custom_id
    return None


class LineResult(NamedTuple):
    number: int
    text: bytes
    usage: TokenCounts | None
    """None for a line of the error file."""


class _Reply(msgspec.Struct):
    id: str
    usage: dict[str, Any]


def create_success(batch_id: str, line: InputLine, body: bytes) -> LineResult:
    reply = msgspec.json.decode(body, type=_Reply)
    usage = reply.usage
    input_name, output_name = ("input", "output") if "input_tokens" in usage else ("prompt", "completion")
    counts = TokenCounts(
        usage[f"{input_name}_tokens"],
        usage[f"{input_name}_tokens_details"]["cached_tokens"],
        usage[f"{output_name}_tokens"],
        usage.get(f"{output_name}_tokens_details", {}).get("reasoning_tokens", 0),
    )
    response = {"status_code": 200, "request_id": reply.id, "body": msgspec.Raw(body)}
    return LineResult(line.number, _encode_result(batch_id, line, response, None), counts)


def create_failure(batch_id: str, line: InputLine, error: ApiError) -> LineResult:
    """The line's response is that of the same request over HTTP."""
    response = {"status_code": error.status, "request_id": None, "body": error.create_body()}
    fields = {
        "code": error.code,
        "message": f"Line {line.number}: {error}",
        "param": error.parameter,
        "line": line.number,
    }
    return LineResult(line.number, _encode_result(batch_id, line, response, fields), None)


def _encode_result(
    batch_id: str, line: InputLine, response: dict[str, Any], error: dict[str, Any] | None
) -> bytes:
    result_id = f"batch_req_{batch_id.removeprefix('batch_')}_{line.number}"
    fields = {"id": result_id, "custom_id": line.custom_id, "response": response, "error": error}
    text = msgspec.json.encode(fields)
    for character in _UNICODE_LINE_BREAKS:
        text = text.replace(character.encode(), b"\\u%04x" % ord(character))
    return text + b"\n"
