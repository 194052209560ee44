"""What a generation does in every layout: the order of its tokens, its credit, and how it ends."""

import math
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Sequence
from typing import Any

from msgspec.structs import replace

from orbitmesh.model.sampling import needs_logits
from orbitmesh.protocol.kv_messages import count_reserved_rows
from orbitmesh.protocol.public_prefixes import PUBLIC_SCOPE
from orbitmesh.protocol.run_messages import RUN_AHEAD_TOKEN_COUNT, RunSampling
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import GenerationListener, StreamError, StreamRequest, Token
from orbitmesh.protocol.tiers import NO_TIER
from orbitmesh.protocol.timeouts import PROGRESS_TIMEOUT_S
from orbitmesh.station.prefill_progress import PrefillProgressFilter
from orbitmesh.station.prompt_logprobs import PromptLogprobTable
from orbitmesh.station.row_location import get_row_capacity
from orbitmesh.station.stall_detector import StallDetector
from orbitmesh.station.timeline import EventKind, TimelineRecorder
from orbitmesh.station.token_sequence import TokenSequence

CREDIT_STEP = 10
STATUS_ID_LENGTH = 8
"""As in the logs. A whole stream id would let a reader of the status replay the stream."""


class GenerationBase(ABC):
    def __init__(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
        recorder: TimelineRecorder,
    ) -> None:
        self.stream_id = stream_id
        self.stream_digest = zlib.crc32(stream_id.encode())
        self.request = request
        self._sequence = TokenSequence(request, generated_token_ids)
        self.token_ids = self._sequence.token_ids
        self.is_stopped = False
        self.check_time = -math.inf
        """Until then check_deadlines would do nothing. A stop resets it."""
        self.admission = Admission.NONE
        """What it keeps from the stream's previous generation."""
        self.spread_count = 0
        """The leading rows that every satellite is expected to cache."""
        self.shared_row_count = 0
        """The prompt's rows that other streams have cached. Any further reused rows are the stream's own."""
        self.preemptible_tier = NO_TIER
        """The first tier whose streams may end to admit it. Only AdmissionQueue writes it."""
        self.needs_headroom = False
        """Whether its admission ends a flex stream even if there is room. Only AdmissionQueue writes it."""
        self.is_retry = False
        """Whether the same request was refused for lack of capacity. Only AdmissionQueue writes it."""
        self.needs_admission = False
        """The capacity with which it was admitted is gone before its first token."""
        self.requeue_time = math.inf
        """When that first happened."""
        self._is_finished = False
        needs_logprobs = request.sampling.returns_prompt_logprobs and not generated_token_ids
        self.prompt_logprobs = PromptLogprobTable(len(request.prompt_token_ids) - 1 if needs_logprobs else 0)
        self.progress = PrefillProgressFilter()
        self._listener = listener
        self._recorder = recorder
        self.record_event("queue")
        self._stalls = StallDetector()

    @property
    def has_token(self) -> bool:
        """Whether this generation has produced a token, not counting those before a resume."""
        return self._stalls.has_token

    @property
    def progress_count(self) -> int:
        """Increases with each advance toward the next token."""
        return self._stalls.progress_count

    @property
    def has_output(self) -> bool:
        return len(self.token_ids) > len(self.request.prompt_token_ids)

    @property
    def is_resume(self) -> bool:
        """Whether it continues work that had capacity, and so precedes new requests."""
        return self.has_output or self.admission is Admission.COMPLETE

    @property
    def is_unplaced(self) -> bool:
        return False

    @property
    def max_wait_s(self) -> float:
        """How long a stalled run waits for the end of congestion before the generation is shed."""
        return 0.0

    @property
    def reserved_row_count(self) -> int:
        return count_reserved_rows(len(self.token_ids), get_row_capacity(self.request))

    @abstractmethod
    def confirm_saved(self, token_count: int) -> None: ...

    @abstractmethod
    def list_satellites(self) -> list[int]:
        """Return the satellites that compute for the stream, or hold rows that it needs."""

    @abstractmethod
    def follow_epoch(self) -> None:
        """Use the latest committed plan from a later token on."""

    @abstractmethod
    def needs_recovery(self, extension_s: float) -> bool:
        """Return whether there is no run, or the run has been stalled for extension_s."""

    @abstractmethod
    def check_deadlines(self, may_restart: bool) -> None: ...

    @abstractmethod
    def _release_rows(self) -> None:
        """Close the runs, and remember where the rows stay cached."""

    @abstractmethod
    def get_lane_id(self) -> int | None:
        """Return the id of the lane that computes the next token, if there is one."""

    def break_cycles(self) -> None:  # noqa: B027
        """Call once it has stopped and no event is using it, so that reference counting frees it."""

    def get_status(self, now: float) -> dict[str, Any]:
        if self.is_stopped:
            state = "finished" if self._is_finished else "stopped"
        else:
            state = "decoding" if self._stalls.has_token and self.get_lane_id() is not None else "preparing"
        return {
            "id": self.stream_id[:STATUS_ID_LENGTH],
            "state": state,
            "lane": None if self.is_stopped else self.get_lane_id(),
            "holders": [] if self.is_stopped else sorted(set(self.list_satellites())),
            "token_count": self._sequence.saved_length - len(self.request.prompt_token_ids),
            "longest_gap_s": round(self._stalls.get_longest_gap(now), 3),
        }

    def get_sampling(self) -> RunSampling | None:
        """Return what a run that starts now needs to know."""
        if not needs_logits(self.request.sampling):
            return None
        options = replace(self.request.sampling, returns_prompt_logprobs=not self.prompt_logprobs.is_complete)
        return RunSampling(options, len(self.request.prompt_token_ids))

    def stop(self) -> None:
        if not self.is_stopped:
            self.is_stopped, self.check_time = True, -math.inf
            self.record_event("end", "a stop string, a cancellation or a disconnect")
            self._release_rows()

    def fail(self, error: StreamError) -> None:
        self.record_event("end", f"{error.code}: {error.message}")
        self.stop()
        self._listener.handle_failed(error)

    def refuse_if_oversized(self, max_row_count: int) -> bool:
        """Fail for good, and return True, if the stream's KV rows would not even fit in an idle lane."""
        row_count = get_row_capacity(self.request)
        if row_count > max_row_count:
            self.fail(
                StreamError(
                    "context_length_exceeded",
                    f"The stream needs {row_count} KV rows, and board.kv_memory_mb allows {max_row_count}. "
                    "Start a shorter stream.",
                )
            )
        return row_count > max_row_count

    def record_event(self, kind: EventKind, detail: str = "") -> None:
        self._recorder.record_event(kind, len(self.token_ids) - len(self.request.prompt_token_ids), detail)

    def _record_prefix_hit(self, row_count: int, count_event: Callable[[str, int], None]) -> None:
        self._sequence.cached_count = min(row_count, self.shared_row_count)
        self._recorder.timeline.cached_token_count = row_count
        if self.request.scope != PUBLIC_SCOPE:
            count_event("prefix_query_tokens", len(self.token_ids))
            count_event("prefix_hit_tokens", row_count)

    def _fail_if_prefill_stalled(self, now: float) -> bool:
        is_stalled = self._stalls.has_progress_timed_out(now)
        if is_stalled:
            self.fail(
                StreamError(
                    "generation_stalled", f"The next token made no progress for {PROGRESS_TIMEOUT_S} s."
                )
            )
        return is_stalled

    def _get_credit_limit(self) -> int:
        return min(self._sequence.saved_length + RUN_AHEAD_TOKEN_COUNT, get_row_capacity(self.request))

    def _is_credit_due(self, end_position: int) -> bool:
        """Return whether a run that may start passes below end_position should get a higher limit now."""
        limit = self._get_credit_limit()
        return limit - end_position >= CREDIT_STEP or end_position < limit == get_row_capacity(self.request)

    def _receive_token(self, token: Token, now: float, eos_token_ids: Collection[int]) -> bool:
        """Pass on the tokens that are next, and return whether there were any and the stream continues."""
        if token.sequence_number < len(self.token_ids):
            return False
        self._sequence.buffer_token(token)
        if token.sequence_number > len(self.token_ids):
            self._stalls.expect_missing_token(now)
            return False
        self._stalls.record_token(now)
        self.progress = PrefillProgressFilter()
        while not self.is_stopped and (next_token := self._sequence.append_next_token()):
            if self._recorder.timeline.phase != "decode":
                self.record_event("decode")
            if self._sequence.is_last_token(next_token, eos_token_ids):
                self.record_event("end", "the last token")
                self._is_finished = True
                self.stop()
            if next_token.sequence_number == 0 and self.request.sampling.returns_prompt_logprobs:
                assert self.prompt_logprobs.is_complete
                next_token = replace(next_token, prompt_logprobs=tuple(self.prompt_logprobs.entries))
            self._listener.handle_generated(next_token)
        return not self.is_stopped
