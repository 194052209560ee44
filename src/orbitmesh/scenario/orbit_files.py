"""Replaces the paths in a scenario's [constellation] table by what their files contain.

A scenario is then complete by itself, so hosts compare the content, and a history needs no other file.
"""

from pathlib import Path
from typing import Any

from pydantic import TypeAdapter, ValidationError

from orbitmesh.errors import UsageError
from orbitmesh.scenario.element_sets import parse_element_sets
from orbitmesh.scenario.planes import create_constellation_table
from orbitmesh.scenario.settings import ContactFile, UtcTime
from orbitmesh.validation import read_text_file


def resolve_orbit_paths(table: dict[str, Any], directory: Path) -> None:
    """Make the paths in a scenario file's table relative to its directory."""
    shell = table.get("constellation")
    for key in ("ephemeris", "contact_plan"):
        if isinstance(shell, dict) and isinstance(shell.get(key), str):
            shell[key] = str(directory / shell[key])


def load_orbit_files(table: dict[str, Any]) -> None:
    shell = table.get("constellation")
    for key, parse_text in (("ephemeris", _parse_ephemeris), ("contact_plan", _describe_contact_file)):
        if isinstance(shell, dict) and (path := shell.get(key)) is not None:
            if not isinstance(path, str):
                raise UsageError(f"constellation.{key} = {path!r:.80} is invalid; give a quoted path")
            source = f"constellation.{key} = {path!r}"
            text = read_text_file(Path(path), source, "give a readable file")
            try:
                shell.update(parse_text(text, shell))
            except UsageError as error:
                raise UsageError(f"{source}: {error}") from None


def _parse_ephemeris(text: str, shell: dict[str, Any]) -> dict[str, Any]:
    try:
        epoch = TypeAdapter(UtcTime).validate_python(shell["epoch"]) if "epoch" in shell else None
    except ValidationError:
        raise UsageError(
            f"constellation.epoch = {shell['epoch']!r:.80} is invalid; write it like 2027-01-02T06:00:00Z"
        ) from None
    return create_constellation_table(parse_element_sets(text), epoch)


def _describe_contact_file(text: str, shell: dict[str, Any]) -> dict[str, Any]:
    return {"contact_plan": ContactFile(name=Path(shell["contact_plan"]).name, text=text)}
