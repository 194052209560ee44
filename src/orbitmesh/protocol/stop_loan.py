"""The prefill stops that a satellite lends to its driver, together with the board that runs them.

The driver calls the loan's C function with the loan's address, the address of a chunk that has arrived or 0,
and the board's time. The function returns a status of step_loan.py. The driver sends each output. Nothing
else of the node runs until the driver calls return_stops, except for the link layer's ordinary work.
"""

from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import call_function, get_data_address, view_memory

STOP_LOAN_HEADER_FIELDS: Final = [
    ("function", np.int64),
    ("input_bytes", np.int64),  # The driver writes the size of an arriving chunk here.
    ("wake_time", np.float64),  # When to call the function without a chunk.
    ("output", np.int64),  # The address of an unsent chunk. The driver resets it, or the satellite sends it.
    ("output_bytes", np.int64),
    ("extra_bytes", np.int64),
    ("receiver", np.int64),
]
STOP_LOAN_HEADER_DTYPE: Final = np.dtype(STOP_LOAN_HEADER_FIELDS)


@compile_inline
def view_stop_loan(address: int) -> Any:
    return view_memory(address, 1, STOP_LOAN_HEADER_DTYPE)[0]


@compile_inline
def call_stop_loan(address: int, chunk: int, size: int, time: float) -> int:
    view_stop_loan(address).input_bytes = size
    return call_function(view_stop_loan(address).function, address, chunk, time)


@compile_cached
def run_stop_event(address: int, chunk: bytes, time: float) -> tuple[int, float, int, int, int, int]:
    """Call the function, and take its output. Return its status and the header from wake_time on."""
    loan = view_stop_loan(address)
    status = call_stop_loan(address, get_data_address(chunk) if len(chunk) else 0, len(chunk), time)
    output, loan.output = loan.output, 0
    return status, loan.wake_time, output, loan.output_bytes, loan.extra_bytes, loan.receiver
