"""Validated access to the tensors in a checkpoint's safetensors files."""

from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray
from pydantic import TypeAdapter
from safetensors import SafetensorError, safe_open

from orbitmesh.errors import UsageError
from orbitmesh.model.files import read_json_object, report_file_errors

SUPPORTED_DTYPES = ("F32", "F16", "BF16")
_WEIGHT_MAP = TypeAdapter(dict[str, str])


class TensorReader:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._files: dict[str, Any] = {}
        index_path = directory / "model.safetensors.index.json"
        with report_file_errors(index_path, ValueError):
            weight_map = _WEIGHT_MAP.validate_python(
                read_json_object(index_path, is_required=False).get("weight_map", {})
            )
        for file_name in sorted(set(weight_map.values())) or ["model.safetensors"]:
            with report_file_errors(directory / file_name, SafetensorError):
                file: Any = safe_open(directory / file_name, framework="numpy")
            self._files.update(dict.fromkeys(file.keys(), file))
        self._dtypes = {name: file.get_slice(name).get_dtype() for name, file in self._files.items()}
        self.unread_names = set(self._files)
        is_bfloat16 = set(self._dtypes.values()) == {"BF16"}
        self.block_dtype: np.dtype[Any] = np.dtype(np.uint16 if is_bfloat16 else np.float32)

    def has_tensor(self, name: str) -> bool:
        return name in self._files

    def read_tensor(self, name: str, *shape: int) -> NDArray[Any]:
        """Return the tensor as block_dtype, which represents every value exactly."""
        if name not in self._files:
            raise self.create_error(name, "is missing")
        if self._dtypes[name] not in SUPPORTED_DTYPES:
            raise self.create_error(
                name, f"has dtype {self._dtypes[name]}, expected one of {SUPPORTED_DTYPES}"
            )
        tensor: NDArray[Any] = self._files[name].get_tensor(name)
        if tensor.shape != shape:
            raise self.create_error(name, f"has shape {tensor.shape}, but config.json implies {shape}")
        values = tensor.astype(np.float32, copy=False)
        if not np.isfinite(values).all():
            raise self.create_error(name, "has NaN or infinite values")
        self.unread_names.discard(name)
        is_bits = tensor.dtype == ml_dtypes.bfloat16 and self.block_dtype == np.uint16
        return tensor.view(np.uint16) if is_bits else values

    def create_error(self, name: str, problem: str) -> UsageError:
        return UsageError(
            f"model {self._directory}: tensor {name} {problem}; use an intact Mixtral or GraniteMoe model"
        )
