"""service_tier on the three generation endpoints."""

import httpx
import openai
import pytest

from orbitmesh.api.http.authentication import compute_scope
from orbitmesh.protocol.accounts import Account
from tests.support.api_requests import MESSAGES
from tests.support.cluster import start_cluster
from tests.support.fake_station import serve_fake_station

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

TIERS = ("priority", "default", "flex")


def create_client(url, api_key="unused"):
    return openai.OpenAI(base_url=f"{url}/v1", api_key=api_key, max_retries=0)


def collect_echoed_tiers(client, service_tier):
    """Send six requests of 2 tokens, and return the tiers in their replies, chunks and replays."""
    options = {"model": "any", "service_tier": service_tier, "extra_body": {"ignore_eos": True}}
    chat = {"messages": MESSAGES, "max_tokens": 2, **options}
    response = {"input": "Hello", "max_output_tokens": 2, **options}
    text = {"model": "any", "prompt": "Hello", "max_tokens": 2}
    text["extra_body"] = {"service_tier": service_tier, "ignore_eos": True}
    chat_reply, response_reply = client.chat.completions.create(**chat), client.responses.create(**response)
    events = [
        *client.responses.create(**response, stream=True),
        *client.responses.retrieve(response_reply.id, stream=True),
    ]
    payloads = [
        chat_reply,
        client.chat.completions.retrieve(chat_reply.id),
        *client.chat.completions.create(**chat, stream=True, stream_options={"include_usage": True}),
        client.completions.create(**text),
        *client.completions.create(**text, stream=True),
        response_reply,
        client.responses.retrieve(response_reply.id),
        *(event.response for event in events if hasattr(event, "response")),
    ]
    return {payload.service_tier for payload in payloads}


@pytest.mark.parametrize(
    ("requested", "expected"),
    [(None, "default"), ("auto", "default"), ("scale", "default"), ("fast", "priority"), ("flex", "flex")],
)
def test_tier_reaches_the_generation_and_is_echoed(station, requested, expected):
    assert collect_echoed_tiers(create_client(station.url), requested) == {expected}
    assert station.get_last_request().service_tier == expected


def test_unknown_tier_is_a_400(station):
    with pytest.raises(openai.BadRequestError) as refusal:
        collect_echoed_tiers(create_client(station.url), "urgent")
    assert refusal.value.param == "service_tier"


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("chat/completions", {"messages": MESSAGES, "max_tokens": 2}),
        ("completions", {"prompt": "Hello", "max_tokens": 2}),
        ("responses", {"input": "Hello", "max_output_tokens": 2}),
    ],
)
def test_priority_needs_allow_priority(tiny_model, path, body):
    with serve_fake_station(tiny_model, ["key"]) as station:

        def send_request(service_tier):
            fields = body | {"service_tier": service_tier}
            return httpx.post(
                f"{station.url}/v1/{path}", json=fields, headers={"Authorization": "Bearer key"}
            )

        refusal = send_request("priority")
        assert (refusal.status_code, refusal.json()["error"]["param"]) == (403, "service_tier")
        assert send_request("flex").status_code == 200
        station.accounts.accounts[compute_scope(b"key")] = Account("key", allow_priority=True)
        assert send_request("priority").json()["service_tier"] == "priority"


@pytest.mark.parametrize("layout", ["lanes", "bands"])
def test_openai_client_uses_all_tiers_on_a_real_cluster(tmp_path, tiny_model_directory, layout):
    key_path = tmp_path / "keys.toml"
    key_path.write_text('keys = [{name = "a", key = "a", allow_priority = true}, {name = "b", key = "b"}]')
    arguments = ("--set", f"service.layout={layout}", "--api-keys", str(key_path))
    with start_cluster(tmp_path, tiny_model_directory, *arguments) as cluster:
        client = create_client(cluster.station_urls[0], "a").with_options(max_retries=3)
        for tier in TIERS:
            assert collect_echoed_tiers(client, tier) == {tier}
        with pytest.raises(openai.PermissionDeniedError):
            collect_echoed_tiers(create_client(cluster.station_urls[1], "b"), "priority")
        report = httpx.get(f"{cluster.admin_url}/usage", timeout=60).json()
    counts = {row["service_tier"]: (row["requests"], row["completion_tokens"]) for row in report["tiers"]}
    assert counts == dict.fromkeys(TIERS, (6, 12))
    assert [(row["name"], row["requests"]) for row in report["keys"]] == [("a", 18)]
