"""Reading of a checkpoint's files, with one-line errors."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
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


def read_json_object(path: Path, is_required: bool = True) -> dict[str, Any]:
    if not is_required and not path.exists():
        return {}
    with report_file_errors(path, ValueError):
        return _JSON_OBJECT.validate_python(json.loads(path.read_bytes()))
