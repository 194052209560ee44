"""Which satellites the stations can reach, for the checks of drains and retirements."""

from collections.abc import Collection

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from orbitmesh.protocol.context import NodeContext


def find_cut_off_nodes(
    context: NodeContext, time: float, absent: Collection[int], lost_links: Collection[tuple[int, int]] = ()
) -> frozenset[int]:
    """Return the satellites without a scheduled route to a station, and the stations without a link.

    No route leads through the nodes in absent, or over lost_links in either direction.
    """
    nodes, links = context.nodes, context.contact_plan.list_scheduled_links(time)
    links = links[~np.isin(links, list(absent)).any(axis=1)]
    if lost_links:
        lost = set(map(frozenset, lost_links))
        links = links[np.array([frozenset(link) not in lost for link in links.tolist()], bool)]
    count = len(nodes.satellites)
    ends = np.minimum(links, count)  # One node stands for all stations.
    graph = coo_array((np.ones(len(ends)), (ends[:, 0], ends[:, 1])), shape=(count + 1, count + 1))
    labels = connected_components(graph, directed=False)[1]
    satellites = np.flatnonzero(labels != labels[count]).tolist()
    return frozenset(nodes.stations).difference(links[:, 0].tolist()).union(satellites)
