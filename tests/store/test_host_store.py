"""What a launcher requires of the store before its nodes may use it."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.lane_records import DEPLOYMENT_KEY
from orbitmesh.runtime.host_store import HostStore
from orbitmesh.store.etcd_client import KEY_NAMESPACE
from tests.store.test_state_directory import EMBEDDED_DATA, open_version_1_directory
from tests.support.store_processes import EtcdCluster


def test_version_1_directory_with_local_data_accepts_only_an_external_store_that_was_used(tmp_path):
    async def start_twice(etcd):
        await etcd.start_all_members()
        (tmp_path / "state").mkdir()
        state = open_version_1_directory(tmp_path / "state", [EMBEDDED_DATA])
        layout = SimpleNamespace(store=state.choose_store(etcd.url, True), hosts=())
        ports = SimpleNamespace(etcd_members={}, store_url=etcd.url, store_key=b"", store_tls=etcd.tls)
        host_store = HostStore(SimpleNamespace(stations=(), controllers=()), layout, ports, state, False)
        client = host_store.create_client()
        with pytest.raises(UsageError, match="has the streams of --store embedded"):
            await host_store.apply_operator_decisions(client, is_cluster_running=False)
        entry = {"key": (KEY_NAMESPACE + DEPLOYMENT_KEY).encode(), "value": b"0123456789abcdef"}
        await etcd.call_member(etcd.members[0], "kv/put", entry)
        await host_store.apply_operator_decisions(client, is_cluster_running=False)
        await client.close()
        assert state.read_evidence().generation > 1

    with closing(EtcdCluster(tmp_path)) as etcd:
        asyncio.run(start_twice(etcd))
