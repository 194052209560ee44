"""The compiled parts of sampling. Like the model's kernels, they give the same bits on every CPU.

Probabilities are int64 fixed-point weights, so their sums do not depend on the order of the terms.
"""

import heapq
import math

import numpy as np
from numpy.typing import NDArray

from orbitmesh.model.kernels.arithmetic import (
    FixedArray,
    compile_inline,
    compile_kernel,
    compute_exp,
    pad_to_tiles,
)
from orbitmesh.model.kernels.simd import LANE_COUNT, add_truncated, load_vector

Scores = NDArray[np.float64]
"""By token id. -inf excludes a token, and at least one is finite."""

WEIGHT_SCALE = 2.0**40
"""The weight of the best token. An int64 holds the sum of 2**23 such weights."""
_GOLDEN_RATIO = 0x9E3779B97F4A7C15


@compile_inline
def compute_log(value: float) -> float:
    """Return ln(value) for a positive value, from the series of artanh."""
    mantissa, exponent = math.frexp(value)
    if mantissa < math.sqrt(0.5):
        mantissa, exponent = 2 * mantissa, exponent - 1
    ratio, series = (mantissa - 1) / (mantissa + 1), 0.0
    for order in range(21, 0, -2):
        series = series * (ratio * ratio) + 1 / order
    return 2 * ratio * series + exponent * 0.6931471805599453


@compile_inline
def _mix_bits(value: np.uint64) -> np.uint64:
    """The output function of the SplitMix64 generator."""
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@compile_inline
def _hash_counter(key: np.uint64, counter: int) -> np.uint64:
    return _mix_bits(key + np.uint64(counter + 1) * np.uint64(_GOLDEN_RATIO))


@compile_inline
def _compute_weights(scores: Scores, maximum: float, temperature: float) -> FixedArray:
    """Return WEIGHT_SCALE * exp((scores - maximum) / temperature), rounded down."""
    exponents = np.zeros(pad_to_tiles(len(scores)), np.float32)
    for token_id in range(len(scores)):
        exponents[token_id] = (scores[token_id] - maximum) / temperature
    weights = np.zeros(len(exponents), np.int64)
    for index in range(0, len(exponents), LANE_COUNT):
        add_truncated(weights, index, compute_exp(load_vector(exponents, index)) * WEIGHT_SCALE)
    return weights[: len(scores)]


@compile_inline
def _exclude_lower_ranks(scores: Scores, weights: FixedArray, first_id: int) -> int:
    """Zero the weights from first_id's rank on, and return the sum of the others. A tie ranks by id."""
    total, threshold = 0, scores[first_id]
    for token_id in range(len(scores)):
        is_higher = (scores[token_id] > threshold) | ((scores[token_id] == threshold) & (token_id < first_id))
        weights[token_id] *= is_higher
        total += weights[token_id]
    return total


@compile_kernel
def compute_log_sum(scores: Scores, maximum: float) -> float:
    """Return ln(sum(exp(scores - maximum))), where maximum is the highest score."""
    return compute_log(_compute_weights(scores, maximum, 1.0).sum() / WEIGHT_SCALE)


@compile_kernel
def find_top_ids(scores: Scores, count: int) -> FixedArray:
    """Return the ids of the count highest finite scores in descending order. A tie ranks by id."""
    top_ids, top_scores = np.zeros(count + 1, np.int64), np.full(count + 1, -np.inf)
    for token_id in range(len(scores)):
        rank = count
        while rank and scores[token_id] > top_scores[rank - 1]:
            top_ids[rank], top_scores[rank] = top_ids[rank - 1], top_scores[rank - 1]
            rank -= 1
        top_ids[rank], top_scores[rank] = token_id, scores[token_id]
    return top_ids[:count]


@compile_kernel
def find_lowest_top_score(scores: Scores, count: int) -> float:
    """Return the lowest of the count highest scores. np.partition is 20 times slower if many are equal."""
    heap = [-np.inf] * count
    for score in scores:
        if score > heap[0]:
            heapq.heapreplace(heap, score)
    return heap[0]


@compile_kernel
def draw_token(
    scores: Scores, maximum: float, temperature: float, top_p: float, min_p: float, seed: int, position: int
) -> int:
    """Return the token with the least exponential noise per weight, which is the Gumbel-max method.

    A token's noise depends only on seed, position and its id. A token is in top_p if the higher ranks have
    less than that share of the weight. If the winner is not, neither is any lower rank, so the draw is
    repeated among the higher ones. That needs no sort.
    """
    weights = _compute_weights(scores, maximum, temperature)
    weight_limit = max(top_p * weights.sum(), 1.0)
    min_weight = max(min_p * WEIGHT_SCALE, 1.0)
    key = _hash_counter(_mix_bits(np.uint64(seed)), position)
    while True:
        best_id, best_ratio = 0, np.inf
        for token_id in range(len(scores)):
            weight = weights[token_id]
            uniform = (np.int64(_hash_counter(key, token_id) >> np.uint64(12)) + 0.5) * 2.0**-52
            # The noise is at least 1 - uniform, so few tokens need a logarithm.
            if 1 - uniform < best_ratio * weight and weight >= min_weight:
                ratio = -compute_log(uniform) / weight
                if ratio < best_ratio:
                    best_id, best_ratio = token_id, ratio
        if top_p == 1 or _exclude_lower_ranks(scores, weights, best_id) < weight_limit:
            return best_id
