"""Bands on real processes, whose satellites run the steps of untraced passes in the compiled loop."""

from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from tokenizers import ByteLevelBPETokenizer

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.reference import ReferenceDecoder
from orbitmesh.runtime.transport.datagram_format import MAX_DATAGRAM_BYTES
from orbitmesh.satellite.bands.decode.pass_runner import ACTIVATION_SAMPLE_INTERVAL
from tests.support.cluster import REQUEST_TIMEOUT_S, start_cluster, wait_until
from tests.support.mesh_client import create_token_ids
from tests.support.mesh_cluster import PAIR_PRICE, SLICED_BANDS

PROMPT_LENGTH = 10
TOKEN_COUNT = 50
STREAM_COUNT = 4


def request_tokens(station_url, prompt):
    body = {"prompt": prompt, "max_tokens": TOKEN_COUNT, "ignore_eos": True, "return_token_ids": True}
    response = httpx.post(f"{station_url}/v1/completions", json=body, timeout=REQUEST_TIMEOUT_S)
    completion = response.raise_for_status().json()
    return completion["choices"][0]["token_ids"], completion["state_digests"]


def count_fewest_activations(cluster):
    """Return the lowest count of activations in any layer."""
    leaders = [node for node in cluster.get_status()["nodes"] if node.get("leader")]
    return min((sum(counts) for node in leaders for counts in node["details"]["activations"]), default=0)


@pytest.mark.parametrize(("spare_price", "group_size"), [(PAIR_PRICE, 2), (0, 3)])
def test_groups_give_the_reference_tokens(
    tmp_path, tiny_model, tiny_model_directory, spare_price, group_size
):
    prompts = [list(create_token_ids(PROMPT_LENGTH, seed)) for seed in range(STREAM_COUNT)]
    group_sizes = set()
    arguments = [f"--set={setting}" for setting in (*SLICED_BANDS, f"service.spare_price={spare_price}")]
    with start_cluster(tmp_path, tiny_model_directory, *arguments) as cluster, ThreadPoolExecutor() as pool:
        results = [pool.submit(request_tokens, cluster.station_urls[0], prompt) for prompt in prompts]

        def record_group_sizes():
            group_sizes.update(len(group) for lane in cluster.get_status()["band_lanes"] for group in lane)
            return all(result.done() for result in results)

        wait_until(record_group_sizes, 2 * REQUEST_TIMEOUT_S, 0.2)
        decoder = ReferenceDecoder(tiny_model)
        assert [result.result() for result in results] == [
            decoder.decode(prompt, TOKEN_COUNT, True)[:2] for prompt in prompts
        ]
        assert group_size in group_sizes
        sample_count = STREAM_COUNT * (TOKEN_COUNT // ACTIVATION_SAMPLE_INTERVAL)
        # Each sample counts two experts. A step loan would count none.
        wait_until(lambda: count_fewest_activations(cluster) >= sample_count, interval_s=0.5)


def test_shares_that_exceed_a_datagram_give_the_reference_tokens(tmp_path):
    import torch  # PyTorch loads slowly.
    import transformers

    from tests.support.random_models import create_random_model

    config = transformers.MixtralConfig(
        vocab_size=272,
        hidden_size=MAX_DATAGRAM_BYTES // 8,
        intermediate_size=16,
        num_hidden_layers=2,
        num_attention_heads=2,
        num_key_value_heads=2,
        head_dim=64,
        num_local_experts=4,
    )
    model_directory = tmp_path / "model"
    create_random_model(config, torch.bfloat16).save_pretrained(model_directory)
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator([], vocab_size=256, show_progress=False)
    tokenizer.save(str(model_directory / "tokenizer.json"))
    prompt = [5, 6, 7]
    expected = ReferenceDecoder(load_checkpoint(model_directory)).decode(prompt, TOKEN_COUNT, True)[:2]
    with start_cluster(tmp_path, model_directory, "--set=service.layout=bands") as cluster:
        assert request_tokens(cluster.station_urls[0], prompt) == expected
        assert "exited with status" not in cluster.log_path.read_text()
