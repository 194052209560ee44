"""Routing probabilities from co-activation counts."""

import numpy as np

from orbitmesh.orbit.geometry import FloatArray
from orbitmesh.orbit.link_graph import IntArray
from orbitmesh.scenario.costs import ModelShape


def get_probabilities(shape: ModelShape, activations: IntArray | None) -> FloatArray:
    """Return [layer, expert, expert], the probability that one position activates both experts.

    The diagonal is the probability of one expert. One uniformly routed position is added to the
    counts, so that a layer without counts, or activations=None, gives uniform routing.
    """
    count, top_k = shape.routed_expert_count, shape.routed_top_k
    singles = np.array([top_k / count] * count + [1.0] * shape.shared_expert_count)
    prior = np.outer(singles, singles)
    prior[:count, :count] = top_k / count * (top_k - 1) / max(count - 1, 1)
    np.fill_diagonal(prior, singles)
    counts = np.broadcast_to(prior, (shape.layer_count, *prior.shape))
    if activations is not None:
        counts = counts + activations
    probabilities: FloatArray = counts * shape.top_k / np.trace(counts, axis1=1, axis2=2)[:, None, None]
    return probabilities
