"""Machine code is never older than the sources that it depends on. Tests edit a copy of the package."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import orbitmesh

PACKAGE_DIRECTORY = Path(orbitmesh.__file__).parent


@pytest.fixture
def package(tmp_path):
    ignore = shutil.ignore_patterns("__pycache__", "_native")
    return shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "orbitmesh", ignore=ignore)


def run_script(package, script):
    environment = os.environ | {"PYTHONPATH": str(package.parent), "PYTHONDONTWRITEBYTECODE": "1"}
    return subprocess.check_output([sys.executable, "-c", script], env=environment, text=True).split()


def append_line(path, line):
    path.write_text(f"{path.read_text()}\n{line}\n")


def test_mypyc_build_is_keyed_on_imported_modules_only(package):
    script = "from orbitmesh.native import get_build_directory; print(get_build_directory())"
    original = run_script(package, script)
    append_line(package / "bench" / "history.py", "LIMIT = 1")
    assert run_script(package, script) == original
    append_line(package / "protocol" / "environment.py", "LIMIT = 1")
    assert run_script(package, script) != original


def test_numba_cache_is_keyed_on_imported_modules_only(package):
    (package / "probe_limit.py").write_text("LIMIT = 1\n")
    (package / "probe_relay.py").write_text("from orbitmesh import (  # (a comment)\n    probe_limit,\n)\n")
    (package / "probe.py").write_text(
        "from orbitmesh.model.kernels.arithmetic import compile_kernel\n"
        "from orbitmesh.probe_relay import probe_limit\n"
        "@compile_kernel\n"
        "def get_limit():\n"
        "    return probe_limit.LIMIT\n"
    )
    script = "from orbitmesh.probe import get_limit; print(get_limit(), len(get_limit.stats.cache_hits))"
    assert run_script(package, script) == ["1", "0"]
    append_line(package / "bench" / "history.py", "LIMIT = 1")
    assert run_script(package, script) == ["1", "1"]
    append_line(package / "probe_limit.py", "LIMIT = 2")
    assert run_script(package, script) == ["2", "0"]


def test_every_cached_function_has_the_dependency_key():
    from orbitmesh.sources import find_dependencies

    paths = [path for path in PACKAGE_DIRECTORY.rglob("*.py") if "cache=True" in path.read_text()]
    assert paths
    assert [path for path in paths if PACKAGE_DIRECTORY / "jit.py" not in find_dependencies([path])] == []
