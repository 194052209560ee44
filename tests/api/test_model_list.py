"""GET /v1/models during a rollout."""

from orbitmesh.model.checkpoint.identity import FIRST_MODEL


def test_two_models_with_one_name_are_both_listed(station, client, tiny_model):
    station.models.list_models = lambda: ["next", FIRST_MODEL]
    station.models.find_model_name = lambda model: "final"
    names = [item["id"] for item in client.get("/v1/models").json()["data"]]
    assert names == ["final", f"final@{tiny_model.identity.get_fingerprint()}"]
    assert client.get(f"/v1/models/{names[1]}").json()["id"] == names[1]
