from random import Random
from statistics import fmean

import pytest

from orbitmesh.bench.demo import choose_time_scale, create_demo_workload
from orbitmesh.bench.fault_targets import resolve_fault, validate_fault_targets
from orbitmesh.bench.workload import (
    BUNDLED_DIRECTORY,
    ScheduledFault,
    Turns,
    Workload,
    load_workload,
    override_workload,
)
from orbitmesh.errors import UsageError
from orbitmesh.scenario.loading import load_scenario

VALID_TEXT = "sessions = 2\nduration_s = 5\n"
SATELLITES = {"sat-00-00": 0.1, "sat-00-01": 0.9, "sat-01-00": 0.5, "sat-01-01": 0.7}
STATUS = {
    "nodes": [
        *(
            {"name": name, "role": "satellite", "state": "running", "utilization": utilization, "details": {}}
            for name, utilization in SATELLITES.items()
        ),
        {"name": "sat-02-00", "role": "satellite", "state": "isolated", "utilization": 1.0, "details": {}},
        {"name": "controller-0", "role": "controller", "state": "running", "leader": False},
        {"name": "controller-1", "role": "controller", "state": "running", "leader": True},
    ],
    "links": [{"a": "sat-00-00", "b": "sat-00-01"}, {"a": "station-00", "b": "sat-00-00"}],
}


@pytest.mark.parametrize("name", sorted(path.stem for path in BUNDLED_DIRECTORY.iterdir()))
def test_bundled_workload_applies_to_lumara(name):
    workload = load_workload(name)
    validate_fault_targets(workload, load_scenario("lumara"))
    assert workload.name == name


def test_chat_has_the_documented_values_and_default_turns():
    chat = load_workload("chat")
    assert (chat.sessions, chat.duration_s, chat.ramp_s, chat.warmup_s, chat.turns) == (
        400,
        360,
        95,
        100,
        Turns(),
    )
    random = Random(0)
    assert fmean(chat.turns.prompt_tokens.draw_value(random) for _ in range(50_000)) == pytest.approx(
        70, 0.03
    )


def test_shorter_duration_limits_ramp_and_warmup():
    workload = override_workload(load_workload("chat"), duration_s=60, seed=3, return_trace=True)
    assert (workload.ramp_s, workload.warmup_s, workload.seed, workload.trace_share) == (30, 30, 3, 1)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("sessions = 0\nduration_s = 5", "sessions = 0"),
        ("sessions = 1", "duration_s is missing"),
        ("sessions = ", "TOML syntax"),
        (VALID_TEXT + "session = 2", "session = 2 has an unknown key; did you mean sessions"),
        (VALID_TEXT + "warmup_s = 5", "warmup_s = 5.0 must be less"),
        (
            VALID_TEXT + "[[faults]]\nat_s = 1\naction = 'kill'\nlink_share = 1",
            r"faults\[0\]: .* one of nodes",
        ),
    ],
)
def test_invalid_file_names_the_key(tmp_path, text, message):
    path = tmp_path / "workload.toml"
    path.write_text(text)
    with pytest.raises(UsageError, match=message):
        load_workload(str(path))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"action": "kill", "select": "busiest", "count": 2}, ("sat-00-01", "sat-01-01")),
        ({"action": "pause", "select": "leader", "role": "controller"}, ("controller-1",)),
        ({"action": "cut", "link_share": 1}, (("sat-00-00", "sat-00-01"),)),
        (
            {"action": "cut", "between_planes": (0, 1)},
            tuple((f"sat-00-{slot:02}", f"sat-01-{slot:02}") for slot in range(8)),
        ),
    ],
)
def test_selector_resolves_against_the_status(fields, expected):
    fault = resolve_fault(ScheduledFault(at_s=0, **fields), load_scenario("small"), STATUS, Random(0))
    assert (fault.nodes or fault.links) == expected


@pytest.mark.parametrize(
    "fields", [{"action": "kill", "nodes": ["sat-99-00"]}, {"action": "cut", "between_planes": (0, 2)}]
)
def test_unknown_fault_target_is_reported_before_the_run(fields):
    workload = Workload(sessions=1, duration_s=1, faults=[ScheduledFault(at_s=0, **fields)])
    with pytest.raises(UsageError):
        validate_fault_targets(workload, load_scenario("small"))


def test_selectors_find_a_lane_a_stream_and_a_plane():
    streams = [{"state": "preparing", "holders": [5]}, {"state": "decoding", "holders": [0, 9]}]
    lanes = [[["sat-00-00", "sat-01-00"], ["sat-00-01"]], [["sat-02-00", "sat-03-00"], ["sat-02-01"]]]
    status = {
        "band_lanes": lanes,
        "links": [],
        "nodes": [{"role": "station", "state": "running", "details": {"streams": streams}}],
    }

    def select_nodes(select, seed=0):
        fault = ScheduledFault(at_s=0, action="kill", select=select, count=2)
        return resolve_fault(fault, load_scenario("small"), status, Random(seed)).nodes

    assert select_nodes("holders") == ("sat-00-00", "sat-01-01")
    assert select_nodes("plane") == tuple(f"sat-02-{slot:02}" for slot in range(8))
    assert len({frozenset(select_nodes("members", seed)) for seed in range(60)}) == 6


def test_fault_with_an_interval_is_repeated_until_the_end():
    faults = [{"at_s": 1, "interval_s": 4}, {"at_s": 2}, {"at_s": 10}]
    workload = Workload(
        sessions=1, duration_s=10, faults=[item | {"action": "kill", "select": "random"} for item in faults]
    )
    assert [time_s for time_s, _ in workload.list_fault_times()] == [1, 2, 5, 9]


def test_demo_scales_with_the_core_count():
    assert (create_demo_workload(32).sessions, choose_time_scale(32)) == (400, 1)
    assert create_demo_workload(2).sessions < 10 and choose_time_scale(2) > 1
