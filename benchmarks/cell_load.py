"""Runs `bench` on one cell of real satellites in the contact plan of `lumara-10x`, with one host per band.

    python -m benchmarks.cell_load [--band-count 17] [--plane-count 33] [--set KEY=VALUE] [BENCH OPTIONS]

The other satellites never start, and the stations are moved below the cell. The report has the CPU time per
token, which must be at most 33 ms on the satellites for 50 hosts of 8 such cores.
"""

import argparse
import json
import subprocess
import sys
from unittest.mock import patch

from benchmarks.launchers import add_port_options, start_launchers
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.runtime.host import host_assignment
from orbitmesh.scenario.loading import load_scenario
from orbitmesh.scenario.nodes import NodeDirectory

SCENARIO = "lumara-10x"
RINGS_PER_BAND = 2
SESSIONS_PER_SATELLITE = 0.4
STATION_POSITIONS = [(plane, slot) for slot in (0.5, 0.3, 0.7) for plane in (0.3, 0.7)]
"""As shares of the cell's planes and slots."""
OVERHEAD_TIME_S = 150.0
"""When the cell is centered on the stations."""


def create_cell_scenario(plane_count, slot_count, overrides):
    shell = load_scenario(SCENARIO)
    nodes = NodeDirectory(shell)
    latitudes, longitudes = ContactPlan(shell).get_coordinates(OVERHEAD_TIME_S)
    stations = []
    for index, (plane, slot) in enumerate(STATION_POSITIONS):
        node = nodes.coordinates.index((int(plane * plane_count), int(slot * slot_count)))
        stations.append(
            f'{{name="{index}", latitude_deg={latitudes[node]:.2f}, longitude_deg={longitudes[node]:.2f}}}'
        )
    dead_names = [
        nodes.get_name(node)
        for node, (plane, slot) in enumerate(nodes.coordinates)
        if plane >= plane_count or slot >= slot_count
    ]
    settings = [
        f"ground.stations=[{', '.join(stations)}]",
        f"constellation.dead_satellites={json.dumps(dead_names)}",
        *(
            "service.layout=bands",
            "service.ring_direction=across_planes",
            f"service.ring_count={RINGS_PER_BAND}",
        ),
    ]
    return load_scenario(SCENARIO, [*settings, *overrides])


def divide_by_band(scenario, _plan, host_count):
    return [slot // RINGS_PER_BAND % host_count for _, slot in scenario.constellation.list_coordinates()]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--band-count", type=int, default=17)
    parser.add_argument("--plane-count", type=int, default=33)
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    add_port_options(parser)
    arguments, bench_options = parser.parse_known_args()
    slot_count = RINGS_PER_BAND * arguments.band_count
    scenario = create_cell_scenario(arguments.plane_count, slot_count, arguments.overrides)
    session_count = round(SESSIONS_PER_SATELLITE * arguments.plane_count * slot_count)
    with (
        patch.object(host_assignment, "divide_satellites", divide_by_band),
        start_launchers(scenario, arguments.band_count, arguments) as (url, _),
    ):
        command = [sys.executable, "-m", "orbitmesh", "bench", "--url", url, f"--sessions={session_count}"]
        sys.exit(subprocess.call([*command, *bench_options]))


if __name__ == "__main__":
    main()
