"""Reads how far a stopped etcd member's Raft log reaches, which etcd's API cannot report without a quorum.

A segment of the write-ahead log is a series of frames: a little-endian 64-bit length, a protobuf record with
a type, a running CRC-32C and data, and padding to 8 bytes. This module never writes to the log.
"""

import re
import struct
from collections import ChainMap
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import google_crc32c

GENERATION_KEY = b"orbitmesh/generation"
_ENTRY_RECORD, _STATE_RECORD, _CHECKSUM_RECORD, _SNAPSHOT_RECORD = 2, 3, 4, 5
_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_MASK = 2**56 - 1
_SCANNED_SEGMENT_COUNT = 2
"""The last segment may have just begun, so only two segments are sure to hold the last 64 MB of the log."""
_CACHED_SEGMENT_COUNT = 24
_CONFIGURATION_ENTRY_PREFIX = b"\x08\x01"
"""The encoding of an entry's first field, its type, for a change of the member list."""
_MEMBER_PATTERN = re.compile(rb'"id":(\d+),"peerURLs":\["([^"]+)"')
_GENERATION_PUT_PREFIX = GENERATION_KEY + b"\x12"
_GENERATION_PUT_PATTERN = re.compile(re.escape(_GENERATION_PUT_PREFIX) + rb".(\d+)\Z", re.DOTALL)
"""Matches the end of a transaction, which in any other transaction is a key and never a client's value."""


class LogPosition(NamedTuple):
    """The last entry of a log. As in a Raft election, the greatest position holds every committed entry."""

    term: int = 0
    entry_index: int = 0


class _SegmentSummary(NamedTuple):
    last_entry: LogPosition
    committed_snapshot: LogPosition
    """The last snapshot that a commit index covers."""
    generations: set[int]
    peer_urls: dict[bytes, str]
    """The last URL of each member id."""


_segment_cache: dict[tuple[Path, int], _SegmentSummary] = {}


def read_log_position(data_directory: Path) -> LogPosition:
    """Return the position of the log's intact part, or (0, 0) if the log or the database is missing."""
    position = LogPosition()
    for summary in _read_segment_summaries(data_directory):
        position = max(position, summary.last_entry, summary.committed_snapshot)
        if summary.last_entry.entry_index:
            break
    return position


def read_proposed_generations(data_directory: Path) -> set[int]:
    """Return the generations that recent entries start. Such an entry may be uncommitted, or have failed."""
    summaries = islice(_read_segment_summaries(data_directory), _SCANNED_SEGMENT_COUNT)
    return {generation for summary in summaries for generation in summary.generations}


def read_proposed_peer_urls(data_directory: Path) -> frozenset[str]:
    """Return the last URL that recent entries give each member. Such an entry may be uncommitted."""
    summaries = islice(_read_segment_summaries(data_directory), _SCANNED_SEGMENT_COUNT)
    return frozenset(ChainMap(*(summary.peer_urls for summary in summaries)).values())


def _read_segment_summaries(data_directory: Path) -> Iterator[_SegmentSummary]:
    """Yield the newest first, and none if the database is missing."""
    database_path = data_directory / "member/snap/db"
    if not database_path.exists() or not database_path.stat().st_size:
        return
    for path in sorted(data_directory.glob("member/wal/*.wal"), reverse=True):
        segment = path.read_bytes()
        cache_key = (path, google_crc32c.value(segment))
        if len(_segment_cache) > _CACHED_SEGMENT_COUNT:
            _segment_cache.clear()
        summary = _segment_cache[cache_key] = _segment_cache.get(cache_key) or _scan_segment(segment)
        yield summary


def _scan_segment(segment: bytes) -> _SegmentSummary:
    last_entry = b""
    generations: set[int] = set()
    peer_urls: dict[bytes, str] = {}
    snapshot = committed_snapshot = LogPosition()
    for record_type, data in _read_records(segment):
        if record_type == _ENTRY_RECORD:
            last_entry = data
            if data.startswith(_CONFIGURATION_ENTRY_PREFIX) and (match := _MEMBER_PATTERN.search(data)):
                peer_urls[match[1]] = match[2].decode()
            elif _GENERATION_PUT_PREFIX in data:
                _, request = _decode_message(data)
                _, transaction = _decode_message(request)
                generations.update(map(int, _GENERATION_PUT_PATTERN.findall(transaction)))
        elif record_type == _SNAPSHOT_RECORD:
            numbers, _ = _decode_message(data)
            snapshot = LogPosition(term=numbers.get(2, 0), entry_index=numbers.get(1, 0))
        elif record_type == _STATE_RECORD and snapshot > committed_snapshot:
            commit_index = _decode_message(data)[0].get(3, 0)
            committed_snapshot = snapshot if commit_index >= snapshot.entry_index else committed_snapshot
    numbers, _ = _decode_message(last_entry)
    position = LogPosition(term=numbers.get(2, 0), entry_index=numbers.get(3, 0))
    return _SegmentSummary(position, committed_snapshot, generations, peer_urls)


def _read_records(segment: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield (type, data) up to the preallocated zeros, or the first torn or damaged record."""
    offset = checksum = 0
    with suppress(struct.error, IndexError):
        while length := _FRAME_HEADER.unpack_from(segment, offset)[0] & _LENGTH_MASK:
            offset += _FRAME_HEADER.size
            numbers, data = _decode_message(segment[offset : offset + length])
            offset += length + -length % 8
            record_type, expected_checksum = numbers.get(1, 0), numbers.get(2, 0)
            is_seed = record_type == _CHECKSUM_RECORD
            checksum = expected_checksum if is_seed else google_crc32c.extend(checksum, data)
            if checksum != expected_checksum:
                return
            yield record_type, data


def _decode_message(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return the leading integer fields of a protobuf message by number, and its first bytes field."""
    numbers: dict[int, int] = {}
    offset = 0
    while offset < len(message):
        tag = message[offset]
        value = shift = 0
        while message[offset := offset + 1] & 0x80 and shift < 64:
            value |= (message[offset] & 0x7F) << shift
            shift += 7
        value |= message[offset] << shift
        offset += 1
        if tag & 0x07:
            return numbers, message[offset : offset + value]
        numbers[tag >> 3] = value
    return numbers, b""
