"""A state directory whose etcd members ran without --cluster, under a cluster file."""

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.ports import check_member_addresses
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.store.etcd.members import EtcdMember


@pytest.mark.parametrize("indexes", [(0, 1, 2), (0, 2)])
def test_cluster_file_that_moves_every_member_is_refused_unless_the_store_is_new(tmp_path, indexes):
    state = StateDirectory(tmp_path)
    for index in indexes:
        (path := tmp_path / f"store-{index}/used/etcd/member/snap/db").parent.mkdir(parents=True)
        path.write_text(f'"peerURLs":["https://127.0.0.1:{5001 + 2 * index}"],"name":"store-{index}"')

    def check_address(address, store_id):
        members = [EtcdMember(f"store-{i}", address, 5000 + 2 * i, 5001 + 2 * i) for i in range(3)]
        check_member_addresses(members, state.find_single_host_etcd_port(store_id))

    check_address("127.0.0.1", "used")
    with pytest.raises(UsageError, match="moves all three"):
        check_address("127.0.0.2", "used")
    check_address("127.0.0.2", "restored")
