"""The settings of transformers' `generate` that a checkpoint can carry."""

from pathlib import Path
from typing import Any

from orbitmesh.errors import UsageError

NEUTRAL_VALUES: dict[str, tuple[Any, ...]] = {
    "bad_words_ids": ([],),
    "begin_suppress_tokens": ([],),
    "cache_implementation": (
        "dynamic",
        "static",
        "offloaded",
        "offloaded_static",
        "hybrid",
        "sliding_window",
    ),
    "constraints": (),
    "dola_layers": (),
    "encoder_no_repeat_ngram_size": (0,),
    "encoder_repetition_penalty": (1,),
    "exponential_decay_length_penalty": (),
    "force_words_ids": (),
    "forced_bos_token_id": (),
    "forced_eos_token_id": (),
    "guidance_scale": (1,),
    "max_time": (),
    "min_length": (0,),
    "min_new_tokens": (0,),
    "no_repeat_ngram_size": (0,),
    "num_beams": (1,),
    "num_return_sequences": (1,),
    "penalty_alpha": (0,),
    "repetition_penalty": (1,),
    "sequence_bias": ([], {}),
    "stop_strings": ([],),
    "suppress_tokens": ([],),
    "token_healing": (False,),
    "watermarking_config": (),
}
"""The keys that change a greedy reply and are not implemented, and the values besides null that do not.

The sampling and maximum length keys are absent, because each request decides those.
"""


def check_generation_settings(path: Path, values: dict[str, Any]) -> None:
    for key, neutral_values in NEUTRAL_VALUES.items():
        if values.get(key) not in (None, *neutral_values):
            raise UsageError(
                f"unsupported model {path}: {key} = {values[key]!r:.80} changes the output and is not "
                "implemented; remove the key to decode without it"
            )
