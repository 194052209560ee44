"""Numba compilation with a cache that covers imported files.

Numba keys a cached function on its own file only, although it inlines functions and constants of other
modules. Importing this module adds the digest of those modules to the key of every function in the package.
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from numba.core.caching import CacheImpl

from orbitmesh.sources import PACKAGE_DIRECTORY, compute_source_digest

Function = TypeVar("Function", bound=Callable[..., Any])
_DEFAULT_LOCATOR_CLASSES: list[Any] = CacheImpl._locator_classes


class _DependencyLocator:
    """Wraps the cache locator that Numba would choose, and appends the digest to its file names."""

    def __init__(self, locator: Any, path: Path) -> None:
        self._locator = locator
        self._digest = compute_source_digest([path])

    @classmethod
    def from_function(cls, function: Callable[..., Any], file_name: str) -> "_DependencyLocator | None":
        path = Path(file_name)
        if not path.is_relative_to(PACKAGE_DIRECTORY):
            return None
        locators = (default.from_function(function, file_name) for default in _DEFAULT_LOCATOR_CLASSES)
        return next((cls(locator, path) for locator in locators if locator is not None), None)

    def get_disambiguator(self) -> str:
        return f"{self._locator.get_disambiguator()}-{self._digest}"

    def __getattr__(self, name: str) -> Any:
        return getattr(self._locator, name)


CacheImpl._locator_classes = [_DependencyLocator, *_DEFAULT_LOCATOR_CLASSES]


def compile_cached(function: Function, **options: Any) -> Function:
    return cast(Function, numba.njit(cache=True, **options)(function))
