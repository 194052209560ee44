"""The dashboard's page, static files and data endpoints."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from fastapi import APIRouter, HTTPException, Response
from fastapi.responses import FileResponse

from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.scenario.settings import Scenario

STATIC_DIRECTORY = Path(__file__).parent / "static"
STATIC_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}


def create_dashboard_router(
    scenario: Scenario,
    contact_plan: ContactPlan,
    get_status: Callable[[], dict[str, Any]],
    get_plans: Callable[[], list[dict[str, Any]]],
    api_key: str | None,
) -> APIRouter:
    router = APIRouter(include_in_schema=False)
    static_files = {path.name: path for path in STATIC_DIRECTORY.iterdir()}

    @router.get("/dashboard/static/{name}")
    async def get_static_file(name: str) -> Response:
        if name not in static_files:
            raise HTTPException(404, f"The dashboard has no file named {name!r}.")
        return FileResponse(static_files[name], headers=STATIC_HEADERS)

    @router.get("/")
    async def get_page() -> Response:
        return await get_static_file("index.html")

    return router
