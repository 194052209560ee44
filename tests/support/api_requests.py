"""Request bodies and response parsing for tests of the HTTP API."""

import json
import re
import socket

import httpx

CHAT_PATH = "/v1/chat/completions"
MESSAGES = [{"role": "user", "content": "Hello"}]
WEATHER_FUNCTION = {
    "name": "get_weather",
    "description": "Return the weather in a city.",
    "parameters": {
        "type": "object",
        "properties": {"city": {"enum": ["Oslo", "Tromsø"]}},
        "required": ["city"],
        "additionalProperties": False,
    },
}
TOOLS = [{"type": "function", "function": WEATHER_FUNCTION}]
CALLS = [f'{{"name": "get_weather", "arguments": {{"city": "{city}"}}}}' for city in ("Oslo", "Tromsø")]
BODY_BY_PATH = {CHAT_PATH: {"messages": MESSAGES}, "/v1/completions": {"prompt": "Hello"}}


def create_body(path=CHAT_PATH, **fields):
    return {"model": "any", "max_tokens": 3, **BODY_BY_PATH[path], **fields}


def open_socket(station):
    return socket.create_connection(("127.0.0.1", httpx.URL(station.url).port), timeout=30)


def parse_events(text):
    """Return the data of each event, and assert that the text holds only data lines and comments."""
    *events, remainder = text.split("\n\n")
    assert remainder == ""
    assert all(event.startswith(("data: ", ":")) and "\n" not in event for event in events)
    payloads = [event.removeprefix("data: ") for event in events if event.startswith("data: ")]
    return [payload if payload == "[DONE]" else json.loads(payload) for payload in payloads]


def parse_typed_events(text):
    """Return the events of /v1/responses, and assert that each has an event line with its type."""
    types = re.findall(r"^event: (.*)\n", text, re.MULTILINE)
    events = parse_events(re.sub(r"^event: .*\n", "", text, flags=re.MULTILINE))
    assert types == [event["type"] for event in events if event != "[DONE]"]
    return events


def assert_error(response, status, code, parameter=None):
    error = response.json()["error"]
    assert (response.status_code, error["code"], error["param"]) == (status, code, parameter)
    assert error["message"] and error["type"]
    assert ("retry-after" in response.headers) == (status in (429, 503))
