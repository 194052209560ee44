"""Starts whose --model differs from another host's, or from that of the previous start."""

import json
import os
import shutil
import socket
from contextlib import ExitStack, closing

from orbitmesh.protocol.transactions import Transaction
from orbitmesh.runtime.host.ports import find_free_ports
from orbitmesh.satellite.weights.inventory import PRELOAD_FILE
from orbitmesh.store.embedded.sqlite import SqliteStore
from tests.model.test_identity import update_json
from tests.runtime.test_hosts import CLUSTER_KEY, write_cluster_file
from tests.support.cluster import HOST_PORTS, RunningCluster, wait_until
from tests.support.released_streams import CONTROL_ENTRIES

TWO_PLANES = ("--set=constellation.plane_count=2", "--set=constellation.raan_spread_deg=10")


def test_host_with_another_chat_template_is_refused(tiny_model_directory, tmp_path):
    other_directory = shutil.copytree(tiny_model_directory, tmp_path / "model")
    update_json(other_directory / "tokenizer_config.json", chat_template="{{ messages }}")
    cluster_file = write_cluster_file(tmp_path, find_free_ports(64, HOST_PORTS))
    with ExitStack() as stack:
        hosts = []
        for name, directory in (("a", tiny_model_directory), ("b", other_directory)):
            arguments = [*TWO_PLANES, f"--cluster={cluster_file}", f"--host={name}"]
            host = RunningCluster(
                tmp_path / name, directory, arguments, environment={"ORBITMESH_CLUSTER_KEY": CLUSTER_KEY}
            )
            hosts.append(stack.enter_context(host))
        refused = wait_until(lambda: [host for host in hosts if host.process.poll() == 2])[0]
        assert "chat template" in " ".join(refused.log_path.read_text().split())


def test_aborted_preload_invalidates_the_previous_one(tiny_model_directory, tmp_path):
    state = tmp_path / "state"
    (state / "sat-00-00").mkdir(parents=True)
    (state / "lock").touch()
    (state / "state.json").write_text('{"preloaded_digest": "previous", "store": "embedded"}')
    with closing(SqliteStore(state / "store-0/store.sqlite")) as store:
        store.execute([Transaction(writes=CONTROL_ENTRIES)])
    os.mkfifo(state / "sat-00-00" / PRELOAD_FILE)  # That preload blocks, so the start cannot complete.
    with RunningCluster(tmp_path, tiny_model_directory, TWO_PLANES):
        wait_until((state / "sat-00-01" / PRELOAD_FILE).exists)
    assert json.loads((state / "state.json").read_text())["preloaded_digest"] != "previous"


def test_start_keeps_the_previous_preload_until_the_store_answers(tiny_model_directory, tmp_path):
    state = tmp_path / "state"
    marker = state / "sat-00-00" / PRELOAD_FILE
    marker.parent.mkdir(parents=True)
    marker.write_bytes(b"previous")
    (state / "lock").touch()
    with socket.socket() as unreachable_store:
        unreachable_store.bind(("127.0.0.1", 0))
        url = f"etcd://127.0.0.1:{unreachable_store.getsockname()[1]}"
        (state / "state.json").write_text(json.dumps({"preloaded_digest": "previous", "store": url}))
        with RunningCluster(tmp_path, tiny_model_directory, [*TWO_PLANES, f"--store={url}"]) as cluster:
            wait_until(lambda: "still waiting for the store" in cluster.log_path.read_text(), 120)
    assert marker.read_bytes() == b"previous"
