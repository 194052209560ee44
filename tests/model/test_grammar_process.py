"""A grammar's child process gives the matcher's masks, within limits of time and memory."""

import multiprocessing
import signal
import socket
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
