"""A grammar's child process gives the matcher's masks, within limits of time and memory."""

import multiprocessing
import signal
import socket
import time
from contextlib import closing

import numpy as np
import pytest

from orbitmesh.model import grammar_process
from orbitmesh.model.grammar import GrammarError, GrammarMatcher, create_json_grammar
from orbitmesh.model.grammar_process import GrammarProcess
from tests.support.cluster import wait_until

AMBIGUOUS_SCHEMA = {
    "anyOf": [{"type": "array", "items": {"$ref": "#"}, "minItems": count} for count in range(1, 451)]
}


@pytest.fixture(autouse=True)
def disable_wall_clock_timeout(monkeypatch):
    monkeypatch.setattr(grammar_process, "MASK_TIMEOUT_S", 60)


def create_arguments(checkpoint, schema):
    return checkpoint.tokenizer, checkpoint.config.shape.vocabulary_size, create_json_grammar(schema)


def test_masks_equal_the_matchers_in_any_order(tiny_model):
    arguments = create_arguments(tiny_model, {"type": "object"})
    token_ids, matcher = tiny_model.tokenizer.encode_text('{"a": [1, 2]}', False), GrammarMatcher(*arguments)
    with closing(GrammarProcess(*arguments)) as process:
        assert not process.prepare_mask(token_ids[:2])
        for count in (0, 1, len(token_ids), 3):
            assert np.array_equal(
                process.compute_mask(token_ids[:count]), matcher.compute_mask(token_ids[:count])
            )
        with pytest.raises(GrammarError, match="cannot be enforced"):
            process.compute_mask(token_ids[1:])


def test_replay_of_an_ambiguous_grammar_exceeds_the_cpu_limit(tiny_model):
    with closing(GrammarProcess(*create_arguments(tiny_model, AMBIGUOUS_SCHEMA))) as process:
        process.compute_mask([])
        with pytest.raises(GrammarError, match="s to compile"):
            process.compute_mask(tiny_model.tokenizer.encode_text("[", False) * 200)


class SlowMatcher(GrammarMatcher):
    """Each token takes 0.05 s of CPU time on any host."""

    def compute_mask(self, token_ids):
        deadline = time.process_time() + 0.05 * (len(token_ids) - len(self._token_ids))
        while time.process_time() < deadline:
            pass
        return super().compute_mask(token_ids)


@pytest.mark.parametrize(
    "is_resumed",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=GrammarError,
                reason="One mask's CPU limit covers all tokens before a resume",
            ),
        ),
    ],
)
def test_slow_grammar_within_the_cpu_limit_gets_its_masks(tiny_model, monkeypatch, is_resumed):
    monkeypatch.setattr(grammar_process, "GrammarMatcher", SlowMatcher)
    token_ids = tiny_model.tokenizer.encode_text("[", False) * 20
    with closing(GrammarProcess(*create_arguments(tiny_model, {}), cpu_limit_s=0.3)) as process:
        for count in range(len(token_ids) if is_resumed else 0, len(token_ids) + 1):
            assert process.compute_mask(token_ids[:count]).any()


def test_memory_is_limited(tiny_model, monkeypatch):
    monkeypatch.setattr(grammar_process, "MAX_MEMORY_BYTES", 16 * 2**20)
    arguments = create_arguments(tiny_model, {"type": "integer", "multipleOf": 2**30})
    earlier_children = set(multiprocessing.active_children())
    with closing(GrammarProcess(*arguments, cpu_limit_s=20)) as process:
        (child,) = set(multiprocessing.active_children()) - earlier_children
        with pytest.raises(GrammarError, match="16 MiB"):
            process.compute_mask([])
    assert child.exitcode == -signal.SIGABRT


def test_child_holds_no_socket_of_its_parent_and_ends_at_close(tiny_model):
    reader, writer = socket.socketpair()
    with reader, closing(GrammarProcess(*create_arguments(tiny_model, {}))) as process:
        process.compute_mask([])
        writer.close()
        assert reader.recv(1, socket.MSG_DONTWAIT) == b""
        child_count = len(multiprocessing.active_children())
    wait_until(lambda: len(multiprocessing.active_children()) < child_count)


def test_killed_child_is_not_the_grammars_error(tiny_model):
    earlier_children = set(multiprocessing.active_children())
    with closing(GrammarProcess(*create_arguments(tiny_model, {}))) as process:
        (child,) = set(multiprocessing.active_children()) - earlier_children
        child.kill()
        with pytest.raises(ChildProcessError):
            process.compute_mask([])
