"""The TOML file that lists the hosts of a cluster."""

from ipaddress import IPv4Address
from pathlib import Path
from typing import Literal, get_args

from pydantic import BaseModel, ConfigDict, Field, ValidationError

from orbitmesh.errors import UsageError
from orbitmesh.scenario.nodes import Role
from orbitmesh.validation import describe_validation_error, read_toml_file

DEFAULT_BASE_PORT = 10_000
MAX_FIXED_PORT = 16_383


class Host(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid")

    name: str
    address: str
    """An IPv4 address or a name. The host binds to it, and the other hosts reach it there."""
    base_port: int = Field(default=DEFAULT_BASE_PORT, ge=1024, le=MAX_FIXED_PORT)
    roles: tuple[Role, ...] = get_args(Role)
    """The nodes of each role are divided among the hosts that list it."""


class ClusterFile(BaseModel):
    model_config = ConfigDict(frozen=True, extra="forbid")

    version: Literal[1] = 1
    hosts: tuple[Host, ...] = Field(min_length=1)


def is_loopback(address: str) -> bool:
    return IPv4Address(address).is_loopback


def load_hosts(path: Path) -> tuple[Host, ...]:
    try:
        hosts = ClusterFile.model_validate(read_toml_file(path, f"--cluster {path}")).hosts
    except ValidationError as error:
        raise UsageError(f"--cluster {path}: {describe_validation_error(error, ClusterFile)}") from error
    names = [host.name for host in hosts]
    if len(set(names)) < len(names):
        raise UsageError(f"--cluster {path}: hosts.name is {names}; give each host a different name")
    return hosts
