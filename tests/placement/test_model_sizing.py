"""`orbitmesh plan` sizes a model from its config.json, and says what it charged."""

import json

import numpy as np
import pytest
import transformers

from orbitmesh.model.profile import profile_model
from orbitmesh.placement.activations import get_probabilities
from tests.placement.test_plan_command import run_command


def test_qwen3_30b_is_planned_from_its_config_alone(tmp_path):
    transformers.Qwen3MoeConfig(num_hidden_layers=48, head_dim=128).save_pretrained(tmp_path)
    output = run_command(tmp_path / "config.json")
    for expected in ("top-8 of 128 experts", "the model's own dimensions, 30.5 GB", "Routing:    uniform"):
        assert expected in output


def test_shared_expert_is_charged_for_every_token(tmp_path):
    transformers.Qwen2MoeConfig().save_pretrained(tmp_path)  # The defaults are those of Qwen1.5-MoE-A2.7B.
    report = json.loads(run_command(tmp_path, "--json"))
    assert (report["dimension_source"], report["routing"]) == ("checkpoint", "uniform")
    layer_weight_count = 4 * 2048**2 + 3 * 2048 * (4 * 1408 + 5632) + 2 * 2048 * 300
    expected_flops = 2 * (24 * layer_weight_count + 2048 * 151_936)
    assert report["board_time_s"] == pytest.approx(expected_flops / 7.28e9, rel=0.005)
    assert report["activation_shares"][0][59:] == [0.0083, 0.125, 0.125, 0.125, 0.125]


def test_stand_in_is_charged_the_dimensions_of_the_scenario(tiny_model_directory):
    output = run_command(tiny_model_directory)
    for expected in ("the scenario's dimensions", "hidden size 4096", "Routing:    measured"):
        assert expected in output


def test_uniform_prior_and_measured_routing_agree_on_the_shared_expert(load_model):
    shape, activations = profile_model(str(load_model("qwen2").directory))
    assert activations.any()
    for probabilities in (get_probabilities(shape, activations), get_probabilities(shape, None)):
        singles = probabilities.diagonal(axis1=1, axis2=2)
        np.testing.assert_allclose(singles[:, 15:], 1)
        np.testing.assert_allclose(probabilities.sum(axis=2), singles * shape.top_k)
