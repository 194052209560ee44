"""The decisions of MemberStarter, with fixed reports and replies instead of etcd processes."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.store.etcd import start as etcd_start
from orbitmesh.store.etcd.log import LogPosition
from orbitmesh.store.etcd.members import EtcdMember, MemberReport
from orbitmesh.store.etcd.messages import get_method
from orbitmesh.store.etcd.start import MemberStarter, UnprovenStartError, update_peer_url
from orbitmesh.store.witness import EvidenceTable

MEMBERS = [EtcdMember(f"store-{index}", "127.0.0.1", 1 + index, 4 + index) for index in range(3)]


def find_source(monkeypatch, listed_members):
    """store-1 is empty. store-0 has the only log, and reports no cluster version."""
    replies = {
        "/members": [{"name": each.name, "peerURLs": [each.peer_url]} for each in listed_members],
        "/version": {"etcdcluster": "not_decided"},
    }
    monkeypatch.setattr(
        etcd_start, "request_peer_port", AsyncMock(side_effect=lambda _, path, __: replies[path])
    )
    reports = dict.fromkeys(MEMBERS, MemberReport(False, LogPosition(), LogPosition()))
    reports[MEMBERS[0]] = MemberReport(True, LogPosition(2, 50), LogPosition())
    request_report = AsyncMock(side_effect=reports.get)
    starter = MemberStarter(MEMBERS[1], MEMBERS, Mock(), None, EvidenceTable(1), request_report)
    return asyncio.run(starter._find_source())


@pytest.mark.parametrize("listed_count", [0, 1, 2])
def test_empty_member_waits_while_the_source_replays_its_log(monkeypatch, listed_count):
    with pytest.raises(UnprovenStartError, match="address of every member"):
        find_source(monkeypatch, MEMBERS[:listed_count])


def test_empty_member_starts_as_new_before_the_first_election(monkeypatch):
    assert find_source(monkeypatch, MEMBERS) is None


def test_member_compares_no_logs_before_every_witness_has_answered():
    request_report, check_witnesses = AsyncMock(), Mock(side_effect=UnprovenStartError("host d"))
    starter = MemberStarter(
        MEMBERS[1], MEMBERS, Mock(), None, EvidenceTable(1), request_report, check_witnesses
    )
    with pytest.raises(UnprovenStartError, match="host d"):
        asyncio.run(starter._find_source())
    request_report.assert_not_called()


@pytest.mark.parametrize("is_learner", [False, True])
def test_member_list_that_release_0_1_0_left_incomplete_is_refused(is_learner):
    entries = [{"name": each.name, "peerURLs": [each.peer_url]} for each in MEMBERS]
    entries[2:] = [entries[2] | {"isLearner": True}] if is_learner else []
    _, _, reply_class = get_method("Cluster/MemberList")
    channel = AsyncMock(call_method=AsyncMock(return_value=reply_class(members=entries)))
    with pytest.raises(UsageError, match=r"2 voters.*backup --offline"):
        asyncio.run(update_peer_url(channel, MEMBERS[0]))
