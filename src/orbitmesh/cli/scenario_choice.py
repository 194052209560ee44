"""The scenario of a command that names none."""

import sys

DEFAULT_SCENARIO = "lumara"
LARGE_MODEL_SCENARIO = "granite"


def choose_scenario(scenario_name: str | None, model: str | None) -> str:
    """Return scenario_name, or else the small bundled fleet for a real model that it can hold."""
    if scenario_name is not None:
        return scenario_name
    if model is None:
        return DEFAULT_SCENARIO

    from orbitmesh.model.checkpoint.loading import LARGE_MODEL_BYTES, fetch_config_file
    from orbitmesh.scenario.costs import BYTES_PER_MB
    from orbitmesh.scenario.loading import load_scenario

    file, scenario = fetch_config_file(model), load_scenario(LARGE_MODEL_SCENARIO)
    weight_bytes = file.estimate_weight_bytes()
    charged_mb = file.create_shape().count_weights() * scenario.cost_model.weight_bytes / BYTES_PER_MB
    pair_count = scenario.constellation.satellite_count // 2  # Both members hold their stage's blocks.
    if weight_bytes < LARGE_MODEL_BYTES or charged_mb > pair_count * scenario.board.weight_memory_mb:
        return DEFAULT_SCENARIO
    print(
        f"Using the scenario {LARGE_MODEL_SCENARIO}: --model {model} has {weight_bytes / 1e9:.1f} GB of "
        f"weights, and {DEFAULT_SCENARIO} is sized for the stand-in. Give a SCENARIO to choose another.",
        file=sys.stderr,
    )
    return LARGE_MODEL_SCENARIO
