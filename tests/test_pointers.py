import numba
import numpy as np
import pytest

from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import CACHE_LINE_BYTES, allocate_stack, view_memory


@compile_inline
def allocate_variable_size(byte_count):
    address = allocate_stack(byte_count)
    view_memory(address, byte_count, np.uint8)[:] = 1
    return address


@compile_inline
def allocate_constant_size(_byte_count):
    return allocate_stack(16)


@pytest.mark.parametrize("allocate", [allocate_variable_size, allocate_constant_size])
def test_inlined_function_releases_its_stack_memory_in_each_iteration_of_a_loop(allocate):
    addresses = numba.njit(lambda count: [allocate(100 + index % 2) for index in range(count)])(1000)
    assert max(addresses) - min(addresses) < 1000
    assert all(address % CACHE_LINE_BYTES == 0 for address in addresses)
