"""Reading of scenario files, with inheritance and command-line overrides."""

import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from pydantic import ValidationError

from orbitmesh.errors import UsageError
from orbitmesh.scenario.orbit_files import load_orbit_files, resolve_orbit_paths
from orbitmesh.scenario.settings import Scenario
from orbitmesh.validation import describe_validation_error, read_toml_file

BUNDLED_DIRECTORY = Path(__file__).parent / "bundled"

_DIMENSION_KEYS = frozenset(["hidden_size", "expert_size", "vocabulary_size"])

Table = dict[str, Any]


def list_bundled_scenarios() -> list[str]:
    return sorted(path.stem for path in BUNDLED_DIRECTORY.glob("*.toml"))


def load_scenario(name_or_path: str, overrides: Sequence[str] = ()) -> Scenario:
    """Load a bundled scenario or a TOML file, then apply overrides of the form section.key=value."""
    path = _resolve_path(name_or_path, Path())
    table = {"name": path.stem} | _read_table(path, ())
    for override in overrides:
        table = _merge_tables(table, _parse_override(override))
    load_orbit_files(table)
    try:
        return Scenario.model_validate(table)
    except ValidationError as error:
        problem = describe_validation_error(error, Scenario, 'add it, or inherit it with extends = "lumara"')
        raise UsageError(f"scenario {name_or_path}: {problem}") from None


def _resolve_path(name_or_path: str, base_directory: Path) -> Path:
    bundled_names = list_bundled_scenarios()
    if name_or_path in bundled_names:
        return BUNDLED_DIRECTORY / f"{name_or_path}.toml"
    path = base_directory / name_or_path
    if not path.exists():
        raise UsageError(
            f"scenario {name_or_path!r} does not exist; "
            f"give the path of a TOML file or one of: {', '.join(bundled_names)}"
        )
    return path.resolve()


def _read_table(path: Path, descendant_paths: tuple[Path, ...]) -> Table:
    if path in descendant_paths:
        raise UsageError(f"scenario {path}: extends leads back to this file; remove the cycle")
    table = read_toml_file(path, f"scenario {path}")
    resolve_orbit_paths(table, path.parent)
    if "extends" not in table:
        return table
    parent = table.pop("extends")
    if not isinstance(parent, str):
        raise UsageError(f"scenario {path}: extends = {parent!r} is invalid; give a quoted name or path")
    parent_table = _read_table(_resolve_path(parent, path.parent), (*descendant_paths, path))
    parent_table.pop("name", None)
    return _merge_tables(parent_table, table)


def _merge_tables(base: Table, changes: Table) -> Table:
    merged = dict(base)
    if base.get("source") == "auto" and not _DIMENSION_KEYS.isdisjoint(changes):
        merged["source"] = "scenario"  # Dimensions that are set on purpose apply to every model.
    for key, value in changes.items():
        is_nested = isinstance(value, dict) and isinstance(base.get(key), dict)
        merged[key] = _merge_tables(base[key], value) if is_nested else value
    return merged


def _parse_override(override: str) -> Table:
    key, separator, text = (part.strip() for part in override.partition("="))
    if not separator or not key:
        raise UsageError(
            f"--set {override!r} is invalid; write section.key=value, such as links.failure_probability=0"
        )
    try:
        table: Any = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        table = text  # The shell removes the quotes around a string.
    for part in reversed(key.split(".")):
        table = {part: table}
    return dict(table)
