"""Compiles the modules that orbitmesh.native lists. Without a C compiler, the package runs from source."""

import importlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

MYPY_CONFIG = """
[mypy]
follow_imports = silent
ignore_missing_imports = True

# No compiled module calls these. Where they are installed, checking them takes minutes.
[mypy-transformers.*,torch.*,huggingface_hub.*,scipy.*]
follow_imports = skip
follow_imports_for_stubs = True
"""
SETUP_SCRIPT = """
from concurrent.futures import ThreadPoolExecutor

from mypyc.build import mypycify
from setuptools import setup
from setuptools.command.build_ext import build_ext


class ParallelBuild(build_ext):
    # setuptools compiles the files of one extension in turn, and all modules share one.
    def build_extensions(self):
        compile_files = self.compiler.compile

        def compile_in_parallel(paths, **options):
            results = executor.map(lambda path: compile_files([path], **options), paths)
            return [path for result in results for path in result]

        with ThreadPoolExecutor(self.parallel) as executor:
            self.compiler.compile = compile_in_parallel
            super().build_extensions()


extensions = mypycify(["--config-file=mypy.ini", *{paths!r}], **{options!r})
setup(name="native", packages=[], ext_modules=extensions, cmdclass={{"build_ext": ParallelBuild}})
"""


def compile_modules(package_directory):
    with patch.object(sys, "path", [str(package_directory.parent), *sys.path]):
        native = importlib.import_module("orbitmesh.native")
    output_directory = native.get_build_directory()
    if output_directory.exists():
        return
    shutil.rmtree(native.NATIVE_DIRECTORY, ignore_errors=True)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        shutil.copytree(package_directory, directory / "orbitmesh")
        paths = [str(path.relative_to(package_directory.parent)) for path in native.list_source_paths()]
        (directory / "mypy.ini").write_text(MYPY_CONFIG)
        script = SETUP_SCRIPT.format(paths=paths, options=native.MYPYC_OPTIONS)
        options = ["build_ext", "--build-lib", "output", "--parallel", str(os.cpu_count())]
        subprocess.run([sys.executable, "-c", script, *options], cwd=directory, check=True)
        (directory / "modules").mkdir()
        for path in (directory / "output").rglob("*.so"):
            path.rename(directory / "modules" / ".".join(path.relative_to(directory / "output").parts))
        # An interrupted copy must not look like a finished build.
        shutil.copytree(directory / "modules", native.NATIVE_DIRECTORY / "incomplete")
        (native.NATIVE_DIRECTORY / "incomplete").rename(output_directory)


class NativeBuildHook(BuildHookInterface):
    def initialize(self, version, build_data):
        try:
            compile_modules(Path(self.root) / "src" / "orbitmesh")
        except subprocess.CalledProcessError:
            self.app.display_warning("mypyc failed, so orbitmesh will run from source and use more CPU")
            return
        build_data.update(pure_python=False, infer_tag=True)
        build_data["artifacts"].append("src/orbitmesh/_native")


if __name__ == "__main__":
    compile_modules(Path(__file__).resolve().parent / "src" / "orbitmesh")
