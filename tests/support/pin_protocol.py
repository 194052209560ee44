"""Digests of the formats that PROTOCOL_VERSION covers. As a command, it increments that and pins them."""

import argparse
import hashlib
import importlib
import json
import pkgutil
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from orbitmesh import protocol
from orbitmesh.orbit.contact_plan import ContactPlan
from orbitmesh.placement.planner import create_plan
from orbitmesh.protocol import version
from orbitmesh.scenario.costs import CostModel
from orbitmesh.scenario.loading import load_scenario
from tests.support.planning import TINY_SHAPE, create_activations

PIN_PATH = Path(__file__).parents[1] / "data" / "protocol.json"
STRUCT_MODULES = (
    *(f"protocol.{module.name}" for module in pkgutil.iter_modules(protocol.__path__)),
    "api.background_leases",
    "api.batch.records",
    "runtime.host.shared_timelines",
    "runtime.launcher.model_exchange",
    "runtime.launcher.peers",
    "station.streams.records",
    "station.streams.usage_records",
    "store.embedded.wire",
    "store.etcd.members",
)
"""Their structs, and those that these contain, pass between hosts or through the store."""
BINARY_MODULES = (
    "protocol.chunk_format",
    "routing.frame_format",
    "runtime.transport.datagram_format",
    "runtime.transport.host_packets",
    "satellite.bands.decode.step",
)
"""Their public integers and record types define a binary layout."""


def describe_type(info: object, descriptions: dict[str, object]) -> object:
    """Return info as plain values. Each struct becomes its name, and an entry of descriptions."""
    if isinstance(info, msgspec.inspect.StructType):
        name = f"{info.cls.__module__.removeprefix('orbitmesh.')}.{info.cls.__name__}"
        if name not in descriptions:
            descriptions[name] = None  # It may contain itself.
            fields = [
                [field.encode_name, describe_type(field.type, descriptions), field.required]
                for field in info.fields
            ]
            descriptions[name] = [info.tag, info.array_like, fields]
        return info.cls.__name__
    if isinstance(info, msgspec.Struct):
        return [type(info).__name__, *describe_type(msgspec.structs.astuple(info), descriptions)]
    if isinstance(info, tuple):
        return [describe_type(item, descriptions) for item in info]
    return info if isinstance(info, str | int | float | None) else getattr(info, "__name__", "")


def iterate_globals(module_name: str) -> Iterator[tuple[str, object]]:
    yield from vars(importlib.import_module(f"orbitmesh.{module_name}")).items()


def describe_formats() -> dict[str, object]:
    descriptions: dict[str, object] = {}
    for module_name in STRUCT_MODULES:
        for _, value in iterate_globals(module_name):
            if isinstance(value, msgspec.StructMeta) and value.__module__ == f"orbitmesh.{module_name}":
                describe_type(msgspec.inspect.type_info(value), descriptions)
    for module_name in BINARY_MODULES:
        descriptions[module_name] = {
            name: value if isinstance(value, int) else value.descr
            for name, value in iterate_globals(module_name)
            if name.isupper() and not name.startswith("_") and isinstance(value, int | np.dtype)
        }
    # Launchers compare both, and refuse a host with another result.
    descriptions["settings of lumara"] = load_scenario("lumara").model_dump(mode="json")
    for layout in ("lanes", "bands"):
        scenario = load_scenario("small", [f"service.layout={layout}"])
        inputs = (ContactPlan(scenario), CostModel(scenario, TINY_SHAPE), create_activations(TINY_SHAPE, 0))
        descriptions[f"first plan of {layout}"] = [
            msgspec.to_builtins((lane.stages, lane.expert_hosts, lane.backup_hosts, lane.decode_mode))
            for lane in create_plan("mesh", scenario, *inputs)
        ]
    return descriptions


def compute_digests() -> dict[str, str]:
    return {
        name: hashlib.sha256(json.dumps(description, sort_keys=True).encode()).hexdigest()[:12]
        for name, description in sorted(describe_formats().items())
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--keep-version",
        action="store_true",
        help="if no release has this version, or the bytes are unchanged",
    )
    number = version.PROTOCOL_VERSION + (not parser.parse_args().keep_version)
    pin = {"version": number, "digests": compute_digests()}
    path, prefix = Path(version.__file__), "PROTOCOL_VERSION = "
    path.write_text(path.read_text().replace(f"{prefix}{version.PROTOCOL_VERSION}\n", f"{prefix}{number}\n"))
    PIN_PATH.write_text(json.dumps(pin, indent=1) + "\n")
    print(f"pinned {len(pin['digests'])} formats as protocol version {number}")


if __name__ == "__main__":
    main()
