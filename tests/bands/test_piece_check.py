"""The simulator's check passes the executor, and catches faults that are planted in it."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import pytest

from orbitmesh.placement.bands.group_model import ATTENTION, EXPERTS
from orbitmesh.placement.bands.step_timing import KEPT
from orbitmesh.runtime.deployment import Deployment, create_deployment
from orbitmesh.runtime.piece_check import PhysicsViolationError
from orbitmesh.runtime.simulator import Simulation
from orbitmesh.satellite.bands.node import BandSatellite
from orbitmesh.satellite.bands.pass_memory import HEADER_BYTES
from orbitmesh.satellite.bands.step import SLOT_COUNT, STATE_SLOT
from orbitmesh.scenario.loading import load_scenario
from tests.support.group_steps import BAND_SETTINGS
from tests.support.mesh_client import create_token_ids, open_stream
from tests.support.mesh_cluster import RELIABLE_LINKS, MeshCluster

ERROR_S = 2e-5
STEPS_INDEX, MEMORY_INDEX, KIND_INDEX = 5, 6, 9
"""Indexes into the arguments of run_step."""


@dataclass(frozen=True)
class FaultyDeployment(Deployment):
    """Passes the arguments of some calls to a satellite's environment or step kernels through functions."""

    faults: Any

    def create_node(self, environment):
        self._plant_faults(environment)
        node = super().create_node(environment)
        if isinstance(node, BandSatellite):
            self._plant_faults(node.step_kernels)
        return node

    def _plant_faults(self, target):
        for name, fault in self.faults.items():
            if call := getattr(target, name, None):
                setattr(target, name, lambda *arguments, call=call, fault=fault: call(*fault(*arguments)))


@pytest.fixture(scope="module")
def deployment(tiny_model):
    scenario = load_scenario("small", [*BAND_SETTINGS, *RELIABLE_LINKS, "service.spare_price=0"])
    return create_deployment(scenario, tiny_model, "mesh")


class FaultyCluster(MeshCluster):
    def __init__(self, deployment, faults):
        faulty = FaultyDeployment(**vars(deployment), faults=faults)
        Simulation.__init__(self, deployment.scenario, deployment.checkpoint, deployment=faulty)
        self.checkpoint, self.nodes = deployment.checkpoint, deployment.context.nodes


def run_streams(deployment, stream_count=1, **faults):
    cluster = FaultyCluster(deployment, faults)
    cluster.run_for(3)
    connections = [open_stream(cluster, create_token_ids(20, seed), 25) for seed in range(stream_count)]
    for connection in connections:
        connection.check_reply()
    return cluster


def send_early(neighbor, payload, metadata_bytes, times, sizes, copy_count):
    return neighbor, payload, metadata_bytes, (*times[:-2], times[-2] - ERROR_S, times[-1]), sizes, copy_count


def send_fewer_bytes(neighbor, payload, metadata_bytes, times, sizes, copy_count):
    return neighbor, payload, metadata_bytes, times, (*sizes[:-1], sizes[-1] / 2), copy_count


def advance_arrival(*arguments):
    """The last word of the shares, which are the last argument, is an arrival time."""
    words = np.frombuffer(arguments[-1], np.float64).copy()
    words[-1] -= 1e-3
    return *arguments[:-1], words.tobytes()


def scale_field(name, index, factor):
    def change_steps(*arguments):
        steps = arguments[STEPS_INDEX].copy()
        steps[name][index] *= factor
        return *arguments[:STEPS_INDEX], steps, *arguments[STEPS_INDEX + 1 :]

    return change_steps


FAULTS = {
    "a piece is sent early": ("reserve_burst", send_early, "a frame is sent .* too early"),
    "a piece is sent with too few bytes": ("reserve_burst", send_fewer_bytes, "a burst is charged"),
    "an input is used before it arrived": ("join_step", advance_arrival, "too early"),
    "a piece is relayed before it arrived": ("relay_share", advance_arrival, "a relayed frame"),
    "the board is charged too little": ("charge_board", lambda time: (time - ERROR_S,), "the board's charge"),
    "a step starts on a busy board": (
        "run_step",
        lambda *items: (*items[:-1], items[-1] - 1e-3),
        "too early",
    ),
    "redundant units are free": ("run_step", scale_field("shares", np.s_[:, KEPT], 0), "a step ends"),
    "the attention core is free": ("run_step", scale_field("row_s", ATTENTION, 0), "too early"),
    "the router is free": ("run_step", scale_field("router_s", EXPERTS, 0), "too early"),
    "the preview is free": ("run_step", scale_field("router_s", ATTENTION, 0), "too early"),
    "KV rows are too small": ("run_step", scale_field("row_bytes", ATTENTION, 0.99), "KV rows"),
    "a sum is too small": ("run_step", scale_field("state_bytes", EXPERTS, 0.99), "a partial sum"),
}


@pytest.mark.parametrize(("name", "fault", "message"), FAULTS.values(), ids=FAULTS)
def test_planted_fault_is_caught(deployment, name, fault, message):
    with pytest.raises(PhysicsViolationError, match=message):
        run_streams(deployment, **{name: fault})


def test_streams_that_share_boards_pass_the_check(deployment):
    cluster = run_streams(deployment, stream_count=16)
    step_count = sum(check.step_count for check in cluster.piece_checks.values())
    assert step_count >= 16 * 25 * 2 * 2 * deployment.context.model.shape.layer_count


def test_overlap_after_a_wrong_preview_is_caught(deployment):
    def negate_previews(*arguments):
        return *arguments[:4], -arguments[4], *arguments[5:]

    def correct_preview(*arguments):
        if arguments[KIND_INDEX] == EXPERTS:
            shape, memory = deployment.context.model.shape, arguments[MEMORY_INDEX]
            offset = STATE_SLOT * len(memory) // SLOT_COUNT + HEADER_BYTES + 8 * shape.hidden_size
            np.frombuffer(memory, np.float32, shape.expert_count, offset)[:] *= -1
        return negate_previews(*arguments)

    run_streams(deployment, run_step=negate_previews)
    with pytest.raises(PhysicsViolationError, match="too early"):
        run_streams(deployment, run_step=correct_preview)


def test_work_on_a_missing_quarter_is_caught(stand_in):
    def reverse_slices(*arguments):
        steps = arguments[STEPS_INDEX].copy()
        steps["portions"][EXPERTS, :16] = steps["portions"][EXPERTS, 15::-1].copy()
        return *arguments[:STEPS_INDEX], steps, *arguments[STEPS_INDEX + 1 :]

    deployment = create_deployment(load_scenario("small", BAND_SETTINGS), stand_in, "mesh")
    with pytest.raises(PhysicsViolationError, match=r"quarter-\d, which the satellite does not hold"):
        run_streams(deployment, run_step=reverse_slices)
