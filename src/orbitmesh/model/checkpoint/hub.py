"""A checkpoint's directory, which is downloaded if the model is a Hugging Face id."""

import re
from http import HTTPStatus
from pathlib import Path

import huggingface_hub
from huggingface_hub.errors import HfHubHTTPError, HFValidationError, LocalEntryNotFoundError
from huggingface_hub.utils.tqdm import disable_progress_bars

from orbitmesh.errors import UsageError
from orbitmesh.model.checkpoint.config_file import CONFIG_FILE_NAMES

HUB_ID_PATTERN = re.compile(r"\w[\w.-]*/\w[\w.-]*")
HUB_FILE_PATTERNS = ["*.json", "*.jinja", "model*.safetensors"]
_UNAVAILABLE_STATUSES = (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND)
_ID_ADVICE = "give a checkpoint directory or a Hugging Face id such as owner/name"


def resolve_source(directory_or_hub_id: str) -> str:
    """Return a form that names the same model in any working directory."""
    path = Path(directory_or_hub_id)
    return str(path.absolute()) if path.is_dir() else directory_or_hub_id


def fetch_config_files(directory_or_hub_id: str | Path) -> Path:
    with disable_progress_bars():
        return _fetch_files(directory_or_hub_id, CONFIG_FILE_NAMES)


def fetch_checkpoint_files(directory_or_hub_id: str | Path) -> Path:
    return _fetch_files(directory_or_hub_id, HUB_FILE_PATTERNS)


def _fetch_files(directory_or_hub_id: str | Path, patterns: list[str]) -> Path:
    if Path(directory_or_hub_id).is_dir():
        return Path(directory_or_hub_id).resolve()
    hub_id = str(directory_or_hub_id)
    if not HUB_ID_PATTERN.fullmatch(hub_id):
        raise UsageError(f"--model {hub_id} is not a directory; {_ID_ADVICE}")
    try:
        return Path(huggingface_hub.snapshot_download(hub_id, allow_patterns=patterns))
    except Exception as error:  # The errors of its HTTP client and of sockets pass through unwrapped.
        raise UsageError(f"--model {hub_id} is not a directory, and {_describe_failure(error)}") from error


def _describe_failure(error: BaseException) -> str:
    if isinstance(error, LocalEntryNotFoundError):  # It only says that the cache had no copy either.
        error = error.__cause__ or error
    if isinstance(error, HFValidationError):
        return f"is not a valid id; {_ID_ADVICE}"
    if isinstance(error, HfHubHTTPError) and error.response.status_code in _UNAVAILABLE_STATUSES:
        return (
            f"the Hub has no such model or denies access to it (HTTP {error.response.status_code}); "
            "check the id, and set HF_TOKEN for a private or gated model"
        )
    reason = str(error).strip().partition("\n")[0]
    return (
        f"its download failed ({type(error).__name__}: {reason:.200}); check the connection, the free disk "
        "space and the HF_* environment variables, and try again"
    )
