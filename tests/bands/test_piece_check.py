"""The simulator's check passes the executor, and catches faults that are planted in it."""

import ctypes
from dataclasses import dataclass
from typing import Any

import numpy as np
import pytest

from orbitmesh.placement.bands.group_model import ATTENTION, EXPERTS, KIND_COUNT
from orbitmesh.placement.bands.step_timing import FRAME_COUNT, KEPT, PORTION_COUNT, STEP_DTYPE, TRAILING_SHIFT
from orbitmesh.placement.bands.units import get_unit_mask
from orbitmesh.runtime.common.deployment import Deployment, create_deployment
from orbitmesh.runtime.simulator import piece_rules
from orbitmesh.runtime.simulator.impairments import Impairments
from orbitmesh.runtime.simulator.piece_bounds import TIME, create_cost_table
from orbitmesh.runtime.simulator.piece_check import PhysicsViolationError
from orbitmesh.runtime.simulator.simulation import Simulation
from orbitmesh.satellite.bands.decode.pass_function import PASS_DTYPE, SCHEDULE_DTYPE
from orbitmesh.satellite.bands.decode.pass_memory import TIMES_BYTES, PassMemory, StepKernels
from orbitmesh.satellite.bands.decode.step import RELAYED_AUTHOR
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.station.bands.scheduler.stream_mover import StreamMover
from tests.bands.test_failed_links import cut_ring
from tests.support.group_steps import BAND_SETTINGS, view_bytes, view_preview
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import PAIR_PRICE, RELIABLE_LINKS, STRIP_SHELL, MeshCluster

ERROR_S = 2e-5
DUPLICATES = Impairments(duplication_probability=1, max_extra_delay_s=0.002)
PassFunction = ctypes.CFUNCTYPE(ctypes.c_int64, ctypes.c_int64, ctypes.c_int64, ctypes.c_double)


def view_records(address, dtype, count=1):
    return np.frombuffer(view_bytes(address, count * dtype.itemsize), dtype)


@dataclass(frozen=True)
class FaultyDeployment(Deployment):
    """Each fault changes the arguments of a method of the environment, or wraps the pass function."""

    faults: Any

    def create_node(self, environment):
        for name, fault in self.faults.items():
            if call := getattr(environment, name, None):
                setattr(
                    environment, name, lambda *arguments, call=call, fault=fault: call(*fault(*arguments))
                )
        node = super().create_node(environment)
        if isinstance(node, BandSatellite) and (fault := self.faults.get("function")):
            function = PassFunction(node.step_kernels.get_field("function"))
            environment.disk.faulty_function = wrapper = PassFunction(
                lambda address, burst, now: fault(
                    view_records(address, PASS_DTYPE), burst, lambda: function(address, burst, now)
                )
            )
            node.step_kernels.set_fields(function=ctypes.cast(wrapper, ctypes.c_void_p).value)
        return node


@pytest.fixture(scope="module")
def deployment(tiny_model):
    scenario = load_scenario("small", [*BAND_SETTINGS, *RELIABLE_LINKS, "service.spare_price=0"])
    return create_deployment(scenario, tiny_model, "mesh")


class FaultyCluster(MeshCluster):
    def __init__(self, deployment, faults, impairments):
        faulty = FaultyDeployment(**vars(deployment), faults=faults)
        Simulation.__init__(
            self, deployment.scenario, deployment.checkpoint, impairments=impairments, deployment=faulty
        )
        self.checkpoint, self.nodes = deployment.checkpoint, deployment.context.nodes


def run_streams(deployment, stream_count=1, impairments=None, **faults):
    cluster = FaultyCluster(deployment, faults, impairments)
    cluster.run_for(3)
    connections = [
        open_stream(cluster, create_token_ids(20, seed), 25, return_trace=seed % 2 == 1)
        for seed in range(stream_count)
    ]
    for connection in connections:
        connection.check_reply()
    return cluster


def send_early(neighbor, payload, metadata_bytes, times, sizes, copy_count):
    return neighbor, payload, metadata_bytes, (*times[:-2], times[-2] - ERROR_S, times[-1]), sizes, copy_count


def send_fewer_bytes(neighbor, payload, metadata_bytes, times, sizes, copy_count):
    return neighbor, payload, metadata_bytes, times, (*sizes[:-1], sizes[-1] / 2), copy_count


def change_arrivals(change):
    """change gets how long before the last frame each frame of a burst has arrived."""

    def call_function(record, burst, call):
        if burst:
            change(
                view_records(
                    burst + record["burst_bytes"].item() - TIMES_BYTES, np.dtype(float), FRAME_COUNT
                ),
                record,
            )
        return call()

    return call_function


def advance_frames(offsets, _record):
    offsets += 1e-3


def advance_frames_at_hub(offsets, record):
    if view_records(record["schedule"].item(), SCHEDULE_DTYPE)["transfers"][..., 2].any():
        offsets += 1e-3


def start_on_busy_board(record, _burst, call):
    """The step starts 1 ms early, and the function takes that for the wake-up by its last share."""
    if not record["is_step_started"]:
        record["free_time"] -= 1e-3
        record["last_share_time"] = np.inf
    return call()


def post_early(record, _burst, call):
    """Change the outbox, from which a loan's shares leave without the interpreter."""
    status, word_count = call(), (record["burst_bytes"].item() + TIMES_BYTES) // 8
    if record["written_count"] > record["sent_count"] > 0:
        outbox = view_records(record["outbox"].item(), np.dtype((float, word_count)), 4)
        share = outbox[record["sent_count"].item() % 4]
        if share.view(np.int64)[RELAYED_AUTHOR] < 0:  # Another rule catches a relayed share.
            share[-FRAME_COUNT - 2] -= ERROR_S
    return status


def change_steps(change):
    def call_function(record, _burst, call):
        schedule = view_records(record["schedule"].item(), SCHEDULE_DTYPE)
        address = schedule["steps"].item()
        steps = view_records(address, STEP_DTYPE, KIND_COUNT).copy()
        change(steps)
        schedule["steps"] = steps.ctypes.data
        status = call()
        schedule["steps"] = address
        return status

    return call_function


def scale_field(name, index, factor):
    def change(steps):
        steps[name][index] *= factor

    return change_steps(change)


FAULTS = {
    "a piece is sent early": ("reserve_burst", send_early, "a frame is sent .* too early"),
    "a piece is posted early": ("function", post_early, "a frame is sent .* too early"),
    "a piece is sent with too few bytes": ("reserve_burst", send_fewer_bytes, "a burst is charged"),
    "a piece is relayed before it arrived": (
        "function",
        change_arrivals(advance_frames_at_hub),
        "a relayed frame",
    ),
    "the board is charged too little": ("charge_board", lambda time: (time - ERROR_S,), "the board's charge"),
    "a step starts on a busy board": ("function", start_on_busy_board, "too early"),
    "redundant units are free": ("function", scale_field("shares", np.s_[:, KEPT], 0), "a step ends"),
    "the attention core is free": ("function", scale_field("row_s", ATTENTION, 0), "too early"),
    "the router is free": ("function", scale_field("router_s", EXPERTS, 0), "too early"),
    "the preview is free": ("function", scale_field("router_s", ATTENTION, 0), "too early"),
    "KV rows are too small": ("function", scale_field("row_bytes", ATTENTION, 0.99), "KV rows"),
    "a sum is too small": ("function", scale_field("state_bytes", EXPERTS, 0.99), "a partial sum"),
}


@pytest.mark.parametrize(("name", "fault", "message"), FAULTS.values(), ids=FAULTS)
def test_planted_fault_is_caught(deployment, name, fault, message):
    with pytest.raises(PhysicsViolationError, match=message):
        run_streams(deployment, **{name: fault})


def test_each_copy_of_a_share_allows_one_use_of_its_first_arrival():
    """A repeated step may use a duplicate. Without one, its input counts as arriving now."""
    checks, share = np.zeros(1, piece_rules.CHECK_DTYPE), np.ones(64, np.int64)
    for time in (1.0, 2.0):
        piece_rules.record_delivery(checks.ctypes.data, checks.ctypes.data, share.tobytes(), time, True)
    arrivals = np.zeros((3, 1, 3))
    for target in arrivals:
        piece_rules._copy_arrivals(checks[0], share, 5.0, np.bool_(True), target)
    assert arrivals[:, 0, TIME].tolist() == [1.0, 1.0, 5.0]


def test_streams_that_share_boards_pass_the_check(deployment):
    cluster = run_streams(deployment, stream_count=16)
    step_count = sum(check.step_count for check in cluster.piece_checks.values())
    assert step_count >= 16 * 25 * 2 * 2 * deployment.context.model.shape.layer_count


@pytest.mark.parametrize("impairments", [None, DUPLICATES], ids=["single", "duplicated"])
def test_input_that_is_used_before_it_arrived_is_caught(tiny_model, impairments):
    """In a pair, so that no relay is caught first."""
    scenario = load_scenario("small", [*BAND_SETTINGS, *RELIABLE_LINKS, "service.mirror_count=0"])
    deployment = create_deployment(scenario, tiny_model, "mesh")
    with pytest.raises(PhysicsViolationError, match=r"a frame is ready .* too early"):
        run_streams(deployment, impairments=impairments, function=change_arrivals(advance_frames))


@pytest.fixture(scope="module")
def deferring_deployment(tiny_model):
    """Pairs whose links take 2.9 ms, and so defer units in both steps."""
    shell = [*STRIP_SHELL, "constellation.raan_spread_deg=0.5", "constellation.phasing=2.56"]
    overrides = [*BAND_SETTINGS, *shell, *RELIABLE_LINKS, f"service.spare_price={PAIR_PRICE}"]
    deployment = create_deployment(load_scenario("small", overrides), tiny_model, "mesh")
    schedule = deployment.context.group_model.get_schedule([0, 3], 0, 0, 0)
    assert schedule.steps["deferred_share"][[ATTENTION, EXPERTS]].all()
    return deployment


def keep_trailing_columns(steps):
    steps["unit_masks"][EXPERTS, KEPT] %= 1 << TRAILING_SHIFT


def advance_rows(offsets, _record):
    offsets[0] += 1e-3


def delay_rows(record, _burst, call):
    """The link then sends all pieces right after the KV rows, so the borrowed units delay the next step."""
    status, word_count = call(), (record["burst_bytes"].item() + TIMES_BYTES) // 8
    if record["written_count"] > record["sent_count"]:
        outbox = view_records(record["outbox"].item(), np.dtype((float, word_count)), 4)
        share = outbox[record["sent_count"].item() % 4]
        share[-2 * FRAME_COUNT] = share[-FRAME_COUNT - 1]
    return status


DEFERRING_FAULTS = {
    "deferred experts are too cheap": (scale_field("deferred_share", EXPERTS, 0.1), "a frame is ready"),
    "deferred groups are too cheap": (scale_field("deferred_share", ATTENTION, 0.9), "KV rows"),
    "deferred keys and values are late": (scale_field("kv_input_s", ATTENTION, 0.9), "a frame is ready"),
    "borrowed queries are too cheap": (scale_field("kv_input_s", ATTENTION, 1.1), "too early"),
    "borrowed experts are too cheap": (scale_field("shares", (EXPERTS, KEPT), 0.95), "a step ends"),
    "kept trailing columns are free": (change_steps(keep_trailing_columns), "a step ends"),
}


@pytest.mark.parametrize(("fault", "message"), DEFERRING_FAULTS.values(), ids=DEFERRING_FAULTS)
def test_planted_fault_in_deferred_units_is_caught(deferring_deployment, fault, message):
    with pytest.raises(PhysicsViolationError, match=message):
        run_streams(deferring_deployment, function=fault)


def test_borrowed_groups_that_attend_before_their_rows_arrive_are_caught(deferring_deployment):
    def use_rows_early(record, burst, call):
        return delay_rows(record, burst, lambda: change_arrivals(advance_rows)(record, burst, call))

    run_streams(deferring_deployment, function=delay_rows)
    with pytest.raises(PhysicsViolationError, match="too early"):
        run_streams(deferring_deployment, function=use_rows_early)


def test_borrowed_groups_that_attend_while_another_pass_has_the_board_are_caught(
    deferring_deployment, monkeypatch
):
    """On a detour, two streams alternate, and the rows of each arrive during the other's step."""

    def run_on_detour():
        cluster = FaultyCluster(deferring_deployment, {}, None)
        cluster.run_for(3)
        streams = [open_stream(cluster, create_token_ids(10, seed), 12) for seed in range(2)]
        streams[1].wait_for_tokens(4)
        cut_ring(cluster, streams[0], 0)
        for stream in streams:
            stream.check_reply()

    monkeypatch.setattr(StreamMover, "_try_move", lambda *_: False)
    run_on_detour()
    monkeypatch.setattr(PassMemory, "set_resume_time", lambda *_: None)
    with pytest.raises(PhysicsViolationError, match="too early"):
        run_on_detour()


@pytest.mark.parametrize(
    ("kept_mask", "violation"),
    [
        (0b110 | 0b110 << TRAILING_SHIFT, 0),
        (0b110, piece_rules.DOUBLE_UNITS),
        (0b1110 | 0b1110 << TRAILING_SHIFT, piece_rules.MISSING_COLUMNS),
    ],
)
def test_join_needs_each_column_range_of_a_unit_once(deployment, kept_mask, violation):
    checks, cost = np.zeros(1, piece_rules.CHECK_DTYPE), create_cost_table(deployment.context.costs)[2]
    masks = np.array([0b1 | 0b10 << TRAILING_SHIFT, kept_mask, 0b10000 | 0b100 << TRAILING_SHIFT])
    piece_rules._check_join(checks[0], cost, masks)
    assert checks["violation"] == violation


def test_overlap_after_a_wrong_preview_is_caught(deployment):
    kernels, negated_previews = StepKernels(deployment.context), -deployment.context.previews

    def negate_previews(record, _burst, call):
        record["previews"] = negated_previews.ctypes.data
        return call()

    def negate_used_preview(record, _burst, call):
        step, status = record["step"].item(), call()
        if record["is_step_started"] and record["step"] > step and step % 2:
            view_preview(kernels, record.ctypes.data)[:] *= -1
        return status

    run_streams(deployment, function=negate_previews)
    with pytest.raises(PhysicsViolationError, match="too early"):
        run_streams(deployment, function=negate_used_preview)


def test_work_on_a_missing_quarter_is_caught(stand_in):
    def reverse_slices(steps):
        steps["portions"][EXPERTS, :32] = steps["portions"][EXPERTS, 31::-1].copy()
        portions = steps["portions"][EXPERTS]
        steps["unit_masks"][EXPERTS] = [get_unit_mask(portions, item) for item in range(PORTION_COUNT)]

    deployment = create_deployment(load_scenario("small", BAND_SETTINGS), stand_in, "mesh")
    with pytest.raises(PhysicsViolationError, match=r"quarter-\d, which the satellite does not hold"):
        run_streams(deployment, function=change_steps(reverse_slices))
