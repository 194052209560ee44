"""Sequentially consistent operations on an int64 in shared memory, for compiled code."""

from collections.abc import Callable
from typing import Any

import numba
from llvmlite import ir  # type: ignore[import-untyped]
from numba import types

_numba: Any = numba
_POINTER_TYPE = ir.IntType(64).as_pointer()


def _define_load(typing_context: Any, address: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load_atomic(builder.inttoptr(arguments[0], _POINTER_TYPE), "seq_cst", 8)

    return types.int64(types.int64), emit


def _create_update(operation: str) -> Any:
    def define_update(typing_context: Any, address: Any, operand: Any) -> Any:
        def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            pointer = builder.inttoptr(arguments[0], _POINTER_TYPE)
            return builder.atomic_rmw(operation, pointer, arguments[1], "seq_cst")

        return types.int64(types.int64, types.int64), emit

    return _numba.extending.intrinsic(define_update)


load_atomic: Callable[[int], int] = _numba.extending.intrinsic(_define_load)
fetch_or: Callable[[int, int], int] = _create_update("or")
"""Takes an address and an operand, and returns the previous value."""
fetch_and: Callable[[int, int], int] = _create_update("and")
