import io
import math

import numpy as np
import pytest

from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_formats import write_csv
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.orbit.contacts import list_contacts
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory

HEADER = "a,b,start_s,end_s,rate_mbit_s,mean_delay_ms\n"


def export_contacts(scenario):
    write_csv(list_contacts(scenario, 0, 2000), NodeDirectory(scenario), output := io.StringIO())
    return output.getvalue()


def import_contacts(directory, text):
    (directory / "plan.csv").write_text(text, encoding="utf-8-sig", newline="\r\n")
    (directory / "plan.toml").write_text('extends = "small"\n[constellation]\ncontact_plan = "plan.csv"')
    return load_scenario(str(directory / "plan.toml"))


def test_exported_plan_of_another_geometry_is_taken_as_given(tmp_path):
    text = export_contacts(load_scenario("small", ["constellation.altitude_km=2500"]))
    assert sorted(export_contacts(import_contacts(tmp_path, text)).split()) == sorted(text.split())


def test_plan_repeats_and_adjoining_contacts_keep_the_link(tmp_path):
    rows = [(1, 100, 150, 2), (1, 150, 200, 3), (5, 100, 110, 4), (5, 190, 200, 5), (7, 120, 130, 6)]
    text = "".join(f"sat-00-0{b},sat-00-00,{start},{end},1000,{delay}\n" for b, start, end, delay in rows)
    plan = ContactPlan(import_contacts(tmp_path, HEADER + text))

    for origin in (0, 100, 700):
        assert plan.get_link_delays(origin + 25).tolist() == [0.002, np.inf, 0.006]
        assert plan.get_link_delays(origin + 25, 30).tolist() == [0.002, np.inf, np.inf]
        assert plan.get_link_delays(origin + 95, 10).tolist() == [0.003, 0.005, np.inf]
        assert plan.get_contact_end(0, 1, origin) == math.inf
        assert plan.get_contact_end(0, 5, origin + 95) == origin + 110
        assert plan.get_next_change(7, origin + 50) == pytest.approx(origin + 120)
    assert plan.get_ground_links(0) == []


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (HEADER, "no contact"),
        ("a,b\nsat-00-00,sat-00-01", "column start_s is missing"),
        (HEADER + "sat-00-00,sat-00-01,0", "line 2: it has 3 values"),
        (HEADER + "sat-00-00,sat-09-00,0,9,1000,1", "line 2: node 'sat-09-00' does not exist"),
        (HEADER + "station-00,station-01,0,9,200,1", "cannot link"),
        (HEADER + "sat-00-00,sat-00-01,9,5,1000,1", "end_s = '5'"),
        (HEADER + "sat-00-00,sat-00-01,0,9,1000,nan", "mean_delay_ms = 'nan'"),
        (HEADER + "sat-00-00,station-00,0,9,1000,1", "differs from ground.rate_mbit_s"),
        (HEADER + "sat-00-00,sat-00-01,0,9,1000,1\nsat-00-01,sat-00-00,5,20,1000,1", "lines 2 and 3 overlap"),
    ],
)
def test_invalid_plan_gives_one_line(tmp_path, text, message):
    with pytest.raises(UsageError, match=f"^constellation.contact_plan = 'plan.csv'.*{message}.*$"):
        ContactPlan(import_contacts(tmp_path, text))
