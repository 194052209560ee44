"""The scenario of a command that names none."""

import sys

DEFAULT_SCENARIO = "lumara"
LARGE_MODEL_SCENARIO = "granite"


def choose_scenario(scenario_name: str | None, model: str | None) -> str:
    """Return scenario_name, or else the bundled scenario that one host can run with model."""
    if scenario_name is not None:
        return scenario_name
    if model is None:
        return DEFAULT_SCENARIO

    from orbitmesh.model.checkpoint import LARGE_MODEL_BYTES, fetch_config_file

    weight_bytes = fetch_config_file(model).estimate_weight_bytes()
    if weight_bytes < LARGE_MODEL_BYTES:
        return DEFAULT_SCENARIO
    print(
        f"Using the scenario {LARGE_MODEL_SCENARIO}: --model {model} has {weight_bytes / 1e9:.1f} GB of "
        f"weights, and {DEFAULT_SCENARIO} is sized for the stand-in. Give a SCENARIO to choose another.",
        file=sys.stderr,
    )
    return LARGE_MODEL_SCENARIO
