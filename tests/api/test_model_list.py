"""The names of models in the HTTP API."""

import pytest

from tests.support.api_requests import MESSAGES


def test_every_name_is_listed_and_can_be_retrieved(station, client):
    names = ["org/final@fp_1", "org/final@fp_2", "org/final"]
    station.models.list_names = lambda: names
    assert [item["id"] for item in client.get("/v1/models").json()["data"]] == names
    assert [client.get(f"/v1/models/{name}").json()["id"] for name in names] == names


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        ("chat/completions", {"messages": MESSAGES}),
        ("completions", {"prompt": "a"}),
        ("responses", {"input": "a"}),
    ],
)
def test_model_field_reaches_the_station(station, client, path, fields):
    client.post(f"/v1/{path}", json=fields | {"model": "next", "max_tokens": 1}).raise_for_status()
    assert station.get_last_request().model_name == "next"
