"""The supported subset of Hugging Face's Mixtral and GraniteMoe configurations."""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
from pydantic import (
    AliasChoices,
    BaseModel,
    ConfigDict,
    Field,
    NonNegativeInt,
    PositiveFloat,
    PositiveInt,
    ValidationError,
)

from orbitmesh.errors import UsageError
from orbitmesh.model.files import read_json_object
from orbitmesh.model.generation_config import check_generation_settings
from orbitmesh.scenario.costs import ModelShape
from orbitmesh.validation import describe_validation_error

Architecture = Literal["mixtral", "granitemoe"]
TiledSize = Annotated[int, Field(gt=0, multiple_of=16)]
CONFIG_FILE_NAMES = ["config.json", "generation_config.json", "adapter_config.json"]
DEFAULT_ROPE_THETA = {"mixtral": 1e6, "granitemoe": 1e4}


@dataclass(frozen=True)
class ModelConfig:
    name: str
    architecture: Architecture
    shape: ModelShape
    eos_token_ids: frozenset[int]
    max_position_count: int
    head_size: int
    rope_theta: float
    norm_epsilon: float
    embedding_scale: float
    attention_scale: float
    residual_scale: float
    logit_divisor: float
    has_tied_embedding: bool
    block_dtype: np.dtype[Any]
    """uint16 (bfloat16 bits) for a bfloat16 checkpoint, and otherwise float32."""


class RopeSettings(BaseModel):
    model_config = ConfigDict(extra="forbid")

    rope_type: Literal["default"] = "default"
    type: Literal["default"] = "default"
    rope_theta: PositiveFloat | None = None
    partial_rotary_factor: Literal[1] | None = None
    # The default type does not read these.
    factor: float | None = None
    original_max_position_embeddings: int | None = None


class ConfigFile(BaseModel):
    """The keys of config.json that affect the output, with the values that the kernels implement."""

    model_config = ConfigDict(allow_inf_nan=False)

    model_type: Architecture
    num_hidden_layers: PositiveInt
    num_local_experts: PositiveInt
    num_experts_per_tok: PositiveInt
    num_attention_heads: PositiveInt
    num_key_value_heads: PositiveInt
    hidden_size: TiledSize
    intermediate_size: TiledSize
    vocab_size: Annotated[int, Field(ge=16)]
    max_position_embeddings: PositiveInt
    rms_norm_eps: PositiveFloat
    head_dim: PositiveInt | None = None
    eos_token_id: NonNegativeInt | list[NonNegativeInt] | None = 2
    tie_word_embeddings: bool = False
    sliding_window: PositiveInt | None = None
    rope_theta: PositiveFloat | None = None
    rope_parameters: RopeSettings | None = None
    rope_scaling: RopeSettings | None = None
    embedding_multiplier: float = 1.0
    attention_multiplier: float = 1.0
    residual_multiplier: float = 1.0
    logits_scaling: PositiveFloat = 1.0
    hidden_act: Literal["silu"] = "silu"
    attention_bias: Literal[False] = False
    partial_rotary_factor: Literal[1] | None = None
    is_causal: Literal[True] = True
    attention_chunk_size: None = None
    per_layer_config: None = None
    quantization_config: None = None
    configuration_files: None = None
    transformers_weights: None = None
    dtype: str | None = Field(default=None, validation_alias=AliasChoices("dtype", "torch_dtype"))

    @property
    def head_size(self) -> int:
        return self.head_dim or self.hidden_size // self.num_attention_heads

    def estimate_weight_bytes(self) -> int:
        """Return the size of all blocks in memory, without the norms."""
        attention_rows = 2 * (self.num_attention_heads + self.num_key_value_heads) * self.head_size
        expert_rows = self.num_local_experts * (3 * self.intermediate_size + 1)
        row_count = self.num_hidden_layers * (attention_rows + expert_rows) + 2 * self.vocab_size
        return row_count * self.hidden_size * (2 if self.dtype == "bfloat16" else 4)


def read_config_file(directory: Path) -> ConfigFile:
    path, generation_path, adapter_path = (directory / name for name in CONFIG_FILE_NAMES)
    if adapter_path.exists():
        raise UsageError(
            f"unsupported model {adapter_path}: adapters are not implemented; merge the adapter into the "
            "weights with PEFT's merge_and_unload, or remove the file to serve the base model"
        )
    values = read_json_object(path)
    if not generation_path.exists():
        generation_path = path  # transformers then takes the generation settings from config.json.
    generation_values = read_json_object(generation_path)
    check_generation_settings(generation_path, generation_values)
    if generation_values.get("eos_token_id") is not None:
        values["eos_token_id"] = generation_values["eos_token_id"]
    try:
        file = ConfigFile.model_validate(values)
    except ValidationError as error:
        raise UsageError(
            f"unsupported model {path}: {describe_validation_error(error, ConfigFile)}"
        ) from error
    for key, value, is_valid, requirement in [
        ("head_dim", file.head_size, file.head_size > 0 and file.head_size % 2 == 0, "be even and positive"),
        (
            "num_key_value_heads",
            file.num_key_value_heads,
            file.num_attention_heads % file.num_key_value_heads == 0,
            "divide num_attention_heads",
        ),
        (
            "num_experts_per_tok",
            file.num_experts_per_tok,
            file.num_experts_per_tok <= file.num_local_experts,
            "be at most num_local_experts",
        ),
    ]:
        if not is_valid:
            raise UsageError(f"unsupported model {path}: {key} = {value} must {requirement}")
    return file


def read_model_config(directory: Path, name: str, block_dtype: np.dtype[Any]) -> ModelConfig:
    file = read_config_file(directory)
    is_granite = file.model_type == "granitemoe"
    eos_token_ids = [file.eos_token_id] if isinstance(file.eos_token_id, int) else file.eos_token_id or []
    # As in transformers, a rope_scaling that is not empty replaces all of rope_parameters.
    rope = (
        file.rope_scaling
        if file.rope_scaling and file.rope_scaling.model_fields_set
        else file.rope_parameters
    )
    rope_theta = (rope or RopeSettings()).rope_theta or file.rope_theta
    return ModelConfig(
        name=name,
        architecture=file.model_type,
        shape=ModelShape(
            layer_count=file.num_hidden_layers,
            expert_count=file.num_local_experts,
            top_k=file.num_experts_per_tok,
            head_group_count=file.num_key_value_heads,
            hidden_size=file.hidden_size,
            expert_size=file.intermediate_size,
            vocabulary_size=file.vocab_size,
            query_size=file.num_attention_heads * file.head_size,
            kv_size=file.num_key_value_heads * file.head_size,
        ),
        eos_token_ids=frozenset(eos_token_ids),
        # Within its window, sliding-window attention equals full attention.
        max_position_count=min(
            file.max_position_embeddings, file.sliding_window or file.max_position_embeddings
        ),
        head_size=file.head_size,
        rope_theta=rope_theta or DEFAULT_ROPE_THETA[file.model_type],
        norm_epsilon=file.rms_norm_eps,
        embedding_scale=file.embedding_multiplier if is_granite else 1.0,
        attention_scale=file.attention_multiplier if is_granite else 1 / math.sqrt(file.head_size),
        residual_scale=file.residual_multiplier if is_granite else 1.0,
        logit_divisor=file.logits_scaling if is_granite else 1.0,
        has_tied_embedding=file.tie_word_embeddings,
        block_dtype=block_dtype,
    )
