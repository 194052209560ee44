"""A Numba type for 16 float32 lanes, whose operations are plain IEEE 754 on every CPU.

LLVM maps the type to the host's registers. No operation mixes lanes or carries a fast-math flag, so the
instruction set changes the speed and never the result. Indexes count elements of a C-contiguous array
of any rank, and are not checked.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir  # type: ignore[import-untyped]
from numba import types
from numba.extending import intrinsic, models, overload, register_model

LANE_COUNT = 16

_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_INT32S = ir.VectorType(ir.IntType(32), LANE_COUNT)
_INT64S = ir.VectorType(ir.IntType(64), LANE_COUNT)


class VectorType(types.Type):
    def __init__(self) -> None:
        super().__init__(name="Float32x16")


VECTOR = VectorType()


@register_model(VectorType)
class VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, numba_type: VectorType) -> None:
        super().__init__(manager, numba_type, _FLOATS)  # type: ignore[no-untyped-call]


def _define_intrinsic(definition: Callable[..., Any]) -> Callable[..., Any]:
    """Apply numba's intrinsic decorator. Callers omit the definition's first parameter."""
    return intrinsic(definition)


def _emit_pointer(context: Any, builder: Any, signature: Any, arguments: Any, vector_type: Any) -> Any:
    """Return the address of element arguments[1] of the array arguments[0]."""
    array = context.make_array(signature.args[0])(context, builder, arguments[0])
    return builder.bitcast(builder.gep(array.data, [arguments[1]]), vector_type.as_pointer())


def _emit_broadcast(builder: Any, value: Any) -> Any:
    undefined = ir.VectorType(value.type, LANE_COUNT)(ir.Undefined)
    first_lane = builder.insert_element(undefined, value, ir.IntType(32)(0))
    return builder.shuffle_vector(first_lane, undefined, _INT32S(0))


@_define_intrinsic
def view_as_readonly(typing_context: Any, array: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        context.nrt.incref(builder, array, arguments[0])
        return arguments[0]

    return array.copy(readonly=True)(array), emit


@_define_intrinsic
def broadcast_scalar(typing_context: Any, value: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _emit_broadcast(builder, arguments[0])

    return VECTOR(types.float32), emit


@_define_intrinsic
def load_vector(typing_context: Any, array: Any, index: Any) -> Any:
    """Load from a float32 array, or from a uint16 array that holds bfloat16 bits."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        stored_type = ir.VectorType(ir.IntType(array.dtype.bitwidth), LANE_COUNT)
        bits = builder.load(_emit_pointer(context, builder, signature, arguments, stored_type), align=1)
        if array.dtype == types.uint16:
            bits = builder.shl(builder.zext(bits, _INT32S), _INT32S(16))
        return builder.bitcast(bits, _FLOATS)

    return VECTOR(array, types.intp), emit


@_define_intrinsic
def load_lanes(typing_context: Any, array: Any, index: Any, lane_count: Any) -> Any:
    """Load the first lane_count lanes from a float32 array. The others are zero and are not read."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _emit_pointer(context, builder, signature, arguments, _FLOATS)
        lane_indexes = _INT32S(list(range(LANE_COUNT)))
        mask = builder.icmp_signed("<", lane_indexes, _emit_broadcast(builder, arguments[2]))
        operands = [pointer, ir.IntType(32)(1), mask, _FLOATS(0.0)]
        function_type = ir.FunctionType(_FLOATS, [operand.type for operand in operands])
        function = builder.module.declare_intrinsic("llvm.masked.load.v16f32.p0", fnty=function_type)
        return builder.call(function, operands)

    return VECTOR(array, types.intp, types.int32), emit


@_define_intrinsic
def store_vector(typing_context: Any, array: Any, index: Any, vector: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[2], _emit_pointer(context, builder, signature, arguments, _FLOATS), align=1)

    return types.void(array, types.intp, VECTOR), emit


@_define_intrinsic
def add_truncated(typing_context: Any, array: Any, index: Any, vector: Any) -> Any:
    """Add the lanes, rounded toward zero, to an int64 array. Each must be within the int64 range."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = _emit_pointer(context, builder, signature, arguments, _INT64S)
        total = builder.add(builder.load(pointer, align=1), builder.fptosi(arguments[2], _INT64S))
        builder.store(total, pointer, align=1)

    return types.void(array, types.intp, VECTOR), emit


@_define_intrinsic
def is_within_limit(typing_context: Any, vector: Any, limit: Any) -> Any:
    """Return whether every lane is strictly between -limit and limit, which NaN is not."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector, limits = arguments[0], _emit_broadcast(builder, arguments[1])
        is_below = builder.fcmp_ordered("<", vector, limits)
        is_above = builder.fcmp_ordered(">", vector, builder.fneg(limits))
        mask_type = ir.IntType(LANE_COUNT)
        mask = builder.bitcast(builder.and_(is_below, is_above), mask_type)
        return builder.icmp_signed("==", mask, mask_type(-1))

    return types.boolean(VECTOR, types.float32), emit


@_define_intrinsic
def shift_into_exponent(typing_context: Any, vector: Any) -> Any:
    """Return the floats whose biased exponents are the low mantissa bits of the lanes."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(builder.shl(builder.bitcast(arguments[0], _INT32S), _INT32S(23)), _FLOATS)

    return VECTOR(VECTOR), emit


def _overload_binary(function: Any, emit_instruction: Any) -> None:
    """Define function(vector, vector) and function(vector, scalar). A scalar is rounded to float32."""

    @_define_intrinsic
    def apply_instruction(typing_context: Any, left: Any, right: Any) -> Any:
        def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            operand = arguments[1] if right == VECTOR else _emit_broadcast(builder, arguments[1])
            return emit_instruction(builder, arguments[0], operand)

        return VECTOR(VECTOR, VECTOR if right == VECTOR else types.float32), emit

    @overload(function, strict=False)
    def select_implementation(left: Any, right: Any) -> Any:
        return (lambda left, right: apply_instruction(left, right)) if left == VECTOR else None


_overload_binary(operator.add, ir.IRBuilder.fadd)
_overload_binary(operator.sub, ir.IRBuilder.fsub)
_overload_binary(operator.mul, ir.IRBuilder.fmul)
_overload_binary(operator.truediv, ir.IRBuilder.fdiv)
# Both return the right operand if the left is NaN.
_overload_binary(max, lambda builder, a, b: builder.select(builder.fcmp_ordered(">", a, b), a, b))
_overload_binary(min, lambda builder, a, b: builder.select(builder.fcmp_ordered("<", a, b), a, b))
