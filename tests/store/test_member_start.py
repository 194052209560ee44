"""The decisions of MemberStarter, with fixed reports and replies instead of etcd processes."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from orbitmesh.store.etcd import start as etcd_start
from orbitmesh.store.etcd.log import LogPosition
from orbitmesh.store.etcd.members import UNKNOWN_GENERATION, EtcdMember, MemberReport
from orbitmesh.store.etcd.start import MemberStarter, UnprovenStartError, choose_source
from orbitmesh.store.interface import StoreUnavailableError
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
        MEMBERS[1], MEMBERS, Mock(), None, EvidenceTable(1), request_report, lambda: False, lambda: False
    )
    return asyncio.run(starter._find_source(asyncio.run(starter._request_reports())))


@pytest.mark.parametrize("listed_count", [0, 1, 2])
def test_empty_member_waits_while_the_source_replays_its_log(monkeypatch, listed_count):
    with pytest.raises(UnprovenStartError, match="address of every member"):
        find_source(monkeypatch, MEMBERS[:listed_count])


def test_empty_member_starts_as_new_before_the_first_election(monkeypatch):
    assert find_source(monkeypatch, MEMBERS) is None


def create_reports(generations, witnessed_generation=0):
    """None stands for an empty disk. Only the host of store-0 reports witnessed_generation."""
    return {
        member.name: MemberReport(
            False,
            LogPosition() if generation is None else LogPosition(3, 50),
            LogPosition(),
            UNKNOWN_GENERATION if generation is None else generation,
            witnessed_generation=witnessed_generation if member == MEMBERS[0] else 0,
        )
        for member, generation in zip(MEMBERS, generations, strict=True)
    }


@pytest.mark.parametrize(
    ("generations", "evidence"),
    [
        pytest.param([9, UNKNOWN_GENERATION, UNKNOWN_GENERATION], Evidence(0, 40, 50), id="upgrade"),
        pytest.param([9, 5, None], Evidence(5, 40, 50, 3), id="third-disk-empty"),
        pytest.param([9, 9, 5], Evidence(5, 40, 50, 3), id="two-foreign-disks"),
    ],
)
def test_later_generation_replaces_data_only_if_it_is_witnessed_or_accepted(generations, evidence):
    for member in MEMBERS:
        with pytest.raises(UnprovenStartError, match="no host has witnessed"):
            choose_source(member.name, create_reports(generations), evidence)
    assert choose_source("store-0", create_reports(generations, 9), evidence) == "store-0"
    assert choose_source("store-0", create_reports(generations), Evidence()) == "store-0"


@pytest.mark.parametrize("generations", [[9, 9, 9], [9, None, None]])
def test_members_start_with_old_witnesses_if_no_data_is_replaced(generations):
    assert choose_source("store-0", create_reports(generations), Evidence(5, 40, 50, 3)) == "store-0"


def test_member_does_not_start_before_it_has_compared_a_second_disk(monkeypatch):
    monkeypatch.setattr(MemberStarter, "_are_peers_serving", AsyncMock(return_value=False))
    request_report = AsyncMock(side_effect={MEMBERS[0]: create_reports([5, 5, 5])["store-0"]}.get)
    starter = MemberStarter(
        MEMBERS[0], MEMBERS, Mock(), None, EvidenceTable(1), request_report, lambda: True, lambda: True
    )
    with pytest.raises(UnprovenStartError, match="both other members"):
        asyncio.run(starter._prepare_start())


@pytest.mark.parametrize(
    ("is_running", "omitted_names", "is_start_expected"),
    [(False, [], True), (True, ["store-2"], True), (True, [], False), (True, ["store-0"], False)],
)
def test_member_omits_a_peer_only_if_no_running_member_accepts_it(
    monkeypatch, is_running, omitted_names, is_start_expected
):
    monkeypatch.setattr(MemberStarter, "_are_peers_serving", AsyncMock(return_value=False))
    reports = create_reports([5, 5, 5])
    peer_report = replace(reports["store-1"], is_running=is_running, omitted_names=frozenset(omitted_names))
    request_report = AsyncMock(side_effect={MEMBERS[0]: reports["store-0"], MEMBERS[1]: peer_report}.get)
    record_omitted_member = Mock()
    starter = MemberStarter(
        *(MEMBERS[0], MEMBERS, Mock(), None, EvidenceTable(1), request_report, lambda: True, lambda: True),
        record_omitted_member,
    )
    refusal = pytest.raises(UnprovenStartError, match="stop every host")
    with nullcontext() if is_start_expected else refusal:
        asyncio.run(starter._prepare_start())
    assert record_omitted_member.called == is_start_expected


@pytest.mark.parametrize("omitting_name", ["store-0", "store-1"])
def test_member_excludes_a_peer_that_answers_after_its_omission(omitting_name):
    reports = create_reports([5, 5, 5])
    reports[omitting_name] = replace(reports[omitting_name], omitted_names=frozenset(["store-2"]))
    starter = MemberStarter(
        MEMBERS[0], MEMBERS, Mock(), None, EvidenceTable(1), AsyncMock(), lambda: True, lambda: True
    )
    assert starter._list_excluded_members(reports) == [MEMBERS[2]]


@pytest.mark.parametrize("generation", [UNKNOWN_GENERATION, 5, 9])
def test_member_waits_while_another_generation_runs_that_has_omitted_it(generation):
    reports = create_reports([9, None, generation])
    reports["store-2"] = replace(reports["store-2"], is_running=True)
    assert choose_source("store-0", reports, Evidence()) == "store-0"
    reports["store-2"] = replace(reports["store-2"], omitted_names=frozenset(["store-0"]))
    if generation == 9:
        assert choose_source("store-0", reports, Evidence()) == "store-0"
    else:
        with pytest.raises(UnprovenStartError, match="restart the host of store-2"):
            choose_source("store-0", reports, Evidence())


@pytest.mark.parametrize(
    ("generation", "is_running", "is_excluded"),
    [(5, True, True), (5, False, False), (9, True, False), (None, True, False)],
)
def test_member_excludes_a_peer_that_runs_with_an_earlier_generation(generation, is_running, is_excluded):
    reports = create_reports([9, 9, generation])
    reports["store-2"] = replace(reports["store-2"], is_running=is_running)
    request_report = AsyncMock(side_effect=lambda member: reports[member.name])
    create_options = Mock(return_value=["--fence"])
    starter = MemberStarter(
        *(MEMBERS[0], MEMBERS, Mock(), None, EvidenceTable(1), request_report, lambda: False, lambda: False),
        create_fence_options=create_options,
    )
    with patch.object(MemberStarter, "_are_peers_serving", AsyncMock(return_value=False)):
        assert "--fence" in asyncio.run(starter._prepare_start())
    create_options.assert_called_once_with([MEMBERS[2]] if is_excluded else [])


@pytest.mark.parametrize(
    ("is_learner", "entry_index", "applied_index", "is_start_expected"),
    [
        pytest.param(True, 50, 0, True, id="learner-with-the-whole-log"),
        pytest.param(True, 10, 45, True, id="learner-that-copies"),
        pytest.param(True, 47, 45, False, id="learner-that-may-have-its-promotion"),
        pytest.param(True, 10, 30, False, id="outdated-member-list"),
        pytest.param(False, 10, 45, False, id="stale-voter"),
        pytest.param(
            *(True, 10, None, True),
            id="learner-that-copies-from-a-restarted-voter",
            marks=pytest.mark.xfail(
                strict=True, raises=UnprovenStartError, reason="journal/bugs/learner-blocks-voter.md"
            ),
        ),
    ],
)
def test_voter_that_is_behind_does_not_wait_for_a_learner(
    monkeypatch, is_learner, entry_index, applied_index, is_start_expected
):
    """store-0 has 50 entries and commit index 45. store-1 must copy them, and never start from its own."""
    entries = [{"name": each.name, "peerURLs": [each.peer_url]} for each in MEMBERS]
    entries[2]["isLearner"] = is_learner
    replies = {"/members": entries, "/version": {"etcdcluster": "3.4.0"}}
    monkeypatch.setattr(
        etcd_start, "request_peer_port", AsyncMock(side_effect=lambda _, path, __: replies[path])
    )
    gateway = AsyncMock()

    def get_status(method, arguments, requires_leader=True):
        # The only running voter has no leader. A member answers no client before it has had a quorum.
        if requires_leader or applied_index is None:
            raise StoreUnavailableError
        return {"raftIndex": "45", "raftAppliedIndex": str(applied_index)}

    gateway.call_method.side_effect = get_status
    monkeypatch.setattr(etcd_start, "EtcdGateway", Mock(return_value=gateway))
    reports = {
        "store-0": MemberReport(True, LogPosition(3, 50), LogPosition(), 5),
        "store-1": MemberReport(False, LogPosition(3, 45), LogPosition(), 5),
        "store-2": MemberReport(True, LogPosition(3, entry_index), LogPosition()),
    }
    starter = MemberStarter(
        MEMBERS[1], MEMBERS, Mock(), None, EvidenceTable(1), AsyncMock(), lambda: False, lambda: False
    )
    if is_start_expected:
        assert asyncio.run(starter._find_source(reports)) == entries
    else:
        with pytest.raises(UnprovenStartError, match="waiting for store-2 to catch up"):
            asyncio.run(starter._find_source(reports))
