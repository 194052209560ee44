import csv
import json

import pytest
import typer
from typer.testing import CliRunner

from orbitmesh.cli.commands.contacts import register_commands
from orbitmesh.errors import UsageError
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory


def run_export(*options):
    app = typer.Typer()
    register_commands(app)
    arguments = ["small", "--set", "emulation.start_time_s=100", "--duration-s", "2000", *options]
    return CliRunner().invoke(app, arguments, catch_exceptions=False).stdout


def test_csv_lists_exactly_the_scheduled_links():
    scenario = load_scenario("small")
    plan, nodes = ContactPlan(scenario), NodeDirectory(scenario)
    rows = list(csv.DictReader(run_export().splitlines()))
    for t in (100.5, 777.7, 1500.1, 2099.5):
        links = [
            (nodes.get_id(row["a"]), nodes.get_id(row["b"]))
            for row in rows
            if float(row["start_s"]) <= t < float(row["end_s"])
        ]
        expected = [(a, b) for a in nodes.satellites for b in plan.get_scheduled_neighbors(a, t) if b > a]
        assert sorted(links) == sorted(expected)
    assert list(rows[0].values()) == ["sat-00-00", "sat-00-01", "100.0", "2100.0", "1000.0", "18.818"]


def test_ion_has_both_directions_and_a_range_inside_each_contact():
    commands = [line for line in run_export("--format", "ion").splitlines() if not line.startswith("#")]
    contacts = [row for row in json.loads(run_export("--json")) if row["end_s"] - row["start_s"] >= 1]
    assert commands[:3] == [
        "a contact +100 +2100 1 2 125000000",
        "a contact +100 +2100 2 1 125000000",
        "a range +100 +2100 1 2 1",
    ]
    for command, contact in zip(commands[::3], contacts, strict=True):
        start_s, end_s, _, _, bytes_per_s = map(int, command.split()[2:])
        assert 0 <= start_s - contact["start_s"] < 1
        assert 0 <= contact["end_s"] - end_s < 1
        assert bytes_per_s == (25_000_000 if contact["b"].startswith("station") else 125_000_000)


@pytest.mark.parametrize(
    "options", [("--duration-s", "0"), ("--duration-s", "nan"), ("--json", "--format", "ion")]
)
def test_invalid_option_is_named(options):
    with pytest.raises(UsageError, match=options[0]):
        run_export(*options)
