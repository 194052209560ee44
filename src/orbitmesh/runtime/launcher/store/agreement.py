"""How the hosts agree on one store. Ids are compared only for equality, and no disagreement has a winner.

Copies of a store's directories have its id. Each host therefore also lists the store's cold starts, and two
copies that have both confirmed writes of their own disagree too. Earlier releases kept no such list, so
their etcd logs are compared instead. journal/store-id.md has the reasons.
"""

import secrets
from collections.abc import Mapping
from itertools import combinations, product

import msgspec

from orbitmesh.errors import UsageError
from orbitmesh.store.etcd.log import CommittedEntries
from orbitmesh.store.interface import ACCEPT_LOSS_OPTION
from orbitmesh.store.witness import Evidence, StorePosition

MAX_UNFINISHED_START_COUNT = 8
"""A host that is absent may have completed one of the latest. A crash loop must not grow the list."""
LAGGING_EXPORT_ADVICE = (
    "run `orbitmesh backup --offline` on every host, and restore the most advanced export, or give "
    f"`orbitmesh restore` {ACCEPT_LOSS_OPTION}"
)


class ColdStart(msgspec.Struct, frozen=True, array_like=True):
    start_id: str
    revision: int | None = None
    """The store's revision before any station served, or None until every host has joined this start."""


class StoreClaim(msgspec.Struct, frozen=True):
    """What a host knows of the store that it expects."""

    store_id: str = ""
    """Empty if the host accepts any."""
    has_store: bool = False
    """Whether its state directory has served that store, or creates it."""
    has_pending_restore: bool = False
    is_open: bool = False
    """Whether store_id and starts are final for this launch."""
    evidence: Evidence = Evidence()
    starts: tuple[ColdStart, ...] = ()
    logs: tuple[CommittedEntries, ...] | None = None
    """Those of the host's etcd members, or None if unread. A host reads them once per launch, if starts
    has no completed one, or if a peer needs them. An open host sends them only to such a peer."""
    export_position: StorePosition | None = None
    """That of the export in its pending restore."""
    evidence_by_store: dict[str, Evidence] = {}
    """What the host had witnessed of each store before this launch."""

    @property
    def needs_logs(self) -> bool:
        """Whether the host must compare logs with its peers before it opens the store."""
        return bool(self.logs) and not self.is_open


def find_conflict(own: StoreClaim, peer: StoreClaim) -> str | None:
    """Return why the hosts cannot serve together, as a clause whose subject is the peer."""
    if loss := _describe_export_loss(own, peer):
        return f"has witnessed that the export in the pending-restore {loss}; {LAGGING_EXPORT_ADVICE}"
    if loss := _describe_export_loss(peer, own):
        return f"has a pending-restore whose export {loss}; {LAGGING_EXPORT_ADVICE}"
    if not (own.store_id and peer.store_id):
        return None
    if own.store_id != peer.store_id:
        return (
            f"has the store {peer.store_id}, expected {own.store_id}; start every host with the --store-id "
            "of the right one"
        )
    has_log_conflict = any(log.has_conflict(other) for log, other in product(own.logs or (), peer.logs or ()))
    if has_log_conflict or (_has_own_writes(own, peer) and _has_own_writes(peer, own)):
        return (
            f"has another copy of the store {own.store_id}, and each has confirmed writes that the other "
            "lacks; put the right directories back, or give an empty one to each host with the wrong copy"
        )
    return None


def _describe_export_loss(claim: StoreClaim, other: StoreClaim) -> str:
    """Return which writes that other has witnessed the export of claim lacks, or "".

    Once a host has opened the new store, the restore was checked, and its file may be that of an old disk.
    """
    has_opened = any(each.starts and each.store_id == claim.store_id for each in (claim, other))
    position = claim.export_position
    return position.describe_loss(other.evidence_by_store) if position and not has_opened else ""


def _has_own_writes(claim: StoreClaim, other: StoreClaim) -> bool:
    """Return whether claim has writes that other's history lacks. Empty lists share a migration."""
    other_revisions = _list_unknown_revisions(other, claim)
    is_ahead = bool(other_revisions) and claim.evidence.revision > min(other_revisions)
    return is_ahead or bool(_list_unknown_revisions(claim, other))


def _list_unknown_revisions(claim: StoreClaim, other: StoreClaim) -> list[int]:
    """Return the revisions of the completed starts of claim that other has not joined."""
    known_ids = {start.start_id for start in other.starts}
    starts = (start for start in claim.starts if start.start_id not in known_ids)
    return [start.revision for start in starts if start.revision is not None]


def choose_store(local_name: str, claims: Mapping[str, StoreClaim | None]) -> StoreClaim | None:
    """Return the store_id and starts to open, or None to wait. An empty store_id asks for a new store.

    claims is in the order of the cluster file, with None for a host that has not answered. The first host
    decides once all have answered, and the others follow any host that is open. Raises UsageError.
    """
    known = {name: claim for name, claim in claims.items() if claim is not None}
    for (name, claim), (other_name, other) in combinations(known.items(), 2):
        if conflict := find_conflict(claim, other):
            raise UsageError(f"compared with host {name!r}, host {other_name!r} {conflict}")
    if open_claim := next((claim for claim in known.values() if claim.is_open), None):
        return open_claim
    logs = [claim.logs for claim in known.values()]
    if len(known) < len(claims) or (any(logs) and None in logs):
        return None
    store_id = max(claim.store_id for claim in known.values())
    if store_id and not any(claim.has_store for claim in known.values()):
        raise UsageError(
            f"--store-id is {store_id}, and no host's --state-directory has that store; mount the right "
            "directories, or omit the option to serve what they have, or a new store if they are empty"
        )
    if local_name != next(iter(claims)):
        return None
    starts = max((claim.starts for claim in known.values()), key=_rank_starts)
    dropped = [start for start in starts if start.revision is None][:-MAX_UNFINISHED_START_COUNT]
    starts = tuple(start for start in starts if start not in dropped)
    return StoreClaim(store_id, starts=(*starts, ColdStart(secrets.token_hex(8))))


def _rank_starts(starts: tuple[ColdStart, ...]) -> tuple[int, int]:
    """The list with the latest completed start comes first, and then the longest."""
    return max((start.revision or 0 for start in starts), default=0), len(starts)
