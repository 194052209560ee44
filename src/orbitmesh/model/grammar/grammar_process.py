"""A grammar's matcher in a child process, with limits on its CPU time and memory.

llguidance's own limits do not bound every step, and a thread cannot be interrupted. The child is forked, so
it shares the index of the vocabulary.
"""

import faulthandler
import gc
import math
import multiprocessing
import os
import resource
import signal
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from multiprocessing.connection import Connection

import numpy as np
import psutil
from numpy.typing import NDArray

from orbitmesh.model.grammar.grammar import GrammarError, GrammarMatcher, load_vocabulary
from orbitmesh.model.text.tokenizer import Tokenizer

MAX_COMPILE_CPU_S = 0.25
"""For a new request's compilation and first mask."""
MAX_MASK_CPU_S = 1.0
"""For one token and the mask after it. A new child has it for its compilation, and for each earlier token."""
MAX_TOKEN_CPU_S = 0.0002
"""Added to a token's limit for each token that precedes it."""
MAX_MEMORY_BYTES = 256 * 2**20
SLOW_MASK_CPU_S = 0.1
"""A child that takes longer for one token and its mask continues at the lowest CPU priority."""
MASK_TIMEOUT_S = 3.0
"""In wall-clock seconds, for a caller that blocks."""
IDLE_TIMEOUT_S = 300.0
"""In wall-clock seconds. A child that gets no request for this long exits."""

PackedMasks = tuple[bytes, bytes]
"""The bits of the mask, and those of the fallback mask or none."""


class GrammarProcess:
    """A MaskSource. OSError means that the host, and not the grammar, has caused a failure."""

    def __init__(
        self, tokenizer: Tokenizer, vocabulary_size: int, grammar: str, cpu_limit_s: float = MAX_MASK_CPU_S
    ) -> None:
        load_vocabulary(tokenizer, vocabulary_size)
        self._vocabulary_size = vocabulary_size
        self._cpu_limit_s = cpu_limit_s
        self._token_ids: list[int] | None = None
        """Those of the latest request to the child, which gets one at a time."""
        self._result: PackedMasks | Exception | None = b"", b""
        """The masks or an error. None while the child computes."""
        self.replayed_ids: list[int] = []
        """Those of the latest request that did not just add one token."""
        self._connection, child_connection = multiprocessing.Pipe()
        self._process = multiprocessing.get_context("fork").Process(
            target=_serve_masks,
            args=(child_connection, tokenizer, vocabulary_size, grammar, cpu_limit_s),
            daemon=True,
        )
        with child_connection:
            self._process.start()

    @property
    def has_slow_replay(self) -> bool:
        """Whether the child is still replaying replayed_ids, and has used CPU time that is worth keeping."""
        if self._result is not None or self._token_ids != self.replayed_ids:
            return False
        with suppress(psutil.Error):
            times = psutil.Process(self._process.pid).cpu_times()
            return bool(times.user + times.system > SLOW_MASK_CPU_S)
        return False

    @property
    def is_alive(self) -> bool:
        return self._process.is_alive()

    @property
    def has_expired(self) -> bool:
        return self._process.exitcode == 0

    def prepare_mask(self, token_ids: Sequence[int]) -> bool:
        if self._result is None and self._connection.poll():
            self._result = self._receive_result()
        if self._result is not None and self._token_ids != list(token_ids):
            if list(token_ids[:-1]) != (self._token_ids or []):
                self.replayed_ids = list(token_ids)
            self._token_ids, self._result = list(token_ids), None
            with suppress(ConnectionError):  # _receive_result reports why the child has ended.
                self._connection.send(self._token_ids)
        return self._result is not None

    def compute_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_]:
        return self._unpack_mask(self._wait_for_masks(token_ids)[0])

    def compute_fallback_mask(self, token_ids: Sequence[int]) -> NDArray[np.bool_] | None:
        bits = self._wait_for_masks(token_ids)[1]
        return self._unpack_mask(bits) if bits else None

    def _wait_for_masks(self, token_ids: Sequence[int]) -> PackedMasks:
        while not self.prepare_mask(token_ids):
            if not self._connection.poll(MASK_TIMEOUT_S):
                raise TimeoutError(f"the grammar's process did not answer within {MASK_TIMEOUT_S} s")
        if isinstance(self._result, Exception):
            raise self._result
        assert self._result is not None
        return self._result

    def _unpack_mask(self, bits: bytes) -> NDArray[np.bool_]:
        return np.unpackbits(np.frombuffer(bits, np.uint8), count=self._vocabulary_size).view(np.bool_)

    def close(self) -> None:
        """Does not wait for the child's end. multiprocessing reaps it when it starts another."""
        self._process.kill()
        self._connection.close()

    def _receive_result(self) -> PackedMasks | Exception:
        try:
            result: PackedMasks | GrammarError = self._connection.recv()
            return result
        except (EOFError, OSError):
            self._process.join()
        if self._process.exitcode in (0, -signal.SIGKILL, -signal.SIGTERM):
            return ChildProcessError("the grammar's process was killed or has expired")
        return GrammarError(
            f"the schemas take more than {MAX_MEMORY_BYTES // 2**20} MiB or {self._cpu_limit_s} s to compile "
            "and match one token; use fewer alternatives, properties or patterns, or a smaller multipleOf"
        )


def check_grammar(tokenizer: Tokenizer, vocabulary_size: int, grammar: str) -> None:
    """Raise GrammarError unless grammar compiles quickly and allows a first token. May raise OSError."""
    with closing(GrammarProcess(tokenizer, vocabulary_size, grammar, MAX_COMPILE_CPU_S)) as process:
        process.compute_mask(())


def _serve_masks(
    connection: Connection, tokenizer: Tokenizer, vocabulary_size: int, grammar: str, cpu_limit_s: float
) -> None:
    """The child's program. It ends with EOFError if the parent dies."""
    _isolate_process(connection.fileno())
    matcher, start_time = None, math.inf

    def lower_priority_if_slow() -> None:
        if time.process_time() - start_time > SLOW_MASK_CPU_S:
            os.setpriority(os.PRIO_PROCESS, 0, 19)

    while connection.poll(IDLE_TIMEOUT_S):
        token_ids = connection.recv()
        signal.setitimer(signal.ITIMER_PROF, cpu_limit_s)
        try:
            matcher = matcher or GrammarMatcher(tokenizer, vocabulary_size, grammar)
            for index in matcher.consume_tokens(token_ids):
                lower_priority_if_slow()
                start_time = time.process_time()
                signal.setitimer(signal.ITIMER_PROF, cpu_limit_s + MAX_TOKEN_CPU_S * (index + 1))
            masks = matcher.compute_mask(token_ids), matcher.compute_fallback_mask(token_ids)
            connection.send(tuple(b"" if mask is None else np.packbits(mask).tobytes() for mask in masks))
        except GrammarError as error:
            connection.send(error)
        lower_priority_if_slow()


def _isolate_process(kept_descriptor: int) -> None:
    gc.disable()  # A collection would copy the parent's pages, and run its finalizers.
    faulthandler.disable()
    for signal_number in (signal.SIGPROF, signal.SIGTERM):  # Both terminate by default.
        signal.signal(signal_number, signal.SIG_DFL)
    # A copy of one of the parent's sockets would keep its connection open.
    os.closerange(0, kept_descriptor)
    os.closerange(kept_descriptor + 1, os.sysconf("SC_OPEN_MAX"))
    data_limit = psutil.Process().memory_info().data + MAX_MEMORY_BYTES
    resource.setrlimit(resource.RLIMIT_DATA, (data_limit, data_limit))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A failed allocation aborts.
