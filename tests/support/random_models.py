"""Small checkpoints with random weights, which transformers writes."""

import shutil
from pathlib import Path

import torch
import transformers

QWEN_SHAPE = {
    "vocab_size": 32_003,
    "hidden_size": 48,
    "intermediate_size": 100,
    "moe_intermediate_size": 32,
    "num_hidden_layers": 3,
    "num_attention_heads": 6,
    "num_key_value_heads": 3,
    "initializer_range": 0.2,
    "eos_token_id": 2,
}
YARN = {"rope_type": "yarn", "rope_theta": 500.0, "factor": 4.0, "original_max_position_embeddings": 64}
QWEN_MODELS = {
    "qwen3": (
        "qwen3_moe",
        torch.bfloat16,
        {"num_experts": 128, "num_experts_per_tok": 8, "norm_topk_prob": True, "head_dim": 20},
    ),
    "qwen3-bias-yarn": (
        "qwen3_moe",
        torch.float32,
        {"num_experts": 9, "num_experts_per_tok": 3, "head_dim": 14, "attention_bias": True}
        | {"rope_parameters": YARN, "max_position_embeddings": 256, "tie_word_embeddings": True},
    ),
    "qwen2": (
        "qwen2_moe",
        torch.float32,
        {"num_experts": 15, "num_experts_per_tok": 4, "shared_expert_intermediate_size": 72},
    ),
    "qwen2-normalized": (
        "qwen2_moe",
        torch.bfloat16,
        {"num_experts": 6, "num_experts_per_tok": 2, "shared_expert_intermediate_size": 64}
        | {"norm_topk_prob": True, "qkv_bias": False},
    ),
}
"""By name, the model type, the dtype and the settings. The shared expert of "qwen2" needs padding."""


def create_random_model(config, dtype):
    """transformers starts with gains of 1 and biases of 0, which would hide a fault in their use."""
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(config, dtype=dtype)
    for name, parameter in model.named_parameters():
        if "norm" in name:
            torch.nn.init.uniform_(parameter, 0.5, 1.5)
        elif name.endswith(".bias"):
            torch.nn.init.uniform_(parameter, -0.5, 0.5)
    return model


def create_qwen_model(name, **changes):
    model_type, dtype, settings = QWEN_MODELS[name]
    config = transformers.AutoConfig.for_model(model_type, **QWEN_SHAPE | settings | changes)
    return create_random_model(config, dtype)


def save_model(model, directory: Path, tokenizer_directory: Path, **options) -> Path:
    model.save_pretrained(directory, **options)
    for path in tokenizer_directory.glob("tokenizer*.json"):
        shutil.copy(path, directory)
    return directory
