"""How a launcher treats a peer that has other API keys."""

import math
from unittest.mock import MagicMock

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.runtime import cluster as cluster_module
from orbitmesh.runtime.host_clock import HostClock
from orbitmesh.scenario.loading import load_scenario


@pytest.fixture
def cluster(monkeypatch):
    for name in ("PlanHistory", "StatusBuilder"):
        monkeypatch.setattr(cluster_module, name, MagicMock())
    programs = MagicMock()
    programs.deployment.checkpoint.tokenizer.get_settings.return_value = {}
    programs.shared.clock = HostClock(load_scenario("small"))
    return cluster_module.Cluster(programs, MagicMock(), MagicMock(), MagicMock(digest=b"own"))


def receive_state(cluster, name, api_key_digest, time):
    host = MagicMock()
    host.name = name
    digests = {"configuration_digest": cluster._configuration_digest, "api_key_digest": api_key_digest}
    cluster._handle_peer_state(host, MagicMock(**digests, report=None, time=time))


def test_restarted_host_names_a_running_peer_with_other_keys_and_ignores_a_starting_one(cluster):
    receive_state(cluster, "a", b"own", 5.0)
    receive_state(cluster, "b", b"other", 5.0)
    receive_state(cluster, "c", b"other", -math.inf)
    assert list(cluster.peer_states) == ["a", "b"]
    assert "['b'] have other API keys" in cluster._find_key_mismatch()


def test_starting_host_exits_beside_a_running_peer_with_other_keys(cluster):
    with pytest.raises(UsageError, match="has other API keys"):
        receive_state(cluster, "b", b"other", 5.0)
