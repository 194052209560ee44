"""Compiles what a cluster's start compiles, so that no test's timeout has to cover it."""

from pathlib import Path
from tempfile import TemporaryDirectory

from orbitmesh.model.checkpoint.loading import load_checkpoint
from orbitmesh.model.checkpoint.stand_in import create_stand_in
from orbitmesh.runtime.common.deployment import create_deployment
from orbitmesh.runtime.drivers.satellite_driver import compile_wait_loop
from orbitmesh.scenario.loading import load_scenario

if __name__ == "__main__":
    with TemporaryDirectory() as directory:
        create_stand_in(Path(directory), layer_count=4)
        scenario = load_scenario("small", ["service.layout=bands"])
        compile_wait_loop(create_deployment(scenario, load_checkpoint(Path(directory)), "mesh"))
