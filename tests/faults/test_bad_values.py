"""A damaged token id, an overflow or a tensor of the wrong size never becomes a token."""

import shutil
from copy import deepcopy

import msgspec
import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.protocol.decode_messages import GroupHandoff
from orbitmesh.protocol.kv_messages import Mirror, RowsReply
from orbitmesh.protocol.lane_messages import ExpertReply, ExpertRequest, Handoff, Partial
from orbitmesh.protocol.prefill_messages import PrefillChunk
from orbitmesh.station.token_sequence import TokenSequence
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import SLICED_BANDS, create_lane, start_mesh

REMOTE_EXPERT_LANE = msgspec.structs.replace(create_lane(), expert_hosts=(((16, 17),) * 8,) * 4)
OVERFLOW_TOKEN_ID = 700


@pytest.fixture(params=["lanes", "bands"])
def start_cluster(request):
    """Like start_mesh. On bands, the planner's plan replaces the given lanes."""
    if request.param == "lanes":
        return start_mesh
    return lambda checkpoint, _plan, *overrides: start_mesh(checkpoint, None, *SLICED_BANDS, *overrides)


def create_scaled_model(source_directory, directory, name_parts, factor, row=slice(None)):
    """Return a copy of the model in which row of each tensor with one of name_parts is times factor."""
    shutil.copytree(source_directory, directory)
    tensors = load_file(directory / "model.safetensors")
    for name, tensor in tensors.items():
        if any(part in name for part in name_parts):
            tensor[row] = np.clip(tensor[row].astype(np.float64) * factor, -3e38, 3e38)
    save_file(tensors, directory / "model.safetensors")
    return load_checkpoint(directory)


def test_damaged_token_id_is_an_error_and_leaves_the_prefix_cache_intact(
    start_cluster, tiny_model, monkeypatch
):
    cluster = start_cluster(tiny_model, (create_lane(),))
    prompt = create_token_ids(30)
    stream = open_stream(cluster, prompt, 2000)
    stream.wait_for_tokens(20)
    cluster.inject("kill", [stream.station], 1)
    cluster.run_for(3)
    history = [*prompt, *(token.token_id for token in stream.tokens)]
    history[35] ^= 1
    create_sequence = TokenSequence.__init__

    def create_damaged_sequence(sequence, *arguments):
        create_sequence(sequence, *arguments)
        sequence.token_ids[35] ^= 1

    with monkeypatch.context() as patch:
        patch.setattr(TokenSequence, "__init__", create_damaged_sequence)
        resumed = stream.resume(1)
        resumed.wait_for_end()
    open_stream(cluster, history, 20, station_index=1).check_reply()
    assert resumed.error.code == "token_conflict"


@pytest.mark.parametrize(
    ("name_parts", "factor"),
    [
        ([".w1.", ".w3."], 1e30),
        ([".w2."], 1e12),
        ([".q_proj.", ".k_proj."], 1e30),
        ([".o_proj."], 1e12),
        ([".gate."], 1e39),
        (["lm_head"], 1e39),
    ],
)
def test_overflow_is_an_error(start_cluster, tiny_model_directory, tmp_path, name_parts, factor):
    model = create_scaled_model(tiny_model_directory, tmp_path / "model", name_parts, factor)
    with pytest.raises(UsageError, match="NaN"):
        ReferenceDecoder(model).decode(create_token_ids(5), 20, True)
    cluster = start_cluster(model, (REMOTE_EXPERT_LANE,))
    stream = open_stream(cluster, create_token_ids(5), 20)
    stream.wait_for_end(3)
    assert not stream.tokens and stream.error.code == "numeric_overflow"


@pytest.fixture(scope="module")
def last_layer_overflow_model(tiny_model_directory, tmp_path_factory):
    """Only OVERFLOW_TOKEN_ID sets column 0 of the state, which overflows in the last layer's experts."""
    directory = tmp_path_factory.mktemp("last-layer") / "model"
    shutil.copytree(tiny_model_directory, directory)
    tensors = load_file(directory / "model.safetensors")
    for name, tensor in tensors.items():
        if ".o_proj." in name or ".w2." in name:
            tensor[0] = 0
        elif ".layers.3." in name and (".w1." in name or ".w3." in name):
            tensor[:, 0] = 1e15
    embedding = tensors["model.embed_tokens.weight"]
    embedding[:, 0] = np.arange(len(embedding)) == OVERFLOW_TOKEN_ID
    save_file(tensors, directory / "model.safetensors")
    return load_checkpoint(directory)


@pytest.mark.parametrize("position", [1, 8])
def test_overflow_in_an_unused_output_of_the_last_layer_is_no_error(
    start_cluster, last_layer_overflow_model, position
):
    prompt = list(create_token_ids(10))
    prompt[position] = OVERFLOW_TOKEN_ID
    cluster = start_cluster(last_layer_overflow_model, (REMOTE_EXPERT_LANE,))
    for salt, sampling in (("greedy", GREEDY), ("sampled", SamplingOptions(temperature=1.0, seed=1))):
        open_stream(cluster, prompt, 3, cache_salt=salt, sampling=sampling).check_reply()


@pytest.mark.parametrize(
    ("position", "sampling"),
    [(9, GREEDY), (1, SamplingOptions(top_logprob_count=0, returns_prompt_logprobs=True))],
)
def test_overflow_in_a_used_output_of_the_last_layer_is_an_error(
    start_cluster, last_layer_overflow_model, position, sampling
):
    prompt = list(create_token_ids(10))
    prompt[position] = OVERFLOW_TOKEN_ID
    with pytest.raises(UsageError, match="NaN"):
        ReferenceDecoder(last_layer_overflow_model).decode(prompt, 3, True, sampling)
    cluster = start_cluster(last_layer_overflow_model, (REMOTE_EXPERT_LANE,))
    stream = open_stream(cluster, prompt, 3, sampling=sampling)
    stream.wait_for_end(3)
    assert not stream.tokens and stream.error.code == "numeric_overflow"


def test_overflow_ends_only_its_own_stream(start_cluster, tiny_model_directory, tmp_path):
    model = create_scaled_model(
        tiny_model_directory, tmp_path / "model", ["embed_tokens"], 1e12, OVERFLOW_TOKEN_ID
    )
    cluster = start_cluster(model, None)
    other_stream = open_stream(cluster, create_token_ids(5), 30)
    stream = open_stream(cluster, (*create_token_ids(5), OVERFLOW_TOKEN_ID), 30)
    other_stream.check_reply()
    assert not stream.tokens and stream.error.code == "numeric_overflow"


@pytest.mark.parametrize(
    "resize",
    [
        lambda data: b"",
        lambda data: data[:8],
        lambda data: data[:-1],
        lambda data: data[: len(data) // 2],
        lambda data: data * 2,
    ],
    ids=["empty", "scalar", "truncated", "halved", "doubled"],
)
def test_tensor_of_the_wrong_size_is_dropped_and_counted(start_cluster, tiny_model, monkeypatch, resize):
    """The first message with each tensor is damaged, and the stream recovers."""
    fields = [
        (Handoff, "state"),
        (Mirror, "rows"),
        (Partial, "value"),
        (Partial, "rows"),
        (ExpertRequest, "normalized"),
        (ExpertReply, "partial"),
        (RowsReply, "rows"),
    ]
    cluster = start_cluster(tiny_model, (REMOTE_EXPERT_LANE,))
    if cluster.context.group_model:
        fields = [(PrefillChunk, "states"), (RowsReply, "rows"), (GroupHandoff, "state"), (Mirror, "rows")]
    field_count = len(fields)

    def damage_message(network, destination, message):
        message_type, name = fields[0] if fields else (None, "")
        value = getattr(message, name) if type(message) is message_type else None
        if not (value and isinstance(value, bytes | dict)):
            return True
        del fields[0]
        damaged = deepcopy(message)
        is_by_layer = isinstance(value, dict)
        setattr(damaged, name, {key: resize(value[key]) for key in value} if is_by_layer else resize(value))
        send(network, destination, damaged)
        return False

    send = filter_messages(monkeypatch, damage_message)
    stream = open_stream(cluster, create_token_ids(10), 60)
    stream.wait_for_tokens(10)
    malformed_count = cluster.sum_statuses("malformed_frames", [0])
    cluster.inject("kill", [0], 0.1)
    stream.check_reply()
    assert not fields
    assert malformed_count + cluster.sum_statuses("malformed_frames", cluster.nodes.satellites) == field_count


def test_resume_that_can_never_fit_is_refused_for_good(start_cluster, tiny_model):
    """The cluster restarts on the same store with less KV memory."""
    cluster = start_cluster(tiny_model, (create_lane(),))
    stream = open_stream(cluster, create_token_ids(10), 2000)
    stream.wait_for_tokens(3)
    overrides = ("board.kv_memory_mb=20", "service.context_limit=256")
    restarted = start_cluster(tiny_model, (create_lane(),), *overrides)
    restarted.store = cluster.store
    stream._cluster = restarted
    resumed = stream.resume(0)
    resumed.wait_for_end()
    assert resumed.error.code == "context_length_exceeded"
