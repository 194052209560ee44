"""The admin client against a scripted server on loopback."""

import asyncio

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from orbitmesh.bench.clients import admin
from orbitmesh.errors import UsageError


def test_get_is_retried_a_bounded_number_of_times(monkeypatch):
    monkeypatch.setattr(admin, "RETRY_DELAY_S", 0)

    async def get_plans(failure_count):
        statuses = iter([503] * failure_count + [200])

        async def handle_request(_request):
            return web.json_response([1], status=next(statuses))

        async with RawTestServer(handle_request) as server, aiohttp.ClientSession() as session:
            return await admin.AdminClient(session, str(server.make_url(""))).get_with_retries("/plans")

    assert asyncio.run(get_plans(admin.RETRY_COUNT)) == [1]
    with pytest.raises(UsageError, match="503"):
        asyncio.run(get_plans(admin.RETRY_COUNT + 1))
