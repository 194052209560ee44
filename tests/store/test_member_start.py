"""The decisions of MemberStarter, with fixed reports and replies instead of etcd processes."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from orbitmesh.store import etcd_start
from orbitmesh.store.etcd_log import LogPosition
from orbitmesh.store.etcd_members import EtcdMember, MemberReport
from orbitmesh.store.etcd_start import MemberStarter, UnprovenStartError, choose_source
from orbitmesh.store.witness import Evidence, EvidenceTable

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
    starter = MemberStarter(
        MEMBERS[1], MEMBERS, None, None, EvidenceTable(1), request_report, lambda: False, lambda: False
    )
    return asyncio.run(starter._find_source())


@pytest.mark.parametrize("listed_count", [0, 1, 2])
def test_empty_member_waits_while_the_source_replays_its_log(monkeypatch, listed_count):
    with pytest.raises(UnprovenStartError, match="address of every member"):
        find_source(monkeypatch, MEMBERS[:listed_count])


def test_empty_member_starts_as_new_before_the_first_election(monkeypatch):
    assert find_source(monkeypatch, MEMBERS) is None


@pytest.mark.xfail(strict=True, raises=UnprovenStartError, reason="A disk records a generation 0.5 s late")
@pytest.mark.parametrize("recorded_count", [0, 1])
def test_members_start_after_a_stop_just_after_a_new_generation(recorded_count):
    """Every log has all writes of generation 6, which only recorded_count disks have recorded."""
    reports = {
        member.name: MemberReport(
            False, LogPosition(3, 50), LogPosition(), 6 if index < recorded_count else 5
        )
        for index, member in enumerate(MEMBERS)
    }
    evidence = Evidence(generation=6, revision=40, log_index=50, log_term=3)
    assert choose_source("store-0", reports, evidence) == "store-0"
