"""The options of a launcher."""

from dataclasses import dataclass, field
from pathlib import Path

from orbitmesh.store.etcd.tls import TlsFiles

EMBEDDED_STORE = "embedded"
MANAGED_ETCD_STORE = "etcd"
LOOPBACK_ADDRESS = "127.0.0.1"


@dataclass(frozen=True, kw_only=True)
class LaunchOptions:
    model: str | None
    placement: str
    port: int
    admin_port: int
    state_directory: Path
    store: str | None
    """None means the state directory's store."""
    store_id: str | None
    """None means the id that the state directories have."""
    accept_stale_store: bool
    store_tls: TlsFiles | None
    """The operator's files for an etcds:// store."""
    bind_address: str | None
    """The address of the stations' HTTP API. None means the host's address, or loopback on one host."""
    cluster_file: Path | None
    host_name: str | None
    log_level: str
    api_keys: tuple[str, ...] = field(repr=False)
    api_keys_file: Path | None
    cluster_key: str | None = field(repr=False)
    allowed_origins: tuple[str, ...] = ()
