"""Digests of source files together with everything that they import, as keys for caches of machine code."""

import ast
import hashlib
import re
from collections.abc import Iterable
from functools import cache
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parent
# Parsing whole files would slow every start. Ruff rejects relative imports.
_IMPORT_STATEMENT = re.compile(
    rb"^ *((?:from orbitmesh[\w.]* import (?:\([^)]*\))?|import orbitmesh).*)", re.M
)
_COMMENT = re.compile(rb"#.*")


@cache
def _read_source(path: Path) -> bytes:
    """Read a file once, so that an edit does not change the key of code that is already imported."""
    return path.read_bytes()


@cache
def _list_imported_paths(path: Path) -> list[Path]:
    names: list[str] = []
    for text in _IMPORT_STATEMENT.findall(_COMMENT.sub(b"", _read_source(path))):
        statement = ast.parse(text).body[0]
        if isinstance(statement, ast.ImportFrom):
            names += [f"{statement.module}", *(f"{statement.module}.{item.name}" for item in statement.names)]
        elif isinstance(statement, ast.Import):
            names += [item.name for item in statement.names]
    stems = [PACKAGE_DIRECTORY.parent.joinpath(*name.split(".")) for name in names]
    candidates = [stem.with_suffix(".py") for stem in stems] + [stem / "__init__.py" for stem in stems]
    return [candidate for candidate in candidates if candidate.is_file()]


def find_dependencies(paths: Iterable[Path]) -> set[Path]:
    """Return paths and the files of this package that they import, directly or not."""
    found = set(paths)
    pending = list(found)
    while pending:
        imported = set(_list_imported_paths(pending.pop())) - found
        found |= imported
        pending += imported
    return found


def compute_source_digest(paths: Iterable[Path]) -> str:
    digests = [hashlib.sha256(_read_source(path)).digest() for path in sorted(find_dependencies(paths))]
    return hashlib.sha256(b"".join(digests)).hexdigest()[:16]
