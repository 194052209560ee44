"""A full-size dashboard over a scripted status and a fake station."""

from itertools import pairwise
from types import SimpleNamespace

import pytest
import uvicorn
from fastapi import FastAPI, HTTPException
from starlette.routing import Mount

from orbitmesh.dashboard import routes
from orbitmesh.emulation.faults import Fault, FaultSelection
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.plan import Stage
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory
from tests.dashboard.statuses import create_fault
from tests.support.fake_station import serve_fake_station, serve_in_thread

API_KEY = "secret"


def create_status(nodes, contact_plan, station_url):
    links = contact_plan.list_scheduled_links(0.0).tolist()
    entries = [
        {
            "name": nodes.get_name(node),
            "role": nodes.get_role(node),
            "state": "running",
            "details": {},
        }
        for node in range(nodes.stores[0] + 1)
    ]
    entries[5]["state"] = "killed"
    entries[-2].update(leader=True, details={"activations": [[6, 2, 1, 1]] * 4})
    migration = {
        "lane": 0,
        "phase": "preparing",
        "from_epoch": 3,
        "to_epoch": 4,
        "missing_bytes": 250_000_000,
        "total_bytes": 250_000_000,
    }
    return {
        "time": 0.0,
        "placement": "mesh",
        "layout": "lanes",
        "band_lanes": [],
        "prefill_pipelines": [],
        "cells": [],
        "epoch": 3,
        "migrated_bytes": 500_000_000,
        "migrations": [migration],
        "deployment": None,
        "faults": [create_fault("kill", nodes=["sat-00-05"])],
        "ended_faults": [],
        "lateness_p99_ms": 0.4,
        "station_urls": [station_url] * len(nodes.stations),
        "nodes": entries,
        "utilizations": [node % 80 / 100 for node in nodes.satellites],
        "down_links": [(nodes.get_name(a), nodes.get_name(b)) for a, b in links[:100]],
        "fleet": {"link_count": len(links)},
    }


@pytest.fixture
def dashboard(tiny_model, monkeypatch):
    monkeypatch.setattr(routes, "STATE_LIFETIME_S", 0.0)
    stages = [Stage(*steps, (slot, 32 + slot)) for slot, steps in enumerate(pairwise([0, 17, 33, 49, 66]))]
    plans = [SimpleNamespace(lane=0, epoch=3, stages=stages, expert_hosts=[()] * 32)]
    faults = []
    app = FastAPI()
    mount = Mount("", FastAPI())

    @app.post("/faults")
    def inject_fault(fault: Fault):
        if "store-0" in fault.nodes:
            raise HTTPException(400, "the test refuses store-0")
        faults.append(fault)

    @app.delete("/faults")
    def clear_faults(selection: FaultSelection):
        faults.append(selection)

    def start_launcher(scenario_name):
        """Replace the dashboard's routes, as a new launcher on the same port does."""
        scenario = load_scenario(scenario_name)
        contact_plan = ContactPlan(scenario)
        status = create_status(NodeDirectory(scenario), contact_plan, station.url)
        mount.app = FastAPI()
        mount.app.include_router(
            routes.create_dashboard_router(scenario, contact_plan, lambda: status, lambda: plans, API_KEY)
        )
        return status

    def serve_app(listening_socket):
        return uvicorn.Server(uvicorn.Config(app, log_config=None, lifespan="off")).serve([listening_socket])

    with serve_fake_station(tiny_model, [API_KEY]) as station:
        status = start_launcher("lumara")
        app.routes.append(mount)
        with serve_in_thread(serve_app) as url:
            yield SimpleNamespace(
                url=url, station=station, status=status, faults=faults, start_launcher=start_launcher
            )
