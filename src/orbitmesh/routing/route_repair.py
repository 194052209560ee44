"""The compiled repair of a route whose next link is down, by a search near the rest of the route.

Network and a satellite's wait loop both call it. Forwarder searches the whole shell if it finds nothing
(journal/route-search.md).
"""

from typing import Any, Final

import numpy as np

from orbitmesh.jit import compile_cached
from orbitmesh.model.kernels.arithmetic import compile_inline
from orbitmesh.orbit.lasting_delays import find_cached_delays
from orbitmesh.orbit.link_graph import CLOSED, MIN_GAIN_S, relax_labels
from orbitmesh.pointers import allocate_stack, copy_memory, get_data_address, view_memory
from orbitmesh.routing.channel_state import view_channel
from orbitmesh.routing.frame_format import BULK_FLAG, PACKET_HEADER_SIZE, locate_payload, view_packet
from orbitmesh.routing.relay import (
    MAX_FAILED_LINKS,
    find_channel,
    find_usable_channel,
    may_relay_packet,
    view_table,
)
from orbitmesh.routing.route_search import (
    BUCKET_S,
    exclude_failed_links,
    view_graph,
    view_labels,
    view_search,
)

CORRIDOR_HOP_COUNT: Final = 2
"""The search covers the satellites within this many hops of the route."""
MAX_ADDED_HOP_COUNT: Final = 16
MAX_GROWTH_BYTES: Final = 4 * MAX_FAILED_LINKS + 2 * MAX_ADDED_HOP_COUNT
"""A repaired frame is at most this much larger."""


@compile_inline
def _add_own_failed_links(table: int, link_delays: Any, next_hop: int, keys: Any, key_count: int) -> int:
    """Append the keys of this satellite's unusable links, and return the new count, or 0 if keys is full."""
    state = view_search(view_table(table).search)
    graph, node = view_graph(state), state.node_id
    for edge in range(graph.offsets[node], graph.offsets[node + 1]):
        neighbor = graph.neighbors[edge]
        is_expected = neighbor == next_hop or link_delays[graph.links[edge]] < np.inf
        key = min(node, neighbor) << 16 | max(node, neighbor)
        if is_expected and not find_usable_channel(table, neighbor) and key not in keys[:key_count]:
            if key_count == len(keys):
                return 0
            keys[key_count] = key
            key_count += 1
    return key_count


@compile_inline
def _open_corridor(state: Any, route: Any, corridor: Any) -> Any:
    """Give this satellite and those near route the delay inf, and return them as a prefix of corridor."""
    graph, delays = view_graph(state), view_labels(state)[0]
    is_avoided = view_memory(state.is_avoided, state.satellite_count, np.bool_)
    corridor[0], delays[state.node_id], start, end = state.node_id, np.inf, 0, 1
    for satellite in route:
        if satellite < len(delays) and delays[satellite] == CLOSED and not is_avoided[satellite]:
            corridor[end], delays[satellite] = satellite, np.inf
            end += 1
    for _ in range(CORRIDOR_HOP_COUNT):
        frontier, start = corridor[start:end], end
        for satellite in frontier:
            for neighbor in graph.neighbors[graph.offsets[satellite] : graph.offsets[satellite + 1]]:
                if delays[neighbor] == CLOSED and not is_avoided[neighbor]:
                    corridor[end], delays[neighbor] = neighbor, np.inf
                    end += 1
    return corridor[:end]


@compile_cached
def _search_corridor(search: int, link_delays: Any, keys: Any, route: Any, is_bulk: bool, result: Any) -> int:
    """Write a new route to route[0], a satellite, and return its length, or 0 if result has no room for one.

    Both routes are reversed, as in a packet.
    """
    state, target = view_search(search), int(np.int64(route[0]))
    graph, count, node = view_graph(state), state.satellite_count, state.node_id
    delays, is_queued = view_labels(state)
    corridor = _open_corridor(state, route, view_memory(allocate_stack(8 * count), count, np.int64))
    rows = view_memory(allocate_stack(4 * len(keys)), len(keys), np.int32)
    rows = exclude_failed_links(graph, keys, delays, rows)
    predecessors, hop_seed = view_memory(allocate_stack(4 * count), count, np.int32), node if is_bulk else -1
    delays[node] = MIN_GAIN_S
    relax_labels(graph, link_delays, rows, hop_seed, delays, predecessors, is_queued, corridor[:1], target)
    is_reached, length = CLOSED < delays[target] < np.inf, 0
    for satellite in corridor:
        delays[satellite] = CLOSED
    while is_reached and target != node and length < len(result):
        result[length], target = target, predecessors[target]
        length += 1
    return length if target == node else 0


@compile_cached
def repair_route(table: int, frame: Any, packet_offset: int, now: float, target: int) -> int:
    """Copy the frame to target with a new route, and return its size, or 0. The node's state does not change.

    The result is 0 unless the route's next link is unusable, and leads to a satellite that is not silent.
    """
    search, data = view_table(table).search, get_data_address(frame) + packet_offset
    state, packet = view_search(search), view_packet(data)
    if not may_relay_packet(table, packet) or find_usable_channel(table, packet.destination):
        return 0
    payload, count = locate_payload(data), state.satellite_count
    route = view_memory(payload + packet.payload_bytes, packet.route_length, np.uint16)
    downlink_count, channel = np.int64(route[0] >= count), find_channel(table, route[-1])
    if max(state.node_id, route[-1]) >= count or route[downlink_count] >= count:
        return 0
    if channel and (view_channel(channel).is_usable or view_channel(channel).is_silent):
        return 0
    second = np.int64(np.floor((now - state.bucket_offset_s) / BUCKET_S)) * BUCKET_S + state.bucket_offset_s
    link_delays = find_cached_delays(state.delay_cache, state.link_count, second)
    if not len(link_delays):
        return 0

    copy_memory(target, data - packet_offset, payload - data + packet_offset)
    new_data = target + packet_offset
    new_packet, keys = (
        view_packet(new_data),
        view_memory(new_data + PACKET_HEADER_SIZE, MAX_FAILED_LINKS, np.uint32),
    )
    key_count = _add_own_failed_links(table, link_delays, route[-1], keys, packet.failed_link_count)
    if not key_count:
        return 0
    new_packet.failed_link_count = key_count
    new_payload = locate_payload(new_data)
    new_route = view_memory(new_payload + packet.payload_bytes, len(route) + MAX_ADDED_HOP_COUNT, np.uint16)
    is_bulk = packet.flags & BULK_FLAG != 0
    length = _search_corridor(
        search, link_delays, keys[:key_count], route[downlink_count:], is_bulk, new_route[downlink_count:]
    )
    if not length:
        return 0
    copy_memory(new_payload, payload, packet.payload_bytes + 2 * downlink_count)
    new_packet.route_length = downlink_count + length
    return int(new_payload - target + packet.payload_bytes + 2 * new_packet.route_length)
