"""etcd accepts only clients and peers that hold a certificate from the cluster key's CA."""

import asyncio
import ssl
from contextlib import closing
from dataclasses import replace

import httpx
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction
from orbitmesh.store.client import create_store_client
from orbitmesh.store.etcd.tls import write_host_credentials
from orbitmesh.store.interface import StoreUnavailableError
from tests.store.test_cluster_disks import create_stream, wait_for_replay
from tests.support.cluster import start_cluster
from tests.support.store_processes import CLUSTER_KEY, EtcdCluster, execute_with_retries


@pytest.fixture(scope="module")
def etcd(tmp_path_factory):
    with closing(EtcdCluster(tmp_path_factory.mktemp("etcd"))) as cluster:
        asyncio.run(cluster.start_all_members())
        yield cluster


@pytest.fixture
def foreign_tls(tmp_path):
    return write_host_credentials(b"the key of another cluster", "127.0.0.1", tmp_path / "foreign")


async def read_all_values(url, tls, should_retry=True):
    client, transaction = (
        create_store_client(url, None, tls),
        Transaction(read_prefixes=("",)),
    )
    try:
        if should_retry:
            return (await execute_with_retries(client, transaction)).values
        return (await client.execute([transaction]))[0].values
    finally:
        await client.close()


def test_hosts_derive_the_same_ca_and_have_their_own_private_keys(etcd, foreign_tls, tmp_path):
    tls = write_host_credentials(CLUSTER_KEY, "127.0.0.2", tmp_path / "host")
    assert tls.ca.read_bytes() == etcd.tls.ca.read_bytes() != foreign_tls.ca.read_bytes()
    assert tls.key.read_bytes() != etcd.tls.key.read_bytes()
    assert tls.key.stat().st_mode & 0o077 == 0
    asyncio.run(read_all_values(etcd.url, tls))


@pytest.mark.parametrize("port_name", ["client_port", "peer_port"])
def test_port_requires_a_certificate_from_the_ca(etcd, foreign_tls, port_name):
    def get_version(scheme, context):
        url = f"{scheme}://127.0.0.1:{getattr(etcd.members[0], port_name)}/version"
        try:
            return httpx.get(url, verify=context, trust_env=False, timeout=30).raise_for_status().json()
        except (httpx.HTTPError, ssl.SSLError):
            return None

    anonymous_context = ssl.create_default_context(cafile=etcd.tls.ca)
    assert get_version("https", etcd.tls.create_client_context())
    assert get_version("https", replace(foreign_tls, ca=etcd.tls.ca).create_client_context()) is None
    assert get_version("https", anonymous_context) is None
    assert get_version("http", anonymous_context) is None


def test_client_rejects_a_server_of_another_ca(etcd, foreign_tls):
    with pytest.raises(StoreUnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        asyncio.run(read_all_values(etcd.url, replace(etcd.tls, ca=foreign_tls.ca), should_retry=False))


def test_missing_or_mismatched_files_are_usage_errors(etcd, foreign_tls, tmp_path):
    for tls, message in [
        (None, "add --store-ca"),
        (replace(etcd.tls, ca=tmp_path / "missing.pem"), "--store-ca is"),
        (replace(etcd.tls, key=foreign_tls.key), "--store-key is"),
    ]:
        with pytest.raises(UsageError, match=message):
            create_store_client(etcd.url, None, tls)


def test_launcher_finds_its_store_in_an_existing_cluster_after_the_loss_of_its_directory(
    etcd, tmp_path, tiny_model_directory
):
    arguments = [f"--store={etcd.url}", *(f"--store-{name}={path}" for name, path in vars(etcd.tls).items())]
    with start_cluster(tmp_path, tiny_model_directory, *arguments) as cluster:
        stream = create_stream(cluster)
    with start_cluster(tmp_path / "empty", tiny_model_directory, *arguments) as cluster:
        assert wait_for_replay(cluster, stream) == stream["choices"]
