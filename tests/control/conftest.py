import pytest

from orbitmesh.model.checkpoint.loading import Checkpoint
from tests.support.control_cluster import ControlCluster


@pytest.fixture
def cluster(tiny_model: Checkpoint) -> ControlCluster:
    """A cluster with small blocks and slow links, so that a transfer takes seconds and few chunks."""
    return ControlCluster(tiny_model, ["cost_model.hidden_size=1024", "links.rate_mbit_s=250"])
