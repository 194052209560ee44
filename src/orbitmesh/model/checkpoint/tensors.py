"""Validated access to the tensors in a checkpoint's safetensors files, under their published names."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import ml_dtypes
import numpy as np
from numpy.typing import NDArray
from pydantic import TypeAdapter
from safetensors import SafetensorError, safe_open

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.config_file import Architecture, read_config_file
from orbitmesh.model.checkpoint.files import read_json_object, report_file_errors
from orbitmesh.model.checkpoint.sealed_files import create_sealed_copy, get_descriptor_path

SUPPORTED_DTYPES = ("F32", "F16", "BF16")
PUBLISHED_NAMES: dict[Architecture, dict[str, str]] = {
    "mixtral": {".mlp.": ".block_sparse_moe."},
    "granitemoe": {
        ".experts.gate_up_proj": ".input_linear.weight",
        ".experts.down_proj": ".output_linear.weight",
        ".router.weight": ".router.layer.weight",
    },
}
"""Replacements for parts of the names that transformers 5 uses in memory, and can save."""
MATRIX_NAMES: dict[Architecture, tuple[str, ...]] = {
    "mixtral": ("w1", "w3", "w2"),
    "qwen2_moe": ("gate_proj", "up_proj", "down_proj"),
    "qwen3_moe": ("gate_proj", "up_proj", "down_proj"),
}
"""An expert's gate, up and down matrices, in the families that publish one tensor for each."""
FUSED_MATRICES = {"gate_up_proj": slice(0, 2), "down_proj": slice(2, 3)}
"""Their fused tensors are [expert, row, column], with the rows of these matrices in order."""
UNUSED_NAME_PATTERN = re.compile(r".*\.rotary_emb\.inv_freq")
"""Older checkpoints hold these buffers, which transformers recomputes from config.json."""
_WEIGHT_MAP = TypeAdapter(dict[str, str])


class _TensorSource(NamedTuple):
    file: Any
    stored_name: str
    selection: tuple[int, slice] | None = None
    """The expert and rows within a fused tensor."""


class TensorReader:
    """Holds a copy of the files in memory, so every read of a tensor returns the same values."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._sources: dict[str, _TensorSource] = {}
        self._dtypes: dict[str, str] = {}
        architecture = read_config_file(directory).model_type
        for file_name in _list_weight_files(directory):
            path = directory / file_name
            with report_file_errors(path, SafetensorError), create_sealed_copy(path) as copy:
                file: Any = safe_open(get_descriptor_path(copy), framework="numpy")
            for name, source in _list_tensors(file, architecture):
                if name in self._sources:
                    raise self.create_error(name, f"is stored twice, the second time in {file_name}")
                self._sources[name] = source
                self._dtypes[name] = file.get_slice(source.stored_name).get_dtype()
        self.unread_names = set(self._sources)
        is_bfloat16 = set(self._dtypes.values()) == {"BF16"}
        self.block_dtype: np.dtype[Any] = np.dtype(np.uint16 if is_bfloat16 else np.float32)

    def has_tensor(self, name: str) -> bool:
        return name in self._sources

    def read_tensor(self, name: str, *shape: int) -> NDArray[Any]:
        """Return the tensor as block_dtype, which represents every value exactly."""
        if name not in self._sources:
            raise self.create_error(name, "is missing")
        if self._dtypes[name] not in SUPPORTED_DTYPES:
            raise self.create_error(
                name, f"has dtype {self._dtypes[name]}, expected one of {SUPPORTED_DTYPES}"
            )
        file, stored_name, selection = self._sources[name]
        tensor: NDArray[Any] = (
            file.get_tensor(stored_name) if selection is None else file.get_slice(stored_name)[selection]
        )
        if tensor.shape != shape:
            raise self.create_error(name, f"has shape {tensor.shape}, but config.json implies {shape}")
        values = tensor.astype(np.float32, copy=False)
        if not np.isfinite(values).all():
            raise self.create_error(name, "has NaN or infinite values")
        self.unread_names.discard(name)
        is_bits = tensor.dtype == ml_dtypes.bfloat16 and self.block_dtype == np.uint16
        return tensor.view(np.uint16) if is_bits else values

    def create_error(self, name: str, problem: str) -> UsageError:
        if (source := self._sources.get(name)) and source.stored_name != name:
            name = f"{name} (stored as {source.stored_name})"
        return UsageError(f"model {self._directory}: tensor {name} {problem}; use an intact checkpoint")


def _list_weight_files(directory: Path) -> list[str]:
    """As in transformers, model.safetensors wins over an index, which an earlier save can leave behind."""
    index_path = directory / "model.safetensors.index.json"
    if (directory / "model.safetensors").is_file() or not index_path.exists():
        return ["model.safetensors"]
    with report_file_errors(index_path, ValueError):
        return sorted(
            set(_WEIGHT_MAP.validate_python(read_json_object(index_path).get("weight_map")).values())
        )


def _list_tensors(file: Any, architecture: Architecture) -> Iterator[tuple[str, _TensorSource]]:
    for stored_name in file.keys():  # noqa: SIM118 (the file is not iterable)
        name = stored_name
        for part, published_part in PUBLISHED_NAMES.get(architecture, {}).items():
            name = name.replace(part, published_part)
        prefix, _, suffix = name.rpartition(".")
        shape = file.get_slice(stored_name).get_shape()
        matrix_names = MATRIX_NAMES.get(architecture, ())[FUSED_MATRICES.get(suffix, slice(0))]
        if matrix_names and len(shape) == 3 and 0 not in shape and shape[1] % len(matrix_names) == 0:
            row_count = shape[1] // len(matrix_names)
            for expert in range(shape[0]):
                for index, matrix_name in enumerate(matrix_names):
                    selection = expert, slice(index * row_count, (index + 1) * row_count)
                    yield (
                        f"{prefix}.{expert}.{matrix_name}.weight",
                        _TensorSource(file, stored_name, selection),
                    )
        elif not UNUSED_NAME_PATTERN.fullmatch(name):
            yield name, _TensorSource(file, stored_name)
