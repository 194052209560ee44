"""Reading of a checkpoint's files, with one-line errors."""

import json
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from pydantic import TypeAdapter

from orbitmesh.errors import UsageError

_JSON_OBJECT = TypeAdapter(dict[str, Any])


@contextmanager
def report_file_errors(path: Path, error_type: type[Exception]) -> Iterator[None]:
    try:
        yield
    except (OSError, error_type) as error:
        reason = str(error).partition("\n")[0]
        raise UsageError(
            f"model file {path} is unreadable ({reason}); download or create the model again"
        ) from error


@contextmanager
def reject_file_changes(directory: Path, patterns: Sequence[str]) -> Iterator[None]:
    """Raise UsageError if a file that matches patterns changes during the block."""
    versions = _read_file_versions(directory, patterns)
    yield
    if changes := versions ^ _read_file_versions(directory, patterns):
        raise UsageError(
            f"model file {min(changes)[0]} changed while it was loaded; try again when it is complete"
        )


def _read_file_versions(directory: Path, patterns: Sequence[str]) -> set[tuple[Path, int, int, int]]:
    versions = set()
    for path in (path for pattern in patterns for path in directory.glob(pattern)):
        with suppress(OSError):
            status = path.stat()
            versions.add((path, status.st_ino, status.st_size, status.st_ctime_ns))
    return versions


def read_json_object(path: Path, is_required: bool = True) -> dict[str, Any]:
    if not is_required and not path.exists():
        return {}
    with report_file_errors(path, ValueError):
        return _JSON_OBJECT.validate_python(json.loads(path.read_bytes()))
