"""Memory and functions by address, for compiled loops that a process enters thousands of times per second.

Numba allocates a reference for each array that Python passes, and an integer costs nothing. The caller must
keep the memory alive.
"""

import ctypes
import struct
from collections.abc import Callable
from typing import Any

import numba
import numpy as np
from llvmlite import ir  # type: ignore[import-untyped]
from numba import types

CACHE_LINE_BYTES = 64
_numba: Any = numba


def get_address(buffer: Any) -> int:
    """Return the address of a writable buffer's first byte."""
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def create_struct(dtype: np.dtype[Any], *names: str) -> struct.Struct:
    """Return the format of all scalar fields of dtype, or of adjacent ones. It starts at the first one."""
    fields: Any = dtype.fields
    names = names or tuple(fields)
    result = struct.Struct("".join(fields[name][0].char for name in names))
    (last_type, last_offset), first_offset = fields[names[-1]], fields[names[0]][1]
    assert result.size == last_offset + last_type.itemsize - first_offset, f"{names} are not adjacent"
    return result


def _define_pointer_cast(typing_context: Any, address: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(types.voidptr))

    return types.voidptr(types.int64), emit


def _define_call(typing_context: Any, function: Any, first: Any, second: Any, time: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        function_type = ir.FunctionType(ir.IntType(64), [argument.type for argument in arguments[1:]])
        return builder.call(builder.inttoptr(arguments[0], function_type.as_pointer()), arguments[1:])

    return types.int64(types.int64, types.int64, types.int64, types.float64), emit


def _define_stack_allocation(typing_context: Any, byte_count: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        memory = builder.alloca(ir.IntType(8), arguments[0])
        memory.align = CACHE_LINE_BYTES
        return builder.ptrtoint(memory, ir.IntType(64))

    return types.int64(types.int64), emit


def _define_prefetch(typing_context: Any, address: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], context.get_value_type(types.voidptr))
        operands = [pointer, *map(ir.IntType(32), (0, 3, 1))]  # Read, keep in all cache levels, data.
        function_type = ir.FunctionType(ir.VoidType(), [operand.type for operand in operands])
        builder.call(builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=function_type), operands)

    return types.void(types.int64), emit


allocate_stack: Callable[[int], int] = _numba.extending.intrinsic(_define_stack_allocation)
"""In compiled code, takes a byte count and returns an address that is valid until the caller returns."""
prefetch_line: Callable[[int], None] = _numba.extending.intrinsic(_define_prefetch)
"""In compiled code, starts to load the cache line at an address, which need not be valid."""
_convert_to_pointer: Callable[[int], Any] = _numba.extending.intrinsic(_define_pointer_cast)
call_function: Callable[[int, int, int, float], int] = _numba.extending.intrinsic(_define_call)
"""In compiled code, calls the C function int64(int64, int64, float64) at an address."""


def _view_memory(address: int, shape: Any, dtype: Any) -> Any:
    return _numba.carray(_convert_to_pointer(address), shape, dtype)


def _get_data_address(data: Any) -> int:
    return np.int64(np.frombuffer(data, np.uint8).ctypes.data)  # type: ignore[return-value]


def _prefetch_range(address: int, byte_count: int) -> None:
    for offset in range(0, byte_count, CACHE_LINE_BYTES):
        prefetch_line(address + offset)


_compile_inline = _numba.njit(forceinline=True, no_cpython_wrapper=True)
view_memory: Callable[[int, Any, Any], Any] = _compile_inline(_view_memory)
"""In compiled code, returns the array at an address."""
get_data_address: Callable[[Any], int] = _compile_inline(_get_data_address)
"""In compiled code, returns the address of bytes or of a contiguous array."""
prefetch_range: Callable[[int, int], None] = _compile_inline(_prefetch_range)
"""In compiled code, takes an address and a byte count."""

allocate_memory: Callable[[int], int] = _numba.types.ExternalFunction("malloc", types.int64(types.int64))
free_memory: Callable[[int], None] = _numba.types.ExternalFunction("free", types.void(types.int64))
copy_memory: Callable[[int, int, int], int] = _numba.types.ExternalFunction(
    "memmove", types.int64(types.int64, types.int64, types.int64)
)
"""In compiled code, takes the target's address, the source's address and a byte count."""
