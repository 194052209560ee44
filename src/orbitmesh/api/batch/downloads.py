"""The response of GET /v1/files/{id}/content."""

from collections.abc import AsyncIterator
from contextlib import aclosing

from fastapi import Response
from fastapi.responses import StreamingResponse
from starlette.types import Receive, Scope, Send

from orbitmesh.api.batch.files import FileStore
from orbitmesh.api.batch.pipelining import PIPELINE_DEPTH
from orbitmesh.api.batch.records import PAGE_BYTES, FileRecord
from orbitmesh.api.http.responses import ResponseContext
from orbitmesh.protocol.http_codes import FILE_CONTENT_TYPE


class ContentResponse(Response):
    """An error after the first page closes the connection, which Content-Length reveals to the client."""

    def __init__(self, context: ResponseContext, files: FileStore, file: FileRecord) -> None:
        super().__init__()
        self._buffers = context.buffers
        self._files = files
        self._file = file

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        file = self._file
        headers = {"Content-Length": str(file.byte_count), "X-Content-Type-Options": "nosniff"}
        with self._buffers.reserve_amount(file.scope, min(file.byte_count, PIPELINE_DEPTH * PAGE_BYTES)):
            async with aclosing(self._files.content.iterate_content(file)) as pages:
                body = _prepend_page(await anext(pages), pages)
                await StreamingResponse(body, media_type=FILE_CONTENT_TYPE, headers=headers)(
                    scope, receive, send
                )


async def _prepend_page(first_page: bytes, pages: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    yield first_page
    async for page in pages:
        yield page
