"""python -m audit run SCENARIO --output-directory DIR, or python -m audit check DIR."""

import asyncio
from pathlib import Path
from typing import Annotated

import aiohttp
import msgspec
import typer

from audit.cluster import Cluster
from audit.records import Record
from audit.report import print_report
from audit.run import AuditRun

RECORD_NAME = "record.json"
MAX_LINE_BYTES = 2**20

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command("run")
def run_audit(
    scenario: str,
    output_directory: Annotated[Path, typer.Option(help="A new directory for the record, log and state.")],
    sessions: int = 300,
    seed: int = 0,
    port: int = 8000,
    admin_port: int = 8080,
) -> None:
    """Start SCENARIO with etcd, record its clients under faults for about 5 minutes, and check the record."""
    if output_directory.exists():
        raise typer.BadParameter(
            f"{output_directory} exists; name a new one", param_hint="--output-directory"
        )
    output_directory.mkdir(parents=True)

    async def record_run() -> None:
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            timeout=aiohttp.ClientTimeout(),
            read_bufsize=MAX_LINE_BYTES,
        ) as session:
            arguments = [scenario, "--store=etcd", f"--port={port}", f"--set=emulation.seed={seed}"]
            run = AuditRun(session, Cluster(session, output_directory, admin_port, arguments), seed)
            try:
                await run.run_phases(sessions)
            finally:
                (output_directory / RECORD_NAME).write_bytes(msgspec.json.encode(run.record))

    asyncio.run(record_run())
    check_record(output_directory)


@app.command("check")
def check_record(output_directory: Path) -> None:
    """Check the record of an earlier run. The exit status is 1 if a check fails."""
    record = msgspec.json.decode((output_directory / RECORD_NAME).read_bytes(), type=Record)
    raise typer.Exit(0 if print_report(record) else 1)


app()
