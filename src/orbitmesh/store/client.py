"""Chooses a back end from a store URL."""

import re

from orbitmesh.errors import UsageError
from orbitmesh.store.embedded_client import EmbeddedStoreClient
from orbitmesh.store.etcd_client import EtcdStoreClient
from orbitmesh.store.interface import StoreClient, StoreUnavailableError

__all__ = ["StoreClient", "StoreUnavailableError", "create_store_client"]

_ADDRESS_PATTERN = re.compile(r"([\w.-]+|\[[0-9a-fA-F:]+\]):([0-9]{1,5})")


def create_store_client(url: str, key: bytes | None) -> StoreClient:
    """Return a client, which connects at its first request. The embedded store checks key."""
    scheme, _, address_list = url.partition("://")
    addresses = address_list.split(",")
    matches = [_ADDRESS_PATTERN.fullmatch(address) for address in addresses]
    endpoints = [(match[1].strip("[]"), int(match[2])) for match in matches if match]
    if len(endpoints) == len(addresses) and all(0 < port < 2**16 for _, port in endpoints):
        if scheme == "etcd":
            return EtcdStoreClient(addresses)
        if scheme == "embedded" and len(endpoints) == 1:
            return EmbeddedStoreClient(*endpoints[0], key)
    raise UsageError(f"--store is {url!r}; use embedded://HOST:PORT or etcd://HOST:PORT,HOST:PORT,...")
