"""Prompts and a step-by-step forward pass for the model tests."""

from collections.abc import Sequence
from itertools import pairwise
from random import Random

import numpy as np

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.model.checkpoint.loading import Checkpoint
from orbitmesh.model.kernels.model_kernels import EXPERT_SLICE_COUNT, Kernels
from orbitmesh.model.steps import get_attention_block_id, get_expert_block_id, get_router_block_id
from orbitmesh.model.text.vocabulary import create_prompt


def create_chat_prompt(checkpoint: Checkpoint, topic: int, token_count: int = 30, seed: int = 0) -> list[int]:
    content = create_prompt(topic, token_count, Random(f"{topic}-{seed}"))
    return checkpoint.tokenizer.encode_chat([{"role": "user", "content": content}])


def split_range(count: int, random: Random | None) -> list[tuple[int, int]]:
    """Return up to 5 random ranges that cover range(count), or the whole range if random is None."""
    cuts = [random.randrange(count) for _ in range(random.randrange(5))] if random else []
    return list(pairwise(sorted({0, *cuts, count})))


class FirstModelOnly:
    """The ModelChooser of a cluster without rollouts."""

    is_loaded = True

    def __init__(self, name: str = "model") -> None:
        self.find_model_name = {FIRST_MODEL: name}.get

    def list_names(self) -> list[str]:
        return [self.find_model_name(FIRST_MODEL)]

    def is_served(self, model: str) -> bool:
        return model == FIRST_MODEL

    def is_selectable(self, name: str) -> bool:
        return name in self.list_names()

    def choose_model(self, request: object) -> str:
        return FIRST_MODEL


class ForwardPass:
    """Runs the kernels one by one. With random, each step is split into random groups and slices."""

    def __init__(self, checkpoint: Checkpoint, capacity: int, random: Random | None = None) -> None:
        self.checkpoint, self.random, self.shape = checkpoint, random, checkpoint.config.shape
        self.kernels = Kernels(checkpoint.config)
        self.rows = [self.kernels.allocate_rows(capacity) for _ in range(self.shape.layer_count)]
        self.activation_counts = np.zeros((self.shape.layer_count, self.shape.expert_count), np.int64)
        self.position = 0

    def run_tokens(self, token_ids: Sequence[int]) -> np.ndarray:
        kernels, get_block = self.kernels, self.checkpoint.get_block
        state = kernels.embed_tokens(get_block("embedding"), token_ids)
        for layer, rows in enumerate(self.rows):
            state = state + sum(
                kernels.run_attention(
                    get_block(get_attention_block_id(layer)), state, self.position, rows, *groups
                )
                for groups in self.shuffle_ranges(self.shape.head_group_count)
            )
            normalized, gates = kernels.run_router(get_block(get_router_block_id(layer)), state)
            self.activation_counts[layer] += np.count_nonzero(gates, axis=0)
            for first_expert, end_expert in self.shuffle_ranges(self.shape.expert_count):
                for slices in self.shuffle_ranges(EXPERT_SLICE_COUNT):
                    for expert in range(first_expert, end_expert):
                        block = get_block(get_expert_block_id(layer, expert))
                        kernels.run_expert(block, normalized, gates, expert, *slices, state)
        self.position += len(token_ids)
        return state

    def shuffle_ranges(self, count: int) -> list[tuple[int, int]]:
        ranges = split_range(count, self.random)
        return self.random.sample(ranges, len(ranges)) if self.random else ranges
