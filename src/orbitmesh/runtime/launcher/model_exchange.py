"""A host that cannot load a deployed model from its source copies it from another host."""

import asyncio
import logging

import aiohttp
import msgspec
from aiohttp import web

from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import Layout
from orbitmesh.runtime.host.model_files import ModelFiles
from orbitmesh.runtime.host.signed_requests import create_signed_route, send_signed_request

logger = logging.getLogger(__name__)

MODEL_PATH = "/v1/model"
CHUNK_BYTES = 2**20
CHUNK_TIMEOUT_S = 10.0


class ModelExchange:
    def __init__(self, files: ModelFiles, layout: Layout) -> None:
        self._files = files
        self._layout = layout

    def create_route(self, cluster_key: bytes) -> web.RouteDef:
        return create_signed_route(cluster_key, MODEL_PATH, self._serve_chunk)

    async def fetch_model(self, model: str) -> bool:
        """Return whether some host had an intact copy, which this host now has too."""
        for host in self._layout.hosts:
            try:
                if host != self._layout.local_host and (chunks := await self._request_chunks(host, model)):
                    await asyncio.to_thread(self._files.add_file, model, chunks)
                    return True
            except (aiohttp.ClientError, OSError, ValueError) as error:
                logger.warning("cannot copy the model from host %s: %r", host.name, error)
        return False

    async def _serve_chunk(self, body: bytes) -> bytes:
        model, index = msgspec.msgpack.decode(body, type=tuple[str, int])
        return self._files.read_range(model, index * CHUNK_BYTES, CHUNK_BYTES)

    async def _request_chunks(self, host: Host, model: str) -> list[bytes]:
        key = self._layout.cluster_key
        assert key is not None
        chunks: list[bytes] = []
        async with aiohttp.ClientSession() as session:
            while True:
                body = msgspec.msgpack.encode((model, len(chunks)))
                async with asyncio.timeout(CHUNK_TIMEOUT_S):
                    chunk = await send_signed_request(session, key, host, MODEL_PATH, body)
                if not chunk:
                    return chunks
                chunks.append(chunk)
