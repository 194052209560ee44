"""One-line errors for input files and for the values that pydantic rejects."""

import csv
import difflib
import io
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, get_args

from pydantic import BaseModel, ValidationError

from orbitmesh.errors import UsageError

MAX_FILE_LENGTH = 32_000_000
REQUIREMENTS = {
    "model_type": "be a table",
    "tuple_type": "be an array",
    "too_short": "not be empty",
}
"""Replacements, by pydantic error type, for messages that use Python's terms."""


def read_text_file(path: Path, source: str, fix: str) -> str:
    """Return UTF-8 text without its BOM, with newlines as \\n. Errors are as in read_toml_file."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_FILE_LENGTH + 1)
    except OSError as error:
        raise UsageError(f"{source}: {error.strerror}; {fix}") from None
    except UnicodeDecodeError:
        raise UsageError(f"{source}: the encoding is not UTF-8; save the file as UTF-8") from None
    if len(text) > MAX_FILE_LENGTH:
        raise UsageError(f"{source}: the file exceeds {MAX_FILE_LENGTH / 1e6:g} MB; give a smaller one")
    return text


def read_csv_rows(text: str) -> Iterator[tuple[int, dict[str, str]]]:
    """Yield the line number and the values, by lowercase column name, of each row that is not blank."""
    delimiter = max(",;\t", key=text.lstrip().partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True)
    rows = filter(any, ([value.strip() for value in row] for row in reader))
    try:
        columns = [name.lower() for name in next(rows, [])]
        for row in rows:
            if len(row) < len(columns) or any(row[len(columns) :]):
                raise csv.Error(f"it has {len(row)} values, and the header has {len(columns)}")
            yield reader.line_num, dict(zip(columns, row, strict=False))
    except csv.Error as error:
        raise UsageError(f"line {reader.line_num}: {error}; correct the CSV syntax") from None


def read_toml_file(path: Path, source: str, fix: str = "give a readable TOML file") -> dict[str, Any]:
    """Raise UsageError with source as its prefix. fix is the advice for a file that cannot be opened."""
    try:
        return tomllib.loads(read_text_file(path, source, fix))
    except tomllib.TOMLDecodeError as error:
        raise UsageError(f"{source}: {error}; correct the TOML syntax") from None
    except (ValueError, RecursionError):
        raise UsageError(
            f"{source}: a value has too many digits or is nested too deeply; correct it"
        ) from None


def describe_validation_error(
    error: ValidationError, model: type[BaseModel], missing_fix: str = "add it", is_secret: bool = False
) -> str:
    """Return the key, the value unless is_secret, and the fix of the first error in the input of model."""
    # A misspelled key is both unknown and missing. The unknown key is the more useful report.
    details = min(error.errors(), key=lambda details: details["type"] != "extra_forbidden")
    location, value, kind = details["loc"], details["input"], details["type"]
    key = "".join(f"[{part}]" if isinstance(part, int) else f".{part}" for part in location)[1:]
    setting = key if is_secret else f"{key} = {value!r:.80}"
    message = details["msg"].removeprefix("Value error, ")
    if kind == "missing":
        return f"{key} is missing; {missing_fix}"
    if kind == "extra_forbidden":
        valid_keys = _list_keys(model, location[:-1])
        suggestions = difflib.get_close_matches(str(location[-1]).lower(), valid_keys, n=1)
        fix = f"did you mean {suggestions[0]}?" if suggestions else f"use one of: {', '.join(valid_keys)}"
        return f"{setting} has an unknown key; {fix}"
    if not key:
        return message
    if kind == "value_error":
        return f"{key}: {message}"
    _, should, requirement = message.partition(" should ")
    problem = f"it{should}{REQUIREMENTS.get(kind, requirement)}" if should else message
    return f"{setting} is invalid; {problem}"


def _list_keys(model: Any, location: Sequence[str | int]) -> list[str]:
    """Return the valid keys of the table at location."""
    for part in location:
        if isinstance(part, str):
            annotation = model.model_fields[part].annotation
            # An array of tables, or an optional table, has the table as its first argument.
            model = next(iter(get_args(annotation)), annotation)
    return list(model.model_fields)
