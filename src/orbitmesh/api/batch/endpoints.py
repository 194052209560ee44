"""The request handlers of /v1/files and /v1/batches."""

from collections.abc import Iterator
from typing import Annotated, Any, Literal

import msgspec
from fastapi import FastAPI, Query, Request, Response
from fastapi.responses import JSONResponse

from orbitmesh.api.batch.batches import BatchBody, BatchStore
from orbitmesh.api.batch.downloads import ContentResponse
from orbitmesh.api.batch.files import FileStore
from orbitmesh.api.batch.line_generator import LineGenerator
from orbitmesh.api.batch.objects import format_batch, format_file, format_list, iterate_file_page
from orbitmesh.api.batch.record_store import RecordStore
from orbitmesh.api.batch.records import FileRecord, Lease, create_id
from orbitmesh.api.batch.run import BatchServices
from orbitmesh.api.batch.runner import BatchRunner
from orbitmesh.api.batch.uploads import receive_upload
from orbitmesh.api.endpoints import Endpoints, get_origin
from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.authentication import authenticate_request
from orbitmesh.api.http.bodies import convert_fields, decode_fields
from orbitmesh.api.http.responses import BufferedResponse
from orbitmesh.api.station_interface import StationInterface
from orbitmesh.station.streams.replay import MODELS_UNKNOWN

Cursor = Annotated[str, Query(max_length=64)]


class BatchEndpoints:
    def __init__(self, station: StationInterface, endpoints: Endpoints) -> None:
        self._station = station
        self._endpoints = endpoints
        self._context = context = endpoints.context
        self._store = RecordStore(station, context.enter_node)
        self._files = FileStore(self._store)
        self._batches = BatchStore(self._store, self._files)
        generator = LineGenerator(context, station.streams, endpoints.parse_generation)
        self.runner = BatchRunner(
            BatchServices(
                context, self._store, self._files, self._batches, generator, self._can_run, self._is_permitted
            ),
            len(station.context.nodes.stations),
        )

    def add_routes(self, app: FastAPI) -> None:
        app.post("/v1/files")(self.create_file)
        app.get("/v1/files")(self.list_files)
        app.get("/v1/files/{file_id}")(self.get_file)
        app.delete("/v1/files/{file_id}")(self.delete_file)
        app.get("/v1/files/{file_id}/content")(self.get_content)
        app.post("/v1/batches")(self.create_batch)
        app.get("/v1/batches")(self.list_batches)
        app.get("/v1/batches/{batch_id}")(self.get_batch)
        app.post("/v1/batches/{batch_id}/cancel")(self.cancel_batch)

    async def create_file(self, request: Request) -> Response:
        origin = get_origin(request)
        async with receive_upload(request, self._context, origin.scope) as upload:
            line_count, digest = await upload.scan_content(self._context, origin.scope)
            now = self._store.get_time()
            file = FileRecord(
                id=create_id("file-", now),
                scope=origin.scope,
                created_at=int(now),
                retained_until=int(now) + upload.retention_s,
                filename=upload.filename,
                purpose="batch",
                byte_count=upload.byte_count,
                line_count=line_count,
            )
            return JSONResponse(
                format_file(await self._files.create_file(file, origin, digest, upload.content))
            )

    async def list_files(
        self,
        request: Request,
        after: Cursor = "",
        limit: Annotated[int, Query(ge=1, le=10_000)] = 10_000,
        order: Literal["asc", "desc"] = "desc",
        purpose: str = "",
    ) -> Response:
        scope = authenticate_request(request)
        files = [file for file in await self._files.list_files(scope) if purpose in ("", file.purpose)]
        created_at = await self._batches.find_publication_time(scope, after) if after else None
        return await self._create_list_response(
            scope, iterate_file_page(files, order, after, created_at), limit
        )

    async def get_file(self, request: Request, file_id: str) -> Response:
        return JSONResponse(format_file(await self._files.get_file(authenticate_request(request), file_id)))

    async def delete_file(self, request: Request, file_id: str) -> Response:
        await self._files.delete_file(await self._files.get_file(authenticate_request(request), file_id))
        return JSONResponse({"id": file_id, "object": "file", "deleted": True})

    async def get_content(self, request: Request, file_id: str) -> Response:
        file = await self._files.get_file(authenticate_request(request), file_id)
        return ContentResponse(self._context, self._files, file)

    async def create_batch(self, request: Request) -> Response:
        origin = get_origin(request)
        async with self._endpoints.receive_body(request) as (data, deadline):
            body = await self._context.worker.run_function(
                origin.scope, lambda: convert_fields(decode_fields(data), BatchBody), deadline=deadline
            )
        if not self._station.models.is_loaded:
            raise ApiError(MODELS_UNKNOWN.code, MODELS_UNKNOWN.message)
        batch = await self._batches.create_batch(body, origin, self._station.models.list_names())
        self.runner.is_poll_due.set()
        return JSONResponse(format_batch(batch))

    async def list_batches(
        self, request: Request, after: Cursor = "", limit: Annotated[int, Query(ge=1, le=100)] = 20
    ) -> Response:
        scope = authenticate_request(request)
        batches = await self._batches.list_batches(scope, after, limit + 1)
        return await self._create_list_response(scope, map(format_batch, batches), limit)

    async def get_batch(self, request: Request, batch_id: str) -> Response:
        return JSONResponse(
            format_batch(await self._batches.get_batch(authenticate_request(request), batch_id))
        )

    async def cancel_batch(self, request: Request, batch_id: str) -> Response:
        batch = await self._batches.stop_batch(authenticate_request(request), batch_id, "cancelled")
        self.runner.is_poll_due.set()
        return JSONResponse(format_batch(batch))

    async def _create_list_response(
        self, scope: str, objects: Iterator[dict[str, Any]], limit: int
    ) -> Response:
        body = await self._context.worker.run_function(
            scope, lambda: msgspec.json.encode(format_list(list(objects), limit))
        )
        return BufferedResponse(self._context, scope, body)

    def _can_run(self, lease: Lease) -> bool:
        """A stopped batch needs only the store."""
        return lease.is_stopped or (
            self._is_permitted(lease)
            and self._context.enter_node(self._station.find_unavailable_reason) is None
        )

    def _is_permitted(self, lease: Lease) -> bool:
        return lease.is_stopped or self._station.accounts.find_account(lease.scope) is not None
