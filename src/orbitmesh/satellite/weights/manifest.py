"""The file in which a satellite keeps its plans."""

import zlib
from collections.abc import Iterable

import msgspec

from orbitmesh.placement.plan import LanePlan
from orbitmesh.protocol.environment import Disk

MANIFEST_FILE = "manifest-v1"


class Manifest(msgspec.Struct, frozen=True):
    model_digest: str
    plans: tuple[LanePlan, ...]


def write_manifest(disk: Disk, model_digest: str, plans: Iterable[LanePlan]) -> None:
    disk.write_file(
        MANIFEST_FILE, zlib.compress(msgspec.msgpack.encode(Manifest(model_digest, tuple(plans))))
    )


def decode_manifest(data: bytes) -> Manifest | None:
    """Return None if data is corrupt."""
    try:
        return msgspec.msgpack.decode(zlib.decompress(data), type=Manifest)
    except (zlib.error, msgspec.DecodeError):
        return None


def read_manifest(disk: Disk, model_digest: str) -> tuple[LanePlan, ...] | None:
    """Return the saved plans, or None if the file is absent, corrupt or for another model."""
    manifest = decode_manifest(disk.read_file(MANIFEST_FILE) or b"")
    return manifest.plans if manifest and manifest.model_digest == model_digest else None
