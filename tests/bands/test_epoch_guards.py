"""A band's satellites join no work of two epochs. Each test fails without the guard that it names."""

from math import inf

import numpy as np
import pytest
from msgspec.structs import replace

from orbitmesh.model.sampling_options import GREEDY, SamplingOptions
from orbitmesh.protocol.decode_messages import GroupHandoff, HeadCandidate, HeadLogits, PassDeclined
from orbitmesh.satellite.weights.inventory import Inventory
from tests.support.mesh_client import create_token_ids, filter_messages, open_stream
from tests.support.mesh_cluster import BANDS, start_mesh

PROMPT_LENGTH = 10
POSITION = PROMPT_LENGTH + 3


def send_handoffs_in_unknown_epoch(monkeypatch):
    """Give the first run's pass at POSITION a later epoch on its way to the last ring. Return the replies."""
    run_ids, replies = [], []

    def replace_handoff(network, destination, message):
        if not isinstance(message, GroupHandoff | PassDeclined) or message.position != POSITION:
            return True
        run_ids.append(message.run_id)
        if message.run_id != run_ids[0]:
            return True
        if isinstance(message, GroupHandoff) and destination in message.route.lane.groups[-1]:
            route = replace(message.route, epoch=message.route.epoch + 1)
            send(network, destination, replace(message, route=route))
        else:
            replies.append(message)
        return False

    send = filter_messages(monkeypatch, replace_handoff)
    return replies


def test_members_decline_a_pass_whose_plan_they_lack(tiny_model, monkeypatch):
    cluster = start_mesh(tiny_model, None, *BANDS)
    replies = send_handoffs_in_unknown_epoch(monkeypatch)
    open_stream(cluster, create_token_ids(PROMPT_LENGTH), 8).check_reply()
    assert {type(reply) for reply in replies} == {PassDeclined}


def test_trace_has_the_epoch_of_the_plan_that_was_used(tiny_model, monkeypatch):
    """With the lookup's guard removed, the trace must show that the route's epoch was not the one used."""
    cluster = start_mesh(tiny_model, None, *BANDS)
    monkeypatch.setattr(Inventory, "get_plan", lambda inventory, *_: inventory.get_ready_plans()[0])
    replies = send_handoffs_in_unknown_epoch(monkeypatch)
    open_stream(cluster, create_token_ids(PROMPT_LENGTH), 8)
    cluster.wait_until(lambda: replies, 10)
    assert replies[0].route.epoch == 2
    assert {entry.layer for entry in replies[0].trace} >= set(range(4))
    assert {entry.epoch for entry in replies[0].trace} == {1}


@pytest.mark.parametrize(
    "sampling", [GREEDY, SamplingOptions(temperature=1, seed=1)], ids=["greedy", "sampled"]
)
def test_head_ignores_the_half_of_another_epoch(tiny_model, monkeypatch, sampling):
    cluster, positions = start_mesh(tiny_model, None, *BANDS), set()

    def replace_half(network, destination, message):
        if isinstance(message, HeadCandidate):
            changes = {"logit": inf, "token_id": 7}
        elif isinstance(message, HeadLogits):
            changes = {"logits": (-np.frombuffer(message.logits, np.float32)).tobytes()}
        else:
            return True
        positions.add(message.position)
        send(network, destination, replace(message, epoch=message.epoch + 1, **changes))
        return False

    send = filter_messages(monkeypatch, replace_half)
    open_stream(cluster, create_token_ids(PROMPT_LENGTH), 8, sampling=sampling).check_reply()
    assert len(positions) == 8
