"""Compiled primitives that give the same bits on every CPU.

They use only IEEE 754 add, subtract, multiply, divide and square root, in a fixed order, and no
function of the C math library.
"""

import math
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.simd import (
    LANE_COUNT,
    add_truncated,
    broadcast_scalar,
    is_within_limit,
    load_vector,
    shift_into_exponent,
    store_vector,
)

Block = NDArray[Any]
"""Flat weights: float32, or uint16 that holds bfloat16 bits."""
FixedArray = NDArray[np.int64]
FloatArray = NDArray[np.float32]
Vector = Any
Function = TypeVar("Function", bound=Callable[..., Any])

FIXED_POINT_SCALE = 2.0**30
# One term must be below 2**26 in real units, which keeps its conversion to int64 defined.
FIXED_POINT_LIMIT = 2.0**56
# A state's norm must be below 2**31 in real units, which leaves int64 room for the terms of the next step.
MAX_SQUARE_SUM = 2.0**62
# exp(-60) vanishes in a float32 sum that contains 1, and keeps products out of the subnormal range.
EXPONENT_LIMIT = 60.0
# Adding this rounds a float32 to an integer n, and leaves n + 127 in the low mantissa bits.
ROUNDING_OFFSET = 1.5 * 2.0**23 + 127


def compile_kernel(function: Function) -> Function:
    return compile_cached(function, nogil=True, error_model="numpy")


def compile_inline(function: Function) -> Function:
    """Compile a function that only other compiled functions call."""
    options: dict[str, Any] = {"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    return cast(Function, numba.njit(error_model="numpy", **options)(function))


@compile_inline
def pad_to_tiles(column_count: int) -> int:
    return (column_count + LANE_COUNT - 1) // LANE_COUNT * LANE_COUNT


@compile_inline
def compute_exp(values: Vector) -> Vector:
    """Return exp(values) as 2**n * exp(remainder), with a Taylor polynomial of degree 7."""
    clamped = min(max(values, -EXPONENT_LIMIT), EXPONENT_LIMIT)
    shifted = clamped * 1.4426950408889634 + ROUNDING_OFFSET
    power = shifted - ROUNDING_OFFSET
    # ln 2 is split in two so that the first product is exact.
    remainder = clamped - power * 0.693359375 + power * 2.1219444005469057e-4
    series = remainder * (1 / 5040) + 1 / 720
    for coefficient in (1 / 120, 1 / 24, 1 / 6, 1 / 2, 1.0, 1.0):
        series = series * remainder + coefficient
    return series * shift_into_exponent(shifted)


@compile_inline
def compute_cosine_and_sine(angle: float) -> tuple[np.float32, np.float32]:
    """Evaluate both Taylor series in float64, after reducing angle to [-pi, pi]."""
    reduced = angle - int(angle / (2 * math.pi) + 0.5) * (2 * math.pi)
    square = reduced * reduced
    cosine = sine = 1.0
    for order in range(22, 0, -2):
        cosine = 1.0 - cosine * (square / (order * (order - 1)))
        sine = 1.0 - sine * (square / (order * (order + 1)))
    return np.float32(cosine), np.float32(sine * reduced)


@compile_inline
def apply_gains(block: Block, state_row: FixedArray, epsilon: float, output: FloatArray) -> np.float32:
    """Write state_row times the gains with which block starts to output, and return RMSNorm's scalar.

    The caller multiplies its projection by the scalar, so the projection can start on a part of the state.
    The scalar is NaN if the state exceeds MAX_SQUARE_SUM.
    """
    square_sum = 0.0
    for index in range(len(state_row)):
        value = state_row[index] / FIXED_POINT_SCALE
        output[index] = value
        square_sum += value * value
    for index in range(0, len(state_row), LANE_COUNT):
        store_vector(output, index, load_vector(output, index) * load_vector(block, index))
    mean_square = square_sum / len(state_row) if square_sum < MAX_SQUARE_SUM else math.nan
    return np.float32(1.0 / math.sqrt(mean_square + epsilon))


@compile_inline
def multiply_tile(
    block: Block, offset: int, inputs: FloatArray, column: int, first_row: int, end_row: int
) -> Vector:
    """Return inputs[first_row:end_row] times those rows of 16 columns of the tiled matrix at offset.

    The matrix has len(inputs) rows, and column is a multiple of 16. Each lane sums in row order.
    """
    tile_offset = offset + column * len(inputs)
    total = broadcast_scalar(0.0)
    for row in range(first_row, end_row):
        total = total + load_vector(block, tile_offset + row * LANE_COUNT) * inputs[np.uintp(row)]
    return total


@compile_inline
def multiply_columns(
    block: Block, inputs: FloatArray, scale: np.float32, first: int, end: int, output: FloatArray
) -> None:
    """Multiply by scale and by the matrix that follows the gains, in each tile that overlaps first:end."""
    for column in range(first - first % LANE_COUNT, end, LANE_COUNT):
        store_vector(
            output, column, multiply_tile(block, len(inputs), inputs, column, 0, len(inputs)) * scale
        )


@compile_inline
def add_fixed_point(output: FixedArray, index: int, values: Vector) -> bool:
    """Add values to output. Return False, and add nothing, if a value is NaN or out of range."""
    scaled = values * FIXED_POINT_SCALE
    if not is_within_limit(scaled, FIXED_POINT_LIMIT):
        return False
    add_truncated(output, index, scaled)
    return True


@compile_inline
def add_unit(
    block: Block, offset: int, inputs: FloatArray, first: int, end: int, scale: float, output: FixedArray
) -> bool:
    """Add scale * inputs[first:end] times those rows of the matrix to output, as add_fixed_point does."""
    is_valid = True
    for column in range(0, len(output), LANE_COUNT):
        values = multiply_tile(block, offset, inputs, column, first, end) * scale
        is_valid &= add_fixed_point(output, column, values)
    return is_valid
