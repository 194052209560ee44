import json
from datetime import UTC, datetime

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario
from tests.support.element_sets import (
    create_fleet,
    create_record,
    format_csv,
    format_tle,
    format_xml,
    load_fleet,
)

FLEET = create_fleet([12, 14, 13])
PLANES = [list(range(100, 112)), list(range(200, 214)), list(range(300, 313))]
TLE = format_tle(FLEET)
TEXTS = {
    "tle": TLE,
    "tle without names": "".join(line for line in TLE.splitlines(True) if not line.startswith("TEST")),
    "json": json.dumps(FLEET[::-1]),
    "json with strings": json.dumps([{key: str(value) for key, value in item.items()} for item in FLEET]),
    "csv": format_csv(FLEET),
    "xml": format_xml(FLEET),
    "xml with a namespace": format_xml(FLEET).replace("<ndm>", '<ndm xmlns="urn:ccsds:schema:ndmxml">'),
}


def list_catalog_numbers(scenario):
    return [sorted(item.norad_cat_id for item in plane) for plane in scenario.constellation.ephemeris.planes]


def load_text(directory, text):
    (directory / "fleet.txt").write_text(text, encoding="utf-8-sig", newline="\r\n")
    (directory / "fleet.toml").write_text('extends = "lumara"\n[constellation]\nephemeris = "fleet.txt"')
    return load_scenario(str(directory / "fleet.toml"))


@pytest.mark.parametrize("name", TEXTS)
def test_every_format_gives_the_same_fleet(tmp_path, name):
    scenario = load_text(tmp_path, TEXTS[name])

    assert list_catalog_numbers(scenario) == PLANES
    item = scenario.constellation.ephemeris.planes[0][1]
    assert (item.mean_anomaly, item.mean_motion) == pytest.approx((31, FLEET[1]["MEAN_MOTION"]))
    assert scenario.constellation.epoch == datetime(2027, 1, 2, 6, tzinfo=UTC)
    names = list(map(NodeDirectory(scenario).get_name, (11, 12, 38, 39)))
    assert names == ["sat-00-11", "sat-01-00", "sat-02-12", "station-00"]
    assert Scenario.model_validate(scenario.model_dump(mode="json")) == scenario


@pytest.mark.parametrize(
    ("record", "reason"),
    [
        (create_record(900, 340, 15, 1170), "drifting: 30 km below its plane"),
        (create_record(900, 340, 31.4), "spare: 0.40 deg beside satellite 101"),
        (create_record(900, 340, 0.6), "spare: 0.40 deg beside satellite 100"),
        (create_record(900, 347, 15), "outside the planes"),
        (create_record(900, 340, 15, INCLINATION=53), "outside the shell"),
        (create_record(900, 340, 15, ECCENTRICITY=0.05), "not circular"),
        (create_record(900, 340, 15, EPOCH="2026-01-02T06:00:00"), "stale: 365 days"),
        (create_record(900, 340, 15, 200, EPOCH="2026-12-20T00:00:00", BSTAR=0.01), "SGP4 fails"),
        (FLEET[3] | {"EPOCH": "2027-01-01T00:00:00"}, "duplicate"),
    ],
)
def test_excluded_satellite_has_a_reason(tmp_path, record, reason):
    scenario = load_fleet(tmp_path, [record, *FLEET])

    [excluded] = scenario.constellation.ephemeris.excluded
    assert excluded.name == record["OBJECT_NAME"]
    assert excluded.reason.startswith(reason)
    assert list_catalog_numbers(scenario) == PLANES


def test_plane_may_straddle_the_zero_of_the_ascending_node(tmp_path):
    records = [create_record(100 + slot, 0.2 * (-1) ** slot, 30 * slot) for slot in range(12)]
    assert list_catalog_numbers(load_fleet(tmp_path, records)) == PLANES[:1]


INVALID_TEXTS = {
    "no element set": "No GP data found",
    "line 116 .*two lines": TLE[:-20],
    "line 2 .*checksum": TLE.replace("87.9", "87.8", 1),
    "correct the syntax": TEXTS["xml"][:-20],
    "record 1 is": "[1]",
    "record 1: MEAN_MOTION is missing": json.dumps([FLEET[0] | {"MEAN_MOTION": None}]),
    "MEAN_ELEMENT_THEORY = 'DSST'": json.dumps([FLEET[0] | {"MEAN_ELEMENT_THEORY": "DSST"}]),
    "line 2: INCLINATION = 'nan'": TEXTS["csv"].replace("87.9", "nan"),
    "form no plane": format_tle(FLEET[:2]),
}


@pytest.mark.parametrize("message", INVALID_TEXTS)
def test_invalid_file_gives_one_line(tmp_path, message):
    with pytest.raises(UsageError, match=f"^constellation.ephemeris = .*fleet.txt.*{message}.*$"):
        load_text(tmp_path, INVALID_TEXTS[message])


def test_invalid_epoch_is_refused(tmp_path):
    with pytest.raises(UsageError, match="epoch = 'today' is invalid"):
        load_fleet(tmp_path, FLEET, "constellation.epoch=today")
    with pytest.raises(UsageError, match="needs ephemeris"):
        load_scenario("small", ["constellation.epoch=2027-01-02"])
