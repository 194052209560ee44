"""The admin API, which the launcher serves on loopback. It is never on a token's path."""

import asyncio
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import date
from typing import Any, TypeVar

import msgspec
from fastapi import Depends, FastAPI, HTTPException, Request, Response
from fastapi.responses import JSONResponse
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, generate_latest
from pydantic import BaseModel, ValidationError
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from orbitmesh.api.errors import ApiError
from orbitmesh.api.http.bodies import read_body
from orbitmesh.api.http.embedded_server import serve_app
from orbitmesh.dashboard.routes import create_dashboard_router
from orbitmesh.dashboard.traffic import WINDOW_S
from orbitmesh.emulation.faults import Fault, FaultSelection
from orbitmesh.errors import UsageError
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.runtime.host.shared_timelines import TIMELINES_PER_STATION
from orbitmesh.runtime.launcher.admin.cluster_metrics import ClusterCollector
from orbitmesh.runtime.launcher.admin.drains import DrainRequest, Drains
from orbitmesh.runtime.launcher.admin.explanation import explain_stream, parse_id_prefix
from orbitmesh.runtime.launcher.admin.fleet import FleetChanges, FleetRequest
from orbitmesh.runtime.launcher.admin.public_prefixes import create_prefix_router
from orbitmesh.runtime.launcher.admin.service_report import measure_service
from orbitmesh.runtime.launcher.admin.usage_report import create_usage_report
from orbitmesh.runtime.launcher.cluster import Cluster
from orbitmesh.runtime.launcher.host_rollouts import DeploymentRequest, HostRollouts
from orbitmesh.store.interface import StoreUnavailableError
from orbitmesh.validation import describe_validation_error

LOOPBACK_HOST_NAMES = ("127.0.0.1", "localhost", "[::1]")
MAX_CONNECTION_COUNT = 256
METRICS_LATENESS_WINDOW_S = 60.0
STOP_MESSAGE = (
    "the launcher is stopping; a change that it has already saved continues, so repeat the request at "
    "another host or after the restart"
)
Model = TypeVar("Model", bound=BaseModel)


async def check_request_origin(request: Request) -> None:
    """Refuse requests that a page of another site makes through the operator's browser."""
    host = request.headers.get("host", "")
    if host not in LOOPBACK_HOST_NAMES and host.rpartition(":")[0] not in LOOPBACK_HOST_NAMES:
        raise HTTPException(403, f"Host is {host!r}; use 127.0.0.1 or localhost")
    origin = request.headers.get("origin", f"http://{host}")
    is_foreign_fetch = (
        request.headers.get("sec-fetch-site") in ("cross-site", "same-site")
        and request.headers.get("sec-fetch-mode") != "navigate"
    )
    if origin != f"http://{host}" or is_foreign_fetch:
        raise HTTPException(403, f"cross-origin requests are refused; send them from http://{host}")


async def read_model(request: Request, model: type[Model]) -> Model:
    try:
        return model.model_validate_json(await read_body(request) or b"{}")
    except ApiError as error:
        raise HTTPException(error.status, str(error)) from error
    except ValidationError as error:
        raise HTTPException(400, describe_validation_error(error, model)) from error


@contextmanager
def convert_store_errors() -> Iterator[None]:
    """For a request that writes a record, and then waits for its effect."""
    try:
        yield
    except StoreUnavailableError as error:
        raise HTTPException(503, f"the store is unavailable: {error}") from error
    except TimeoutError as error:
        raise HTTPException(504, str(error)) from error


class StopErrorMiddleware:
    """Answers a request that the launcher's stop cancels with a 503, where uvicorn would send a plain 500."""

    def __init__(self, app: ASGIApp) -> None:
        self._app = app

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        has_responded = False

        async def send_message(message: Message) -> None:
            nonlocal has_responded
            has_responded = True
            await send(message)

        try:
            await self._app(scope, receive, send_message)
        except asyncio.CancelledError:
            if not has_responded:
                response = JSONResponse({"detail": STOP_MESSAGE}, 503, {"Connection": "close"})
                await response(scope, receive, send)
            raise


def create_json_response(body: Any) -> Response:
    return Response(msgspec.json.encode(body), media_type="application/json")


def create_admin_app(
    cluster: Cluster, drains: Drains, fleet: FleetChanges, rollouts: HostRollouts, api_key: str | None
) -> FastAPI:
    app = FastAPI(openapi_url=None, dependencies=[Depends(check_request_origin)])
    app.add_middleware(StopErrorMiddleware)
    scenario = cluster.deployment.scenario

    @app.get("/status")
    async def get_status(
        memory: bool = False,
        service: bool = False,
        summary: bool = False,
        lateness_since: float | None = None,
    ) -> Response:
        status = cluster.get_status(lateness_since, summary)
        if service:
            status |= await measure_service(cluster, status)
        if memory:
            status["memory_pss_bytes"] = await asyncio.to_thread(cluster.local_host.measure_memory)
        return create_json_response(status)

    @app.get("/streams/{stream_id:path}")
    async def get_stream(stream_id: str) -> Response:
        entries, unreachable_hosts = await cluster.exchange.collect_timelines(parse_id_prefix(stream_id))
        if not entries:
            raise HTTPException(
                404,
                f"stream {stream_id} is not among the last {TIMELINES_PER_STATION} of any reachable station",
            )
        nodes = cluster.deployment.context.nodes
        explanation = explain_stream(entries, nodes, cluster.get_node_statuses(), cluster.get_time())
        return create_json_response(explanation | {"unreachable_hosts": unreachable_hosts})

    @app.get("/metrics")
    async def get_metrics(summary: bool = False) -> Response:
        status = cluster.get_status(cluster.get_time() - METRICS_LATENESS_WINDOW_S, summary)
        # The series of 10,000 satellites would keep the event loop from the other hosts' polls.
        body = await asyncio.to_thread(generate_latest, ClusterCollector(status, summary))
        return Response(body, media_type=CONTENT_TYPE_PLAIN_0_0_4)

    @app.get("/scenario")
    async def get_scenario() -> Response:
        return create_json_response(scenario.model_dump(mode="json"))

    @app.get("/plans")
    async def get_plans() -> Response:
        return Response(cluster.plans.encode_plans(), media_type="application/json")

    @app.get("/usage")
    async def get_usage(since: date = date.min, until: date = date.max) -> Response:
        if since > until:
            raise HTTPException(400, f"since={since} is after until={until}; give the earlier day as since")
        store = cluster.create_store_client()
        try:
            return create_json_response(await create_usage_report(store, since, until))
        except (StoreUnavailableError, DamagedValueError) as error:
            raise HTTPException(503, f"cannot read the usage: {error}") from error
        finally:
            await store.close()

    @app.post("/faults")
    async def post_fault(request: Request) -> Response:
        return create_json_response(cluster.inject_fault(await read_model(request, Fault)))

    @app.delete("/faults")
    async def delete_faults(request: Request) -> Response:
        if request.query_params:
            raise UsageError(f"the query {request.url.query!r:.80} selects nothing; send a JSON body")
        return create_json_response(
            {"cleared": cluster.clear_faults(await read_model(request, FaultSelection))}
        )

    @app.api_route("/drains", methods=["GET", "POST", "DELETE"])
    async def handle_drains(request: Request) -> Response:
        if request.query_params:
            raise UsageError(f"the query {request.url.query!r:.80} selects nothing; send a JSON body")
        with convert_store_errors():
            if request.method != "GET":
                change_drains = drains.drain_nodes if request.method == "POST" else drains.restore_nodes
                await change_drains(await read_model(request, DrainRequest))
            return create_json_response({"nodes": await drains.list_names()})

    @app.api_route("/fleet", methods=["GET", "POST"])
    async def handle_fleet(request: Request) -> Response:
        with convert_store_errors():
            if request.method == "POST":
                await fleet.change_fleet(await read_model(request, FleetRequest))
            return create_json_response(await fleet.describe_fleet())

    @app.api_route("/deployments", methods=["GET", "POST", "DELETE"])
    async def handle_deployments(request: Request) -> Response:
        try:
            if request.method == "POST":
                await rollouts.deploy_model(await read_model(request, DeploymentRequest))
            elif request.method == "DELETE":
                await rollouts.cancel_rollout()
        except StoreUnavailableError as error:
            raise HTTPException(503, f"the store is unavailable: {error}") from error
        return create_json_response(cluster.get_status(is_summary=True)["deployment"])

    @app.exception_handler(UsageError)
    async def handle_usage_error(_request: Request, error: UsageError) -> Response:
        return JSONResponse({"detail": str(error)}, 400)

    def get_recent_status() -> dict[str, Any]:
        return cluster.get_status(
            max(cluster.get_time() - WINDOW_S, cluster.ready_time or 0), is_summary=True
        )

    app.include_router(create_prefix_router(cluster))
    contact_plan = cluster.deployment.context.contact_plan
    app.include_router(
        create_dashboard_router(
            scenario, contact_plan, get_recent_status, cluster.plans.get_current_plans, api_key
        )
    )
    return app


async def serve_admin_api(
    cluster: Cluster,
    drains: Drains,
    fleet: FleetChanges,
    rollouts: HostRollouts,
    listening_socket: socket.socket,
    api_key: str | None,
) -> None:
    """Serve until canceled."""
    await serve_app(
        create_admin_app(cluster, drains, fleet, rollouts, api_key),
        listening_socket,
        limit_concurrency=MAX_CONNECTION_COUNT,
    )
