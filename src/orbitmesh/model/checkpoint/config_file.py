"""The keys of config.json that affect the output, with the values that the kernels implement, by family."""

from pathlib import Path
from typing import Annotated, Literal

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
from orbitmesh.model.checkpoint.files import read_json_object
from orbitmesh.model.checkpoint.generation_config import check_generation_settings
from orbitmesh.model.kernels.rope import RopeSettings, RopeTheta
from orbitmesh.scenario.costs import ModelShape
from orbitmesh.validation import describe_validation_error

Architecture = Literal["mixtral", "granitemoe", "qwen2_moe", "qwen3_moe"]
CONFIG_FILE_NAMES = ["config.json", "generation_config.json", "adapter_config.json"]
MAX_LAYER_COUNT = 256
MAX_EXPERT_COUNT = 512
MAX_WIDTH = 2**20
STAND_IN_SIZES = (64, 32, 32_000, 16)
"""Its hidden size, expert size, vocabulary size and KV head count. Its files have no other marker."""

TiledSize = Annotated[int, Field(gt=0, le=MAX_WIDTH, multiple_of=16)]
ExpertCount = Annotated[int, Field(gt=0, le=MAX_EXPERT_COUNT)]
TokenIds = NonNegativeInt | list[NonNegativeInt] | None
Requirement = tuple[str, object, bool, str]
"""(key, value, whether the value is valid, what it must do)"""


class _ModelType(BaseModel):
    model_type: Architecture


class ConfigFile(_ModelType):
    """The keys that all families share, with Mixtral's defaults."""

    model_config = ConfigDict(allow_inf_nan=False)

    num_hidden_layers: Annotated[int, Field(gt=0, le=MAX_LAYER_COUNT)]
    num_local_experts: ExpertCount
    num_experts_per_tok: PositiveInt
    num_attention_heads: Annotated[int, Field(gt=0, le=1024)]
    num_key_value_heads: PositiveInt
    hidden_size: TiledSize
    intermediate_size: TiledSize
    vocab_size: Annotated[int, Field(ge=16, le=2**24)]
    max_position_embeddings: PositiveInt
    rms_norm_eps: PositiveFloat
    head_dim: Annotated[int, Field(gt=0, le=4096)] | None = None
    eos_token_id: TokenIds = 2
    tie_word_embeddings: bool = False
    sliding_window: PositiveInt | None = None
    rope_theta: RopeTheta | None = None
    rope_parameters: RopeSettings | None = None
    rope_scaling: RopeSettings | None = None
    original_max_position_embeddings: PositiveInt | None = None
    hidden_act: Literal["silu"] = "silu"
    attention_bias: bool = False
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

    @property
    def window_length(self) -> int | None:
        return self.sliding_window

    @property
    def shared_expert_size(self) -> int:
        return 0

    @property
    def has_biases(self) -> tuple[bool, bool]:
        """For the query, key and value projections, and for the output projection."""
        return self.attention_bias, self.attention_bias

    def create_shape(self) -> ModelShape:
        shared_count = -(-self.shared_expert_size // self.intermediate_size)
        sizes = (self.hidden_size, self.intermediate_size, self.vocab_size, self.num_key_value_heads)
        return ModelShape(
            layer_count=self.num_hidden_layers,
            expert_count=self.num_local_experts + shared_count,
            top_k=self.num_experts_per_tok + shared_count,
            head_group_count=self.num_key_value_heads,
            hidden_size=self.hidden_size,
            expert_size=self.intermediate_size,
            vocabulary_size=self.vocab_size,
            query_size=self.num_attention_heads * self.head_size,
            kv_size=self.num_key_value_heads * self.head_size,
            shared_expert_count=shared_count,
            has_input_bias=self.has_biases[0],
            has_output_bias=self.has_biases[1],
            has_head_norms=self.model_type == "qwen3_moe",
            is_full_size=(self.model_type, sizes) != ("mixtral", STAND_IN_SIZES),
        )

    def estimate_weight_bytes(self) -> int:
        """Return the size of all blocks in memory."""
        return self.create_shape().count_weights() * (2 if self.dtype == "bfloat16" else 4)

    def list_requirements(self) -> list[Requirement]:
        head_size, group_count, top_k = self.head_size, self.num_key_value_heads, self.num_experts_per_tok
        return [
            ("head_dim", head_size, head_size > 0 and head_size % 2 == 0, "be even and positive"),
            (
                "num_key_value_heads",
                group_count,
                self.num_attention_heads % group_count == 0,
                "divide num_attention_heads",
            ),
            (
                "num_experts_per_tok",
                top_k,
                top_k <= self.num_local_experts,
                f"be at most the expert count, {self.num_local_experts}",
            ),
        ]


class MixtralFile(ConfigFile):
    attention_bias: Literal[False] = False


class GraniteFile(ConfigFile):
    embedding_multiplier: float = 1.0
    attention_multiplier: float = 1.0
    residual_multiplier: float = 1.0
    logits_scaling: PositiveFloat = 1.0


class QwenFile(ConfigFile):
    num_local_experts: ExpertCount = Field(validation_alias=AliasChoices("num_experts", "num_local_experts"))
    intermediate_size: TiledSize = Field(validation_alias="moe_intermediate_size")
    """The key intermediate_size is for dense layers only."""
    eos_token_id: TokenIds = None
    norm_topk_prob: bool = False
    use_sliding_window: bool = False
    sliding_window: NonNegativeInt | None = 4096
    layer_types: list[Literal["full_attention", "sliding_attention"]] | None = None
    mlp_only_layers: list[int] | None = None
    decoder_sparse_step: int = 1

    @property
    def window_length(self) -> int | None:
        return self.sliding_window if self.use_sliding_window else None

    def list_requirements(self) -> list[Requirement]:
        reason = "because dense layers are not implemented"
        return [
            *super().list_requirements(),
            ("mlp_only_layers", self.mlp_only_layers, not self.mlp_only_layers, f"be empty, {reason}"),
            (
                "decoder_sparse_step",
                self.decoder_sparse_step,
                self.decoder_sparse_step == 1,
                f"be 1, {reason}",
            ),
            ("sliding_window", self.sliding_window, self.window_length != 0, "be positive"),
            (
                "layer_types",
                self.layer_types,
                self.window_length is not None or "sliding_attention" not in (self.layer_types or ()),
                "have no 'sliding_attention' without use_sliding_window and sliding_window",
            ),
        ]


class Qwen2File(QwenFile):
    shared_expert_intermediate_size: PositiveInt
    qkv_bias: bool = True

    @property
    def shared_expert_size(self) -> int:
        return self.shared_expert_intermediate_size

    @property
    def has_biases(self) -> tuple[bool, bool]:
        return self.qkv_bias, False

    def list_requirements(self) -> list[Requirement]:
        size = self.shared_expert_size
        limit = (MAX_EXPERT_COUNT - self.num_local_experts) * self.intermediate_size
        return [
            *super().list_requirements(),
            ("shared_expert_intermediate_size", size, size <= limit, f"be at most {limit}"),
        ]


_FILE_CLASSES: dict[Architecture, type[ConfigFile]] = {
    "mixtral": MixtralFile,
    "granitemoe": GraniteFile,
    "qwen2_moe": Qwen2File,
    "qwen3_moe": QwenFile,
}


def read_config_file(directory: Path) -> ConfigFile:
    """Read a checkpoint's config.json, with the EOS ids of its generation settings."""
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
    return validate_config(path, values)


def validate_config(path: Path, values: dict[str, object]) -> ConfigFile:
    file_class = ConfigFile
    try:
        file_class = _FILE_CLASSES[_ModelType.model_validate(values).model_type]
        file = file_class.model_validate(values)
    except ValidationError as error:
        raise UsageError(
            f"unsupported model {path}: {describe_validation_error(error, file_class)}"
        ) from error
    for key, value, is_valid, requirement in file.list_requirements():
        if not is_valid:
            raise UsageError(f"unsupported model {path}: {key} = {value!r:.80} must {requirement}")
    return file
