import httpx
import pytest

from tests.support.fake_station import serve_fake_station


@pytest.fixture
def station(tiny_model):
    with serve_fake_station(tiny_model) as station:
        yield station


@pytest.fixture
def client(station):
    with httpx.Client(base_url=station.url, timeout=30, verify=False) as client:
        yield client
