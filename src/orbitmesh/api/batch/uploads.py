"""Receives and checks the form of POST /v1/files."""

import codecs
import hashlib
import re
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

import msgspec
from fastapi import Request
from starlette.datastructures import FormData, UploadFile
from starlette.formparsers import MultiPartException, MultiPartParser

from orbitmesh.api.batch import limits
from orbitmesh.api.batch.batches import ExpiresAfter
from orbitmesh.api.batch.lines import LineSplitter
from orbitmesh.api.batch.records import PAGE_BYTES
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.bodies import get_max_body_size, iterate_body
from orbitmesh.api.http.responses import ResponseContext

MAX_FIELD_BYTES = 1024
MAX_FIELD_COUNT = 16
MAX_FORM_BYTES = limits.MAX_FILE_BYTES + 64 * 1024


class Upload:
    def __init__(self, form: FormData) -> None:
        file = form.get("file")
        if not isinstance(file, UploadFile):
            raise ApiError(
                "invalid_value", "The form has no part named file with a filename; add it.", "file"
            )
        if (purpose := form.get("purpose")) != "batch":
            raise ApiError("unsupported_value", f"purpose is {purpose!r:.100}; use 'batch'.", "purpose")
        self.content = file.file
        self.filename = (file.filename or "")[: limits.MAX_NAME_LENGTH]
        self.byte_count = file.size or 0
        if self.byte_count > limits.MAX_FILE_BYTES:
            message = f"file exceeds the limit of {limits.MAX_FILE_BYTES} bytes; split it."
            raise ApiError("body_too_large", message, "file")
        self.retention_s = _parse_retention(form)

    async def scan_content(self, context: ResponseContext, scope: str) -> tuple[int, str]:
        """Return the number of requests, and a digest of the upload."""
        splitter, line_count = LineSplitter(), 0
        digest = hashlib.sha256(msgspec.msgpack.encode((self.filename, self.retention_s)))
        self.content.seek(0)
        for index, data in enumerate(iter(partial(self.content.read, PAGE_BYTES), b"")):
            if index == 0 and data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
                raise ApiError("invalid_value", "file is encoded in UTF-16; save it as UTF-8.", "file")
            digest.update(data)
            is_last = self.content.tell() == self.byte_count
            line_count += len(await context.worker.run_function(scope, splitter.split_lines, data, is_last))
            if line_count > limits.MAX_LINE_COUNT:
                message = f"file has more than {limits.MAX_LINE_COUNT} lines; split it."
                raise ApiError("invalid_value", message, "file")
        if line_count == 0:
            raise ApiError("invalid_value", "file is empty; put one request on each line.", "file")
        return line_count, digest.hexdigest()


@asynccontextmanager
async def receive_upload(request: Request, context: ResponseContext, scope: str) -> AsyncIterator[Upload]:
    """The content is in a temporary file until the block exits, and counts as buffered bytes of scope."""
    if not request.headers.get("content-type", "").lower().startswith("multipart/form-data"):
        raise ApiError("invalid_value", "Send the file as multipart/form-data.", "Content-Type")
    with context.buffers.reserve_amount(scope, get_max_body_size(request, MAX_FORM_BYTES)):
        parser = MultiPartParser(
            request.headers,
            _iterate_form(request),
            max_files=1,
            max_fields=MAX_FIELD_COUNT,
            max_part_size=MAX_FIELD_BYTES,
        )
        try:
            form = await parser.parse()
        except MultiPartException as error:
            raise ApiError("invalid_value", f"The form is invalid: {error.message}", "file") from None
        try:
            yield Upload(form)
        finally:
            await form.close()


async def _iterate_form(request: Request) -> AsyncGenerator[bytes, None]:
    """Apply the timeout of a request to each page, because a file can take minutes on a slow link."""
    byte_count = 0
    async for data in iterate_body(request, MAX_FORM_BYTES):
        if byte_count % PAGE_BYTES + len(data) >= PAGE_BYTES:
            request.state.restart_read_timeout()
        byte_count += len(data)
        yield data


def _parse_retention(form: FormData) -> int:
    """Clients send expires_after[NAME], expires_after.NAME or JSON. No other spelling gets the default."""
    pairs: list[tuple[str, object]] = []
    try:
        for key, value in form.multi_items():
            if key == "expires_after" and isinstance(value, str):
                pairs += (msgspec.json.decode(value or "null", type=dict[str, object] | None) or {}).items()
            elif re.match("expires.?after", key, re.IGNORECASE):
                match = re.fullmatch(r"expires_after(?:\[(\w+)\]|\.(\w+))", key)
                pairs.append((match[1] or match[2] if match else key, value))
        if len(fields := dict(pairs)) < len(pairs):
            raise msgspec.ValidationError("A field is repeated")
        return msgspec.convert(fields, ExpiresAfter, strict=False).seconds
    except (msgspec.DecodeError, RecursionError) as error:
        reason = str(error).replace("`$.", "`expires_after.")
        message = f"expires_after is invalid ({reason}); send one field named expires_after[seconds]."
        raise ApiError("invalid_value", message, "expires_after") from None
