"""Files in memory that nothing can change or shrink, unlike a file on disk, and that are safe to map."""

import fcntl
import os
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path
from typing import BinaryIO

COPY_CHUNK_BYTES = 2**20
_SEALS = fcntl.F_SEAL_WRITE | fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW


def create_sealed_file(chunks: Iterable[bytes]) -> BinaryIO:
    """The memory is freed once the file is closed and unmapped in every process."""
    with ExitStack() as stack:
        file = stack.enter_context(os.fdopen(os.memfd_create("orbitmesh", os.MFD_ALLOW_SEALING), "r+b"))
        file.writelines(chunks)
        file.seek(0)
        fcntl.fcntl(file, fcntl.F_ADD_SEALS, _SEALS)
        stack.pop_all()
    return file


def create_sealed_copy(path: Path) -> BinaryIO:
    with path.open("rb") as source:
        return create_sealed_file(iter(lambda: source.read(COPY_CHUNK_BYTES), b""))


def get_descriptor_path(file: BinaryIO) -> Path:
    """Return the path by which this user's processes can open file, until this process closes it."""
    return Path(f"/proc/{os.getpid()}/fd/{file.fileno()}")
