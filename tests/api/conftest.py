import httpx
import openai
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


@pytest.fixture
def strict_client(station):
    """The openai package, which raises for a response or an event that its types do not describe."""
    options = {"api_key": "unused", "max_retries": 0, "_strict_response_validation": True}
    with openai.OpenAI(base_url=station.url + "/v1", **options) as client:
        yield client
