"""The admin API's /prefixes: adds, lists and removes public prefixes."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Annotated, Any

import msgspec
from fastapi import APIRouter, HTTPException, Request

from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.bodies import convert_fields, decode_fields, read_body
from orbitmesh.api.openai.schemas import Messages, Tools
from orbitmesh.protocol.public_prefixes import PublicPrefix, decode_prefixes
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.runtime.common.public_prefixes import (
    READ_PREFIXES,
    StationStates,
    create_addition,
    create_removal,
    describe_prefixes,
    merge_states,
)
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.store.interface import StoreClient, StoreUnavailableError
from orbitmesh.store.retries import retry_store_call

POLL_INTERVAL_S = 0.25
REMOVAL_TIMEOUT_S = 30.0


class PrefixRequest(msgspec.Struct, forbid_unknown_fields=True):
    """The body of POST /prefixes."""

    messages: Messages
    tools: Tools = []
    timeout_s: Annotated[float, msgspec.Meta(ge=0, le=86_400)] = 600.0


async def _read_request(request: Request) -> tuple[PublicPrefix, float]:
    """Return the prefix and the timeout."""
    try:
        fields = decode_fields(await read_body(request))
        body = convert_fields(fields, PrefixRequest)
    except ApiError as error:
        raise HTTPException(error.status, str(error)) from error
    # As in a chat request, the template gets the tools as the client wrote them.
    messages = [message.create_template_input() for message in body.messages]
    return PublicPrefix(messages, fields.get("tools", [])), body.timeout_s


async def _execute_transaction(store: StoreClient, transaction: Transaction) -> TransactionResult:
    return (await retry_store_call(lambda: store.execute([transaction])))[0]


async def _read_values(store: StoreClient) -> dict[str, bytes]:
    return (await _execute_transaction(store, READ_PREFIXES)).values


async def _wait_until(is_done: Callable[[], bool], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not is_done() and time.monotonic() < deadline:
        await asyncio.sleep(POLL_INTERVAL_S)
    return is_done()


def create_prefix_router(cluster: Cluster) -> APIRouter:
    router, context = APIRouter(prefix="/prefixes"), cluster.deployment.context
    addition_lock = asyncio.Lock()  # Each lost race would encode all prefixes again.

    @asynccontextmanager
    async def open_store() -> AsyncIterator[StoreClient]:
        store = cluster.create_store_client()
        try:
            yield store
        except StoreUnavailableError as error:
            raise HTTPException(503, f"the store is unavailable: {error}") from error
        finally:
            await store.close()

    def list_station_states() -> list[StationStates]:
        """Omits the stations that cannot serve now."""
        statuses = cluster.get_node_statuses()
        stations = (statuses[node] for node in context.nodes.stations)
        return [
            status.report.details.get("public_prefixes", {})
            for status in stations
            if status.state == "running" and status.is_ready
        ]

    async def list_descriptions() -> list[dict[str, Any]]:
        async with open_store() as store:
            values = await _read_values(store)
        return await asyncio.to_thread(describe_prefixes, values, context, list_station_states())

    @router.get("")
    async def list_prefixes() -> Any:
        return {"prefixes": await list_descriptions()}

    @router.post("")
    async def add_prefix(request: Request) -> Any:
        prefix, timeout_s = await _read_request(request)
        prefix_id, is_known = prefix.compute_id(), False
        async with addition_lock, open_store() as store:
            while True:
                addition = await asyncio.to_thread(
                    create_addition, await _read_values(store), prefix, context
                )
                if not addition.writes or (await _execute_transaction(store, addition)).succeeded:
                    break

        def is_settled() -> bool:
            """A prefix that the stations had, and have no more, was removed."""
            nonlocal is_known
            stations = list_station_states()
            was_known, is_known = is_known, not stations or any(prefix_id in states for states in stations)
            return merge_states(prefix_id, stations)[0] == "cached" or (was_known and not is_known)

        deadline = time.monotonic() + timeout_s
        while True:
            await _wait_until(is_settled, deadline - time.monotonic())
            description = next((item for item in await list_descriptions() if item["id"] == prefix_id), None)
            if description is None:
                raise HTTPException(409, f"another request has removed the prefix {prefix_id}")
            if description["state"] == "cached":
                return description
            if time.monotonic() >= deadline:
                reason = f" (last error: {description['error']})" if description["error"] else ""
                message = f"the prefix {prefix_id} is saved, and not yet cached after {timeout_s:g} s{reason}"
                raise HTTPException(504, f"{message}; `orbitmesh prefix list` shows its state")

    @router.delete("/{prefix_id:path}")
    async def remove_prefix(prefix_id: str) -> Any:
        async with open_store() as store:
            if prefix_id not in decode_prefixes(values := await _read_values(store)):
                raise HTTPException(
                    404, f"no public prefix has the id {prefix_id!r:.80}; `orbitmesh prefix list` has the ids"
                )
            while prefix_id in decode_prefixes(values):
                await _execute_transaction(store, create_removal(values, prefix_id))
                values = await _read_values(store)
        if not await _wait_until(
            lambda: all(prefix_id not in states for states in list_station_states()), REMOVAL_TIMEOUT_S
        ):
            raise HTTPException(
                504, f"the prefix {prefix_id} is removed, but a station has not read that yet"
            )
        return {"id": prefix_id, "deleted": True}

    return router
