"""Reads how far a stopped etcd member's Raft log reaches, which etcd's API cannot report without a quorum.

A segment of the write-ahead log is a series of frames: a little-endian 64-bit length, a protobuf record with
a type, a running CRC-32C and data, and padding to 8 bytes. Only commit_last_entry writes, and only to a copy.
"""

import re
import struct
from collections import ChainMap, deque
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import google_crc32c

_ENTRY_RECORD, _STATE_RECORD, _CHECKSUM_RECORD, _SNAPSHOT_RECORD = 2, 3, 4, 5
_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_MASK = 2**56 - 1
_PADDING_FLAG = 0x80
"""A frame header's highest byte has this bit and the length of the padding, if there is any."""
_SCANNED_SEGMENT_COUNT = 2
"""The last segment may have just begun, so only two segments are sure to hold the last 64 MB of the log."""
_CACHED_SEGMENT_COUNT = 24
_CHECKSUM_BYTES = 4
_CONFIGURATION_ENTRY_PREFIX = b"\x08\x01"
"""The encoding of an entry's first field, its type, for a change of the member list."""
_MEMBER_PATTERN = re.compile(rb'"id":(\d+),"peerURLs":\["([^"]+)"')


class LogPosition(NamedTuple):
    """The last entry of a log. As in a Raft election, the greatest position holds every committed entry."""

    term: int = 0
    entry_index: int = 0


class CommittedEntries(NamedTuple):
    """Consecutive entries that every log of the same history has unchanged, if it has committed them."""

    first_index: int = 0
    checksums: bytes = b""
    """The CRC-32C of each entry, which includes its term."""
    first_term: int = 0
    last_term: int = 0

    def has_conflict(self, other: "CommittedEntries") -> bool:
        earlier, later = sorted((self, other))
        overlap = earlier.checksums[(later.first_index - earlier.first_index) * _CHECKSUM_BYTES :]
        if not overlap:  # Within one history, no committed entry has a lower term than an earlier one.
            return earlier.last_term > later.first_term
        return overlap[: len(later.checksums)] != later.checksums[: len(overlap)]


class _Record(NamedTuple):
    record_type: int
    data: bytes
    checksum: int
    end_offset: int


class _SegmentSummary(NamedTuple):
    last_entry: LogPosition
    last_snapshot: LogPosition
    committed_snapshot: LogPosition
    """The last snapshot that a commit index covers."""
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


def read_committed_entries(data_directory: Path) -> CommittedEntries:
    """Return the last run of consecutive entries, as far as the log proves that they are committed."""
    first_index = committed_count = 0
    terms: list[int] = []
    checksums = bytearray()

    def has_entry(index: int, term: int) -> bool:
        return 0 <= index - first_index < len(terms) and terms[index - first_index] == term

    for path in sorted(data_directory.glob("member/wal/*.wal")):
        for record_type, data, _, _ in _read_records(path.read_bytes()):
            if record_type == _ENTRY_RECORD:
                numbers, _ = _decode_message(data)
                index = numbers.get(3, 0)
                if not committed_count <= index - first_index <= len(terms):
                    first_index, committed_count = index, 0
                del terms[index - first_index :], checksums[(index - first_index) * _CHECKSUM_BYTES :]
                terms.append(numbers.get(2, 0))
                checksums += google_crc32c.value(data).to_bytes(_CHECKSUM_BYTES)
            elif record_type == _SNAPSHOT_RECORD:
                numbers, _ = _decode_message(data)
                index = numbers.get(1, 0)
                if index >= first_index and not has_entry(index, numbers.get(2, 0)):
                    del terms[committed_count:]  # The leader's snapshot supersedes the uncommitted entries.
            elif record_type == _STATE_RECORD:
                numbers, _ = _decode_message(data)
                # An entry of an earlier term may be one that a snapshot is about to supersede.
                if has_entry(numbers.get(3, 0), numbers.get(1, 0)):
                    committed_count = numbers.get(3, 0) - first_index + 1
    if not committed_count:
        return CommittedEntries()
    committed_checksums = bytes(checksums[: committed_count * _CHECKSUM_BYTES])
    return CommittedEntries(first_index, committed_checksums, terms[0], terms[committed_count - 1])


def commit_last_entry(copied_directory: Path) -> None:
    """Append a Raft state that commits the log's intact part, in a copy of a member's data directory.

    --force-new-cluster discards the entries after the commit index, which etcd does not sync.
    """
    position = LogPosition()
    for summary in _read_segment_summaries(copied_directory):
        # A snapshot from the leader supersedes a longer log of an earlier term, even before its state record.
        position = max(position, summary.last_entry, summary.last_snapshot)
        if summary.last_entry.entry_index:
            break
    state = _encode_numbers({1: position.term, 3: position.entry_index})
    with max(copied_directory.glob("member/wal/*.wal")).open("r+b") as file:
        records = deque(_read_records(file.read()), maxlen=1)
        if not records:
            raise OSError(f"{Path(file.name).name} has no intact record")
        file.seek(records[0].end_offset)
        file.write(_encode_frame(_STATE_RECORD, state, google_crc32c.extend(records[0].checksum, state)))
        file.truncate()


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
    peer_urls: dict[bytes, str] = {}
    snapshot = committed_snapshot = LogPosition()
    for record_type, data, _, _ in _read_records(segment):
        if record_type == _ENTRY_RECORD:
            last_entry = data
            if data.startswith(_CONFIGURATION_ENTRY_PREFIX) and (match := _MEMBER_PATTERN.search(data)):
                peer_urls[match[1]] = match[2].decode()
        elif record_type == _SNAPSHOT_RECORD:
            numbers, _ = _decode_message(data)
            snapshot = LogPosition(term=numbers.get(2, 0), entry_index=numbers.get(1, 0))
        elif record_type == _STATE_RECORD and snapshot > committed_snapshot:
            commit_index = _decode_message(data)[0].get(3, 0)
            committed_snapshot = snapshot if commit_index >= snapshot.entry_index else committed_snapshot
    numbers, _ = _decode_message(last_entry)
    position = LogPosition(term=numbers.get(2, 0), entry_index=numbers.get(3, 0))
    return _SegmentSummary(position, snapshot, committed_snapshot, peer_urls)


def _read_records(segment: bytes) -> Iterator[_Record]:
    """Yield the records up to the preallocated zeros, or the first torn or damaged record."""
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
            yield _Record(record_type, data, checksum, offset)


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


def _encode_frame(record_type: int, data: bytes, checksum: int) -> bytes:
    """data is shorter than 128 bytes, so its length is a varint of one byte."""
    record = _encode_numbers({1: record_type, 2: checksum}) + bytes([3 << 3 | 2, len(data)]) + data
    padding = bytes(-len(record) % 8)
    padding_field = (_PADDING_FLAG | len(padding)) << 56 if padding else 0
    return _FRAME_HEADER.pack(padding_field | len(record)) + record + padding


def _encode_numbers(numbers: dict[int, int]) -> bytes:
    """Return the protobuf encoding of integer fields, which are given by field number."""
    message = bytearray()
    for field_number, value in numbers.items():
        message.append(field_number << 3)
        while value >= 0x80:
            message.append(value & 0x7F | 0x80)
            value >>= 7
        message.append(value)
    return bytes(message)
