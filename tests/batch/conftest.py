import pytest

from orbitmesh.api.batch import line_generator, record_store, run, runner
from tests.support.batches import create_client
from tests.support.stream_api import serve_stream_cluster


@pytest.fixture
def stations(tiny_model, monkeypatch):
    """Their store and streams run in accelerated time, so the wall-clock intervals are shortened too."""
    monkeypatch.setattr(line_generator, "RETRY_DELAY_S", 0.02)
    monkeypatch.setattr(record_store, "SPACE_CHECK_INTERVAL_S", 0.02)
    monkeypatch.setattr(run, "SAVE_INTERVAL_S", 0.01)
    monkeypatch.setattr(run, "RENEWAL_INTERVAL_S", 0.05)
    monkeypatch.setattr(runner, "POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(runner, "LEASE_TIMEOUT_S", 0.5)
    monkeypatch.setattr(runner, "SWEEP_INTERVAL_S", 0.2)
    with serve_stream_cluster(tiny_model) as stations:
        yield stations


@pytest.fixture
def clients(stations):
    with (
        create_client(stations[0].client.base_url) as first,
        create_client(stations[1].client.base_url) as second,
    ):
        yield first, second


@pytest.fixture
def client(clients):
    return clients[0]
