"""The routes on which a satellite's wait loop sends lazy packets of its own, as Network last chose them."""

from math import inf
from typing import Any, Final

import numpy as np

from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.pointers import copy_memory, view_memory
from orbitmesh.routing.frame_format import locate_payload, view_packet

ROUTE_COUNT: Final = 8
MAX_TEMPLATE_BYTES: Final = 224
_ROUTE_DTYPE: Final = np.dtype(
    [
        ("destination", np.int64),
        ("expiry_time", np.float64),
        ("channel", np.int64),
        ("template_bytes", np.int64),
        ("template", np.uint8, MAX_TEMPLATE_BYTES),  # A packet without a payload.
    ]
)


class RouteCache:
    def __init__(self) -> None:
        self._routes = np.zeros(ROUTE_COUNT, _ROUTE_DTYPE)
        self.address: Final[int] = self._routes.ctypes.data
        self._next_index = 0
        self.clear()

    def clear(self) -> None:
        self._routes["expiry_time"] = -inf

    def add_route(self, destination: int, expiry_time: float, channel: int, template: bytes) -> None:
        """Replace the destination's route, or else the oldest."""
        if len(template) > MAX_TEMPLATE_BYTES:
            return
        destinations = self._routes["destination"].tolist()
        index = destinations.index(destination) if destination in destinations else self._next_index
        if index == self._next_index:
            self._next_index = (index + 1) % ROUTE_COUNT
        data = np.frombuffer(template.ljust(MAX_TEMPLATE_BYTES), np.uint8)
        self._routes[index] = (destination, expiry_time, channel, len(template), data)


@compile_inline
def write_routed_packet(
    cache: int, destination: int, payload: int, size: int, extra_bytes: int, now: float, target: int
) -> tuple[int, int]:
    """Write a packet to target, and return its channel's address and its size, or zeros without a route."""
    routes: Any = view_memory(cache, ROUTE_COUNT, _ROUTE_DTYPE)
    for index in range(ROUTE_COUNT):
        route = routes[index]
        if route.destination == destination and now < route.expiry_time:
            template: Any = np.int64(route.template.ctypes.data)
            offset = locate_payload(template) - template
            copy_memory(target, template, offset)
            copy_memory(target + offset, payload, size)
            copy_memory(target + offset + size, template + offset, route.template_bytes - offset)
            view_packet(target).payload_bytes, view_packet(target).extra_bytes = size, extra_bytes
            return route.channel, route.template_bytes + size
    return 0, 0
