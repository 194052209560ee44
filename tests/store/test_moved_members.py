"""A state directory whose etcd members ran without --cluster, under a cluster file."""

import shutil
from unittest.mock import MagicMock

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.cluster_file import Host
from orbitmesh.runtime.host.host_assignment import STORE_PORT_OFFSET
from orbitmesh.runtime.host.ports import HostPorts
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory


@pytest.mark.parametrize("indexes", [(0, 1, 2), (0, 2)])
def test_cluster_file_that_moves_every_member_is_refused_until_their_data_is_deleted(tmp_path, indexes):
    state, nodes = StateDirectory(tmp_path), NodeDirectory(load_scenario("small"))
    first_port = 5000 + STORE_PORT_OFFSET
    for index in indexes:
        (path := tmp_path / f"store-{index}/etcd/member/snap/db").parent.mkdir(parents=True)
        path.write_text(
            f'"peerURLs":["https://127.0.0.1:{first_port + 2 * index + 1}"],"name":"store-{index}"'
        )

    def assign_store_ports(address):
        node_hosts = dict.fromkeys(nodes.stores, Host(name="a", address=address, base_port=5000))
        ports = MagicMock(
            _nodes=nodes, _layout=MagicMock(store="etcd", node_hosts=node_hosts), etcd_members={}
        )
        return HostPorts._reserve_store_ports(ports, MagicMock(store_tls=None), state)

    assert f"127.0.0.1:{first_port}" in assign_store_ports("127.0.0.1")
    with pytest.raises(UsageError, match="moves all three"):
        assign_store_ports("127.0.0.2")
    for directory in list(tmp_path.glob("store-?")):
        shutil.rmtree(directory)
    assert f"127.0.0.2:{first_port}" in assign_store_ports("127.0.0.2")
