"""A grammar's child process gives the matcher's masks, within limits of time and memory."""

import multiprocessing
import signal
import socket
import time
from contextlib import closing

import numpy as np
import pytest

from orbitmesh.model.grammar import grammar_pool, grammar_process
from orbitmesh.model.grammar.grammar import GrammarError, GrammarMatcher, create_json_grammar
from orbitmesh.model.grammar.grammar_pool import GrammarPool
from orbitmesh.model.grammar.grammar_process import GrammarProcess
from tests.support.cluster import wait_until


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


class SlowMatcher(GrammarMatcher):
    """Each token takes TOKEN_CPU_S of CPU time on any host."""

    TOKEN_CPU_S = 0.05

    def consume_tokens(self, token_ids):
        for index in super().consume_tokens(token_ids):
            yield index
            deadline = time.process_time() + self.TOKEN_CPU_S
            while time.process_time() < deadline:
                pass


def test_replay_ends_at_a_token_that_exceeds_the_cpu_limit(tiny_model, monkeypatch):
    monkeypatch.setattr(grammar_process, "GrammarMatcher", SlowMatcher)
    monkeypatch.setattr(SlowMatcher, "TOKEN_CPU_S", 2.0)
    with closing(GrammarProcess(*create_arguments(tiny_model, {}), cpu_limit_s=0.3)) as process:
        process.compute_mask([])
        with pytest.raises(GrammarError, match="s to compile"):
            process.compute_mask(tiny_model.tokenizer.encode_text("[", False) * 2)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_slow_grammar_within_the_cpu_limit_gets_its_masks(tiny_model, monkeypatch, is_resumed):
    monkeypatch.setattr(grammar_process, "GrammarMatcher", SlowMatcher)
    token_ids = tiny_model.tokenizer.encode_text("[", False) * 20
    with closing(GrammarProcess(*create_arguments(tiny_model, {}), cpu_limit_s=0.3)) as process:
        for count in range(len(token_ids) if is_resumed else 0, len(token_ids) + 1):
            assert process.compute_mask(token_ids[:count]).any()


def test_slow_replay_outlives_its_run_and_serves_only_its_prefix(tiny_model, monkeypatch):
    consumed_count, may_finish = multiprocessing.RawValue("i", 0), multiprocessing.RawValue("b", False)

    class CountingMatcher(SlowMatcher):
        def consume_tokens(self, token_ids):
            for index in super().consume_tokens(token_ids):
                while index == 8 and not may_finish.value:
                    time.sleep(0.01)
                consumed_count.value += 1
                yield index

    monkeypatch.setattr(grammar_process, "GrammarMatcher", CountingMatcher)
    monkeypatch.setattr(grammar_process, "SLOW_MASK_CPU_S", 0.2)
    pool, arguments = GrammarPool(), create_arguments(tiny_model, {})
    token_ids = tiny_model.tokenizer.encode_text("[", False) * 10
    with closing(pool.create_mask_source(*arguments)) as source:
        source.prepare_mask(token_ids)
        wait_until(lambda: consumed_count.value == 8)
    with closing(pool.create_mask_source(*arguments)) as source:
        source.compute_mask(token_ids[:2])  # Another stream's.
    may_finish.value, matcher = True, GrammarMatcher(*arguments)
    # Each run ends one token ahead of the next one's start.
    for _ in range(2):
        with closing(pool.create_mask_source(*arguments)) as source:
            for ids in (token_ids, token_ids + tiny_model.tokenizer.encode_text("1", False)):
                assert np.array_equal(source.compute_mask(ids), matcher.compute_mask(ids))
    assert consumed_count.value == 10 + 2 + 2
    monkeypatch.setattr(grammar_pool, "MAX_KEPT_PROCESS_COUNT", 0)
    with closing(pool.create_mask_source(*arguments)) as source:
        source.compute_mask(token_ids)
    assert pool.take_process(arguments, token_ids) is None


def test_idle_child_exits_without_blaming_the_grammar(tiny_model, monkeypatch):
    monkeypatch.setattr(grammar_process, "IDLE_TIMEOUT_S", 0.01)
    with closing(GrammarProcess(*create_arguments(tiny_model, {}))) as process:
        wait_until(lambda: not process.is_alive)
        with pytest.raises(ChildProcessError):
            process.compute_mask([])


def test_run_replaces_its_expired_child(tiny_model, monkeypatch):
    arguments, earlier_children = create_arguments(tiny_model, {}), set(multiprocessing.active_children())
    with closing(grammar_pool.GrammarPool().create_mask_source(*arguments)) as source:
        with monkeypatch.context() as patch:
            patch.setattr(grammar_process, "IDLE_TIMEOUT_S", 0.01)
            source.prepare_mask([])
        wait_until(lambda: set(multiprocessing.active_children()) <= earlier_children)
        token_ids = tiny_model.tokenizer.encode_text("[", False)
        assert np.array_equal(
            source.compute_mask(token_ids), GrammarMatcher(*arguments).compute_mask(token_ids)
        )


def test_memory_is_limited(tiny_model, monkeypatch):
    monkeypatch.setattr(grammar_process, "MAX_MEMORY_BYTES", 16 * 2**20)
    grammar = f'start: %json {{"type": "integer", "multipleOf": {2**30}}}'
    arguments = tiny_model.tokenizer, tiny_model.config.shape.vocabulary_size, grammar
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
