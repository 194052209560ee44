"""A projection in pieces of input rows and output columns has the bits of the host's one call.

The pieces are computed in NumPy, and each reads only the rows that have arrived.
"""

from random import Random

import ml_dtypes
import numba
import numpy as np
import pytest

from orbitmesh.model.checkpoint.packing import convert_to_floats, pack_tensors
from orbitmesh.model.kernels.arithmetic import FIXED_POINT_SCALE, add_unit, apply_gains, multiply_columns
from tests.support.models import split_range

INPUT_COUNT, OUTPUT_COUNT, EPSILON = 80, 48, 1e-5
pytestmark = [
    pytest.mark.parametrize("seed", range(10)),
    pytest.mark.parametrize("dtype", ["float32", "bfloat16"]),
]


@numba.njit
def project_state(block, state):
    inputs, output = np.empty(INPUT_COUNT, np.float32), np.empty(OUTPUT_COUNT, np.float32)
    multiply_columns(block, inputs, apply_gains(block, state, EPSILON, inputs), 0, OUTPUT_COUNT, output)
    return output


@numba.njit
def project_unit(block, inputs, first, end, scale):
    output = np.zeros(OUTPUT_COUNT, np.int64)
    add_unit(block, 0, inputs, first, end, scale, output)
    return output


def create_weights(generator, dtype, *shape):
    weights = generator.normal(0, 1, shape).astype(np.float32)
    return weights if dtype == "float32" else weights.astype(ml_dtypes.bfloat16).view(np.uint16)


def accumulate_piece(totals, matrix, inputs, first_row, random):
    """Add inputs times the matrix's rows from first_row on to totals, in random ranges of columns."""
    ranges = split_range(OUTPUT_COUNT, random)
    for first, end in random.sample(ranges, len(ranges)):
        for row, value in enumerate(inputs, first_row):
            totals[first:end] += convert_to_floats(matrix)[first:end, row] * value


def test_normalized_projection_of_a_state_that_arrives_in_pieces(seed, dtype):
    generator, random = np.random.default_rng(seed), Random(seed)
    gains = create_weights(generator, dtype, INPUT_COUNT)
    matrix = create_weights(generator, dtype, OUTPUT_COUNT, INPUT_COUNT)
    state = generator.integers(-(2**36), 2**36, INPUT_COUNT)
    totals, square_sum = np.zeros(OUTPUT_COUNT, np.float32), 0.0
    for first, end in split_range(INPUT_COUNT, random):
        values = state[first:end] / FIXED_POINT_SCALE
        for value in values:
            square_sum += value * value
        inputs = values.astype(np.float32) * convert_to_floats(gains)[first:end]
        accumulate_piece(totals, matrix, inputs, first, random)
    expected = totals * np.float32(1 / np.sqrt(square_sum / INPUT_COUNT + EPSILON))
    assert project_state(pack_tensors(gains, matrix), state).tobytes() == expected.tobytes()


def test_partial_sum_that_leaves_in_pieces(seed, dtype):
    generator, random = np.random.default_rng(seed), Random(seed)
    matrix = create_weights(generator, dtype, OUTPUT_COUNT, INPUT_COUNT)
    inputs, totals = (
        generator.normal(0, 1, INPUT_COUNT).astype(np.float32),
        np.zeros(OUTPUT_COUNT, np.float32),
    )
    first, end = sorted(random.sample(range(INPUT_COUNT + 1), 2))
    accumulate_piece(totals, matrix, inputs[first:end], first, random)
    expected = (totals * np.float32(0.7) * np.float32(FIXED_POINT_SCALE)).astype(np.int64)
    assert project_unit(pack_tensors(matrix), inputs, first, end, 0.7).tolist() == expected.tolist()
