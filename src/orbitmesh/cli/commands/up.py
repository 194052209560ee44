"""`orbitmesh up`: run a cluster, or one host of it, in the foreground."""

import os
import re
from pathlib import Path
from typing import Annotated, Literal

import typer

from orbitmesh.cli.options import (
    DEFAULT_STATE_DIRECTORY,
    ModelOption,
    PlacementOption,
    ScenarioArgument,
    SetOption,
    StateDirectoryOption,
)
from orbitmesh.cli.scenario_choice import choose_scenario
from orbitmesh.errors import UsageError

MIN_LISTED_KEY_LENGTH = 12
"""A shorter word in a list of keys is probably a part of one passphrase."""


def register_commands(app: typer.Typer) -> None:
    app.command("up")(start_cluster)


def _read_key_variable() -> list[str]:
    keys = os.environ.get("ORBITMESH_API_KEY", "").split()
    if len(keys) > 1 and min(map(len, keys)) < MIN_LISTED_KEY_LENGTH:
        raise UsageError(
            f"each word of ORBITMESH_API_KEY would be a key, and one has under {MIN_LISTED_KEY_LENGTH} "
            "characters; give one key without spaces, or several longer ones"
        )
    return keys


def start_cluster(
    scenario: ScenarioArgument = None,
    port: Annotated[int, typer.Option(min=1, max=65535, help="Station i listens on this port + i.")] = 8000,
    admin_port: Annotated[int, typer.Option(min=1, max=65535, help="The admin API and dashboard.")] = 8080,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    model: ModelOption = None,
    placement: PlacementOption = "mesh",
    store: Annotated[
        str | None,
        typer.Option(
            help="embedded, etcd (starts three members), etcds://HOST:PORT,... or etcd://... "
            "Default: that of the state directory, or embedded in a new one."
        ),
    ] = None,
    store_id: Annotated[
        str | None,
        typer.Option(
            metavar="ID",
            envvar="ORBITMESH_STORE_ID",
            help="Serve this store, and treat a directory with any other as empty. "
            "Default: the id that the state directories have.",
        ),
    ] = None,
    accept_stale_store: Annotated[
        bool,
        typer.Option(
            "--accept-stale-store",
            help="On a single host: if the store lacks confirmed writes, copy it into a new store. "
            "Those writes are lost.",
        ),
    ] = False,
    store_ca: Annotated[
        Path | None, typer.Option(envvar="ORBITMESH_STORE_CA", help="The CA file for etcds://.")
    ] = None,
    store_certificate: Annotated[
        Path | None,
        typer.Option(envvar="ORBITMESH_STORE_CERTIFICATE", help="The client certificate file for etcds://."),
    ] = None,
    store_key: Annotated[
        Path | None, typer.Option(envvar="ORBITMESH_STORE_KEY", help="The client key file for etcds://.")
    ] = None,
    overrides: SetOption = None,
    bind: Annotated[
        str | None,
        typer.Option(metavar="ADDRESS", help="The stations' address. Default: loopback, or that of --host."),
    ] = None,
    api_keys: Annotated[
        list[str] | None,
        typer.Option(
            "--api-key",
            help="A key that clients must send. Repeatable. Default: the words of ORBITMESH_API_KEY.",
        ),
    ] = None,
    allowed_origins: Annotated[
        list[str] | None,
        typer.Option(
            "--allow-origin", metavar="ORIGIN", help="A web origin that may call the stations. Repeatable."
        ),
    ] = None,
    api_keys_file: Annotated[
        Path | None,
        typer.Option(
            "--api-keys", metavar="FILE", help="A TOML file of named keys, reloaded when it changes."
        ),
    ] = None,
    cluster: Annotated[Path | None, typer.Option(help="A TOML file that lists several hosts.")] = None,
    host: Annotated[str | None, typer.Option(metavar="NAME", help="This host in the cluster file.")] = None,
    cluster_key: Annotated[
        str | None, typer.Option(envvar="ORBITMESH_CLUSTER_KEY", help="The secret that all hosts share.")
    ] = None,
    log_level: Literal["debug", "info", "warning", "error"] = "info",
) -> None:
    """Start every process, in the foreground. SIGINT or SIGTERM stops them all."""
    from orbitmesh.runtime.host.options import LaunchOptions
    from orbitmesh.runtime.launcher.launcher import run_launcher
    from orbitmesh.scenario.loading import load_scenario
    from orbitmesh.store.etcd.tls import TlsFiles
    from orbitmesh.store.interface import STORE_ID_PATTERN

    api_keys = api_keys or _read_key_variable()
    if any(not key.strip() for key in api_keys or ()):
        raise UsageError("--api-key is empty; give a secret, or omit the option")
    for origin in allowed_origins or ():
        if not re.fullmatch(r"\*|[a-z][a-z0-9+.-]*://[a-z0-9_.:\[\]-]+", origin):
            raise UsageError(
                f"--allow-origin {origin}: use lower case and no path, as in https://app.example, or *"
            )
    if store_id is not None and not re.fullmatch(STORE_ID_PATTERN, store_id):
        raise UsageError(f"--store-id is {store_id!r}; use the id from `orbitmesh status` or `restore`")
    store_tls = None
    if store_ca and store_certificate and store_key:
        store_tls = TlsFiles(store_ca, store_certificate, store_key)
    elif store_ca or store_certificate or store_key:
        raise UsageError("--store-ca, --store-certificate and --store-key belong together; give all or none")
    options = LaunchOptions(
        model=model,
        placement=placement,
        port=port,
        admin_port=admin_port,
        state_directory=state_directory,
        store=store,
        store_id=store_id,
        accept_stale_store=accept_stale_store,
        store_tls=store_tls,
        bind_address=bind,
        cluster_file=cluster,
        host_name=host,
        log_level=log_level.upper(),
        api_keys=tuple(api_keys or ()),
        api_keys_file=api_keys_file,
        cluster_key=cluster_key,
        allowed_origins=tuple(allowed_origins or ()),
    )
    run_launcher(load_scenario(choose_scenario(scenario, model), overrides or ()), options)
