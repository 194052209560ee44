"""python -m audit run|upgrade SCENARIO --output-directory DIR, or python -m audit check|coverage DIR."""

import asyncio
from pathlib import Path
from typing import Annotated, Literal

import aiohttp
import msgspec
import typer

from audit.cluster import Cluster
from audit.orders import list_missing_cases
from audit.records import Record, Stream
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
    sessions: int = 300,
    seed: int = 0,
    store: Store = "etcd",
    overrides: Overrides = None,
    restart_overrides: Annotated[
        list[str] | None, typer.Option("--restart-set", help="A further --set for the restart: a new epoch.")
    ] = None,
    disk_rounds: Annotated[int, typer.Option(help="Rounds of damaged disks, as the only faults.")] = 0,
    deploy: Annotated[
        Path | None, typer.Option(exists=True, resolve_path=True, help="A model to roll out during the run.")
    ] = None,
    port: int = 8000,
    admin_port: int = 8080,
) -> None:
    """Start SCENARIO, record its clients under faults for about 5 minutes, and check the record."""
    if deploy and restart_overrides:
        raise typer.BadParameter("a restart with other settings ends a rollout", param_hint="--deploy")
    create_output_directory(output_directory)

    async def record_run() -> None:
        async with create_session() as session:
            arguments = list_arguments(scenario, store, port, [f"emulation.seed={seed}", *(overrides or ())])
            cluster = Cluster(session, output_directory, admin_port, arguments)
            run = AuditRun(session, cluster, seed, disk_rounds)
            try:
                await run.run_phases(sessions, restart_overrides or [], deploy)
            finally:
                (output_directory / RECORD_NAME).write_bytes(msgspec.json.encode(run.record))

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
    """Check the record of an earlier run. The exit status is 1 if a check fails."""
    raise typer.Exit(0 if print_report(read_record(output_directory)) else 1)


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
