"""One prompt's part in computing a shared prefix once: it announces its job, or waits for another.

A prompt does not wait for the job of a later tier. It continues from that job's finished rows, and the other
prompt then waits for it.
"""

import math
from collections.abc import Callable

from orbitmesh.protocol.kv_messages import RowSource
from orbitmesh.station.bands.kv.replica_set import KvReplicaSet
from orbitmesh.station.bands.prefill.running_prefills import MIN_SHARED_ROW_COUNT, NO_RANK, RunningPrefill
from orbitmesh.station.bands.run_directory import RunOwner
from orbitmesh.station.bands.services import BandServices
from orbitmesh.station.prefix_index import BLOCK_TOKEN_COUNT, list_prefix_digests


class PrefixWait:
    def __init__(self, services: BandServices, owner: RunOwner, replicas: KvReplicaSet) -> None:
        self._environment = services.environment
        self._prefills = services.prefills
        self._owner = owner
        self._replicas = replicas
        self._digests: tuple[int, ...] = ()
        """Of each block before the last row, so that a job remains. Empty if the prompt takes no part."""
        if replicas.count_missing_rows() > MIN_SHARED_ROW_COUNT:
            self._digests = list_prefix_digests(owner.request, owner.token_ids[:-2], BLOCK_TOKEN_COUNT)
        self.taken_count = 0
        """The leading rows that other prompts' jobs have brought."""
        self._rank = NO_RANK
        """That of the announced job."""
        self._rank_limit = NO_RANK
        """It excludes the later tiers once the prompt has taken the rows of one of their jobs."""
        self._version = -1
        self._awaited: RunningPrefill | None = None
        self._awaited_count = 0
        self._wait_start_time = 0.0

    def count_awaited_rows(self) -> int:
        """Return the missing rows that another prompt's job will bring."""
        if self._awaited is None or self._has_later_tier(self._awaited):
            return 0
        return max(self._awaited_count - self._count_rows(), 0)

    def announce_job(self, get_source: Callable[[], RowSource]) -> None:
        if self._digests and self._replicas.count_missing_rows() > MIN_SHARED_ROW_COUNT:
            stream_id, tier = self._owner.stream_id, self._owner.request.tier
            self._rank = self._prefills.announce_start(stream_id, self._digests, tier, get_source)

    def withdraw_job(self) -> None:
        if self._rank != NO_RANK:
            self._prefills.record_end(self._owner.stream_id)
        self._rank = NO_RANK

    def disable_waiting(self) -> None:
        """Call after a timeout. The stream then computes what it lacks."""
        self._awaited, self._digests = None, ()

    def update_wait(self) -> bool:
        """Take the awaited job's new rows, or find a job. Return whether the prompt must wait."""
        if awaited := self._awaited:
            self._prefills.refresh_prefill(awaited)
            has_answered = awaited.answer_time >= self._wait_start_time
            if awaited.has_ended:
                self._replicas.find_cached_rows()
            elif has_answered and awaited.source:
                self._take_rows(awaited.source)
                if self._has_later_tier(awaited):
                    self._rank_limit = (self._owner.request.tier, math.inf, "")
            self.taken_count = self._count_rows()
            if awaited.has_ended or (has_answered and not self.count_awaited_rows()):
                self._awaited, self._version = None, -1
        may_wait = self._digests and self._owner.prompt_logprobs.is_complete
        if may_wait and self._version != self._prefills.version:
            self._version = self._prefills.version
            match = self._prefills.find_prefill(
                self._owner.stream_id, self._digests, self._count_rows(), min(self._rank, self._rank_limit)
            )
            if match and match[0] is not self._awaited:
                self._awaited, self._awaited_count = match
                self._wait_start_time = self._environment.now
        return self._awaited is not None

    def _has_later_tier(self, prefill: RunningPrefill) -> bool:
        return prefill.start.tier > self._owner.request.tier

    def _take_rows(self, source: RowSource) -> None:
        row_count = min(source.row_count, self._awaited_count)
        if self._replicas.offer_source(RowSource(source.stream_id, row_count, source.holders)):
            self._owner.record_activity()
            self._owner.record_progress("positions", row_count)

    def _count_rows(self) -> int:
        return self._replicas.source.row_count if self._replicas.source else 0
