"""A fleet with late or lost satellites does no work that would keep its hosts saturated."""

from collections import Counter

from orbitmesh.protocol.band_messages import WorkerChain
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh


def test_worker_forwards_a_duplicated_chain_once(tiny_model, monkeypatch):
    cluster, leg_counts = start_mesh(tiny_model, None, *BANDS), Counter()

    def duplicate_chain(network, destination, message):
        if isinstance(message, WorkerChain):
            leg_counts[message.request.request_number, len(message.next_workers)] += 1
            send(network, destination, message)
        return True

    send = filter_messages(monkeypatch, duplicate_chain)
    open_stream(cluster, create_token_ids(200), 1).check_reply()
    assert len(leg_counts) >= 8 and set(leg_counts.values()) == {1}
