"""One-line errors for input files and for the values that pydantic rejects."""

import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from pydantic import ValidationError

from orbitmesh.errors import UsageError


def read_toml_file(path: Path, source: str, fix: str = "give a readable TOML file") -> dict[str, Any]:
    """Raise UsageError with source as its prefix. fix is the advice for a file that cannot be opened."""
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise UsageError(f"{source}: {error.strerror}; {fix}") from None
    except UnicodeDecodeError:
        raise UsageError(f"{source}: the encoding is not UTF-8; save the file as UTF-8") from None
    except tomllib.TOMLDecodeError as error:
        raise UsageError(f"{source}: {error}; correct the TOML syntax") from None


def get_first_error(error: ValidationError) -> Mapping[str, Any]:
    """A misspelled key is both unknown and missing. The unknown key is the more useful report."""
    return min(error.errors(), key=lambda details: details["type"] != "extra_forbidden")


def describe_validation_error(error: ValidationError) -> str:
    """Return the key, the value and the constraint of the first error."""
    details = get_first_error(error)
    key, value = ".".join(map(str, details["loc"])), details["input"]
    if details["type"] == "missing":
        return f"{key} is missing; add it"
    if details["type"] == "extra_forbidden":
        return f"{key} = {value!r:.80}: unknown key; remove or rename it"
    message: str = details["msg"].removeprefix("Value error, ")
    if not key:
        return message
    is_table_error = details["type"] == "value_error" and isinstance(value, dict)
    return f"{key}: {message}" if is_table_error else f"{key} = {value!r:.80}: {message}"
