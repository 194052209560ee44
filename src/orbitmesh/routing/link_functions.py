"""The interpreter's entry points into the compiled link layer."""

from functools import cache
from typing import Any

import numba

from orbitmesh.model.kernels.model_kernels import specialize_operation
from orbitmesh.routing import bulk_state, channel_state, frame_format, relay, route_repair, route_search


class LinkFunctions:
    def __init__(self) -> None:
        integer, time = numba.int64, numba.float64
        data = numba.typeof(b"")  # type: ignore[no-untyped-call]
        specialize: Any = specialize_operation
        self.locate_packet = specialize(frame_format.locate_packet, data)
        self.accept_frame = specialize(channel_state.accept_frame, integer, data, integer, time)
        self.write_header = specialize(channel_state.write_header, integer, integer, integer, integer)
        self.add_transmission = specialize(channel_state.add_transmission, integer, data, time, time, time)
        self.remove_finished = specialize(channel_state.remove_finished, integer)
        self.get_excess_delay = specialize(channel_state.get_excess_delay, integer, time)
        self.can_skip_bulk_queue = specialize(bulk_state.can_skip_bulk_queue, integer, time)
        self.queue_bulk_packet = specialize(bulk_state.queue_bulk_packet, integer, data)
        self.remove_bulk_packet = specialize(bulk_state.remove_bulk_packet, integer)
        self.choose_next_channel = specialize(relay.choose_next_channel, integer, data, integer, time)
        self.write_relayed_packet = specialize(relay.write_relayed_packet, integer, data, integer, integer)
        self.repair_route = specialize(route_repair.repair_route, integer, data, integer, time, integer)
        self.search_routes = specialize(
            route_search.search_routes, integer, numba.float64[::1], data, data, data, numba.boolean, integer
        )


@cache
def compile_link_functions() -> LinkFunctions:
    """A launcher calls this before it forks."""
    return LinkFunctions()
