"""Loads the memory that the wait loop needs after a sleep, all at once.

Other processes have evicted it by then. The loop finds it through chains of pointers, so it would wait for
each miss in turn (journal/shared-inboxes.md). It follows those chains before the sleep instead.
"""

from typing import Any, Final

from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import CACHE_LINE_BYTES, prefetch_range
from orbitmesh.routing.relay import list_channels
from orbitmesh.runtime.drivers.loop_state import MAX_PREFETCH_COUNT, list_ports
from orbitmesh.runtime.host.lateness import find_lateness_bin
from orbitmesh.runtime.transport.inbox_memory import locate_datagram

_PREFETCH_BYTES: Final = 3 * CACHE_LINE_BYTES


@compile_inline
def _add_address(loop: Any, address: int) -> None:
    if loop.prefetch_count < MAX_PREFETCH_COUNT:
        loop.prefetch_addresses[loop.prefetch_count] = address
        loop.prefetch_count += 1


@compile_inline
def record_addresses(loop: Any) -> None:
    loop.prefetch_count, channels = 0, list_channels(loop.channel_table)
    for address in (
        loop.inbox,
        loop.clock_origin,
        loop.channel_table,
        loop.link_counts,
        loop.ports,
        loop.buffer,
    ):
        _add_address(loop, address)
    _add_address(loop, locate_datagram(loop.inbox, 1))
    _add_address(loop, channels.ctypes.data)
    _add_address(loop, loop.lateness_counts + 8 * find_lateness_bin(loop.lateness_s))
    if loop.loan:
        _add_address(loop, loop.loan)
        _add_address(loop, loop.loan + _PREFETCH_BYTES)
    elif loop.stop_loan:
        _add_address(loop, loop.stop_loan)
        _add_address(loop, loop.stop_loan + _PREFETCH_BYTES)
        _add_address(loop, loop.route_cache)
    for port in list_ports(loop):
        if (
            not loop.loan
            or port.neighbor == loop.loan_neighbors[0]
            or port.neighbor == loop.loan_neighbors[1]
        ):
            _add_address(loop, port.transmitter)
            _add_address(loop, port.inbox or port.peer)
    for channel in channels:
        _add_address(loop, channel)


@compile_inline
def prefetch_addresses(loop: Any) -> None:
    for index in range(loop.prefetch_count):
        prefetch_range(loop.prefetch_addresses[index], _PREFETCH_BYTES)
