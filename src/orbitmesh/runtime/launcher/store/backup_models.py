"""Infers from the streams of a backup what format 1 omits: the epoch counter, and in 022d613 the models."""

import re
from collections.abc import Iterable, Mapping
from contextlib import suppress

from orbitmesh.model.checkpoint.identity import FIRST_MODEL
from orbitmesh.protocol.checksums import DamagedValueError, has_checksum
from orbitmesh.protocol.lane_records import add_checksums
from orbitmesh.protocol.rollouts import MODEL_PREFIX, create_placeholder_entry, encode_models
from orbitmesh.protocol.streams import Token
from orbitmesh.station.streams.records import STREAM_ID_PATTERN, decode_payload, decode_record, decode_token

_REQUEST_KEY_PATTERN = re.compile(f"streams/{STREAM_ID_PATTERN}/request")
_TOKEN_KEY_PATTERN = re.compile(f"streams/{STREAM_ID_PATTERN}/tokens/[0-9]+")


def find_last_epoch(pages: Iterable[Mapping[str, bytes]]) -> int:
    """Return the highest epoch of any intact token, or 0. A token of 0.1.0 has no checksum."""
    last_epoch = 0
    for page in pages:
        for key in filter(_TOKEN_KEY_PATTERN.fullmatch, page):
            with suppress(DamagedValueError):
                value = page[key]
                token = (
                    decode_token(key, value).token
                    if has_checksum(value)
                    else decode_payload(key, value, Token)
                )
                last_epoch = max(last_epoch, token.epoch)
    return last_epoch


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
