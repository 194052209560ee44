"""Chooses a back end from a store URL."""

import re
from collections.abc import AsyncIterator, Callable

from orbitmesh.errors import UsageError
from orbitmesh.protocol.transactions import Transaction, TransactionResult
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
    external_store_id: str = "",
) -> StoreClient:
    """Return a client, which connects at its first request. embedded:// uses key; etcds:// uses tls.

    external_store_id selects the store in an etcd cluster whose members no launcher starts.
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
                addresses, tls if scheme == "etcds" else None, witness or Witness(), external_store_id
            )
        if scheme == "embedded" and len(endpoints) == 1:
            return EmbeddedStoreClient(*endpoints[0], key, witness or Witness())
    raise UsageError(f"--store is {url!r}; use etcds://HOST:PORT,HOST:PORT,... or the same with etcd://")


class DeferredStoreClient:
    """Calls create_client at each request, until that no longer raises StoreUnavailableError."""

    def __init__(self, create_client: Callable[[], StoreClient]) -> None:
        self._create_client = create_client
        self._client: StoreClient | None = None

    async def execute(self, transactions: list[Transaction]) -> list[TransactionResult]:
        return await self._get_client().execute(transactions)

    def read_snapshot(self) -> AsyncIterator[dict[str, bytes]]:
        return self._get_client().read_snapshot()

    async def close(self) -> None:
        if self._client is not None:
            await self._client.close()

    def _get_client(self) -> StoreClient:
        self._client = self._client or self._create_client()
        return self._client
