"""How a launcher treats a peer that has other API keys or another store, or runs another release."""

import asyncio
import math
from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.fleet import FleetRecord
from orbitmesh.protocol.version import PROTOCOL_VERSION
from orbitmesh.runtime.common.host_clock import HostClock
from orbitmesh.runtime.launcher import cluster as cluster_module
from orbitmesh.runtime.launcher import peers
from orbitmesh.scenario.loading import load_scenario


@pytest.fixture
def cluster(monkeypatch):
    for name in ("PlanHistory", "StatusBuilder"):
        monkeypatch.setattr(cluster_module, name, MagicMock())
    programs = MagicMock()
    programs.deployment.checkpoint.tokenizer.get_settings.return_value = {}
    programs.store.record_peer_claim.return_value = None
    programs.shared.clock = HostClock(load_scenario("small"))
    local_host = MagicMock(advance_time=programs.shared.clock.advance_time)
    return cluster_module.Cluster(programs, MagicMock(), local_host, MagicMock(digest=b"own"))


def receive_state(cluster, name, api_key_digest, time):
    host = MagicMock()
    host.name = name
    digests = {"configuration_digest": cluster._configuration_digest, "api_key_digest": api_key_digest}
    state = MagicMock(**digests, report=None, time=time, faults=[MagicMock()], fleet_record=FleetRecord())
    cluster._handle_peer_state(host, state)


def test_restarted_host_names_a_running_peer_with_other_keys_and_ignores_a_starting_one(cluster):
    receive_state(cluster, "a", b"own", 5.0)
    receive_state(cluster, "b", b"other", 5.0)
    receive_state(cluster, "c", b"other", -math.inf)
    assert list(cluster.peer_states) == ["a", "b"]
    assert "['b'] have other API keys" in cluster._find_key_mismatch()


def test_host_adopts_neither_time_nor_faults_from_a_peer_with_another_store(cluster):
    cluster._programs.store.record_peer_claim.return_value = "has another store"
    with pytest.raises(UsageError, match="has another store"):
        receive_state(cluster, "b", b"own", 500.0)
    cluster.clock.advance_time(5.0)
    receive_state(cluster, "b", b"own", 500.0)
    assert (
        cluster.clock.get_time() < 500 and not cluster.peer_states and not cluster.local_host.add_fault.called
    )


def test_joining_host_exits_for_a_conflict_that_follows_the_first_reply(cluster):
    cluster._programs.store.get_store_id.return_value = ""
    receive_state(cluster, "a", b"own", 5.0)
    assert cluster.clock.is_started
    cluster._programs.store.record_peer_claim.return_value = "has another copy"
    with pytest.raises(UsageError, match="has another copy"):
        receive_state(cluster, "a", b"own", 6.0)


def test_starting_host_exits_beside_a_running_peer_with_other_keys(cluster):
    with pytest.raises(UsageError, match="has other API keys"):
        receive_state(cluster, "b", b"other", 5.0)


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("version", [{}, {"protocol_version": 999, "release": "9.0"}])
def test_peer_of_another_release_ends_only_a_starting_host(cluster, monkeypatch, caplog, is_running, version):
    if is_running:
        cluster.clock.advance_time(5.0)
    reply = msgspec.msgpack.encode({"launch_id": "a state with other fields"} | version)
    # The second poll ends the loop.
    monkeypatch.setattr(peers, "send_signed_request", AsyncMock(side_effect=[reply, EOFError]))
    cluster.exchange.peers = [host := MagicMock()]
    cluster.exchange._needs_logs = lambda: False
    with pytest.raises(EOFError if is_running else UsageError) as error:
        asyncio.run(cluster.exchange._poll_peer(None, host))
    message = caplog.text if is_running else str(error.value)
    assert "runs another release" in message and "stop every host" in message
    assert f"it has protocol version {version.get('protocol_version', 0)} " in message
    assert not cluster.exchange.is_reachable(host)


def test_request_of_another_protocol_version_gets_this_version(cluster):
    reply = asyncio.run(cluster.exchange._serve_state(msgspec.msgpack.encode({"other_field": 1})))
    assert msgspec.msgpack.decode(reply)["protocol_version"] == PROTOCOL_VERSION
