"""Satellites that return with an old, empty or corrupt disk."""

import msgspec

from orbitmesh.protocol.control_messages import AssignmentUpdate, BlockChunk, LaneAssignment
from orbitmesh.satellite.weights.block_store import BLOCK_FILE_PREFIX
from orbitmesh.satellite.weights.manifest import MANIFEST_FILE
from tests.support.control_cluster import SPARE, ControlCluster, create_lane_plan

EXPERT_BLOCK = "layer-0-expert-3"


def corrupt_file(cluster: ControlCluster, satellite: int, name: str) -> None:
    data = bytearray(cluster.disks[satellite].read_file(name))
    data[len(data) // 2] ^= 1
    cluster.disks[satellite].write_file(name, bytes(data))


def restart_satellite(cluster: ControlCluster, satellite: int, action: str = "kill") -> None:
    cluster.inject(action, [satellite], 0.5)
    cluster.wait_until(lambda: cluster.get_node(satellite), 1)


def test_empty_disk_is_refilled_from_satellites_without_controller_or_store(cluster):
    plan = cluster.initial_plan[0]
    cluster.inject("kill", [*cluster.nodes.controllers, cluster.nodes.stores[0]])
    restart_satellite(cluster, 16, "wipe")
    assert not cluster.is_lane_ready(plan)
    cluster.wait_until(lambda: cluster.is_lane_ready(plan), 20)
    assert cluster.get_inventory(16).get_status()["epochs"] == [[0, 1]]
    assert cluster.get_inventory(8).get_status()["sent_chunk_count"] > 0
    assert cluster.get_inventory(10).get_status()["sent_chunk_count"] == 0


def test_only_the_corrupt_block_is_fetched(cluster, tiny_model):
    corrupt_file(cluster, 16, BLOCK_FILE_PREFIX + EXPERT_BLOCK)
    corrupt_file(cluster, 16, MANIFEST_FILE)
    restart_satellite(cluster, 16)
    inventory = cluster.get_inventory(16)
    assert inventory.get_block(EXPERT_BLOCK) is None
    cluster.wait_until(lambda: inventory.is_ready(cluster.initial_plan[0]), 10)
    assert inventory.get_block(EXPERT_BLOCK).tobytes() == tiny_model.get_block_data(EXPERT_BLOCK)
    assert inventory.get_status()["migrated_bytes"] < 1.5 * cluster.context.costs.expert_bytes


def test_station_supplies_a_block_that_every_holder_has_corrupted_or_lost(cluster, tiny_model):
    for satellite in (8, 16, 10):
        corrupt_file(cluster, satellite, BLOCK_FILE_PREFIX + EXPERT_BLOCK)
    cluster.inject("kill", [18])
    restart_satellite(cluster, 16)
    cluster.wait_until(lambda: cluster.is_lane_ready(cluster.initial_plan[0]), 20)
    assert cluster.disks[16].read_file(BLOCK_FILE_PREFIX + EXPERT_BLOCK) == tiny_model.get_block_data(
        EXPERT_BLOCK
    )
    assert cluster.get_inventory(16).get_status()["corrupt_block_count"] == 3
    assert any(item.get_status()["sent_chunk_count"] for item in cluster.get_directories())


def test_transfer_resumes_from_another_holder(cluster):
    cluster.disks[16].delete_file(BLOCK_FILE_PREFIX + "embedding")
    restart_satellite(cluster, 16)
    inventory = cluster.get_inventory(16)
    block_bytes = cluster.context.costs.embedding_bytes
    cluster.wait_until(lambda: inventory.get_status()["migrated_bytes"] > block_bytes / 2, 10)
    cluster.inject("kill", [8])
    assert inventory.get_block("embedding") is None
    cluster.wait_until(lambda: inventory.is_ready(cluster.initial_plan[0]), 15)
    assert inventory.get_status()["migrated_bytes"] < 1.2 * block_bytes


def test_stale_backup_host_learns_the_plan_after_a_miss(cluster):
    backup_hosts = (((SPARE,),) * 8,) * 4
    cluster.inject("isolate", [SPARE], 25)
    end_time = cluster.now + 25
    for epoch in (2, 3):
        cluster.propose_lane(msgspec.structs.replace(cluster.initial_plan[0], backup_hosts=backup_hosts))
        cluster.wait_until(lambda epoch=epoch: cluster.get_record().plan.epoch == epoch, 10)
    cluster.wait_for_phase("serving", 5)
    cluster.inject("kill", cluster.nodes.controllers)
    cluster.run_until(end_time + 0.1)
    plan, inventory = cluster.get_record().plan, cluster.get_inventory(SPARE)
    assert not inventory.is_ready(plan)
    cluster.call_node(SPARE, inventory.get_plan, 0, 3, plan.digest)
    cluster.run_for(1.5)
    assert inventory.get_status()["epochs"] == [[0, 3]]
    assert inventory.get_plan(0, 3, plan.digest) == plan
    assert inventory.get_plan(0, 2, plan.digest) is None


def test_update_from_a_stale_station_is_ignored(cluster):
    cluster.propose_lane(cluster.initial_plan[0])
    inventory = cluster.get_inventory(16)
    cluster.wait_until(lambda: inventory.get_status()["epochs"] == [[0, 2]], 20)
    update = AssignmentUpdate((LaneAssignment(0, 1, ()),), {})
    cluster.call_node(16, inventory._handle_update, cluster.nodes.stations[0], update)
    assert inventory.is_ready(cluster.get_record().plan)


def test_satellite_refuses_blocks_beyond_its_memory(tiny_model):
    cluster = ControlCluster(tiny_model, ["cost_model.hidden_size=1024", "board.weight_memory_mb=120"])
    inventory = cluster.get_inventory(16)
    other_plan = create_lane_plan(1, [(10, 18), (16, 19)])
    update = AssignmentUpdate((LaneAssignment(1, 5, (other_plan,)),), {})
    cluster.call_node(16, inventory._handle_update, cluster.nodes.stations[0], update)
    cluster.run_for(10)
    status = inventory.get_status()
    assert status["missing_block_count"] > 0
    assert status["weight_bytes"] + status["staged_bytes"] <= 120e6
    assert inventory.is_ready(cluster.initial_plan[0])
    assert not inventory.is_ready(other_plan)


def test_chunks_are_charged_at_full_size_within_256_kib(cluster):
    network = cluster.get_node(8).network
    send, chunk_sizes = network.send, []

    def record_chunk(destination, message, is_bulk=False):
        if isinstance(message, BlockChunk):
            assert is_bulk
            chunk_sizes.append(len(message.data) + message.get_extra_bytes(cluster.context.costs))
        send(destination, message, is_bulk)

    network.send = record_chunk
    cluster.disks[16].delete_file(BLOCK_FILE_PREFIX + EXPERT_BLOCK)
    restart_satellite(cluster, 16)
    cluster.wait_until(lambda: cluster.is_lane_ready(cluster.initial_plan[0]), 10)
    assert max(chunk_sizes) <= 256 * 1024
    assert sum(chunk_sizes) >= cluster.context.costs.expert_bytes
