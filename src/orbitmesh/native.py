"""Imports the per-frame modules from the machine code that mypyc made of them, if it is current.

A thousand processes share that code in the CPU caches, which private copies of bytecode cannot
(journal/host-cost.md). The build writes it to NATIVE_DIRECTORY. After an edit of any of these modules,
or of one that they import, or with ORBITMESH_INTERPRETED=1, all of them run from source, with the same
results.
"""

import os
import sys
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec
from importlib.util import spec_from_file_location
from pathlib import Path

from orbitmesh.sources import PACKAGE_DIRECTORY, compute_source_digest

NATIVE_DIRECTORY = PACKAGE_DIRECTORY / "_native"
MYPYC_OPTIONS = {"opt_level": "1", "debug_level": "0", "multi_file": True, "group_name": "orbitmesh_native"}
COMPILED_MODULES = {
    "emulation": "board clock environment links",
    "model": "steps",
    "model/kernels": "model_kernels",
    "orbit": "contact_plan imported_links satellite_links sgp4_links",
    "protocol": "chunk_format codec",
    "routing": "bulk_queue channel counters forwarder frames link link_functions network routes "
    "station_networks",
    "runtime/common": "host_clock",
    "runtime/drivers": "ground_driver process_driver satellite_driver",
    "runtime/simulator": "calendar_queue event_loop impairments piece_check stop_borrower stop_check",
    "runtime/transport": "datagrams host_transport inbox",
    "satellite": "board message_checks",
    "satellite/bands": "held_runs node replica_writes token_log",
    "satellite/bands/decode": "decoder group_pass group_repair pass_memory pass_output pass_queue "
    "pass_runner routes share_exchange",
    "satellite/bands/prefill": "entrance prefill_run progress prompt_order retransmission stop_compute "
    "stop_lender stops worker",
    "satellite/kv": "kv_cache layer_rows pages prefix_readers row_transfer",
    "satellite/lanes": "compute decode_queue executor expert_server expert_step forwarding partners "
    "remote_experts runner sharded_runner sharding solo_runner state turns",
    "satellite/weights": "activations inventory",
    "scenario": "costs",
}


def list_source_paths() -> list[Path]:
    return [
        PACKAGE_DIRECTORY / package / f"{name}.py"
        for package, names in COMPILED_MODULES.items()
        for name in names.split()
    ]


def get_build_directory() -> Path:
    """Return the directory for the machine code of the present sources and this interpreter."""
    digest = compute_source_digest([Path(__file__), *list_source_paths()])
    return NATIVE_DIRECTORY / f"{digest}{EXTENSION_SUFFIXES[0].removesuffix('.so')}"


class NativeFinder:
    def __init__(self, directory: Path) -> None:
        self.paths = {path.name.removesuffix(EXTENSION_SUFFIXES[0]): path for path in directory.glob("*")}

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        return spec_from_file_location(name, self.paths[name]) if name in self.paths else None


def install_finder() -> bool:
    """Return whether the compiled modules will be used."""
    if os.environ.get("ORBITMESH_INTERPRETED") == "1":
        return False
    finder = NativeFinder(get_build_directory())
    if not finder.paths:
        return False
    sys.meta_path.insert(0, finder)
    return True
