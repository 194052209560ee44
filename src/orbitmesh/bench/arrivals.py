"""Reads the CSV file of --trace: one request per row, with its time and token counts."""

import csv
import math
from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from orbitmesh.errors import UsageError

MAX_ARRIVAL_COUNT = 100_000
COLUMN_NAMES = (
    ("time_s", "TIMESTAMP"),
    ("prompt_tokens", "ContextTokens", "Request tokens"),
    ("output_tokens", "GeneratedTokens", "Response tokens"),
)
"""For each field of Arrival: its own name, and those in the Azure LLM and BurstGPT traces."""


class Arrival(NamedTuple):
    time_s: float
    prompt_tokens: int
    output_tokens: int


def read_arrivals(path: Path, duration_s: float | None) -> list[Arrival]:
    """Return the arrivals before duration_s in order, with times relative to the earliest."""
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            rows = sorted(islice(_parse_rows(csv.reader(file)), MAX_ARRIVAL_COUNT + 1))
    except OSError as error:
        raise UsageError(f"--trace {path}: {error.strerror}; give a readable CSV file") from None
    except UnicodeDecodeError:
        raise UsageError(f"--trace {path}: the encoding is not UTF-8; save the file as UTF-8") from None
    except (ValueError, csv.Error) as error:
        raise UsageError(f"--trace {path}: {error}") from None
    if not rows:
        raise UsageError(f"--trace {path}: there is no request; add a row below the header")
    arrivals = [row._replace(time_s=round(row.time_s - rows[0].time_s, 6)) for row in rows]
    arrivals = [arrival for arrival in arrivals if duration_s is None or arrival.time_s < duration_s]
    if len(arrivals) > MAX_ARRIVAL_COUNT:
        raise UsageError(
            f"--trace {path}: the limit is {MAX_ARRIVAL_COUNT} requests; "
            f"remove rows, or give a --duration below {arrivals[-1].time_s:g}"
        )
    return arrivals


def _parse_rows(rows: Iterator[list[str]]) -> Iterator[Arrival]:
    header = [name.strip().lower() for name in next(rows, [])]
    indexes = [_find_column(header, names) for names in COLUMN_NAMES]
    for row_number, row in enumerate(rows, start=2):
        if not any(map(str.strip, row)):
            continue
        try:
            time, prompt_tokens, output_tokens = (row[index].strip() for index in indexes)
            arrival = Arrival(_parse_time(time), int(prompt_tokens), int(output_tokens))
        except (ValueError, IndexError):
            arrival = None
        if arrival is None or not math.isfinite(arrival.time_s) or min(arrival[1:]) < 0:
            raise ValueError(
                f"row {row_number} is {','.join(row)!r:.80}; "
                "give seconds or an ISO 8601 time, and two non-negative integers"
            )
        yield arrival


def _find_column(header: list[str], names: tuple[str, ...]) -> int:
    for name in names:
        if name.lower() in header:
            return header.index(name.lower())
    raise ValueError(f"the header is {','.join(header)!r:.80}; add the column {' or '.join(names)}")


def _parse_time(text: str) -> float:
    try:
        return float(text)
    except ValueError:
        time = datetime.fromisoformat(text)
        return time.replace(tzinfo=time.tzinfo or UTC).timestamp()
