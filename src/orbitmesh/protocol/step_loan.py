"""A decode pass that a satellite lends to its driver, which then runs its steps without the interpreter.

The driver calls the loan's C function with the loan's address, the address of a burst that has arrived or 0,
and the time. It sends the shares that appear in the outbox. Nothing else of the node runs until the driver
calls return_pass, so the satellite behaves as if it had handled each of those events itself.
"""

from collections.abc import Callable
from typing import Any, Final

import numba
import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.pointers import call_function, get_data_address, view_memory

OUTBOX_SIZE: Final = 4
"""A member sends at most two shares per step, and keeps those of two steps."""
LOAN_HEADER_FIELDS: Final = [
    ("function", np.int64),
    ("burst_bytes", np.int64),  # The size of a burst as it arrives, with its frames' arrival times.
    ("marker", np.int64),  # The first byte of a burst.
    ("metadata_bytes", np.int64),
    ("copy_count", np.int64),
    ("outbox", np.int64),  # The address of OUTBOX_SIZE shares, each followed by its ready times and sizes.
    ("outbox_sides", np.int64, OUTBOX_SIZE),  # 0 for the lower adjacent member, 1 for the upper.
    ("written_count", np.int64),
    ("sent_count", np.int64),  # The driver counts here. The satellite sends the rest itself.
    ("wake_time", np.float64),  # When to call the function without a burst.
    ("deadline", np.float64),  # When to return the pass.
]
LOAN_HEADER_DTYPE: Final = np.dtype(LOAN_HEADER_FIELDS)

CONTINUE: Final = 0
STOP: Final = 1
"""The pass must be returned now."""
REJECT: Final = 2
"""The function has done nothing. The burst must be delivered as a frame."""

BYTES_TYPE: Final[Any] = numba.typeof(b"")  # type: ignore[no-untyped-call]
CALL_SIGNATURE: Final = (numba.int64, BYTES_TYPE, numba.float64)


def compile_loan_function(function: Callable[[int, int, float], int]) -> Any:
    """Return an object whose attribute address is the C function's. The caller keeps it alive."""
    signature = numba.int64(numba.int64, numba.int64, numba.float64)
    return numba.cfunc(signature, cache=True, error_model="numpy")(function)


@compile_cached
def call_loan_function(address: int, burst: bytes, now: float) -> int:
    """Call the function of the loan at address with a burst of burst_bytes, or with none if it is empty."""
    function = view_memory(address, 1, LOAN_HEADER_DTYPE)[0].function
    return call_function(function, address, get_data_address(burst) if len(burst) else 0, now)
