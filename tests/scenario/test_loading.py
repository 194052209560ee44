from pathlib import Path

import pytest

from orbitmesh.errors import UsageError
from orbitmesh.scenario.loading import BUNDLED_DIRECTORY, list_bundled_scenarios, load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from orbitmesh.scenario.settings import Scenario


def write_scenario(directory: Path, text: str, name: str = "custom", encoding: str = "utf-8") -> str:
    path = directory / f"{name}.toml"
    path.write_text(text, encoding=encoding)
    return str(path)


@pytest.mark.parametrize("name", list_bundled_scenarios())
def test_bundled_scenario_survives_json(name):
    scenario = load_scenario(name)
    assert scenario.name == name
    assert Scenario.model_validate_json(scenario.model_dump_json()) == scenario


def test_extends_replaces_only_the_given_keys():
    scenario = load_scenario("lumara-small-memory")
    assert (scenario.board.weight_memory_mb, scenario.board.gflops) == (150, 7.28)
    assert (scenario.service.on_time_budget_s, scenario.service.on_time_base_s) == (1.3, 3)


def test_extends_resolves_a_path_from_the_extending_file(tmp_path):
    write_scenario(tmp_path, 'extends = "small"\n[board]\ngflops = 9', "base")
    scenario = load_scenario(write_scenario(tmp_path, 'extends = "base.toml"'))
    assert (scenario.name, scenario.board.gflops, scenario.constellation.plane_count) == ("custom", 9, 6)


def test_service_section_is_optional(tmp_path):
    text = (BUNDLED_DIRECTORY / "lumara.toml").read_text().partition("[service]")[0]
    assert load_scenario(write_scenario(tmp_path, text, "lumara")) == load_scenario("lumara")


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    path = write_scenario(tmp_path, 'extends = "small"\r\n[board]\r\ngflops = 9\r\n', encoding="utf-8-sig")
    assert load_scenario(path).board.gflops == 9


def test_overrides_are_typed_and_the_last_one_wins():
    overrides = [
        "board.gflops=1",
        "board.gflops = 2",
        "service.overlap=false",
        "cost_model.source=checkpoint",
    ]
    scenario = load_scenario("small", overrides)
    assert (scenario.board.gflops, scenario.service.overlap) == (2, False)
    assert scenario.cost_model.source == "checkpoint"


@pytest.mark.parametrize(
    ("override", "expected"),
    [
        ("links.failure_probability=1.5", "links.failure_probability = 1.5 is invalid; it should be less"),
        ("links.failure_probabilty=0", "did you mean failure_probability?"),
        ("link.snapshot_s=1", "did you mean links?"),
        ("board.x=1", "use one of: gflops, "),
        ("board.gflops=nan", "board.gflops = nan is invalid"),
        ("board.gflops=true", "board.gflops = True is invalid"),
        ("board=3", "board = 3 is invalid; it should be a table"),
        ("constellation.plane_count=2.5", "plane_count = 2.5 is invalid; it should be a valid integer"),
        ("constellation.altitude_km=550000", "altitude_km = 550000 is invalid"),
        ("ground.stations=[]", "ground.stations = [] is invalid"),
        ('ground.stations=[{name="A",latitude_deg=91,longitude_deg=0}]', "stations[0].latitude_deg = 91"),
        ('ground.stations=[{name="A",latitude=1,longitude_deg=0}]', "did you mean latitude_deg?"),
        ("board.gflops", "write section.key=value"),
    ],
)
def test_invalid_override_is_named_in_one_line(override, expected):
    with pytest.raises(UsageError) as error:
        load_scenario("small", [override])
    assert expected in str(error.value)
    assert "\n" not in str(error.value)


@pytest.mark.parametrize(
    ("text", "encoding", "expected"),
    [
        ("", "utf-8", "constellation is missing"),
        ("\n[board", "utf-8", "correct the TOML syntax"),
        ('extends = "custom.toml"', "utf-8", "remove the cycle"),
        ('extends = "lumra"', "utf-8", "'lumra' does not exist"),
        ("extends = 3", "utf-8", "extends = 3 is invalid"),
        ('extends = "small"', "utf-16", "save the file as UTF-8"),
    ],
)
def test_invalid_file_is_a_usage_error(tmp_path, text, encoding, expected):
    with pytest.raises(UsageError, match=expected):
        load_scenario(write_scenario(tmp_path, text, encoding=encoding))


def test_directory_is_a_usage_error(tmp_path):
    with pytest.raises(UsageError, match="give a readable TOML file"):
        load_scenario(str(tmp_path))


@pytest.mark.parametrize(
    ("node", "name", "role"),
    [
        (33, "sat-01-01", "satellite"),
        (1055, "sat-32-31", "satellite"),
        (1056, "station-00", "station"),
        (1069, "controller-1", "controller"),
        (1072, "store-2", "store"),
    ],
)
def test_node_names_ids_and_roles(node, name, role):
    nodes = NodeDirectory(load_scenario("lumara"))
    assert (nodes.get_name(node), nodes.get_id(name), nodes.get_role(node)) == (name, node, role)


def test_unknown_node_name_lists_the_valid_names():
    with pytest.raises(UsageError, match="sat-00-00 to sat-05-07"):
        NodeDirectory(load_scenario("small")).get_id("sat-06-00")
