"""Generated fleets, as OMM records and in each file format."""

import csv
import io
import json
import math

from sgp4 import exporter, omm
from sgp4.api import Satrec

from orbitmesh.scenario.loading import load_scenario

EPOCH = "2027-01-02T06:00:00.000000"


def create_record(number, node_deg, argument_deg, altitude_km=1200, **fields):
    period_s = math.tau * math.sqrt((6378.135 + altitude_km) ** 3 / 398_600.8)
    return {
        "OBJECT_NAME": f"TEST {number}",
        "OBJECT_ID": "2026-001A",
        "EPOCH": EPOCH,
        "MEAN_MOTION": round(86_400 / period_s, 8),
        "ECCENTRICITY": 0.0001,
        "INCLINATION": 87.9,
        "RA_OF_ASC_NODE": round(node_deg % 360, 4),
        "ARG_OF_PERICENTER": 0,
        "MEAN_ANOMALY": round(argument_deg % 360, 4),
        "EPHEMERIS_TYPE": 0,
        "CLASSIFICATION_TYPE": "U",
        "NORAD_CAT_ID": number,
        "ELEMENT_SET_NO": 999,
        "REV_AT_EPOCH": 1,
        "BSTAR": 0,
        "MEAN_MOTION_DOT": 0,
        "MEAN_MOTION_DDOT": 0,
    } | fields


def create_fleet(plane_sizes, node_step_deg=15, altitude_step_km=0, first_node_deg=340):
    """Slot s of plane p has the catalog number 100 * (p + 1) + s. Odd planes are altitude_step_km higher."""
    return [
        create_record(
            100 * (plane + 1) + slot,
            first_node_deg + plane * node_step_deg,
            1 + 360 * slot / size,
            1200 + plane % 2 * altitude_step_km,
        )
        for plane, size in enumerate(plane_sizes)
        for slot in range(size)
    ]


def format_tle(records):
    lines = []
    for record in records:
        omm.initialize(propagator := Satrec(), record)
        lines += [record["OBJECT_NAME"], *exporter.export_tle(propagator)]
    return "\n".join(lines) + "\n"


def format_csv(records):
    writer = csv.DictWriter(output := io.StringIO(), records[0], lineterminator="\n")
    writer.writeheader()
    writer.writerows(records)
    return output.getvalue()


def format_xml(records):
    def format_segment(record):
        tags = [f"<{key}>{value}</{key}>" for key, value in record.items()]
        metadata, elements, parameters = ("".join(part) for part in (tags[:2], tags[2:9], tags[9:]))
        return (
            f"<omm><body><segment><metadata>{metadata}</metadata><data><meanElements>{elements}"
            f"</meanElements><tleParameters>{parameters}</tleParameters></data></segment></body></omm>\n"
        )

    return f'<?xml version="1.0" encoding="UTF-8"?>\n<ndm>{"".join(map(format_segment, records))}</ndm>'


def write_fleet(directory, records):
    """Return the override that selects the file."""
    path = directory / "fleet.json"
    path.write_text(json.dumps(records))
    return f"constellation.ephemeris={path}"


def load_fleet(directory, records, *overrides):
    return load_scenario("lumara", [write_fleet(directory, records), *overrides])
