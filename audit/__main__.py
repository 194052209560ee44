"""python -m audit run|upgrade SCENARIO --output-directory DIR, or python -m audit check|coverage DIR."""

import asyncio
from pathlib import Path
from typing import Annotated, Literal

import aiohttp
import msgspec
import typer

from audit.client import ACCOUNTS, get_api_key
from audit.cluster import Cluster
from audit.orders import list_missing_cases
from audit.profiles import PROFILES, ProfileName
from audit.records import Record, Stream
from audit.reference import add_reference_outputs
from audit.report import MAX_EXAMPLE_COUNT, print_report
from audit.run import AuditRun
from audit.upgrade import find_upgrade_errors, resume_streams, write_streams

RECORD_NAME = "record.json"
MAX_LINE_BYTES = 2**20

OutputDirectory = Annotated[Path, typer.Option(help="A new directory for the record, log and state.")]
Overrides = Annotated[list[str] | None, typer.Option("--set", help="As in orbitmesh up.")]
Store = Literal["etcd", "embedded"]
MEMBER_COUNTS: dict[Store, int] = {"etcd": 3, "embedded": 1}

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def create_output_directory(path: Path) -> None:
    if path.exists():
        raise typer.BadParameter(f"{path} exists; name a new one", param_hint="--output-directory")
    path.mkdir(parents=True)


def read_record(output_directory: Path) -> Record:
    return msgspec.json.decode((output_directory / RECORD_NAME).read_bytes(), type=Record)


def write_record(output_directory: Path, record: Record) -> None:
    temporary_path = output_directory / f"{RECORD_NAME}.tmp"
    temporary_path.write_bytes(msgspec.json.encode(record))
    temporary_path.replace(output_directory / RECORD_NAME)


def write_api_keys(output_directory: Path) -> Path:
    path = output_directory / "keys.toml"
    entry = '[[keys]]\nname = "{}"\nkey = "{}"\nallow_priority = true\n'
    path.write_text("".join(entry.format(account, get_api_key(account)) for account in ACCOUNTS))
    return path


def create_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, force_close=True),
        timeout=aiohttp.ClientTimeout(),
        read_bufsize=MAX_LINE_BYTES,
    )


def list_arguments(scenario: str, store: Store, port: int, overrides: list[str]) -> list[str]:
    return [scenario, f"--store={store}", f"--port={port}", *(f"--set={value}" for value in overrides)]


@app.command("run")
def run_audit(
    scenario: str,
    output_directory: OutputDirectory,
    profile: Annotated[ProfileName, typer.Option(help="The load and the faults.")] = "short",
    duration: Annotated[
        float | None, typer.Option(min=30, help="Scale the profile to these seconds.")
    ] = None,
    hosts: Annotated[int, typer.Option(min=1, help="Launchers, with consecutive admin ports.")] = 1,
    sessions: int = 300,
    seed: int = 0,
    store: Store = "etcd",
    overrides: Overrides = None,
    restart_overrides: Annotated[
        list[str] | None, typer.Option("--restart-set", help="A further --set for the restart: a new epoch.")
    ] = None,
    disk_rounds: Annotated[int, typer.Option(help="Rounds of damaged disks, as the only faults.")] = 0,
    model: Annotated[
        Path | None, typer.Option(exists=True, resolve_path=True, help="A variant of the stand-in.")
    ] = None,
    deploy: Annotated[
        Path | None, typer.Option(exists=True, resolve_path=True, help="A model to roll out during the run.")
    ] = None,
    port: int = 8000,
    admin_port: int = 8080,
) -> None:
    """Start SCENARIO, record its clients under faults, restart it, and check the record."""
    if deploy and restart_overrides:
        raise typer.BadParameter("a restart with other settings ends a rollout", param_hint="--deploy")
    if profile == "fleet" and (hosts < 3 or store != "etcd"):
        raise typer.BadParameter("fleet needs --store etcd and --hosts of at least 3", param_hint="--profile")
    if disk_rounds and hosts > 1:
        raise typer.BadParameter("disk rounds need --hosts 1", param_hint="--disk-rounds")
    scaled_profile = PROFILES[profile].scale_duration(duration or PROFILES[profile].duration_s)
    create_output_directory(output_directory)

    async def record_run() -> None:
        async with create_session() as session:
            arguments = list_arguments(scenario, store, port, [f"emulation.seed={seed}", *(overrides or ())])
            arguments.append(f"--api-keys={write_api_keys(output_directory)}")
            arguments += [f"--model={model}"] if model else []
            cluster = Cluster(session, output_directory, admin_port, arguments, hosts)
            run = AuditRun(session, cluster, scaled_profile, seed, disk_rounds)
            try:
                await run.run_phases(sessions, restart_overrides or [], deploy)
            finally:
                write_record(output_directory, run.record)

    asyncio.run(record_run())
    check_record(output_directory)


@app.command("upgrade")
def check_upgrade(
    scenario: str,
    output_directory: OutputDirectory,
    earlier_source: Annotated[
        Path, typer.Option(exists=True, help="The src directory of an earlier release.")
    ],
    sessions: int = 16,
    seed: int = 0,
    store: Store = "etcd",
    overrides: Overrides = None,
    port: int = 8000,
    admin_port: int = 8080,
) -> None:
    """Save streams with an earlier release, then resume them. --set applies to this release only."""
    create_output_directory(output_directory)

    async def record_streams() -> list[Stream]:
        async with create_session() as session:
            earlier, current = (
                Cluster(session, output_directory, admin_port, list_arguments(scenario, store, port, values))
                for values in ([], overrides or [])
            )
            streams = await write_streams(session, earlier, earlier_source, sessions, seed)
            try:
                await resume_streams(session, current, streams)
            finally:
                (output_directory / "streams.json").write_bytes(msgspec.json.encode(streams))
            return streams

    streams = asyncio.run(record_streams())
    errors = list(find_upgrade_errors(streams))
    new_count = sum(len(stream.expected) for stream in streams)
    saved_count = sum(stream.count_tokens("read") for stream in streams) - new_count
    print(*errors, f"{saved_count} saved tokens, {new_count} new tokens, {len(errors)} violations", sep="\n")
    raise typer.Exit(1 if errors else 0)


@app.command("check")
def check_record(output_directory: Path) -> None:
    """Add missing reference output to a record, and check it. The exit status is 1 if a check fails."""
    record = read_record(output_directory)
    if any(stream.count_tokens() > len(stream.expected) for stream in record.streams):
        asyncio.run(add_reference_outputs(record.model_sources, record.streams))
        write_record(output_directory, record)
    raise typer.Exit(0 if print_report(record) else 1)


@app.command("coverage")
def check_coverage(output_directories: list[Path]) -> None:
    """List the distinct orders and disks that the runs' disk rounds lack. The exit status is then 1."""
    disk_rounds = [item for directory in output_directories for item in read_record(directory).disk_rounds]
    missing_count = 0
    for store, member_count in MEMBER_COUNTS.items():
        store_rounds = [item for item in disk_rounds if len(item.plan.member_indexes) == member_count]
        cases = list_missing_cases(store_rounds, member_count)
        missing_count += len(cases)
        print(f"{store}: {len(store_rounds)} rounds, {len(cases)} missing cases")
        for case in cases[:MAX_EXAMPLE_COUNT]:
            print("   ", *case)
    raise typer.Exit(1 if missing_count else 0)


app()
