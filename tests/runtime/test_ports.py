"""Ports that one search has found are not found by another before their server binds them."""

import socket

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host import ports


def test_found_ports_are_reserved_for_a_server(monkeypatch):
    port = ports.find_free_ports(2)
    monkeypatch.setattr(ports, "PORT_ATTEMPT_COUNT", 2)
    with pytest.raises(UsageError, match="no 1 consecutive"):
        ports.find_free_ports(1, range(port, port + 2))
    with socket.create_server(("127.0.0.1", port)), socket.create_connection(("127.0.0.1", port)) as client:
        assert client.getpeername()[1] == port
