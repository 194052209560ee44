"""A lost report of a prompt's log probabilities is computed again before the first token."""

import pytest

from orbitmesh.model.sampling_options import SamplingOptions
from orbitmesh.protocol.run_messages import PromptLogprobs
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import start_mesh

pytestmark = pytest.mark.parametrize("layout", ["lanes", "bands"])


def open_lossy_stream(checkpoint, monkeypatch, layout, lossy_run_count):
    """The first lossy_run_count runs lose the report of position 10. One prefill takes over 8.5 s."""
    cluster = start_mesh(checkpoint, None, f"service.layout={layout}", "board.gflops=3")
    run_ids = {}

    def drop_report(_network, _destination, message):
        if not isinstance(message, PromptLogprobs) or not 0 <= 10 - message.position < len(message.logprobs):
            return True
        return run_ids.setdefault(message.run_id, len(run_ids)) >= lossy_run_count

    filter_messages(monkeypatch, drop_report)
    sampling = SamplingOptions(top_logprob_count=1, returns_prompt_logprobs=True)
    stream = open_stream(cluster, create_token_ids(200), 2, sampling=sampling)
    stream.wait_for_end()
    assert len(run_ids) > 1
    return stream


def test_stream_gets_every_value_after_a_lost_report(tiny_model, monkeypatch, layout):
    open_lossy_stream(tiny_model, monkeypatch, layout, 1).check_reply()


def test_report_that_is_always_lost_ends_in_an_error(tiny_model, monkeypatch, layout):
    stream = open_lossy_stream(tiny_model, monkeypatch, layout, 99)
    assert stream.error.code == "generation_stalled" and not stream.tokens
