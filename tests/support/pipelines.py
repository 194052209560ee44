"""Chooses a prompt's workers in place of the scheduler."""

from msgspec.structs import replace

from orbitmesh.placement.bands.pipeline_shape import TASKS_PER_LAYER
from orbitmesh.protocol.holder_messages import HoldRows
from orbitmesh.protocol.prefill_messages import list_owners
from orbitmesh.station.bands.prefill.stream_prefill import StreamPrefill


def override_workers(monkeypatch, choose_workers):
    """A job gets choose_workers(prefill, placement) instead of placement.workers. prefill is its stream's."""
    advance_job = StreamPrefill.advance_job

    def advance_with_workers(prefill, placement):
        if placement.workers:
            placement = replace(placement, workers=choose_workers(prefill, placement))
        return advance_job(prefill, placement)

    monkeypatch.setattr(StreamPrefill, "advance_job", advance_with_workers)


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
    return len({chain.request.run_id for chain in chains})
