"""Requests of browser applications."""

import httpx
import pytest

from tests.support.api_requests import CHAT_PATH, create_body
from tests.support.fake_station import serve_fake_station

ORIGIN = "https://app.example"


@pytest.mark.parametrize("allowed_origins", [[], ["https://other.example"], [ORIGIN]])
def test_only_an_allowed_origin_may_read_responses(tiny_model, allowed_origins):
    headers = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "authorization"}
    with (
        serve_fake_station(tiny_model, ["key"], allowed_origins) as station,
        httpx.Client(base_url=station.url, headers={"Origin": ORIGIN}) as client,
    ):
        preflight, refusal = client.options(CHAT_PATH, headers=headers), client.get("/v1/models")
        stream = client.post(
            CHAT_PATH, json=create_body(stream=True), headers={"Authorization": "Bearer key"}
        )
    assert preflight.is_success == (ORIGIN in allowed_origins)
    for response in (preflight, refusal, stream):
        assert ("Access-Control-Allow-Origin" in response.headers) == (ORIGIN in allowed_origins)
