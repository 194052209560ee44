"""Chooses a back end from a store URL."""

import re
from collections.abc import Callable

from orbitmesh.errors import UsageError
from orbitmesh.store.embedded.client import EmbeddedStoreClient
from orbitmesh.store.etcd.client import EtcdStoreClient
from orbitmesh.store.etcd.tls import TlsFiles
from orbitmesh.store.interface import StoreClient, StoreUnavailableError
from orbitmesh.store.witness import Witness

__all__ = ["StoreClient", "StoreUnavailableError", "create_store_client"]

_ADDRESS_PATTERN = re.compile(r"([\w.-]+|\[[0-9a-fA-F:]+\]):([0-9]{1,5})")


def create_store_client(
    url: str,
    key: bytes | None,
    tls: TlsFiles | None = None,
    witness: Witness | None = None,
    is_external: bool = False,
    get_store_id: Callable[[], str] = str,
) -> StoreClient:
    """Return a client, which connects at its first request. embedded:// uses key; etcds:// uses tls.

    is_external marks an etcd cluster whose members no launcher starts, so that its log needs no witness.
    get_store_id returns the id that etcd must have in a later generation, or "" for any. The embedded store's
    process checks its own.
    """
    scheme, _, address_list = url.partition("://")
    addresses = address_list.split(",")
    matches = [_ADDRESS_PATTERN.fullmatch(address) for address in addresses]
    endpoints = [(match[1].strip("[]"), int(match[2])) for match in matches if match]
    if len(endpoints) == len(addresses) and all(0 < port < 2**16 for _, port in endpoints):
        if scheme == "etcds" and tls is None:
            raise UsageError(f"--store is {url!r}; add --store-ca, --store-certificate and --store-key")
        if scheme in ("etcd", "etcds"):
            return EtcdStoreClient(
                addresses, tls if scheme == "etcds" else None, witness or Witness(), is_external, get_store_id
            )
        if scheme == "embedded" and len(endpoints) == 1:
            return EmbeddedStoreClient(*endpoints[0], key, witness or Witness())
    raise UsageError(f"--store is {url!r}; use etcds://HOST:PORT,HOST:PORT,... or the same with etcd://")
