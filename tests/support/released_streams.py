"""The streams that release 0.1.0 saved, and what its clients received."""

import base64
import gzip
import json
from pathlib import Path

_DIRECTORY = Path(__file__).parents[1] / "data/release-0.1.0"
_FIXTURE = json.loads(gzip.decompress((_DIRECTORY / "streams.json.gz").read_bytes()))

MODEL_DIRECTORY = _DIRECTORY / "model"
ENTRIES = {key: base64.b64decode(value) for key, value in _FIXTURE["entries"].items()}
STREAMS = _FIXTURE["streams"]
CONTROL_ENTRIES = {"control/v1/deployment": b"0123456789abcdef", "control/v1/last-epoch": b"1"}
"""What release 0.1.0 wrote at its first start, without which a store counts as empty."""
