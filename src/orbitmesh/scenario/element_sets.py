"""Reading of element sets: TLE, and OMM as JSON, CSV or XML. The content tells the format."""

import io
import json
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any
from xml.etree import ElementTree

from pydantic import ValidationError
from sgp4 import exporter, omm
from sgp4.api import Satrec
from sgp4.conveniences import jday_datetime
from sgp4.earth_gravity import wgs72
from sgp4.io import twoline2rv, verify_checksum

from orbitmesh.errors import UsageError
from orbitmesh.scenario.settings import ElementSet
from orbitmesh.validation import describe_validation_error, read_csv_rows

MAX_ELEMENT_SET_COUNT = 20_000
_TLE_LINE_LENGTH = 69
_UNUSED_FIELDS = {
    "CLASSIFICATION_TYPE": "U",
    "OBJECT_ID": "",
    "EPHEMERIS_TYPE": 0,
    "ELEMENT_SET_NO": 0,
    "REV_AT_EPOCH": 0,
    "MEAN_MOTION_DOT": 0,
    "MEAN_MOTION_DDOT": 0,
}
"""omm.initialize requires them, but they do not affect a position."""

Records = Iterator[tuple[str, dict[str, Any]]]
"""Each record's location in the file, and its OMM fields."""


def parse_element_sets(text: str) -> list[ElementSet]:
    element_sets: list[ElementSet] = []
    for location, fields in _iterate_records(text):
        if len(element_sets) == MAX_ELEMENT_SET_COUNT:
            raise UsageError(f"it has more than {MAX_ELEMENT_SET_COUNT} element sets; keep only one fleet")
        values = {key.upper(): value for key, value in fields.items() if value not in (None, "")}
        try:
            element_sets.append(ElementSet.model_validate(values))
        except ValidationError as error:
            raise UsageError(f"{location}: {describe_validation_error(error, ElementSet)}") from None
    if not element_sets:
        raise UsageError(
            f"it starts with {text.lstrip()[:30]!r} and has no element set; "
            "give TLE, or OMM as JSON, XML or CSV with its header in the first line"
        )
    return element_sets


def create_propagator(element_set: ElementSet) -> Satrec:
    propagator, epoch = Satrec(), element_set.epoch.strftime("%Y-%m-%dT%H:%M:%S.%f")
    # Satrec rejects the catalog numbers above 339,999 that OMM allows.
    overrides = {"EPOCH": epoch, "NORAD_CAT_ID": 0}
    omm.initialize(propagator, _UNUSED_FIELDS | element_set.model_dump(by_alias=True) | overrides)
    return propagator


def get_julian_date(time: datetime) -> tuple[float, float]:
    """Return the day and its fraction."""
    day, fraction = jday_datetime(time.astimezone(UTC))
    return day, fraction


def _iterate_records(text: str) -> Records:
    first_line = text.lstrip().partition("\n")[0]
    try:
        if first_line.startswith("<"):
            yield from _iterate_xml_records(text)
        elif first_line.startswith(("[", "{")):
            yield from _iterate_json_records(text)
        elif "EPOCH" in first_line.upper() or "MEAN_MOTION" in first_line.upper():
            yield from ((f"line {number}", row) for number, row in read_csv_rows(text))
        else:
            yield from _iterate_tle_records(text)
    except (json.JSONDecodeError, ElementTree.ParseError, RecursionError) as error:
        raise UsageError(f"{error}; correct the syntax, or download the file again") from None


def _iterate_json_records(text: str) -> Records:
    document = json.loads(text, parse_int=str)
    for number, fields in enumerate(document if isinstance(document, list) else [document], 1):
        if not isinstance(fields, dict):
            raise UsageError(f"record {number} is {fields!r:.80}; give an object with OMM fields")
        yield f"record {number}", fields


def _iterate_xml_records(text: str) -> Records:
    """omm.parse_xml finds nothing in a document with a namespace, and fails on a missing section."""
    for number, segment in enumerate(ElementTree.fromstring(text.lstrip()).iterfind(".//{*}segment"), 1):
        fields = {item.tag.rpartition("}")[2]: (item.text or "").strip() for item in segment.iter()}
        yield f"segment {number}", fields


def _iterate_tle_records(text: str) -> Records:
    """The line with the name is optional."""
    lines = ((number, line.strip()) for number, line in enumerate(io.StringIO(text), 1) if line.strip())
    name = ""
    for number, line in lines:
        if line.startswith(("1 ", "2 ")):
            yield f"line {number}", _convert_tle(number, name, line, next(lines, (0, ""))[1])
            name = ""
        else:
            name = line.removeprefix("0 ")


def _convert_tle(line_number: int, name: str, first_line: str, second_line: str) -> dict[str, Any]:
    try:
        if min(len(first_line), len(second_line)) < _TLE_LINE_LENGTH:
            raise ValueError(f"it needs two lines of {_TLE_LINE_LENGTH} characters")
        verify_checksum(first_line, second_line)
        twoline2rv(first_line, second_line, wgs72)  # Unlike Satrec's parser, this one checks the columns.
        propagator = Satrec.twoline2rv(first_line, second_line)
        propagator.intldesg = "00000A"  # A TLE may leave it blank, and export_omm parses it.
        return dict(exporter.export_omm(propagator, name))
    except (ValueError, ArithmeticError, TypeError) as error:
        problem = str(error).partition("\n")[0].rstrip(":")
        raise UsageError(
            f"the TLE at line {line_number} is invalid ({problem}); correct it, or download the file again"
        ) from None
