"""The served models of a backup from 022d613, which has no keys under MODEL_PREFIX."""

import re
from collections.abc import Iterable, Mapping
from contextlib import suppress

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.checksums import DamagedValueError
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.rollouts import MODEL_PREFIX, create_placeholder_entry, encode_models
from orbitmesh.station.streams.records import STREAM_ID_PATTERN, decode_record

_REQUEST_KEY_PATTERN = re.compile(f"streams/{STREAM_ID_PATTERN}/request")


def infer_model_entries(pages: Iterable[Mapping[str, bytes]]) -> dict[str, bytes]:
    """Return the entries that the backup lacks: those of its streams' models, if it shows a rollout.

    Only a rollout gives a request another model id than FIRST_MODEL. No record says which model it replaced.
    """
    digests, has_rollout = set(), False
    for page in pages:
        for key, value in page.items():
            if key.startswith(MODEL_PREFIX):
                return {}
            if _REQUEST_KEY_PATTERN.fullmatch(key):
                with suppress(DamagedValueError):
                    record = decode_record(key, value)
                    digests.add(record.model_digest)
                    has_rollout |= record.request.model != FIRST_MODEL
    models = {digest: create_placeholder_entry(digest) for digest in sorted(digests)}
    return add_checksums(encode_models(models)) if has_rollout else {}
