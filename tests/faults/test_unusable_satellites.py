"""Prompts on bands beside satellites that work, and that a stream cannot use: wiped or partitioned ones."""

import pytest

from orbitmesh.protocol.link_messages import LinkReport
from tests.faults.test_progress import partition_shell
from tests.support.mesh_client import create_token_ids, open_stream, record_messages
from tests.support.mesh_cluster import start_mesh

TWO_PLANES = ("service.layout=bands", "constellation.plane_count=2", "constellation.raan_spread_deg=10")


def test_satellites_get_no_work_until_they_have_fetched_their_weights(tiny_model):
    cluster, wiped, streams = (
        start_mesh(tiny_model, None, *TWO_PLANES, "links.rate_mbit_s=30"),
        [4, 9, 13],
        [],
    )
    cluster.inject("wipe", wiped, 2)
    cluster.run_for(15)
    for index in range(5):
        streams.append(open_stream(cluster, create_token_ids(40, index), 8, index % 3))
        cluster.run_for(4)
    for stream in streams:
        stream.check_reply()
    assert all(status["incomplete_epochs"] for status in cluster.get_statuses(wiped).values())


def test_wiped_satellite_reports_when_it_has_its_weights_again(tiny_model, monkeypatch):
    cluster, wiped = start_mesh(tiny_model, None, *TWO_PLANES, "links.rate_mbit_s=1000"), [4, 9]
    reports = record_messages(monkeypatch, LinkReport)
    cluster.inject("wipe", wiped, 2)
    cluster.run_for(5)
    cluster.wait_until(lambda: all(cluster.get_node(key).inventory.get_ready_plans() for key in wiped), 120)
    cluster.run_for(1)
    assert not any({item.satellite: item.lacks_weights for item in reports}.values())
    assert {item.satellite for item in reports if item.lacks_weights} == set(wiped)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/530-partition-during-prefill.md")
def test_prompts_outlast_a_partition_during_their_prefill(tiny_model):
    overrides = ("service.layout=bands", "board.gflops=7.28", "emulation.start_time_s=600")
    cluster = start_mesh(tiny_model, None, *overrides)
    streams = [open_stream(cluster, create_token_ids(300, index), 5, index) for index in range(3)]
    cluster.run_for(1)
    partition_shell(cluster, 2)
    for stream in streams:
        stream.check_reply()
