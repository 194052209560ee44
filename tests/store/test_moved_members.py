"""A state directory whose etcd members ran without --cluster, under a cluster file."""

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.state_directory import StateDirectory
from orbitmesh.store.etcd.members import EtcdMember
from tests.store.test_store_isolation import create_host_store


@pytest.mark.parametrize("indexes", [(0, 1, 2), (0, 2)])
def test_cluster_file_that_moves_every_member_is_refused_unless_the_store_is_new(tmp_path, indexes):
    state = StateDirectory(tmp_path)
    for index in indexes:
        (path := tmp_path / f"store-{index}/used/etcd/member/snap/db").parent.mkdir(parents=True)
        path.write_text(f'"peerURLs":["https://127.0.0.1:{5001 + 2 * index}"],"name":"store-{index}"')

    def check_address(address, store_id):
        members = [EtcdMember(f"store-{i}", address, 5000 + 2 * i, 5001 + 2 * i) for i in range(3)]
        create_host_store(state, store_id=store_id, members=members)

    check_address("127.0.0.1", "used")
    with pytest.raises(UsageError, match="moves all three"):
        check_address("127.0.0.2", "used")
    check_address("127.0.0.2", "restored")
