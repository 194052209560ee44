"""The decisions of a start, for every combination of state directories on three hosts."""

from itertools import combinations, product

import pytest
from msgspec.structs import replace

from orbitmesh.errors import UsageError
from orbitmesh.runtime.launcher.store.agreement import ColdStart, StoreClaim, choose_store, find_conflict
from orbitmesh.store.etcd.log import CommittedEntries, LogPosition
from orbitmesh.store.etcd.members import MemberReport
from orbitmesh.store.etcd.start import UnprovenStartError, choose_source
from orbitmesh.store.witness import Evidence

HOST_NAMES = "abc"
STORE_ID = "current"
FIRST_START, SECOND_START = ColdStart("first", 1), ColdStart("second", 40)


def create_claim(store_id, revision, *starts, **fields):
    """The directory's log and data end at revision, in term 1."""
    return StoreClaim(store_id, True, evidence=Evidence(revision, revision, 1), starts=starts, **fields)


DIRECTORIES = {
    "current": create_claim(STORE_ID, 50, FIRST_START, SECOND_START),
    "old": create_claim(STORE_ID, 20, FIRST_START),
    "empty": StoreClaim(),
    "foreign": create_claim("foreign", 900, ColdStart("foreign", 1)),
    "earlier": create_claim("earlier", 900, ColdStart("earlier", 1)),
    "staged": StoreClaim("staged", has_store=True, has_pending_restore=True),
    "cloned": create_claim(STORE_ID, 900, FIRST_START, ColdStart("clone", 20)),
}


def read_claims(kinds, has_option):
    """With --store-id, a host reads only the files of that id."""
    claims = [DIRECTORIES[kind] for kind in kinds]
    if has_option:
        claims = [claim if claim.store_id == STORE_ID else StoreClaim(STORE_ID) for claim in claims]
    return dict(zip(HOST_NAMES, claims, strict=True))


def list_started_revisions(claims, store):
    """Return the revisions of the data that starts from a disk. A stale embedded store runs no request."""
    revisions = [claim.evidence.revision for claim in claims.values()]
    if store == "embedded":
        return [revision for revision in revisions[:1] if revision == max(revisions)]
    reports = {
        name: MemberReport(False, LogPosition(int(revision > 0), revision), LogPosition())
        for name, revision in zip(claims, revisions, strict=True)
    }
    evidence, started_revisions = max(claim.evidence for claim in claims.values()), []
    for name, revision in zip(claims, revisions, strict=True):
        try:
            assert choose_source(name, reports, evidence) == name
            started_revisions.append(revision)
        except UnprovenStartError:
            pass
    return started_revisions


@pytest.mark.parametrize("store", ["embedded", "etcd"])
@pytest.mark.parametrize("has_option", [False, True])
def test_start_with_a_current_directory_serves_all_its_writes_or_is_refused(has_option, store):
    for kinds in product(DIRECTORIES, repeat=3):
        if "current" not in kinds:
            continue
        claims = read_claims(kinds, has_option)
        other_kinds = {"cloned"} if has_option else {"cloned", "foreign", "earlier", "staged"}
        if other_kinds.intersection(kinds):
            for name in HOST_NAMES:
                with pytest.raises(UsageError, match=r"--store-id of the right one|give an empty one"):
                    choose_store(name, claims)
            continue
        chosen = choose_store("a", claims)
        assert (chosen.store_id, chosen.starts[:-1]) == (STORE_ID, (FIRST_START, SECOND_START)), kinds
        is_stale = store == "embedded" and kinds[0] != "current"
        assert set(list_started_revisions(claims, store)) == (set() if is_stale else {50}), kinds


def test_start_without_a_directory_of_the_given_id_is_refused():
    for kinds in product(["empty", "foreign", "earlier", "staged"], repeat=3):
        with pytest.raises(UsageError, match="no host's --state-directory has that store"):
            choose_store("a", read_claims(kinds, has_option=True))


def test_cold_start_waits_for_every_host():
    for kind, missing_name in product(DIRECTORIES, "bc"):
        claims = read_claims([kind] * 3, has_option=False) | {missing_name: None}
        assert choose_store("a", claims) is None


def test_only_the_first_host_asks_for_a_new_store_and_the_others_follow_it():
    claims = read_claims(["empty"] * 3, has_option=False)
    assert choose_store("a", claims).store_id == "" and choose_store("b", claims) is None
    opened = StoreClaim("new", is_open=True, starts=(ColdStart("first"),))
    assert choose_store("b", claims | {"a": opened, "c": None}) == opened


@pytest.mark.parametrize(
    ("starts", "last_shared_revision"),
    [
        pytest.param((FIRST_START,), 40, id="copied-while-running"),
        pytest.param((FIRST_START, ColdStart("abandoned")), 40, id="after-a-failed-start"),
        pytest.param((), 1, id="served-by-an-earlier-release"),
    ],
)
def test_copy_conflicts_once_it_is_ahead_of_a_start_that_it_lacks(starts, last_shared_revision):
    for revision in (last_shared_revision, last_shared_revision + 1):
        claims = create_claim(STORE_ID, revision, *starts), DIRECTORIES["current"]
        is_conflict = revision > last_shared_revision
        assert bool(find_conflict(*claims)) == bool(find_conflict(*claims[::-1])) == is_conflict


def test_first_host_waits_for_every_log_once_one_is_reported():
    released = create_claim(STORE_ID, 1, logs=(CommittedEntries(1, b"aaaabbbb"),))
    claims = {"a": released, "b": DIRECTORIES["current"], "c": StoreClaim(logs=())}
    assert choose_store("a", claims) is None
    for log in (CommittedEntries(2, b"bbbbcccc"), CommittedEntries(1, b"aaaa"), CommittedEntries(3, b"cccc")):
        assert choose_store("a", claims | {"b": replace(claims["b"], logs=(log,))})
    with pytest.raises(UsageError, match="give an empty one"):
        choose_store("a", claims | {"b": replace(claims["b"], logs=(CommittedEntries(2, b"cccc"),))})


def test_starts_that_never_served_cause_no_conflict():
    unfinished = replace(SECOND_START, revision=None)
    claims = [
        DIRECTORIES["current"],
        create_claim(STORE_ID, 45, FIRST_START, unfinished),
        create_claim(STORE_ID, 40, FIRST_START, ColdStart("abandoned")),
        create_claim(STORE_ID, 1),
    ]
    assert not any(find_conflict(*pair) for pair in combinations(claims, 2))
    assert choose_store("a", {"a": claims[2], "b": claims[0]}).starts[:2] == (FIRST_START, SECOND_START)


def test_copies_that_share_an_interrupted_start_conflict_once_both_have_served():
    def serve_copy(revision):
        claim = create_claim(STORE_ID, 20, FIRST_START, ColdStart("interrupted"))
        *starts, last = choose_store("a", {"a": claim}).starts
        return create_claim(STORE_ID, revision, *starts, replace(last, revision=25))

    assert find_conflict(serve_copy(100), serve_copy(200))


def test_failed_starts_neither_grow_the_list_nor_make_an_old_directory_conflict():
    claim = DIRECTORIES["current"]
    for _ in range(100):
        claim = replace(claim, starts=choose_store("a", {"a": claim}).starts)
    assert len(claim.starts) < 20 and claim.starts[:2] == (FIRST_START, SECOND_START)
    assert not find_conflict(claim, DIRECTORIES["old"])
