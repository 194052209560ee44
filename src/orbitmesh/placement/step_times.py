"""Board time of decode steps and prefill chunks."""

import math

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.scenario.costs import CostModel

TYPICAL_CONTEXT_LENGTH = 300
LONG_CONTEXT_LENGTH = 2048
"""Plans are chosen for the speed of contexts up to this length. A higher context limit needs only memory."""


class StepTimes:
    """Seconds that one board needs for each operation of one decode pass."""

    def __init__(self, costs: CostModel, context_length: int = TYPICAL_CONTEXT_LENGTH) -> None:
        shape = costs.shape
        self.attention_s = costs.get_duration(costs.get_attention_work(context_length - 1, 1))
        self.router_s = costs.get_duration(costs.get_router_work(1))
        self.expert_s = costs.get_duration(costs.get_expert_work(1))
        self.head_s = costs.get_duration(costs.get_head_work())
        self.attention_shard_s = (
            self.attention_s * math.ceil(shape.head_group_count / 2) / shape.head_group_count
        )
        self.state_link_s = costs.get_transmission_time(costs.state_bytes)
        self.row_link_s = costs.get_transmission_time(costs.kv_row_bytes)
        self.layer_s = self.attention_s + self.router_s + shape.top_k * self.expert_s
        self.pass_s = shape.layer_count * self.layer_s + self.head_s


def get_exchange_wait(work_s: float, delay_s: FloatArray, has_overlap: bool) -> FloatArray:
    """Return the time that an exchange of delay_s adds to a member's half of a step of work_s.

    With overlap, both members compute the middle of the step while the exchange is in flight.
    """
    return delay_s - np.minimum(delay_s, work_s) / 2 if has_overlap else delay_s


def get_chunk_time(costs: CostModel, chunk_size: int, position: int = TYPICAL_CONTEXT_LENGTH) -> float:
    """Return the board time of chunk_size positions from position through all layers, at the link's pace."""
    link_s = costs.shape.layer_count * costs.get_mirror_interval(chunk_size)
    return max(get_chunk_compute_time(costs, chunk_size, position), link_s)


def get_chunk_compute_time(
    costs: CostModel, chunk_size: int, position: int = TYPICAL_CONTEXT_LENGTH
) -> float:
    shape = costs.shape
    active_expert_count = shape.expert_count * (1 - (1 - shape.top_k / shape.expert_count) ** chunk_size)
    flops, bytes_read = costs.get_expert_work(1)
    experts_work = (flops * chunk_size * shape.top_k, bytes_read * active_expert_count)
    works = (
        costs.get_attention_work(position, chunk_size),
        costs.get_router_work(chunk_size),
        experts_work,
    )
    return shape.layer_count * sum(costs.get_duration(work) for work in works)
