"""Chooses a prompt's workers in place of the scheduler."""

from random import Random

from msgspec.structs import replace

from orbitmesh.placement.bands.pipeline_shape import TASKS_PER_LAYER, create_pipeline_shape
from orbitmesh.placement.plan import NO_QUARTER
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.prefill_messages import list_owners
from orbitmesh.station.bands.prefill.job import PrefillJob
from orbitmesh.station.bands.prefill.stream_prefill import StreamPrefill
from tests.support.mesh_cluster import start_mesh


def override_workers(monkeypatch, choose_workers):
    """A job gets choose_workers(prefill, placement) instead of placement.workers. prefill is its stream's."""
    advance_job = StreamPrefill.advance_job

    def advance_with_workers(prefill, placement):
        if placement.workers:
            placement = replace(placement, workers=choose_workers(prefill, placement))
        return advance_job(prefill, placement)

    monkeypatch.setattr(StreamPrefill, "advance_job", advance_with_workers)


def ignore_lane_rows(monkeypatch):
    """A lost layer computes all its rows again, as it does if the lane has none yet."""
    monkeypatch.setattr(PrefillJob, "_add_lane_holders", lambda *_: None)


def disable_deepening(monkeypatch):
    """Keep two stops per layer at most, whatever a pipeline's backlog."""
    monkeypatch.setattr("orbitmesh.station.bands.prefill.layout.MIN_DEEPENING_GAIN_S", float("inf"))


def draw_workers(cluster, depth, random):
    """Return a valid pipeline of distinct satellites of the first two bands."""
    bands = cluster.initial_plan[:2]
    quarters = {
        member: (ring, quarter)
        for band in bands
        for ring, stage in enumerate(band.stages)
        for member, quarter in zip(stage.members, stage.missing_quarters, strict=True)
    }
    has_whole_experts = bands[0].stages[0].missing_quarters[0] == NO_QUARTER
    shape, stops = create_pipeline_shape(bands[0].layer_stage_indexes, depth, has_whole_experts), []
    for ring, needs_other_quarter in zip(shape.stop_rings, shape.needs_other_quarter, strict=True):
        candidates = [key for key in quarters if quarters[key][0] == ring and key not in stops]
        if needs_other_quarter:
            candidates = [key for key in candidates if quarters[key] != quarters[stops[-1]]]
        stops.append(random.choice(candidates))
    return shape.list_workers(stops)


def start_pipeline(checkpoint, monkeypatch, settings, depth=2):
    """Return the cluster, and a list whose last item has the workers of every prompt."""
    cluster = start_mesh(checkpoint, None, *settings)
    pipelines = [draw_workers(cluster, depth, Random(0))]
    override_workers(monkeypatch, lambda *_: pipelines[-1])
    return cluster, pipelines


def move_layer(workers, layer, satellite):
    """Return workers with all of the layer's tasks on satellite, which must hold whole experts."""
    start = TASKS_PER_LAYER * layer
    return (*workers[:start], *[satellite] * TASKS_PER_LAYER, *workers[start + TASKS_PER_LAYER :])


def list_plans(chains):
    return [chain.request.prefill for chain in chains if isinstance(chain.request, HoldRows)]


def get_owner(chains, layer):
    """Return the owner of the layer's rows in the latest plan."""
    return list_owners(list_plans(chains)[-1].workers)[layer]


def count_jobs(chains):
    return len({chain.request.run_id for chain in chains if isinstance(chain.request, HoldRows)})
