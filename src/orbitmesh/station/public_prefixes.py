"""A station's copy of the public prefixes, and its part in keeping them cached (journal/public-prefixes.md).

A refresh is an ordinary generation of one token. It reuses the rows that exist, and computes the others.
On bands, it then spreads the rows to every satellite (bands/kv/prefix_spread.py).
Stations take over a due refresh in order of rank, so two of them refresh one prefix only in a partition.
"""

import math
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from orbitmesh.placement.step_times import TYPICAL_CONTEXT_LENGTH
from orbitmesh.protocol.context import NodeContext, get_context_limit
from orbitmesh.protocol.environment import Environment
from orbitmesh.protocol.public_prefix_messages import PrefixRefresh
from orbitmesh.protocol.public_prefixes import (
    MIN_PREFIX_CACHE_S,
    PREFIX_VERSION_KEY,
    PUBLIC_PREFIXES_PREFIX,
    PUBLIC_SCOPE,
    PrefixState,
    PublicPrefix,
    count_common_tokens,
    decode_prefixes,
    encode_saved_prefix,
)
from orbitmesh.protocol.streams import StreamError, StreamRequest, Token
from orbitmesh.protocol.transactions import Transaction, TransactionResult
from orbitmesh.routing.network import Network
from orbitmesh.station.backend import Stoppable
from orbitmesh.station.generator import Generator
from orbitmesh.station.prefix_index import BLOCK_TOKEN_COUNT

POLL_INTERVAL_S = 1.0
REFRESH_INTERVAL_S = 30.0
"""A prefix that no request uses is computed again within this time of the loss of its rows."""
RANK_DELAY_S = 2 * POLL_INTERVAL_S
"""A station waits this much longer than the one before it, which by then has announced its refresh."""


@dataclass(frozen=True)
class _Rendering:
    """The text from which a prefix's token ids were encoded."""

    prefix: PublicPrefix | None
    text: str | None
    check_time: float
    """After a change, the text is not compared before this time. A template may insert the seconds."""


@dataclass
class _Refresh:
    """The cache state of one prefix for one model, and the listener of its generation."""

    due_time: float
    handle_end: Callable[[StreamError | None], None]
    cached_time: float = -math.inf
    stream_id: str = ""
    """Kept after a failure, so that the next attempt continues from the finished rows."""
    task: Stoppable | None = None
    """The generation in progress, and then the spread."""

    def handle_admitted(self) -> None:
        pass

    def handle_generated(self, token: Token) -> None:
        self.handle_end(None)

    def handle_failed(self, error: StreamError) -> None:
        self.handle_end(error)


class PublicPrefixes:
    def __init__(
        self, environment: Environment, context: NodeContext, network: Network, generator: Generator
    ) -> None:
        self._environment = environment
        self._context = context
        self._network = network
        self._generator = generator
        self._interval_s = min(REFRESH_INTERVAL_S, context.scenario.service.prefix_cache_s / 2)
        self._token_ids: dict[str, NDArray[np.int32]] = {}
        """By prefix id, whole blocks. There are none if the model cannot use the prefix."""
        self._renderings: dict[str, _Rendering] = {}
        """With the keys of _token_ids."""
        self._refreshes: dict[tuple[str, str], _Refresh] = {}
        """By prefix id and model."""
        self._errors: dict[str, str] = {}
        """By prefix id, why this station's last refresh has failed."""
        self._version: bytes | None = None
        self._is_reading = False
        network.subscribe(PrefixRefresh, self._record_refresh)
        if context.scenario.service.prefix_cache_s >= MIN_PREFIX_CACHE_S:
            environment.call_at(environment.now, self._run_tick)

    def count_public_rows(self, request: StreamRequest) -> int:
        """Return the public_row_count of a new stream. A request with a cache_salt shares nothing."""
        if request.cache_salt or not self._token_ids:
            return 0
        prompt = np.array(request.prompt_token_ids[:-1], np.int32)
        count = max(count_common_tokens(prompt, token_ids) for token_ids in self._token_ids.values())
        return count - count % BLOCK_TOKEN_COUNT

    def get_states(self) -> dict[str, tuple[PrefixState, str | None]]:
        """Return each prefix's state and latest error. It is cached if that holds for every open model."""
        oldest_time = self._environment.now - 2 * self._interval_s
        states: dict[str, tuple[PrefixState, str | None]] = {}
        for prefix_id, token_ids in self._token_ids.items():
            times = [item.cached_time for key, item in self._refreshes.items() if key[0] == prefix_id]
            is_cached = min(times, default=-math.inf) > oldest_time
            state: PrefixState = "cached" if is_cached else "pending" if len(token_ids) else "failed"
            states[prefix_id] = state, self._errors.get(prefix_id)
        return states

    def _list_spread_ids(self) -> list[str]:
        """Return the longest prefixes that fit together. One below a typical context is cheap to copy."""
        free_count, prefix_ids = self._generator.max_spread_count, []
        for prefix_id, token_ids in sorted(self._token_ids.items(), key=lambda x: (-len(x[1]), x[0])):
            if TYPICAL_CONTEXT_LENGTH <= len(token_ids) <= free_count:
                free_count -= len(token_ids)
                prefix_ids.append(prefix_id)
        return prefix_ids

    def _run_tick(self) -> None:
        now = self._environment.now
        self._environment.call_at(now + POLL_INTERVAL_S, self._run_tick)
        if not self._is_reading:
            self._read_store(PREFIX_VERSION_KEY, self._check_version)
        for prefix_id, item in list(self._renderings.items()):
            is_due = now >= item.check_time
            if is_due and item.prefix and item.prefix.render_text(self._context.tokenizer) != item.text:
                self._encode_prefix(prefix_id, item.prefix, now + self._interval_s)
        self._update_refreshes()

    def _read_store(self, key_prefix: str, handle_values: Callable[[dict[str, bytes]], None]) -> None:
        def handle_results(results: list[TransactionResult] | None) -> None:
            self._is_reading = False
            if results:
                handle_values(results[0].values)

        self._is_reading = True
        self._environment.request_store([Transaction(read_prefixes=(key_prefix,))], handle_results)

    def _check_version(self, values: dict[str, bytes]) -> None:
        if values.get(PREFIX_VERSION_KEY) != self._version:
            self._read_store(PUBLIC_PREFIXES_PREFIX, self._load_prefixes)

    def _load_prefixes(self, values: dict[str, bytes]) -> None:
        self._version, prefixes = values.get(PREFIX_VERSION_KEY), decode_prefixes(values)
        for prefix_id in self._token_ids.keys() - prefixes.keys():
            del self._token_ids[prefix_id], self._renderings[prefix_id]
            self._errors.pop(prefix_id, None)
        for prefix_id, prefix in prefixes.items():
            if not len(self._token_ids.get(prefix_id, ())):
                self._encode_prefix(prefix_id, prefix, self._environment.now)
        self._update_refreshes()

    def _encode_prefix(self, prefix_id: str, prefix: PublicPrefix | None, check_time: float) -> None:
        """A prefix that was added under a higher context limit is shortened. New token ids are pending."""
        tokenizer = self._context.tokenizer
        text = prefix.render_text(tokenizer) if prefix else None
        self._renderings[prefix_id] = _Rendering(prefix, text, check_time)
        token_ids, _ = encode_saved_prefix(prefix, tokenizer)
        count = min(len(token_ids), get_context_limit(self._context) - 2)
        blocks = np.array(token_ids[: count - count % BLOCK_TOKEN_COUNT], np.int32)
        if not np.array_equal(blocks, self._token_ids.get(prefix_id, ())):
            self._remove_refreshes([key for key in self._refreshes if key[0] == prefix_id])
        self._token_ids[prefix_id] = blocks

    def _remove_refreshes(self, keys: list[tuple[str, str]]) -> None:
        for key in keys:
            if task := self._refreshes.pop(key).task:
                task.stop()

    def _update_refreshes(self) -> None:
        models = self._generator.models.list_open_models() if self._token_ids else []
        keys = [
            (prefix_id, model) for prefix_id, ids in self._token_ids.items() if len(ids) for model in models
        ]
        self._remove_refreshes([key for key in self._refreshes if key not in keys])
        for key in keys:
            refresh = self._refreshes.get(key) or self._add_refresh(*key)
            if refresh.task is None and self._environment.now >= refresh.due_time:
                self._start_refresh(refresh, *key)
            if refresh.task:
                self._network.send_to_stations(PrefixRefresh(*key, is_complete=False))

    def _add_refresh(self, prefix_id: str, model: str) -> _Refresh:
        """The first refresh waits for the next tick, by which all stations have read the prefix."""
        refresh = self._refreshes[prefix_id, model] = _Refresh(
            self._get_due_time(prefix_id, POLL_INTERVAL_S / 2),
            lambda error: self._end_generation(prefix_id, model, error),
        )
        return refresh

    def _get_due_time(self, prefix_id: str, delay_s: float) -> float:
        """The ranks depend on the prefix, which spreads the prefixes over the stations. Workers have none."""
        if self._environment.node_id in self._context.nodes.workers:
            return math.inf
        rank = (self._environment.node_id + zlib.crc32(prefix_id.encode())) % len(
            self._context.nodes.stations
        )
        return self._environment.now + delay_s + rank * RANK_DELAY_S

    def _create_request(self, prefix_id: str, model: str) -> StreamRequest:
        """A prompt's last row is never reused, so the prompt has one token more than the prefix."""
        token_ids = self._token_ids[prefix_id].tolist()
        return StreamRequest(
            prompt_token_ids=(*token_ids, token_ids[-1]),
            max_tokens=1,
            scope=PUBLIC_SCOPE,
            public_row_count=len(token_ids),
            model=model,
        )

    def _start_refresh(self, refresh: _Refresh, prefix_id: str, model: str) -> None:
        request = self._create_request(prefix_id, model)
        refresh.stream_id = refresh.stream_id or f"{self._environment.random.getrandbits(128):032x}"
        refresh.task = self._generator.start_generation(refresh.stream_id, request, (), refresh)

    def _end_generation(self, prefix_id: str, model: str, error: StreamError | None) -> None:
        """After a failure, every other station has its turn first."""
        refresh = self._refreshes[prefix_id, model]
        refresh.task = None
        if error:
            self._errors[prefix_id] = error.message
            refresh.due_time = self._environment.now + (len(self._context.nodes.stations) + 1) * RANK_DELAY_S
            return
        complete_refresh = partial(self._complete_refresh, prefix_id, model)
        if prefix_id in self._list_spread_ids():
            refresh.task = self._generator.spread_prefix(
                self._create_request(prefix_id, model), complete_refresh
            )
        if refresh.task is None:
            complete_refresh()

    def _complete_refresh(self, prefix_id: str, model: str) -> None:
        self._refreshes[prefix_id, model].task = None
        message = PrefixRefresh(prefix_id, model, is_complete=True)
        self._record_refresh(self._environment.node_id, message)
        self._network.send_to_stations(message)

    def _record_refresh(self, _station: int, message: PrefixRefresh) -> None:
        if (refresh := self._refreshes.get((message.prefix_id, message.model))) is None:
            return
        delay_s = self._interval_s if message.is_complete else RANK_DELAY_S
        refresh.due_time = max(refresh.due_time, self._get_due_time(message.prefix_id, delay_s))
        if message.is_complete:
            refresh.cached_time, refresh.stream_id = self._environment.now, ""
            self._errors.pop(message.prefix_id, None)
