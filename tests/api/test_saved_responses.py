"""Saved responses can be referred to at any station, until they are deleted."""

import json

import pytest

from tests.station.test_usage import read_usage
from tests.support.api_requests import assert_error
from tests.support.stream_api import serve_stream_cluster

PATH = "/v1/responses"
BODY = {"input": "A private question", "max_output_tokens": 5, "return_token_ids": True}
HEADERS = {"Idempotency-Key": "key"}


@pytest.fixture
def stations(tiny_model):
    with serve_stream_cluster(tiny_model) as stations:
        yield stations


def create_response(station, headers=None, **fields):
    return station.client.post(PATH, json=BODY | fields, headers=headers).raise_for_status().json()


def test_deleted_response_is_gone_by_every_route(stations):
    saved, client = create_response(stations[0], HEADERS), stations[1].client
    path = f"{PATH}/{saved['id']}"
    routes = {
        "read": lambda: client.get(path),
        "resume": lambda: client.get(path, params={"stream": True, "starting_after": 3}),
        "chat URL": lambda: client.get(f"/v1/chat/completions/{saved['id'].replace('resp_', 'chatcmpl-')}"),
        "cancel": lambda: client.post(f"{path}/cancel"),
        "previous": lambda: client.post(PATH, json=BODY | {"previous_response_id": saved["id"]}),
        "reference": lambda: client.post(PATH, json=BODY | {"input": [{"id": saved["output"][0]["id"]}]}),
        "key": lambda: client.post(PATH, json=BODY, headers=HEADERS),
    }
    for expected_status in (200, 404):
        assert {name: send().status_code for name, send in routes.items()} == dict.fromkeys(
            routes, expected_status
        )
        assert stations[0].client.delete(path).json()["deleted"] is True
    assert_error(
        client.post(PATH, json=BODY | {"input": "Other"}, headers=HEADERS), 422, "idempotency_conflict"
    )


def test_repeat_of_a_deleted_response_whose_parent_is_deleted_generates_nothing(stations):
    parent_id, client = create_response(stations[0])["id"], stations[1].client
    child_id = create_response(stations[0], HEADERS, previous_response_id=parent_id)["id"]
    for response_id in (parent_id, child_id):
        client.delete(f"{PATH}/{response_id}").raise_for_status()
    repeat = client.post(PATH, json=BODY | {"previous_response_id": parent_id}, headers=HEADERS)
    assert (repeat.status_code, stations[1].generations) == (404, [])


def test_deletion_ends_open_connections_and_erases_the_content_but_not_the_usage(tiny_model):
    with serve_stream_cluster(tiny_model, retention_s=1000) as stations:
        stations[0].token_time_s = 10**6
        with stations[0].client.stream("POST", PATH, json=BODY | {"stream": True}) as response:
            lines = response.iter_lines()
            next(line for line in lines if "output_text.delta" in line)
            stations[1].client.delete(f"{PATH}/{response.headers['X-Stream-Id']}").raise_for_status()
            *_, last_event, end = filter(None, lines)
    assert '"status":"cancelled"' in last_event and end == "data: [DONE]"
    cluster = stations[0].cluster
    entries = cluster.read_values("streams/")
    assert not any(
        "tokens/" in key or "packs/" in key or b"private" in value for key, value in entries.items()
    )
    assert read_usage(cluster)["default"][::2] == (1, 1)
    cluster.run_for(1100)
    assert cluster.read_stream_keys() == []


def get_prompt(station, *items):
    body = BODY | {"input": [{"role": "user", "content": "Hi"}, *items, {"role": "user", "content": "Again"}]}
    return station.client.post(PATH, json=body).raise_for_status().json()["prompt_token_ids"]


def test_item_references_give_the_prompt_of_their_items(stations):
    items = [create_response(stations[0], max_output_tokens=1 + index)["output"][0] for index in range(12)]
    items.append(items[3])
    turns = [[item, {"role": "user", "content": "Go on"}] for item in items]
    expected = get_prompt(stations[0], *(item for turn in turns for item in turn))
    for fields in ({"type": "item_reference"}, {}):
        references = [each for item, user in turns for each in (fields | {"id": item["id"]}, user)]
        assert get_prompt(stations[1], *references) == expected


def test_item_reference_to_an_unfinished_response_has_its_saved_text(stations):
    stations[0].token_time_s = 10**6
    with stations[0].client.stream("POST", PATH, json=BODY | {"stream": True}) as response:
        line = next(line for line in response.iter_lines() if line.startswith("data") and '"delta"' in line)
    event = json.loads(line.removeprefix("data: "))
    expected = get_prompt(stations[1], {"role": "assistant", "content": event["delta"]})
    assert get_prompt(stations[1], {"type": "item_reference", "id": event["item_id"]}) == expected


@pytest.mark.parametrize("template", ["msg_{}_1", "fc_{}_0", "msg_0_0"])
def test_unknown_item_reference_is_not_found(stations, template):
    item_id = template.format(create_response(stations[0])["id"].removeprefix("resp_"))
    body = BODY | {"input": [{"type": "item_reference", "id": item_id}]}
    assert_error(stations[0].client.post(PATH, json=body), 404, "stream_not_found", "input")


def test_references_beyond_the_body_limit_are_refused(stations, monkeypatch):
    body = BODY | {"input": [{"id": create_response(stations[0])["output"][0]["id"]}] * 20}
    monkeypatch.setattr("orbitmesh.api.limits.MAX_BODY_BYTES", 2000)
    assert_error(stations[0].client.post(PATH, json=body), 400, "context_length_exceeded", "input")
