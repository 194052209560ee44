"""The wheel is complete, and its declared dependencies are sufficient."""

import ast
import re
import sys
import tomllib
from importlib.metadata import packages_distributions
from pathlib import Path
from zipfile import ZipFile

from hatchling.builders.wheel import WheelBuilder

PROJECT_DIRECTORY = Path(__file__).parents[1]
SOURCE_DIRECTORY = PROJECT_DIRECTORY / "src"


def normalize_name(requirement):
    return re.match(r"[\w-]+", requirement)[0].lower().replace("_", "-")


def iterate_imported_modules(path):
    for node in ast.walk(ast.parse(path.read_bytes())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield node.module


def test_wheel_contains_every_source_and_data_file(tmp_path, monkeypatch):
    monkeypatch.setenv("HATCH_BUILD_NO_HOOKS", "1")  # The hook compiles modules into the source tree.
    (wheel_path,) = WheelBuilder(str(PROJECT_DIRECTORY)).build(directory=str(tmp_path), versions=["standard"])
    with ZipFile(wheel_path) as wheel:
        names = {name for name in wheel.namelist() if ".dist-info/" not in name}
    assert names == {
        path.relative_to(SOURCE_DIRECTORY).as_posix()
        for path in SOURCE_DIRECTORY.rglob("*")
        if path.is_file() and {"__pycache__", "_native"}.isdisjoint(path.parts)
    }
    assert names >= {
        "orbitmesh/bench/reports/templates/report.html",
        "orbitmesh/bench/workloads/chat.toml",
        "orbitmesh/dashboard/static/index.html",
        "orbitmesh/model/data/words.txt",
        "orbitmesh/scenario/bundled/lumara.toml",
    }


def test_source_imports_only_declared_dependencies():
    project = tomllib.loads((PROJECT_DIRECTORY / "pyproject.toml").read_text())["project"]
    declared_names = {normalize_name(requirement) for requirement in project["dependencies"]}
    imported_packages = {
        module.partition(".")[0]
        for path in SOURCE_DIRECTORY.rglob("*.py")
        for module in iterate_imported_modules(path)
    }
    distributions = packages_distributions()
    imported_names = {
        normalize_name(distributions[package][0])
        for package in imported_packages - sys.stdlib_module_names - {"orbitmesh"}
    }
    assert imported_names - declared_names == set()
