"""The TOML file that lists the hosts of a cluster."""

import tomllib
from ipaddress import IPv4Address
from pathlib import Path
from typing import Literal

from pydantic import BaseModel, ConfigDict, Field, ValidationError

from orbitmesh.errors import UsageError

DEFAULT_BASE_PORT = 10_000
MAX_FIXED_PORT = 16_383


class Host(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid")

    name: str
    address: str
    """An IPv4 address or a name. The host binds to it, and the other hosts reach it there."""
    base_port: int = Field(default=DEFAULT_BASE_PORT, ge=1024, le=MAX_FIXED_PORT)


class ClusterFile(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid")

    version: Literal[1] = 1
    hosts: tuple[Host, ...] = Field(min_length=1)


def is_loopback(address: str) -> bool:
    return IPv4Address(address).is_loopback


def load_hosts(path: Path) -> tuple[Host, ...]:
    try:
        hosts = ClusterFile.model_validate(tomllib.loads(path.read_text())).hosts
    except ValidationError as error:
        raise UsageError(f"--cluster {path}: {describe_validation_error(error)}") from error
    except (OSError, ValueError) as error:
        raise UsageError(f"--cluster {path}: {error}; give a TOML file with [[hosts]] tables") from error
    names = [host.name for host in hosts]
    if len(set(names)) < len(names):
        raise UsageError(f"--cluster {path}: hosts.name is {names}; give each host a different name")
    return hosts


def describe_validation_error(error: ValidationError) -> str:
    """Return one line with the key, the value and the constraint of the first error."""
    detail = error.errors()[0]
    key = ".".join(str(part) for part in detail["loc"])
    if not key or detail["type"] == "missing":
        return f"{key} {detail['msg']}".strip()
    return f"{key} is {detail['input']!r:.100}: {detail['msg']}"
