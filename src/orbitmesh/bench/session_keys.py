"""The API keys of a workload's sessions."""

import secrets
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from orbitmesh.bench.workload import Workload
from orbitmesh.errors import UsageError
from orbitmesh.runtime.host.api_keys import load_keys


@contextmanager
def create_key_file(key_count: int) -> Iterator[Path]:
    """Yield a temporary file for --api-keys, with random keys that have no limits."""
    with tempfile.NamedTemporaryFile("w", prefix="orbitmesh-", suffix=".toml") as file:
        for index in range(key_count):
            file.write(f'[[keys]]\nname = "bench-{index}"\nkey = "{secrets.token_hex(16)}"\n')
            file.write("allow_priority = true\n")
        file.flush()
        yield Path(file.name)


def load_session_keys(path: Path | None, workload: Workload) -> list[str]:
    """Return the keys of the file, or none if the workload needs only that of --api-key."""
    keys = [entry.key for entry in load_keys(path)] if path else []
    if len(keys) < workload.api_key_count and (path or workload.api_key_count > 1):
        raise UsageError(
            f"workload {workload.name}: api_key_count = {workload.api_key_count}, and --api-keys gives "
            f"{len(keys)}; give a file with that many of the cluster's keys"
        )
    return keys
