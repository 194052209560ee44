"""What the streams of one station share."""

from collections import Counter
from collections.abc import Container, Sequence
from functools import cached_property
from typing import Protocol

import tokenizers

from orbitmesh.model.text.tokenizer import Tokenizer
from orbitmesh.protocol.accounts import AccountTable
from orbitmesh.protocol.context import NodeContext
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.stream_messages import Admission
from orbitmesh.protocol.streams import FinishReason, GenerationListener, StreamRequest
from orbitmesh.station.streams.claims import ClaimTable
from orbitmesh.station.streams.connection import StreamConnection
from orbitmesh.station.streams.format_1_text import Format1Decoder
from orbitmesh.station.streams.group_commit import GroupCommitter
from orbitmesh.station.streams.idle_timeouts import IdleTimeoutTable
from orbitmesh.station.streams.read_queue import ReadQueue
from orbitmesh.station.streams.records import StreamRecord
from orbitmesh.station.streams.reply_text import ReplyDecoder
from orbitmesh.station.streams.retention import get_lease_end
from orbitmesh.station.streams.trace_names import TraceNames
from orbitmesh.station.wall_clocks import WallClocks


class GenerationHandle(Protocol):
    @property
    def progress_count(self) -> int: ...

    def confirm_saved(self, token_count: int) -> None: ...

    def stop(self) -> None: ...


class ServedModels(Protocol):
    """See ModelChooser."""

    @property
    def is_loaded(self) -> bool: ...

    def is_served(self, model: str) -> bool: ...

    def find_model_name(self, model: str) -> str | None: ...

    def is_selectable(self, name: str) -> bool: ...

    def choose_model(self, request: StreamRequest) -> str: ...


class TokenGenerator(Protocol):
    @property
    def models(self) -> ServedModels: ...

    @property
    def is_drained(self) -> bool: ...

    @property
    def has_drain_expired(self) -> bool:
        """Whether the station has been drained for so long that its streams must end."""

    @property
    def lacks_link(self) -> bool: ...

    def has_limited_request(self, scope: str) -> bool:
        """Return whether a request of scope waits at any station because of max_streams."""

    def has_capacity_shortage(self) -> bool:
        """Return whether a request waits for capacity at any station."""

    def choose_station(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        excluded_stations: Container[int],
    ) -> int | None:
        """Return another station that can continue a generation that ended with NO_LINK, if there is one."""

    def hold_admission(self, stream_id: str, request: StreamRequest) -> None:
        """Count a stream that is between two generations against max_streams. Repeat until it has one."""

    def start_generation(
        self,
        stream_id: str,
        request: StreamRequest,
        generated_token_ids: Sequence[int],
        listener: GenerationListener,
        admission: Admission = Admission.NONE,
    ) -> GenerationHandle: ...


class TextDecoder(Protocol):
    held_text: str

    def add_token(self, token_id: int) -> tuple[str, FinishReason | None]: ...


class StreamServices:
    def __init__(
        self,
        environment: Environment,
        context: NodeContext,
        tokenizer: Tokenizer,
        generator: TokenGenerator,
        accounts: AccountTable,
        clocks: WallClocks,
        claims: ClaimTable,
        idle_timeouts: IdleTimeoutTable,
    ) -> None:
        self.environment = environment
        self.identity = context.model_identity
        self.generator = generator
        self.accounts = accounts
        self.committer = GroupCommitter(environment, claims, has_workers=bool(context.nodes.workers))
        self.reads = ReadQueue(environment, self.committer)
        self.trace_names = TraceNames(context.nodes, self.committer)
        self.claims = claims
        self.idle_timeouts = idle_timeouts
        self.replaying_connections: dict[StreamConnection, None] = {}
        """The connections of existing streams that no ActiveStream has taken over yet."""
        self.counters: Counter[str] = Counter()
        self._context = context
        self._clocks = clocks
        self._tokenizer = tokenizer

    def get_lease_end(self) -> int:
        return get_lease_end(max(self._clocks.list_wall_times()), self._context.scenario.emulation.time_scale)

    def create_decoder(self, record: StreamRecord) -> TextDecoder:
        request, eos_token_ids = record.request, self._context.model.eos_token_ids
        if not record.has_format_1_text:
            return ReplyDecoder(request, self._tokenizer, eos_token_ids)
        if request.ignore_eos:
            return self.create_format_1_decoder(request)
        return Format1Decoder(request, self._format_1_tokenizer, eos_token_ids)

    def create_format_1_decoder(self, request: StreamRequest) -> TextDecoder:
        """Decode exactly as format 1 did, in which the tokenizer's own EOS token ended no reply."""
        return Format1Decoder(request, self._format_1_tokenizer, self._context.model.configured_eos_token_ids)

    @cached_property
    def _format_1_tokenizer(self) -> tokenizers.Tokenizer:
        return tokenizers.Tokenizer.from_str(self.identity.tokenizer_definition)
