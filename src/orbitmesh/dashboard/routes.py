"""The dashboard's page, static files and data endpoints."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import msgspec
from fastapi import APIRouter, HTTPException, Response
from fastapi.responses import FileResponse, StreamingResponse

from orbitmesh.dashboard.chat_proxy import ChatRequest, relay_chat
from orbitmesh.dashboard.cluster_view import ClusterView, describe_lanes
from orbitmesh.dashboard.traffic import TrafficWindow, scrape_stations
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.plan import LanePlan
from orbitmesh.scenario.settings import Scenario

STATE_LIFETIME_S = 1.0
LANES_LIFETIME_S = 5.0
STATIC_DIRECTORY = Path(__file__).parent / "static"
STATIC_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}


class CachedResponse:
    """Shares one result among all viewers, so that their number does not change the cluster's load."""

    def __init__(self, create_content: Callable[[], Awaitable[Any]], lifetime_s: float) -> None:
        self._create_content = create_content
        self._lifetime_s = lifetime_s
        self._lock = asyncio.Lock()
        self._body = b""
        self._expiry_time = float("-inf")

    async def get_response(self) -> Response:
        async with self._lock:
            if time.monotonic() >= self._expiry_time:
                self._body = msgspec.json.encode(await self._create_content())
                self._expiry_time = time.monotonic() + self._lifetime_s
        return Response(self._body, media_type="application/json")


def create_dashboard_router(
    scenario: Scenario,
    contact_plan: ContactPlan,
    get_status: Callable[[], dict[str, Any]],
    get_current_plans: Callable[[], list[LanePlan]],
    api_key: str | None,
) -> APIRouter:
    """get_status returns the body of GET /status?summary=true, with the lateness of the last WINDOW_S.

    Both callbacks run on the event loop.
    """
    router = APIRouter(include_in_schema=False)
    static_files = {path.name: path for path in STATIC_DIRECTORY.iterdir()}
    view = ClusterView(scenario, contact_plan)
    traffic_window = TrafficWindow()

    async def create_state() -> dict[str, Any]:
        status = get_status()
        samples = await scrape_stations(status["station_urls"])
        state = view.describe_state(
            status, get_current_plans(), sum(url in samples for url in status["station_urls"])
        )
        return state | {"traffic": traffic_window.add_samples(status["time"], samples)}

    async def create_lanes() -> list[dict[str, Any]]:
        return describe_lanes(get_current_plans())

    router.get("/dashboard/layout")(view.describe_layout)
    router.get("/dashboard/state")(CachedResponse(create_state, STATE_LIFETIME_S).get_response)
    router.get("/dashboard/lanes")(CachedResponse(create_lanes, LANES_LIFETIME_S).get_response)

    @router.post("/dashboard/chat")
    async def stream_chat(chat: ChatRequest) -> Response:
        station_urls = get_status()["station_urls"]
        if chat.station >= len(station_urls):
            raise HTTPException(
                400, f"station={chat.station} does not exist; use 0 to {len(station_urls) - 1}."
            )
        events = relay_chat(station_urls, chat, api_key, scenario.emulation.time_scale)
        return StreamingResponse(events, media_type="text/event-stream")

    @router.get("/dashboard/static/{name}")
    async def get_static_file(name: str) -> Response:
        if name not in static_files:
            raise HTTPException(404, f"The dashboard has no file named {name!r}.")
        return FileResponse(static_files[name], headers=STATIC_HEADERS)

    @router.get("/")
    async def get_page() -> Response:
        return await get_static_file("index.html")

    return router
