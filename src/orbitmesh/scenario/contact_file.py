"""Reading of a contact plan in the CSV format of `orbitmesh contacts`."""

import math
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from orbitmesh.errors import UsageError
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario
from orbitmesh.validation import read_csv_rows

COLUMNS = ("a", "b", "start_s", "end_s", "rate_mbit_s", "mean_delay_ms")
MAX_DELAY_MS = 1000.0
MAX_VALUE = 1e8
"""Above this time, a float cannot hold the margins that the emulation adds to a link's changes."""
_MIN_DELAY_S = 1e-9
"""A sparse graph treats weight 0 as no edge."""


class ContactRow(NamedTuple):
    """A contact in both directions between the nodes a < b."""

    a: int
    b: int
    start_s: float
    end_s: float
    delay_s: float


def parse_contacts(scenario: Scenario) -> list[ContactRow]:
    """Return the distinct contacts of constellation.contact_plan, sorted."""
    file = scenario.constellation.contact_plan
    assert file is not None
    try:
        return _parse_rows(file.text, scenario)
    except UsageError as error:
        raise UsageError(f"constellation.contact_plan = {file.name!r}: {error}") from None


def _parse_rows(text: str, scenario: Scenario) -> list[ContactRow]:
    nodes, line_numbers = NodeDirectory(scenario), {}
    for line_number, fields in read_csv_rows(text):
        try:
            line_numbers[_parse_row(fields, scenario, nodes)] = line_number
        except UsageError as error:
            raise UsageError(f"line {line_number}: {error}") from None
    rows = sorted(row for row in line_numbers if row.start_s < row.end_s)
    if not rows:
        raise UsageError("it has no contact; give a file that `orbitmesh contacts` writes")
    for first, second in pairwise(rows):
        if (first.a, first.b) == (second.a, second.b) and second.start_s < first.end_s:
            raise UsageError(
                f"lines {line_numbers[first]} and {line_numbers[second]} overlap on one link; merge them"
            )
    return rows


def _parse_row(fields: dict[str, str], scenario: Scenario, nodes: NodeDirectory) -> ContactRow:
    for column in COLUMNS:
        if column not in fields:
            raise UsageError(f"the column {column} is missing; use the header {','.join(COLUMNS)}")
    a, b = sorted(nodes.get_id(fields[column][:80]) for column in COLUMNS[:2])
    if a == b or a not in nodes.satellites or b >= nodes.stations.stop:
        raise UsageError(
            f"{fields['a']} cannot link to {fields['b']}; give two satellites, or a satellite and a station"
        )
    start_s = _parse_number(fields, "start_s", 0, MAX_VALUE)
    end_s = _parse_number(fields, "end_s", start_s, MAX_VALUE)
    section = "ground" if b in nodes.stations else "links"
    rate_mbit_s = getattr(scenario, section).rate_mbit_s
    if _parse_number(fields, "rate_mbit_s", 0, math.inf) != rate_mbit_s:
        raise UsageError(
            f"rate_mbit_s = {fields['rate_mbit_s']:.80} differs from {section}.rate_mbit_s = "
            f"{rate_mbit_s:g}, which all such links have; make them equal"
        )
    delay_s = _parse_number(fields, "mean_delay_ms", 0, MAX_DELAY_MS) / 1000
    return ContactRow(a, b, start_s, end_s, max(delay_s, _MIN_DELAY_S))


def _parse_number(fields: dict[str, str], column: str, minimum: float, maximum: float) -> float:
    with suppress(ValueError):
        if minimum <= (value := float(fields[column])) <= maximum:
            return value
    raise UsageError(
        f"{column} = {fields[column]!r:.80} is invalid; give a number from {minimum:g} to {maximum:g}"
    )
